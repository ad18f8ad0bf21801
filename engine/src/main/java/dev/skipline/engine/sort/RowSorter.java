package dev.skipline.engine.sort;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;

/**
 * A stable radix sort. Each key becomes an unsigned field as narrow as its range of values; fields
 * are packed above the row index into 64-bit words, which are sorted least significant first. Words
 * that exceed the CPU cache are first partitioned by their leading bits.
 */
public final class RowSorter {
  /** The approximate working memory per row. */
  public static final int BYTES_PER_ROW = 28;

  private static final int MIN_RADIX_ROWS = 32;
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MIN_DIGIT_BITS = 4;

  /** This many words and their buffer fit a CPU cache of 1 MiB. */
  private static final int MAX_CACHED_ROWS = 1 << 16;

  /** Outside the cache, a pass that writes more than 32 streams takes up to four times as long. */
  private static final int PARTITION_BITS = 5;

  private final int rowCount;
  private final int indexBits;
  private final long[] words;
  private final long[] buffer;
  private int usedBits;

  private RowSorter(int rowCount) {
    this.rowCount = rowCount;
    indexBits = 32 - Integer.numberOfLeadingZeros(rowCount - 1);
    usedBits = indexBits;
    words = new long[rowCount];
    buffer = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      words[row] = row;
    }
  }

  /** Returns the row indexes of {@code batch} in {@code order}; equal rows keep their order. */
  public static int[] sortRows(Batch batch, List<SortKey> order) {
    if (batch.rowCount() < MIN_RADIX_ROWS) {
      int[] rows = Vectors.createSequence(0, batch.rowCount());
      IntArrays.mergeSort(
          rows, (left, right) -> RowComparator.compareRows(batch, left, batch, right, order));
      return rows;
    }
    RowSorter sorter = new RowSorter(batch.rowCount());
    for (SortKey key : order.reversed()) {
      Cancellation.checkCurrent();
      sorter.addKey(batch.getColumn(key.column()), key);
    }
    sorter.sortWords();
    int[] rows = new int[batch.rowCount()];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = (int) sorter.words[i];
    }
    return rows;
  }

  private void addKey(Vector column, SortKey key) {
    long[] values =
        switch (column) {
          case LongVector _, DoubleVector _ -> Vectors.toSortKeys(column);
          case TextVector text -> ValueRanks.rankText(text);
          case ObjectVector objects -> ValueRanks.rankObjects(objects);
        };
    boolean[] nulls = column.nulls();
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = 0; row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
    int bitCount = min >= max ? 0 : 64 - Long.numberOfLeadingZeros(max - min);
    long indexMask = (1L << indexBits) - 1;
    boolean descending = key.descending();
    int firstBit = 0;
    while (firstBit < bitCount) {
      int fieldBits = Math.min(bitCount - firstBit, 64 - usedBits);
      for (int i = 0; i < rowCount; i++) {
        int row = (int) (words[i] & indexMask);
        if (nulls == null || !nulls[row]) {
          long field = descending ? max - values[row] : values[row] - min;
          words[i] |= (field >>> firstBit) << usedBits;
        }
      }
      firstBit += fieldBits;
      consumeBits(fieldBits);
    }
    if (nulls != null) {
      for (int i = 0; i < rowCount; i++) {
        words[i] |= (nulls[(int) (words[i] & indexMask)] == key.nullsFirst() ? 0L : 1L) << usedBits;
      }
      consumeBits(1);
    }
  }

  private void consumeBits(int bitCount) {
    usedBits += bitCount;
    if (usedBits == 64) {
      sortWords();
    }
  }

  /** Sorts by the packed fields, then removes them from the words. */
  private void sortWords() {
    if (!areWordsSorted()) {
      sortRange(words, buffer, 0, rowCount, usedBits);
    }
    long indexMask = (1L << indexBits) - 1;
    for (int i = 0; i < rowCount; i++) {
      words[i] &= indexMask;
    }
    usedBits = indexBits;
  }

  /** Sorts {@code source[from..to)} by the fields below {@code endBit}, into {@link #words}. */
  @SuppressWarnings("ReferenceEquality")
  private void sortRange(long[] source, long[] target, int from, int to, int endBit) {
    int bitCount = endBit - indexBits;
    if (to - from > MAX_CACHED_ROWS && bitCount > PARTITION_BITS) {
      int shift = endBit - PARTITION_BITS;
      int start = from;
      for (int end : sortByDigit(source, target, from, to, shift, PARTITION_BITS)) {
        sortRange(target, source, start, end, shift);
        start = end;
      }
      return;
    }
    int rowBits = Integer.SIZE - Integer.numberOfLeadingZeros(to - from);
    int passCount = Math.ceilDiv(bitCount, Math.clamp(rowBits, MIN_DIGIT_BITS, MAX_DIGIT_BITS));
    int digitBits = Math.ceilDiv(bitCount, passCount);
    long[] sorted = source;
    long[] spare = target;
    for (int shift = indexBits; shift < endBit && to - from > 1; shift += digitBits) {
      sortByDigit(sorted, spare, from, to, shift, digitBits);
      long[] previous = sorted;
      sorted = spare;
      spare = previous;
    }
    if (sorted != words) {
      System.arraycopy(sorted, from, words, from, to - from);
    }
  }

  private boolean areWordsSorted() {
    for (int i = 1; i < rowCount; i++) {
      if (Long.compareUnsigned(words[i - 1] >>> indexBits, words[i] >>> indexBits) > 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the end in {@code target} of each digit's words. */
  private static int[] sortByDigit(
      long[] source, long[] target, int from, int to, int shift, int digitBits) {
    Cancellation.checkCurrent();
    int[] offsets = new int[1 << digitBits];
    int mask = offsets.length - 1;
    for (int i = from; i < to; i++) {
      offsets[(int) (source[i] >>> shift) & mask]++;
    }
    // The words before from count as the first digit's.
    offsets[0] += from;
    Vectors.convertCountsToOffsets(offsets);
    offsets[0] = from;
    for (int i = from; i < to; i++) {
      long word = source[i];
      target[offsets[(int) (word >>> shift) & mask]++] = word;
    }
    return offsets;
  }
}
