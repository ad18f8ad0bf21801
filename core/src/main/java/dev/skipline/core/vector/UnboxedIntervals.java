package dev.skipline.core.vector;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;

import dev.skipline.core.type.Interval;
import org.jspecify.annotations.Nullable;

/**
 * Intervals without months, as their lengths.
 *
 * @param hasDays whether whole days are in the day field, as in a difference of timestamps
 */
public record UnboxedIntervals(long[] micros, boolean hasDays) implements UnboxedValues {
  /** Returns the intervals of {@code vector} if it has them in this form. */
  public static @Nullable UnboxedIntervals find(Vector vector) {
    return vector instanceof ObjectVector objects
            && objects.unboxed() instanceof UnboxedIntervals intervals
        ? intervals
        : null;
  }

  /** Returns one row, or null if {@code value} has no such form. */
  static @Nullable UnboxedIntervals unboxValue(Interval value) {
    UnboxedIntervals row =
        new UnboxedIntervals(
            new long[] {value.days() * MICROS_PER_DAY + value.microseconds()}, value.days() != 0);
    return row.boxValue(0).equals(value) ? row : null;
  }

  @Override
  public Interval boxValue(int row) {
    return hasDays
        ? new Interval(0, (int) (micros[row] / MICROS_PER_DAY), micros[row] % MICROS_PER_DAY)
        : new Interval(0, 0, micros[row]);
  }

  @Override
  public UnboxedIntervals selectRows(int[] rows, int count) {
    return new UnboxedIntervals(LongVector.of(micros).selectRows(rows, count).values(), hasDays);
  }
}
