package dev.skipline.cluster.write;

import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides the rows of one BUILD request into days, time buckets and chunks. A bucket is an hour, or
 * as many consecutive hours of a day as it takes to fill a chunk reasonably. A large hour is four
 * buckets, so that a time range inside it skips; see journal/access-paths.md.
 *
 * @param bucketByRow the leading sort key: buckets are numbered in time order
 */
record TimeBuckets(LongVector bucketByRow, List<Day> days) {
  private static final int MAX_CHUNK_ROWS = 1 << 16;
  private static final int MIN_BUCKET_ROWS = MAX_CHUNK_ROWS / 2;

  /** Splitting costs a key range a page per quarter, which only a large hour repays. */
  private static final int MIN_SPLIT_HOUR_ROWS = 1 << 24;

  private static final int QUARTERS_PER_SLOT = 4;
  private static final long MICROS_PER_QUARTER = TimeUnit.HOURS.toMicros(1) / QUARTERS_PER_SLOT;

  /** The rows {@code [firstRow, endRow)} of the sorted order, which form one segment. */
  record Day(int day, int firstRow, int endRow, int[] chunkRowCounts) {}

  /**
   * Assigns the buckets, overwriting {@code slots}.
   *
   * @param partSegmentCount the number of segments, of about this size, in the rows' part
   * @param timestamps supplies each row's time in microseconds; null if hours must not be split
   */
  static TimeBuckets assign(
      LongVector slots, int partSegmentCount, @Nullable Supplier<long[]> timestamps) {
    long[] values = slots.values();
    Long2IntOpenHashMap rowCounts = new Long2IntOpenHashMap();
    for (int start = 0; start < slots.size(); ) {
      int end = findRunEnd(slots, start);
      rowCounts.addTo(values[start], end - start);
      start = end;
    }
    if (timestamps != null
        && (long) slots.size() * partSegmentCount >= MIN_SPLIT_HOUR_ROWS
        && slots.size() >= QUARTERS_PER_SLOT * MIN_BUCKET_ROWS
        && rowCounts.size() == 1
        && TimeSlots.toDay(values[0]) != Part.NO_DAY) {
      return splitHour(slots, timestamps.get());
    }
    Map<Integer, List<Long>> slotsByDay =
        rowCounts
            .keySet()
            .longStream()
            .sorted()
            .boxed()
            .collect(Collectors.groupingBy(TimeSlots::toDay, TreeMap::new, Collectors.toList()));
    Long2IntOpenHashMap bucketsBySlot = new Long2IntOpenHashMap();
    List<Day> days = new ArrayList<>();
    int bucket = 0;
    int firstRow = 0;
    for (Map.Entry<Integer, List<Long>> day : slotsByDay.entrySet()) {
      int dayRowCount = day.getValue().stream().mapToInt(slot -> rowCounts.get((long) slot)).sum();
      IntArrayList chunkRowCounts = new IntArrayList();
      int remainingCount = dayRowCount;
      int bucketRowCount = 0;
      for (long slot : day.getValue()) {
        bucketsBySlot.put(slot, bucket);
        bucketRowCount += rowCounts.get(slot);
        remainingCount -= rowCounts.get(slot);
        if (remainingCount == 0
            || (bucketRowCount >= MIN_BUCKET_ROWS && remainingCount >= MIN_BUCKET_ROWS / 2)) {
          addChunks(bucketRowCount, chunkRowCounts);
          bucketRowCount = 0;
          bucket++;
        }
      }
      days.add(
          new Day(day.getKey(), firstRow, firstRow + dayRowCount, chunkRowCounts.toIntArray()));
      firstRow += dayRowCount;
    }
    for (int start = 0; start < slots.size(); ) {
      int end = findRunEnd(slots, start);
      Arrays.fill(values, start, end, bucketsBySlot.get(values[start]));
      start = end;
    }
    return new TimeBuckets(slots, days);
  }

  /** Assigns a bucket per quarter to rows that all have the same slot. */
  private static TimeBuckets splitHour(LongVector slots, long[] timestamps) {
    long[] values = slots.values();
    int day = TimeSlots.toDay(values[0]);
    int[] rowCounts = new int[QUARTERS_PER_SLOT];
    for (int row = 0; row < slots.size(); row++) {
      int quarter =
          Math.floorMod(Math.floorDiv(timestamps[row], MICROS_PER_QUARTER), QUARTERS_PER_SLOT);
      values[row] = quarter;
      rowCounts[quarter]++;
    }
    IntArrayList chunkRowCounts = new IntArrayList();
    for (int rowCount : rowCounts) {
      addChunks(rowCount, chunkRowCounts);
    }
    return new TimeBuckets(
        slots, List.of(new Day(day, 0, slots.size(), chunkRowCounts.toIntArray())));
  }

  private static int findRunEnd(LongVector slots, int start) {
    int end = start + 1;
    while (end < slots.size() && slots.values()[end] == slots.values()[start]) {
      end++;
    }
    return end;
  }

  private static void addChunks(int rowCount, IntArrayList chunkRowCounts) {
    int chunkCount = Math.ceilDiv(rowCount, MAX_CHUNK_ROWS);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      chunkRowCounts.add((rowCount + chunk) / chunkCount);
    }
  }
}
