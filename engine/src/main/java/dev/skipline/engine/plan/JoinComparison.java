package dev.skipline.engine.plan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.type.DataType;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The join condition {@code probe operator build}, whose operands each read one input. */
public record JoinComparison(String operator, Expression probe, Expression build) {
  private static final Map<String, String> COMMUTED_OPERATORS =
      Map.of("=", "=", "<", ">", "<=", ">=", ">", "<", ">=", "<=");

  /** Returns null if {@code condition} has another form or is volatile. */
  public static @Nullable JoinComparison match(
      Expression condition, BitSet probeIds, BitSet buildIds) {
    if (!(condition instanceof Call call && COMMUTED_OPERATORS.containsKey(call.function()))
        || BrokerExpressions.isVolatile(call)) {
      return null;
    }
    Expression first = call.arguments().getFirst();
    Expression second = call.arguments().getLast();
    var comparison =
        PlanExpressions.readsOnly(first, probeIds)
            ? new JoinComparison(call.function(), first, second)
            : new JoinComparison(
                requireNonNull(COMMUTED_OPERATORS.get(call.function())), second, first);
    return PlanExpressions.readsOnly(comparison.probe, probeIds)
            && PlanExpressions.readsOnly(comparison.build, buildIds)
        ? comparison
        : null;
  }

  public boolean isEquality() {
    return operator.equals("=");
  }

  public Expression replaceProbe(Expression newProbe) {
    return new Call(operator, List.of(newProbe, build), DataType.BOOLEAN);
  }
}
