package dev.skipline.planner.binder;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Column;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A query's plan and the names of its outputs.
 *
 * @param untypedValues by output index, the literals and parameters that became text for lack of
 *     context; a set operation may still give them another type
 * @param stringTypes the string type of each output
 */
public record BoundQuery(
    Plan plan,
    List<String> names,
    Map<Integer, Expression> untypedValues,
    List<StringType> stringTypes) {
  /** Returns the result columns, with IDs from 1. */
  public List<Column> listColumns() {
    List<Column> columns = new ArrayList<>(names.size());
    for (ColumnReference output : plan.outputs()) {
      columns.add(new Column(columns.size() + 1, names.get(columns.size()), output.type()));
    }
    return columns;
  }
}
