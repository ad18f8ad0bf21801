package dev.skipline.broker.query;

import com.google.common.base.Strings;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Creates the grouping key of a histogram. Each key is a monotonic function of its column and NULL
 * only for NULL, so every bucket is a range of values.
 */
final class BucketKeys {
  private static final int BUCKET_COUNT = 1024;

  /** A text bucket is the common prefix of all values and this many further characters. */
  private static final int TEXT_CHARACTER_COUNT = 2;

  private BucketKeys() {}

  static boolean supportsType(DataType type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT, DECIMAL, REAL, DOUBLE, DATE, TIMESTAMP, TIMESTAMPTZ, TEXT ->
          true;
      default -> false;
    };
  }

  /** Returns null if {@code min} and {@code max}, the boxed extremes, have no finite distance. */
  static @Nullable Expression createKey(
      ColumnReference column, Object min, Object max, ExpressionFactory factory) {
    if (min.equals(max)) {
      return column;
    }
    Constant origin = new Constant(min, column.type());
    return switch (column.type().kind()) {
      case TEXT -> {
        String prefix = Strings.commonPrefix((String) min, (String) max);
        long length = prefix.codePoints().count() + TEXT_CHARACTER_COUNT;
        yield factory.createCall("left", column, new Constant(length, DataType.INTEGER));
      }
      case TIMESTAMP, TIMESTAMPTZ -> {
        var stride = new Constant(new Interval(0, 0, computeWidth(min, max)), DataType.INTERVAL);
        yield factory.createCall("date_bin", stride, column, origin);
      }
      case DATE -> divideValue(factory.createCall("-", column, origin), min, max, factory);
      case DECIMAL, REAL, DOUBLE -> {
        double unit = Math.pow(10, min instanceof Long ? -column.type().scale() : 0);
        double low = ((Number) min).doubleValue() * unit;
        double width = (((Number) max).doubleValue() * unit - low) / BUCKET_COUNT;
        if (!Double.isFinite(width) || width <= 0) {
          yield null;
        }
        Expression distance =
            factory.createCall(
                "-",
                factory.createCast(column, DataType.DOUBLE),
                new Constant(low, DataType.DOUBLE));
        yield factory.createCast(
            factory.createCall("/", distance, new Constant(width, DataType.DOUBLE)),
            DataType.INTEGER);
      }
      default -> divideValue(column, min, max, factory);
    };
  }

  private static Expression divideValue(
      Expression value, Object min, Object max, ExpressionFactory factory) {
    return factory.createCall("/", value, new Constant(computeWidth(min, max), DataType.BIGINT));
  }

  private static long computeWidth(Object min, Object max) {
    return Long.divideUnsigned((Long) max - (Long) min, BUCKET_COUNT) + 1;
  }
}
