package dev.skipline.catalog.marker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogState;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarkerHoldersTest {
  /** A sixth holder has no markers, so an upgrade without one zone would find no read quorum. */
  @Test
  void stateWithoutRecordedSetsHasFiveHolders() {
    CatalogState state = new TestCatalog(9, 3).getState();
    assertThat(MarkerHolders.getHolderSets(state)).containsExactly(List.of(1, 2, 3, 4, 5));
    assertThat(MarkerHolders.selectHolders(state)).containsExactly(1, 2, 3, 4, 5, 6);
  }

  @ParameterizedTest(name = "{0} nodes in {1} zones")
  @CsvSource({
    "3, 3, 0",
    "4, 3, 3",
    "8, 3, 3",
    "9, 3, 6",
    "10, 3, 3",
    "11, 3, 7",
    "300, 3, 103",
    "6, 1, 3",
    "7, 1, 5",
    "20, 2, 3"
  })
  void memberListQuorumAllowsForAnOutageIfEnoughNodesRemain(
      int nodeCount, int zoneCount, int expectedQuorum) {
    var nodes = List.copyOf(new TestCatalog(nodeCount, zoneCount).getState().nodes().values());
    assertThat(MarkerHolders.getMemberListQuorum(nodes)).isEqualTo(expectedQuorum);
  }
}
