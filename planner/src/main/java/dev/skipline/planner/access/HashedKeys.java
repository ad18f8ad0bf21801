package dev.skipline.planner.access;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.KeyHash;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values that a filter allows for an index's key, by {@link KeyHash}. It selects the segments
 * that can hold them, and gives each a filter with only its own keys. Not thread-safe.
 */
public final class HashedKeys {
  /** Ranges of numbers are listed if they have at most this many keys beyond their first ones. */
  private static final int MAX_RANGE_KEYS = 1024;

  /** A filter that is equivalent to the whole one within a segment, and the keys in it. */
  record SegmentKeys(Filter filter, int keyColumnId, Domain keys, int keyCount) {}

  private final Filter filter;
  private final int keyColumnId;
  private final Domain domain;

  /** Ascending. Each is a hash above the index of a key: in {@code numbers}, or of a text range. */
  private final long[] entries;

  private final long[] numbers;
  private final Int2ObjectOpenHashMap<SegmentKeys> keysByHashRange = new Int2ObjectOpenHashMap<>(4);

  private HashedKeys(Filter filter, int keyColumnId, Domain domain, long[] numbers, int[] hashes) {
    this.filter = filter;
    this.keyColumnId = keyColumnId;
    this.domain = domain;
    this.numbers = numbers;
    entries = new long[hashes.length];
    Arrays.setAll(entries, index -> (long) hashes[index] << Integer.SIZE | index);
    Arrays.sort(entries);
  }

  /** Returns null unless {@code filter} restricts the column to a {@linkplain #countKeys list}. */
  static @Nullable HashedKeys of(Filter filter, int keyColumnId) {
    Domain domain = Filters.findDomain(filter, keyColumnId);
    int keyCount = domain == null ? -1 : countKeys(domain);
    if (domain == null || keyCount < 0) {
      return null;
    }
    int[] hashes = new int[keyCount];
    long[] numbers = {};
    switch (domain) {
      case LongDomain(long[] bounds, _) -> {
        numbers = new long[keyCount];
        for (int bound = 0, index = 0; bound < bounds.length; bound += 2) {
          for (long offset = 0; offset <= bounds[bound + 1] - bounds[bound]; offset++, index++) {
            numbers[index] = bounds[bound] + offset;
            hashes[index] = KeyHash.hashNumber(numbers[index]);
          }
        }
      }
      case TextDomain(byte[][] bounds, _) ->
          Arrays.setAll(
              hashes, index -> KeyHash.hashText(bounds[2 * index], 0, bounds[2 * index].length));
    }
    return new HashedKeys(filter, keyColumnId, domain, numbers, hashes);
  }

  /** Returns the size of a domain that is a list of values without NULL, and otherwise -1. */
  public static int countKeys(Domain domain) {
    if (domain.includesNull()) {
      return -1;
    }
    int rangeCount = domain.getRangeCount();
    int extraCount = 0;
    for (int bound = 0; bound < 2 * rangeCount; bound += 2) {
      switch (domain) {
        case LongDomain(long[] bounds, _) -> {
          long width = bounds[bound + 1] - bounds[bound];
          if (width < 0 || width > MAX_RANGE_KEYS + rangeCount - extraCount) {
            return -1;
          }
          extraCount += (int) width;
        }
        case TextDomain text -> {
          if (!text.isSingleValue(bound / 2)) {
            return -1;
          }
        }
      }
    }
    return rangeCount + extraCount;
  }

  /** Passes the segments that can hold a key, in ascending order. */
  void forEachSegment(BucketLayout layout, ObjIntConsumer<SegmentKeys> consumer) {
    List<Integer> ranges = layout.hashRanges();
    int entry = 0;
    for (int segment = 0; segment < ranges.size() && entry < entries.length; segment++) {
      if (BucketLayout.getEndHash(ranges.get(segment)) <= getHash(entry)) {
        segment = layout.findSegment(getHash(entry));
        if (segment == ranges.size()) {
          return;
        }
      }
      int range = ranges.get(segment);
      entry = findEntry(entry, BucketLayout.getStartHash(range));
      if (entry < entries.length && getHash(entry) < BucketLayout.getEndHash(range)) {
        SegmentKeys keys = keysByHashRange.get(range);
        if (keys == null) {
          int endEntry = findEntry(entry, BucketLayout.getEndHash(range));
          keys = restrictFilter(entry, endEntry);
          keysByHashRange.put(range, keys);
        }
        consumer.accept(keys, segment);
      }
    }
  }

  private int getHash(int entry) {
    return (int) (entries[entry] >>> Integer.SIZE);
  }

  /** Returns the first entry from {@code from} on whose hash is at least {@code hash}. */
  private int findEntry(int from, int hash) {
    if (getHash(from) >= hash) {
      return from;
    }
    int index = Arrays.binarySearch(entries, from, entries.length, (long) hash << Integer.SIZE);
    return index >= 0 ? index : ~index;
  }

  private SegmentKeys restrictFilter(int fromEntry, int toEntry) {
    if (toEntry - fromEntry == entries.length) {
      return new SegmentKeys(filter, keyColumnId, domain, entries.length);
    }
    IntStream indexes = IntStream.range(fromEntry, toEntry).map(entry -> (int) entries[entry]);
    Domain keys =
        domain instanceof TextDomain(byte[][] bounds, _)
            ? TextDomain.ofStrings(indexes.mapToObj(index -> bounds[2 * index]).toList())
            : LongDomain.ofKeys(indexes.mapToLong(index -> numbers[index]).toArray());
    // No other key can match, and a filter has no negation, so every leaf may be narrowed.
    Filter restricted =
        Filters.replaceLeaves(
            filter,
            leaf -> {
              if (!(leaf instanceof Filter.InDomain(var column, Domain values))
                  || column.column() != keyColumnId) {
                return leaf;
              }
              Domain common = values.equals(domain) ? keys : values.intersect(keys);
              return common.isEmpty() ? Filter.NONE : new Filter.InDomain(column, common);
            });
    return new SegmentKeys(restricted, keyColumnId, keys, toEntry - fromEntry);
  }
}
