package dev.skipline.planner.binder;

import static dev.skipline.planner.binder.ExpressionOrigins.unwrapMarkers;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.binder.ExpressionOrigins.Origin;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites an expression with the markers of {@link ExpressionOrigins} as PostgreSQL does before it
 * matches the keys of grouping sets. The result has the same value and type, and a marker on each
 * subexpression that PostgreSQL's form has.
 */
final class SpellingRewriter {
  private static final Map<String, String> NEGATED_COMPARISONS =
      Map.of("=", "<>", "<>", "=", "<", ">=", "<=", ">", ">", "<=", ">=", "<");

  /** In PostgreSQL, the negation of one of these is another operator, such as IS NOT NULL. */
  private static final Set<String> NEGATABLE_FUNCTIONS =
      Set.of("like", "ilike", "~", "~*", "in", "any", "is_null", "is_true", "is_false");

  private final BindContext context;

  SpellingRewriter(BindContext context) {
    this.context = context;
  }

  static boolean isComparison(String name) {
    return NEGATED_COMPARISONS.containsKey(name);
  }

  static boolean isConnective(String name) {
    return name.equals("and") || name.equals("or");
  }

  static Call mapArguments(Call call, UnaryOperator<Expression> mapper) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.replaceAll(mapper);
    return new Call(call.function(), arguments, call.type());
  }

  Expression rewriteExpression(Expression expression) {
    if (!(expression instanceof Call original)) {
      return expression;
    }
    Call call = mapArguments(original, this::rewriteExpression);
    return switch (call.function()) {
      case "not" -> negateTest(call.arguments().getFirst());
      case "and", "or" -> flattenConnective(call);
      case "=", "<>" -> simplifyBooleanEquality(call);
      case "round", "trunc" -> addArgument(call, 1, 1, new Constant(0L, DataType.INTEGER));
      case "log" -> addArgument(call, 1, 0, new Constant(10L, DataType.INTEGER));
      case "lpad", "rpad" -> addArgument(call, 2, 2, new Constant(" ", DataType.TEXT));
      default -> call;
    };
  }

  private Expression negateTest(Expression test) {
    Origin origin = context.origins.findOrigin(test);
    Expression body = unwrapMarkers(test);
    String name = body instanceof Call call ? call.function() : "";
    Expression negated;
    if (body instanceof Call call && name.equals("not")) {
      negated = call.arguments().getFirst();
    } else if (body instanceof Call call && isConnective(name) && !isRowComparison(call, origin)) {
      List<Expression> operands = mapArguments(call, this::negateTest).arguments();
      negated =
          flattenConnective(new Call(name.equals("or") ? "and" : "or", operands, call.type()));
    } else if (body instanceof Call call && isComparison(name)) {
      negated =
          new Call(NEGATED_COMPARISONS.getOrDefault(name, name), call.arguments(), call.type());
    } else {
      negated =
          context.createCall("not", List.of(NEGATABLE_FUNCTIONS.contains(name) ? body : test));
    }
    return origin == null ? negated : context.origins.createMarker(negated, origin);
  }

  /** A connective of unmarked tests is one operator in PostgreSQL, such as {@code > ANY}. */
  private Expression flattenConnective(Call connective) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : connective.arguments()) {
      if (unwrapMarkers(operand) instanceof Call nested
          && nested.function().equals(connective.function())
          && hasMarkedOperand(nested)) {
        operands.addAll(nested.arguments());
      } else {
        operands.add(operand);
      }
    }
    return new Call(connective.function(), operands, connective.type());
  }

  private boolean isRowComparison(Call connective, @Nullable Origin origin) {
    return origin != null
        && origin.retained().contains(ExpressionOrigins.ROW_COMPARISON)
        && !hasMarkedOperand(connective);
  }

  private boolean hasMarkedOperand(Call call) {
    return call.arguments().stream()
        .anyMatch(operand -> context.origins.findOrigin(operand) != null);
  }

  private Expression simplifyBooleanEquality(Call comparison) {
    for (List<Expression> operands :
        List.of(comparison.arguments(), comparison.arguments().reversed())) {
      Expression last = operands.getLast();
      if (last.equals(Expression.TRUE) || last.equals(Expression.FALSE)) {
        return last.equals(Expression.TRUE) == comparison.function().equals("=")
            ? operands.getFirst()
            : negateTest(operands.getFirst());
      }
    }
    return comparison;
  }

  /** Inserts {@code argument} at {@code index} if {@code call} has {@code argumentCount} others. */
  private Expression addArgument(Call call, int argumentCount, int index, Constant argument) {
    if (call.arguments().size() != argumentCount || call.type().kind().isFloatingPoint()) {
      return call;
    }
    List<Expression> arguments = new ArrayList<>(call.arguments());
    arguments.add(index, argument);
    return context.createCast(context.createCall(call.function(), arguments), call.type());
  }
}
