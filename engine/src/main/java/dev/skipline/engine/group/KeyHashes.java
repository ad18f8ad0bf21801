package dev.skipline.engine.group;

import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cheap hashes of keys under SQL equality. They are equal on all nodes but never stored, and only
 * their high bits are well mixed.
 */
public final class KeyHashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long TEXT_SALT = 0xD6E8FEB86659FD93L;

  private KeyHashes() {}

  /** Returns the hash of each of the first {@code rowCount} rows of {@code columns}. */
  public static long[] hashRows(List<Vector> columns, int rowCount) {
    long[] hashes = new long[rowCount];
    long[] buffer = new long[rowCount];
    for (Vector column : columns) {
      mixWords(toWords(column, rowCount, buffer), rowCount, hashes);
    }
    return hashes;
  }

  /** Reduces each value to one word. The result is {@code buffer} or the column's own array. */
  public static long[] toWords(Vector column, int rowCount, long[] buffer) {
    if (column instanceof TextVector text) {
      hashTexts(text, rowCount, buffer);
      return ValueHashes.replaceNulls(buffer, text, rowCount, buffer);
    }
    if (column instanceof ObjectVector objects) {
      boolean isUnboxed = UnboxedDecimals.find(objects) != null;
      for (int row = 0; row < rowCount; row++) {
        long key =
            isUnboxed && !objects.isNull(row)
                ? NumericKeys.computeKey(objects, row)
                : NumericKeys.NO_KEY;
        buffer[row] =
            key == NumericKeys.NO_KEY
                ? hashObject(objects.getValue(row))
                : HashCommon.murmurHash3(key);
      }
      return buffer;
    }
    return ValueHashes.toWords(column, rowCount, buffer);
  }

  private static long hashObject(@Nullable Object value) {
    long key =
        value instanceof BigDecimal number ? NumericKeys.computeKey(number) : NumericKeys.NO_KEY;
    return key == NumericKeys.NO_KEY ? ValueHashes.hashObject(value) : HashCommon.murmurHash3(key);
  }

  /** Updates {@code hashes}, which start as zeros, with the words of one more column. */
  public static void mixWords(long[] words, int count, long[] hashes) {
    for (int row = 0; row < count; row++) {
      long product = (hashes[row] + words[row]) * MULTIPLIER;
      hashes[row] = product ^ (product >>> 32);
    }
  }

  static void hashTexts(TextVector text, int rowCount, long[] hashes) {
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
    return foldProduct(
        LittleEndian.getLong(bytes, first) ^ TEXT_SALT, LittleEndian.getLong(bytes, second) ^ seed);
  }

  private static long hashOtherLength(byte[] bytes, int offset, int length) {
    if (length < Long.BYTES) {
      long word = LittleEndian.getPrefix(bytes, offset, offset + length) + ((long) length << 56);
      return foldProduct(foldProduct(word ^ TEXT_SALT, MULTIPLIER), MULTIPLIER);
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
