package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the arguments of an aggregate that affect only its final step. */
final class ConstantArguments {
  private ConstantArguments() {}

  static @Nullable Object getValue(AggregateCall call, int index) {
    if (call.arguments().get(index) instanceof Expression.Constant constant) {
      return constant.value();
    }
    throw SqlException.of(
        SqlState.FEATURE_NOT_SUPPORTED,
        "argument %d of %s must be a constant",
        index + 1,
        call.function().getSqlName());
  }

  static boolean isTrue(AggregateCall call, int index) {
    return Objects.equals(getValue(call, index), 1L);
  }

  /** Returns {@code value}, which must be NULL or a double between 0 and 1. */
  static @Nullable Double checkFraction(@Nullable Object value) {
    Double fraction = (Double) value;
    if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
      throw SqlException.of(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1",
          fraction);
    }
    return fraction;
  }
}
