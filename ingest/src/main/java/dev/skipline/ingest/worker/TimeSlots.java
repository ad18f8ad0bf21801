package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.part.Part;
import java.util.Arrays;

/**
 * A slot is an hour of event time, counted from 1970. Runs are sorted by slot first, so that the
 * hours can be assigned to parts after all runs are written. Projections that are sorted across a
 * whole day use the day's first slot for all of its rows.
 */
final class TimeSlots {
  static final int SLOTS_PER_DAY = 24;

  /** The first column of every run. */
  static final Column COLUMN = new Column(Integer.MAX_VALUE, "_slot", DataType.BIGINT);

  private static final long MICROS_PER_SLOT = Timestamps.MICROS_PER_DAY / SLOTS_PER_DAY;

  private TimeSlots() {}

  static int toDay(long slot) {
    return (int) Math.floorDiv(slot, SLOTS_PER_DAY);
  }

  static long getFirstSlot(long day) {
    return day * SLOTS_PER_DAY;
  }

  static LongVector fillDay(int day, int rowCount) {
    long[] slots = new long[rowCount];
    Arrays.fill(slots, getFirstSlot(day));
    return LongVector.of(slots);
  }

  static LongVector computeSlots(LongVector times, DataType type) {
    long[] slots = new long[times.size()];
    boolean isDate = type.kind() == TypeKind.DATE;
    for (int row = 0; row < slots.length; row++) {
      long time = times.values()[row];
      if (times.isNull(row)) {
        slots[row] = getFirstSlot(Part.NO_DAY);
      } else {
        slots[row] = isDate ? getFirstSlot(time) : Math.floorDiv(time, MICROS_PER_SLOT);
      }
    }
    return LongVector.of(slots);
  }

  static LongVector truncateToDays(LongVector slots) {
    long[] truncated = new long[slots.size()];
    Arrays.setAll(truncated, row -> getFirstSlot(toDay(slots.values()[row])));
    return LongVector.of(truncated);
  }
}
