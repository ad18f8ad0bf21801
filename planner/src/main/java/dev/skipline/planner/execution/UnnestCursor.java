package dev.skipline.planner.execution;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Executes {@link Plan.Unnest}; each batch holds elements of one input row. */
final class UnnestCursor extends OperatorCursor {
  private final BatchEvaluator evaluator;
  private final List<ColumnReference> elementColumns;
  private Batch rows = new Batch(0, List.of());
  private Batch arrays = rows;
  private int row;
  private int elementIndex;

  UnnestCursor(BatchCursor input, Plan.Unnest unnest, PlanContext context) {
    super(input);
    this.evaluator = new BatchEvaluator(unnest.arrays(), unnest.input().outputs(), context);
    this.elementColumns = unnest.elements();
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
    int length = 0;
    for (int index = 0; index < elementColumns.size(); index++) {
      length = Math.max(length, getArray(index).size());
    }
    int[] repeatedRow = Vectors.repeatValue(row, Math.min(BATCH_ROWS, length - elementIndex));
    int end = elementIndex + repeatedRow.length;
    List<Vector> columns =
        new ArrayList<>(rows.selectRows(repeatedRow, repeatedRow.length).columns());
    for (int index = 0; index < elementColumns.size(); index++) {
      List<?> array = getArray(index);
      VectorBuilder elements =
          new VectorBuilder(elementColumns.get(index).type(), repeatedRow.length);
      for (int element = elementIndex; element < end; element++) {
        elements.appendValue(element < array.size() ? array.get(element) : null);
      }
      columns.add(elements.build());
    }
    elementIndex = end;
    if (end == length) {
      elementIndex = 0;
      row++;
    }
    return new Batch(repeatedRow.length, columns);
  }

  private List<?> getArray(int index) {
    return arrays.getColumn(index).getValue(row) instanceof List<?> array ? array : List.of();
  }
}
