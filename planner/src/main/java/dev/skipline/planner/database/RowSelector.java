package dev.skipline.planner.database;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a table that a statement deletes. Expressions refer to column IDs.
 *
 * @param filter must hold
 * @param keyHashes unless null, the ascending {@linkplain #hashKeys hashes} of which a row's {@code
 *     keyColumns} must have one. They stand for the conditions that storage nodes cannot evaluate.
 *     The statement compares row counts, so a collision is an error and never a wrong deletion.
 */
public record RowSelector(
    Filter filter, List<Column> keyColumns, long @Nullable [] keyHashes, int seed) {
  /** Returns a hash per row of {@code keys}, which differs for values that are merely equal. */
  public static long[] hashKeys(Batch keys, int seed) {
    HashFunction function = Hashing.murmur3_128(seed);
    long[] hashes = new long[keys.rowCount()];
    for (Vector column : keys.columns()) {
      for (int row = 0; row < hashes.length; row++) {
        long value =
            switch (column.isNull(row) ? null : column) {
              case null -> function.hashInt(0).asLong();
              case LongVector longs -> longs.values()[row];
              case DoubleVector doubles -> Double.doubleToLongBits(doubles.values()[row]);
              case TextVector text ->
                  function
                      .hashBytes(text.bytes(), text.starts()[row], text.getLength(row))
                      .asLong();
              case ObjectVector _ ->
                  throw new IllegalArgumentException("object vectors are not stored");
            };
        hashes[row] = HashCommon.murmurHash3(HashCommon.murmurHash3(hashes[row] + seed) ^ value);
      }
    }
    return hashes;
  }

  /** Returns the selector of all rows that pass {@code filter}. */
  public static RowSelector ofFilter(Filter filter) {
    return new RowSelector(filter, List.of(), null, 0);
  }

  /**
   * Returns the selected ones among {@code rows}, which pass the filter.
   *
   * @param readKeys gives the values of {@code rows} in some columns
   */
  public int[] selectRows(int[] rows, Function<List<Column>, Batch> readKeys) {
    long[] expectedHashes = keyHashes;
    if (expectedHashes == null || rows.length == 0) {
      return rows;
    }
    long[] hashes = hashKeys(readKeys.apply(keyColumns), seed);
    return IntStream.range(0, rows.length)
        .filter(index -> Arrays.binarySearch(expectedHashes, hashes[index]) >= 0)
        .map(index -> rows[index])
        .toArray();
  }
}
