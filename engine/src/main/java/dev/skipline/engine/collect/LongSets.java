package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A set of longs for each group: in {@link SmallSets}, or else a {@link LongSet}. */
final class LongSets implements GroupValues, SmallSets.LargeSets {
  private static final int BYTES_PER_SET = 64;

  private final MemoryReservation memory;
  private final LongDeduplicator deduplicator;
  private final OffsetSorter sorter;
  private final SmallSets smallSets;
  private @Nullable LongSet[] sets = {};
  private final IntArrayList largeGroups = new IntArrayList();
  private boolean allowsOffsets;

  LongSets(MemoryReservation memory) {
    this.memory = memory;
    sorter = new OffsetSorter(memory);
    deduplicator = new LongDeduplicator(memory);
    smallSets = new SmallSets(1, memory, new WordDeduplicator(memory), this);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    sets = memory.growArray(sets, groupCount);
  }

  @Override
  public void allowCompactSections() {
    allowsOffsets = true;
  }

  @Override
  public boolean clearGroups() {
    smallSets.clearRows();
    largeGroups.forEach(group -> {
      getSet(group).releaseMemory();
      memory.addBytes(-BYTES_PER_SET);
      sets[group] = null;
    });
    largeGroups.clear();
    return true;
  }

  @Override
  public boolean hasSet(int group) {
    return sets[group] != null;
  }

  @Override
  public void addRows(int group, long[] words, int from, int to) {
    getSet(group).addValues(words, from, to);
  }

  private LongSet getSet(int group) {
    LongSet set = sets[group];
    if (set == null) {
      memory.addBytes(BYTES_PER_SET);
      set = new LongSet(memory, deduplicator);
      sets[group] = set;
      largeGroups.add(group);
      smallSets.invalidateOrder();
    }
    return set;
  }

  @Override
  public void addValues(int[] groupIds, Vector vector) {
    long[] values = Vectors.toSortKeys(vector);
    boolean[] nulls = vector.nulls();
    int count = vector.size();
    if (nulls == null && count >= SmallSets.MAX_ROWS && isOneGroup(groupIds, count)) {
      getSet(groupIds[0]).addValues(values, count);
      return;
    }
    for (int row = 0; row < count; row++) {
      if (nulls == null || !nulls[row]) {
        addValue(groupIds[row], values[row]);
      }
    }
  }

  void addValue(int group, long value) {
    LongSet set = sets[group];
    if (set == null) {
      smallSets.addValue(group, value);
    } else {
      set.addValue(value);
    }
  }

  private static boolean isOneGroup(int[] groupIds, int count) {
    return groupIds[0] == groupIds[count - 1]
        && DenseKernels.countEqual(groupIds, count, groupIds[0]) == count;
  }

  @Override
  public void addSerialized(int[] groupIds, List<Vector> columns) {
    TextVector serialized = (TextVector) columns.getFirst();
    byte[] bytes = serialized.bytes();
    for (int row = 0; row < serialized.size(); row++) {
      for (int start = serialized.starts()[row], end; start < serialized.ends()[row]; start = end) {
        end = start + LongSection.readLength(bytes, start);
        addSection(groupIds[row], bytes, start, end);
      }
    }
  }

  private void addSection(int group, byte[] bytes, int start, int end) {
    LongSection kind = LongSection.readKind(bytes, start);
    int count =
        kind == LongSection.VALUES || kind == LongSection.OFFSETS
            ? LongOffsets.countValues(bytes, start, end)
            : Integer.MAX_VALUE;
    if (count >= SmallSets.MAX_ROWS) {
      getSet(group).addSection(new ByteRange(bytes, start, end));
      return;
    }
    long[] values = deduplicator.getBlock();
    LongOffsets.readValues(bytes, start, end, 0, count, values);
    for (int i = 0; i < count; i++) {
      addValue(group, values[i]);
    }
  }

  @Override
  public List<Vector> serializeGroups(int from, int count) {
    smallSets.prepareRead();
    long[] values = smallSets.getWords();
    byte[] widths = new byte[count];
    TextVector serialized =
        ByteRange.concatenateRows(
            count,
            row -> {
              int start = smallSets.getStart(from + row);
              int valueCount = smallSets.countWords(from + row);
              widths[row] =
                  (byte)
                      (allowsOffsets
                          ? LongOffsets.chooseWidth(values, start, start + valueCount)
                          : Long.BYTES);
              return LongOffsets.countBytes(valueCount, widths[row]);
            },
            row -> {
              LongSet set = sets[from + row];
              return set == null ? List.of() : set.serialize(sorter, allowsOffsets);
            },
            memory::addBytes);
    for (int row = 0; row < count; row++) {
      int start = smallSets.getStart(from + row);
      int end = start + smallSets.countWords(from + row);
      if (end > start) {
        LongOffsets.writeSection(
            values, start, end, widths[row], serialized.bytes(), serialized.starts()[row]);
      }
    }
    return List.of(serialized);
  }

  @Override
  public long countValues(int group) {
    smallSets.prepareRead();
    LongSet set = sets[group];
    return set == null ? smallSets.countWords(group) : set.countValues();
  }

  @Override
  public Vector readValues(int group, DataType type) {
    smallSets.prepareRead();
    LongSet set = sets[group];
    int start = smallSets.getStart(group);
    long[] keys =
        set == null
            ? Arrays.copyOfRange(smallSets.getWords(), start, start + smallSets.countWords(group))
            : set.listValues();
    return Vectors.fromSortKeys(type, keys.length, keys, null);
  }
}
