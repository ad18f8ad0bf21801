package dev.skipline.broker.read;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.SortBounds;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.PartRead;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads matching rows. With a limit it scans the most promising parts first, in rounds of growing
 * size, and stops or tightens the filter as soon as the limit is reached.
 */
public final class RowCursor implements BatchCursor {
  /** Rows of the first round when parts can be ordered by the sort key, or any rows will do. */
  static final long FIRST_ROUND_ROWS = 1 << 16;

  /** Rows of the first round otherwise; below it, the nodes' own thresholds prune well enough. */
  private static final long FIRST_UNORDERED_ROUND_ROWS = 1 << 25;

  private static final int ROUND_GROWTH = 8;

  private final PartScanner scanner;
  private final ScanOutput.Rows output;
  private final Deque<PartRead> remainingReads;
  private long roundRows;
  private long scannedRows;
  private long matchedRows;
  private @Nullable ScanStream stream;

  private RowCursor(PartScanner scanner, List<PartRead> reads, ScanOutput.Rows output) {
    this.scanner = scanner;
    this.output = output;
    boolean orderedByTime = isOrderedByTime(output, scanner.table().schema());
    List<PartRead> ordered = new ArrayList<>(reads);
    ordered.sort(
        orderedByTime && !output.order().getFirst().descending()
            ? Comparator.comparingLong(read -> read.part().minTime())
            : Comparator.<PartRead>comparingLong(read -> read.part().maxTime()).reversed());
    remainingReads = new ArrayDeque<>(ordered);
    if (output.limit() == ScanOutput.NO_LIMIT || !scanner.context().isPruningEnabled()) {
      roundRows = Long.MAX_VALUE;
    } else {
      roundRows =
          orderedByTime || output.order().isEmpty() ? FIRST_ROUND_ROWS : FIRST_UNORDERED_ROUND_ROWS;
    }
  }

  public static BatchCursor open(
      PartScanner scanner, List<PartRead> reads, ScanOutput.Rows output) {
    RowCursor cursor = new RowCursor(scanner, output.limit() == 0 ? List.of() : reads, output);
    return output.order().isEmpty()
        ? cursor
        : new ChargedCursor(cursor.selectTopRows(), scanner.context().getMemory());
  }

  static boolean isOrderedByTime(ScanOutput.Rows output, TableSchema schema) {
    return !output.order().isEmpty()
        && output.columns().get(output.order().getFirst().column())
            instanceof Expression.ColumnReference key
        && Objects.equals(key.column(), schema.timeColumnId());
  }

  private Expression getLeadingKey() {
    return output.columns().get(output.order().getFirst().column());
  }

  private ScanStream startRound(Filter threshold, long limit) {
    if (scannedRows > 0) {
      // Aim at twice the rows that the limit needs at the selectivity seen so far.
      roundRows =
          (long) (scannedRows * Math.max(ROUND_GROWTH, 2.0 * output.limit() / (matchedRows + 1)));
    }
    List<PartRead> reads = new ArrayList<>();
    long rowCount = 0;
    while (rowCount < roundRows && !remainingReads.isEmpty()) {
      PartRead read = remainingReads.removeFirst();
      Filter filter =
          Filter.allOf(
              List.of(read.filter(), scanner.pruner().applyTimeBounds(threshold, read.part())));
      if (!filter.equals(Filter.NONE)) {
        reads.add(new PartRead(read.part(), filter));
        rowCount += read.expectedRowCount();
      }
    }
    scannedRows += rowCount;
    return scanner.startScan(reads, new ScanOutput.Rows(output.columns(), output.order(), limit));
  }

  @Override
  public @Nullable Batch readBatch() {
    while (matchedRows < output.limit() && (stream != null || !remainingReads.isEmpty())) {
      long missingRows = output.limit() - matchedRows;
      if (stream == null) {
        stream =
            startRound(
                Filter.ALL,
                output.limit() == ScanOutput.NO_LIMIT ? ScanOutput.NO_LIMIT : missingRows);
      }
      ScanStream.Partial partial = stream.readPartial();
      if (partial != null) {
        Batch batch = partial.batch();
        matchedRows += batch.rowCount();
        return batch.rowCount() <= missingRows
            ? batch
            : batch.selectRows(Vectors.createSequence(0, (int) missingRows), (int) missingRows);
      }
      close();
    }
    close();
    return null;
  }

  private List<Batch> selectTopRows() {
    try (Sorter sorter =
        new Sorter(
            Vectors.getTypes(output.columns()),
            output.order(),
            output.limit(),
            scanner.context().getMemory())) {
      while (!remainingReads.isEmpty()) {
        try (ScanStream round = startRound(findThreshold(sorter), output.limit())) {
          for (ScanStream.Partial partial = round.readPartial();
              partial != null;
              partial = round.readPartial()) {
            matchedRows += partial.batch().rowCount();
            sorter.addBatch(partial.batch());
          }
        }
      }
      return sorter.buildBatches();
    }
  }

  /** Returns a filter for the rows that can still enter the result. */
  private Filter findThreshold(Sorter sorter) {
    Batch lastRow = sorter.findLastRow();
    if (lastRow == null || !(getLeadingKey() instanceof Expression.ColumnReference column)) {
      return Filter.ALL;
    }
    SortKey key = output.order().getFirst();
    return new Filter.InDomain(
        column,
        SortBounds.createDomain(key, lastRow.getColumn(key.column()), output.order().size() > 1));
  }

  @Override
  public void close() {
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }
}
