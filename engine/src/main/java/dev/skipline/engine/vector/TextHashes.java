package dev.skipline.engine.vector;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.LittleEndian;

/** Cheap hashes of strings, which are equal on all nodes. */
public final class TextHashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long TEXT_SALT = 0xD6E8FEB86659FD93L;

  private TextHashes() {}

  public static void hashTexts(TextVector text, int rowCount, long[] hashes) {
    byte[] bytes = text.bytes();
    int[] starts = text.starts();
    int[] ends = text.ends();
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = hashBytes(bytes, starts[row], ends[row] - starts[row]);
    }
  }

  /** All bits of this hash are well mixed. Lengths from 8 to 32 take the same branches. */
  public static long hashBytes(byte[] bytes, int offset, int length) {
    return length >= Long.BYTES && length <= 4 * Long.BYTES
        ? hashFourWords(bytes, offset, length - Long.BYTES, length)
        : hashOtherLength(bytes, offset, length);
  }

  /** Hashes four overlapping words, of which the last starts {@code span} bytes after the first. */
  private static long hashFourWords(byte[] bytes, int offset, int span, long seed) {
    int step = Math.min(span, Long.BYTES);
    return hashTwoWords(
        bytes,
        offset + step,
        offset + span - step,
        hashTwoWords(bytes, offset, offset + span, seed * MULTIPLIER));
  }

  private static long hashTwoWords(byte[] bytes, int first, int second, long seed) {
    return mixTwoWords(
        LittleEndian.getLong(bytes, first), LittleEndian.getLong(bytes, second), seed);
  }

  private static long mixTwoWords(long first, long second, long seed) {
    return foldProduct(first ^ TEXT_SALT, second ^ seed);
  }

  /** Hashes a string of 8 to 16 bytes by its first and its last eight, as little-endian words. */
  public static long hashEnds(long head, long tail, int length) {
    return mixTwoWords(tail, head, mixTwoWords(head, tail, length * MULTIPLIER));
  }

  /** Hashes a string of under 8 bytes, as a little-endian word. */
  public static long hashShortText(long characters, int length) {
    long word = characters + ((long) length << 56);
    return foldProduct(foldProduct(word ^ TEXT_SALT, MULTIPLIER), MULTIPLIER);
  }

  private static long hashOtherLength(byte[] bytes, int offset, int length) {
    if (length < Long.BYTES) {
      return hashShortText(LittleEndian.getPrefix(bytes, offset, offset + length), length);
    }
    long hash = length;
    int lastBlock = offset + length - 4 * Long.BYTES;
    for (int block = offset; block < lastBlock; block += 4 * Long.BYTES) {
      hash = hashFourWords(bytes, block, 3 * Long.BYTES, hash);
    }
    return hashFourWords(bytes, lastBlock, 3 * Long.BYTES, hash);
  }

  private static long foldProduct(long left, long right) {
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
