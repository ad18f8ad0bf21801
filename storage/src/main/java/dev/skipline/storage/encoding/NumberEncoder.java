package dev.skipline.storage.encoding;

import com.google.common.math.LongMath;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.synopsis.Synopsis;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a {@link NumberChunk}. */
final class NumberEncoder {
  private static final int DIVISOR_SAMPLE_SIZE = 64;

  /** A dictionary adds a lookup to every read, so it must shrink the chunk to this share. */
  private static final double REQUIRED_DICTIONARY_RATIO = 0.75;

  private final ChunkOutput output;
  private final LongDictionary dictionary;
  private final long[] codes;
  private final long[] bounds = new long[2];

  NumberEncoder(ChunkOutput output, int maxRowCount) {
    this.output = output;
    dictionary = new LongDictionary(maxRowCount);
    codes = new long[maxRowCount];
  }

  /** Writes the {@code values}, at least one, of {@code rows}. */
  ChunkStatistics writeChunk(Vector values, ValueRows rows) {
    int count = values.size();
    DoubleFormat format =
        values instanceof DoubleVector doubles
            ? DoubleFormat.encodeValues(doubles.values(), count, codes)
            : null;
    long[] keys = values instanceof LongVector longs ? longs.values() : codes;
    ArrayKernels.findBounds(keys, 0, count, bounds, 0);
    long minKey = bounds[0];
    long maxKey = bounds[1];
    // If the range overflows, the keys themselves are the codes.
    boolean overflows = maxKey - minKey < 0;
    long base = overflows ? 0 : minKey;
    subtractBase(keys, count, base, codes);
    long divisor = overflows ? 1 : divideCodes(count, maxKey - base);
    long maxCode = (maxKey - base) / divisor;
    long range = overflows ? -1 : maxCode;

    boolean lacksNullCode = rows.getNullCount() > 0 && maxCode == Long.MAX_VALUE;
    boolean hasDistinctValues =
        dictionary.collectValues(
            codes, count, range, lacksNullCode ? null : new DistinctLimit(count));
    Synopsis synopsis;
    if (hasDistinctValues && Synopsis.keepsValueSet(dictionary.size(), rows.rowCount())) {
      long[] sortKeys = Arrays.copyOf(dictionary.sortEntries(), dictionary.size());
      Arrays.setAll(sortKeys, i -> toSortKey(base + divisor * sortKeys[i], format));
      synopsis = Synopsis.ofKeySet(sortKeys, rows.getNullCount());
    } else {
      synopsis =
          Synopsis.ofKeyRange(
              toSortKey(minKey, format), toSortKey(maxKey, format), rows.getNullCount());
    }

    long[] entries = null;
    if (lacksNullCode || (hasDistinctValues && prefersDictionary(rows, range))) {
      entries = dictionary.replaceByRanks(codes, count);
      maxCode = dictionary.size() - 1L;
    }
    output.beginChunk(format == null ? ChunkDecoder.LONG_TAG : ChunkDecoder.DOUBLE_TAG);
    output.rowCodes.writeCodes(codes, rows, maxCode + 1);
    output.descriptor.writeSignedVarLong(base);
    output.descriptor.writeVarLong(divisor);
    output.descriptor.writeByte(entries == null ? 0 : 1);
    if (entries != null) {
      output.sequences.writeSequence(entries, dictionary.size());
    }
    if (format != null) {
      output.descriptor.writeByte(format.toByte());
    }
    output.endChunk(0);
    return new ChunkStatistics(
        synopsis, rows, values, hasDistinctValues ? dictionary.size() : count);
  }

  private static void subtractBase(long[] keys, int count, long base, long[] differences) {
    for (int i = 0; i < count; i++) {
      differences[i] = keys[i] - base;
    }
  }

  /**
   * Divides the codes, from 0 to {@code range}, by their greatest common divisor and returns it.
   */
  private long divideCodes(int count, long range) {
    long divisor = Math.max(1, range);
    for (int i = 0; i < DIVISOR_SAMPLE_SIZE && divisor > 1; i++) {
      divisor = LongMath.gcd(divisor, codes[Sampling.getIndex(i, count)] % divisor);
    }
    // The product of a multiple of an odd divisor and its inverse modulo 2^64 is the quotient, and
    // any other number gives a larger result. The rotation extends this to even divisors.
    int row = 0;
    while (divisor > 1) {
      int shift = Long.numberOfTrailingZeros(divisor);
      long inverse = computeInverse(divisor >>> shift);
      long maxQuotient = range / divisor;
      while (row < count
          && Long.compareUnsigned(Long.rotateRight(codes[row] * inverse, shift), maxQuotient)
              <= 0) {
        row++;
      }
      if (row == count) {
        for (int i = 0; i < count; i++) {
          codes[i] = (codes[i] * inverse) >>> shift;
        }
        break;
      }
      divisor = LongMath.gcd(divisor, codes[row]);
    }
    return divisor;
  }

  /** Returns the inverse of {@code odd} modulo 2^64. Each Newton step doubles the correct bits. */
  private static long computeInverse(long odd) {
    long inverse = odd;
    for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  private boolean prefersDictionary(ValueRows rows, long range) {
    int width = BitPacker.getWidth(range);
    int rankWidth = BitPacker.getWidth(dictionary.size() - 1L);
    boolean addsDenseCodes = width > Short.SIZE;
    if (!addsDenseCodes && rankWidth >= REQUIRED_DICTIONARY_RATIO * width) {
      return false;
    }
    // Repeats of the previous value cost little in either form.
    long storedCount = ArrayKernels.countRuns(codes, rows.valueCount());
    long dictionaryBits = storedCount * rankWidth + (long) dictionary.size() * width;
    return dictionaryBits < REQUIRED_DICTIONARY_RATIO * storedCount * width
        || (addsDenseCodes && dictionaryBits < rows.rowCount() / 2);
  }

  private static long toSortKey(long key, @Nullable DoubleFormat format) {
    return format == null ? key : SortKeys.fromDouble(format.decodeKey(key));
  }
}
