package dev.skipline.engine.sort;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces TEXT and OBJECT values by longs in the same order. NULL rows get an arbitrary rank. */
final class ValueRanks {
  private static final List<SortKey> ASCENDING = List.of(new SortKey(0, false, false));
  private static final int DIGIT_BYTES = 7;

  /** The depth of the first run, whose digit is the prefix key. The next depth is 0. */
  private static final int PREFIX_DEPTH = -DIGIT_BYTES;

  private static final int TEXT_BYTES_PER_ROW = 36;
  private static final int OBJECT_BYTES_PER_ROW = 36;

  /** Positions {@code [from, to)} of the sorted rows, whose first {@code depth} bytes are equal. */
  private record Run(int from, int to, int depth) {}

  private ValueRanks() {}

  /**
   * Sorts most significant digit first. The first digit is a {@link TextPrefixKeys prefix key}, and
   * each further one is seven bytes and a length.
   */
  static long[] rankText(TextVector text) {
    TaskMemory.chargeBuffer((long) TEXT_BYTES_PER_ROW * text.size());
    TextPrefixKeys prefixes = TextPrefixKeys.computeKeys(text);
    if (prefixes.isExact()) {
      return prefixes.keys();
    }
    int[] rows = Vectors.createSequence(0, text.size());
    long[] ranks = new long[text.size()];
    Deque<Run> runs = new ArrayDeque<>();
    runs.push(new Run(0, rows.length, PREFIX_DEPTH));
    while (!runs.isEmpty()) {
      Cancellation.checkCurrent();
      Run run = runs.pop();
      int[] runRows = Arrays.copyOfRange(rows, run.from, run.to);
      boolean isPrefix = run.depth == PREFIX_DEPTH;
      long[] digits = isPrefix ? prefixes.keys() : new long[runRows.length];
      for (int i = 0; !isPrefix && i < digits.length; i++) {
        digits[i] = readDigit(text, runRows[i], run.depth);
      }
      int[] order =
          RowSorter.sortRows(new Batch(digits.length, List.of(LongVector.of(digits))), ASCENDING);
      int end = 0;
      while (end < order.length) {
        int start = end;
        long digit = digits[order[start]];
        for (; end < order.length && digits[order[end]] == digit; end++) {
          rows[run.from + end] = runRows[order[end]];
          ranks[runRows[order[end]]] = (long) run.from + start;
        }
        if (end - start > 1 && (isPrefix || (digit & 0xff) > DIGIT_BYTES)) {
          runs.push(new Run(run.from + start, run.from + end, run.depth + DIGIT_BYTES));
        }
      }
    }
    return ranks;
  }

  private static long readDigit(TextVector text, int row, int depth) {
    int length = Math.min(text.getLength(row) - depth, DIGIT_BYTES + 1);
    return ((TextPrefixKeys.readWord(text, row, depth) & ~0xffL) | length) ^ Long.MIN_VALUE;
  }

  /**
   * Radix-sorts numerics by their nearest doubles, whose order never contradicts theirs, and
   * compares only the values within a run of equal doubles. Other objects form one run.
   */
  static long[] rankObjects(ObjectVector objects) {
    UnboxedDecimals decimals = UnboxedDecimals.find(UnboxedDecimals.unboxValues(objects));
    long[] aligned = decimals == null ? null : decimals.alignScales(objects.size());
    if (aligned != null) {
      return aligned;
    }
    TaskMemory.chargeBuffer((long) OBJECT_BYTES_PER_ROW * objects.size());
    int[] presentRows =
        IntStream.range(0, objects.size()).filter(row -> !objects.isNull(row)).toArray();
    long[] keys = new long[presentRows.length];
    for (int i = 0; i < keys.length; i++) {
      Cancellation.checkCurrent(i);
      keys[i] =
          objects.getValue(presentRows[i]) instanceof BigDecimal number
              ? SortKeys.fromDouble(number.doubleValue())
              : 0;
    }
    int[] order =
        RowSorter.sortRows(new Batch(keys.length, List.of(LongVector.of(keys))), ASCENDING);
    int[] rows = new int[order.length];
    Arrays.setAll(rows, i -> presentRows[order[i]]);
    IntComparator comparator =
        (left, right) -> {
          Cancellation.checkCurrent();
          return ValueOrder.compareRows(objects, left, objects, right);
        };
    long[] ranks = new long[objects.size()];
    int end = 0;
    while (end < rows.length) {
      int start = end;
      while (end < rows.length && keys[order[end]] == keys[order[start]]) {
        end++;
      }
      ranks[rows[start]] = start;
      if (end - start > 1) {
        rankRun(Arrays.copyOfRange(rows, start, end), start, comparator, ranks);
      }
    }
    return ranks;
  }

  private static void rankRun(int[] rows, int firstRank, IntComparator comparator, long[] ranks) {
    IntArrays.mergeSort(rows, comparator);
    ranks[rows[0]] = firstRank;
    for (int i = 1; i < rows.length; i++) {
      boolean isTie = comparator.compare(rows[i - 1], rows[i]) == 0;
      ranks[rows[i]] = isTie ? ranks[rows[i - 1]] : (long) firstRank + i;
    }
  }
}
