package dev.skipline.engine.scan;

import com.google.common.base.Suppliers;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.MembershipProbe;
import dev.skipline.storage.segment.ReadPlan;
import dev.skipline.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Predicts which bytes a worker will read from some chunks, and brings them into the page cache. It
 * runs the filter on a chunk, then reads a column in bulk if many of its pages are needed and by
 * row otherwise. Thread-safe.
 */
final class ChunkPrefetcher {
  /** From this many pages on, one request for the whole column chunk is cheaper than several. */
  private static final int MIN_BULK_PAGES = 16;

  private final boolean pruning;
  private final SegmentSource segments;
  private final Supplier<Set<ColumnReference>> outputColumns;

  /** The matches that an unordered row scan may need before it ends or returns a page. */
  private final AtomicLong remainingRows;

  private final boolean isPaged;
  private final boolean readsAllChunks;
  private final long rowLimit;

  /**
   * Per filter, the columns read in bulk from a chunk of which no page was pruned. Later chunks are
   * assumed to need the same, so that a long scan does not evaluate its filter twice.
   */
  private final Map<Filter, Set<ColumnReference>> scannedColumns =
      Collections.synchronizedMap(new IdentityHashMap<>(4));

  ChunkPrefetcher(ScanOutput output, SegmentSource segments) {
    pruning = segments.context().isPruningEnabled();
    this.segments = segments;
    outputColumns = Suppliers.memoize(() -> collectColumns(output.streamEagerExpressions()));
    isPaged = output.isPaged();
    readsAllChunks = output.isAggregated();
    rowLimit = isPaged ? output.getRowLimit() : Long.MAX_VALUE;
    remainingRows =
        new AtomicLong(isPaged ? Math.min(rowLimit, ColumnChunk.MAX_ROWS / 2) : Long.MAX_VALUE);
  }

  boolean hasEnoughRows() {
    return remainingRows.get() <= 0;
  }

  /** Returns false if a limit or a bound may end the scan before its last chunk. */
  boolean readsAllChunks() {
    return readsAllChunks;
  }

  int[] getOutputColumnIds() {
    return listIds(outputColumns.get());
  }

  /** Returns the first of {@code pages}, as many as the row limit can need if each has a match. */
  long limitPages(long pages) {
    long limited = pages;
    while (Long.bitCount(limited) > rowLimit) {
      limited ^= Long.highestOneBit(limited);
    }
    return limited;
  }

  void prefetchChunks(SegmentScan scan) {
    ReadForecast forecast = new ReadForecast(this);
    segments.prefetchRows(
        segments.readSegment(
            scan.segment(),
            segment -> forecast.callBound(() -> prefetchColumns(segment, scan, forecast))),
        outputColumns.get());
  }

  /** Reads the filter's input and the bulk columns, and returns the rows that remain to be read. */
  private List<SegmentSource.ChunkRows> prefetchColumns(
      Segment segment, SegmentScan scan, ReadForecast forecast) {
    List<SegmentSource.ChunkRows> sparseRows = new ArrayList<>();
    Map<ColumnReference, BitSet> bulkChunks = new HashMap<>();
    MembershipProbe probe = new MembershipProbe(segment, scan.filter());
    for (int chunk : scan.chunks()) {
      Cancellation.checkCurrent();
      forecast.expectProbe();
      long allPages = ColumnChunk.getAllPages(segment.getRowCount(chunk));
      long pages = pruning ? probe.findPages(chunk) : allPages;
      if (pages == 0 || hasEnoughRows()) {
        continue;
      }
      Set<ColumnReference> columns = pages == allPages ? scannedColumns.get(scan.filter()) : null;
      if (columns == null) {
        try (ChunkReader reader = new ChunkReader(segments.context())) {
          reader.beginChunk(segment, chunk);
          forecast.expectFilter(scan, chunk, reader.getRowCount(), pages);
          columns = filterChunk(reader, scan, pages, forecast, sparseRows);
        }
      }
      columns.forEach(column -> bulkChunks.computeIfAbsent(column, _ -> new BitSet()).set(chunk));
    }
    bulkChunks.keySet().stream()
        .collect(Collectors.groupingBy(bulkChunks::get))
        .forEach((chunks, columns) ->
            segment.prefetchColumns(new ReadPlan(listIds(columns), chunks, ReadPlan.ALL_PAGES)));
    return sparseRows;
  }

  /**
   * Returns the columns to read in bulk. Adds the matches to {@code sparseRows} if they are few.
   */
  private Set<ColumnReference> filterChunk(
      ChunkReader reader,
      SegmentScan scan,
      long candidatePages,
      ReadForecast forecast,
      List<SegmentSource.ChunkRows> sparseRows) {

    ChunkFilter filter = new ChunkFilter(scan.filter(), reader);
    long pages = filter.prunePages(candidatePages);
    forecast.narrowPages(pages);
    RowSelection selection = new RowSelection();
    selection.selectPages(pages, reader.getRowCount());
    filter.retainMatches(selection);
    Set<ColumnReference> columns = collectColumns(streamInputs(scan.filter()));
    columns.removeIf(
        column -> Long.bitCount(reader.getColumn(column).getReadPages()) < MIN_BULK_PAGES);
    int rowCount = selection.countRows();
    if (remainingRows.addAndGet(-rowCount) < 0) {
      return Set.of();
    }
    if (Long.bitCount(selection.getPages()) >= MIN_BULK_PAGES
        || 2 * rowCount > reader.getRowCount()) {
      columns.addAll(outputColumns.get());
    } else if (rowCount > 0) {
      int[] rows = new RowBlock(selection.getBitmap(), selection.getPages(), rowCount).listRows();
      sparseRows.add(
          new SegmentSource.ChunkRows(
              scan.segment(), reader.getChunk(), RowBlock.ofRows(Arrays.copyOf(rows, rowCount))));
    }
    if (!isPaged
        && Long.bitCount(pages) >= MIN_BULK_PAGES
        && pages == ColumnChunk.getAllPages(reader.getRowCount())) {
      scannedColumns.put(scan.filter(), columns);
    }
    return columns;
  }

  static int[] listIds(Collection<ColumnReference> columns) {
    return columns.stream().mapToInt(ColumnReference::column).toArray();
  }

  static Set<ColumnReference> collectColumns(Stream<? extends Expression> expressions) {
    Set<ColumnReference> columns = new HashSet<>();
    expressions.forEach(expression -> columns.addAll(Expressions.collectColumns(expression)));
    return columns;
  }

  private static Stream<Expression> streamInputs(Filter filter) {
    return switch (filter) {
      case Filter.InDomain leaf -> Stream.of(leaf.column());
      case Filter.Residual residual -> Stream.of(residual.predicate());
      case Filter.And and -> and.operands().stream().flatMap(ChunkPrefetcher::streamInputs);
      case Filter.Or or -> or.operands().stream().flatMap(ChunkPrefetcher::streamInputs);
    };
  }
}
