package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.JoinComparison;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns {@code a IS NOT DISTINCT FROM b} in a join into two equalities, which can be hash keys:
 * that of the values with a constant for NULL, and that of the tests for NULL.
 */
public final class NullSafeKeys {
  private NullSafeKeys() {}

  /** Returns {@code join} as it is if it has an equality already. */
  static Plan.Join addKeys(Plan.Join join) {
    if (join.conditions().stream().allMatch(condition -> findOperands(condition) == null)
        || !JoinConditions.of(join).leftKeys().isEmpty()) {
      return join;
    }
    BitSet leftIds = PlanExpressions.collectColumnIds(join.left().outputs());
    BitSet rightIds = PlanExpressions.collectColumnIds(join.right().outputs());
    List<Expression> conditions = new ArrayList<>();
    for (Expression condition : join.conditions()) {
      conditions.addAll(
          splitCondition(
              condition,
              equality ->
                  equality.arguments().stream()
                          .noneMatch(operand -> Expressions.collectColumns(operand).isEmpty())
                      && JoinComparison.match(equality, leftIds, rightIds) != null));
    }
    return new Plan.Join(join.kind(), join.left(), join.right(), conditions);
  }

  /**
   * Returns the two equalities of {@code condition}, or else {@code condition} alone.
   *
   * @param isKey tests the plain equality of its operands
   */
  public static List<Expression> splitCondition(Expression condition, Predicate<Call> isKey) {
    List<Expression> operands = findOperands(condition);
    return operands != null
            && operands.stream().allMatch(NullSafeKeys::isKeyOperand)
            && haveEqualDefaults(operands.getFirst().type(), operands.getLast().type())
            && isKey.test(createEquality(operands))
        ? List.of(
            createEquality(PlanExpressions.mapExpressions(operands, NullSafeKeys::replaceNull)),
            createEquality(PlanExpressions.mapExpressions(operands, NullSafeKeys::createNullTest)))
        : List.of(condition);
  }

  /** Also matches {@code a = b OR (a IS NULL AND b IS NULL)}, which is true for the same rows. */
  private static @Nullable List<Expression> findOperands(Expression condition) {
    if (!(condition instanceof Call(String function, List<Expression> arguments, _))) {
      return null;
    }
    if (function.equals("not")
        && arguments.getFirst() instanceof Call test
        && test.function().equals("is_distinct")) {
      return test.arguments();
    }
    for (int index = 0; function.equals("or") && arguments.size() == 2 && index < 2; index++) {
      if (arguments.get(index) instanceof Call equality
          && equality.function().equals("=")
          && Set.copyOf(Expressions.splitConjuncts(arguments.get(1 - index)))
              .equals(
                  Set.copyOf(
                      PlanExpressions.mapExpressions(
                          equality.arguments(), NullSafeKeys::createNullTest)))) {
        return equality.arguments();
      }
    }
    return null;
  }

  private static boolean isKeyOperand(Expression operand) {
    return !FunctionProperties.canFail(operand) && findDefault(operand.type()) != null;
  }

  private static boolean haveEqualDefaults(DataType first, DataType second) {
    return first.kind() == second.kind() || (first.kind().isInteger() && second.kind().isInteger());
  }

  private static @Nullable Object findDefault(DataType type) {
    return switch (type.getRepresentation()) {
      case LONG -> Long.valueOf(0);
      case DOUBLE -> Double.valueOf(0);
      case TEXT -> type.kind() == TypeKind.TEXT ? "" : null;
      case OBJECT -> type.kind() == TypeKind.NUMERIC ? BigDecimal.ZERO : null;
    };
  }

  private static Expression replaceNull(Expression operand) {
    return new Call(
        "coalesce",
        List.of(operand, new Constant(findDefault(operand.type()), operand.type())),
        operand.type());
  }

  private static Expression createNullTest(Expression operand) {
    return new Call("is_null", List.of(operand), DataType.BOOLEAN);
  }

  private static Call createEquality(List<Expression> operands) {
    return new Call("=", operands, DataType.BOOLEAN);
  }
}
