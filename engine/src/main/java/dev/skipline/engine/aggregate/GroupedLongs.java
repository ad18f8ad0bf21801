package dev.skipline.engine.aggregate;

import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A multiset or set of longs for each group. Additions are appended to one log; compaction sorts
 * the log by group and removes duplicates in bulk, which is cheaper than a cache miss per value.
 */
final class GroupedLongs {
  private static final int MIN_COMPACTION_SIZE = 1 << 19;

  private final MemoryReservation memory;
  private final @Nullable LongDeduplicator deduplicator;
  private long[] values = {};
  private int size;
  private int groupCount;

  /** The group of each value after the compacted ones; 0 past the end of the array. */
  private int[] pendingGroups = {};

  /** The end of each group's values among the compacted ones. */
  private int[] ends = {};

  private int compactedSize;

  GroupedLongs(boolean distinct, MemoryReservation memory) {
    this.memory = memory;
    deduplicator = distinct ? new LongDeduplicator(memory) : null;
  }

  void setGroupCount(int count) {
    memory.addBytes(8L * (count - groupCount));
    groupCount = count;
  }

  /** Adds {@code added[0..count)}, except where {@code skipped} is true. */
  void addValues(int[] groupIds, long[] added, boolean @Nullable [] skipped, int count) {
    if (deduplicator != null
        && size >= Math.max(MIN_COMPACTION_SIZE - count, 4L * compactedSize + groupCount)) {
      compact();
    }
    values = memory.growArray(values, (long) size + count);
    if (skipped == null && groupCount == 1) {
      System.arraycopy(added, 0, values, size, count);
      size += count;
      return;
    }
    pendingGroups = memory.growArray(pendingGroups, (long) size + count - compactedSize);
    int end = size;
    for (int i = 0; i < count; i++) {
      values[end] = added[i];
      pendingGroups[end - compactedSize] = groupIds[i];
      end += skipped != null && skipped[i] ? 0 : 1;
    }
    size = end;
  }

  int countValues(int group) {
    compact();
    return ends[group] - getStart(group);
  }

  long[] copyValues(int group) {
    compact();
    return Arrays.copyOfRange(values, getStart(group), ends[group]);
  }

  private int getStart(int group) {
    return group == 0 ? 0 : ends[group - 1];
  }

  private void compact() {
    if (size == compactedSize && ends.length == groupCount) {
      return;
    }
    ends = groupCount == 1 ? new int[] {size} : sortByGroup();
    if (deduplicator != null) {
      int start = 0;
      size = 0;
      for (int group = 0; group < groupCount; group++) {
        size = deduplicator.removeDuplicates(values, start, ends[group], size);
        start = ends[group];
        ends[group] = size;
      }
    }
    compactedSize = size;
  }

  private int[] sortByGroup() {
    int pendingCount = size - compactedSize;
    pendingGroups = memory.growArray(pendingGroups, pendingCount);
    int[] offsets = new int[groupCount];
    for (int group = 0; group < ends.length; group++) {
      offsets[group] = ends[group] - getStart(group);
    }
    for (int i = 0; i < pendingCount; i++) {
      offsets[pendingGroups[i]]++;
    }
    Vectors.convertCountsToOffsets(offsets);
    long[] sorted = memory.growArray(new long[0], size);
    for (int group = 0; group < ends.length; group++) {
      int count = ends[group] - getStart(group);
      System.arraycopy(values, getStart(group), sorted, offsets[group], count);
      offsets[group] += count;
    }
    for (int i = 0; i < pendingCount; i++) {
      sorted[offsets[pendingGroups[i]]++] = values[compactedSize + i];
    }
    memory.addBytes(-8L * values.length);
    values = sorted;
    return offsets;
  }
}
