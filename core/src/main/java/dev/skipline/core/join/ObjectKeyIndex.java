package dev.skipline.core.join;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;

/** The index of boxed keys: NUMERIC values and intervals. */
final class ObjectKeyIndex extends KeyIndex {
  private static final long ENTRY_BYTES = 64;

  private final Object2IntOpenHashMap<Object> positionsByKey;

  ObjectKeyIndex(Vector keys) {
    positionsByKey = new Object2IntOpenHashMap<>(keys.size());
    for (int index = 0; index < keys.size(); index++) {
      positionsByKey.put(ValueOrder.normalize(requireNonNull(keys.getValue(index))), index + 1);
    }
  }

  @Override
  void probeValues(Vector values, int[] positions) {
    for (int row = 0; row < values.size(); row++) {
      Object value = values.getValue(row);
      positions[row] = value == null ? 0 : positionsByKey.getInt(ValueOrder.normalize(value));
    }
  }

  @Override
  public long estimateBytes() {
    return ENTRY_BYTES * positionsByKey.size();
  }
}
