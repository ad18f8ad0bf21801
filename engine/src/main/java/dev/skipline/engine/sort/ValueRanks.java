package dev.skipline.engine.sort;

import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/** Replaces TEXT and OBJECT values by longs in the same order. NULL rows get an arbitrary rank. */
final class ValueRanks {
  private static final List<SortKey> ASCENDING = List.of(new SortKey(0, false, false));
  private static final int DIGIT_BYTES = 7;

  /** Positions {@code [from, to)} of the sorted rows, whose first {@code depth} bytes are equal. */
  private record Run(int from, int to, int depth) {}

  private ValueRanks() {}

  /** Sorts most significant digit first, with seven bytes and a length as one digit. */
  static long[] rankText(TextVector text) {
    int[] rows = Vectors.createSequence(0, text.size());
    long[] ranks = new long[text.size()];
    Deque<Run> runs = new ArrayDeque<>();
    runs.push(new Run(0, rows.length, 0));
    while (!runs.isEmpty()) {
      Run run = runs.pop();
      int[] runRows = Arrays.copyOfRange(rows, run.from, run.to);
      long[] digits = new long[runRows.length];
      for (int i = 0; i < digits.length; i++) {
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
        if (end - start > 1 && (digit & 0xff) > DIGIT_BYTES) {
          runs.push(new Run(run.from + start, run.from + end, run.depth + DIGIT_BYTES));
        }
      }
    }
    return ranks;
  }

  private static long readDigit(TextVector text, int row, int depth) {
    int start = text.starts()[row] + depth;
    int length = Math.min(text.ends()[row] - start, DIGIT_BYTES + 1);
    long digit = length;
    for (int i = 0; i < Math.min(length, DIGIT_BYTES); i++) {
      digit |= (text.bytes()[start + i] & 0xffL) << (56 - 8 * i);
    }
    return digit ^ Long.MIN_VALUE;
  }

  static long[] rankObjects(ObjectVector objects) {
    int[] rows = IntStream.range(0, objects.size()).filter(row -> !objects.isNull(row)).toArray();
    IntArrays.mergeSort(
        rows, (left, right) -> ValueOrder.compareRows(objects, left, objects, right));
    long[] ranks = new long[objects.size()];
    for (int i = 1; i < rows.length; i++) {
      boolean isTie = ValueOrder.compareRows(objects, rows[i - 1], objects, rows[i]) == 0;
      ranks[rows[i]] = isTie ? ranks[rows[i - 1]] : i;
    }
    return ranks;
  }
}
