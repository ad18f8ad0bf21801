package dev.skipline.cluster.write;

import dev.skipline.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Divides the rows of one BUILD request into days, time buckets and chunks. A bucket is an hour, or
 * as many consecutive hours of a day as it takes to fill a chunk reasonably.
 *
 * @param bucketByRow the leading sort key: buckets are numbered in time order
 */
record TimeBuckets(LongVector bucketByRow, List<Day> days) {
  private static final int MAX_CHUNK_ROWS = 1 << 16;
  private static final int MIN_BUCKET_ROWS = MAX_CHUNK_ROWS / 2;

  /** The rows {@code [firstRow, endRow)} of the sorted order, which form one segment. */
  record Day(int day, int firstRow, int endRow, int[] chunkRowCounts) {}

  /** Assigns the buckets, overwriting {@code slots}. */
  static TimeBuckets assign(LongVector slots) {
    long[] values = slots.values();
    Long2IntOpenHashMap rowCounts = new Long2IntOpenHashMap();
    for (int start = 0; start < slots.size(); ) {
      int end = findRunEnd(slots, start);
      rowCounts.addTo(values[start], end - start);
      start = end;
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
