package dev.skipline.engine.group;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The values of one key column that equal their interned value in SQL but are not identical to it,
 * such as 0 and 0.00, or '1 month' and '30 days', by group ID.
 */
final class KeyVariants {
  /** A map entry at the lowest load factor. */
  private static final int BYTES_PER_ENTRY = 32;

  private final MemoryReservation memory;
  private Int2ObjectOpenHashMap<Object> valuesByGroup = new Int2ObjectOpenHashMap<>(0);
  private long chargedBytes;

  KeyVariants(MemoryReservation memory) {
    this.memory = memory;
  }

  void addVariant(int group, Object value) {
    long byteCount = BYTES_PER_ENTRY + ObjectVector.estimateValueBytes(value);
    memory.addBytes(byteCount);
    chargedBytes += byteCount;
    valuesByGroup.put(group, value);
  }

  /** Returns {@code interned}, the values of {@code groupIds}, with the variants substituted. */
  Vector applyVariants(Vector interned, int[] groupIds) {
    if (valuesByGroup.isEmpty()) {
      return interned;
    }
    Object[] values = ((ObjectVector) interned).values().clone();
    for (int i = 0; i < interned.size(); i++) {
      values[i] = valuesByGroup.getOrDefault(groupIds[i], values[i]);
    }
    return new ObjectVector(interned.size(), values, interned.nulls());
  }

  void clearVariants() {
    memory.addBytes(-chargedBytes);
    chargedBytes = 0;
    valuesByGroup = new Int2ObjectOpenHashMap<>(0);
  }
}
