package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Divides an expression into operands that are worth coding by themselves. */
final class ExpressionOperands {
  /** Bounds the time of the analysis, which is quadratic, and the buffers of one worker. */
  private static final int MAX_NODE_COUNT = 2000;

  private static final int MAX_OPERAND_COUNT = 32;

  /** The cost, in vectorized passes over the rows, from which a lookup by code is faster. */
  private static final int MIN_CODED_COST = 3;

  private ExpressionOperands() {}

  /**
   * Returns the outermost costly subexpressions that read fewer columns than {@code expression},
   * its conditions, and the columns outside them. An expression of one column is divided into its
   * conditions, bins and the rest. Returns an empty list for a very large expression.
   */
  static List<Expression> listOperands(Expression expression) {
    List<Expression> operands = new ArrayList<>();
    if (countNodes(expression) <= MAX_NODE_COUNT) {
      addOperands(expression, collectInputs(expression, new HashSet<>()).size(), operands);
    }
    return operands.size() <= MAX_OPERAND_COUNT && !operands.contains(expression)
        ? operands
        : List.of();
  }

  /** Whether evaluating {@code expression} for a row takes longer than a lookup by code. */
  static boolean isCostly(Expression expression) {
    return estimateCost(expression) >= MIN_CODED_COST;
  }

  private static void addOperands(Expression node, int columnCount, List<Expression> operands) {
    int nodeColumnCount = collectInputs(node, new HashSet<>()).size();
    if (nodeColumnCount == 0 || operands.contains(node)) {
      return;
    }
    if (node instanceof Call call && isDivided(call, nodeColumnCount, columnCount)) {
      call.arguments().forEach(argument -> addOperands(argument, columnCount, operands));
    } else {
      operands.add(node);
    }
  }

  private static boolean isDivided(Call call, int callColumnCount, int columnCount) {
    if (LookupCodes.isCodedColumn(call)) {
      return false;
    }
    if (columnCount == 1 && !hasLookup(call)) {
      return !hasOwnCodes(call) && containsOwnCodes(call);
    }
    return callColumnCount == columnCount
        || !(isCostly(call) || (callColumnCount == 1 && BranchCodes.isCandidate(call)));
  }

  /** Whether {@code expression} can have few codes even if its column has none. */
  private static boolean hasOwnCodes(Expression expression) {
    return BranchCodes.isCandidate(expression) || BinCodes.isBin(expression);
  }

  private static boolean containsOwnCodes(Expression expression) {
    return expression instanceof Call call
        && (hasOwnCodes(call)
            || call.arguments().stream().anyMatch(ExpressionOperands::containsOwnCodes));
  }

  static boolean hasLookup(Expression expression) {
    return expression instanceof Call call
        && (LookupCodes.isCodedColumn(call)
            || call.arguments().stream().anyMatch(ExpressionOperands::hasLookup));
  }

  /** Adds the columns of {@code expression} to {@code inputs}, counting those of join tables. */
  private static Set<Expression> collectInputs(Expression expression, Set<Expression> inputs) {
    if (expression instanceof ColumnReference || LookupCodes.isCodedColumn(expression)) {
      inputs.add(expression);
    } else if (expression instanceof Call call) {
      call.arguments().forEach(argument -> collectInputs(argument, inputs));
    }
    return inputs;
  }

  private static int countNodes(Expression expression) {
    int count = 1;
    if (expression instanceof Call call) {
      for (Expression argument : call.arguments()) {
        count += argument instanceof Expression.Constant ? 0 : countNodes(argument);
      }
    }
    return count;
  }

  private static int estimateCost(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression instanceof ColumnReference && !Vectors.hasSortKeys(expression.type())
          ? MIN_CODED_COST
          : 0;
    }
    int cost =
        switch (call.function()) {
          case "cast" -> call.type().kind().isNumeric() ? 0 : 1;
          case "+", "-", "*", "=", "<>", "<", "<=", ">", ">=", "and", "or", "not", "is_null" -> 1;
          case "case", "coalesce", "nullif" -> 2;
          default -> MIN_CODED_COST;
        };
    cost += Vectors.hasSortKeys(call.type()) || call.type().kind().isNumeric() ? 0 : MIN_CODED_COST;
    for (int i = 0; i < call.arguments().size() && cost < MIN_CODED_COST; i++) {
      cost += estimateCost(call.arguments().get(i));
    }
    return cost;
  }
}
