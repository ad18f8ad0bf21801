package dev.skipline.engine.sort;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects batches and returns their first {@code limit} rows in order. The sort is stable. */
public final class Sorter implements AutoCloseable {
  private final List<DataType> types;
  private final List<SortKey> order;
  private final long limit;
  private final MemoryReservation memory;
  private final List<Batch> batches = new ArrayList<>();
  private long rowCount;
  private long retainedBytes;

  /** Row number {@code limit} at the last truncation; only rows before it can still qualify. */
  private @Nullable Batch lastRow;

  /** Memory is proportional to {@code limit}, which may be {@code ScanOutput.NO_LIMIT}. */
  public Sorter(List<DataType> types, List<SortKey> order, long limit, MemoryBudget budget) {
    this.types = types;
    this.order = order;
    this.limit = limit;
    memory = new MemoryReservation(budget);
  }

  /** Adds rows, and may retain {@code batch}. */
  public void addBatch(Batch batch) {
    Batch candidates = lastRow == null ? batch : selectCandidates(batch, lastRow);
    if (candidates.rowCount() == 0 || limit == 0) {
      return;
    }
    retainBatch(Vectors.compactText(candidates));
    if (rowCount / 2 >= limit) {
      truncateToLimit();
    }
  }

  /**
   * Returns a one-row batch such that {@code limit} added rows sort at or before it, or null if
   * fewer were added. It is the exact last row unless the limit is large.
   */
  public @Nullable Batch findLastRow() {
    long excessRows = rowCount - limit;
    if (lastRow == null
        ? excessRows >= 0 && limit > 0
        : excessRows > (limit <= 1024 ? 0 : limit / 8)) {
      truncateToLimit();
    }
    return lastRow;
  }

  /** Returns the result. No other method but {@link #close} may be called afterwards. */
  public List<Batch> buildBatches() {
    Batch all = drainBatches();
    int[] rows = RowSorter.sortRows(all, order);
    int resultRows = (int) Math.min(limit, rows.length);
    List<Batch> result = new ArrayList<>();
    for (int from = 0; from < resultRows; from += Vectors.MAX_OUTPUT_ROWS) {
      int count = Math.min(resultRows - from, Vectors.MAX_OUTPUT_ROWS);
      result.add(
          Vectors.compactText(all.selectRows(Arrays.copyOfRange(rows, from, from + count), count)));
    }
    return result;
  }

  private Batch selectCandidates(Batch batch, Batch bound) {
    int[] rows = new int[batch.rowCount()];
    int count = selectByFirstKey(batch, bound, rows);
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      if (RowComparator.compareRows(batch, rows[i], bound, 0, order) < 0) {
        rows[selectedCount++] = rows[i];
      }
    }
    return batch.selectRows(rows, selectedCount);
  }

  /** Cheaply selects a superset of the rows that sort before {@code bound}. */
  private int selectByFirstKey(Batch batch, Batch bound, int[] rows) {
    if (order.isEmpty()) {
      return 0;
    }
    SortKey key = order.getFirst();
    int count = 0;
    if (batch.getColumn(key.column()) instanceof LongVector column
        && bound.getColumn(key.column()).getValue(0) instanceof Long boundValue) {
      long inversion = key.descending() ? -1 : 0;
      long threshold = boundValue ^ inversion;
      long[] values = column.values();
      for (int row = 0; row < rows.length; row++) {
        if ((values[row] ^ inversion) <= threshold || column.isNull(row)) {
          rows[count++] = row;
        }
      }
    } else {
      for (; count < rows.length; count++) {
        rows[count] = count;
      }
    }
    return count;
  }

  private void truncateToLimit() {
    Batch all = drainBatches();
    Batch kept = Vectors.compactText(all.selectRows(RowSorter.sortRows(all, order), (int) limit));
    lastRow = kept.selectRows(new int[] {kept.rowCount() - 1}, 1);
    retainBatch(kept);
  }

  private void retainBatch(Batch batch) {
    retainedBytes += batch.estimateBytes();
    // Concatenation gives every row its own copy of bytes that rows now share.
    for (Vector column : batch.columns()) {
      if (column instanceof TextVector text) {
        retainedBytes += Math.max(0, Vectors.countTextBytes(text) - text.bytes().length);
      }
    }
    memory.setBytes(retainedBytes);
    batches.add(batch);
    rowCount += batch.rowCount();
  }

  private Batch drainBatches() {
    memory.setBytes(2 * retainedBytes + rowCount * RowSorter.BYTES_PER_ROW);
    Batch all =
        batches.size() == 1 ? batches.getFirst() : Vectors.concatenateBatches(types, batches);
    batches.clear();
    rowCount = 0;
    retainedBytes = 0;
    return all;
  }

  @Override
  public void close() {
    memory.close();
  }
}
