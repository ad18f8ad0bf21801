package dev.skipline.engine.exchange;

import com.google.common.math.IntMath;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.plan.SortKey;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Drops rows before a hash exchange that cannot change the result of its consumer. It may keep any
 * of them, so the consumer still applies its whole operator.
 */
public sealed interface RowFilter {
  /**
   * A Bloom filter of the key hashes of a join's other input, with three bits of one word per key.
   */
  @Tag(1)
  record JoinKeys(long[] words) implements RowFilter {
    /** At least 8 bits for each key let about 4% of the other keys pass. */
    public static int countWords(long keyCount) {
      return IntMath.ceilingPowerOfTwo(Math.toIntExact(keyCount / Byte.SIZE + 1));
    }

    /** Adds the keys of a batch. */
    public void addKeys(Batch keys) {
      for (long hash : KeyHashes.hashRows(keys.columns(), keys.rowCount())) {
        long mixed = HashCommon.mix(hash);
        words[getIndex(mixed)] |= getMask(mixed);
      }
    }

    /** Writes the rows whose keys may have been added to {@code rows}, and returns their count. */
    int selectRows(Batch keys, int[] rows) {
      long[] hashes = KeyHashes.hashRows(keys.columns(), keys.rowCount());
      // A loop of its own, so that the cache misses of the rows overlap.
      for (int row = 0; row < hashes.length; row++) {
        long mixed = HashCommon.mix(hashes[row]);
        hashes[row] = getMask(mixed) & ~words[getIndex(mixed)];
      }
      int count = 0;
      for (int row = 0; row < hashes.length; row++) {
        rows[count] = row;
        count += (int) (((hashes[row] | -hashes[row]) >> 63) + 1);
      }
      return count;
    }

    private int getIndex(long mixed) {
      return (int) (mixed >>> Integer.SIZE) & (words.length - 1);
    }

    private static long getMask(long mixed) {
      return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12);
    }
  }

  /**
   * Only the first {@code limit} rows of each key are needed, in an order that starts with {@code
   * orderKey}, which is of a fixed-width type. {@code order} gives its direction.
   */
  @Tag(2)
  record FirstRows(Expression orderKey, SortKey order, int limit) implements RowFilter {}
}
