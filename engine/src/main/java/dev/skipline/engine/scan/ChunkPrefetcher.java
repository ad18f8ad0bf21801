package dev.skipline.engine.scan;

import com.google.common.base.Suppliers;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Predicts which bytes a lane will read from some chunks, and brings them into the page cache. It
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

  /**
   * Per filter, the columns read in bulk from a chunk of which no page was pruned. Later chunks are
   * assumed to need the same, so that a long scan does not evaluate its filter twice.
   */
  private final Map<Filter, Set<ColumnReference>> scannedColumns = new ConcurrentHashMap<>();

  ChunkPrefetcher(ScanOutput output, boolean pruning, SegmentSource segments) {
    this.pruning = pruning;
    this.segments = segments;
    outputColumns = Suppliers.memoize(() -> collectColumns(streamInputs(output)));
    isPaged = output instanceof ScanOutput.Rows rows && rows.order().isEmpty();
    remainingRows =
        new AtomicLong(
            isPaged
                ? Math.min(((ScanOutput.Rows) output).limit(), ColumnChunk.MAX_ROWS / 2)
                : Long.MAX_VALUE);
  }

  boolean hasEnoughRows() {
    return remainingRows.get() <= 0;
  }

  void prefetchChunks(SegmentScan scan) {
    segments.prefetchRows(
        segments.readSegment(scan.segment(), segment -> prefetchColumns(segment, scan)),
        outputColumns.get());
  }

  /** Reads the filter's input and the bulk columns, and returns the rows that remain to be read. */
  private List<SegmentSource.ChunkRows> prefetchColumns(Segment segment, SegmentScan scan) {
    List<SegmentSource.ChunkRows> sparseRows = new ArrayList<>();
    Map<ColumnReference, BitSet> bulkChunks = new HashMap<>();
    for (int chunk : scan.chunks()) {
      long allPages = ColumnChunk.getAllPages(segment.getRowCount(chunk));
      long pages =
          pruning ? ChunkFilter.probeMembershipFilters(scan.filter(), segment, chunk) : allPages;
      if (pages == 0 || hasEnoughRows()) {
        continue;
      }
      Set<ColumnReference> columns = pages == allPages ? scannedColumns.get(scan.filter()) : null;
      if (columns == null) {
        columns = filterChunk(segment, scan, chunk, pages, sparseRows);
      }
      columns.forEach(column -> bulkChunks.computeIfAbsent(column, _ -> new BitSet()).set(chunk));
    }
    bulkChunks.forEach((column, chunks) ->
        segments.prefetchPool().runBulkRead(() -> segment.prefetchColumn(column.column(), chunks)));
    return sparseRows;
  }

  /**
   * Returns the columns to read in bulk. Adds the matches to {@code sparseRows} if they are few.
   */
  private Set<ColumnReference> filterChunk(
      Segment segment,
      SegmentScan scan,
      int chunk,
      long candidatePages,
      List<SegmentSource.ChunkRows> sparseRows) {
    ChunkReader reader = new ChunkReader(pruning);
    ChunkFilter filter = new ChunkFilter(scan.filter(), reader);
    reader.beginChunk(segment, chunk);
    long pages = filter.prunePages(candidatePages);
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
              scan.segment(), chunk, RowBlock.ofRows(Arrays.copyOf(rows, rowCount))));
    }
    if (!isPaged
        && Long.bitCount(pages) >= MIN_BULK_PAGES
        && pages == ColumnChunk.getAllPages(reader.getRowCount())) {
      scannedColumns.put(scan.filter(), columns);
    }
    return columns;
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

  /** Returns the expressions that {@code output} evaluates for every matching row. */
  private static Stream<Expression> streamInputs(ScanOutput output) {
    return switch (output) {
      case ScanOutput.Rows rows ->
          rows.order().isEmpty()
              ? rows.columns().stream()
              : rows.order().stream().limit(1).map(key -> rows.columns().get(key.column()));
      case ScanOutput.Groups groups ->
          Stream.concat(
              groups.keys().stream(),
              groups.aggregates().stream()
                  .flatMap(
                      call -> Stream.concat(call.arguments().stream(), Stream.of(call.filter()))));
      case ScanOutput.MergedGroups groups ->
          Stream.concat(
              groups.keys().stream(),
              groups.states().stream()
                  .flatMap(
                      state -> Stream.concat(state.columns().stream(), Stream.of(state.filter()))));
      case ScanOutput.GroupBounds bounds ->
          Stream.concat(bounds.keys().stream(), Stream.of(bounds.weight()));
      case ScanOutput.LeadingGroups leading -> streamInputs(leading.groups());
      case ScanOutput.CandidateGroups candidates -> streamInputs(candidates.groups());
    };
  }
}
