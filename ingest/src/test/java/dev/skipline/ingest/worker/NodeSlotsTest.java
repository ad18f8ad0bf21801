package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.NodeAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeSlotsTest {
  private final NodeSlots slots = new NodeSlots();
  private final StorageNodeInfo slow = createNode(1);
  private final StorageNodeInfo fast = createNode(2);

  private static StorageNodeInfo createNode(int id) {
    return new StorageNodeInfo(id, new NodeAddress("127.0.0.1", id), "zone", NodeHealth.UP, false);
  }

  @Test
  void waitingTasksGoToTheNodeThatFreesASlot() {
    assertThat(slots.requestSlot(List.of(slow), 0, 1)).isCompletedWithValue(slow);
    assertThat(slots.requestSlot(List.of(slow, fast), 0, 1)).isCompletedWithValue(fast);
    var pinned = slots.requestSlot(List.of(slow), 0, 1);
    var movable = slots.requestSlot(List.of(slow, fast), 0, 1);
    assertThat(movable).isNotDone();

    slots.releaseSlot(fast);
    assertThat(movable).isCompletedWithValue(fast);
    assertThat(pinned).isNotDone();

    slots.setSlotCount(slow, 2);
    assertThat(pinned).isCompletedWithValue(slow);
  }

  @Test
  void grantsByPriorityThenByWriteAndSkipsCancelledRequests() {
    var _ = slots.requestSlot(List.of(fast), 0, 1);
    var low = slots.requestSlot(List.of(fast), 1, 1);
    var later = slots.requestSlot(List.of(fast), 2, 3);
    var earlier = slots.requestSlot(List.of(fast), 2, 2);
    slots.requestSlot(List.of(fast), 3, 4).cancel(false);
    for (var next : List.of(earlier, later, low)) {
      assertThat(next).isNotDone();
      slots.releaseSlot(fast);
      assertThat(next).isCompletedWithValue(fast);
    }
  }
}
