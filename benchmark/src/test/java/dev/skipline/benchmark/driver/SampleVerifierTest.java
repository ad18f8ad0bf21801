package dev.skipline.benchmark.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.Query;
import dev.skipline.benchmark.query.TimeWindow;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SampleVerifierTest {
  private static final Dataset DATASET = new Dataset(1, 12, 1000, LocalDate.of(2026, 10, 1));
  private static final Query COUNT =
      Query.ofGroups(
          new TimeWindow(0, DATASET.getStartMillis(100)),
          List.of(),
          List.of(),
          List.of(Output.ROW_COUNT));

  @Test
  void acceptsOnlyTheVersionsThatTheQueryCouldHaveRead() {
    assertThat(verifyCount(DATASET.countRows(3))).isEmpty();
    assertThat(verifyCount(DATASET.countRows(4))).isEmpty();
    assertThat(verifyCount(DATASET.countRows(2))).hasSize(1);
    assertThat(verifyCount(DATASET.countRows(5))).hasSize(1);
    assertThat(verifyCount(DATASET.countRows(4) - 1)).hasSize(1);
  }

  /** The query is sent after three loads, and the next poll finds four. */
  private static List<String> verifyCount(long rowCount) {
    RunRecord record = new RunRecord(0, 100);
    record
        .answerSamples()
        .add(
            new RunRecord.AnswerSample(
                COUNT, "", 3, 50, List.of(List.of(Long.toString(rowCount)))));
    record.observations().add(new ClusterMonitor.Observation(60, 4, Map.of()));
    record.observations().add(new ClusterMonitor.Observation(100, 5, Map.of()));
    return SampleVerifier.findWrongAnswers(DATASET, record);
  }
}
