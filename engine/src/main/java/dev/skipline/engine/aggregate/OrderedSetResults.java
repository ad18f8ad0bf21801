package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.histogram.Distribution;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The final step of {@code percentile_cont}, {@code percentile_disc} and {@code mode}. */
final class OrderedSetResults {
  private static final int BYTES_PER_ARRAY_ELEMENT = 32;

  private final AggregateFunction function;
  private final boolean descending;
  private final boolean returnsArray;

  /** Null for {@code mode} and for a NULL array of fractions. */
  private final @Nullable List<@Nullable Double> fractions;

  /** Converts column 0 to the type of one result. */
  private final ExpressionEvaluator conversion;

  OrderedSetResults(AggregateCall call) {
    function = call.function();
    descending = ConstantArguments.isTrue(call, call.arguments().size() - 1);
    returnsArray = call.arguments().get(1).type().kind() == TypeKind.ARRAY;
    fractions = function == AggregateFunction.MODE ? null : readFractions(call, returnsArray);
    Expression value = new Expression.ColumnReference(0, call.arguments().getFirst().type());
    conversion =
        ExpressionEvaluator.compile(
            function == AggregateFunction.PERCENTILE_CONT
                ? new ExpressionFactory(ZoneOffset.UTC, 0).createCast(value, DataType.DOUBLE)
                : value);
  }

  private static @Nullable List<@Nullable Double> readFractions(
      AggregateCall call, boolean isArray) {
    Object argument = ConstantArguments.getValue(call, 1);
    List<@Nullable Double> fractions = new ArrayList<>();
    if (argument instanceof List<?> elements) {
      elements.forEach(element -> fractions.add(ConstantArguments.checkFraction(element)));
    } else {
      fractions.add(ConstantArguments.checkFraction(argument));
    }
    return isArray && argument == null ? null : fractions;
  }

  @Nullable Object computeResult(Distribution distribution) {
    Cancellation.checkCurrent();
    long count = distribution.countValues();
    if (count > 0 && function == AggregateFunction.MODE) {
      return distribution.findMode(descending);
    }
    if (count == 0 || fractions == null) {
      return null;
    }
    // The two ranks between whose values each result lies.
    long[] ranks = new long[2 * fractions.size()];
    double[] weights = new double[fractions.size()];
    for (int i = 0; i < weights.length; i++) {
      Double fraction = fractions.get(i);
      double position = fraction == null ? 0 : computePosition(fraction, count);
      long lower = (long) position;
      long upper = (long) Math.ceil(position);
      ranks[2 * i] = descending ? count - 1 - lower : lower;
      ranks[2 * i + 1] = descending ? count - 1 - upper : upper;
      weights[i] = position - Math.floor(position);
    }
    long[] sortedRanks = ranks.clone();
    Arrays.sort(sortedRanks);
    Vector selected = distribution.selectRanks(sortedRanks);
    Vector values = conversion.evaluate(_ -> selected, ranks.length);
    List<@Nullable Object> results = new ArrayList<>(weights.length);
    for (int i = 0; i < weights.length; i++) {
      int lowerRow = Arrays.binarySearch(sortedRanks, ranks[2 * i]);
      if (weights[i] == 0) {
        results.add(fractions.get(i) == null ? null : values.getValue(lowerRow));
      } else {
        double[] numbers = ((DoubleVector) values).values();
        double upperValue = numbers[Arrays.binarySearch(sortedRanks, ranks[2 * i + 1])];
        results.add(numbers[lowerRow] + weights[i] * (upperValue - numbers[lowerRow]));
      }
    }
    return returnsArray ? results : results.getFirst();
  }

  /** Returns the zero-based index of {@code fraction} among {@code count} ordered values. */
  private double computePosition(double fraction, long count) {
    return function == AggregateFunction.PERCENTILE_CONT
        ? fraction * (double) (count - 1)
        : Math.max(0, Math.ceil(fraction * (double) count) - 1);
  }

  /** Returns the approximate bytes of one result that is an array, otherwise 0. */
  long estimateArrayBytes() {
    return returnsArray && fractions != null
        ? (long) BYTES_PER_ARRAY_ELEMENT * fractions.size()
        : 0;
  }
}
