package dev.skipline.engine.sort;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
    // A bound from the first rows saves sorting most of the others.
    int rowCount = batch.rowCount();
    if (lastRow == null && limit > 0 && rowCount / 8 > Math.max(limit, 32)) {
      int headCount = rowCount / 8;
      addBatch(batch.selectRows(Vectors.createSequence(0, headCount), headCount));
      truncateToLimit();
      addRows(
          batch.selectRows(
              Vectors.createSequence(headCount, rowCount - headCount), rowCount - headCount));
    } else {
      addRows(batch);
    }
  }

  /** Like {@link #addBatch}, but retains only the bytes of strings. */
  public void addTransientBatch(Batch batch) {
    int rowCount = batch.rowCount();
    addBatch(
        lastRow == null ? batch.selectRows(Vectors.createSequence(0, rowCount), rowCount) : batch);
  }

  private void addRows(Batch batch) {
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
      Cancellation.checkCurrent();
      int count = Math.min(resultRows - from, Vectors.MAX_OUTPUT_ROWS);
      result.add(
          Vectors.compactText(all.selectRows(Arrays.copyOfRange(rows, from, from + count), count)));
    }
    return result;
  }

  private Batch selectCandidates(Batch batch, Batch bound) {
    int[] tiedRows = Vectors.createSequence(0, batch.rowCount());
    int tiedCount = tiedRows.length;
    IntArrayList selected = new IntArrayList();
    for (SortKey key : order) {
      tiedCount =
          compareKey(
              batch.getColumn(key.column()),
              bound.getColumn(key.column()),
              key,
              tiedRows,
              tiedCount,
              selected);
    }
    // Rows that are equal are selected by the same key, so they keep their order.
    return batch.selectRows(selected.elements(), selected.size());
  }

  /**
   * Selects those of {@code rows} that sort before {@code bound}, keeps its equals, and returns
   * their count.
   */
  private static int compareKey(
      Vector column, Vector bound, SortKey key, int[] rows, int count, IntArrayList selected) {
    int candidateCount = count;
    if (column instanceof LongVector longs && bound.getValue(0) instanceof Long boundValue) {
      candidateCount = dropLaterRows(longs, boundValue, key.descending() ? -1 : 0, rows, count);
    }
    int tiedCount = 0;
    for (int i = 0; i < candidateCount; i++) {
      int comparison = RowComparator.compareValues(column, rows[i], bound, 0, key);
      if (comparison < 0) {
        selected.add(rows[i]);
      } else if (comparison == 0) {
        rows[tiedCount++] = rows[i];
      }
    }
    return tiedCount;
  }

  private static int dropLaterRows(
      LongVector column, long bound, long inversion, int[] rows, int count) {
    long[] values = column.values();
    int keptCount = 0;
    for (int i = 0; i < count; i++) {
      if ((values[rows[i]] ^ inversion) <= (bound ^ inversion) || column.isNull(rows[i])) {
        rows[keptCount++] = rows[i];
      }
    }
    return keptCount;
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
