package dev.skipline.storage.part;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import java.util.Arrays;

/**
 * The hash of an index's first key column that selects a row's segment. It is part of the file
 * format. A row whose key is NULL may have any hash, so that sparse columns spread evenly.
 */
public final class KeyHash {
  public static final int BIT_COUNT = 14;

  /** Hashes are below this. */
  public static final int LIMIT = 1 << BIT_COUNT;

  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private KeyHash() {}

  /** Hashes a {@linkplain SortKeys sort key}. */
  public static int hashNumber(long sortKey) {
    return (int) (HASHER.hashLongToLong(sortKey) >>> (Long.SIZE - BIT_COUNT));
  }

  public static int hashText(byte[] bytes, int start, int end) {
    return (int) (HASHER.hashBytesToLong(bytes, start, end - start) >>> (Long.SIZE - BIT_COUNT));
  }

  /** Returns the hash of each row of a stored column. */
  public static LongVector hashRows(Vector keys) {
    long[] hashes = new long[keys.size()];
    switch (keys) {
      case LongVector numbers -> Arrays.setAll(hashes, row -> hashNumber(numbers.values()[row]));
      case DoubleVector doubles ->
          Arrays.setAll(hashes, row -> hashNumber(SortKeys.fromDouble(doubles.values()[row])));
      case TextVector text ->
          Arrays.setAll(
              hashes,
              row ->
                  text.isNull(row)
                      ? 0
                      : hashText(text.bytes(), text.starts()[row], text.ends()[row]));
      case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
    }
    for (int row = 0; keys.nulls() != null && row < hashes.length; row++) {
      hashes[row] = keys.isNull(row) ? hashNumber(row) : hashes[row];
    }
    return LongVector.of(hashes);
  }
}
