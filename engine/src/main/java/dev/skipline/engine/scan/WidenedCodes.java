package dev.skipline.engine.scan;

import com.google.common.math.LongMath;
import dev.skipline.core.type.Integers;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.util.List;
import java.util.OptionalLong;

/**
 * Codes for a range of integers that contains those of all chunks so far, so that an expression is
 * evaluated on it once and not for each chunk's own range. This object follows its reader from
 * chunk to chunk.
 */
final class WidenedCodes implements CodedValues {
  /** A chunk with fewer codes is evaluated quickly by itself. */
  private static final int MIN_CHUNK_CODES = 256;

  private static final int MAX_CODE_COUNT = 1 << 17;
  private static final int MIN_ROWS_PER_CODE = 4;

  private final CodedValues.Stored stored;
  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;
  private long totalRowCount;

  /** The code of the current chunk's stored code 0. */
  private int offset;

  WidenedCodes(ColumnReader column) {
    stored = new CodedValues.Stored(column);
  }

  /** Returns whether these codes serve {@code rowCount} rows of the current chunk. */
  boolean prepareChunk(int rowCount) {
    totalRowCount += rowCount;
    OptionalLong chunkFirst =
        stored.getCodeCount() < MIN_CHUNK_CODES || stored.column().accessPages(0).getNullCount() > 0
            ? OptionalLong.empty()
            : stored.findFirstOfConsecutiveValues();
    if (chunkFirst.isEmpty()) {
      return false;
    }
    long min = chunkFirst.getAsLong();
    long max = min + stored.getCodeCount() - 1;
    if ((min < first || max > last) && !extendRange(Math.min(min, first), Math.max(max, last))) {
      return false;
    }
    offset = (int) (min - first);
    return true;
  }

  /** An upper bound that is exceeded grows by half the span more, so that it settles. */
  private boolean extendRange(long min, long max) {
    long span = LongMath.saturatedSubtract(max, min);
    TypeKind kind = stored.column().getType().kind();
    // A range does not grow across zero, where divisions and logarithms fail.
    long newFirst = min < first && min > 0 ? Math.max(1, min - span / 2) : min;
    long newLast =
        max > last && max >= 0
            ? Math.min(Integers.getMaxValue(kind), LongMath.saturatedAdd(max, span / 2))
            : max;
    if (LongMath.saturatedSubtract(newLast, newFirst)
        >= Math.min(MAX_CODE_COUNT, totalRowCount / MIN_ROWS_PER_CODE)) {
      return false;
    }
    first = newFirst;
    last = newLast;
    return true;
  }

  ColumnReader getColumn() {
    return stored.column();
  }

  int getOffset() {
    return offset;
  }

  @Override
  public Object getDictionaryKey() {
    return List.of(WidenedCodes.class, first, last);
  }

  @Override
  public int getCodeCount() {
    return (int) (last - first + 1);
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    stored.readCodes(block, codes);
    for (int row = 0, rowCount = offset == 0 ? 0 : block.getCount(); row < rowCount; row++) {
      codes[row] += offset;
    }
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = first + codes[index];
    }
    return LongVector.of(values);
  }

  @Override
  public int findCommonCode(long pages) {
    int code = stored.findCommonCode(pages);
    return code < 0 ? code : code + offset;
  }
}
