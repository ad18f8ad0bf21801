package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.PlanExpressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Derives from an OR the conjuncts that can serve as join keys or filter one input of a join. */
public final class Disjunctions {
  private Disjunctions() {}

  /** Rewrites each {@code (a AND b) OR (a AND c)} of {@code conjuncts} as a and {@code b OR c}. */
  public static List<Expression> factorConjuncts(List<Expression> conjuncts) {
    List<Expression> factored = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<List<Expression>> branches = splitBranches(conjunct);
      List<Expression> common = listCommonConjuncts(branches);
      if (common.isEmpty()) {
        factored.add(conjunct);
        continue;
      }
      factored.addAll(common);
      branches.forEach(branch ->
          branch.removeIf(term -> common.contains(term) || common.contains(commuteEquality(term))));
      factored.addAll(combineBranches(branches));
    }
    return factored;
  }

  /** Returns the predicates on only {@code columns} that the ORs among {@code conjuncts} imply. */
  static List<Expression> listImpliedPredicates(
      List<Expression> conjuncts, List<ColumnReference> columns) {
    BitSet columnIds = PlanExpressions.collectColumnIds(columns);
    List<Expression> implied = new ArrayList<>();
    for (Expression conjunct : conjuncts) {
      List<List<Expression>> branches = splitBranches(conjunct);
      if (!branches.isEmpty() && !PlanExpressions.readsOnly(conjunct, columnIds)) {
        // An implied predicate also runs on rows that the conjuncts before it would have excluded.
        branches.forEach(branch ->
            branch.removeIf(term ->
                !PlanExpressions.readsOnly(term, columnIds) || FunctionProperties.canFail(term)));
        implied.addAll(combineBranches(branches));
      }
    }
    return implied;
  }

  /** Returns the conjuncts of each operand of an OR that is not volatile, or else no branch. */
  private static List<List<Expression>> splitBranches(Expression predicate) {
    if (!(predicate instanceof Call call && call.function().equals("or"))
        || BrokerExpressions.isVolatile(call)) {
      return List.of();
    }
    List<List<Expression>> branches = new ArrayList<>();
    for (Expression operand : call.arguments()) {
      List<List<Expression>> nested = splitBranches(operand);
      branches.addAll(
          nested.isEmpty()
              ? List.of(new ArrayList<>(Expressions.splitConjuncts(operand)))
              : nested);
    }
    return branches;
  }

  /** A conjunct that can fail qualifies only if no conjunct that stays in the OR precedes it. */
  private static List<Expression> listCommonConjuncts(List<List<Expression>> branches) {
    List<Expression> common = new ArrayList<>();
    boolean isGuarded = false;
    for (Expression term : branches.isEmpty() ? List.<Expression>of() : branches.getFirst()) {
      Cancellation.checkCurrent();
      Expression commuted = commuteEquality(term);
      if (!(isGuarded && FunctionProperties.canFail(term))
          && branches.stream()
              .allMatch(branch -> branch.contains(term) || branch.contains(commuted))) {
        common.add(term);
      } else {
        isGuarded = true;
      }
    }
    return common;
  }

  private static Expression commuteEquality(Expression term) {
    return term instanceof Call call && call.function().equals("=")
        ? new Call("=", call.arguments().reversed(), call.type())
        : term;
  }

  /** Returns the OR of {@code branches}, or no conjunct if one of them is always true. */
  private static List<Expression> combineBranches(List<List<Expression>> branches) {
    return branches.stream().anyMatch(List::isEmpty)
        ? List.of()
        : List.of(
            new Call(
                "or",
                branches.stream().map(Expressions::combineConjuncts).toList(),
                DataType.BOOLEAN));
  }
}
