package dev.skipline.catalog.raft;

import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** A member's state, with the latest entries by the position that each produced. */
public record AppliedLog(CatalogState state, PSortedMap<Long, CatalogEntry> recentEntries) {
  private static final int RETAINED_ENTRY_COUNT = 1024;

  public static AppliedLog of(CatalogState state) {
    return new AppliedLog(state, TreePMap.empty());
  }

  public AppliedLog applyEntry(CatalogEntry entry) {
    CatalogState next = state.applyEntry(entry);
    long position = next.position();
    return position == state.position()
        ? this
        : new AppliedLog(
            next, recentEntries.plus(position, entry).minus(position - RETAINED_ENTRY_COUNT));
  }

  /** Returns the entries that lead from {@code position} to the state, or null if some are gone. */
  public @Nullable List<CatalogEntry> findEntriesAfter(long position) {
    if (position == state.position()) {
      return List.of();
    }
    return recentEntries.containsKey(position + 1)
        ? List.copyOf(recentEntries.tailMap(position + 1).values())
        : null;
  }
}
