package dev.skipline.engine.sort;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * The sort that some windows share.
 *
 * @param windows lowest first; their calls read only the input of the lowest
 * @param expressions the columns of the sorted rows: that input's, and then any computed keys
 * @param order indexes into {@code expressions}: the partition keys, and then the order keys
 */
public record WindowSort(
    List<Plan.Window> windows, List<Expression> expressions, List<SortKey> order) {
  /** Returns the sort of {@code top} and of the windows below it that can share it. */
  public static WindowSort of(Plan.Window top) {
    List<Plan.Window> windows = new ArrayList<>(List.of(top));
    WindowCall call = top.call();
    BitSet operandIds = collectColumnIds(call.listExpressions());
    while (windows.getFirst().input() instanceof Plan.Window lower
        && lower.call().partitionKeys().equals(call.partitionKeys())
        && lower.call().orderKeys().equals(call.orderKeys())
        && lower.call().order().equals(call.order())
        && !operandIds.get(lower.result().column())) {
      windows.addFirst(lower);
      operandIds.or(collectColumnIds(lower.call().listExpressions()));
    }
    List<Expression> expressions = new ArrayList<>(windows.getFirst().input().outputs());
    List<SortKey> order = new ArrayList<>();
    call.partitionKeys()
        .forEach(key -> order.add(new SortKey(addColumn(expressions, key), false, false)));
    for (SortKey key : call.order()) {
      order.add(
          new SortKey(
              addColumn(expressions, call.orderKeys().get(key.column())),
              key.descending(),
              key.nullsFirst()));
    }
    return new WindowSort(windows, expressions, order);
  }

  private static int addColumn(List<Expression> columns, Expression key) {
    if (!columns.contains(key)) {
      columns.add(key);
    }
    return columns.indexOf(key);
  }

  public Plan getInput() {
    return windows.getFirst().input();
  }

  public List<DataType> getTypes() {
    return Vectors.getTypes(expressions);
  }

  public List<SortKey> getPartitionOrder() {
    return order.subList(0, windows.getFirst().call().partitionKeys().size());
  }

  /** Whether the given rows of two batches of sorted rows are in one partition. */
  public boolean isSamePartition(Batch left, int leftRow, Batch right, int rightRow) {
    return RowComparator.compareRows(left, leftRow, right, rightRow, getPartitionOrder()) == 0;
  }

  /**
   * Returns the start in {@code batch} of its last partition, or else its first, that follows the
   * partition of the first row of {@code current}. Returns the row count if there is none.
   */
  public int findPartitionStart(Batch batch, Batch current, boolean findsLast) {
    int lastRow = batch.rowCount() - 1;
    if (isSamePartition(current, 0, batch, lastRow)) {
      return batch.rowCount();
    }
    int low = 0;
    int high = lastRow;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (findsLast
          ? isSamePartition(batch, middle, batch, lastRow)
          : !isSamePartition(batch, middle, current, 0)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
