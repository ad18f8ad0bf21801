package dev.skipline.cluster.routing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * The failed fetches of one attempt to merge. Either end of a link can be at fault. Repeating a
 * partition on another node is cheap, so a source is blamed only when other nodes fail too.
 */
final class LinkFailures {
  private static final int MAX_FAILURES_PER_PARTITION = 3;

  /** Among hundreds of links per source, a few fail together by chance. */
  private static final int PARTITIONS_PER_REPORTER = 8;

  private final int minReporterCount;
  private final SetMultimap<UUID, Integer> reporterIdsByResult = HashMultimap.create();
  private final ListMultimap<Integer, UUID> resultIdsByPartition = ArrayListMultimap.create();
  private final Set<UUID> blamedResultIds = new HashSet<>();

  LinkFailures(int partitionCount) {
    minReporterCount = Math.max(2, partitionCount / PARTITIONS_PER_REPORTER);
  }

  /** Records that node {@code reporterId} could not fetch its partition of a held result. */
  void addFailure(int reporterId, int partition, UUID resultId) {
    reporterIdsByResult.put(resultId, reporterId);
    resultIdsByPartition.put(partition, resultId);
    if (reporterIdsByResult.get(resultId).size() >= minReporterCount) {
      blamedResultIds.add(resultId);
    }
    if (resultIdsByPartition.get(partition).size() >= MAX_FAILURES_PER_PARTITION) {
      blamedResultIds.addAll(resultIdsByPartition.get(partition));
    }
  }

  boolean isEmpty() {
    return reporterIdsByResult.isEmpty();
  }

  Set<UUID> getBlamedResultIds() {
    return blamedResultIds;
  }
}
