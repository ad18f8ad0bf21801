package dev.skipline.planner.optimizer;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Rewrites a join with a unique key as lookups in a join table. The storage nodes cache that table
 * and evaluate the join, and with it any filter, aggregate or top-N above it.
 */
final class ScanJoin {

  private ScanJoin() {}

  static boolean isApplicable(Plan.HashJoin join) {
    return join.right() instanceof Plan.Rows build
        && (join.kind() == JoinKind.INNER
            || (join.kind() == JoinKind.LEFT
                && join.conditions().isEmpty()
                && join.leftKeys().size() == 1))
        && runsOnStorageNodes(join.left())
        && Stream.concat(join.leftKeys().stream(), build.outputs().stream())
            .noneMatch(column ->
                column.type().kind() == TypeKind.ARRAY || BrokerExpressions.requiresBroker(column))
        && findUniqueKey(join, build) >= 0;
  }

  /** Returns the index of a key by which scans can look up the rows of {@code build}, or -1. */
  private static int findUniqueKey(Plan.HashJoin join, Plan.Rows build) {
    return Iterables.indexOf(join.rightKeys(), key -> supportsKey(build, key));
  }

  /** Whether scans can look up the rows of {@code build} by {@code key}. */
  private static boolean supportsKey(Plan.Rows build, Expression key) {
    return build.rows().rowCount() <= JoinPolicy.MAX_TABLE_ROWS
        && build.rows().estimateBytes() <= JoinPolicy.MAX_TABLE_BYTES
        && JoinKeys.of(build.getColumn(key)).areUnique();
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

  /**
   * Whether {@code column} has the values of {@code keys}, and so needs no lookup where a key
   * matches.
   */
  @SuppressWarnings("ReferenceEquality")
  private static boolean equalsKey(Vector keys, Vector column, int rowCount) {
    return column instanceof LongVector values
        && keys instanceof LongVector longs
        && (column == keys
            || (Vectors.countNulls(values) == 0
                && Arrays.equals(values.values(), 0, rowCount, longs.values(), 0, rowCount)));
  }

  /** The input of an inner join is already filtered to the keys that have a match. */
  static Plan rewriteJoin(Plan.HashJoin join, BitSet required, ExpressionFactory factory) {
    Plan.Rows build = (Plan.Rows) join.right();
    int keyIndex = findUniqueKey(join, build);
    List<Expression> conditions = new ArrayList<>();
    for (int index = 0; index < join.leftKeys().size(); index++) {
      if (index != keyIndex) {
        conditions.add(
            factory.createCall("=", join.leftKeys().get(index), join.rightKeys().get(index)));
      }
    }
    conditions.addAll(join.conditions());
    List<ColumnReference> columns =
        ScanFolding.retainRequired(
            build.outputs(),
            build.outputs(),
            PlanExpressions.collectColumnIds(conditions, required));
    List<Expression> expressions =
        PlanExpressions.mapExpressions(columns, column -> createLookup(join, keyIndex, column));
    Plan joined = Plan.Project.appendColumns(join.left(), expressions, columns);
    return conditions.isEmpty() ? joined : new Plan.Selection(joined, conditions);
  }

  private static Expression createLookup(Plan.HashJoin join, int keyIndex, Expression column) {
    Plan.Rows build = (Plan.Rows) join.right();
    Expression probeKey = join.leftKeys().get(keyIndex);
    Expression key = join.rightKeys().get(keyIndex);
    Vector keys = build.getColumn(key);
    boolean isKey = equalsKey(keys, build.getColumn(column), build.rows().rowCount());
    // The probe key keeps a time bucket visible to the scan.
    if (isKey && join.kind() == JoinKind.INNER && column.type().equals(probeKey.type())) {
      return probeKey;
    }
    return JoinKeys.createLookup(probeKey, keys, build.getColumn(column), column.type());
  }
}
