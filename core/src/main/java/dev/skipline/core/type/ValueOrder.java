package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The SQL order and equality of boxed values of one type. Text is in code point order. */
public final class ValueOrder {
  private ValueOrder() {}

  public static int compare(Object left, Object right) {
    return switch (left) {
      case Long value -> value.compareTo((Long) right);
      case Double value ->
          Long.compare(SortKeys.fromDouble(value), SortKeys.fromDouble((Double) right));
      case String value ->
          Arrays.compareUnsigned(value.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
      case BigDecimal value -> value.compareTo((BigDecimal) right);
      case Interval value -> value.compareTo((Interval) right);
      case List<?> value -> compareArrays(value, (List<?>) right);
      default -> throw new IllegalArgumentException("not a boxed SQL value: " + left.getClass());
    };
  }

  /** Returns a key that equals another value's key exactly when the two compare as equal. */
  public static Object normalize(Object value) {
    return switch (value) {
      case Double number -> number + 0.0;
      case BigDecimal number -> number.stripTrailingZeros();
      case Interval interval ->
          List.of(interval.getTotalDays(), Timestamps.getMicroOfDay(interval.microseconds()));
      case List<?> elements ->
          elements.stream()
              .map(element -> Optional.ofNullable(element).map(ValueOrder::normalize))
              .toList();
      default -> value;
    };
  }

  /** Compares two values that are not NULL. */
  public static int compareRows(Vector left, int leftRow, Vector right, int rightRow) {
    return switch (left) {
      case LongVector longs ->
          Long.compare(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
      case DoubleVector doubles ->
          Long.compare(
              SortKeys.fromDouble(doubles.values()[leftRow]),
              SortKeys.fromDouble(((DoubleVector) right).values()[rightRow]));
      case ObjectVector objects
          when objects.unboxed() instanceof UnboxedDecimals first
              && ((ObjectVector) right).unboxed() instanceof UnboxedDecimals second
              && first.highs() == null
              && second.highs() == null
              && first.getScale(leftRow) == second.getScale(rightRow) ->
          Long.compare(first.lows()[leftRow], second.lows()[rightRow]);
      case TextVector text -> {
        TextVector other = (TextVector) right;
        yield Arrays.compareUnsigned(
            text.bytes(),
            text.starts()[leftRow],
            text.ends()[leftRow],
            other.bytes(),
            other.starts()[rightRow],
            other.ends()[rightRow]);
      }
      case ObjectVector objects ->
          compare(objects.values()[leftRow], ((ObjectVector) right).values()[rightRow]);
    };
  }

  private static int compareArrays(List<?> left, List<?> right) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      Object leftElement = left.get(i);
      Object rightElement = right.get(i);
      int order =
          leftElement == null || rightElement == null
              ? Boolean.compare(leftElement == null, rightElement == null)
              : compare(leftElement, rightElement);
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(left.size(), right.size());
  }
}
