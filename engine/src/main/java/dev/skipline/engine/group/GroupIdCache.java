package dev.skipline.engine.group;

import com.google.common.math.LongMath;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.vector.LongBounds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The group IDs of keys whose columns have narrow ranges, in an array that the values index. It
 * saves hashing computed keys such as {@code a % 100} or {@code a < b}. The ranges adapt to the
 * data.
 */
final class GroupIdCache {
  private static final int MIN_BATCH_ROWS = 512;
  private static final int MAX_SLOT_COUNT = 1 << 17;

  /** After keys that span too much, this many batches are not examined. */
  private static final int SKIPPED_BATCH_COUNT = 32;

  private final MemoryReservation memory;

  /**
   * Column {@code i} has the slots {@code firsts[i]} to {@code lasts[i]}, and then one for NULL.
   */
  private final long[] firsts;

  private final long[] lasts;

  /** The group ID plus one, or 0. */
  private int[] entries = {};

  private int[] slots = {};
  private boolean isValid;
  private long totalRowCount;
  private int remainingSkips;

  GroupIdCache(int columnCount, MemoryReservation memory) {
    this.memory = memory;
    firsts = new long[columnCount];
    lasts = new long[columnCount];
  }

  void clearGroups() {
    isValid = false;
    totalRowCount = 0;
  }

  /**
   * Writes the known IDs and -1 for the others, and returns the rows of the latter. Returns null if
   * the cache does not serve these rows.
   */
  int @Nullable [] findGroups(LongVector[] values, int rowCount, int[] groupIds) {
    totalRowCount += rowCount;
    if (rowCount < MIN_BATCH_ROWS || remainingSkips-- > 0 || !coverValues(values, rowCount)) {
      return null;
    }
    slots = memory.growArray(slots, rowCount);
    Arrays.fill(slots, 0, rowCount, 0);
    for (int column = 0; column < values.length; column++) {
      appendDigits(
          values[column].values(),
          values[column].nulls(),
          firsts[column],
          (int) (lasts[column] - firsts[column]) + 1,
          rowCount);
    }
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = entries[slots[row]] - 1;
      signs |= groupIds[row];
    }
    int[] missingRows = new int[signs < 0 ? rowCount : 0];
    int missingCount = 0;
    for (int row = 0; row < missingRows.length; row++) {
      missingRows[missingCount] = row;
      missingCount += groupIds[row] >>> 31;
    }
    return Arrays.copyOf(missingRows, missingCount);
  }

  /** Records the ID of a row that the last {@link #findGroups} returned. */
  void addGroup(int row, int groupId) {
    entries[slots[row]] = groupId + 1;
  }

  private void appendDigits(
      long[] values, boolean @Nullable [] nulls, long first, int nullDigit, int rowCount) {
    int[] numbers = slots;
    for (int row = 0; nulls == null && row < rowCount; row++) {
      numbers[row] = numbers[row] * (nullDigit + 1) + (int) (values[row] - first);
    }
    for (int row = 0; nulls != null && row < rowCount; row++) {
      int digit = (int) (values[row] - first);
      numbers[row] =
          numbers[row] * (nullDigit + 1) + digit + (nullDigit - digit) * (nulls[row] ? 1 : 0);
    }
  }

  /** Extends the ranges to the values, and returns whether they are still narrow enough. */
  private boolean coverValues(LongVector[] values, int rowCount) {
    remainingSkips = 0;
    boolean wasValid = isValid;
    double slotCount = 1;
    for (int column = 0; column < values.length; column++) {
      LongBounds bounds = LongBounds.of(values[column].values(), rowCount);
      long min = bounds.min();
      long max = bounds.max();
      if (!wasValid || min < firsts[column] || max > lasts[column]) {
        isValid = false;
        // A range that is exceeded grows by a quarter more, so that it settles.
        long margin = wasValid ? (lasts[column] - firsts[column]) / 4 : 0;
        firsts[column] =
            wasValid && min >= firsts[column]
                ? firsts[column]
                : LongMath.saturatedSubtract(min, margin);
        lasts[column] =
            wasValid && max <= lasts[column] ? lasts[column] : LongMath.saturatedAdd(max, margin);
      }
      slotCount *= LongMath.saturatedSubtract(lasts[column], firsts[column]) + 2.0;
    }
    if (slotCount > MAX_SLOT_COUNT) {
      remainingSkips = SKIPPED_BATCH_COUNT;
    } else if (!isValid && slotCount <= totalRowCount) {
      entries = memory.growArray(entries, (int) slotCount);
      Arrays.fill(entries, 0, (int) slotCount, 0);
      isValid = true;
    }
    return isValid;
  }
}
