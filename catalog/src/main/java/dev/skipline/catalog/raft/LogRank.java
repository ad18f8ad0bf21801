package dev.skipline.catalog.raft;

import dev.skipline.rpc.NodeAddress;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Orders logs of any IDs: a greater log has every marked entry of a lesser one. It is a log's last
 * entry, without those of elections that prove nothing about the log: a single member elects itself
 * even on an old disk, and founders may elect a leader that the commit markers then refuse. Only a
 * verified leader of an initialized catalog appends commands.
 *
 * @param hasStorageNodes false in the new cluster that emptied members begin if they know no other,
 *     which must not outrank the real one by its later terms
 */
public record LogRank(boolean hasStorageNodes, long term, long index)
    implements Comparable<LogRank> {
  /** A log entry or a snapshot. Each election and each change of members adds a configuration. */
  public record Entry(TermIndex termIndex, boolean isConfiguration) {}

  private static final Comparator<LogRank> ORDER =
      Comparator.comparing(LogRank::hasStorageNodes)
          .thenComparingLong(LogRank::term)
          .thenComparingLong(LogRank::index);

  /** Reads {@code newestFirst} only up to the last command. */
  public static LogRank computeRank(
      boolean hasStorageNodes, Iterator<Entry> newestFirst, List<List<NodeAddress>> voterSets) {
    boolean hasSingleVoter = voterSets.size() == 1 && voterSets.getFirst().size() == 1;
    LogRank rank = new LogRank(false, 0, -1);
    while (newestFirst.hasNext()) {
      Entry entry = newestFirst.next();
      long term = entry.termIndex().getTerm();
      if (hasSingleVoter
          || rank.index < 0
          || LogId.getGenerationOfTerm(term) != LogId.getGenerationOfTerm(rank.term)) {
        rank = new LogRank(hasStorageNodes, term, entry.termIndex().getIndex());
      }
      if (!entry.isConfiguration()) {
        return rank;
      }
    }
    return new LogRank(false, 0, Math.min(0, rank.index));
  }

  @Override
  public int compareTo(LogRank other) {
    return ORDER.compare(this, other);
  }
}
