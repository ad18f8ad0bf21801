package dev.skipline.core.filter;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.TypeKind.DATE;
import static dev.skipline.core.type.TypeKind.TIMESTAMP;
import static dev.skipline.core.type.TypeKind.TIMESTAMPTZ;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.DateTimeField;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.function.TextResolution;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.util.Arrays;
import java.util.List;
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
    Expression source, ZoneOffsets zone, long width, long origin, int months, boolean usesOffset) {
  private static final long MAX_SHIFT_MICROS = 10_000 * MICROS_PER_DAY;
  private static final long FIRST_MONDAY = 4 * MICROS_PER_DAY;

  /**
   * Returns the grid of a truncation, bin, cast to DATE, field, rounded epoch or text form without
   * fractions; otherwise null.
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
    TimeGrid textGrid = index == 0 ? ofText(call) : null;
    if (textGrid != null) {
      return textGrid;
    }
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
    if (!source.equals(fine.source)) {
      Long shift = fine.months == 0 && fine.zone.isFixed() ? findShift(source, fine.source) : null;
      return shift != null
          && isCoarseningOf(
              new TimeGrid(source, fine.zone, fine.width, fine.origin + shift, 0, fine.usesOffset),
              LongMath.saturatedAdd(minTime, shift),
              LongMath.saturatedAdd(maxTime, shift));
    }
    if (width % fine.width != 0
        || (fine.months > 0 && (months == 0 || months % fine.months != 0 || fine.months > 12))) {
      return false;
    }
    if (zone.equals(fine.zone)
        && (zone.isFixed()
            || (fine.width % MICROS_PER_DAY == 0 && fine.origin % MICROS_PER_DAY == 0))) {
      return (origin - fine.origin) % fine.width == 0;
    }
    return fine.months == 0
        && isAlignedWith(
            fine,
            Math.max(minTime, Timestamps.MIN_TIMESTAMP) - fine.width - MICROS_PER_DAY,
            Math.min(maxTime, Timestamps.MAX_TIMESTAMP) + MICROS_PER_DAY);
  }

  /** Returns the constant microseconds by which {@code shifted} exceeds {@code time}, or null. */
  private static @Nullable Long findShift(Expression shifted, Expression time) {
    if (shifted.type().kind() != TIMESTAMP && shifted.type().kind() != TIMESTAMPTZ) {
      return null;
    }
    if (shifted.equals(time)) {
      return 0L;
    }
    int index = shifted instanceof Call call ? Monotonicity.findVariableIndex(call) : -1;
    if (index < 0) {
      return null;
    }
    Call call = (Call) shifted;
    Long step = findStep(call, index);
    Long rest = step == null ? null : findShift(call.arguments().get(index), time);
    return step == null || rest == null ? null : step + rest;
  }

  /** Returns what {@code call} adds to its argument {@code index}, if that is a small constant. */
  private static @Nullable Long findStep(Call call, int index) {
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case "timezone", "cast" -> {
        if (arguments.size() != 2
            || index != (call.function().equals("cast") ? 0 : 1)
            || !(arguments.get(1 - index) instanceof Constant(String _, _))
            || arguments.get(index).type().kind() == call.type().kind()
            || !Monotonicity.findZone(call).isFixed()) {
          yield null;
        }
        long offset = Monotonicity.findZone(call).getOffset(0);
        yield call.type().kind() == TIMESTAMP ? offset : -offset;
      }
      case "+", "-" ->
          index == 0
                  && arguments.size() > 1
                  && arguments.get(1) instanceof Constant(Interval interval, _)
                  && interval.months() == 0
                  && Math.abs((double) interval.days() * MICROS_PER_DAY)
                          + Math.abs((double) interval.microseconds())
                      < MAX_SHIFT_MICROS
                  && (interval.days() == 0 || Monotonicity.findZone(call).isFixed())
              ? (call.function().equals("+") ? 1 : -1)
                  * (interval.days() * MICROS_PER_DAY + interval.microseconds())
              : null;
      default -> null;
    };
  }

  /**
   * Whether {@code fine} is evenly spaced in UTC, with a boundary at each of this grid's
   * boundaries.
   */
  private boolean isAlignedWith(TimeGrid fine, long start, long end) {

    long fineOffset = fine.zone.getOffset(start);
    for (long transition : fine.zone.findTransitions(start, end)) {
      if (!fine.usesOffset || (fine.zone.getOffset(transition) - fineOffset) % fine.width != 0) {
        return false;
      }
    }
    long fineOrigin = fine.origin - fineOffset;

    LongPredicate isBoundary = instant -> (instant - fineOrigin) % fine.width == 0;
    return isBoundary.test(origin - zone.getOffset(start))
        && Arrays.stream(zone.findTransitions(start, end))
            .allMatch(transition ->
                isBoundary.test(transition)
                    && isBoundary.test(origin - zone.getOffset(transition)));
  }

  /** Returns the grid of {@code to_char}, or of a call that reads a prefix of a printed time. */
  private static @Nullable TimeGrid ofText(Call call) {
    Call printer =
        call.function().equals("to_char")
            ? call
            : call.arguments().getFirst() instanceof Call cast
                    && cast.function().equals("cast")
                    && cast.type().equals(DataType.TEXT)
                ? cast
                : null;
    Expression time = printer == null ? call : printer.arguments().getFirst();
    if (printer == null || (time.type().kind() != TIMESTAMP && time.type().kind() != TIMESTAMPTZ)) {
      return null;
    }
    List<Object> parameters =
        call.arguments().stream()
            .skip(1)
            .map(argument -> requireNonNull(((Constant) argument).value()))
            .toList();
    DateTimeUnit unit =
        switch (call.function()) {
          case "to_char" -> TextResolution.findForTemplate((String) parameters.getFirst());
          case "left" -> TextResolution.findForPrefix((Long) parameters.getFirst());
          case "substring" ->
              parameters.size() == 2 && parameters.get(0) instanceof Long position
                  ? TextResolution.findForPrefix(position - 1 + (Long) parameters.get(1))
                  : null;
          case "like" -> {
            String pattern = (String) parameters.getFirst();
            yield pattern.contains("\\") || pattern.indexOf('%') != pattern.length() - 1
                ? null
                : TextResolution.findForPrefix(pattern.length() - 1);
          }
          default -> null;
        };
    if (unit == null) {
      return null;
    }
    TimeGrid grid = ofUnit(time, unit);
    return time.type().kind() == TIMESTAMP
        ? grid
        : new TimeGrid(
            time, Monotonicity.findZone(printer), grid.width, grid.origin, grid.months, false);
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
            skipUtcConversion(call.arguments().get(1)),
            Monotonicity.findZone(call),
            width,
            origin,
            months,
            false)
        : new TimeGrid(localTime, ZoneOffsets.UTC, width, origin, months, false);
  }

  /**
   * BI tools write {@code t AT TIME ZONE 'UTC' AT TIME ZONE zone}, whose first step changes no bit.
   */
  private static Expression skipUtcConversion(Expression instant) {
    return instant instanceof Call call
            && call.function().equals("timezone")
            && Monotonicity.findVariableIndex(call) == 1
            && Monotonicity.findZone(call).isUtc()
        ? call.arguments().get(1)
        : instant;
  }
}
