package dev.skipline.planner.access.workload;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.AccessPlan;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ReadObserver;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.TableQuery;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects the plans and scans of one table query. A cache hit has none. */
public final class ReadRecorder implements ReadObserver {
  private final TableQuery query;
  private final QueryStatistics statistics;
  private final long earlierCpuNanos;
  private final long earlierRowCount;
  private final long earlierExchangeBytes;
  private final Set<Integer> learnedIds = new HashSet<>();
  private final List<PartRead> scannedReads = new ArrayList<>();
  private @Nullable AccessPlan firstPlan;
  private long plannedRowCount;

  public ReadRecorder(TableQuery query, QueryStatistics statistics) {
    this.query = query;
    this.statistics = statistics;
    earlierCpuNanos = statistics.getCount(QueryStatistics.Counter.STORAGE_CPU_NANOS);
    earlierRowCount = statistics.getCount(QueryStatistics.Counter.ROWS_READ);
    earlierExchangeBytes = statistics.getCount(QueryStatistics.Counter.EXCHANGE_BYTES);
  }

  @Override
  public void recordPlan(AccessPlan plan) {
    firstPlan = requireNonNullElse(firstPlan, plan);
  }

  @Override
  public void recordPruning(List<PartRead> reads) {
    int previousId = Projection.BASE_ID;
    for (PartRead read : reads) {
      int projectionId = read.part().projectionId();
      if (projectionId != previousId && query.table().isLearned(projectionId)) {
        learnedIds.add(projectionId);
      }
      previousId = projectionId;
    }
  }

  @Override
  public void recordScan(List<PartRead> reads, List<ScanTask> tasks) {
    scannedReads.addAll(reads);
    plannedRowCount += ScanTask.sumRows(tasks);
  }

  /** Returns the IDs of the learned projections of which the query has needed a file so far. */
  public Set<Integer> getLearnedIds() {
    return learnedIds;
  }

  /** Whether the query's rows come from a learned index itself. */
  public boolean isCoveredByLearnedIndex() {
    return firstPlan != null
        && firstPlan.listIndexPlans().stream()
            .flatMap(plan -> plan.probes().stream())
            .anyMatch(probe -> probe.isCovering() && query.table().isLearned(probe.index().id()));
  }

  /**
   * Adds the cost of the scans so far to {@code log}.
   *
   * @param isAborted whether the query was refused or cancelled before they ended
   */
  public void logScans(WorkloadLog log, LearningSettings settings, boolean isAborted) {
    double cpuNanos =
        statistics.getCount(QueryStatistics.Counter.STORAGE_CPU_NANOS) - earlierCpuNanos;
    if (firstPlan == null
        || scannedReads.isEmpty()
        || (learnedIds.isEmpty() && !isAborted && cpuNanos < settings.getMinReadNanos())) {
      return;
    }
    ReadCosts.Totals totals =
        new ReadCosts.Totals(
            cpuNanos,
            statistics.getCount(QueryStatistics.Counter.ROWS_READ) - earlierRowCount,
            statistics.getContactedNodeCount(),
            isAborted ? plannedRowCount : 0,
            statistics.getCount(QueryStatistics.Counter.EXCHANGE_BYTES) - earlierExchangeBytes);
    log.addReport(new ReadCosts(query, firstPlan, scannedReads, totals).createReport(settings));
  }
}
