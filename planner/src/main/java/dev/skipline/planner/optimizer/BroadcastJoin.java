package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.sql.JoinKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rewrites a join on one unique key as lookups in constant arrays. The storage nodes then evaluate
 * the join, and with it any filter, aggregate or top-N above it.
 */
final class BroadcastJoin {
  /** The most rows or keys of a small input that are sent to every storage node. */
  static final int MAX_ROWS = 100_000;

  private static final long MAX_BYTES = 16 << 20;

  private BroadcastJoin() {}

  static boolean isApplicable(Plan.HashJoin join) {
    Plan.BuildSide build = join.build();
    return (join.kind() == JoinKind.INNER
            || (join.kind() == JoinKind.LEFT && join.conditions().isEmpty()))
        && join.keys().size() == 1
        && build.rows().rowCount() <= MAX_ROWS
        && build.rows().estimateBytes() <= MAX_BYTES
        && runsOnStorageNodes(join.input())
        && Stream.concat(join.keys().stream(), build.outputs().stream())
            .noneMatch(column ->
                column.type().kind() == TypeKind.ARRAY || PlanContext.requiresBroker(column))
        && hasUniqueValues(build.keys().getColumn(0));
  }

  /** Whether {@code plan} only filters and extends the rows of one stored table. */
  static boolean runsOnStorageNodes(Plan plan) {
    return switch (plan) {
      case Plan.Scan _ -> true;
      case Plan.Selection selection -> runsOnStorageNodes(selection.input());
      case Plan.Project project -> runsOnStorageNodes(project.input());
      case Plan.HashJoin join -> isApplicable(join);
      default -> false;
    };
  }

  /** The input of an inner join is already filtered to the keys that have a match. */
  static Plan rewriteJoin(Plan.HashJoin join, ExpressionFactory factory) {
    // array_position would find a NULL key, which equals nothing in a join.
    Vector allKeys = join.build().keys().getColumn(0);
    int[] keyedRows =
        IntStream.range(0, allKeys.size()).filter(row -> !allKeys.isNull(row)).toArray();
    Batch rows = join.build().rows().selectRows(keyedRows, keyedRows.length);
    Expression key = join.keys().getFirst();
    Expression position =
        factory.createCall(
            "array_position",
            List.of(
                createArray(
                    allKeys.selectRows(keyedRows, keyedRows.length),
                    join.build().keyTypes().getFirst()),
                key));
    List<Expression> expressions = new ArrayList<>();
    List<ColumnReference> columns = join.build().outputs();
    for (int index = 0; index < columns.size(); index++) {
      expressions.add(
          factory.createCall(
              "subscript",
              List.of(createArray(rows.getColumn(index), columns.get(index).type()), position)));
    }
    Plan joined = Plan.Project.appendColumns(join.input(), expressions, columns);
    return join.conditions().isEmpty() ? joined : new Plan.Selection(joined, join.conditions());
  }

  private static Expression createArray(Vector elements, DataType elementType) {
    return new Constant(Vectors.boxValues(elements), DataType.ofArray(elementType));
  }

  private static boolean hasUniqueValues(Vector keys) {
    Set<Object> seen = new HashSet<>();
    for (Object key : Vectors.boxValues(keys)) {
      if (key != null && !seen.add(ValueOrder.normalize(key))) {
        return false;
      }
    }
    return true;
  }
}
