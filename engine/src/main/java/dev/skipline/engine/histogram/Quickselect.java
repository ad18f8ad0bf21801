package dev.skipline.engine.histogram;

import java.util.Arrays;

/** Selection by partitions that do not branch on the values. */
final class Quickselect {
  private static final int MAX_SORTED_LENGTH = 8;

  /** After this many partitions, a range is sorted, which bounds the time for any input. */
  private static final int MAX_DEPTH = 32;

  private Quickselect() {}

  /**
   * Reorders {@code values} so that the element at each of the ascending {@code ranks} has that
   * rank.
   */
  static void selectRanks(long[] values, long[] ranks) {
    selectRanks(values, 0, values.length, ranks, 0, ranks.length, 0);
  }

  private static void selectRanks(
      long[] values, int from, int to, long[] ranks, int firstRank, int endRank, int depth) {
    if (firstRank == endRank) {
      return;
    }
    if (to - from <= MAX_SORTED_LENGTH || depth == MAX_DEPTH) {
      Arrays.sort(values, from, to);
      return;
    }
    long first = values[from];
    long middle = values[(from + to) >>> 1];
    long pivot =
        Math.max(Math.min(first, middle), Math.min(Math.max(first, middle), values[to - 1]));
    int lessEnd = moveLessToFront(values, from, to, pivot);
    // If the pivot is the least value, its duplicates are moved instead, and they are in place.
    int restStart =
        lessEnd > from
            ? lessEnd
            : pivot == Long.MAX_VALUE ? to : moveLessToFront(values, from, to, pivot + 1);
    int lessRankEnd = firstRank;
    while (lessRankEnd < endRank && ranks[lessRankEnd] < lessEnd) {
      lessRankEnd++;
    }
    int restRank = lessRankEnd;
    while (restRank < endRank && ranks[restRank] < restStart) {
      restRank++;
    }
    selectRanks(values, from, lessEnd, ranks, firstRank, lessRankEnd, depth + 1);
    selectRanks(values, restStart, to, ranks, restRank, endRank, depth + 1);
  }

  private static int moveLessToFront(long[] values, int from, int to, long bound) {
    int end = from;
    for (int index = from; index < to; index++) {
      long value = values[index];
      values[index] = values[end];
      values[end] = value;
      long difference = value - bound;
      end += (int) ((difference ^ ((value ^ bound) & (difference ^ value))) >>> 63);
    }
    return end;
  }
}
