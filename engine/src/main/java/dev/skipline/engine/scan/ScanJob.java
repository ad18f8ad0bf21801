package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One running request. It starts with one <i>lane</i>, a sequential task with its own buffers, and
 * adds lanes only while cores are idle and the remaining work outweighs the cost of merging.
 */
final class ScanJob {
  private static final long MIN_LANE_NANOS = 20_000_000;

  private final ChunkQueue chunks;
  private final boolean pruning;
  private final SegmentSource segments;
  private final Prefetcher prefetcher;
  private final FairScheduler scheduler;
  private final CompletableFuture<ScanResult> result;
  private final AtomicLong attainedNanos = new AtomicLong();
  private final AtomicInteger laneCount = new AtomicInteger();
  private final AtomicReference<ScanStatistics> statistics =
      new AtomicReference<>(ScanStatistics.ZERO);

  ScanJob(
      ChunkQueue chunks,
      boolean pruning,
      SegmentSource segments,
      Prefetcher prefetcher,
      FairScheduler scheduler,
      CompletableFuture<ScanResult> result) {
    this.chunks = chunks;
    this.pruning = pruning;
    this.segments = segments;
    this.prefetcher = prefetcher;
    this.scheduler = scheduler;
    this.result = result;
  }

  void abortScan(SqlException failure) {
    result.completeExceptionally(failure);
  }

  void startLane() {
    laneCount.incrementAndGet();
    scheduler.submitTask(new Lane());
  }

  private final class Lane implements FairScheduler.Task {
    private final ChunkReader reader = new ChunkReader(pruning);
    private final RowSelection selection = new RowSelection();
    private final Map<Filter, ChunkFilter> filters = new HashMap<>();
    private @Nullable ResultGroup group;
    private ResultGroup.@Nullable Assignment assignment;
    private ResultBuilder.@Nullable Collector collector;

    @Override
    public long getAttainedNanos() {
      return attainedNanos.get();
    }

    @Override
    public void recordDiskWait() {
      prefetcher.recordDiskWait();
    }

    @Override
    public boolean runSlice(long deadlineNanos) {
      long startNanos = System.nanoTime();
      try {
        if (result.isDone()) {
          return false;
        }
        if (scanChunks(deadlineNanos)) {
          double remainingNanos =
              attainedNanos.addAndGet(System.nanoTime() - startNanos) * chunks.getRemainingRatio();
          if (remainingNanos / (laneCount.get() + 1) > MIN_LANE_NANOS
              && scheduler.canAddTask(laneCount.get())) {
            startLane();
          }
          return true;
        }
        statistics.accumulateAndGet(reader.getStatistics(), ScanStatistics::plus);
        if (laneCount.decrementAndGet() == 0) {
          result.complete(chunks.buildResult(requireNonNull(statistics.get())));
        }
      } catch (RuntimeException | Error failure) {
        abortScan(SqlException.from(failure));
      }
      return false;
    }

    /** Returns whether this lane still has a chunk. */
    private boolean scanChunks(long deadlineNanos) {
      if (group == null) {
        assignment = chunks.takeChunk(null);
      }
      while (assignment != null) {
        ResultGroup.Assignment first = assignment;
        group = first.group();
        prefetcher.awaitChunk(first);
        assignment =
            segments
                .readSegment(
                    first.scan().segment(), segment -> scanSegment(segment, first, deadlineNanos))
                .orElse(null);
        if (assignment == null || !assignment.group().equals(first.group())) {
          leaveGroup(first.group());
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          break;
        }
      }
      return assignment != null;
    }

    /** Scans chunks of one segment and group, and returns the next assignment. */
    private Optional<ResultGroup.Assignment> scanSegment(
        Segment segment, ResultGroup.Assignment first, long deadlineNanos) {
      ResultGroup.Assignment next = first;
      do {
        prefetcher.awaitChunk(next);
        long pages =
            pruning
                ? ChunkFilter.probeMembershipFilters(next.scan().filter(), segment, next.chunk())
                : ColumnChunk.getAllPages(segment.getRowCount(next.chunk()));
        if (pages != 0) {
          scanChunk(segment, next, pages);
        }
        next = chunks.takeChunk(next);
      } while (next != null
          && next.group().equals(first.group())
          && next.scan().segment().equals(first.scan().segment())
          && System.nanoTime() - deadlineNanos < 0);
      return Optional.ofNullable(next);
    }

    private void scanChunk(Segment segment, ResultGroup.Assignment work, long pages) {
      if (collector == null) {
        collector = work.group().getBuilder().createCollector(reader);
      }
      ChunkFilter filter =
          filters.computeIfAbsent(work.scan().filter(), key -> new ChunkFilter(key, reader));
      ChunkFilter bound = collector.findBoundFilter();
      reader.beginChunk(segment, work.chunk());
      selection.selectPages(
          filter.prunePages(bound == null ? pages : bound.prunePages(pages)), reader.getRowCount());
      if (bound != null) {
        bound.retainMatches(selection);
      }
      filter.retainMatches(selection);
      if (!selection.isEmpty()) {
        collector.collectRows(work.scan().segment(), selection);
      }
      reader.endChunk(0);
    }

    private void leaveGroup(ResultGroup exhausted) {
      if (result.isDone()) {
        return;
      }
      if (collector != null) {
        collector.flushRows();
        collector = null;
      }
      if (chunks.leaveGroup(exhausted)) {
        exhausted.buildResult(reader, segments);
      }
    }
  }
}
