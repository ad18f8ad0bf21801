package dev.skipline.engine.scan;

import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.ReadPlan;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows one thread through a chunk's phases, and says what it will read next. The {@link
 * ReadPlan} is built only on a miss of the page cache, so a cached scan pays a few stores.
 */
final class ReadForecast {
  private static final int[] NO_COLUMNS = {};

  private final ChunkPrefetcher request;
  private @Nullable SegmentScan scan;
  private int chunk;
  private int rowCount;
  private long pages;
  private boolean isCollecting;

  ReadForecast(ChunkPrefetcher request) {
    this.request = request;
  }

  /** Runs {@code reader}, whose misses read as much as this forecast needs. */
  <T> T callBound(Supplier<T> reader) {
    return ScopedValue.where(ReadPlan.CURRENT, this::createPlan).call(reader::get);
  }

  /** The thread will probe membership filters. */
  void expectProbe() {
    scan = null;
  }

  /** The thread will evaluate the filter on {@code newPages}, of a chunk of {@code newRowCount}. */
  void expectFilter(SegmentScan newScan, int newChunk, int newRowCount, long newPages) {
    scan = newScan;
    chunk = newChunk;
    rowCount = newRowCount;
    pages = newPages;
    isCollecting = false;
  }

  void narrowPages(long remainingPages) {
    pages = remainingPages;
  }

  /** The thread will read the output's columns for the rows of {@code selection}. */
  void expectOutput(RowSelection selection) {
    pages = selection.getPages();
    isCollecting = true;
  }

  private @Nullable ReadPlan createPlan() {
    if (scan == null) {
      return null;
    }
    long neededPages = isCollecting ? request.limitPages(pages) : pages;
    boolean isDense = 2 * Long.bitCount(neededPages) > ColumnChunk.countPages(rowCount);
    BitSet chunks = new BitSet();
    chunks.set(chunk);
    if (isDense && request.readsAllChunks()) {
      int index = Arrays.binarySearch(scan.chunks(), chunk);
      int end = (index / Prefetcher.RUN_CHUNKS + 1) * Prefetcher.RUN_CHUNKS;
      Arrays.stream(scan.chunks(), index, Math.min(end, scan.chunks().length)).forEach(chunks::set);
    }
    return new ReadPlan(
        isCollecting ? request.getOutputColumnIds() : NO_COLUMNS,
        chunks,
        isDense ? ReadPlan.ALL_PAGES : neededPages);
  }
}
