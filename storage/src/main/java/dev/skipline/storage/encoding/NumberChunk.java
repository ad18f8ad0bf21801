package dev.skipline.storage.encoding;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.DomainSearch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A LONG or DOUBLE column chunk. The key of a code is {@code base + divisor * code}, or with a
 * sorted dictionary {@code base + divisor * dictionary[code]}. A LONG value is its key, and a
 * DOUBLE value is decoded from its key by a {@link DoubleFormat}.
 */
final class NumberChunk extends CodedChunk {
  /** The dictionary entries that a bulk read decodes in the time of one random access. */
  private static final int ENTRIES_PER_LOOKUP = 32;

  /** Fewer random accesses are faster than decoding even a tiny dictionary. */
  private static final int MIN_BULK_LOOKUPS = 24;

  private final long base;
  private final long divisor;
  private final @Nullable LongSequence dictionary;
  private final @Nullable DoubleFormat doubleFormat;

  /** The key of every dictionary code, once enough codes have been looked up to repay it. */
  private long @Nullable [] dictionaryKeys;

  /** The same as offsets, with that of NULL. */
  private int @Nullable [] dictionaryOffsets;

  private int lookupCount;
  private @Nullable KeyRange keyRange;

  NumberChunk(
      RowCodes codes,
      long base,
      long divisor,
      @Nullable LongSequence dictionary,
      @Nullable DoubleFormat doubleFormat) {
    super(codes);
    this.base = base;
    this.divisor = divisor;
    this.dictionary = dictionary;
    this.doubleFormat = doubleFormat;
  }

  @Override
  CodeDomain translateValues(Domain domain) {
    long[] bounds = ((LongDomain) domain).bounds();
    long minimum = getSortKey(codes.minCode());
    long maximum = getSortKey(codes.maxCode());
    CodeSet matching = new CodeSet();
    int rangeCount = bounds.length / 2;
    int range = DomainSearch.findRange(bounds, rangeCount, minimum);
    while (range < rangeCount && bounds[2 * range] <= maximum) {
      long low = bounds[2 * range];
      long high = bounds[2 * range + 1];
      long firstCode = low <= minimum ? codes.minCode() : findCeilingCode(low, codes.minCode());
      if (high >= maximum) {
        matching.addRange(firstCode, codes.maxCode());
        break;
      }
      long endCode = findCeilingCode(high + 1, firstCode);
      if (endCode > firstCode) {
        matching.addRange(firstCode, endCode - 1);
      }
      // Skip the ranges that end before the next value, so a small dictionary costs few searches.
      range++;
      if (range < rangeCount && bounds[2 * range + 1] < getSortKey(endCode)) {
        range = DomainSearch.findRange(bounds, rangeCount, getSortKey(endCode));
      }
    }
    return new CodeDomain(matching, null);
  }

