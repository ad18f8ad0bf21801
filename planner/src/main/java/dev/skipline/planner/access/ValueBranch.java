package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.PlanExpressions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The value that an aggregate's argument has in the rows for which all {@code conditions} are TRUE.
 * CASE, COALESCE and a cast of a boolean are spellings of the same branches.
 */
record ValueBranch(List<Expression> conditions, Expression value) {
  private static final int MAX_BRANCH_COUNT = 16;
  private static final Set<String> FOLDED_FUNCTIONS = Set.of("cast", "+", "-", "*", "/");
  private static final Set<String> STRICT_TESTS = Set.of("not", "=", "<>", "<", "<=", ">", ">=");

  /**
   * Returns disjoint branches that cover the rows in which {@code value} is not NULL. The last
   * conditions of each say that its value is not NULL.
   */
  static List<ValueBranch> splitValue(Expression value) {
    List<ValueBranch> all = listBranches(value);
    List<ValueBranch> branches = new ArrayList<>();
    for (ValueBranch branch : all) {
      if (!branch.isNull()) {
        branches.add(
            new ValueBranch(
                PlanExpressions.concatenate(branch.conditions, listNotNullTests(branch.value)),
                branch.value));
      }
    }
    // The conditions after the last such branch would not raise their errors.
    return all.stream().anyMatch(branch -> branch.isNull() && branch.addsFailure(branches))
        ? List.of(new ValueBranch(listNotNullTests(value), value))
        : branches;
  }

  /** Returns one branch that covers the rows in which {@code value} is not NULL. */
  static ValueBranch mergeBranches(Expression value) {
    List<ValueBranch> branches = splitValue(value);
    if (branches.size() == 1 && branches.getFirst().value.type().equals(value.type())) {
      return branches.getFirst();
    }
    boolean isNeverNull =
        listBranches(value).stream()
            .allMatch(branch ->
                branch.value instanceof Constant
                    && !branch.isNull()
                    && !branch.addsFailure(List.of()));
    return new ValueBranch(isNeverNull ? List.of() : listNotNullTests(value), value);
  }

  private boolean isNull() {
    return value instanceof Constant constant && constant.value() == null;
  }

  /** Whether the value is 0, and not -0. */
  boolean isZero() {
    return value instanceof Constant(Object number, _) && (number.equals(0L) || number.equals(0.0));
  }

  /** Whether one of its conditions can fail, and none of {@code others} evaluates that one. */
  private boolean addsFailure(List<ValueBranch> others) {
    return conditions.stream()
        .filter(FunctionProperties::canFail)
        .anyMatch(condition ->
            others.stream()
                .noneMatch(other ->
                    other.conditions.contains(condition)
                        || other.conditions.contains(createComplement(condition))));
  }

  /** Returns disjoint branches that cover all rows. */
  private static List<ValueBranch> listBranches(Expression value) {
    List<ValueBranch> branches = null;
    if (value.type().kind() == TypeKind.BOOLEAN && !(value instanceof Constant)) {
      branches =
          List.of(
              new ValueBranch(List.of(value), Expression.TRUE),
              new ValueBranch(List.of(createTest("not", value)), Expression.FALSE),
              new ValueBranch(
                  List.of(createTest("not", createTest("is_true", value)), createNotFalse(value)),
                  new Constant(null, DataType.BOOLEAN)));
    } else if (value instanceof Call call) {
      List<Expression> arguments = call.arguments();
      if (call.function().equals("case")) {
        branches = splitCase(arguments);
      } else if (call.function().equals("coalesce") && arguments.size() == 2) {
        branches =
            splitCase(
                List.of(
                    createTest("is_null", arguments.getFirst()),
                    arguments.getLast(),
                    arguments.getFirst()));
      } else if (FOLDED_FUNCTIONS.contains(call.function())) {
        branches = applyToBranches(call);
      }
    }
    return branches == null || branches.size() > MAX_BRANCH_COUNT
        ? List.of(new ValueBranch(List.of(), value))
        : branches;
  }

  private static Expression createNotFalse(Expression predicate) {
    return createComplement(createTest("not", predicate));
  }

