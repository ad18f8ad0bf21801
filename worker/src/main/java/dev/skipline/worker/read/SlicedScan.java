package dev.skipline.worker.read;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.rpc.NodeTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Scans the chunks of one request in slices whose results are small, for the threads of a fragment
 * that pull them. Thread-safe.
 */
final class SlicedScan {
  /** Rows stay in the CPU cache until the fragment has read them. */
  private static final long ROW_SLICE_BYTES = 4 << 20;

  /**
   * Each slice repeats the groups, so slices of partial aggregates are as large as memory allows.
   */
  private static final long GROUP_SLICE_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final int MAX_SLICE_CHUNKS = 1024;

  /** Starts a scan of {@code scans} as one result group. */
  interface Scanner {
    CompletableFuture<ScanResult> submitScan(
        List<SegmentScan> scans, long maxResultBytes, MemoryBudget memory);
  }

  private final Scanner scanner;
  private final NodeTask task;
  private final long sliceBytes;
  private final int threadCount;
  private final Deque<SegmentScan> unscanned = new ArrayDeque<>();
  private int unscannedChunkCount;
  private ScanStatistics statistics = ScanStatistics.ZERO;

  SlicedScan(
      List<SegmentScan> scans, ScanOutput output, Scanner scanner, NodeTask task, int threadCount) {
    this.scanner = scanner;
    this.task = task;
    this.threadCount = threadCount;
    sliceBytes = output.isAggregated() ? GROUP_SLICE_BYTES : ROW_SLICE_BYTES;
    scans.reversed().forEach(this::addFirst);
  }

  static int countChunks(List<SegmentScan> scans) {
    return scans.stream().mapToInt(scan -> scan.chunks().length).sum();
  }

  synchronized ScanStatistics getStatistics() {
    return statistics;
  }

  /** Makes every cursor end after its current slice. */
  synchronized void discardRemaining() {
    unscanned.clear();
    unscannedChunkCount = 0;
  }

  /** Returns one thread's share of the result. */
  BatchCursor openCursor() {
    return new SliceCursor();
  }

  private void addFirst(SegmentScan scan) {
    unscanned.addFirst(scan);
    unscannedChunkCount += scan.chunks().length;
  }

  private static SegmentScan selectChunks(SegmentScan scan, int from, int to) {
    return scan.selectChunks(
        Arrays.copyOfRange(scan.chunks(), from, to), from == 0 ? scan.firstRow() : 0);
  }

  private synchronized List<SegmentScan> takeSlice(int maxChunkCount) {
    List<SegmentScan> slice = new ArrayList<>();
    // Smaller last slices let the threads end together.
    int missingCount = Math.min(maxChunkCount, Math.ceilDiv(unscannedChunkCount, threadCount));
    while (missingCount > 0) {
      SegmentScan scan = unscanned.removeFirst();
      int chunkCount = scan.chunks().length;
      unscannedChunkCount -= chunkCount;
      if (chunkCount > missingCount) {
        addFirst(selectChunks(scan, missingCount, chunkCount));
        scan = selectChunks(scan, 0, missingCount);
      }
      slice.add(scan);
      missingCount -= scan.chunks().length;
    }
    return slice;
  }

  /** Takes back the rows of {@code slice} that {@code result} left out at its byte limit. */
  private synchronized void recordResult(List<SegmentScan> slice, ScanResult result) {
    int completedCount = result.completedChunks();
    long resumedCount = 0;
    for (SegmentScan scan : slice) {
      int chunkCount = scan.chunks().length;
      resumedCount += completedCount > 0 && scan.firstRow() > 0 ? 1 : 0;
      if (completedCount < chunkCount) {
        addFirst(selectChunks(scan, completedCount, chunkCount));
      }
      completedCount = Math.max(0, completedCount - chunkCount);
    }
    for (ScanResult.Remainder remainder : result.remainders()) {
      SegmentScan scan = slice.get(remainder.scanIndex());
      addFirst(scan.selectChunks(new int[] {remainder.chunk()}, remainder.firstRow()));
    }
    // The slice that began a chunk has already counted it.
    statistics =
        statistics
            .plus(result.statistics())
            .plus(
                new ScanStatistics(
                    -Math.min(resumedCount, result.statistics().chunksRead()), 0, 0));
  }

  private final class SliceCursor implements BatchCursor {
    private final Deque<Batch> batches = new ArrayDeque<>();
    private @Nullable MemoryBudget sliceMemory;
    private int sliceChunkCount = 1;

    @Override
    public @Nullable Batch readBatch() {
      while (batches.isEmpty()) {
        close();
        List<SegmentScan> slice = takeSlice(sliceChunkCount);
        if (slice.isEmpty()) {
          return null;
        }
        scanSlice(slice);
      }
      return batches.removeFirst();
    }

    private void scanSlice(List<SegmentScan> slice) {
      sliceMemory = new MemoryBudget("scan", Long.MAX_VALUE, task.getMemory());
      CompletableFuture<ScanResult> scan = scanner.submitScan(slice, 3 * sliceBytes, sliceMemory);
      ScanResult result;
      try {
        CpuScheduler.beginWait();
        result = task.getCancellation().awaitResult(scan);
      } finally {
        scan.cancel(false);
        CpuScheduler.endWait();
      }
      recordResult(slice, result);
      batches.addAll(result.partials().getFirst());
      long byteCount = Batch.sumBytes(result.partials().getFirst());
      sliceChunkCount =
          Math.clamp(
              sliceBytes * result.completedChunks() / (byteCount + 1),
              1,
              Math.min(MAX_SLICE_CHUNKS, 4 * sliceChunkCount));
    }

    @Override
    public void close() {
      batches.clear();
      if (sliceMemory != null) {
        sliceMemory.close();
        sliceMemory = null;
      }
    }
  }
}
