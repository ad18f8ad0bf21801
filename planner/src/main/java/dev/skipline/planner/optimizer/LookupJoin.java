package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.join.CodeArray;
import dev.skipline.core.join.KeyLookup;
import dev.skipline.core.join.LookupTable;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.List;

/** Rewrites a join as lookups in a {@link LookupTable}. */
record LookupJoin(LookupTable table) {
  /** Whether {@link #rewriteJoin} takes {@code join}. */
  static boolean supportsJoin(Plan.Join join) {
    JoinConditions conditions = JoinConditions.of(join);
    return !join.kind().readsBuildMatches()
        && conditions.rightKeys().size() == 1
        && conditions.rightKeys().getFirst() instanceof ColumnReference key
        && key.type().kind().isInteger()
        && (join.kind() == JoinKind.INNER || conditions.residuals().isEmpty())
        && join.conditions().stream().noneMatch(BrokerExpressions::requiresBroker);
  }

  /**
   * Returns {@code build} without a DISTINCT at its root. A table has unique keys or is not built.
   */
  static Plan omitDistinct(Plan build) {
    return build instanceof Plan.Aggregate(Plan input, var groups, var outputs)
            && groups.aggregates().isEmpty()
            && groups.keys().size() == 1
        ? new Plan.Project(input, groups.keys(), outputs)
        : build;
  }

  /**
   * Returns a plan without {@code join}, whose right input has the {@code outputs} of the table.
   */
  Plan rewriteJoin(Plan.Join join, List<ColumnReference> outputs, ExpressionFactory factory) {
    JoinConditions conditions = JoinConditions.of(join);
    Expression probeKey = conditions.leftKeys().getFirst();
    Expression key = conditions.rightKeys().getFirst();
    Expression matches = createFilter(probeKey, key.type(), factory);
    if (join.kind() == JoinKind.ANTI) {
      matches =
          factory.createCall(
              "or", factory.createCall("is_null", probeKey), factory.createCall("not", matches));
    }
    Plan probe =
        join.kind() == JoinKind.LEFT
            ? join.left()
            : PredicatePushdown.pushPredicates(join.left(), Expressions.splitConjuncts(matches));
    if (!join.kind().returnsRightColumns()) {
      return probe;
    }
    Expression keyValue = factory.createCast(probeKey, key.type());
    if (join.kind() == JoinKind.LEFT) {
      keyValue =
          new Call("case", List.of(matches, keyValue, new Constant(null, key.type())), key.type());
    }
    var remainingColumns = table.columns().iterator();
    List<Expression> expressions = new ArrayList<>();
    for (ColumnReference output : outputs) {
      expressions.add(
          output.equals(key)
              ? keyValue
              : createLookup(probeKey, remainingColumns.next(), output.type()));
    }
    Plan joined = Plan.Project.appendColumns(probe, expressions, outputs);
    return conditions.residuals().isEmpty()
        ? joined
        : new Plan.Selection(joined, conditions.residuals());
  }

  private Expression createFilter(
      Expression probeKey, DataType keyType, ExpressionFactory factory) {
    List<Expression> tests = new ArrayList<>();
    tests.add(factory.createCall(">=", probeKey, new Constant(table.minKey(), keyType)));
    tests.add(factory.createCall("<=", probeKey, new Constant(table.maxKey(), keyType)));
    if (table.keyCount() <= table.maxKey() - table.minKey()) {
      tests.add(
          factory.createCall(
              "=",
              new KeyLookup.Direct(probeKey, table.keyBitmap(), table.minKey(), 1).toCall(),
              new Constant(1L, DataType.INTEGER)));
    }
    return Expressions.combineConjuncts(tests);
  }

  private Expression createLookup(Expression probeKey, LookupTable.Column column, DataType type) {
    int width = CodeArray.computeWidth(column.values().size());
    return JoinKeys.createSubscript(
        column.values(),
        new KeyLookup.Direct(probeKey, column.codes(), table.minKey(), width),
        type);
  }
}
