package dev.skipline.engine.scan;

import dev.skipline.core.filter.BucketWidthFinder;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ArrayKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.KeyRange;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Gives a timestamp column dense codes for an expression, such as {@code date_trunc}, that is
 * constant within evenly spaced buckets. The value of a code is the start of its bucket.
 */
final class TimeCoder {
  private final LongBinaryOperator widths;
  private final ColumnReader column;

  /** {@code widths} is like {@link BucketWidthFinder#findWidth}. */
  TimeCoder(LongBinaryOperator widths, ColumnReader column) {
    this.widths = widths;
    this.column = column;
  }

  /** Returns the current chunk's buckets if there are at most {@code maxCodeCount}. */
  @Nullable CodedValues findBuckets(int maxCodeCount) {
    ColumnChunk chunk = column.accessPages(0);
    if (chunk.getNullCount() > 0
        || !(chunk.getChunkSynopsis().getExtremes(0) instanceof LongVector extremes)) {
      return null;
    }
    long min = extremes.values()[0];
    long max = extremes.values()[1];
    long width = widths.applyAsLong(min, max);
    if (width == 0) {
      return null;
    }
    long start = min - Math.floorMod(min, width);
    long count = (max - start) / width + 1;
    long oddFactor = width >> Long.numberOfTrailingZeros(width);
    return count <= Math.min(maxCodeCount, (1 << 30) / oddFactor)
        ? new Buckets(column, start, width, (int) count)
        : null;
  }

  private record Buckets(ColumnReader column, long start, long width, int count)
      implements CodedValues {
    @Override
    public Object getDictionaryKey() {
      return this;
    }

    @Override
    public int getCodeCount() {
      return count;
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      int commonCode = findCommonCode(block.getPages());
      if (commonCode >= 0) {
        Arrays.fill(codes, 0, block.getCount(), commonCode);
        return;
      }
      KeyRange range = column.accessPages(0).findKeyRange();
      if (range != null
          && width % range.step() == 0
          && count * (double) width / range.step() <= 1 << 30) {
        int addend = (int) ((range.first() - start) / range.step());
        int divisor = (int) (width / range.step());
        column.readOffsets(
            block,
            (offsets, offsetCount) ->
                ArrayKernels.divideInts(offsets, offsetCount, addend, divisor),
            codes);
        return;
      }
      long[] times = ((LongVector) column.readTransient(block)).values();
      // Division by multiplication, which is exact because the shifted times are below 2^30.
      int zeroBits = Long.numberOfTrailingZeros(width);
      int scaleBits = 30 + Long.SIZE - Long.numberOfLeadingZeros(width >> zeroBits);
      long reciprocal = Math.ceilDiv(1L << scaleBits, width >> zeroBits);
      for (int i = 0, rowCount = block.getCount(); i < rowCount; i++) {
        codes[i] = (int) ((((times[i] - start) >>> zeroBits) * reciprocal) >>> scaleBits);
      }
    }

    @Override
    public int findCommonCode(long pages) {
      long code = count == 1 ? 0 : -1;
      for (long rest = pages; count > 1 && rest != 0; rest &= rest - 1) {
        if (!(column.accessPages(0).getPageSynopses().getExtremes(Long.numberOfTrailingZeros(rest))
            instanceof LongVector extremes)) {
          return -1;
        }
        long first = (extremes.values()[0] - start) / width;
        if (first != (extremes.values()[1] - start) / width || (code >= 0 && code != first)) {
          return -1;
        }
        code = first;
      }
      return (int) code;
    }

    @Override
    public Vector decodeCodes(int[] codes, int codeCount) {
      long[] starts = new long[codeCount];
      for (int i = 0; i < codeCount; i++) {
        starts[i] = start + width * codes[i];
      }
      return LongVector.of(starts);
    }
  }
}