  private static @Nullable List<ValueBranch> splitCase(List<Expression> arguments) {
    if (arguments.size() > 2 * MAX_BRANCH_COUNT) {
      return null;
    }
    List<ValueBranch> branches = new ArrayList<>();
    List<Expression> skipped = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index += 2) {
      boolean isElse = index + 1 == arguments.size();
      List<Expression> taken =
          PlanExpressions.concatenate(skipped, isElse ? List.of() : List.of(arguments.get(index)));
      for (ValueBranch inner : listBranches(arguments.get(isElse ? index : index + 1))) {
        branches.add(
            new ValueBranch(PlanExpressions.concatenate(taken, inner.conditions), inner.value));
      }
      if (!isElse) {
        skipped.add(createComplement(arguments.get(index)));
      }
    }
    return branches;
  }

  /** Moves a widening cast, or a call that then has only constant arguments, into the branches. */
  private static @Nullable List<ValueBranch> applyToBranches(Call call) {
    List<Expression> variables =
        call.arguments().stream().filter(argument -> !(argument instanceof Constant)).toList();
    if (variables.size() != 1) {
      return null;
    }
    List<ValueBranch> branches = new ArrayList<>();
    for (ValueBranch branch : listBranches(variables.getFirst())) {
      List<Expression> arguments =
          PlanExpressions.mapExpressions(
              call.arguments(), argument -> argument instanceof Constant ? argument : branch.value);
      Expression result = Expressions.foldCall(new Call(call.function(), arguments, call.type()));
      if (!branch.value.type().equals(variables.getFirst().type())
          || !(result instanceof Constant || isWideningCast(call))) {
        return null;
      }
      branches.add(new ValueBranch(branch.conditions, result));
    }
    return branches;
  }

  /** Whether {@code call} converts a whole or unscaled number to a type that holds it exactly. */
  private static boolean isWideningCast(Call call) {
    DataType source = call.arguments().getFirst().type();
    DataType target = call.type();
    if (!call.function().equals("cast")
        || !source.kind().isNumeric()
        || source.getRepresentation() != Representation.LONG) {
      return false;
    }
    return target.kind() == TypeKind.DOUBLE
        ? isNarrowInteger(source)
        : target.kind().isNumeric()
            && target.getRepresentation() == Representation.LONG
            && target.scale() == source.scale()
            && !FunctionProperties.of(call).canFail().test(call);
  }

  /** Whether a sum of {@code type} within one stored row fits a BIGINT. */
  static boolean isNarrowInteger(DataType type) {
    return type.kind() == TypeKind.SMALLINT || type.kind() == TypeKind.INTEGER;
  }

  /** Returns the value without widening casts, which has the same unscaled sum. */
  Expression getAddend() {
    Expression addend = value;
    while (addend instanceof Call call && isWideningCast(call)) {
      addend = call.arguments().getFirst();
    }
    return addend;
  }

  /** Returns conditions that are all TRUE exactly if {@code value} is not NULL. */
  static List<Expression> listNotNullTests(Expression value) {
    if (value instanceof Constant constant) {
      return constant.value() == null ? List.of(Expression.FALSE) : List.of();
    }
    if (value instanceof Call call && isNullOnlyForNullArgument(call)) {
      return call.arguments().stream()
          .flatMap(argument -> listNotNullTests(argument).stream())
          .toList();
    }
    // Unlike IS NOT NULL, the disjunction becomes domains of the columns.
    return List.of(
        value instanceof Call && value.type().kind() == TypeKind.BOOLEAN
            ? new Call("or", List.of(value, createTest("not", value)), DataType.BOOLEAN)
            : createTest("not", createTest("is_null", value)));
  }

  /** A call that can fail does not qualify, since its error must not be lost. */
  private static boolean isNullOnlyForNullArgument(Call call) {
    return STRICT_TESTS.contains(call.function())
        || (FOLDED_FUNCTIONS.contains(call.function())
            && (call.arguments().getFirst().type().kind() == TypeKind.BOOLEAN
                || !FunctionProperties.of(call).canFail().test(call)));
  }

  /** Returns a condition that is TRUE exactly if {@code condition} is FALSE or NULL. */
  static Expression createComplement(Expression condition) {
    if (condition instanceof Call call && call.function().equals("is_null")) {
      return createTest("not", condition);
    }
    if (condition instanceof Call negation
        && negation.function().equals("not")
        && negation.arguments().getFirst() instanceof Call test) {
      if (test.function().equals("is_true")) {
        return test.arguments().getFirst();
      }
      if (test.function().equals("is_null")) {
        return test;
      }
    }
    return createTest("not", createTest("is_true", condition));
  }

  static Expression createTest(String function, Expression argument) {
    return new Call(function, List.of(argument), DataType.BOOLEAN);
  }
}
