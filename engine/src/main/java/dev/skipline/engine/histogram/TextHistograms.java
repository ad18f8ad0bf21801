package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.ByteRange;
import dev.skipline.engine.collect.TextEntries;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Histograms of the IDs that one dictionary gives to strings. A group is serialized as its distinct
 * strings, each one of the {@link TextEntries} followed by its count as a little-endian long.
 */
final class TextHistograms implements GroupHistograms {
  private record Entries(TextVector values, LongArrayList counts) {}

  private final MemoryReservation memory;
  private final GroupTable dictionary;
  private final SortKeyHistograms histograms;

  TextHistograms(MemoryReservation memory) {
    this.memory = memory;
    dictionary = new GroupTable(List.of(DataType.TEXT), memory);
    histograms = new SortKeyHistograms(DataType.BIGINT, memory);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    histograms.ensureCapacity(groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Vector values, long @Nullable [] counts) {
    int[] ids = new int[values.size()];
    dictionary.addKeys(new Batch(ids.length, List.of(values)), ids);
    histograms.addValues(
        groupIds, new LongVector(ids.length, Vectors.widenToLongs(ids), values.nulls()), counts);
  }

  @Override
  public void addSerialized(int[] groupIds, TextVector states) {
    int capacity =
        (int) Math.min(HistogramSection.MAX_ENTRIES, Vectors.countTextBytes(states) / Long.BYTES);
    int[] groups = new int[capacity];
    int[] starts = new int[capacity];
    int[] ends = new int[capacity];
    long[] counts = new long[capacity];
    byte[] bytes = states.bytes();
    int size = 0;
    for (int row = 0; row < states.size(); row++) {
      int offset = states.starts()[row];
      while (offset < states.ends()[row]) {
        groups[size] = groupIds[row];
        ends[size] = offset + TextEntries.readSize(bytes, offset);
        starts[size] = ends[size] - TextEntries.readLength(bytes, offset);
        counts[size] = LittleEndian.getLong(bytes, ends[size]);
        offset = ends[size++] + Long.BYTES;
        if (size == capacity) {
          addValues(groups, new TextVector(size, bytes, starts, ends, null), counts);
          size = 0;
        }
      }
    }
    addValues(groups, new TextVector(size, bytes, starts, ends, null), counts);
  }

  @Override
  public TextVector serializeGroups(int from, int count) {
    // The rows exist twice while they are concatenated.
    return ByteRange.concatenateRows(
        count, row -> List.of(serializeGroup(from + row)), bytes -> memory.addBytes(2 * bytes));
  }

  private ByteRange serializeGroup(int group) {
    Entries entries = readEntries(group);
    TextVector values = entries.values;
    long byteCount = 0;
    for (int row = 0; row < values.size(); row++) {
      byteCount += TextEntries.countBytes(values.getLength(row)) + Long.BYTES;
    }
    memory.checkAvailable(byteCount);
    byte[] bytes = new byte[ByteRange.checkSize(byteCount)];
    for (int row = 0, offset = 0; row < values.size(); row++, offset += Long.BYTES) {
      TextEntries.writeEntry(values, row, bytes, offset);
      offset += TextEntries.countBytes(values.getLength(row));
      LittleEndian.putLong(bytes, offset, entries.counts.getLong(row));
    }
    return new ByteRange(bytes, 0, bytes.length);
  }

  private Entries readEntries(int group) {
    Histogram histogram = histograms.getHistogram(group);
    memory.checkAvailable(
        (SortedDistribution.BYTES_PER_ROW + 32)
            * Math.min(histogram.countEntries(), dictionary.getGroupCount()));
    IntArrayList ids = new IntArrayList();
    LongArrayList idCounts = new LongArrayList();
    HistogramSearch.readDistinctEntries(
        histogram,
        (values, counts, entryCount) -> {
          for (int i = 0; i < entryCount; i++) {
            ids.add((int) values[i]);
            idCounts.add(counts == null ? 1 : counts[i]);
          }
        });
    return new Entries((TextVector) dictionary.selectKeys(ids.toIntArray()).getColumn(0), idCounts);
  }

  @Override
  public Distribution readDistribution(int group) {
    Entries entries = readEntries(group);
    return new SortedDistribution(entries.values, entries.counts::getLong);
  }
}
