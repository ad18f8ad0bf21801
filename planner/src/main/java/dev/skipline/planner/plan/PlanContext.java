package dev.skipline.planner.plan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The column IDs and broker functions of one plan. */
public final class PlanContext {
  // The name of a broker call is a prefix, the function's index, a colon and its SQL name.
  private static final String BROKER_PREFIX = "broker#";
  private static final String VOLATILE_PREFIX = BROKER_PREFIX + "volatile#";

  private final ExpressionFactory factory;
  private final Map<String, BrokerFunction> functions = new HashMap<>();
  private final Map<BrokerFunction, String> functionNames = new HashMap<>();
  private int nextColumnId;

  public PlanContext(ExpressionFactory factory) {
    this.factory = factory;
  }

  /** Whether {@code expression} has a call that storage nodes cannot evaluate. */
  public static boolean requiresBroker(Expression expression) {
    return containsCall(expression, BROKER_PREFIX);
  }

  public static boolean isBrokerCall(Call call) {
    return call.function().startsWith(BROKER_PREFIX);
  }

  public static boolean isVolatile(Expression expression) {
    return containsCall(expression, VOLATILE_PREFIX);
  }

  private static boolean containsCall(Expression expression, String prefix) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    for (Expression argument : call.arguments()) {
      if (containsCall(argument, prefix)) {
        return true;
      }
    }
    return call.function().startsWith(prefix);
  }

  public ExpressionFactory getFactory() {
    return factory;
  }

  /** Reserves {@code count} consecutive column IDs and returns the first. */
  public int allocateColumnIds(int count) {
    nextColumnId += count;
    return nextColumnId - count;
  }

  public ColumnReference allocateColumn(DataType type) {
    return new ColumnReference(allocateColumnIds(1), type);
  }

  /** Returns a new column for the value of each expression. */
  public List<ColumnReference> allocateColumns(List<? extends Expression> expressions) {
    List<ColumnReference> columns = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      columns.add(allocateColumn(expression.type()));
    }
    return columns;
  }

  public Plan createProject(Plan input, List<Expression> expressions) {
    return new Plan.Project(input, expressions, allocateColumns(expressions));
  }

  public Call createBrokerCall(String name, BrokerFunction function, List<Expression> arguments) {
    // Calls of one function are equal, so that GROUP BY can match them, unless it is volatile.
    String uniqueName =
        function.isVolatile()
            ? VOLATILE_PREFIX + functions.size() + ":" + name
            : functionNames.computeIfAbsent(
                function, _ -> BROKER_PREFIX + functions.size() + ":" + name);
    functions.put(uniqueName, function);
    return new Call(uniqueName, arguments, function.resultType());
  }

  public @Nullable BrokerFunction findBrokerFunction(Call call) {
    return functions.get(call.function());
  }
}
