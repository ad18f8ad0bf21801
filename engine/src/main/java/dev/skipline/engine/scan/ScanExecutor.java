package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Runs a storage node's scan requests. Thread-safe. */
public final class ScanExecutor implements AutoCloseable {
  private static final int MAX_SMALL_REQUEST_CHUNKS = 64;

  private final FairScheduler scheduler;
  private final PrefetchPool prefetchPool = new PrefetchPool();
  private final int maxRequestCount;
  private final Set<ScanJob> activeJobs = ConcurrentHashMap.newKeySet();

  public ScanExecutor(int coreCount) {
    scheduler = new FairScheduler(coreCount);
    maxRequestCount = 512 + 64 * coreCount;
  }

  /**
   * Scans each of {@code resultGroups} into a partial result of its own; limits apply per group.
   * Cancelling the future stops the work within a chunk. The future fails with {@link
   * SegmentException} if a segment is at fault, and at once with INSUFFICIENT_RESOURCES if too many
   * requests are active.
   */
  public CompletableFuture<ScanResult> submitScan(
      List<List<SegmentScan>> resultGroups,
      ScanOutput output,
      ScanOptions options,
      Function<FileId, Segment> segments) {
    int chunkCount = 0;
    for (List<SegmentScan> scans : resultGroups) {
      chunkCount += ResultGroup.countChunks(scans);
    }
    // Large requests are refused first, so that they cannot lock out lookups.
    int limit = chunkCount <= MAX_SMALL_REQUEST_CHUNKS ? maxRequestCount : maxRequestCount / 2;
    if (activeJobs.size() >= limit) {
      return CompletableFuture.failedFuture(
          SqlException.of(
              SqlState.INSUFFICIENT_RESOURCES,
              "storage node is overloaded: %d scans are active",
              limit));
    }
    CompletableFuture<ScanResult> result = new CompletableFuture<>();
    ChunkQueue chunks = new ChunkQueue(resultGroups, output, options);
    SegmentSource source = new SegmentSource(segments, prefetchPool);
    Prefetcher prefetcher = new Prefetcher(resultGroups, output, options.pruning(), source);
    ScanJob job = new ScanJob(chunks, options.pruning(), source, prefetcher, scheduler, result);
    activeJobs.add(job);
    var _ =
        result.whenComplete((_, _) -> {
          activeJobs.remove(job);
          chunks.discardRemaining();
        });
    job.startLane();
    return result;
  }

  /** Fails the active requests. */
  @Override
  public void close() {
    SqlException failure =
        new SqlException(SqlState.CLUSTER_UNAVAILABLE, "storage node is shutting down");
    activeJobs.forEach(job -> job.abortScan(failure));
    scheduler.close();
    prefetchPool.close();
  }
}
