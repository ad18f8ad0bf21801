package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.DiskWaitListener;
import dev.skipline.storage.segment.MembershipProbe;
import dev.skipline.storage.segment.Segment;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * One running request. It starts with one <i>worker</i>, a sequential task with its own buffers,
 * and adds workers only while cores are idle and the remaining work outweighs the cost of merging.
 */
final class ScanJob {
  private static final long MIN_WORKER_NANOS = 20_000_000;

  /** Each compiled filter may keep a decoded dictionary. */
  private static final int MAX_COMPILED_FILTERS = 16;

  private final ChunkQueue chunks;
  private final ScanContext context;
  private final SegmentSource segments;
  private final Prefetcher prefetcher;
  private final CpuScheduler scheduler;
  private final CompletableFuture<ScanResult> result;
  private final ResourceAccount account;
  private final CompletableFuture<Boolean> firstDiskWait = new CompletableFuture<>();
  private final AtomicLong elapsedNanos = new AtomicLong();
  private final AtomicInteger workerCount = new AtomicInteger();
  private final AtomicReference<ScanStatistics> statistics =
      new AtomicReference<>(ScanStatistics.ZERO);

  ScanJob(
      ChunkQueue chunks,
      SegmentSource segments,
      Prefetcher prefetcher,
      CpuScheduler scheduler,
      ResourceAccount account,
      CompletableFuture<ScanResult> result) {
    this.chunks = chunks;
    context = segments.context();
    this.segments = segments;
    this.prefetcher = prefetcher;
    this.scheduler = scheduler;
    this.account = account;
    this.result = result;
  }

  ResourceAccount getAccount() {
    return account;
  }

  /** Returns a future that completes when a worker first misses the page cache. */
  CompletableFuture<?> getFirstDiskWait() {
    return firstDiskWait;
  }

  void abortScan(SqlException failure) {
    result.completeExceptionally(failure);
  }

  /** Interrupts the running workers of a failed request, and drops the waiting ones. */
  void stopWorkers() {
    context
        .getCancellation()
        .cancel(new SqlException(SqlState.QUERY_CANCELED, "the scan was canceled"));
    scheduler.removeTasks(task -> task instanceof ScanWorker worker && worker.hasEnded());
  }

  void startWorker() {
    workerCount.incrementAndGet();
    scheduler.submitTask(new ScanWorker());
  }

  private final class ScanWorker implements CpuScheduler.Task, DiskWaitListener {
    private final ChunkReader reader = new ChunkReader(context);
    private final RowSelection selection = new RowSelection();
    private final ReadForecast forecast = prefetcher.createForecast();

    /** By identity, since a request holds equal filters once and hashing a key list is slow. */
    private final IdentityHashMap<Filter, ChunkFilter> filters = new IdentityHashMap<>(4);

    private @Nullable ResultGroup group;
    private ResultGroup.@Nullable Assignment assignment;
    private ResultBuilder.@Nullable Collector collector;
    private ScanStatistics chargedReads = ScanStatistics.ZERO;

    boolean hasEnded() {
      return result.isDone();
    }

    @Override
    public ResourceAccount getAccount() {
      return account;
    }

    @Override
    public void beginWait() {
      firstDiskWait.complete(true);
      prefetcher.recordDiskWait(assignment);
      CpuScheduler.beginWait();
    }

    @Override
    public void endWait() {
      CpuScheduler.endWait();
    }

    @Override
    public boolean runSlice(long deadlineNanos) {
      long startNanos = System.nanoTime();
      try {
        if (result.isDone()) {
          return false;
        }
        if (ScopedValue.where(DiskWaitListener.CURRENT, this)
            .call(() -> context.callBound(() -> scanChunks(deadlineNanos)))) {
          double remainingNanos =
              elapsedNanos.addAndGet(System.nanoTime() - startNanos) * chunks.getRemainingRatio();
          if (remainingNanos / (workerCount.get() + 1) > MIN_WORKER_NANOS
              && scheduler.canAddTask(account, workerCount.get())) {
            startWorker();
          }
          return !result.isDone();
        }
        reader.close();
        statistics.accumulateAndGet(reader.getStatistics(), ScanStatistics::plus);
        if (workerCount.decrementAndGet() == 0) {
          result.complete(
              chunks.buildResult(
                  requireNonNull(statistics.get()).withDiskUsage(context.getDisk().getUsage())));
        }
      } catch (RuntimeException | Error failure) {
        abortScan(SqlException.from(failure));
      }
      return false;
    }

    /** Returns whether this worker still has a chunk. */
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
                    first.scan().segment(),
                    segment -> forecast.callBound(() -> scanSegment(segment, first, deadlineNanos)))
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
      MembershipProbe probe = new MembershipProbe(segment, first.scan().filter());
      int probedScanIndex = first.scanIndex();
      do {
        if (next.scanIndex() != probedScanIndex) {
          probedScanIndex = next.scanIndex();
          probe = new MembershipProbe(segment, next.scan().filter());
        }
        assignment = next;
        forecast.expectProbe();
        prefetcher.awaitChunk(next);
        long pages =
            context.isPruningEnabled()
                ? probe.findPages(next.chunk())
                : ColumnChunk.getAllPages(segment.getRowCount(next.chunk()));
        if (pages != 0) {
          scanChunk(segment, next, pages);
        } else if (probe.excludesSegment()) {
          chunks.skipScan(next);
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
      if (filters.size() > MAX_COMPILED_FILTERS) {
        filters.clear();
      }
      ChunkFilter filter =
          filters.computeIfAbsent(work.scan().filter(), key -> new ChunkFilter(key, reader));
      ChunkFilter bound = collector.findBoundFilter();
      reader.beginChunk(segment, work.chunk());
      forecast.expectFilter(work.scan(), work.chunk(), reader.getRowCount(), pages);
      long remainingPages = filter.prunePages(bound == null ? pages : bound.prunePages(pages));
      forecast.narrowPages(remainingPages);
      selection.selectPages(remainingPages, reader.getRowCount());
      selection.removeRowsBefore(work.getFirstRow());
      selection.removeDeletedRows(work.scan().deletedRows(), work.chunk());
      if (bound != null) {
        bound.retainMatches(selection);
      }
      filter.retainMatches(selection);
      if (!selection.isEmpty()) {
        forecast.expectOutput(selection);
        collector.collectRows(work.scan().segment(), selection);
        chunks.recordRemainder(work, selection);
      }
      reader.endChunk(0);
      chargeReads();
    }

    /** Keeps the account current, for the figures of a request that is running or is canceled. */
    private void chargeReads() {
      ScanStatistics total = reader.getStatistics();
      account.addScanReads(
          total.chunksRead() - chargedReads.chunksRead(),
          total.rowsRead() - chargedReads.rowsRead(),
          total.bytesRead() - chargedReads.bytesRead());
      chargedReads = total;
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
