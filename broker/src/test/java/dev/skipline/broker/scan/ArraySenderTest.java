package dev.skipline.broker.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.VectorList;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.worker.read.ReadProtocol.ArrayReference;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ArraySenderTest {
  private static ArraySender createSender(int length, int featureLevel) {
    return new ArraySender(
        Map.of("digest", new VectorList(LongVector.of(new long[length]))),
        featureLevel,
        new MemoryBudget("query", Long.MAX_VALUE, null));
  }

  private static ArrayReference reportMissing(ArraySender sender, int port) {
    // Only the identity of a task matters.
    List<ScanTask> tasks = Collections.singletonList(null);
    sender.addMissingArrays(new NodeAddress("node", port), tasks, List.of("digest"));
    return sender.listReferences(tasks).getFirst();
  }

  @Test
  void sendsALargeArrayToThreeNodesAndToOneThatCouldNotCopyIt() {
    ArraySender sender = createSender(1 << 18, ArrayReference.SOURCE_FEATURE_LEVEL);
    List<ArrayReference> references =
        IntStream.rangeClosed(1, 13).mapToObj(port -> reportMissing(sender, port)).toList();
    assertThat(
            references.stream()
                .map(reference -> reference.content() != null ? 0 : reference.source().port()))
        .containsExactly(0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4);
    assertThat(reportMissing(sender, 7).content()).isNotNull();
  }

  @Test
  void sendsToEveryNodeIfTheArrayIsSmallOrAnUpgradeIsPending() {
    for (ArraySender sender :
        List.of(
            createSender(1 << 12, ArrayReference.SOURCE_FEATURE_LEVEL), createSender(1 << 18, 4))) {
      IntStream.rangeClosed(1, 9)
          .forEach(port -> assertThat(reportMissing(sender, port).content()).isNotNull());
    }
  }
}
