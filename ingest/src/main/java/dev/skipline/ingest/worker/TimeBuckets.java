package dev.skipline.ingest.worker;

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
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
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

  /** Stray rows are divided at their widest gaps, so that a time range inside one skips them. */
  private static final int MAX_GAP_COUNT = 16;

  private static final int QUARTERS_PER_SLOT = 4;
  private static final long MICROS_PER_QUARTER = TimeUnit.HOURS.toMicros(1) / QUARTERS_PER_SLOT;

  /** The rows {@code [firstRow, endRow)} of the sorted order, which form one segment. */
  record Day(int day, int firstRow, int endRow, int[] chunkRowCounts) {
    /**
     * Returns the row counts of the chunks, each divided evenly into some of at most {@code
     * maxRows}.
     */
    int[] divideChunks(int maxRows) {
      IntArrayList counts = new IntArrayList();
      Arrays.stream(chunkRowCounts).forEach(rowCount -> addChunks(rowCount, maxRows, counts));
      return counts.toIntArray();
    }

    /**
     * Returns this day with its chunks divided so that only one of a single row exceeds {@code
     * maxBytes}.
     */
    Day limitChunkBytes(IntUnaryOperator rowBytes, long maxBytes) {
      IntArrayList counts = new IntArrayList();
      int row = firstRow;
      for (int rowCount : chunkRowCounts) {
        int start = row;
        long bytes = 0;
        for (int end = row + rowCount; row < end; row++) {
          bytes += rowBytes.applyAsInt(row);
          if (bytes > maxBytes && row > start) {
            counts.add(row - start);
            start = row;
            bytes = rowBytes.applyAsInt(row);
          }
        }
        counts.add(row - start);
      }
      return new Day(day, firstRow, endRow, counts.toIntArray());
    }
  }

  /**
   * Assigns the buckets, overwriting {@code slots}.
   *
   * @param partSegmentCount the number of segments, of about this size, in the rows' part
   * @param timestamps supplies each row's time in microseconds; null if hours must not be split
   */
  static TimeBuckets assign(
      LongVector slots, int partSegmentCount, @Nullable Supplier<long[]> timestamps) {
    Long2IntOpenHashMap rowCounts = countRows(slots);
    if (timestamps != null
        && (long) slots.size() * partSegmentCount >= MIN_SPLIT_HOUR_ROWS
        && slots.size() >= QUARTERS_PER_SLOT * MIN_BUCKET_ROWS
        && rowCounts.size() == 1
        && TimeSlots.toDay(slots.values()[0]) != Part.NO_DAY) {
      return splitHour(slots, timestamps.get());
    }
    return groupSlots(slots, rowCounts, TimeSlots::toDay);
  }

  /** Assigns the buckets of rows that all belong to {@code strayDay}, overwriting {@code slots}. */
  static TimeBuckets assignStray(LongVector slots, int strayDay) {
    return groupSlots(slots, countRows(slots), _ -> strayDay);
  }

  private static Long2IntOpenHashMap countRows(LongVector slots) {
    Long2IntOpenHashMap rowCounts = new Long2IntOpenHashMap();
    for (int start = 0; start < slots.size(); ) {
      int end = findRunEnd(slots, start);
      rowCounts.addTo(slots.values()[start], end - start);
      start = end;
    }
    return rowCounts;
  }

  private static TimeBuckets groupSlots(
      LongVector slots, Long2IntOpenHashMap rowCounts, Function<Long, Integer> findDay) {
    long[] values = slots.values();
    Map<Integer, List<Long>> slotsByDay =
        rowCounts
            .keySet()
            .longStream()
            .sorted()
            .boxed()
            .collect(Collectors.groupingBy(findDay, TreeMap::new, Collectors.toList()));
    Long2IntOpenHashMap bucketsBySlot = new Long2IntOpenHashMap();
    List<Day> days = new ArrayList<>();
    int bucket = 0;
    int firstRow = 0;
    for (Map.Entry<Integer, List<Long>> day : slotsByDay.entrySet()) {
      int dayRowCount = day.getValue().stream().mapToInt(slot -> rowCounts.get((long) slot)).sum();
      IntArrayList chunkRowCounts = new IntArrayList();
      int remainingCount = dayRowCount;
      int bucketRowCount = 0;
      List<Long> daySlots = day.getValue();
      long maxGap =
          Math.max(
              TimeSlots.SLOTS_PER_DAY, (daySlots.getLast() - daySlots.getFirst()) / MAX_GAP_COUNT);
      for (int index = 0; index < daySlots.size(); index++) {
        long slot = daySlots.get(index);
        bucketsBySlot.put(slot, bucket);
        bucketRowCount += rowCounts.get(slot);
        remainingCount -= rowCounts.get(slot);
        if (remainingCount == 0
            || daySlots.get(index + 1) - slot > maxGap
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
    addChunks(rowCount, MAX_CHUNK_ROWS, chunkRowCounts);
  }

  private static void addChunks(int rowCount, int maxRows, IntArrayList chunkRowCounts) {
    int chunkCount = Math.ceilDiv(rowCount, maxRows);
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      chunkRowCounts.add((rowCount + chunk) / chunkCount);
    }
  }
}
