package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The final step of the aggregates that need a group's values in order. */
final class OrderedResults {
  private OrderedResults() {}

  /** Returns the result of {@code call} over one group's {@code values}, given in arrival order. */
  static @Nullable Object computeResult(AggregateCall call, Vector values) {
    boolean keepsNulls = call.function() == AggregateFunction.ARRAY_AGG;
    int directionIndex = keepsNulls ? 1 : 2;
    boolean hasDirection = call.arguments().size() > directionIndex;
    boolean descending = hasDirection && Objects.equals(getConstant(call, directionIndex), 1L);
    int count = values.size() - (keepsNulls ? 0 : Vectors.countNulls(values));
    int[] rows =
        RowSorter.sortRows(
            new Batch(values.size(), List.of(values)),
            hasDirection || call.distinct()
                ? List.of(new SortKey(0, descending, keepsNulls && descending))
                : List.of());
    if (keepsNulls || call.function() == AggregateFunction.STRING_AGG) {
      return count == 0 ? null : concatenateValues(call, values.selectRows(rows, count));
    }
    Double fraction = getFraction(call);
    if (count == 0 || fraction == null) {
      return null;
    }
    if (call.function() == AggregateFunction.PERCENTILE_DISC) {
      return values.getValue(rows[Math.max(0, (int) Math.ceil(fraction * count) - 1)]);
    }
    double position = fraction * (count - 1);
    double weight = position - Math.floor(position);
    double[] numbers = ((DoubleVector) values).values();
    double first = numbers[rows[(int) position]];
    return weight == 0 ? first : first + weight * (numbers[rows[(int) position + 1]] - first);
  }

  private static Object concatenateValues(AggregateCall call, Vector sorted) {
    List<@Nullable Object> elements = Vectors.boxValues(sorted);
    return call.function() == AggregateFunction.ARRAY_AGG
        ? elements
        : elements.stream().map(String::valueOf).collect(Collectors.joining(getSeparator(call)));
  }

  /** Returns the approximate bytes per value that {@link #computeResult} allocates, text aside. */
  static long estimateBytesPerValue(AggregateCall call) {
    return RowSorter.BYTES_PER_ROW
        + switch (call.function()) {
          case STRING_AGG -> 64 + 4L * getSeparator(call).length();
          case ARRAY_AGG -> 64;
          default -> 0;
        };
  }

  private static String getSeparator(AggregateCall call) {
    return getConstant(call, 1) instanceof String separator ? separator : "";
  }

  static @Nullable Double getFraction(AggregateCall call) {
    Double fraction = (Double) getConstant(call, 1);
    if (fraction != null && !(fraction >= 0 && fraction <= 1)) {
      throw SqlException.of(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "percentile value %s is not between 0 and 1",
          fraction);
    }
    return fraction;
  }

  private static @Nullable Object getConstant(AggregateCall call, int index) {
    if (call.arguments().get(index) instanceof Expression.Constant constant) {
      return constant.value();
    }
    throw SqlException.of(
        SqlState.FEATURE_NOT_SUPPORTED,
        "argument %d of %s must be a constant",
        index + 1,
        call.function().getSqlName());
  }
}
