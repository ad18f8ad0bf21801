package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private final TestCatalog catalog = new TestCatalog(3, 3);
  private final FailureDetector detector = new FailureDetector(new DowntimeTracker());

  /** Otherwise the last of three nodes to restart with a new disk gets the other two accepted. */
  @Test
  void heartbeatOfALaterProcessDoesNotCountForAnEarlierState() {
    registerWithNewDisk(2);
    CatalogState plannedState = catalog.getState();
    // The detector dates a registration when it first sees it.
    var _ = detector.getSilence(plannedState, 2);
    sendHeartbeat(1);
    assertThat(detector.wasHeardSince(plannedState, 1, 2)).isTrue();

    registerWithNewDisk(1);
    sendHeartbeat(1);

    assertThat(detector.wasHeardSince(plannedState, 1, 2)).isFalse();
    assertThat(detector.wasHeardSince(catalog.getState(), 1, 2)).isTrue();
  }

  private void registerWithNewDisk(int nodeId) {
    StorageNodeInfo node = catalog.getState().getNode(nodeId);
    catalog.submitCommand(
        new CatalogCommand.RegisterNode(null, node.address(), node.zone(), true, null));
  }

  private void sendHeartbeat(int nodeId) {
    CatalogState state = catalog.getState();
    detector.recordHeartbeat(
        state, new Heartbeat("", nodeId, state.getNode(nodeId).address(), 0, 0, null, Map.of()));
  }
}
