package dev.skipline.engine.sort;

import org.jspecify.annotations.Nullable;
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
 * are packed above the row index into 64-bit words, which are sorted least significant first.
 */
public final class RowSorter {
  /** The approximate working memory per row. */
  public static final int BYTES_PER_ROW = 28;

  private static final int MIN_RADIX_ROWS = 32;
  private static final int MAX_DIGIT_BITS = 12;

  private final int rowCount;
  private final int indexBits;
  private long[] words;
  private long[] buffer;
  private int usedBits;

  /** Whether the word at each index is still that row's. */
  private boolean isInRowOrder = true;

  /** The extremes of a key's values, and the bits that are set or clear in any of them. */
  private record KeyRange(long min, long max, long setBits, long clearBits) {
    static KeyRange of(long[] values, boolean @Nullable [] nulls, int count) {
      long min = Long.MAX_VALUE;
      long max = Long.MIN_VALUE;
      long setBits = 0;
      long clearBits = 0;
      for (int row = 0; row < count; row++) {
        if (nulls == null || !nulls[row]) {
          min = Math.min(min, values[row]);
          max = Math.max(max, values[row]);
          setBits |= values[row];
          clearBits |= ~values[row];
        }
      }
      return new KeyRange(min, max, setBits, clearBits);
    }
  }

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
    KeyRange range = KeyRange.of(values, nulls, rowCount);
    // Complements reverse the order.
    long complementMask = key.descending() ? -1 : 0;
    long base = key.descending() ? ~range.max : range.min;
    int endBit = range.min >= range.max ? 0 : 64 - Long.numberOfLeadingZeros(range.max - range.min);
    long indexMask = (1L << indexBits) - 1;
    int firstBit = Long.numberOfTrailingZeros(range.setBits & range.clearBits);
    while (firstBit < endBit) {
      int fieldBits = Math.min(endBit - firstBit, 64 - usedBits);
      if (isInRowOrder && nulls == null) {
        addFields(values, complementMask, base, firstBit, usedBits, words);
      } else {
        for (int i = 0; i < rowCount; i++) {
          int row = (int) (words[i] & indexMask);
          if (nulls == null || !nulls[row]) {
            words[i] |= (((values[row] ^ complementMask) - base) >>> firstBit) << usedBits;
          }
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

  /** A loop of its own, so that the JIT compiler vectorizes it. */
  private static void addFields(
      long[] values, long complementMask, long base, int firstBit, int shift, long[] words) {
    for (int row = 0; row < words.length; row++) {
      words[row] |= (((values[row] ^ complementMask) - base) >>> firstBit) << shift;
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
      isInRowOrder = false;
      int passCount = Math.ceilDiv(usedBits - indexBits, Math.min(MAX_DIGIT_BITS, indexBits));
      int digitBits = Math.ceilDiv(usedBits - indexBits, passCount);
      int[] counts = countDigits(words, indexBits, digitBits);
      for (int shift = indexBits; shift < usedBits; shift += digitBits) {
        counts = sortByDigit(words, buffer, shift, digitBits, counts);
        long[] sorted = buffer;
        buffer = words;
        words = sorted;
      }
    }
    long indexMask = (1L << indexBits) - 1;
    for (int i = 0; i < rowCount; i++) {
      words[i] &= indexMask;
    }
    usedBits = indexBits;
  }

  private boolean areWordsSorted() {
    for (int i = 1; i < rowCount; i++) {
      if (Long.compareUnsigned(words[i - 1] >>> indexBits, words[i] >>> indexBits) > 0) {
        return false;
      }
    }
    return true;
  }

  private static int[] countDigits(long[] words, int shift, int digitBits) {
    int[] counts = new int[1 << digitBits];
    for (long word : words) {
      counts[(int) (word >>> shift) & (counts.length - 1)]++;
    }
    return counts;
  }

  /** Sorts by the digit that has {@code counts}, and returns the counts of the next digit. */
  private static int[] sortByDigit(
      long[] source, long[] target, int shift, int digitBits, int[] counts) {
    Vectors.convertCountsToOffsets(counts);
    int[] nextCounts = new int[counts.length];
    for (long word : source) {
      long digits = word >>> shift;
      target[counts[(int) digits & (counts.length - 1)]++] = word;
      nextCounts[(int) (digits >>> digitBits) & (nextCounts.length - 1)]++;
    }
    return nextCounts;
  }
}
