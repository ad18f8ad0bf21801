package dev.skipline.core.vector;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.type.Interval;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * Unconstrained numerics, intervals and arrays. The values are boxed, {@link UnboxedValues unboxed}
 * or both.
 */
@Tag(4)
public final class ObjectVector implements Vector {
  private final int size;
  private final boolean @Nullable [] nulls;
  private final @Nullable UnboxedValues unboxed;

  /** Racing threads box equal values. */
  private volatile Object @Nullable [] boxed;

  public ObjectVector(int size, Object[] values, boolean @Nullable [] nulls) {
    this(size, values, null, nulls);
  }

  private ObjectVector(
      int size,
      Object @Nullable [] boxed,
      @Nullable UnboxedValues unboxed,
      boolean @Nullable [] nulls) {
    this.size = size;
    this.boxed = boxed;
    this.unboxed = unboxed;
    this.nulls = nulls;
  }

  public static ObjectVector ofUnboxed(int size, UnboxedValues values, boolean @Nullable [] nulls) {
    return new ObjectVector(size, null, values, nulls);
  }

  /** Returns one row, which has both forms if {@code value} has an unboxed one. */
  public static ObjectVector ofValue(Object value) {
    UnboxedValues unboxed =
        switch (value) {
          case BigDecimal number -> UnboxedDecimals.unboxValue(number);
          case Interval interval -> UnboxedIntervals.unboxValue(interval);
          default -> null;
        };
    return new ObjectVector(1, new Object[] {value}, unboxed, null);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public boolean @Nullable [] nulls() {
    return nulls;
  }

  public @Nullable UnboxedValues unboxed() {
    return unboxed;
  }

  /** Returns the boxed values, which the first call creates if there are only unboxed ones. */
  public Object[] values() {
    Object[] values = boxed;
    if (values == null) {
      values = new Object[size];
      Arrays.setAll(values, requireNonNull(unboxed)::boxValue);
      boxed = values;
    }
    return values;
  }

  @Override
  public @Nullable Object getValue(int row) {
    Object[] values = boxed;
    return isNull(row)
        ? null
        : values != null ? values[row] : requireNonNull(unboxed).boxValue(row);
  }

  /** Returns a vector over the same arrays, with at most as many rows and other NULL flags. */
  public ObjectVector shareValues(int newSize, boolean @Nullable [] newNulls) {
    return new ObjectVector(newSize, boxed, unboxed, newNulls);
  }

  @Override
  public ObjectVector selectRows(int[] rows, int count) {
    Object[] values = boxed;
    Object[] selected = null;
    if (values != null) {
      selected = new Object[count];
      for (int i = 0; i < count; i++) {
        selected[i] = values[rows[i]];
      }
    }
    return new ObjectVector(
        count,
        selected,
        unboxed == null ? null : unboxed.selectRows(rows, count),
        NullFlags.selectRows(nulls, rows, count));
  }

  @Override
  public long estimateCopyBytes(int firstRow, int count) {
    if (unboxed != null) {
      return estimateUnboxedRowBytes() * count;
    }
    Object[] values = values();
    long byteCount = 0;
    long valueBytes = 0;
    for (int row = firstRow; row < firstRow + count; row++) {
      if (row == firstRow || !isSameInstance(values[row], values[row - 1])) {
        valueBytes = estimateValueBytes(values[row]);
      }
      byteCount += valueBytes;
    }
    return byteCount;
  }

  @Override
  public long estimateBytes() {
    if (unboxed != null) {
      return 96 + estimateUnboxedRowBytes() * size;
    }
    Object[] values = values();
    long byteCount = 48 + 8L * values.length;
    for (int row = 0; row < size; row++) {
      if (row == 0 || !isSameInstance(values[row], values[row - 1])) {
        byteCount += estimateValueBytes(values[row]);
      }
    }
    return byteCount;
  }

  /** Includes the object that {@link #values} may add, so that the estimate never grows. */
  private long estimateUnboxedRowBytes() {
    return unboxed instanceof UnboxedDecimals decimals && decimals.highs() != null ? 144 : 64;
  }

  /** Returns the approximate heap bytes of a boxed value. */
  public static long estimateValueBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 8;
      case String text -> 48L + text.length();
      case BigDecimal number when number.precision() > 18 -> 112L + number.precision() / 2;
      // Other lists compute their elements, as a series does.
      case List<?> elements when elements instanceof RandomAccess -> {
        long byteCount = 48;
        for (Object element : elements) {
          byteCount += estimateValueBytes(element);
        }
        yield byteCount;
      }
      default -> 48;
    };
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSameInstance(@Nullable Object left, @Nullable Object right) {
    return left == right;
  }
}
