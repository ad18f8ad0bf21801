package dev.skipline.catalog.marker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogState;
import java.util.List;
import org.junit.jupiter.api.Test;

class MarkerHoldersTest {
  /** A sixth holder has no markers, so an upgrade without one zone would find no read quorum. */
  @Test
  void stateWithoutRecordedSetsHasFiveHolders() {
    CatalogState state = new TestCatalog(9, 3).getState();
    assertThat(MarkerHolders.getHolderSets(state)).containsExactly(List.of(1, 2, 3, 4, 5));
    assertThat(MarkerHolders.selectHolders(state)).containsExactly(1, 2, 3, 4, 5, 6);
  }
}
