package dev.skipline.engine.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.type.DataType;
import java.util.List;
import java.util.function.Predicate;

/**
 * Calls that only the broker of a statement can evaluate. The name of such a call is a prefix, the
 * index of its {@link BrokerFunction} in the statement, a colon and its SQL name.
 */
public final class BrokerExpressions {
  private static final String BROKER_PREFIX = "broker#";
  private static final String VOLATILE_PREFIX = BROKER_PREFIX + "volatile#";

  /**
   * {@code let(variable, value, body)} evaluates {@code value} once for all its uses in the body.
   */
  private static final String LET = BROKER_PREFIX + "let";

  private BrokerExpressions() {}

  public static String createName(int functionIndex, String sqlName, boolean isVolatile) {
    return (isVolatile ? VOLATILE_PREFIX : BROKER_PREFIX) + functionIndex + ":" + sqlName;
  }

  /** Whether {@code expression} has a call that storage nodes cannot evaluate. */
  public static boolean requiresBroker(Expression expression) {
    return containsCall(expression, name -> name.startsWith(BROKER_PREFIX));
  }

  public static boolean isBrokerCall(Call call) {
    return call.function().startsWith(BROKER_PREFIX);
  }

  public static boolean isVolatile(Expression expression) {
    return containsCall(expression, name -> name.startsWith(VOLATILE_PREFIX));
  }

  /** Whether {@code expression} has a volatile call that may do more than return a value. */
  public static boolean hasSideEffect(Expression expression) {
    return containsCall(
        expression,
        name ->
            name.startsWith(VOLATILE_PREFIX)
                && !name.endsWith(":random")
                && !name.endsWith(":clock_timestamp"));
  }

  private static boolean containsCall(Expression expression, Predicate<String> matchesName) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    for (Expression argument : call.arguments()) {
      if (containsCall(argument, matchesName)) {
        return true;
      }
    }
    return matchesName.test(call.function());
  }

  /** Returns the variable of a let-call that is inside the bodies of {@code depth} others. */
  public static Expression createVariable(int depth, DataType type) {
    return new Expression.Parameter(Integer.MIN_VALUE + depth, type);
  }

  public static Call createLet(Expression variable, Expression value, Expression body) {
    return new Call(LET, List.of(variable, value, body), body.type());
  }

  public static boolean isLet(Call call) {
    return call.function().equals(LET);
  }
}
