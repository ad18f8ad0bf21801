package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import java.util.List;

/** A {@link LongSet} for each group. */
final class LongSets implements GroupValues {
  private static final int BYTES_PER_GROUP = 64;

  private final MemoryReservation memory;
  private final LongDeduplicator deduplicator;
  private final OffsetSorter sorter;
  private LongSet[] sets = {};
  private int groupCount;

  LongSets(MemoryReservation memory) {
    this.memory = memory;
    sorter = new OffsetSorter(memory);
    deduplicator = new LongDeduplicator(memory);
  }

  @Override
  public void ensureCapacity(int minGroupCount) {
    sets = memory.growArray(sets, minGroupCount);
    while (groupCount < minGroupCount) {
      memory.addBytes(BYTES_PER_GROUP);
      sets[groupCount++] = new LongSet(memory, deduplicator);
    }
  }

  @Override
  public void addValues(int[] groupIds, Vector vector) {
    LongSet[] setsByGroup = sets;
    long[] values = Vectors.toSortKeys(vector);
    boolean[] nulls = vector.nulls();
    if (nulls == null && vector.size() > 0 && isOneGroup(groupIds, vector.size())) {
      setsByGroup[groupIds[0]].addValues(values, vector.size());
      return;
    }
    for (int row = 0, count = vector.size(); row < count; row++) {
      if (nulls == null || !nulls[row]) {
        setsByGroup[groupIds[row]].addValue(values[row]);
      }
    }
  }

  void addValue(int group, long value) {
    sets[group].addValue(value);
  }

  private static boolean isOneGroup(int[] groupIds, int count) {
    return groupIds[0] == groupIds[count - 1]
        && DenseKernels.countEqual(groupIds, count, groupIds[0]) == count;
  }

  @Override
  public void addSerialized(int[] groupIds, List<Vector> columns) {
    TextVector serialized = (TextVector) columns.getFirst();
    for (int row = 0; row < serialized.size(); row++) {
      LongSection.forEachSection(serialized, row, sets[groupIds[row]]::addSection);
    }
  }

  @Override
  public List<Vector> serializeGroups(int from, int count) {
    return List.of(
        ByteRange.concatenateRows(
            count, row -> sets[from + row].serialize(sorter), memory::addBytes));
  }

  @Override
  public long countValues(int group) {
    return sets[group].countValues();
  }

  @Override
  public Vector readValues(int group, DataType type) {
    long[] keys = sets[group].listValues();
    return Vectors.fromSortKeys(type, keys.length, keys, null);
  }
}
