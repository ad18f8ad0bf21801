package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteSink;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An order-preserving mapping between short strings and integers, for identifiers such as phone
 * numbers and UUIDs. It reads its serialized form in place.
 *
 * <p>Each byte position has a sorted alphabet, in which byte 0 marks positions past the end of a
 * string. Up to eight adjacent positions form a <i>group</i>: a bit field that holds their ranks as
 * one mixed-radix number. Groups fill <i>words</i> of up to 56 bits, first group highest.
 *
 * <pre>
 * minimum length, maximum length, group count       u8 each
 * per group: end position, word, shift, bit width   u8 each
 * per position: alphabet offset (u16), size (u8)
 * alphabets
 * </pre>
 */
public final class TextPattern {
  /** A number for each position and byte; byte 0 stands for a position past the end. */
  public interface Terms {
    long getTerm(int position, int symbol);
  }

  public static final int MAX_LENGTH = 64;
  static final int MAX_GROUP_BITS = 11;
  static final int MAX_WORD_BITS = 56;
  static final int HEADER_BYTES = 3;
  static final int GROUP_BYTES = 4;
  static final int POSITION_BYTES = 3;

  private final byte[] bytes;
  private final int positionsOffset;

  TextPattern(byte[] bytes) {
    this.bytes = bytes;
    positionsOffset = HEADER_BYTES + getGroupCount() * GROUP_BYTES;
  }

  void writePattern(ByteSink sink) {
    sink.writeVarLong(bytes.length);
    sink.writeBytes(bytes, 0, bytes.length);
  }

  int getByteCount() {
    return bytes.length;
  }

  public int getMinLength() {
    return bytes[0] & 0xFF;
  }

  public int getMaxLength() {
    return bytes[1] & 0xFF;
  }

  int getGroupCount() {
    return bytes[2] & 0xFF;
  }

  int getWordCount() {
    return getWord(getGroupCount() - 1) + 1;
  }

  int getStart(int group) {
    return group == 0 ? 0 : getEnd(group - 1);
  }

  int getEnd(int group) {
    return getGroupField(group, 0);
  }

  int getWord(int group) {
    return getGroupField(group, 1);
  }

  int getShift(int group) {
    return getGroupField(group, 2);
  }

  int getWidth(int group) {
    return Math.min(MAX_GROUP_BITS, getGroupField(group, 3));
  }

  int getRadix(int position) {
    return bytes[positionsOffset + position * POSITION_BYTES + 2] & 0xFF;
  }

  /** Returns the byte, from 0 to 255, that has {@code rank} in the alphabet of {@code position}. */
  int getSymbol(int position, int rank) {
    int entry = positionsOffset + position * POSITION_BYTES;
    return bytes[((bytes[entry] & 0xFF) | ((bytes[entry + 1] & 0xFF) << Byte.SIZE)) + rank] & 0xFF;
  }

  /** Returns the ascending alphabet of {@code position}. */
  public IntStream listSymbols(int position) {
    return IntStream.range(0, getRadix(position)).map(rank -> getSymbol(position, rank));
  }

  /** Whether each byte of a string is a character. */
  public boolean isAscii() {
    return IntStream.range(0, getMaxLength())
        .allMatch(position -> getSymbol(position, getRadix(position) - 1) <= Byte.MAX_VALUE);
  }

  /** Returns what one step in the rank at {@code position}, in {@code group}, adds to its word. */
  long getWeight(int group, int position) {
    long weight = 1L << getShift(group);
    for (int later = position + 1; later < getEnd(group); later++) {
      weight *= getRadix(later);
    }
    return weight;
  }

  int countBits() {
    int bitCount = 0;
    for (int group = 0; group < getGroupCount(); group++) {
      bitCount += getWidth(group);
    }
    return bitCount;
  }

  /** Returns the bytes of {@code group} in {@code word}, first byte lowest. */
  long decodeGroup(int group, long word) {
    int field = (int) (word >>> getShift(group)) & ((1 << getWidth(group)) - 1);
    long text = 0;
    for (int position = getEnd(group) - 1, start = getStart(group); position >= start; position--) {
      int radix = getRadix(position);
      int quotient = radix <= 1 ? field : field / radix;
      text = (text << Byte.SIZE) | getSymbol(position, field - quotient * radix);
      field = quotient;
    }
    return text;
  }

  /** Returns the bytes of {@code group} for every value of its bit field. */
  long[] buildGroupTable(int group) {
    int start = getStart(group);
    return buildSumTable(
        group, (position, symbol) -> (long) symbol << (Byte.SIZE * (position - start)));
  }

  /** Returns the sum of the terms of {@code group} for every value of its bit field. */
  long[] buildSumTable(int group, Terms terms) {
    long[] table = new long[1 << getWidth(group)];
    int size = 1;
    for (int position = getEnd(group) - 1; position >= getStart(group); position--) {
      for (int rank = getRadix(position) - 1; rank >= 0; rank--) {
        long term = terms.getTerm(position, getSymbol(position, rank));
        for (int suffix = 0; suffix < size; suffix++) {
          table[rank * size + suffix] = table[suffix] + term;
        }
      }
      size *= getRadix(position);
    }
    return table;
  }

  /**
   * Locates {@code bound} among the first words of strings. With the result {@code 2w}, exactly the
   * strings whose first word is below {@code w} are less than the bound. With {@code 2w + 1}, those
   * whose first word equals {@code w} may be on either side.
   */
  long locateBound(byte[] bound) {
    long word = 0;
    int position = 0;
    boolean hasZeroByte = false;
    for (int group = 0; group < getGroupCount() && getWord(group) == 0; group++) {
      for (; position < getEnd(group); position++) {
        int symbol = position < bound.length ? bound[position] & 0xFF : 0;
        hasZeroByte |= symbol == 0 && position < bound.length;
        int rank = 0;
        while (rank < getRadix(position) && getSymbol(position, rank) < symbol) {
          rank++;
        }
        word += rank * getWeight(group, position);
        if (rank == getRadix(position) || getSymbol(position, rank) != symbol) {
          return 2 * word;
        }
      }
    }
    if (hasZeroByte) {
      // A string with this first word ends where the bound has its zero byte.
      return 2 * word + 2;
    }
    if (bound.length <= position) {
      return 2 * word;
    }
    return 2 * word + (position == getMaxLength() ? 2 : 1);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TextPattern pattern && Arrays.equals(bytes, pattern.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  private int getGroupField(int group, int field) {
    return bytes[HEADER_BYTES + group * GROUP_BYTES + field] & 0xFF;
  }
}
