package dev.skipline.storage.segment;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column's filter for the whole segment (number 0) and for each chunk (number {@code chunk + 1}).
 * A chunk is read only if both accept a key, so their false positive rates multiply.
 *
 * <p>The data is the file offset of each filter and of their end (u32 each), then the filters. A
 * chunk whose filter is empty is not covered by the segment's filter either, and may match
 * anything.
 */
record MembershipFilter(ChecksummedFile file, int offset) implements Synopses {
  /** With more keys, false positives leave most chunks to be read anyway. */
  private static final int MAX_KEYS = 256;

  @Override
  public long findPossibleMatches(Domain domain, int first, long candidates) {
    LongArrayList keys = domain.includesNull() ? null : listKeys(domain);
    if (keys == null) {
      return candidates;
    }
    long rejected = 0;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      if (countWords(readBounds(first + Long.numberOfTrailingZeros(rest) + 1)) > 0) {
        rejected |= Long.lowestOneBit(rest);
      }
    }
    for (int i = 0; i < keys.size() && rejected != 0; i++) {
      long key = keys.getLong(i);
      for (long rest = mayContain(0, key) ? rejected : 0; rest != 0; rest &= rest - 1) {
        if (mayContain(first + Long.numberOfTrailingZeros(rest) + 1, key)) {
          rejected ^= Long.lowestOneBit(rest);
        }
      }
    }
    return candidates & ~rejected;
  }

  @Override
  public long findFullMatches(Domain domain, int first, long candidates) {
    return 0;
  }

  @Override
  public long getNullCount(int unit, long rowCount) {
    return -1;
  }

  @Override
  public @Nullable Vector getExtremes(int unit) {
    return null;
  }

  private boolean mayContain(int filter, long key) {
    long bounds = readBounds(filter);
    long hash = MembershipHash.hashKey(key, filter);
    long word =
        file.getLong(
            (int) bounds + MembershipHash.getWordIndex(hash, countWords(bounds)) * Long.BYTES);
    return (MembershipHash.getBits(hash) & ~word) == 0;
  }

  /** Returns the start offset of {@code filter} in the low half and its end in the high half. */
  private long readBounds(int filter) {
    return file.getLong(offset + filter * Integer.BYTES);
  }

  private static int countWords(long bounds) {
    return ((int) (bounds >>> Integer.SIZE) - (int) bounds) / Long.BYTES;
  }

  /** Returns the key of every value of {@code domain}, or null if there are too many. */
  private static @Nullable LongArrayList listKeys(Domain domain) {
    return switch (domain) {
      case LongDomain numbers -> listIntegerKeys(numbers.bounds());
      case TextDomain text -> listTextKeys(text.bounds());
    };
  }

  private static @Nullable LongArrayList listIntegerKeys(long[] bounds) {
    if (bounds.length > 2 * MAX_KEYS) {
      return null;
    }
    LongArrayList keys = new LongArrayList(bounds.length / 2);
    for (int i = 0; i < bounds.length; i += 2) {
      long span = bounds[i + 1] - bounds[i];
      if (span < 0 || span >= MAX_KEYS - keys.size()) {
        return null;
      }
      for (int step = 0; step <= span; step++) {
        keys.add(bounds[i] + step);
      }
    }
    return keys;
  }

  private static @Nullable LongArrayList listTextKeys(byte[][] bounds) {
    if (bounds.length > 2 * MAX_KEYS || bounds.length % 2 != 0) {
      return null;
    }
    LongArrayList keys = new LongArrayList(bounds.length / 2);
    for (int i = 0; i < bounds.length; i += 2) {
      byte[] low = bounds[i];
      byte[] high = bounds[i + 1];
      if (high.length != low.length + 1
          || high[low.length] != 0
          || Arrays.mismatch(low, high) != low.length) {
        return null;
      }
      keys.add(MembershipHash.getTextKey(low, 0, low.length));
    }
    return keys;
  }
}
