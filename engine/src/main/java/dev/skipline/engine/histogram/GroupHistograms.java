package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import org.jspecify.annotations.Nullable;

/** Each group's values other than NULL, with their counts. */
public sealed interface GroupHistograms permits SortKeyHistograms, TextHistograms {
  /** {@code type} must have sort keys or be text. */
  static GroupHistograms create(DataType type, MemoryReservation memory) {
    return Vectors.hasSortKeys(type)
        ? new SortKeyHistograms(type, memory)
        : new TextHistograms(memory);
  }

  void ensureCapacity(int groupCount);

  /** Adds each row {@code counts[row]} times, at least once. Null {@code counts} are all 1. */
  void addValues(int[] groupIds, Vector values, long @Nullable [] counts);

  /** Adds the results of {@link #serializeGroups}, which are not retained. */
  void addSerialized(int[] groupIds, TextVector states);

  /** Returns the groups {@code [from, from + count)}, one in each row. */
  TextVector serializeGroups(int from, int count);

  /** The result is valid until the next call of any method. */
  Distribution readDistribution(int group);
}
