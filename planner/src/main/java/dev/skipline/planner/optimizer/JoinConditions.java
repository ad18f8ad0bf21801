package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.JoinComparison;
import dev.skipline.engine.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The conditions of a join, split into the equalities that can be hash keys and the rest. */
record JoinConditions(
    List<Expression> leftKeys, List<Expression> rightKeys, List<Expression> residuals) {
  /** Returns lists that the caller may modify. */
  static JoinConditions of(Plan.Join join) {
    BitSet leftIds = collectColumnIds(join.left().outputs());
    BitSet rightIds = collectColumnIds(join.right().outputs());
    var split = new JoinConditions(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Expression condition : join.conditions()) {
      JoinComparison comparison = JoinComparison.match(condition, leftIds, rightIds);
      if (comparison != null && comparison.isEquality()) {
        split.leftKeys.add(comparison.probe());
        split.rightKeys.add(comparison.build());
      } else {
        split.residuals.add(condition);
      }
    }
    return split;
  }
}
