package dev.skipline.broker.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.engine.plan.ScanOutput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Describes partials to the nodes that merge them. A merge evaluates no key or aggregate input: it
 * needs their types and which of them are equal, but not their join tables and key lists.
 */
public final class MergeLayouts {
  private final Map<Call, Expression> placeholders = new HashMap<>();

  private MergeLayouts() {}

  static ScanOutput omitLookupTables(ScanOutput layout) {
    return layout.mapExpressions(new MergeLayouts()::rewrite);
  }

  public static ScanOutput.Groups omitLookupTables(ScanOutput.Groups groups) {
    return groups.mapExpressions(new MergeLayouts()::rewrite);
  }

  private Expression rewrite(Expression expression) {
    return Expressions.rewrite(expression, this::findPlaceholder);
  }

  private @Nullable Expression findPlaceholder(Expression expression) {
    return expression instanceof Call call && isLookup(call)
        ? placeholders.computeIfAbsent(
            call, _ -> new Expression.Parameter(placeholders.size() + 1, call.type()))
        : null;
  }

  private static boolean isLookup(Call call) {
    return call.function().equals("in")
        || (!call.function().equals("case")
            && call.arguments().stream()
                .anyMatch(argument -> argument instanceof Constant(List<?> _, _)));
  }
}
