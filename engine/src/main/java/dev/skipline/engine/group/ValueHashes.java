package dev.skipline.engine.group;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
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

  /** Returns a well-mixed hash of each of the first {@code rowCount} rows of {@code column}. */
  public static long[] hashValues(Vector column, int rowCount) {
    long[] hashes = new long[rowCount];
    long[] words = toWords(column, rowCount, hashes);
    for (int row = 0; row < rowCount; row++) {
      hashes[row] = HashCommon.murmurHash3(words[row] + 0x9E3779B97F4A7C15L);
    }
    return hashes;
  }

  /** Reduces each value to one word. The result is {@code buffer} or the column's own array. */
  static long[] toWords(Vector column, int rowCount, long[] buffer) {
    if (column instanceof TextVector text) {
      for (int row = 0; row < rowCount; row++) {
        buffer[row] = HASHER.hashBytesToLong(text.bytes(), text.starts()[row], text.getLength(row));
      }
    } else if (column instanceof ObjectVector objects) {
      for (int row = 0; row < rowCount; row++) {
        buffer[row] = hashObject(objects.getValue(row));
      }
    } else {
      return replaceNulls(Vectors.toSortKeys(column), column, rowCount, buffer);
    }
    return replaceNulls(buffer, column, rowCount, buffer);
  }

  static long[] replaceNulls(long[] words, Vector column, int rowCount, long[] buffer) {
    boolean[] nulls = column.nulls();
    if (nulls == null) {
      return words;
    }
    DenseKernels.replaceNulls(words, nulls, rowCount, NULL_HASH, buffer);
    return buffer;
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
