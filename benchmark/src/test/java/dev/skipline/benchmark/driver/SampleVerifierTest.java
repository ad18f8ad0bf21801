package dev.skipline.benchmark.driver;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.Output;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.query.TimeWindow;
import dev.skipline.benchmark.workload.MixQuery;
import dev.skipline.benchmark.workload.QueryClass;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SampleVerifierTest {
  private static final Dataset DATASET = new Dataset(1, 12, 1000, LocalDate.of(2026, 10, 1));
  private static final StructuredQuery COUNT =
      StructuredQuery.ofGroups(
          new TimeWindow(0, DATASET.getStartMillis(100)),
          List.of(),
          List.of(),
          List.of(Output.ROW_COUNT));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsOnlyTheVersionsThatTheQueryCouldHaveRead(boolean hasStructure) throws Exception {
    StructuredQuery structure = hasStructure ? COUNT : null;
    assertThat(verifyCount(structure, DATASET.countRows(3))).isEmpty();
    assertThat(verifyCount(structure, DATASET.countRows(4))).isEmpty();
    assertThat(verifyCount(structure, DATASET.countRows(2))).hasSize(1);
    assertThat(verifyCount(structure, DATASET.countRows(5))).hasSize(1);
    assertThat(verifyCount(structure, DATASET.countRows(4) - 1)).hasSize(1);
  }

  /** The query is sent after three loads, and the next poll finds four. */
  private static List<String> verifyCount(@Nullable StructuredQuery structure, long rowCount)
      throws Exception {
    RunRecord record = new RunRecord(0, 100);
    record
        .answerSamples()
        .add(
            new RunRecord.AnswerSample(
                new MixQuery(
                    QueryClass.LONG,
                    "count",
                    new PortableSql("SELECT count(*) FROM calls"),
                    GeneratedRowFilter.ALL_ROWS,
                    structure),
                "",
                3,
                50,
                List.of(List.of(Long.toString(rowCount)))));
    record.observations().add(new ClusterMonitor.Observation(60, "", 4, Map.of()));
    record.observations().add(new ClusterMonitor.Observation(100, "", 5, Map.of()));
    return SampleVerifier.findWrongAnswers(DATASET, record);
  }
}
