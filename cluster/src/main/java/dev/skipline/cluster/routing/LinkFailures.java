package dev.skipline.cluster.routing;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.skipline.cluster.read.ReadProtocol;
import java.util.HashSet;
import java.util.List;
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
  private final ListMultimap<Integer, ReadProtocol.SourceLost> reportsByPartition =
      ArrayListMultimap.create();
  private final Set<UUID> blamedResultIds = new HashSet<>();

  LinkFailures(int partitionCount) {
    minReporterCount = Math.max(2, partitionCount / PARTITIONS_PER_REPORTER);
  }

  /**
   * Records that node {@code reporterId} could not fetch its partition of a held result, and
   * returns whether the attempt should go on. An isolated node's report is no evidence against the
   * source.
   */
  boolean addFailure(int reporterId, int partition, ReadProtocol.SourceLost report) {
    reportsByPartition.put(partition, report);
    if (!report.isIsolated()) {
      reporterIdsByResult.put(report.resultId(), reporterId);
      if (reporterIdsByResult.get(report.resultId()).size() >= minReporterCount) {
        blamedResultIds.add(report.resultId());
      }
    }
    List<ReadProtocol.SourceLost> reports = reportsByPartition.get(partition);
    if (reports.size() < MAX_FAILURES_PER_PARTITION) {
      return blamedResultIds.isEmpty();
    }
    reports.stream()
        .filter(lost -> !lost.isIsolated())
        .forEach(lost -> blamedResultIds.add(lost.resultId()));
    return false;
  }

  boolean isEmpty() {
    return reportsByPartition.isEmpty();
  }

  Set<UUID> getBlamedResultIds() {
    return blamedResultIds;
  }
}
