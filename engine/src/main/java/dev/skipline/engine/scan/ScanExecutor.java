package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs a storage node's scan requests. Thread-safe. */
public final class ScanExecutor implements AutoCloseable {
  private final CpuScheduler scheduler;
  private final PrefetchPool prefetchPool = new PrefetchPool();
  private final int maxRequestCount;
  private final ScanLimit cachedJobs;

  /** The active jobs that have waited for the disk. They have a limit of their own. */
  private final ScanLimit coldJobs;

  public ScanExecutor(int coreCount) {
    this(new CpuScheduler(coreCount));
  }

  public ScanExecutor(CpuScheduler scheduler) {
    this.scheduler = scheduler;
    maxRequestCount = 512 + 64 * scheduler.getCoreCount();
    cachedJobs = new ScanLimit(maxRequestCount, "are active");
    coldJobs = new ScanLimit(maxRequestCount, "wait for its disk");
  }

  /** Returns the number of active scans from which an arrival displaces one, or is refused. */
  public int getMaxRequestCount() {
    return maxRequestCount;
  }

  /**
   * Scans each of {@code resultGroups} into a partial result of its own; limits apply per group.
   * Cancelling the future stops the work within a block of rows. The future fails with {@link
   * SegmentException} if a segment is at fault, and with INSUFFICIENT_RESOURCES at a {@link
   * ScanLimit}.
   */
  public CompletableFuture<ScanResult> submitScan(
      List<List<SegmentScan>> resultGroups,
      ScanOutput output,
      ScanOptions options,
      Function<FileId, Segment> segments) {
    CompletableFuture<ScanResult> result = new CompletableFuture<>();
    ChunkQueue chunks = new ChunkQueue(resultGroups, output, options);
    SegmentSource source =
        new SegmentSource(
            segments,
            prefetchPool,
            new ScanContext(
                options.pruning(),
                options.memory(),
                DiskScheduler.SHARED.openAccount(options.account())));
    Prefetcher prefetcher = new Prefetcher(resultGroups, output, source);
    ScanJob job = new ScanJob(chunks, source, prefetcher, scheduler, options.account(), result);
    cachedJobs.addJob(job);
    var _ =
        result.whenComplete((_, failure) -> {
          cachedJobs.removeJob(job);
          chunks.discardRemaining();
          if (failure != null) {
            job.stopWorkers();
          }
        });
    var _ = job.getFirstDiskWait().thenRun(() -> admitColdJob(job, result));
    if (!result.isDone()) {
      job.startWorker();
    }
    return result;
  }

  /** Prepares {@code keyed}, which runs on the threads that read its cursors. */
  public KeyedAggregation openKeyedScan(
      KeyedScan keyed,
      SettledGroupsCache cache,
      MemoryBudget memory,
      ResourceAccount account,
      Function<FileId, Segment> segments) {
    return new KeyedAggregation(
        keyed,
        new SegmentSource(
            segments,
            prefetchPool,
            new ScanContext(true, memory, DiskScheduler.SHARED.openAccount(account))),
        cache,
        account.getProgress());
  }

  private void admitColdJob(ScanJob job, CompletableFuture<?> result) {
    coldJobs.addJob(job);
    cachedJobs.removeJob(job);
    var _ = result.whenComplete((_, _) -> coldJobs.removeJob(job));
  }

  /** Fails the active requests. */
  @Override
  public void close() {
    SqlException failure =
        new SqlException(SqlState.CLUSTER_UNAVAILABLE, "storage node is shutting down");
    cachedJobs.listJobs().forEach(job -> job.abortScan(failure));
    coldJobs.listJobs().forEach(job -> job.abortScan(failure));
    prefetchPool.close();
  }
}
