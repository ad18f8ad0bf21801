package dev.skipline.engine.group;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hashes under SQL equality: 1.0 and 1.00, or -0.0 and 0.0, hash alike. Stored sketches depend on
 * these values, so they must not change.
 */
public final class ValueHashes {
  private static final Hasher64 HASHER = Hashing.wyhashFinal4();
  private static final long NULL_HASH = 0x2545F4914F6CDD1DL;

  private ValueHashes() {}

  /** Returns a well-mixed hash of each of the first {@code rowCount} rows of {@code columns}. */
  public static long[] hashRows(List<Vector> columns, int rowCount) {
    long[] hashes = new long[rowCount];
    for (Vector column : columns) {
      mixColumn(column, rowCount, hashes);
    }
    return hashes;
  }

  /** Updates {@code hashes}, which start as zeros, with one more column. */
  public static void mixColumn(Vector column, int rowCount, long[] hashes) {
    boolean[] nulls = column.nulls();
    switch (column) {
      case LongVector _, DoubleVector _ ->
          addWords(Vectors.toSortKeys(column), nulls, rowCount, hashes);
      case TextVector text -> {
        for (int row = 0; row < rowCount; row++) {
          hashes[row] += nulls != null && nulls[row] ? NULL_HASH : hashText(text, row);
        }
      }
      case ObjectVector objects -> {
        for (int row = 0; row < rowCount; row++) {
          hashes[row] += hashObject(objects.getValue(row));
        }
      }
    }
    scrambleBits(hashes, rowCount);
  }

  private static void addWords(long[] words, boolean @Nullable [] nulls, int count, long[] hashes) {
    for (int row = 0; row < count; row++) {
      hashes[row] += nulls != null && nulls[row] ? NULL_HASH : words[row];
    }
  }

  private static void scrambleBits(long[] hashes, int count) {
    for (int row = 0; row < count; row++) {
      hashes[row] = HashCommon.murmurHash3(hashes[row] + 0x9E3779B97F4A7C15L);
    }
  }

  public static long hashBytes(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }

  static long hashText(TextVector text, int row) {
    return hashBytes(text.bytes(), text.starts()[row], text.getLength(row));
  }

  static long hashObject(@Nullable Object value) {
    return switch (value) {
      case null -> NULL_HASH;
      case Long number -> number;
      case Double number -> SortKeys.fromDouble(number);
      case BigDecimal number -> HASHER.hashCharsToLong(number.stripTrailingZeros().toString());
      case Interval interval ->
          (30L * interval.months() + interval.days()) * 86_400_000_000L + interval.microseconds();
      case List<?> elements -> {
        long hash = 1;
        for (Object element : elements) {
          hash = HashCommon.murmurHash3(hash + hashObject(element));
        }
        yield hash;
      }
      default -> HASHER.hashCharsToLong((String) value);
    };
  }
}
