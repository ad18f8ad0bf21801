package dev.skipline.engine.operator;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.WindowSlicing;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.sort.WindowSort;
import dev.skipline.engine.spill.RowBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes window functions with one partitioning and order. It sorts the input, and evaluates them
 * on a few whole partitions at a time.
 */
final class WindowCursor extends OperatorCursor {
  /** Partitions, peer groups, frames and a result. */
  private static final int WORKING_BYTES_PER_ROW = 48;

  private final WindowSort sort;
  private final List<ColumnReference> columns;
  private final List<WindowSlice.Boundary> boundaries;
  private final OperatorContext context;
  private final RowBuffer buffer;
  private final MemoryReservation memory;

  /** Rows of the partition that follows those in {@link #buffer}. */
  private @Nullable Batch remainder;

  /** Set while a partition is read that exceeds memory or has rows in other tasks. */
  private @Nullable SpilledWindowPartition spilled;

  /** {@code boundaries} describe the partitions of which {@code sorted} has only some rows. */
  WindowCursor(
      BatchCursor sorted,
      WindowSort sort,
      List<WindowSlice.Boundary> boundaries,
      OperatorContext context) {
    super(sorted);
    this.sort = sort;
    this.boundaries = boundaries;
    this.context = context;
    columns = sort.getInput().outputs();
    buffer = new RowBuffer(sort.getTypes(), context.memory());
    memory = new MemoryReservation(context.memory());
  }

  /**
   * @param rowLimit the rows after this many in their partition may be left out
   */
  static BatchCursor open(
      BatchCursor input, WindowSort sort, long rowLimit, OperatorContext context) {
    List<ColumnReference> columns = sort.getInput().outputs();
    BatchCursor keyed =
        sort.expressions().size() == columns.size()
            ? input
            : mapBatches(
                input, new BatchEvaluator(sort.expressions(), columns, context)::evaluateBatch);
    var limit =
        rowLimit == ScanOutput.NO_LIMIT
            ? null
            : new SortCursor.GroupLimit(sort.getPartitionOrder().size(), rowLimit);
    return new WindowCursor(
        sort.order().isEmpty()
            ? keyed
            : new SortCursor(keyed, sort.getTypes(), sort.order(), limit, context),
        sort,
        List.of(),
        context);
  }

  @Override
  public @Nullable Batch readBatch() {
    if (spilled != null) {
      Batch slice = spilled.readBatch();
      if (slice != null) {
        return slice;
      }
      spilled.close();
      spilled = null;
    }
    Batch rows = readWholePartitions();
    if (rows.rowCount() == 0) {
      return spilled == null ? null : rows;
    }
    memory.setBytes((long) WORKING_BYTES_PER_ROW * rows.rowCount());
    Batch inputs = new Batch(rows.rowCount(), rows.columns().subList(0, columns.size()));
    var functions =
        new WindowFunctions(
            inputs,
            columns,
            SortedRuns.of(rows, sort.getPartitionOrder()),
            SortedRuns.of(rows, sort.order()),
            WindowFunctions.Slice.WHOLE_PARTITIONS,
            context);
    List<Vector> results = new ArrayList<>(inputs.columns());
    for (Plan.Window window : sort.windows()) {
      Cancellation.checkCurrent();
      results.add(functions.computeResult(window.call(), window.result().type(), List.of()));
      memory.addBytes(results.getLast().estimateOwnBytes());
    }
    return new Batch(rows.rowCount(), results);
  }

  /** Returns no rows at the end of the input, or if the next partition has been spilled. */
  private Batch readWholePartitions() {
    buffer.close();
    memory.close();
    Batch first = remainder == null ? input.readBatch() : remainder;
    remainder = null;
    for (WindowSlice.Boundary boundary : boundaries) {
      if (first != null && sort.isSamePartition(first, 0, boundary.whole().head(), 0)) {
        spilled = new SpilledWindowPartition(sort, boundary, context);
      }
    }
    for (Batch batch = first; batch != null; batch = input.readBatch()) {
      // A spilled partition is evaluated alone, and others together with those that end in this
      // batch.
      int end = sort.findPartitionStart(batch, requireNonNull(first), spilled == null);
      Batch rows = batch.sliceRows(0, end);
      if (spilled == null) {
        buffer.addBatch(rows);
      } else {
        spilled.addRows(rows);
      }
      if (end < batch.rowCount()) {
        remainder = batch.sliceRows(end, batch.rowCount() - end);
        break;
      }
      if (spilled == null
          && context.shouldSpill(
              buffer.getByteCount() + WORKING_BYTES_PER_ROW * buffer.getRowCount() / 2)
          && WindowSlicing.supportsWindows(sort.windows())) {
        spilled = new SpilledWindowPartition(sort, null, context);
        buffer.drainBatches(spilled::addRows);
      }
    }
    return buffer.drainRows();
  }

  @Override
  public void close() {
    super.close();
    if (spilled != null) {
      spilled.close();
    }
    buffer.close();
    memory.close();
  }
}
