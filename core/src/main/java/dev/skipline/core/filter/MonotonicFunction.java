package dev.skipline.core.filter;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An expression that is a monotonic function of one LONG operand, and maps NULL to NULL. It is
 * inverted by binary search over the expression's own kernels, so a preimage is exact and there is
 * no second implementation of any function that could disagree with the first.
 *
 * <p>A function of a time zone is monotonic between the zone's transitions, and across any distance
 * over {@link #REORDER_DISTANCE}. Near a transition each piece is searched by itself.
 *
 * <p>Adding months maps the last days of a month to one day, so there each local day is a piece.
 *
 * <p>An operand for which the function overflows counts as mapping beyond every bound. {@link
 * #findOverflowingInputs} tells those operands apart.
 */
final class MonotonicFunction {
  private static final long REORDER_DISTANCE = 6 * MICROS_PER_DAY;

  private final Expression operand;
  private final boolean isIncreasing;
  private final @Nullable ZoneOffsets zone;
  private final boolean shiftsCalendar;
  private final ExpressionEvaluator evaluator;
  private final long minInput;
  private final long maxInput;

  private MonotonicFunction(Call call, Monotonicity monotonicity) {
    operand = monotonicity.operand();
    isIncreasing = monotonicity.isIncreasing();
    zone = monotonicity.zone();
    shiftsCalendar = monotonicity.shiftsCalendar();
    DataType type = operand.type();
    ColumnReference input = new ColumnReference(0, type);
    evaluator =
        ExpressionEvaluator.compile(
            Expressions.rewrite(call, node -> node.equals(monotonicity.operand()) ? input : null));
    maxInput =
        switch (type.kind()) {
          case DATE -> Timestamps.MAX_DATE;
          case TIMESTAMP, TIMESTAMPTZ -> Timestamps.MAX_TIMESTAMP;
          case DECIMAL -> Decimals.getPowerOfTen(type.precision()) - 1;
          default -> Integers.getMaxValue(type.kind());
        };
    minInput =
        switch (type.kind()) {
          case DATE -> Timestamps.MIN_DATE;
          case TIMESTAMP, TIMESTAMPTZ -> Timestamps.MIN_TIMESTAMP;
          case DECIMAL -> -maxInput;
          default -> ~maxInput;
        };
  }

  /** Returns {@code expression} as a function of its outermost LONG operand, or null. */
  static @Nullable MonotonicFunction of(Expression expression) {
    if (!(expression instanceof Call call)
        || call.type().getRepresentation() == Representation.OBJECT
        || call.type().kind().isEncodedAsString()) {
      return null;
    }
    Monotonicity monotonicity = Monotonicity.analyzeCall(call);
    if (monotonicity == null) {
      return null;
    }
    try {
      // The operands that do not overflow are a range; this verifies that the range includes 0, and
      // has no gap beside 0 in which the result underflows.
      MonotonicFunction function = new MonotonicFunction(call, monotonicity);
      LongStream.of(-1, 0, 1).forEach(function::computeKey);
      return function;
    } catch (SqlException failure) {
      requireValueError(failure);
      return null;
    }
  }

  Expression getOperand() {
    return operand;
  }

  /**
   * Returns a superset of the operands in {@code inputs} for which the function raises an error.
   */
  LongDomain findOverflowingInputs(LongDomain inputs) {
    long[] bounds = inputs.intersect(LongDomain.ofRange(minInput, maxInput)).bounds();
    LongDomain overflowing = LongDomain.EMPTY;
    if (bounds.length == 0) {
      return overflowing;
    }
    long margin = zone == null || operand.type().kind() == TypeKind.DATE ? 0 : REORDER_DISTANCE;
    long low = Math.max(minInput, bounds[0] - margin);
    long high = Math.min(maxInput, bounds[bounds.length - 1] + margin);
    if (low < 0 && causesOverflow(low)) {
      long firstValid = findSuffix(low, 0, input -> !causesOverflow(input)).bounds()[0];
      overflowing = LongDomain.ofRange(Long.MIN_VALUE, firstValid - 1 + margin);
    }
    if (high > 0 && causesOverflow(high)) {
      long firstInvalid = findSuffix(0, high, this::causesOverflow).bounds()[0];
      overflowing = overflowing.union(LongDomain.ofRange(firstInvalid - margin, Long.MAX_VALUE));
    }
    return overflowing;
  }

  /** Returns exactly the operands whose result is in {@code results}. */
  LongDomain findPreimage(LongDomain results) {
    long[] bounds = results.bounds();
    List<LongDomain> preimages = new ArrayList<>();
    for (int i = 0; i < bounds.length; i += 2) {
      LongDomain atLeast =
          bounds[i] == Long.MIN_VALUE ? LongDomain.NOT_NULL : findInputsAtLeast(bounds[i]);
      preimages.add(
          bounds[i + 1] == Long.MAX_VALUE
              ? atLeast
              : atLeast.intersect(findInputsAtLeast(bounds[i + 1] + 1).complement()));
    }
    preimages.add(LongDomain.EMPTY.withNull(results.includesNull()));
    return (LongDomain) Domain.reduceDomains(preimages, Domain::union);
  }

  /** Returns a superset of the results for the operands in {@code inputs}. */
  LongDomain findImage(LongDomain inputs) {
    long[] bounds = inputs.intersect(LongDomain.ofRange(minInput, maxInput)).bounds();
    long[] lows = new long[bounds.length / 2];
    long[] highs = new long[lows.length];
    for (int i = 0; i < lows.length; i++) {
      long low = bounds[2 * i];
      long high = bounds[2 * i + 1];
      LongArrayList keys = new LongArrayList();
      for (long end : new long[] {low, high}) {
        for (long input : splitNeighborhood(end)) {
          keys.add(computeSaturatedKey(Math.clamp(input, low, high)));
        }
        if (end == minInput || end == maxInput) {
          keys.add(getOverflowKey(end));
        }
      }
      lows[i] = Collections.min(keys);
      highs[i] = Collections.max(keys);
    }
    return LongDomain.ofRanges(lows, highs).withNull(inputs.includesNull());
  }

  /** Returns the operands whose result's sort key is at least {@code threshold}. */
  private LongDomain findInputsAtLeast(long threshold) {
    LongPredicate isAfterCrossing =
        input -> (computeSaturatedKey(input) >= threshold) == isIncreasing;
    LongDomain after = findSuffix(minInput, maxInput, isAfterCrossing);
    long[] pieces = splitNeighborhood(after.isEmpty() ? maxInput : after.bounds()[0]);
    for (int i = 0; pieces.length > 2 && i < pieces.length; i += 2) {
      after =
          after
              .intersect(LongDomain.ofRange(pieces[i], pieces[i + 1]).complement())
              .union(findSuffix(pieces[i], pieces[i + 1], isAfterCrossing));
    }
    // A range that reaches an end of the operand's type is unbounded on that side.
    if (after.contains(minInput)) {
      after = after.union(LongDomain.ofRange(Long.MIN_VALUE, minInput));
    }
    if (after.contains(maxInput)) {
      after = after.union(LongDomain.ofRange(maxInput, Long.MAX_VALUE));
    }
    return isIncreasing ? after : after.complement().withNull(false);
  }

  /** Returns the part of {@code min..max} where {@code predicate}, false and then true, holds. */
  private static LongDomain findSuffix(long min, long max, LongPredicate predicate) {
    long low = min;
    long high = max;
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low < max || predicate.test(max) ? LongDomain.ofRange(low, max) : LongDomain.EMPTY;
  }

  /**
   * Returns the inclusive bounds of monotonic pieces that cover the operands near {@code center}.
   */
  private long[] splitNeighborhood(long center) {
    if (zone == null) {
      return new long[] {center, center};
    }
    long low = Math.max(minInput, center - REORDER_DISTANCE);
    long high = Math.min(maxInput, center + REORDER_DISTANCE);
    long[] transitions =
        operand.type().kind() == TIMESTAMPTZ
            ? zone.findTransitions(low, high)
            : zone.findLocalTransitions(low, high);
    LongArrayList pieces = LongArrayList.of(low);
    for (long start : shiftsCalendar ? addDailySplits(zone, transitions, low, high) : transitions) {
      pieces.add(start - 1);
      pieces.add(start);
    }
    pieces.add(high);
    return pieces.toLongArray();
  }

  /**
   * Returns {@code transitions} and the instants in {@code (low, high]} at which the local time of
   * day is midnight or that of a transition near the results. A calendar shift keeps the time of
   * day.
   */
  private long[] addDailySplits(ZoneOffsets shiftZone, long[] transitions, long low, long high) {
    long center = low + (high - low) / 2;
    long result = Math.clamp(computeSaturatedKey(center), minInput, maxInput);
    LongArrayList localTimes = LongArrayList.of(0);
    localTimes.addElements(
        1,
        shiftZone.findLocalTransitions(
            result - 2 * REORDER_DISTANCE, result + 2 * REORDER_DISTANCE));
    LongArrayList offsets = LongArrayList.of(shiftZone.getOffset(low));
    LongSortedSet splits = new LongRBTreeSet(transitions);
    for (long transition : transitions) {
      offsets.add(shiftZone.getOffset(transition));
    }
    for (long localTime : localTimes.toLongArray()) {
      for (long offset : offsets.toLongArray()) {
        long first = low + 1 + Math.floorMod(localTime - offset - low - 1, MICROS_PER_DAY);
        for (long split = first; split <= high; split += MICROS_PER_DAY) {
          splits.add(split);
        }
      }
    }
    return splits.toLongArray();
  }

  private long computeSaturatedKey(long input) {
    try {
      return computeKey(input);
    } catch (SqlException failure) {
      requireValueError(failure);
      return getOverflowKey(input);
    }
  }

  private boolean causesOverflow(long input) {
    try {
      computeKey(input);
      return false;
    } catch (SqlException failure) {
      requireValueError(failure);
      return true;
    }
  }

  /** Rethrows a cancellation or a memory error, which says nothing about the operand. */
  private static void requireValueError(SqlException failure) {
    if (!failure.getState().isValueError()) {
      throw failure;
    }
  }

  private long getOverflowKey(long input) {
    return (input > 0) == isIncreasing ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  private long computeKey(long input) {
    Vector result = evaluator.evaluate(_ -> LongVector.of(input), 1);
    return result instanceof DoubleVector doubles
        ? SortKeys.fromDouble(doubles.values()[0])
        : ((LongVector) result).values()[0];
  }
}
