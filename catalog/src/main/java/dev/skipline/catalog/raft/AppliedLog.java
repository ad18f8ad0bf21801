package dev.skipline.catalog.raft;

import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * A member's state, with the latest entries by the position that each produced.
 *
 * @param retainedBytes the encoded size of {@code recentEntries}
 */
public record AppliedLog(
    CatalogState state, PSortedMap<Long, RetainedEntry> recentEntries, long retainedBytes) {
  private static final int RETAINED_ENTRY_COUNT = 1024;
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  /** An entry and its encoded size. */
  public record RetainedEntry(CatalogEntry entry, int byteCount) {}

  public static AppliedLog of(CatalogState state) {
    return new AppliedLog(state, TreePMap.empty(), 0);
  }

  public AppliedLog applyEntry(CatalogEntry entry, int byteCount) {
    CatalogState next = state.applyEntry(entry);
    if (next.position() == state.position()) {
      return this;
    }
    var entries = recentEntries.plus(next.position(), new RetainedEntry(entry, byteCount));
    long totalBytes = retainedBytes + byteCount;
    while (entries.size() > RETAINED_ENTRY_COUNT || totalBytes > MAX_RETAINED_BYTES) {
      totalBytes -= entries.firstEntry().getValue().byteCount;
      entries = entries.minusFirstEntry();
    }
    return new AppliedLog(next, entries, totalBytes);
  }

  /** Returns the entries that lead from {@code position} to the state, or null if some are gone. */
  public @Nullable List<CatalogEntry> findEntriesAfter(long position) {
    if (position == state.position()) {
      return List.of();
    }
    return recentEntries.containsKey(position + 1)
        ? recentEntries.tailMap(position + 1).values().stream().map(RetainedEntry::entry).toList()
        : null;
  }
}
