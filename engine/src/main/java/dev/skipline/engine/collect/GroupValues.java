package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import java.util.List;

/** A list or set of values for each group. */
public sealed interface GroupValues permits ValueLists, LongSets, TextSets {
  /** Creates collections of strings, or else of sort keys. */
  static GroupValues create(boolean holdsText, boolean distinct, MemoryReservation memory) {
    if (!distinct) {
      return new ValueLists(holdsText, memory);
    }
    return holdsText ? new TextSets(memory) : new LongSets(memory);
  }

  void ensureCapacity(int groupCount);

  /** Empties all groups and keeps the memory, or returns false if it must be replaced instead. */
  default boolean clearGroups() {
    return false;
  }

  /**
   * Lets serialized sets have the sections of protocol 6: {@link WordSection} and {@link
   * LongOffsets}.
   */
  default void allowCompactSections() {}

  /** Adds the rows that are not NULL. */
  void addValues(int[] groupIds, Vector values);

  /** Adds the result of {@link HexText#createBatch} to sets of strings. */
  default void addHexText(int[] groupIds, Batch words) {
    throw new UnsupportedOperationException("only sets of strings take hexadecimal words");
  }

  /** Adds the results of {@link #serializeGroups}, whose bytes may be retained. */
  void addSerialized(int[] groupIds, List<Vector> columns);

  /**
   * Returns the groups {@code [from, from + count)} as TEXT: two columns for sets of strings,
   * otherwise one.
   */
  List<Vector> serializeGroups(int from, int count);

  long countValues(int group);

  /**
   * Returns a group's strings, or its sort keys as values of {@code type}; a list keeps its order.
   */
  Vector readValues(int group, DataType type);
}
