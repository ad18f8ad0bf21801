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

  private long findLeafPages(Filter.InDomain leaf, int chunk, long candidates) {
    if (!(segment.getMembershipFilter(chunk, leaf.column().column())
        instanceof MembershipFilter members)) {
      return candidates;
    }
    if (!keysByLeaf.containsKey(leaf)) {
      keysByLeaf.put(leaf, members.selectSegmentKeys(leaf.domain()));
    }
    return members.findCandidatePages(keysByLeaf.get(leaf), candidates);
  }
}
