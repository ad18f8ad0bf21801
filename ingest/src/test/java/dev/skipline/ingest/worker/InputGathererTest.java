package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InputGathererTest {
  @Test
  void refusesUnconfirmedShardOfEarlierRelease() {
    InputGatherer gatherer = new InputGatherer();
    var first = gatherer.addMember(createRequest(0, true));
    assertThat(gatherer.addMember(createRequest(1, false))).isCompletedExceptionally();
    assertThat(first).isNotDone();
    assertThat(gatherer.addMember(createRequest(1, true))).isCompleted();
    assertThat(first).isCompleted();
  }

  private static GatherRequest createRequest(int index, boolean needsConfirmation) {
    var input =
        new SortedInput(
            index,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            List.of(),
            List.of(),
            needsConfirmation,
            null,
            false,
            false,
            false);
    return new GatherRequest(List.of("load"), index, 2, input, List.of(), 5000L, 0);
  }
}
