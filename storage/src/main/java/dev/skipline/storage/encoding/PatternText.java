package dev.skipline.storage.encoding;

import static dev.skipline.core.vector.ScratchArrays.takeUninitializedInts;

import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.LittleEndian;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Strings stored as one {@link LongSequence} for each word of a {@link TextPattern}. */
final class PatternText implements TextSequence {
  /** Lookup tables replace division once this many strings have been decoded. */
  private static final int TABLE_THRESHOLD = 96;

  /** The bytes of so many strings stay in the L1 cache during the passes of their groups. */
  private static final int BLOCK_STRINGS = 256;

  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

  private final TextPattern pattern;
  private final LongSequence[] words;
  private long @Nullable [][] groupTables;
  private int decodedCount;

  PatternText(ChecksummedFile file, ByteCursor descriptor, int length, LongSequence firstWord) {
    pattern = new TextPattern(descriptor.readBytes(descriptor.readVarInt()));
    words = new LongSequence[pattern.getWordCount()];
    words[0] = firstWord;
    for (int word = 1; word < words.length; word++) {
      words[word] = LongSequence.open(file, descriptor, length);
    }
  }

  LongSequence getWords(int word) {
    return words[word];
  }

  TextPattern getPattern() {
    return pattern;
  }

  @Override
  public byte[] get(int index) {
    TextVector text = decodeStrings(1, (sequence, output) -> output[0] = sequence.get(index));
    return Arrays.copyOf(text.bytes(), text.getLength(0));
  }

  @Override
  public long estimateBytes(int from, int to) {
    return (long) (to - from) * pattern.getMaxLength();
  }

  @Override
  public TextVector readRange(int from, int to) {
    return decodeStrings(to - from, (sequence, output) -> sequence.readLongs(from, to, output, 0));
  }

  @Override
  public TextVector gatherStrings(int[] indexes, int count) {
    return decodeStrings(count, (sequence, output) -> sequence.gatherLongs(indexes, count, output));
  }

  private TextVector decodeStrings(int count, BiConsumer<LongSequence, long[]> wordReader) {
    int groupCount = pattern.getGroupCount();
    decodedCount += count;
    if (groupTables == null && decodedCount >= TABLE_THRESHOLD) {
      groupTables = new long[groupCount][];
      Arrays.setAll(groupTables, pattern::buildGroupTable);
    }
    // Each group stores eight bytes, and the next group overwrites the excess.
    int stride = pattern.getStart(groupCount - 1) + Long.BYTES;
    byte[] bytes = ScratchArrays.takeUninitializedBytes(count * stride + Long.BYTES);
    long[][] values = new long[words.length][];
    for (int word = 0; word < words.length; word++) {
      values[word] =
          word == 0
              ? ReadBuffers.get().getCodes(count)
              : ScratchArrays.takeUninitializedLongs(count);
      wordReader.accept(words[word], values[word]);
    }
    int[] starts = takeUninitializedInts(count);
    int[] ends = takeUninitializedInts(count);
    for (int from = 0; from < count; from += BLOCK_STRINGS) {
      int to = Math.min(count, from + BLOCK_STRINGS);
      for (int group = 0; group < groupCount; group++) {
        decodeGroup(group, values[pattern.getWord(group)], from, to, bytes, stride);
      }
      findRanges(bytes, stride, from, to, starts, ends);
    }
    return new TextVector(count, bytes, starts, ends, null);
  }

  private void decodeGroup(int group, long[] values, int from, int to, byte[] output, int stride) {
    int start = pattern.getStart(group);
    if (groupTables == null) {
      for (int i = from; i < to; i++) {
        LittleEndian.putLong(output, start + i * stride, pattern.decodeGroup(group, values[i]));
      }
      return;
    }
    long[] table = groupTables[group];
    int shift = pattern.getShift(group);
    for (int i = from, offset = start + from * stride; i < to; i++, offset += stride) {
      LittleEndian.putLong(output, offset, table[(int) (values[i] >>> shift) & (table.length - 1)]);
    }
  }

  private void findRanges(byte[] bytes, int stride, int from, int to, int[] starts, int[] ends) {
    int minLength = pattern.getMinLength();
    for (int i = from; i < to; i++) {
      starts[i] = i * stride;
      ends[i] = i * stride + minLength;
    }
    for (int position = minLength; position < pattern.getMaxLength(); position += Long.BYTES) {
      int length = Math.min(Long.BYTES, pattern.getMaxLength() - position);
      long highBits = ~LOW_BITS & BitPacker.getMask(length * Byte.SIZE);
      for (int i = from; i < to; i++) {
        // Counts the bytes that are not 0.
        long word = LittleEndian.getLong(bytes, starts[i] + position);
        ends[i] += Long.bitCount((((word & LOW_BITS) + LOW_BITS) | word) & highBits);
      }
    }
  }

  @Override
  public String toString() {
    return "pattern" + pattern.countBits();
  }
}
