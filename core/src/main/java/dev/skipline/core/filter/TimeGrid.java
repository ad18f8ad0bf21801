package dev.skipline.core.filter;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.DateTimeField;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition of time into buckets, within each of which an expression is constant. Buckets are
 * laid out in the local time of {@code zone}.
 *
 * @param source the date or timestamp that is partitioned
 * @param width the microseconds per bucket; one day if {@code months} is set
 * @param origin a local time at which a bucket starts
 * @param months the calendar months per bucket, or 0
 * @param usesOffset whether the value also depends on the UTC offset, as a truncation to hours does
 */
record TimeGrid(
    Expression source, ZoneId zone, long width, long origin, int months, boolean usesOffset) {
  private static final long FIRST_MONDAY = 4 * MICROS_PER_DAY;

  /**
   * Returns the grid of a truncation, bin, cast to DATE, field or rounded epoch; otherwise null.
   */
  static @Nullable TimeGrid of(Expression expression) {
    if (!(expression instanceof Call call)) {
      return null;
    }
    FloorQuotient quotient = FloorQuotient.matchCall(call);
    if (quotient != null
        && quotient.dividend() instanceof Call epoch
        && epoch.function().equals("extract")
        && epoch.arguments().getFirst() instanceof Constant(String field, _)
        && field.equals("epoch")
        && epoch.type().scale() == 6
        && quotient.unscaledDivisor() < Timestamps.MAX_TIMESTAMP) {
      return ofLocalTime(epoch.arguments().get(1), quotient.unscaledDivisor(), 0, 0);
    }
    int index = Monotonicity.findVariableIndex(call);
    if (index < 0 || !call.arguments().get(index).type().kind().isDateTime()) {
      return null;
    }
    Expression operand = call.arguments().get(index);
    if (call.function().equals("cast") && call.type().kind() == DATE) {
      return ofUnit(operand, DateTimeUnit.DAY);
    }
    if (index != 1) {
      return null;
    }
    Object parameter = requireNonNull(((Constant) call.arguments().getFirst()).value());
    return switch (call.function()) {
      case "extract" ->
          ofUnit(operand, DateTimeField.parseName((String) parameter).getResolution());
      case "date_bin" ->
          ofLocalTime(
              operand,
              ((Interval) parameter).toStrideMicros(),
              (Long) requireNonNull(((Constant) call.arguments().get(2)).value()),
              0);
      case "date_trunc" -> {
        DateTimeUnit unit = DateTimeUnit.parseName((String) parameter);
        TimeGrid grid = ofUnit(operand, unit);
        yield operand.type().kind() == TIMESTAMP
            ? grid
            : new TimeGrid(
                operand,
                Monotonicity.findZone(call),
                grid.width,
                grid.origin,
                grid.months,
                unit.isShorterThanDay());
      }
      default -> null;
    };
  }

  /**
   * Whether each bucket of {@code fine} that has a time in the given range is within one of these.
   */
  boolean isCoarseningOf(TimeGrid fine, long minTime, long maxTime) {
    if (!source.equals(fine.source)
        || width % fine.width != 0
        || (fine.months > 0 && (months == 0 || months % fine.months != 0 || fine.months > 12))) {
      return false;
    }
    if (zone.equals(fine.zone)
        && (zone instanceof ZoneOffset
            || (fine.width % MICROS_PER_DAY == 0 && fine.origin % MICROS_PER_DAY == 0))) {
      return (origin - fine.origin) % fine.width == 0;
    }
    return fine.months == 0
        && isAlignedWith(
            fine,
            Math.max(minTime, Timestamps.MIN_TIMESTAMP) - fine.width - MICROS_PER_DAY,
            Math.min(maxTime, Timestamps.MAX_TIMESTAMP) + MICROS_PER_DAY);
  }

  /**
   * Whether {@code fine} is evenly spaced in UTC, with a boundary at each of this grid's
   * boundaries.
   */
  private boolean isAlignedWith(TimeGrid fine, long start, long end) {
    ZoneOffsets fineOffsets = ZoneOffsets.of(fine.zone);
    long fineOffset = fineOffsets.getOffset(start);
    for (long transition : fineOffsets.findTransitions(start, end)) {
      if (!fine.usesOffset || (fineOffsets.getOffset(transition) - fineOffset) % fine.width != 0) {
        return false;
      }
    }
    long fineOrigin = fine.origin - fineOffset;
    ZoneOffsets offsets = ZoneOffsets.of(zone);
    LongPredicate isBoundary = instant -> (instant - fineOrigin) % fine.width == 0;
    return isBoundary.test(origin - offsets.getOffset(start))
        && Arrays.stream(offsets.findTransitions(start, end))
            .allMatch(transition ->
                isBoundary.test(transition)
                    && isBoundary.test(origin - offsets.getOffset(transition)));
  }

  private static TimeGrid ofUnit(Expression localTime, DateTimeUnit unit) {
    Interval length = unit.getLength();
    return ofLocalTime(
        localTime,
        length.months() > 0 ? MICROS_PER_DAY : length.toStrideMicros(),
        FIRST_MONDAY,
        length.months());
  }

  private static TimeGrid ofLocalTime(Expression localTime, long width, long origin, int months) {
    return localTime instanceof Call call
            && call.function().equals("timezone")
            && call.type().kind() == TIMESTAMP
            && Monotonicity.findVariableIndex(call) == 1
        ? new TimeGrid(
            call.arguments().get(1), Monotonicity.findZone(call), width, origin, months, false)
        : new TimeGrid(localTime, ZoneOffset.UTC, width, origin, months, false);
  }
}
