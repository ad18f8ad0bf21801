package dev.skipline.engine.exchange;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.group.GroupCounts;
import dev.skipline.engine.operator.BatchEvaluator;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.sort.FirstRowFilter;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a {@link RowFilter}, until it proves to drop too few rows for its cost. Not thread-safe.
 */
final class RowFilterEvaluator implements AutoCloseable {
  /**
   * Beyond this, the order keys that {@link RowFilter.FirstRows} keeps are far from the CPU cache.
   */
  private static final int MAX_KEPT_WORDS = 1 << 18;

  private static final int TRIAL_ROWS = 1 << 18;
  private static final double MAX_PASS_RATIO = 0.8;

  private final RowFilter filter;
  private final BatchEvaluator keys;
  private final @Nullable BatchEvaluator orderKey;
  private final @Nullable FirstRowFilter firstRows;
  private long inputCount;
  private long outputCount;
  private long sampleRowCount;
  private int sampleStartGroupCount;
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
    firstRows =
        filter instanceof RowFilter.FirstRows first
            ? new FirstRowFilter(
                Vectors.getTypes(keys), first.order(), first.limit(), context.memory())
            : null;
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
    FirstRowFilter groups = requireNonNull(firstRows);
    int[] groupIds = groups.assignGroups(keys.evaluateBatch(batch));
    double groupCount = groups.getGroupCount();
    sampleRowCount += rows.length;
    if (sampleRowCount >= GroupCounts.MIN_SAMPLE_ROWS) {
      groupCount =
          GroupCounts.estimateTotal(sampleStartGroupCount, groups.getGroupCount(), sampleRowCount);
      sampleStartGroupCount = groups.getGroupCount();
      sampleRowCount = 0;
    }
    if (groupCount * first.limit() > MAX_KEPT_WORDS) {
      isEnabled = false;
      groups.close();
      return rows.length;
    }
    return groups.selectRows(
        groupIds, requireNonNull(orderKey).evaluateBatch(batch).getColumn(0), rows);
  }

  @Override
  public void close() {
    if (firstRows != null) {
      firstRows.close();
    }
  }
}
