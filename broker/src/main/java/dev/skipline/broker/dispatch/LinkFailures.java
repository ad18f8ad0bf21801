package dev.skipline.broker.dispatch;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import dev.skipline.worker.read.ReadProtocol;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The failed pulls of one round of a stage. Either end of a link can be at fault. Repeating a task
 * on another node is cheap, so a source is blamed only when other nodes fail too.
 */
final class LinkFailures {
  private static final int MAX_FAILURES_PER_TASK = 3;

  /** Among hundreds of links per source, a few fail together by chance. */
  private static final int TASKS_PER_REPORTER = 8;

  private final int minReporterCount;
  private final SetMultimap<UUID, Integer> reporterIdsByResult = HashMultimap.create();
  private final ListMultimap<Integer, ReadProtocol.SourceLost> reportsByTask =
      ArrayListMultimap.create();
  private final Set<UUID> blamedResultIds = new HashSet<>();

  LinkFailures(int taskCount) {
    minReporterCount = Math.max(2, taskCount / TASKS_PER_REPORTER);
  }

  /**
   * Records that node {@code reporterId} could not pull a held result for {@code task}, and returns
   * whether the round should go on. An isolated node's report is no evidence against the source.
   */
  boolean addFailure(int reporterId, int task, ReadProtocol.SourceLost report) {
    reportsByTask.put(task, report);
    if (!report.isIsolated()) {
      reporterIdsByResult.put(report.resultId(), reporterId);
      if (reporterIdsByResult.get(report.resultId()).size() >= minReporterCount) {
        blamedResultIds.add(report.resultId());
      }
    }
    List<ReadProtocol.SourceLost> reports = reportsByTask.get(task);
    if (reports.size() < MAX_FAILURES_PER_TASK) {
      return blamedResultIds.isEmpty();
    }
    reports.stream()
        .filter(lost -> !lost.isIsolated())
        .forEach(lost -> blamedResultIds.add(lost.resultId()));
    return false;
  }

  Set<UUID> getBlamedResultIds() {
    return blamedResultIds;
  }
}
