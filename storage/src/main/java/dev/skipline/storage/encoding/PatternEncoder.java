package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.TextPattern.MAX_LENGTH;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Derives the {@link TextPattern} of a vector and converts its strings to words. Reusable. */
final class PatternEncoder {
  private static final int BYTE_VALUES = 256;

  /** The cost of a group's table lookup is a third of a bit. */
  private static final int COST_PER_BIT = 3;

  private final boolean[] isUsed = new boolean[MAX_LENGTH * BYTE_VALUES];

  /** What each byte value at each position adds to its word. */
  private long[] addends = {};

  /**
   * Returns the pattern of the strings of {@code text}, or null if they are all empty or one is too
   * long or has a zero byte.
   */
  @Nullable TextPattern findPattern(TextVector text) {
    Arrays.fill(isUsed, false);
    byte[] bytes = text.bytes();
    int minLength = MAX_LENGTH;
    int maxLength = 0;
    for (int row = 0; row < text.size(); row++) {
      int start = text.starts()[row];
      int length = text.getLength(row);
      if (length > MAX_LENGTH) {
        return null;
      }
      minLength = Math.min(minLength, length);
      maxLength = Math.max(maxLength, length);
      for (int position = 0; position < length; position++) {
        isUsed[position * BYTE_VALUES + (bytes[start + position] & 0xFF)] = true;
      }
    }
    byte[][] alphabets = new byte[maxLength][];
    byte[] alphabet = new byte[BYTE_VALUES];
    for (int position = 0; position < maxLength; position++) {
      int size = 0;
      if (position >= minLength) {
        alphabet[size++] = 0;
      }
      for (int symbol = 1; symbol < BYTE_VALUES; symbol++) {
        if (isUsed[position * BYTE_VALUES + symbol]) {
          alphabet[size++] = (byte) symbol;
        }
      }
      if (isUsed[position * BYTE_VALUES] || size == BYTE_VALUES) {
        return null;
      }
      alphabets[position] = Arrays.copyOf(alphabet, size);
    }
    return maxLength == 0
        ? null
        : serializePattern(minLength, alphabets, chooseGroupBounds(alphabets));
  }

  /** Writes word number {@code word} of each string of {@code text} to {@code output}. */
  void encodeWords(TextPattern pattern, int word, TextVector text, long[] output) {
    addends = LongArrays.ensureCapacity(addends, pattern.getMaxLength() * BYTE_VALUES);
    long[] table = addends;
    int from = MAX_LENGTH;
    int to = 0;
    for (int group = 0; group < pattern.getGroupCount(); group++) {
      for (int position = pattern.getStart(group);
          pattern.getWord(group) == word && position < pattern.getEnd(group);
          position++) {
        long weight = pattern.getWeight(group, position);
        for (int rank = 0; rank < pattern.getRadix(position); rank++) {
          table[position * BYTE_VALUES + pattern.getSymbol(position, rank)] = rank * weight;
        }
        if (pattern.getRadix(position) > 1) {
          from = Math.min(from, position);
          to = position + 1;
        }
      }
    }
    byte[] bytes = text.bytes();
    for (int row = 0; row < text.size(); row++) {
      int start = text.starts()[row];
      int end = Math.min(to, text.getLength(row));
      long sum = 0;
      for (int position = from; position < end; position++) {
        sum += table[position * BYTE_VALUES + (bytes[start + position] & 0xFF)];
      }
      output[row] = sum;
    }
  }

  /** Returns the start of each group of the cheapest grouping, and the end of the last. */
  private static int[] chooseGroupBounds(byte[][] alphabets) {
    int length = alphabets.length;
    int[] suffixCosts = new int[length + 1];
    int[] groupEnds = new int[length];
    for (int start = length - 1; start >= 0; start--) {
      suffixCosts[start] = Integer.MAX_VALUE;
      for (int end = start + 1; end <= Math.min(length, start + Long.BYTES); end++) {
        int width = computeWidth(alphabets, start, end);
        if (width > TextPattern.MAX_GROUP_BITS) {
          break;
        }
        int cost = COST_PER_BIT * width + 1 + suffixCosts[end];
        if (cost <= suffixCosts[start]) {
          suffixCosts[start] = cost;
          groupEnds[start] = end;
        }
      }
    }
    IntArrayList bounds = IntArrayList.of(0);
    for (int start = 0; start < length; start = groupEnds[start]) {
      bounds.add(groupEnds[start]);
    }
    return bounds.toIntArray();
  }

  private static int computeWidth(byte[][] alphabets, int start, int end) {
    long combinations = 1;
    for (int position = start; position < end; position++) {
      combinations *= alphabets[position].length;
    }
    return BitPacker.getWidth(combinations - 1);
  }

  private static TextPattern serializePattern(
      int minLength, byte[][] alphabets, int[] groupBounds) {
    int groupCount = groupBounds.length - 1;
    int[] widths = new int[groupCount];
    Arrays.setAll(
        widths, group -> computeWidth(alphabets, groupBounds[group], groupBounds[group + 1]));
    ByteSink sink = new ByteSink();
    sink.writeByte(minLength);
    sink.writeByte(alphabets.length);
    sink.writeByte(groupCount);
    int group = 0;
    for (int word = 0; group < groupCount; word++) {
      int endGroup = group;
      int shift = 0;
      while (endGroup < groupCount && shift + widths[endGroup] <= TextPattern.MAX_WORD_BITS) {
        shift += widths[endGroup++];
      }
      for (; group < endGroup; group++) {
        shift -= widths[group];
        sink.writeByte(groupBounds[group + 1]);
        sink.writeByte(word);
        sink.writeByte(shift);
        sink.writeByte(widths[group]);
      }
    }
    int alphabetsOffset = sink.size() + alphabets.length * TextPattern.POSITION_BYTES;
    ByteSink distinctAlphabets = new ByteSink();
    Map<ByteBuffer, Integer> offsets = new HashMap<>();
    for (byte[] alphabet : alphabets) {
      int offset = alphabetsOffset + distinctAlphabets.size();
      Integer earlierOffset = offsets.putIfAbsent(ByteBuffer.wrap(alphabet), offset);
      if (earlierOffset == null) {
        distinctAlphabets.writeBytes(alphabet, 0, alphabet.length);
      }
      sink.writeShort(earlierOffset == null ? offset : earlierOffset);
      sink.writeByte(alphabet.length);
    }
    sink.writeBytes(distinctAlphabets);
    return new TextPattern(sink.toByteArray());
  }
}
