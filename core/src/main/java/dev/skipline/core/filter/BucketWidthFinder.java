package dev.skipline.core.filter;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;
import java.util.List;

/**
 * Finds the widest buckets, evenly spaced from 1970-01-01 UTC, within which an expression of one
 * timestamp column is constant. Not thread-safe.
 */
public final class BucketWidthFinder {
  private static final long[] WIDTH_SECONDS = {86_400, 3600, 900, 300, 60, 5, 1};

  /** How far around a range a width is verified, so that one verification serves many ranges. */
  private static final long VERIFIED_MARGIN_MICROS = 400 * Timestamps.MICROS_PER_DAY;

  private final Expression expression;
  private final ColumnReference column;
  private long verifiedMin = Long.MAX_VALUE;
  private long verifiedMax = Long.MIN_VALUE;
  private long verifiedWidth;

  public BucketWidthFinder(Expression expression, ColumnReference column) {
    this.expression = expression;
    this.column = column;
  }

  /** Returns the width in microseconds for the times {@code min..max}, or 0 if there is none. */
  public long findWidth(long min, long max) {
    if (min < verifiedMin || max > verifiedMax) {
      verifiedMin = min - VERIFIED_MARGIN_MICROS;
      verifiedMax = max + VERIFIED_MARGIN_MICROS;
      verifiedWidth = findVerifiedWidth();
    }
    return verifiedWidth;
  }

  private long findVerifiedWidth() {
    for (long seconds : WIDTH_SECONDS) {
      Interval width = new Interval(0, 0, seconds * Timestamps.MICROS_PER_SECOND);
      List<Expression> arguments =
          List.of(
              new Expression.Constant(width, DataType.INTERVAL),
              column,
              new Expression.Constant(0L, column.type()));
      TimeBucket bucket = TimeBucket.of(new Expression.Call("date_bin", arguments, column.type()));
      if (bucket != null && bucket.rewrite(expression, column, verifiedMin, verifiedMax) != null) {
        return width.microseconds();
      }
    }
    return 0;
  }
}
