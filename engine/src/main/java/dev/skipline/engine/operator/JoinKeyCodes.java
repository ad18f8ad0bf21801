package dev.skipline.engine.operator;

import com.google.common.math.LongMath;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import org.jspecify.annotations.Nullable;

/**
 * Packs the integer, decimal and time keys of a join into one number: each key's offset from the
 * least build value, in a mixed radix. Few enough codes index an array, and others hash as one
 * word.
 */
final class JoinKeyCodes {
  private final long[] minimums;
  private final long[] valueCounts;
  private final long codeCount;

  private JoinKeyCodes(long[] minimums, long[] valueCounts, long codeCount) {
    this.minimums = minimums;
    this.valueCounts = valueCounts;
    this.codeCount = codeCount;
  }

  /** Returns null if a key has another representation, or the codes exceed 63 bits. */
  static @Nullable JoinKeyCodes create(Batch buildKeys) {
    long[] minimums = new long[buildKeys.columns().size()];
    long[] valueCounts = new long[minimums.length];
    long codeCount = 1;
    for (int index = 0; index < minimums.length; index++) {
      if (!(buildKeys.getColumn(index) instanceof LongVector keys)) {
        return null;
      }
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      for (int row = 0; row < buildKeys.rowCount(); row++) {
        if (!keys.isNull(row)) {
          minimum = Math.min(minimum, keys.values()[row]);
          maximum = Math.max(maximum, keys.values()[row]);
        }
      }
      minimums[index] = minimum;
      valueCounts[index] =
          minimum > maximum
              ? 0
              : LongMath.saturatedAdd(LongMath.saturatedSubtract(maximum, minimum), 1);
      codeCount = LongMath.saturatedMultiply(codeCount, valueCounts[index]);
      if (codeCount == Long.MAX_VALUE) {
        return null;
      }
    }
    return new JoinKeyCodes(minimums, valueCounts, codeCount);
  }

  long getCodeCount() {
    return codeCount;
  }

  /** Returns each row's code, or -1 if a key is NULL or outside the range of the build keys. */
  long[] encodeRows(Batch keys) {
    long[] codes = new long[keys.rowCount()];
    for (int index = 0; index < minimums.length; index++) {
      long[] values = ((LongVector) keys.getColumn(index)).values();
      boolean[] nulls = keys.getColumn(index).nulls();
      long minimum = minimums[index];
      long valueCount = valueCounts[index];
      for (int row = 0; row < codes.length; row++) {
        long offset = values[row] - minimum;
        boolean isAbsent =
            codes[row] < 0
                || Long.compareUnsigned(offset, valueCount) >= 0
                || (nulls != null && nulls[row]);
        codes[row] = isAbsent ? -1 : codes[row] * valueCount + offset;
      }
    }
    return codes;
  }
}
