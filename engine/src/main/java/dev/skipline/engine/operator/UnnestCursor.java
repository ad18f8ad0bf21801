package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;

import com.google.common.collect.Lists;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link Plan.Unnest} in batches of bounded size, however long an array is. */
final class UnnestCursor extends OperatorCursor {
  private final BatchEvaluator evaluator;
  private final List<ColumnReference> elementColumns;
  private final int batchRows;
  private Batch rows = new Batch(0, List.of());
  private Batch arrays = rows;
  private int row;
  private int elementIndex;

  UnnestCursor(BatchCursor input, Plan.Unnest unnest, OperatorContext context) {
    super(input);
    this.evaluator = new BatchEvaluator(unnest.arrays(), unnest.input().outputs(), context);
    this.elementColumns = unnest.elements();
    batchRows = chooseBatchRows(unnest.outputs().size());
  }

  @Override
  public @Nullable Batch readBatch() {
    if (row == rows.rowCount()) {
      Batch next = input.readBatch();
      if (next == null) {
        return null;
      }
      rows = next;
      arrays = evaluator.evaluateBatch(next);
      row = 0;
    }
    List<VectorBuilder> elements =
        elementColumns.stream().map(column -> new VectorBuilder(column.type(), 0)).toList();
    IntArrayList repeatedRows = new IntArrayList();
    while (row < rows.rowCount() && repeatedRows.size() < batchRows) {
      appendElements(elements, repeatedRows);
    }
    return new Batch(
        repeatedRows.size(),
        concatenate(
            rows.selectRows(repeatedRows.elements(), repeatedRows.size()).columns(),
            Lists.transform(elements, VectorBuilder::build)));
  }

  /** Appends the elements of the current row that fit in the batch. */
  private void appendElements(List<VectorBuilder> elements, IntArrayList repeatedRows) {
    int length = 0;
    for (int index = 0; index < elements.size(); index++) {
      length = Math.max(length, getArray(index).size());
    }
    int end = elementIndex + Math.min(batchRows - repeatedRows.size(), length - elementIndex);
    for (int index = 0; index < elements.size(); index++) {
      List<?> array = getArray(index);
      for (int element = elementIndex; element < end; element++) {
        elements.get(index).appendValue(element < array.size() ? array.get(element) : null);
      }
    }
    for (; elementIndex < end; elementIndex++) {
      repeatedRows.add(row);
    }
    if (end == length) {
      elementIndex = 0;
      row++;
    }
  }

  private List<?> getArray(int index) {
    return arrays.getColumn(index).getValue(row) instanceof List<?> array ? array : List.of();
  }
}
