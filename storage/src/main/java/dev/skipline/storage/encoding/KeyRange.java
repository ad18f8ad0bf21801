package dev.skipline.storage.encoding;

import org.jspecify.annotations.Nullable;

/**
 * The values of a numeric chunk as 32-bit <i>offsets</i>. The key of an offset is {@code first +
 * step * offset}, and NULL has the offset {@code maxOffset + 1}.
 *
 * @param format decodes the keys of a DOUBLE column; null in a LONG column, whose values they are
 */
public record KeyRange(long first, long step, int maxOffset, @Nullable DoubleFormat format) {
  public long getKey(int offset) {
    return first + step * offset;
  }

  public long getLastKey() {
    return getKey(maxOffset);
  }

  /** Whether the values are doubles of a decimal format, so none is NaN, infinite or -0.0. */
  public boolean hasDecimals() {
    return format != null && format.isDecimal();
  }
}
