package dev.skipline.engine.exchange;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.operator.BatchEvaluator;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link RowFilter}, until it proves to drop too few rows for its cost. Not thread-safe.
 */
final class RowFilterEvaluator implements AutoCloseable {
  /**
   * Beyond this, the order keys that {@link RowFilter.FirstRows} keeps are far from the CPU cache.
   */
  private static final int MAX_KEPT_WORDS = 1 << 19;

  private static final int TRIAL_ROWS = 1 << 18;
  private static final double MAX_PASS_RATIO = 0.8;

  private final RowFilter filter;
  private final BatchEvaluator keys;
  private final @Nullable BatchEvaluator orderKey;
  private final MemoryReservation memory;
  private final GroupTable groups;

  /** For each group, a max-heap of the {@code limit} least order words so far. */
  private long[] heaps = {};

  private long inputCount;
  private long outputCount;
  private boolean isEnabled = true;

  RowFilterEvaluator(
      RowFilter filter,
      List<Expression> keys,
      List<ColumnReference> columns,
      OperatorContext context) {
    this.filter = filter;
    this.keys = new BatchEvaluator(keys, columns, context);
    orderKey =
        filter instanceof RowFilter.FirstRows first
            ? new BatchEvaluator(List.of(first.orderKey()), columns, context)
            : null;
    memory = new MemoryReservation(context.memory());
    groups = new GroupTable(Vectors.getTypes(keys), memory);
  }

  Batch filterRows(Batch batch) {
    if (!isEnabled) {
      return batch;
    }
    int[] rows = new int[batch.rowCount()];
    int count =
        TaskMemory.callScoped(() ->
            switch (filter) {
              case RowFilter.JoinKeys joinKeys ->
                  joinKeys.selectRows(keys.evaluateBatch(batch), rows);
              case RowFilter.FirstRows first -> selectFirstRows(batch, first, rows);
            });
    inputCount += batch.rowCount();
    outputCount += count;
    // The first rows of a group always pass, so only the table's size tells for that filter.
    isEnabled &=
        orderKey != null || inputCount < TRIAL_ROWS || outputCount < MAX_PASS_RATIO * inputCount;
    return count == batch.rowCount() ? batch : batch.selectRows(rows, count);
  }

  private int selectFirstRows(Batch batch, RowFilter.FirstRows first, int[] rows) {
    int limit = first.limit();
    int[] groupIds = new int[rows.length];
    int oldLength = groups.getGroupCount() * limit;
    groups.addKeys(keys.evaluateBatch(batch), groupIds);
    long length = (long) groups.getGroupCount() * limit;
    if (length > MAX_KEPT_WORDS) {
      isEnabled = false;
      Arrays.setAll(rows, row -> row);
      return rows.length;
    }
    heaps = memory.growArray(heaps, length);
    Arrays.fill(heaps, oldLength, (int) length, Long.MAX_VALUE);
    long[] words =
        RowPartitioner.toOrderedWords(
            requireNonNull(orderKey).evaluateBatch(batch).getColumn(0), first.order());
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      int root = groupIds[row] * limit;
      // A tie passes, since later keys may decide it.
      if (words[row] <= heaps[root]) {
        rows[count++] = row;
        replaceGreatest(root, limit, words[row]);
      }
    }
    return count;
  }

  private void replaceGreatest(int root, int size, long word) {
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      child += child + 1 < size && heaps[root + child + 1] > heaps[root + child] ? 1 : 0;
      if (heaps[root + child] <= word) {
        break;
      }
      heaps[root + index] = heaps[root + child];
      index = child;
    }
    heaps[root + index] = word;
  }

  @Override
  public void close() {
    memory.close();
  }
}
