package dev.skipline.engine.group;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.Object2IntOpenCustomHashMap;
import org.jspecify.annotations.Nullable;

/** Interns intervals and arrays under SQL equality. */
final class ObjectInterner implements ValueInterner {
  private static final int BYTES_PER_VALUE = 128;

  private final MemoryReservation memory;
  private final DataType type;
  private VectorBuilder distinctValues;
  private final Object2IntOpenCustomHashMap<@Nullable Object> idsByValue =
      new Object2IntOpenCustomHashMap<>(new SqlEquality());

  ObjectInterner(DataType type, MemoryReservation memory) {
    this.type = type;
    this.memory = memory;
    distinctValues = new VectorBuilder(type, 0);
    idsByValue.defaultReturnValue(-1);
  }

  @Override
  public void mapValues(Vector values, int rowCount, boolean insert, int[] ids) {
    for (int row = 0; row < rowCount; row++) {
      Object value = values.getValue(row);
      ids[row] = idsByValue.getInt(value);
      if (ids[row] < 0 && insert) {
        memory.addBytes(BYTES_PER_VALUE);
        ids[row] = distinctValues.size();
        idsByValue.put(value, ids[row]);
        distinctValues.appendValue(value);
      }
    }
  }

  @Override
  public void clearValues() {
    memory.addBytes((long) -BYTES_PER_VALUE * distinctValues.size());
    distinctValues = new VectorBuilder(type, 0);
    idsByValue.clear();
  }

  @Override
  public int getValueCount() {
    return distinctValues.size();
  }

  @Override
  public Vector getValues() {
    return distinctValues.build();
  }

  private static final class SqlEquality implements Hash.Strategy<@Nullable Object> {
    @Override
    public int hashCode(@Nullable Object value) {
      return Long.hashCode(ValueHashes.hashObject(value));
    }

    @Override
    public boolean equals(@Nullable Object left, @Nullable Object right) {
      return left == null ? right == null : right != null && ValueOrder.compare(left, right) == 0;
    }
  }
}
