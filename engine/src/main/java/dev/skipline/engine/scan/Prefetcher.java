package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Reads ahead of one request's workers, so that its disk reads overlap. It is idle until a worker
 * waits for the disk, and again once {@link #WINDOW_RUNS} runs in a row were cached. Thread-safe.
 */
final class Prefetcher {
  /** The chunks of one segment that one task reads. */
  static final int RUN_CHUNKS = 16;

  /** The runs that may be in progress from a worker's position on. */
  private static final int WINDOW_RUNS = 8;

  private static final class Run {
    final SegmentScan scan;
    @Nullable CompletableFuture<?> completion;

    Run(SegmentScan scan) {
      this.scan = scan;
    }
  }

  private final List<List<SegmentScan>> resultGroups;

  private final SegmentSource segments;
  private final ChunkPrefetcher chunks;
  private final List<Run> runs = new ArrayList<>();
  private final IdentityHashMap<SegmentScan, Integer> firstRunIndexes = new IdentityHashMap<>(0);

  /** How many more runs may start before another disk wait is observed. */
  private final AtomicInteger allowedRunCount = new AtomicInteger();

  Prefetcher(List<List<SegmentScan>> resultGroups, ScanOutput output, SegmentSource segments) {
    this.resultGroups = resultGroups;

    this.segments = segments;
    chunks = new ChunkPrefetcher(output, segments);
  }

  ReadForecast createForecast() {
    return new ReadForecast(chunks);
  }

  /** Starts to read ahead from {@code current}, the chunk for which a worker waits. */
  void recordDiskWait(ResultGroup.@Nullable Assignment current) {
    allowMoreRuns();
    if (current != null) {
      var _ = startRuns(current);
    }
  }

  private void allowMoreRuns() {
    allowedRunCount.set(WINDOW_RUNS);
  }

  /** Starts the runs from {@code next} on, and waits until the one that contains it has ended. */
  void awaitChunk(ResultGroup.Assignment next) {
    CompletableFuture<?> completion = allowedRunCount.get() > 0 ? startRuns(next) : null;
    if (completion != null) {
      PrefetchPool.awaitTask(completion);
    }
  }

  private synchronized @Nullable CompletableFuture<?> startRuns(ResultGroup.Assignment next) {
    if (runs.isEmpty()) {
      resultGroups.forEach(group -> group.forEach(this::addRuns));
    }
    int first =
        requireNonNull(firstRunIndexes.get(next.scan()))
            + Arrays.binarySearch(next.scan().chunks(), next.chunk()) / RUN_CHUNKS;
    for (Run run : runs.subList(first, Math.min(runs.size(), first + WINDOW_RUNS))) {
      if (run.completion == null
          && !chunks.hasEnoughRows()
          && allowedRunCount.getAndDecrement() > 0) {
        run.completion =
            segments.startPrefetch(() -> chunks.prefetchChunks(run.scan), this::allowMoreRuns);
      }
    }
    return runs.get(first).completion;
  }

  private void addRuns(SegmentScan scan) {
    firstRunIndexes.put(scan, runs.size());
    for (int start = 0; start < scan.chunks().length; start += RUN_CHUNKS) {
      int end = Math.min(scan.chunks().length, start + RUN_CHUNKS);
      runs.add(new Run(scan.selectChunks(Arrays.copyOfRange(scan.chunks(), start, end), 0)));
    }
  }
}
