package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Integers;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ArrayKernels;
import dev.skipline.storage.encoding.CodeMapper;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.DoubleFormat;
import dev.skipline.storage.encoding.KeyRange;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Codes for a range of {@link KeyRange keys} that contains those of all chunks so far, so that an
 * expression is evaluated on it once and not for each chunk's own range. NULL has the last code,
 * once a chunk has had one. This object follows its reader from chunk to chunk.
 */
final class WidenedCodes implements CodedValues {
  /** A chunk with fewer codes is evaluated quickly by itself. */
  private static final int MIN_CHUNK_CODES = 256;

  private static final int MAX_CODE_COUNT = 1 << 17;
  private static final int MIN_ROWS_PER_CODE = 4;

  private final CodedValues.Stored stored;
  private long first = Long.MAX_VALUE;
  private long last = Long.MIN_VALUE;
  private @Nullable DoubleFormat format;
  private boolean hasNull;
  private long totalRowCount;

  /** The range of the current chunk. */
  private @Nullable KeyRange range;

  WidenedCodes(ColumnReader column) {
    stored = new CodedValues.Stored(column);
  }

  /** Whether a column of {@code type} can have such codes. */
  static boolean supportsType(DataType type) {
    return type.kind().isInteger() || type.kind().isFloatingPoint();
  }

  /**
   * Returns whether these codes serve {@code rowCount} rows of the current chunk. If {@code
   * requiresShift} is set, each must be the stored code plus {@link #getOffset}.
   */
  boolean prepareChunk(int rowCount, boolean requiresShift) {
    totalRowCount += rowCount;
    ColumnChunk chunk = stored.column().accessPages(0);
    int codeCount = stored.getCodeCount();
    KeyRange keys = codeCount > 0 && codeCount < MIN_CHUNK_CODES ? null : chunk.findKeyRange();
    if (keys == null
        || (keys.format() != null && !keys.hasDecimals())
        || (requiresShift
            && (chunk.getNullCount() > 0
                || keys.step() != 1
                || keys.maxOffset() + 1 != codeCount))) {
      return false;
    }
    if (!Objects.equals(format, keys.format())) {
      format = keys.format();
      first = Long.MAX_VALUE;
      last = Long.MIN_VALUE;
      totalRowCount = rowCount;
    }
    if ((keys.first() < first || keys.getLastKey() > last)
        && !extendRange(Math.min(keys.first(), first), Math.max(keys.getLastKey(), last))) {
      return false;
    }
    hasNull |= chunk.getNullCount() > 0;
    range = keys;
    return true;
  }

  /** A bound that is exceeded moves by up to half the span more, so that it settles. */
  private boolean extendRange(long min, long max) {
    long span = LongMath.saturatedSubtract(max, min);
    long room = Math.min(MAX_CODE_COUNT, totalRowCount / MIN_ROWS_PER_CODE);
    if (span >= room) {
      return false;
    }
    long margin = Math.min(span, MAX_CODE_COUNT - 1 - span) / 2;
    long maxKey =
        format == null ? Integers.getMaxValue(stored.column().getType().kind()) : Long.MAX_VALUE;
    // A range does not grow across zero, where divisions and logarithms fail.
    long newFirst =
        min < first
            ? Math.max(
                min >= 0 ? Math.min(min, 1) : ~maxKey, LongMath.saturatedSubtract(min, margin))
            : min;
    long newLast =
        max > last ? Math.min(max >= 0 ? maxKey : -1, LongMath.saturatedAdd(max, margin)) : max;
    if (newLast - newFirst >= room) {
      return false;
    }
    first = newFirst;
    last = newLast;
    return true;
  }

  ColumnReader getColumn() {
    return stored.column();
  }

  /** Returns the code of the current chunk's least value. */
  int getOffset() {
    return (int) (requireNonNull(range).first() - first);
  }

  @Override
  public Object getDictionaryKey() {
    return Arrays.asList(WidenedCodes.class, first, last, format, hasNull);
  }

  @Override
  public int getCodeCount() {
    return (int) (last - first + (hasNull ? 2 : 1));
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    readCodes(block, CodeMapper.IDENTITY, codes);
  }

  @Override
  public void readCodes(RowBlock block, CodeMapper mapper, int[] codes) {
    CodeMapper conversion = this::convertOffsets;
    stored.column().readOffsets(block, conversion.andThen(mapper), codes);
  }

  private void convertOffsets(int[] offsets, int count) {
    KeyRange keys = requireNonNull(range);
    ArrayKernels.scaleCodes(
        offsets, count, getOffset(), (int) keys.step(), keys.maxOffset() + 1, getCodeCount() - 1);
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    long[] keys = new long[count];
    boolean[] nulls = hasNull ? new boolean[count] : null;
    for (int index = 0; index < count; index++) {
      boolean isNull = codes[index] > last - first;
      keys[index] = isNull ? 0 : first + codes[index];
      if (nulls != null) {
        nulls[index] = isNull;
      }
    }
    if (format == null) {
      return new LongVector(count, keys, nulls);
    }
    double[] values = new double[count];
    format.decodeKeys(keys, count, values);
    return new DoubleVector(count, values, nulls);
  }

  @Override
  public int findCommonCode(long pages) {
    int[] code = {stored.findCommonCode(pages)};
    if (code[0] >= 0) {
      stored.column().accessPages(0).createOffsetMapper(1).mapCodes(code, 1);
      convertOffsets(code, 1);
    }
    return code[0];
  }
}
