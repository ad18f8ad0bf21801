package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputGathererTest {
  @ParameterizedTest
  @CsvSource({"0, true", "9000, false"})
  void waitOnAnotherNodeDelaysTheGroup(long waitMillis, boolean isComplete) {
    InputGatherer gatherer = new InputGatherer();
    GatherRequest second = createRequest(1, 0);
    var _ = gatherer.addMember(createRequest(0, waitMillis));
    assertThat(gatherer.addMember(second).isDone()).isEqualTo(isComplete);
  }

  private static GatherRequest createRequest(int index, long waitMillis) {
    var input =
        new SortedInput(
            index, List.of(), List.of(), List.of(), List.of(), List.of(), Map.of(), List.of(),
            List.of(), false);
    return new GatherRequest(List.of("load"), index, 2, input, List.of(), 5000L, waitMillis);
  }
}
