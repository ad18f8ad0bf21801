package dev.skipline.engine.operator;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted runs a batch at a time. Of the runs' current batches, the one that ends first
 * bounds the rows that can be returned, and the radix sort orders those. Ties keep the order of
 * their runs.
 */
final class MergeCursor implements BatchCursor {
  private final List<Run> runs = new ArrayList<>();
  private final List<DataType> types;
  private final List<SortKey> order;
  private final MemoryReservation memory;

  private static final class Run {
    final BatchCursor cursor;
    Batch rows = new Batch(0, List.of());
    int nextRow;

    Run(BatchCursor cursor) {
      this.cursor = cursor;
    }

    /** Returns whether the run has another row. */
    boolean loadRows() {
      Batch next = nextRow < rows.rowCount() ? rows : cursor.readBatch();
      if (next != null && nextRow == rows.rowCount()) {
        rows = next;
        nextRow = 0;
      }
      return next != null;
    }
  }

  /** The {@code inputs} return no empty batch. The caller closes them and {@code memory}. */
  MergeCursor(
      List<BatchCursor> inputs,
      List<DataType> types,
      List<SortKey> order,
      MemoryReservation memory) {
    inputs.forEach(input -> runs.add(new Run(input)));
    this.types = types;
    this.order = order;
    this.memory = memory;
  }

  @Override
  public @Nullable Batch readBatch() {
    runs.removeIf(run -> !run.loadRows());
    if (runs.isEmpty()) {
      return null;
    }
    memory.setBytes(3 * runs.stream().mapToLong(run -> run.rows.estimateBytes()).sum());
    int boundIndex = 0;
    for (int index = 1; index < runs.size(); index++) {
      Batch rows = runs.get(index).rows;
      boundIndex =
          compareWithLast(rows, rows.rowCount() - 1, runs.get(boundIndex).rows) < 0
              ? index
              : boundIndex;
    }
    Batch bound = runs.get(boundIndex).rows;
    List<Batch> prefixes = new ArrayList<>();
    for (Run run : runs) {
      int low = run.nextRow;
      int high = run.rows.rowCount();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (compareWithLast(run.rows, middle, bound) < (prefixes.size() <= boundIndex ? 1 : 0)) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      prefixes.add(run.rows.sliceRows(run.nextRow, low - run.nextRow));
      run.nextRow = low;
    }
    Batch rows = Vectors.concatenateBatches(types, prefixes);
    return rows.selectRows(
        TaskMemory.callScoped(() -> RowSorter.sortRows(rows, order)), rows.rowCount());
  }

  private int compareWithLast(Batch rows, int row, Batch other) {
    return RowComparator.compareRows(rows, row, other, other.rowCount() - 1, order);
  }
}
