package dev.skipline.engine.group;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.Decimal128;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Interns NUMERIC values under SQL equality, and keeps the scale of each one's first occurrence.
 * The values stay unboxed until one of them exceeds a long.
 */
final class NumericInterner implements ValueInterner {
  /** A map entry at the lowest load factor. */
  private static final int BYTES_PER_KEY = 32;

  private static final int BYTES_PER_BOXED_VALUE = 64;

  private final MemoryReservation memory;
  private final Long2IntOpenHashMap idsByKey = new Long2IntOpenHashMap();

  /** The values without a key, stripped of trailing zeros. */
  private final Object2IntOpenHashMap<BigDecimal> idsByValue = new Object2IntOpenHashMap<>();

  private final Decimal128 number = new Decimal128();
  private long[] unscaledValues = {};
  private byte[] scales = {};
  private boolean[] nulls = {};
  private Object @Nullable [] boxedValues;
  private int nullId = -1;
  private int valueCount;

  /** The charge for map entries and boxed values, without the arrays. */
  private long entryBytes;

  NumericInterner(MemoryReservation memory) {
    this.memory = memory;
    idsByKey.defaultReturnValue(-1);
    idsByValue.defaultReturnValue(-1);
  }

  @Override
  public void mapValues(Vector values, int rowCount, boolean insert, int[] ids) {
    UnboxedDecimals decimals = UnboxedDecimals.find(values);
    for (int row = 0; row < rowCount; row++) {
      if (!values.isNull(row)) {
        long key = NumericKeys.computeKey(values, row);
        if (key != NumericKeys.NO_KEY
            && insert
            && boxedValues == null
            && decimals != null
            && decimals.highs() == null) {
          ids[row] = internUnboxed(key, decimals.lows()[row], decimals.getScale(row));
          continue;
        }
        int id = key == NumericKeys.NO_KEY ? -1 : idsByKey.get(key);
        ids[row] =
            id >= 0 || (key != NumericKeys.NO_KEY && !insert)
                ? id
                : mapValue((BigDecimal) requireNonNull(values.getValue(row)), key, insert);
      } else {
        if (nullId < 0 && insert) {
          nullId = appendValue(BigDecimal.ZERO);
          nulls[nullId] = true;
        }
        ids[row] = nullId;
      }
    }
  }

  private int internUnboxed(long key, long unscaled, int scale) {
    int id = idsByKey.putIfAbsent(key, valueCount);
    if (id >= 0) {
      return id;
    }
    chargeEntry(BYTES_PER_KEY);
    return appendUnboxed(unscaled, scale);
  }

  private int appendUnboxed(long unscaled, int scale) {
    nulls = memory.growArray(nulls, valueCount + 1L);
    unscaledValues = memory.growArray(unscaledValues, valueCount + 1L);
    scales = memory.growArray(scales, valueCount + 1L);
    unscaledValues[valueCount] = unscaled;
    scales[valueCount] = (byte) scale;
    return valueCount++;
  }

  private int mapValue(BigDecimal value, long key, boolean insert) {
    if (key != NumericKeys.NO_KEY) {
      int id = idsByKey.get(key);
      if (id < 0 && insert) {
        chargeEntry(BYTES_PER_KEY);
        id = appendValue(value);
        idsByKey.put(key, id);
      }
      return id;
    }
    BigDecimal stripped = value.stripTrailingZeros();
    int id = idsByValue.getInt(stripped);
    if (id < 0 && insert) {
      chargeEntry(BYTES_PER_KEY + ObjectVector.estimateValueBytes(value));
      id = appendValue(value);
      idsByValue.put(stripped, id);
    }
    return id;
  }

  private int appendValue(BigDecimal value) {
    if (boxedValues == null && number.setValue(value) && number.fitsLong()) {
      return appendUnboxed(number.getLow(), number.getScale());
    }
    nulls = memory.growArray(nulls, valueCount + 1L);
    if (boxedValues == null) {
      chargeEntry((long) BYTES_PER_BOXED_VALUE * valueCount);
      boxedValues = memory.growArray(new Object[0], valueCount + 1L);
      for (int id = 0; id < valueCount; id++) {
        boxedValues[id] = BigDecimal.valueOf(unscaledValues[id], scales[id]);
      }
    }
    chargeEntry(BYTES_PER_BOXED_VALUE);
    boxedValues = memory.growArray(boxedValues, valueCount + 1L);
    boxedValues[valueCount] = value;
    return valueCount++;
  }

  private void chargeEntry(long bytes) {
    memory.addBytes(bytes);
    entryBytes += bytes;
  }

  @Override
  public void clearValues() {
    long arrayBytes =
        8L * (unscaledValues.length + (boxedValues == null ? 0 : boxedValues.length))
            + scales.length
            + nulls.length;
    memory.addBytes(-entryBytes - arrayBytes);
    entryBytes = 0;
    unscaledValues = new long[0];
    scales = new byte[0];
    nulls = new boolean[0];
    boxedValues = null;
    nullId = -1;
    valueCount = 0;
    idsByKey.clear();
    idsByValue.clear();
  }

  @Override
  public int getValueCount() {
    return valueCount;
  }

  @Override
  public Vector getValues() {
    boolean[] flags = nullId < 0 ? null : nulls;
    return boxedValues == null
        ? ObjectVector.ofUnboxed(
            valueCount, new UnboxedDecimals(unscaledValues, null, scales, 0), flags)
        : new ObjectVector(valueCount, boxedValues, flags);
  }
}
