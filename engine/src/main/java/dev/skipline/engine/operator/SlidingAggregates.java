package dev.skipline.engine.operator;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates window frames in time linear in the rows: counts and fixed-point sums as differences
 * of prefix sums, and extremes with a monotonic queue.
 */
final class SlidingAggregates {
  private static final ColumnReference SUM = new ColumnReference(0, DataType.NUMERIC);
  private static final Expression AVERAGE =
      new Call("/", List.of(SUM, new ColumnReference(1, DataType.NUMERIC)), DataType.NUMERIC);

  private final int[] starts;
  private final int[] ends;

  private SlidingAggregates(int[] starts, int[] ends) {
    this.starts = starts;
    this.ends = ends;
  }

  /** Returns null for another aggregate, or if a sum exceeds 64 bits. */
  static @Nullable Vector aggregateFrames(
      AggregateCall call, Batch input, int[] starts, int[] ends) {
    if (call.distinct() || !call.filter().equals(Expression.TRUE) || call.arguments().size() > 1) {
      return null;
    }
    SlidingAggregates frames = new SlidingAggregates(starts, ends);
    if (call.arguments().isEmpty()) {
      return LongVector.of(frames.countValues(null));
    }
    Expression argument = call.arguments().getFirst();
    Vector values = ExpressionEvaluator.evaluate(argument, input::getColumn, input.rowCount());
    return switch (call.function()) {
      case COUNT -> LongVector.of(frames.countValues(values.nulls()));
      case SUM, AVG -> frames.sumValues(call, values);
      case MIN, MAX -> frames.findExtremes(values, call.function() == AggregateFunction.MAX);
      default -> null;
    };
  }

  private long[] countValues(boolean @Nullable [] nulls) {
    long[] prefix = new long[starts.length + 1];
    for (int row = 0; row < starts.length; row++) {
      prefix[row + 1] = prefix[row] + (nulls != null && nulls[row] ? 0 : 1);
    }
    return subtractPrefixes(prefix);
  }

  private long[] subtractPrefixes(long[] prefix) {
    long[] differences = new long[starts.length];
    Arrays.setAll(differences, row -> Math.subtractExact(prefix[ends[row]], prefix[starts[row]]));
    return differences;
  }

  private @Nullable Vector sumValues(AggregateCall call, Vector values) {
    UnboxedDecimals decimals = UnboxedDecimals.find(values);
    if (decimals == null ? !(values instanceof LongVector) : !decimals.isFixedPoint()) {
      return null;
    }
    long[] terms = decimals == null ? ((LongVector) values).values() : decimals.lows();
    long[] sums;
    try {
      long[] prefix = new long[starts.length + 1];
      for (int row = 0; row < starts.length; row++) {
        prefix[row + 1] = Math.addExact(prefix[row], values.isNull(row) ? 0 : terms[row]);
      }
      sums = subtractPrefixes(prefix);
    } catch (ArithmeticException _) {
      return null;
    }
    long[] counts = countValues(values.nulls());
    boolean[] nulls = new boolean[sums.length];
    for (int row = 0; row < nulls.length; row++) {
      nulls[row] = counts[row] == 0;
      counts[row] = Math.max(1, counts[row]);
    }
    if (!call.type().equals(DataType.NUMERIC)) {
      return call.type().equals(DataType.BIGINT) ? new LongVector(sums.length, sums, nulls) : null;
    }
    DataType type = call.arguments().getFirst().type();
    int scale =
        decimals != null
            ? decimals.commonScale()
            : type.kind() == TypeKind.DECIMAL ? type.scale() : 0;
    List<Vector> operands =
        List.of(
            ObjectVector.ofUnboxed(sums.length, UnboxedDecimals.ofLongs(sums, scale), nulls),
            ObjectVector.ofUnboxed(sums.length, UnboxedDecimals.ofLongs(counts, 0), null));
    return ExpressionEvaluator.evaluate(
        call.function() == AggregateFunction.SUM ? SUM : AVERAGE, operands::get, sums.length);
  }

  /**
   * Returns null unless both ends of the frames ascend. Of equal values, the last wins, as in
   * PostgreSQL.
   */
  private @Nullable Vector findExtremes(Vector values, boolean isMaximum) {
    SortKey key = new SortKey(0, isMaximum, false);
    int[] queue = new int[starts.length];
    int[] sources = new int[starts.length];
    for (int row = 0, head = 0, tail = 0, next = 0; row < starts.length; row++) {
      Cancellation.checkCurrent(row);
      if (ends[row] < next || (row > 0 && starts[row] < starts[row - 1])) {
        return null;
      }
      for (; next < ends[row]; next++) {
        while (tail > head
            && RowComparator.compareValues(values, queue[tail - 1], values, next, key) >= 0) {
          tail--;
        }
        queue[tail++] = next;
      }
      while (head < tail && queue[head] < starts[row]) {
        head++;
      }
      sources[row] = head < tail ? queue[head] : -1;
    }
    return Vectors.selectRowsOrNull(values, sources);
  }
}
