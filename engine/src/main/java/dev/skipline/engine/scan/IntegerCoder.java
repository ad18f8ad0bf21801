package dev.skipline.engine.scan;

import com.google.common.math.IntMath;
import com.google.common.math.LongMath;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.CodeMapper;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.List;
import java.util.OptionalLong;

/**
 * Gives an integer key codes that keep their meaning from chunk to chunk. The chunks of a sort key
 * each have another range of values, so once enough rows have passed, codes span all those ranges.
 */
final class IntegerCoder {
  /** A chunk with fewer codes maps them to groups quickly, and gains from replicated slots. */
  private static final int MIN_WIDENED_CODES = 512;

  private static final int MAX_WIDENED_CODES = 1 << 17;
  private static final int MIN_ROWS_PER_CODE = 4;

  /** Beside other keys, a range that is so many times wider would give too many combinations. */
  private static final int MAX_WIDENING = 4;

  private final boolean isSoleKey;
  private long min = Long.MAX_VALUE;
  private long max = Long.MIN_VALUE;
  private long totalRowCount;
  private boolean hasManyCodes;

  IntegerCoder(boolean isSoleKey) {
    this.isSoleKey = isSoleKey;
  }

  /** Returns the codes for {@code rowCount} more rows; {@code stored} if its values have gaps. */
  CodedValues recodeChunk(CodedValues.Stored stored, int rowCount) {
    ColumnChunk chunk = stored.column().accessPages(0);
    OptionalLong first = stored.findFirstOfConsecutiveValues();
    if (first.isEmpty() || chunk.getNullCount() > 0) {
      return stored;
    }
    long chunkMin = first.getAsLong();
    int codeCount = stored.getCodeCount();
    // Rounding keeps the range from changing with each slightly larger value.
    min = Math.min(min, chunkMin & -MIN_WIDENED_CODES);
    max = Math.max(max, (chunkMin + codeCount - 1) | (MIN_WIDENED_CODES - 1));
    totalRowCount += rowCount;
    long span = LongMath.saturatedSubtract(max, min);
    hasManyCodes = codeCount >= MIN_WIDENED_CODES || (hasManyCodes && isSoleKey);
    if (!hasManyCodes || span >= Math.min(MAX_WIDENED_CODES, totalRowCount / MIN_ROWS_PER_CODE)) {
      return new Range(stored, 0, chunkMin, codeCount);
    }
    if (!isSoleKey) {
      return span < (long) MAX_WIDENING * codeCount
          ? new Range(stored, (int) (chunkMin - min), min, (int) span + 1)
          : new Range(stored, 0, chunkMin, codeCount);
    }
    // The range of an ascending key would otherwise change with every chunk.
    int widenedCount = IntMath.ceilingPowerOfTwo((int) span + 1);
    return min + widenedCount > min
        ? new Range(stored, (int) (chunkMin - min), min, widenedCount)
        : new Range(stored, 0, chunkMin, codeCount);
  }

  /** The {@code count} values from {@code first}; a code is the stored one plus {@code offset}. */
  private record Range(CodedValues source, int offset, long first, int count)
      implements CodedValues {
    @Override
    public Object getDictionaryKey() {
      return List.of(first, count);
    }

    @Override
    public int getCodeCount() {
      return count;
    }

    @Override
    public void readCodes(RowBlock block, int[] codes) {
      readCodes(block, CodeMapper.IDENTITY, codes);
    }

    @Override
    public void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
      CodeMapper shift = this::addOffset;
      source.readCodes(block, offset == 0 ? mapper : shift.andThen(mapper), codes);
    }

    private void addOffset(int[] codes, int codeCount) {
      for (int i = 0; i < codeCount; i++) {
        codes[i] += offset;
      }
    }

    @Override
    public Vector decodeCodes(int[] codes, int codeCount) {
      long[] values = new long[codeCount];
      for (int i = 0; i < codeCount; i++) {
        values[i] = first + codes[i];
      }
      return LongVector.of(values);
    }

    @Override
    public int findCommonCode(long pages) {
      return shiftCode(source.findCommonCode(pages));
    }

    @Override
    public int findFrequentCode() {
      return shiftCode(source.findFrequentCode());
    }

    @Override
    public void retainCode(int code, RowSelection selection) {
      source.retainCode(code - offset, selection);
    }

    private int shiftCode(int code) {
      return code < 0 ? code : code + offset;
    }
  }
}
