package dev.skipline.engine.histogram;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.ByteRange;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link Histogram} of sort keys for each group, serialized as {@link HistogramSection}s. */
final class SortKeyHistograms implements GroupHistograms {
  /** A smaller section takes more memory than its decoded entries. */
  private static final int MIN_COPIED_ENTRIES = 12;

  private final DataType type;
  private final MemoryReservation memory;
  private final Histogram.Workspace workspace;

  /** Separate from the workspace's, since an addition can compact a histogram. */
  private final SectionDecoder inputDecoder;

  private final DenseCounts denseCounts;
  private Histogram[] histograms = {};
  private int groupCount;

  SortKeyHistograms(DataType type, MemoryReservation memory) {
    this.type = type;
    this.memory = memory;
    workspace = new Histogram.Workspace(memory);
    inputDecoder = new SectionDecoder(memory);
    denseCounts = new DenseCounts(memory, group -> histograms[group]);
  }

  Histogram getHistogram(int group) {
    denseCounts.flushCounts();
    return histograms[group];
  }

  @Override
  public void ensureCapacity(int minGroupCount) {
    histograms = memory.growArray(histograms, minGroupCount);
    while (groupCount < minGroupCount) {
      memory.addBytes(Histogram.OBJECT_BYTES);
      histograms[groupCount++] = new Histogram(workspace);
    }
  }

  @Override
  public void addValues(int[] groupIds, Vector values, long @Nullable [] counts) {
    Histogram[] histogramsByGroup = histograms;
    long[] keys = Vectors.toReversibleSortKeys(values);
    boolean[] nulls = values.nulls();
    if (counts == null && denseCounts.addValues(groupIds, keys, nulls, values.size(), groupCount)) {
      return;
    }
    if (groupCount == 1 && nulls == null) {
      histogramsByGroup[0].addEntries(keys, counts, values.size());
      return;
    }
    for (int row = 0, rowCount = values.size(); row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        histogramsByGroup[groupIds[row]].addValue(keys[row], counts == null ? 1 : counts[row]);
      }
    }
  }

  @Override
  public void addSerialized(int[] groupIds, TextVector states) {
    for (int row = 0; row < states.size(); row++) {
      Histogram target = histograms[groupIds[row]];
      for (int offset = states.starts()[row];
          offset < states.ends()[row];
          offset += HistogramSection.readLength(states.bytes(), offset)) {
        if (HistogramSection.readEntryCount(states.bytes(), offset) < MIN_COPIED_ENTRIES) {
          inputDecoder.decodeSection(states.bytes(), offset, target::addEntries);
        } else {
          target.addSection(states.bytes(), offset);
        }
      }
    }
  }

  @Override
  public TextVector serializeGroups(int from, int count) {
    return ByteRange.concatenateRows(count, row -> serializeGroup(from + row), memory::addBytes);
  }

  private List<ByteRange> serializeGroup(int group) {
    List<byte[]> sections = getHistogram(group).serializeEntries();
    List<ByteRange> ranges = new ArrayList<>(sections.size());
    for (byte[] section : sections) {
      ranges.add(new ByteRange(section, 0, HistogramSection.readLength(section, 0)));
    }
    return ranges;
  }

  @Override
  public Distribution readDistribution(int group) {
    return new SortKeyDistribution(type, getHistogram(group));
  }
}
