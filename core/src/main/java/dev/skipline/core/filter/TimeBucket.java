package dev.skipline.core.filter;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A rollup key that is a monotonic function of a date or timestamp column, such as {@code
 * date_trunc}, {@code date_bin}, a cast to DATE, or the column itself.
 */
public final class TimeBucket {
  /**
   * Whole buckets.
   *
   * @param keys their key values
   * @param times exactly the column values whose key is in {@code keys}
   */
  public record Coverage(LongDomain keys, LongDomain times) {}

  /** The quotient of a later time is rounded before its floor is taken. */
  private static final long MAX_EXACT_EPOCH = Decimals.getPowerOfTen(FloorQuotient.EXACT_DIGITS);

  private final Expression key;
  private final ColumnReference column;

  /** The steps from the key down to the column. */
  private final List<MonotonicFunction> functions;

  private final @Nullable TimeGrid grid;

  /** The {@link FloorQuotient} in a key that counts buckets or seconds from 1970, or null. */
  private final @Nullable Call epochQuotient;

  private TimeBucket(Expression key, ColumnReference column, List<MonotonicFunction> functions) {
    this.key = key;
    this.column = column;
    this.functions = functions;
    epochQuotient = findEpochQuotient(key, column);
    grid =
        key.type().kind().isDateTime()
            ? TimeGrid.of(key)
            : epochQuotient == null ? null : TimeGrid.of(epochQuotient);
  }

  /** Matches {@code floor(extract(epoch FROM column) / n)}, which may be multiplied by n. */
  private static @Nullable Call findEpochQuotient(Expression key, ColumnReference column) {
    boolean isProduct = key instanceof Call call && call.function().equals("*");
    Expression operand = isProduct ? ((Call) key).arguments().getFirst() : key;
    FloorQuotient quotient = operand instanceof Call call ? FloorQuotient.matchCall(call) : null;
    boolean isMatch =
        quotient != null
            && quotient.dividend() instanceof Call epoch
            && epoch.arguments().getLast().equals(column)
            && column.type().kind() != TypeKind.DATE
            && (!isProduct
                || (((Call) key).arguments().getLast() instanceof Constant(Long factor, var type)
                    && type.scale() == 0
                    && factor == quotient.divisor().longValue()));
    return isMatch ? (Call) operand : null;
  }

  /** Returns null if {@code key} is not such a function. */
  public static @Nullable TimeBucket of(Expression key) {
    List<MonotonicFunction> functions = new ArrayList<>();
    Expression operand = key;
    for (MonotonicFunction function = MonotonicFunction.of(key);
        function != null;
        function = MonotonicFunction.of(operand)) {
      functions.add(function);
      operand = function.getOperand();
    }
    return operand instanceof ColumnReference column && column.type().kind().isDateTime()
        ? new TimeBucket(key, column, functions)
        : null;
  }

  public ColumnReference column() {
    return column;
  }

  /** Returns buckets that lie wholly in {@code times}. NULL is a bucket of its own. */
  public Coverage cover(LongDomain times) {
    LongDomain keys = findKeys(times.complement()).complement();
    return new Coverage(keys, findTimes(keys));
  }

  /** Returns the times with the same key as {@code time}; maybe none if that key overflows. */
  public LongDomain findBucketTimes(long time) {
    return findTimes(findKeys(LongDomain.ofRange(time, time)));
  }

  /** Returns the bucket of {@code time} or, if that is short, all that overlap its UTC day. */
  public Coverage findPeriod(long time) {
    long dayLength = column.type().kind() == TypeKind.DATE ? 1 : Timestamps.MICROS_PER_DAY;
    long dayStart = time - Math.floorMod(time, dayLength);
    LongDomain keys =
        findKeys(
            2 * findBucketTimes(time).measureLength() > dayLength
                ? LongDomain.ofRange(time, time)
                : LongDomain.ofRange(dayStart, dayStart + dayLength - 1));
    return new Coverage(keys, findTimes(keys));
  }

  /** Returns a superset of the keys of {@code times}. */
  private LongDomain findKeys(LongDomain times) {
    LongDomain keys = times;
    for (MonotonicFunction function : functions.reversed()) {
      keys = function.findImage(keys);
    }
    return keys;
  }

  private LongDomain findTimes(LongDomain keys) {
    LongDomain times = keys;
    for (MonotonicFunction function : functions) {
      times = function.findPreimage(times);
    }
    return times;
  }

  /**
   * Returns an expression over {@code storedKey} with the same value as {@code expression}, or null
   * if that reads another column or can vary within a bucket.
   *
   * <p>{@code minTime} and {@code maxTime} bound the column in the rows concerned. They matter
   * across time zones: days in New York consist of whole UTC hours only since 1883.
   */
  public @Nullable Expression rewrite(
      Expression expression, Expression storedKey, long minTime, long maxTime) {
    if (expression.equals(key)) {
      return storedKey;
    }
    if (!(expression instanceof Call call)) {
      return expression instanceof Constant ? expression : null;
    }
    TimeGrid coarse = TimeGrid.of(call);
    Expression coarsened =
        grid != null && coarse != null && coarse.isCoarseningOf(grid, minTime, maxTime)
            ? rewriteAtStart(call, storedKey, minTime, maxTime)
            : null;
    if (coarsened != null) {
      return coarsened;
    }
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      Expression rewritten = rewrite(argument, storedKey, minTime, maxTime);
      if (rewritten == null) {
        return null;
      }
      arguments.add(rewritten);
    }
    return new Call(call.function(), arguments, call.type());
  }

  /**
   * Returns {@code expression} for the start of the bucket {@code storedKey}, or null if the key
   * does not give that.
   */
  public @Nullable Expression rewriteAtStart(
      Expression expression, Expression storedKey, long minTime, long maxTime) {
    if (grid == null
        || !grid.source().equals(column)
        || (epochQuotient != null && (minTime <= -MAX_EXACT_EPOCH || maxTime >= MAX_EXACT_EPOCH))) {
      return null;
    }
    Expression bucketStart = createBucketStart(storedKey, grid);
    return Expressions.rewrite(expression, node -> node.equals(column) ? bucketStart : null);
  }

  /** Whether each bucket is one range of UTC times, whose first one the key gives. */
  public boolean hasUtcStarts() {
    return grid != null && grid.zone().isUtc() && grid.source().equals(column);
  }

  /** A TIMESTAMP column whose grid has another zone holds UTC times, while its key is local. */
  private Expression createBucketStart(Expression storedKey, TimeGrid keyGrid) {
    ExpressionFactory localFactory = new ExpressionFactory(keyGrid.zone(), 0);
    if (epochQuotient != null) {
      double unitSeconds = key.equals(epochQuotient) ? keyGrid.width() / 1e6 : 1;
      Expression seconds =
          localFactory.createCall(
              "*",
              localFactory.createCast(storedKey, DataType.DOUBLE),
              new Constant(unitSeconds, DataType.DOUBLE));
      return localFactory.createCast(
          localFactory.createCall("to_timestamp", seconds), column.type());
    }
    if (column.type().kind() != TypeKind.TIMESTAMP || keyGrid.zone().isUtc()) {
      return localFactory.createCast(storedKey, column.type());
    }
    return new ExpressionFactory(ZoneOffset.UTC, 0)
        .createCast(localFactory.createCast(storedKey, DataType.TIMESTAMPTZ), column.type());
  }
}
