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
  private double[] doubles = {};

  NumberEncoder(ChunkOutput output, int maxRowCount) {
    this.output = output;
    dictionary = new LongDictionary(maxRowCount);
    codes = new long[maxRowCount];
  }

  /** Writes {@code vector}, which has a non-NULL row. */
  ChunkStatistics writeChunk(Vector vector, int nullCount) {
    int rowCount = vector.size();
    int valueCount = rowCount - nullCount;
    boolean[] nulls = nullCount == 0 ? null : vector.nulls();
    DoubleFormat format = loadKeys(vector, nulls);
    ArrayKernels.findBounds(codes, 0, rowCount, bounds, 0);
    long minKey = bounds[0];
    long maxKey = bounds[1];
    // If the range overflows, the keys themselves are the codes.
    boolean overflows = maxKey - minKey < 0;
    long base = overflows ? 0 : minKey;
    long divisor = overflows ? 1 : convertToCodes(rowCount, base, maxKey - base);
    long maxCode = (maxKey - base) / divisor;

    boolean lacksNullCode = nullCount > 0 && maxCode == Long.MAX_VALUE;
    boolean hasDistinctValues =
        dictionary.collectValues(
            codes,
            nulls,
            rowCount,
            overflows ? -1 : maxCode,
            lacksNullCode ? null : new DistinctLimit(valueCount));
    Synopsis synopsis;
    if (hasDistinctValues && Synopsis.keepsValueSet(dictionary.size(), rowCount)) {
      long[] sortKeys = Arrays.copyOf(dictionary.sortEntries(), dictionary.size());
      Arrays.setAll(sortKeys, i -> toSortKey(base + divisor * sortKeys[i], format));
      synopsis = Synopsis.ofKeySet(sortKeys, nullCount);
    } else {
      synopsis =
          Synopsis.ofKeyRange(toSortKey(minKey, format), toSortKey(maxKey, format), nullCount);
    }

    long[] entries = null;
    if (lacksNullCode
        || (hasDistinctValues
            && prefersDictionary(rowCount, valueCount, overflows ? -1 : maxCode))) {
      entries = dictionary.replaceByRanks(codes, rowCount);
      maxCode = dictionary.size() - 1L;
    }
    ArrayKernels.replaceNulls(codes, nulls, rowCount, maxCode + 1);
    output.beginChunk(format == null ? ChunkDecoder.LONG_TAG : ChunkDecoder.DOUBLE_TAG);
    output.rowCodes.writeCodes(codes, rowCount, nullCount, maxCode + 1);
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
    return new ChunkStatistics(synopsis, hasDistinctValues ? dictionary.size() : valueCount);
  }

  /** Fills {@code codes} with keys, repeating the first value in NULL rows. */
  private @Nullable DoubleFormat loadKeys(Vector vector, boolean @Nullable [] nulls) {
    int rowCount = vector.size();
    int firstValueRow = 0;
    while (nulls != null && nulls[firstValueRow]) {
      firstValueRow++;
    }
    DoubleFormat format = null;
    if (vector instanceof DoubleVector doubleVector) {
      double[] values = doubleVector.values();
      if (nulls != null) {
        doubles = doubles.length < rowCount ? new double[codes.length] : doubles;
        ArrayKernels.copyZeroingNulls(values, nulls, rowCount, doubles);
        values = doubles;
      }
      format = DoubleFormat.encodeValues(values, rowCount, codes);
    } else {
      System.arraycopy(((LongVector) vector).values(), 0, codes, 0, rowCount);
    }
    ArrayKernels.replaceNulls(codes, nulls, rowCount, codes[firstValueRow]);
    return format;
  }

  /**
   * Subtracts {@code base} from the keys, divides them by their greatest common divisor, and
   * returns it.
   */
  private long convertToCodes(int count, long base, long range) {
    if (base != 0) {
      for (int i = 0; i < count; i++) {
        codes[i] -= base;
      }
    }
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

  private boolean prefersDictionary(int rowCount, int valueCount, long range) {
    int width = BitPacker.getWidth(range);
    int rankWidth = BitPacker.getWidth(dictionary.size() - 1L);
    boolean addsDenseCodes = width > Short.SIZE;
    if (!addsDenseCodes && rankWidth >= REQUIRED_DICTIONARY_RATIO * width) {
      return false;
    }
    // NULLs and repeats of the previous value cost little in either form.
    long storedCount = Math.min(valueCount, ArrayKernels.countRuns(codes, rowCount));
    long dictionaryBits = storedCount * rankWidth + (long) dictionary.size() * width;
    return dictionaryBits < REQUIRED_DICTIONARY_RATIO * storedCount * width
        || (addsDenseCodes && dictionaryBits < rowCount / 2);
  }

  private static long toSortKey(long key, @Nullable DoubleFormat format) {
    return format == null ? key : SortKeys.fromDouble(format.decodeKey(key));
  }
}
