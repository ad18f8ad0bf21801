package dev.skipline.planner.binder;

import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.SqlLimits;
import org.jspecify.annotations.Nullable;

/** The operator {@code ||} on two arrays, which skips a NULL operand. */
final class ArrayConcatenation {
  private ArrayConcatenation() {}

  static BrokerFunction defineFunction(DataType type) {
    return BrokerFunction.of(type, ArrayConcatenation::concatenateArrays, type, type).asNonStrict();
  }

  private static @Nullable Object concatenateArrays(BrokerFunction.Arguments arguments) {
    if (!arguments.hasValue(0) || !arguments.hasValue(1)) {
      return arguments.values().get(arguments.hasValue(0) ? 0 : 1);
    }
    SqlLimits.checkCount(
        (long) arguments.getArray(0).size() + arguments.getArray(1).size(),
        SqlLimits.MAX_COMPUTED_ELEMENTS,
        "array elements");
    return PlanExpressions.concatenate(arguments.getArray(0), arguments.getArray(1));
  }
}
