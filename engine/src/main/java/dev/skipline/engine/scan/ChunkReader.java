package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One thread's position in a scan: the current chunk, its columns and the read statistics. */
final class ChunkReader implements AutoCloseable {
  private final ScanContext context;
  private final ScanWorkerMemory memory;
  private final boolean pruning;
  private final ColumnReader.OffsetBuffer offsetBuffer = new ColumnReader.OffsetBuffer();
  private final Int2ObjectMap<ColumnReader> columns = new Int2ObjectOpenHashMap<>();
  private final List<ColumnReader> openColumns = new ArrayList<>();
  private @Nullable Segment segment;
  private int chunk;
  private long selectedPages;
  private ScanStatistics statistics = ScanStatistics.ZERO;

  ChunkReader(ScanContext context) {
    this.context = context;
    memory = new ScanWorkerMemory(context.getMemory());
    pruning = context.isPruningEnabled();
  }

  ScanContext getContext() {
    return context;
  }

  ScanWorkerMemory getMemory() {
    return memory;
  }

  boolean isPruningEnabled() {
    return pruning;
  }

  /** Returns the reader of {@code column}, which follows this reader from chunk to chunk. */
  ColumnReader getColumn(Expression.ColumnReference column) {
    return columns.computeIfAbsent(column.column(), _ -> new ColumnReader(this, column));
  }

  /** Returns the page synopses of a column for which {@link #getColumn} has been called. */
  Synopses getPageSynopses(int columnId) {
    return columns.get(columnId).accessPages(0).getPageSynopses();
  }

  void beginChunk(Segment newSegment, int newChunk) {
    memory.beginChunk();
    segment = newSegment;
    chunk = newChunk;
    selectedPages = 0;
  }

  /** Announces that the columns of the current chunk are about to be read in {@code pages}. */
  void setSelectedPages(long pages) {
    selectedPages = pages;
  }

  long getSelectedPages() {
    return selectedPages;
  }

  ColumnReader.OffsetBuffer getOffsetBuffer() {
    return offsetBuffer;
  }

  Segment getSegment() {
    return requireNonNull(segment);
  }

  int getChunk() {
    return chunk;
  }

  int getRowCount() {
    return getSegment().getRowCount(chunk);
  }

  ColumnChunk openColumn(ColumnReader reader, Expression.ColumnReference column) {
    openColumns.add(reader);
    return getSegment().openColumn(chunk, column.column(), column.type());
  }

  /**
   * Returns the pages of the current chunk in which any column has been read. With pruning off no
   * page is skipped, so all count, even when the query needs no column's values.
   */
  long getReadPages() {
    long pages = pruning ? 0 : ColumnChunk.getAllPages(getRowCount());
    for (ColumnReader column : openColumns) {
      pages |= column.getReadPages();
    }
    return pages;
  }

  /** Counts the chunk's reads; an earlier visit has counted the rows of {@code countedPages}. */
  void endChunk(long countedPages) {
    long pages = getReadPages() & ~countedPages;
    long byteCount = 0;
    for (ColumnReader column : openColumns) {
      byteCount += column.endChunk();
    }
    openColumns.clear();
    long pagesEnd = (long) (Long.SIZE - Long.numberOfLeadingZeros(pages)) * ColumnChunk.PAGE_ROWS;
    long rowCount =
        (long) Long.bitCount(pages) * ColumnChunk.PAGE_ROWS - Math.max(0, pagesEnd - getRowCount());
    statistics =
        statistics.plus(
            new ScanStatistics(pages != 0 && countedPages == 0 ? 1 : 0, rowCount, byteCount));
  }

  ScanStatistics getStatistics() {
    return statistics;
  }

  @Override
  public void close() {
    memory.close();
  }
}
