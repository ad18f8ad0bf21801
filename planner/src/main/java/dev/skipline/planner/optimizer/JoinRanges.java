package dev.skipline.planner.optimizer;

import com.google.common.primitives.Longs;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.plan.JoinComparison;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of a join on {@code value >= low AND value < high}, one per row of the small input.
 * Their bounds cut the values into buckets, and the conditions give the same result for the first
 * value of a bucket as for every other. Storage nodes can therefore group by bucket, and if each
 * range is one bucket, the bucket is a hash key.
 */
final class JoinRanges {
  /**
   * With a step of millennia, the bin of an ordinary time could start before the earliest
   * timestamp.
   */
  private static final long MAX_BIN_MICROS = TimeUnit.DAYS.toMicros(366);

  private final JoinComparison lowerBound;
  private final JoinComparison upperBound;

  /** The type of the buckets' first values. */
  private final DataType type;

  /** By row, the first value in the range and the first after it; equal if the range is empty. */
  private final long[] starts;

  private final long[] ends;

  /** The distinct starts and ends of the ranges that are not empty, ascending. */
  private final long[] boundaries;

  private JoinRanges(
      JoinComparison lowerBound, JoinComparison upperBound, long[] starts, long[] ends) {
    this.lowerBound = lowerBound;
    this.upperBound = upperBound;
    this.starts = starts;
    this.ends = ends;
    type =
        lowerBound.probe().type().kind().isInteger() ? DataType.BIGINT : lowerBound.probe().type();
    boundaries =
        streamNonemptyRows()
            .boxed()
            .flatMapToLong(row -> LongStream.of(starts[row], ends[row]))
            .sorted()
            .distinct()
            .toArray();
  }

  /**
   * Returns the ranges of the first two {@code conditions} that bound one integer, date or
   * timestamp, or null if there are none.
   *
   * @param evaluator evaluates expressions on the rows of the small input
   */
  static @Nullable JoinRanges findRanges(
      List<Expression> conditions,
      BitSet probeIds,
      BitSet buildIds,
      Function<List<Expression>, Batch> evaluator) {
    List<JoinComparison> comparisons =
        conditions.stream()
            .map(condition -> JoinComparison.match(condition, probeIds, buildIds))
            .filter(Objects::nonNull)
            .toList();
    for (JoinComparison lower : comparisons) {
      for (JoinComparison upper : comparisons) {
        if (canBound(lower, ">") && canBound(upper, "<") && lower.probe().equals(upper.probe())) {
          try {
            return createRanges(
                lower, upper, evaluator.apply(List.of(lower.build(), upper.build())));
          } catch (SqlException _) {
            // The join repeats the error if a pair of rows reaches the bound that fails.
            Cancellation.checkCurrent();
            return null;
          }
        }
      }
    }
    return null;
  }

  /** Whether {@code comparison} is one of the two conditions that define the ranges. */
  boolean isBound(@Nullable JoinComparison comparison) {
    return lowerBound.equals(comparison) || upperBound.equals(comparison);
  }

  private static boolean canBound(JoinComparison comparison, String direction) {
    TypeKind probe = comparison.probe().type().kind();
    TypeKind build = comparison.build().type().kind();
    return comparison.operator().startsWith(direction)
        // A key is computed for every row, also for those that another condition excludes.
        && !FunctionProperties.canFail(comparison.probe())
        && (probe.isInteger() ? build.isInteger() : probe.isDateTime() && probe == build);
  }

  private static @Nullable JoinRanges createRanges(
      JoinComparison lower, JoinComparison upper, Batch bounds) {
    long[] starts = new long[bounds.rowCount()];
    long[] ends = new long[bounds.rowCount()];
    for (int row = 0; row < starts.length; row++) {
      if (bounds.getColumn(0).getValue(row) instanceof Long low
          && bounds.getColumn(1).getValue(row) instanceof Long high) {
        if (Math.max(low, high) == Long.MAX_VALUE) {
          return null;
        }
        starts[row] = lower.operator().equals(">") ? low + 1 : low;
        ends[row] = Math.max(starts[row], upper.operator().equals("<=") ? high + 1 : high);
      }
    }
    JoinRanges ranges = new JoinRanges(lower, upper, starts, ends);
    return ranges.boundaries.length == 0 ? null : ranges;
  }

  private IntStream streamNonemptyRows() {
    return IntStream.range(0, starts.length).filter(row -> starts[row] < ends[row]);
  }

  /** Whether any two ranges are equal or do not overlap. */
  boolean areDisjoint() {
    return streamNonemptyRows()
        .allMatch(row -> boundaries[Arrays.binarySearch(boundaries, starts[row]) + 1] == ends[row]);
  }

  /**
   * Returns the first value of the probe row's bucket; NULL or a lower value before all buckets.
   */
  Expression createBucketKey(ExpressionFactory factory) {
    long step = boundaries[1] - boundaries[0];
    // Rollups and time encodings recognize date_bin.
    if ((type.kind() == TypeKind.TIMESTAMP || type.kind() == TypeKind.TIMESTAMPTZ)
        && step > 0
        && step <= MAX_BIN_MICROS
        && IntStream.range(1, boundaries.length)
            .allMatch(index -> boundaries[index] - boundaries[index - 1] == step)) {
      return factory.createCall(
          "date_bin",
          new Constant(new Interval(0, 0, step), DataType.INTERVAL),
          lowerBound.probe(),
          // Equal grids get equal origins, so that a sliding series reuses cached partials.
          new Constant(Math.floorMod(boundaries[0], step), type));
    }
    return new Call(
        "floor_element",
        List.of(new Constant(Longs.asList(boundaries), DataType.ofArray(type)), lowerBound.probe()),
        type);
  }

  /** Returns by row the bucket key of a disjoint range, or NULL if the range is empty. */
  Vector buildKeys() {
    VectorBuilder keys = new VectorBuilder(type, starts.length);
    for (int row = 0; row < starts.length; row++) {
      keys.appendValue(starts[row] < ends[row] ? starts[row] : null);
    }
    return keys.build();
  }

  /** Returns the two conditions in terms of {@code bucketKey}. */
  List<Expression> listConditions(Expression bucketKey) {
    return List.of(lowerBound.replaceProbe(bucketKey), upperBound.replaceProbe(bucketKey));
  }

  /** Returns predicates that hold for every probe row with a match. */
  List<Expression> listFilters(ExpressionFactory factory) {
    return List.of(
        factory.createCall(">=", lowerBound.probe(), new Constant(boundaries[0], type)),
        factory.createCall(
            "<=", lowerBound.probe(), new Constant(boundaries[boundaries.length - 1] - 1, type)));
  }
}