  /**
   * Returns the least code, known to be at least {@code fromCode}, whose value is not below {@code
   * sortKey}, which is above the chunk's minimum and not above its maximum.
   */
  private long findCeilingCode(long sortKey, long fromCode) {
    if (dictionary == null && doubleFormat == null) {
      return divisor == 1 ? sortKey - base : Math.ceilDiv(sortKey - base, divisor);
    }
    long low = fromCode;
    long high = codes.maxCode();
    while (low < high) {
      long middle = low + ((high - low) >>> 1);
      if (getSortKey(middle) < sortKey) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns whether the key of every row is its code plus the base. */
  private boolean isOffsetOnly() {
    return dictionary == null && divisor == 1 && codes.nullCount() == 0;
  }

  private long getKey(long code) {
    return base + divisor * getOffset(code);
  }

  private long getOffset(long code) {
    return dictionary == null ? code : dictionary.get((int) code);
  }

  private long getSortKey(long code) {
    return doubleFormat == null
        ? getKey(code)
        : SortKeys.fromDouble(doubleFormat.decodeKey(getKey(code)));
  }

  /** Replaces each of {@code values[0..count)}, a code, by its key, and NULL by 0. */
  private void convertToKeys(long[] values, int count) {
    if (dictionary != null) {
      lookUpKeys(dictionary, values, count);
    } else if (codes.nullCount() > 0) {
      ArrayKernels.scaleCodes(values, count, base, divisor, codes.nullCode(), 0);
    } else if (base != 0 || divisor != 1) {
      ArrayKernels.scaleCodes(values, count, base, divisor, 0, base);
    }
  }

  private void lookUpKeys(LongSequence entries, long[] values, int count) {
    int entryCount = (int) codes.nullCode();
    long[] keys = dictionaryKeys;
    if (keys == null) {
      if (!recordLookups(count)) {
        for (int i = 0; i < count; i++) {
          values[i] = values[i] == entryCount ? 0 : getKey(values[i]);
        }
        return;
      }
      keys = new long[entryCount + 1];
      entries.readLongs(0, entryCount, keys, 0);
      ArrayKernels.scaleCodes(keys, entryCount, base, divisor, 0, base);
      dictionaryKeys = keys;
    }
    for (int i = 0; i < count; i++) {
      values[i] = keys[(int) values[i]];
    }
  }

  /** Counts {@code count} lookups, and returns whether the whole dictionary is worth decoding. */
  private boolean recordLookups(int count) {
    lookupCount += count;
    return lookupCount >= Math.max(MIN_BULK_LOOKUPS, codes.nullCode() / ENTRIES_PER_LOOKUP);
  }

  @Override
  public @Nullable KeyRange findKeyRange() {
    // The codes of a range that overflows are not offsets.
    if (keyRange == null
        && codes.minCode() == 0
        && codes.maxCode() >= 0
        && codes.nullCode() == codes.maxCode() + 1
        && getOffset(0) == 0) {
      long maxOffset = getOffset(codes.maxCode());
      keyRange =
          maxOffset < Integer.MAX_VALUE
              ? new KeyRange(base, divisor, (int) maxOffset, doubleFormat)
              : null;
    }
    return keyRange;
  }

  @Override
  public CodeMapper createOffsetMapper(int rowCount) {
    if (dictionary == null) {
      return CodeMapper.IDENTITY;
    }
    int entryCount = (int) codes.nullCode();
    int nullOffset = requireNonNull(findKeyRange()).maxOffset() + 1;
    if (dictionaryOffsets == null && recordLookups(rowCount)) {
      int[] offsets = new int[entryCount + 1];
      dictionary.readInts(0, entryCount, offsets, 0);
      offsets[entryCount] = nullOffset;
      dictionaryOffsets = offsets;
    }
    if (dictionaryOffsets != null) {
      return CodeMapper.ofTable(dictionaryOffsets);
    }
    return (denseCodes, count) -> {
      for (int i = 0; i < count; i++) {
        denseCodes[i] = denseCodes[i] == entryCount ? nullOffset : (int) getOffset(denseCodes[i]);
      }
    };
  }

  /** Returns the values of {@code rowCodes}, taking ownership of the array. */
  private Vector convertToVector(long[] rowCodes) {
    int count = rowCodes.length;
    boolean[] nulls = findNulls(rowCodes, count);
    convertToKeys(rowCodes, count);
    if (doubleFormat == null) {
      return new LongVector(count, rowCodes, nulls);
    }
    double[] values = new double[count];
    doubleFormat.decodeKeys(rowCodes, count, values);
    return new DoubleVector(count, values, nulls);
  }

  @Override
  public int readLongs(long pages, long[] bitmap, long[] output, boolean @Nullable [] nulls) {
    int count =
        codes
            .sequence()
            .selectLongs(pages, bitmap, getRowCount(), isOffsetOnly() ? base : 0, output);
    if (nulls != null && getNullCount() == 0) {
      Arrays.fill(nulls, 0, count, false);
    } else if (nulls != null) {
      ArrayKernels.markEqual(output, count, codes.nullCode(), nulls);
    }
    if (!isOffsetOnly()) {
      convertToKeys(output, count);
    }
    return count;
  }

  @Override
  public int readDoubles(long pages, long[] bitmap, double[] output, boolean @Nullable [] nulls) {
    long[] keys =
        ReadBuffers.get().getCodes(Math.min(output.length, (Long.bitCount(pages) + 1) * PAGE_ROWS));
    int count = readLongs(pages, bitmap, keys, nulls);
    requireNonNull(doubleFormat, "a LONG column cannot be read as doubles")
        .decodeKeys(keys, count, output);
    return count;
  }

  @Override
  public Vector readVector(int from, int to) {
    long[] rowCodes = new long[to - from];
    codes.sequence().readLongs(from, to, rowCodes, 0);
    return convertToVector(rowCodes);
  }

  @Override
  public Vector readVector(int[] rows, int count) {
    long[] rowCodes = new long[count];
    codes.sequence().gatherLongs(rows, count, rowCodes);
    return convertToVector(rowCodes);
  }

  @Override
  public Vector decodeCodes(int[] denseCodes, int count) {
    long[] rowCodes = new long[count];
    for (int i = 0; i < count; i++) {
      rowCodes[i] = denseCodes[i];
    }
    return convertToVector(rowCodes);
  }

  @Override
  Vector decodeBounds(long lowCode, long highCode) {
    return convertToVector(new long[] {lowCode, highCode});
  }

  @Override
  public String toString() {
    return (doubleFormat == null ? "integer" : doubleFormat.toString())
        + (divisor == 1 ? "" : " scaled")
        + (dictionary == null ? "" : " dictionary")
        + ": "
        + codes.sequence();
  }
}
