package dev.skipline.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import org.junit.jupiter.api.Test;

class AppliedLogTest {
  @Test
  void retainsOnlyFewLargeEntries() {
    AppliedLog log = AppliedLog.of(CatalogState.EMPTY);
    for (int index = 0; index < 100; index++) {
      log =
          log.applyEntry(
              new CatalogEntry("request " + index, 0, new CatalogCommand.AbortWrite(1)), 3 << 20);
    }
    assertThat(log.findEntriesAfter(95)).hasSize(5);
    assertThat(log.findEntriesAfter(94)).isNull();
  }
}
