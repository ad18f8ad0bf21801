package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Node N is in zone N modulo the zone count. */
class NewDiskPolicyTest {
  @Test
  void acceptsNodesThatCannotHoldAllReplicasOfOneFile() {
    assertThat(listAccepted(1, List.of(1, 2), Set.of(), Set.of())).containsExactly(1, 2);
    assertThat(listAccepted(3, List.of(1, 2, 4, 5), Set.of(), Set.of()))
        .containsExactly(1, 2, 4, 5);
  }

  @Test
  void holdsNodesThatCanHoldAllReplicasOfOneFile() {
    assertThat(listAccepted(1, List.of(1, 2, 3), Set.of(), Set.of())).isEmpty();
    assertThat(listAccepted(3, List.of(1, 2, 3), Set.of(), Set.of())).isEmpty();
  }

  @Test
  void countsNodesThatHaveJustGoneSilent() {
    assertThat(listAccepted(3, List.of(1), Set.of(2), Set.of())).containsExactly(1);
    assertThat(listAccepted(3, List.of(1), Set.of(2, 3), Set.of())).isEmpty();
  }

  @Test
  void holdsNodeWithUnavailableFile() {
    assertThat(listAccepted(3, List.of(1, 2), Set.of(), Set.of(2, 3, 4))).containsExactly(1);
  }

  private static List<Integer> listAccepted(
      int zoneCount, List<Integer> emptyIds, Set<Integer> silentIds, Set<Integer> unavailableIds) {
    TestCatalog catalog = new TestCatalog(6, zoneCount);
    for (int nodeId : emptyIds) {
      StorageNodeInfo node = catalog.getState().getNode(nodeId);
      catalog.submitCommand(
          new CatalogCommand.RegisterNode(null, node.address(), node.zone(), true, null));
      assertThat(catalog.getState().getNode(nodeId).isWritable()).isFalse();
    }
    return NewDiskPolicy.listAcceptedNodes(
        new ClusterView(catalog.getState(), _ -> Duration.ZERO, Map.of()),
        unavailableIds,
        (nodeId, _) -> !silentIds.contains(nodeId));
  }
}
