package dev.skipline.storage.segment;

import dev.skipline.core.filter.Filter;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.synopsis.Pruner;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tests one filter against the membership filters of one segment's chunks. Each key is hashed and
 * tested against the segment's own filter once, so a chunk costs only the keys that pass. It serves
 * one thread.
 */
public final class MembershipProbe {
  private final Segment segment;
  private final Filter filter;
  private final IdentityHashMap<Filter.InDomain, long @Nullable []> keysByLeaf =
      new IdentityHashMap<>(2);

  public MembershipProbe(Segment segment, Filter filter) {
    this.segment = segment;
    this.filter = filter;
  }

  /** Returns the pages of {@code chunk} that the membership filters do not rule out. */
  public long findPages(int chunk) {
    return Pruner.findPossibleMatches(
        filter,
        (leaf, candidates) -> findLeafPages(leaf, chunk, candidates),
        ColumnChunk.getAllPages(segment.getRowCount(chunk)));
  }

  /** Returns whether the segment's own filters rule out all of its chunks. */
  public boolean excludesSegment() {
    return Pruner.findPossibleMatches(filter, (leaf, unit) -> excludesLeaf(leaf) ? 0 : unit, 1)
        == 0;
  }

  private boolean excludesLeaf(Filter.InDomain leaf) {
    if (!(segment.getMembershipFilter(0, leaf.column().column())
        instanceof MembershipFilter members)) {
      return false;
    }
    long[] keys = getKeys(leaf, members);
    return keys != null && keys.length == 0 && members.coversSegment();
  }

  private long findLeafPages(Filter.InDomain leaf, int chunk, long candidates) {
    if (!(segment.getMembershipFilter(chunk, leaf.column().column())
        instanceof MembershipFilter members)) {
      return candidates;
    }
    return members.findCandidatePages(getKeys(leaf, members), candidates);
  }

  private long @Nullable [] getKeys(Filter.InDomain leaf, MembershipFilter members) {
    if (!keysByLeaf.containsKey(leaf)) {
      keysByLeaf.put(leaf, members.selectSegmentKeys(leaf.domain()));
    }
    return keysByLeaf.get(leaf);
  }
}
