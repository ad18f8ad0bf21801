package dev.skipline.storage.segment;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A column's two levels of Bloom filters, as synopses of the pages of {@code chunk}. Filter 0
 * covers the segment. Filter {@code chunk + 1} interleaves one filter per page: each slot has a bit
 * for every page, so the AND of a key's slots is the mask of the pages that may hold it.
 *
 * <p>The data is the file offset and the word or slot count of each filter (u32 each), then the
 * filters. A chunk without slots is not covered by filter 0 either, and may match anything.
 */
record MembershipFilter(ChecksummedFile file, Directory directory, int chunk, int rowCount)
    implements Synopses {
  /** What an open segment keeps of a column's filters, so that a probe reads one block. */
  record Directory(int[] offsetsAndCounts, ChecksummedFile.PinnedRange segmentFilter) {
    /** An {@code offset} of 0 stands for a column without filters. */
    static Directory read(ChecksummedFile file, int offset, int chunkCount) {
      if (offset == 0) {
        return new Directory(IntArrays.EMPTY_ARRAY, file.pinRange(0, 0));
      }
      int[] entries = file.readInts(offset, 2 * (chunkCount + 1));
      Corruption.check(
          entries[1] > 0 && entries[1] <= Integer.MAX_VALUE / Long.BYTES,
          "segment filter length is out of range");
      return new Directory(entries, file.pinRange(entries[0], entries[1] * Long.BYTES));
    }

    boolean isEmpty() {
      return offsetsAndCounts.length == 0;
    }
  }

  /** With more keys, probing takes as long as scanning the chunk. */
  private static final int MAX_KEYS = 1024;

  /** Probing ends once this many keys predict this many hits in each page. */
  private static final int MIN_PROJECTED_KEYS = 16;

  private static final int SATURATING_HITS_PER_PAGE = 3;

  static int getSlotWidth(int rowCount) {
    return BitPacker.getWidth(ColumnChunk.getAllPages(rowCount));
  }

  @Override
  public long findPossibleMatches(Domain domain, int first, long candidates) {
    return findCandidatePages(selectSegmentKeys(domain), candidates << first) >>> first;
  }

  /**
   * Returns the keys of {@code domain} that filter 0 passes, which are the same for every chunk, or
   * null if the filters cannot test the domain.
   */
  long @Nullable [] selectSegmentKeys(Domain domain) {
    LongArrayList keys = domain.includesNull() ? null : listKeys(domain);
    if (keys == null) {
      return null;
    }
    int start = getStart(0);
    int wordCount = getLength(0);
    keys.removeIf((long key) -> !mayBeInSegment(key, start, wordCount));
    return keys.toLongArray();
  }

  /** Returns whether filter 0 has the keys of every chunk. */
  boolean coversSegment() {
    for (int filter = 1; filter < directory.offsetsAndCounts.length / 2; filter++) {
      if (getLength(filter) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the pages among {@code candidates} that may hold one of {@link #selectSegmentKeys}. */
  long findCandidatePages(long @Nullable [] keys, long candidates) {
    int slotCount = getLength(chunk + 1);
    if (keys == null || slotCount == 0) {
      return candidates;
    }
    int start = getStart(chunk + 1);
    long pages = 0;
    for (int index = 0; index < keys.length; index++) {
      pages |= findPages(keys[index], start, slotCount) & candidates;
      // At this rate the remaining keys would leave no page out.
      if (index >= MIN_PROJECTED_KEYS
          && (long) Long.bitCount(pages) * keys.length
              > (long) SATURATING_HITS_PER_PAGE * index * Long.bitCount(candidates)) {
        return candidates;
      }
    }
    return pages;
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

  private boolean mayBeInSegment(long key, int start, int wordCount) {
    long hash = MembershipHash.hashKey(key, 0);
    long word =
        file.getLong(
            directory.segmentFilter,
            start + MembershipHash.getWordIndex(hash, wordCount) * Long.BYTES);
    return (MembershipHash.getBits(hash) & ~word) == 0;
  }

  private long findPages(long key, int start, int slotCount) {
    long hash = MembershipHash.hashKey(key, chunk + 1);
    int slotWidth = getSlotWidth(rowCount);
    long pages = ColumnChunk.getAllPages(rowCount);
    for (int probe = 0; probe < MembershipHash.PAGE_PROBE_COUNT; probe++) {
      int bit = MembershipHash.getSlot(hash, probe, slotCount) * slotWidth;
      pages &= file.getLong(start + (bit >>> 3)) >>> (bit & 7);
    }
    return pages;
  }

  private int getStart(int filter) {
    return directory.offsetsAndCounts[2 * filter];
  }

  private int getLength(int filter) {
    return directory.offsetsAndCounts[2 * filter + 1];
  }

  /** Returns the key of every value of {@code domain}, or null if there are too many. */
  private static @Nullable LongArrayList listKeys(Domain domain) {
    return switch (domain) {
      case LongDomain numbers -> listIntegerKeys(numbers.bounds());
      case TextDomain text -> listTextKeys(text);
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

  private static @Nullable LongArrayList listTextKeys(TextDomain domain) {
    byte[][] bounds = domain.bounds();
    if (bounds.length > 2 * MAX_KEYS || bounds.length % 2 != 0) {
      return null;
    }
    LongArrayList keys = new LongArrayList(bounds.length / 2);
    for (int i = 0; i < bounds.length; i += 2) {
      byte[] low = bounds[i];
      if (!domain.isSingleValue(i / 2)) {
        return null;
      }
      keys.add(MembershipHash.getTextKey(low, 0, low.length));
    }
    return keys;
  }
}
