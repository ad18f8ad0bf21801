package dev.skipline.storage.segment;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A column's two levels of Bloom filters, as synopses of the pages of {@code chunk}. Filter 0
 * covers the segment. Filter {@code chunk + 1} interleaves one filter per page: each slot has a bit
 * for every page, so the AND of a key's slots is the mask of the pages that may hold it.
 *
 * <p>The data is the file offset and the word or slot count of each filter (u32 each), then the
 * filters. A chunk without slots is not covered by filter 0 either, and may match anything.
 */
record MembershipFilter(ChecksummedFile file, int offset, int chunk, int rowCount)
    implements Synopses {
  /** With more keys, probing takes as long as scanning the chunk. */
  private static final int MAX_KEYS = 1024;

  static int getSlotWidth(int rowCount) {
    return BitPacker.getWidth(ColumnChunk.getAllPages(rowCount));
  }

  @Override
  public long findPossibleMatches(Domain domain, int first, long candidates) {
    LongArrayList keys = domain.includesNull() ? null : listKeys(domain);
    if (keys == null || getLength(chunk + 1) == 0) {
      return candidates;
    }
    long pages = 0;
    for (int i = 0; i < keys.size(); i++) {
      pages |= mayBeInSegment(keys.getLong(i)) ? findPages(keys.getLong(i)) : 0;
    }
    return candidates & (pages >>> first);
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

  private boolean mayBeInSegment(long key) {
    long hash = MembershipHash.hashKey(key, 0);
    long word =
        file.getLong(getStart(0) + MembershipHash.getWordIndex(hash, getLength(0)) * Long.BYTES);
    return (MembershipHash.getBits(hash) & ~word) == 0;
  }

  private long findPages(long key) {
    long hash = MembershipHash.hashKey(key, chunk + 1);
    int start = getStart(chunk + 1);
    int slotCount = getLength(chunk + 1);
    long pages = ColumnChunk.getAllPages(rowCount);
    for (int probe = 0; probe < MembershipHash.PAGE_PROBE_COUNT; probe++) {
      int bit = MembershipHash.getSlot(hash, probe, slotCount) * getSlotWidth(rowCount);
      pages &= file.getLong(start + (bit >>> 3)) >>> (bit & 7);
    }
    return pages;
  }

  private int getStart(int filter) {
    return file.getInt(offset + filter * Long.BYTES);
  }

  private int getLength(int filter) {
    return file.getInt(offset + filter * Long.BYTES + Integer.BYTES);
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
