package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.core.task.TaskUsage;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.StageProfile;

/**
 * Adds the usage that a node reports for one request to its statement's statistics. CPU time always
 * counts. Reads count only until another source has them, so that a chunk counts once. Thread-safe.
 */
final class RequestMeter {
  private final QueryStatistics statistics;
  private final StageProfile stage;

  // Guarded by this.
  private long cpuNanos;
  private long progressCpuNanos;
  private long progressNanos = System.nanoTime();
  private TaskUsage countedReads = TaskUsage.NONE;
  private boolean areReadsWithdrawn;
  private long remainingCpuNanos;
  private boolean hasEnded;

  RequestMeter(QueryStatistics statistics, StageProfile stage) {
    this.statistics = statistics;
    this.stage = stage;
  }

  synchronized void recordUsage(TaskUsage usage) {
    recordCpuNanos(usage.cpuNanos());
    replaceRemainingNanos(hasEnded ? 0 : usage.remainingCpuNanos());
    if (!areReadsWithdrawn) {
      replaceReads(usage);
    }
  }

  /** A usage report may still follow if the request was canceled. */
  synchronized void endRequest(long totalCpuNanos) {
    hasEnded = true;
    recordCpuNanos(totalCpuNanos);
    replaceRemainingNanos(0);
  }

  private void replaceRemainingNanos(long nanos) {
    statistics.addRemainingCpuNanos(nanos - remainingCpuNanos);
    remainingCpuNanos = nanos;
  }

  /** Takes the request's total. A value below an earlier one is outdated, and is ignored. */
  synchronized void recordCpuNanos(long totalNanos) {
    if (totalNanos > cpuNanos) {
      statistics.addCount(Counter.STORAGE_CPU_NANOS, totalNanos - cpuNanos);
      stage.addCpuNanos(totalNanos - cpuNanos);
      cpuNanos = totalNanos;
    }
    if (cpuNanos - progressCpuNanos >= RoutingPolicy.PROGRESS_CPU_NANOS) {
      progressCpuNanos = cpuNanos;
      progressNanos = System.nanoTime();
    }
  }

  /** Returns whether the request has long used hardly any CPU time. */
  synchronized boolean isStalled(long nowNanos) {
    return nowNanos - progressNanos > RoutingPolicy.MIN_STALL_NANOS;
  }

  synchronized long getCpuNanos() {
    return cpuNanos;
  }

  /** Call it when the statistics of a result, or a repeated request, take over these reads. */
  synchronized void withdrawReads() {
    areReadsWithdrawn = true;
    replaceReads(TaskUsage.NONE);
  }

  private void replaceReads(TaskUsage usage) {
    statistics.addCount(Counter.CHUNKS_READ, usage.chunksRead() - countedReads.chunksRead());
    statistics.addCount(Counter.ROWS_READ, usage.rowsRead() - countedReads.rowsRead());
    statistics.addCount(Counter.BYTES_READ, usage.bytesRead() - countedReads.bytesRead());
    statistics.addCount(Counter.DISK_BYTES, usage.diskBytes() - countedReads.diskBytes());
    statistics.addCount(Counter.DISK_READS, usage.diskReads() - countedReads.diskReads());
    statistics.addCount(
        Counter.DISK_WAIT_NANOS, usage.diskWaitNanos() - countedReads.diskWaitNanos());
    countedReads = usage;
  }
}
