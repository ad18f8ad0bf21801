package dev.skipline.engine.group;

import dev.skipline.core.vector.LongVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Packs rows of longs into as few 64-bit words as the bounds of their columns allow. A column has a
 * NULL bit, and a field for the difference of its value from a base, modulo 2^64. Rows are equal
 * exactly if their words are. Word {@code w} of row {@code i} is {@code words[w][i]}.
 */
public final class WordLayout {
  private record Field(int word, int shift, long mask) {}

  private final Field[] fields;
  private final Field[] nullBits;
  private final long[] bases;

  /** Whether a NULL of the column may have been packed. */
  private final boolean[] hasNulls;

  private final int wordCount;

  /**
   * Creates a layout whose fields are centered on {@code bounds}, and share the unused bits.
   *
   * @param reservedBitCount the low bits of the first word that stay zero
   * @param marginBitCount the least number of bits, at least 1, that a field has beyond its bounds
   */
  public WordLayout(ColumnBounds bounds, int reservedBitCount, int marginBitCount) {
    int columnCount = bounds.getColumnCount();
    int[] bitCounts = new int[columnCount];
    int[] fieldWords = new int[columnCount];
    int[] nullWords = new int[columnCount];
    IntArrayList usedBits = IntArrayList.of(reservedBitCount);
    for (int column = 0; column < columnCount; column++) {
      int rangeBitCount = Long.SIZE - Long.numberOfLeadingZeros(bounds.getRange(column));
      bitCounts[column] = Math.min(Long.SIZE, rangeBitCount + marginBitCount);
      fieldWords[column] = allocateBits(usedBits, bitCounts[column]);
    }
    Arrays.setAll(nullWords, _ -> allocateBits(usedBits, 1));
    wordCount = usedBits.size();
    int[] fieldCounts = new int[wordCount];
    for (int word : fieldWords) {
      fieldCounts[word]++;
    }
    fields = new Field[columnCount];
    nullBits = new Field[columnCount];
    bases = new long[columnCount];
    hasNulls = new boolean[columnCount];
    int[] shifts = new int[wordCount];
    shifts[0] = reservedBitCount;
    for (int column = 0; column < columnCount; column++) {
      int word = fieldWords[column];
      int bitCount = bitCounts[column] + (Long.SIZE - usedBits.getInt(word)) / fieldCounts[word];
      fields[column] = new Field(word, shifts[word], -1L >>> -bitCount);
      shifts[word] += bitCount;
      nullBits[column] = new Field(nullWords[column], shifts[nullWords[column]]++, 1);
      bases[column] =
          bounds.getMin(column) - ((fields[column].mask - bounds.getRange(column)) >>> 1);
    }
  }

  /** Returns the first word that has {@code bitCount} unused bits, which it marks as used. */
  private static int allocateBits(IntArrayList usedBits, int bitCount) {
    int word = 0;
    while (usedBits.getInt(word) + bitCount > Long.SIZE) {
      if (++word == usedBits.size()) {
        usedBits.add(0);
      }
    }
    usedBits.set(word, usedBits.getInt(word) + bitCount);
    return word;
  }

  public int getWordCount() {
    return wordCount;
  }

  /**
   * Packs {@code count} rows from row {@code from} on to the start of {@code words}. Returns false
   * if a value exceeds its field, which then holds its low bits.
   */
  public boolean packRows(LongVector[] columns, int from, int count, long[][] words) {
    for (int word = 0; word < wordCount; word++) {
      Arrays.fill(words[word], 0, count, 0);
    }
    long excessBits = 0;
    for (int column = 0; column < columns.length; column++) {
      Field field = fields[column];
      long[] values = columns[column].values();
      boolean[] nulls = columns[column].nulls();
      long union;
      if (nulls == null) {
        union =
            WordKernels.packValues(
                values, from, count, bases[column], field.shift, field.mask, words[field.word]);
      } else {
        hasNulls[column] = true;
        union =
            WordKernels.packValues(
                values,
                nulls,
                from,
                count,
                bases[column],
                field.shift,
                field.mask,
                words[field.word]);
        Field nullBit = nullBits[column];
        WordKernels.packFlags(nulls, from, count, 1L << nullBit.shift, words[nullBit.word]);
      }
      excessBits |= union & ~field.mask;
    }
    return excessBits == 0;
  }

  /** Whether each value of {@code row} fits its field. */
  boolean coversRow(LongVector[] columns, int row) {
    for (int column = 0; column < columns.length; column++) {
      long difference = columns[column].values()[row] - bases[column];
      if ((difference & ~fields[column].mask) != 0 && !columns[column].isNull(row)) {
        return false;
      }
    }
    return true;
  }

  /** Returns one column of the first {@code count} rows, in {@code target}. A NULL row holds 0. */
  public LongVector unpackColumn(int column, long[][] words, int count, long[] target) {
    Field field = fields[column];
    WordKernels.unpackValues(
        words[field.word], count, field.shift, field.mask, bases[column], target);
    if (!hasNulls[column]) {
      return new LongVector(count, target, null);
    }
    long[] nullWords = words[nullBits[column].word];
    int shift = nullBits[column].shift;
    boolean[] nulls = new boolean[count];
    long union = 0;
    for (int i = 0; i < count; i++) {
      long isNull = (nullWords[i] >>> shift) & 1;
      nulls[i] = isNull != 0;
      target[i] &= isNull - 1;
      union |= isNull;
    }
    return new LongVector(count, target, union == 0 ? null : nulls);
  }

  /** Returns the order of a column whose values are expected from {@code min} to {@code max}. */
  KeyOrder createOrder(int column, long min, long max) {
    Field field = fields[column];
    return new KeyOrder(
        field.word,
        field.shift,
        field.mask,
        min - bases[column],
        Long.divideUnsigned(-1, (max - min) | 1));
  }

  /** Returns one value that is not NULL. */
  long unpackValue(int column, long[][] words, int row) {
    Field field = fields[column];
    return ((words[field.word][row] >>> field.shift) & field.mask) + bases[column];
  }
}
