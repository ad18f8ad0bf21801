package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** A set of longs as {@link LongRun}s, in which a value may repeat. */
final class LongRuns {
  /** The values of a run that the set writes itself. */
  static final int RUN_VALUE_COUNT = 1 << 16;

  private final MemoryReservation memory;
  private final LongDeduplicator deduplicator;
  private List<ByteRange> sections = new ArrayList<>();
  private long estimatedValueCount;
  private long nextSampleValueCount = 4 * RUN_VALUE_COUNT;

  LongRuns(MemoryReservation memory, LongDeduplicator deduplicator) {
    this.memory = memory;
    this.deduplicator = deduplicator;
  }

  boolean isEmpty() {
    return sections.isEmpty();
  }

  /** Returns a little more than the number of values, with their repeats. */
  long getEstimatedValueCount() {
    return estimatedValueCount;
  }

  void addRun(ByteRange section) {
    memory.addBytes(section.getLength());
    sections.add(section);
    estimatedValueCount += new LongRun(section).estimateValueCount();
  }

  void clearRuns() {
    memory.addBytes(-ByteRange.sumLengths(sections));
    sections = new ArrayList<>();
    estimatedValueCount = 0;
  }

  private List<LongRun> openRuns() {
    return sections.stream().map(LongRun::new).toList();
  }

  /** Passes all values with their repeats, in blocks with their count. */
  void readValues(ObjIntConsumer<long[]> consumer) {
    openRuns().forEach(run -> run.readValues(consumer));
  }

  /** Passes the distinct values of each partition and their count, and returns the total count. */
  long readDistinctValues(ObjIntConsumer<long[]> consumer) {
    return mergeRuns(openRuns(), consumer);
  }

  long countDistinctValues() {
    return readDistinctValues((_, _) -> {});
  }

  private long mergeRuns(List<LongRun> runs, ObjIntConsumer<long[]> consumer) {
    long totalCount = 0;
    for (int partition = 0; partition < LongRun.PARTITION_COUNT; partition++) {
      int count = deduplicator.mergePartition(runs, partition);
      consumer.accept(deduplicator.getDistinctValues(), count);
      totalCount += count;
    }
    return totalCount;
  }

  /** Keeps memory proportional to the distinct values and not to the input. */
  void compactIfGrown() {
    if (estimatedValueCount >= nextSampleValueCount) {
      compactIfRepeated(6);
      nextSampleValueCount = 2 * estimatedValueCount;
    }
  }

  List<ByteRange> serialize() {
    compactIfRepeated(3);
    return sections;
  }

  /** Removes the duplicates if a sample has each value more than {@code minRepeats} times. */
  private void compactIfRepeated(int minRepeats) {
    List<LongRun> sample = openRuns();
    int first = sample.stream().mapToInt(LongRun::getNextPartition).min().orElseThrow();
    int end = sample.stream().mapToInt(LongRun::getEndPartition).max().orElseThrow();
    long sampleCount = deduplicator.mergePartition(sample, first);
    if (estimatedValueCount <= minRepeats * sampleCount * (end - first)) {
      return;
    }
    List<LongRun> runs = openRuns();
    clearRuns();
    LongArrayList pending = new LongArrayList();
    mergeRuns(
        runs,
        (values, count) -> {
          if (pending.size() >= RUN_VALUE_COUNT && count > 0) {
            addRun(LongRun.writeRun(pending.elements(), pending.size()));
            pending.clear();
          }
          pending.addElements(pending.size(), values, 0, count);
        });
    addRun(LongRun.writeRun(pending.elements(), pending.size()));
  }
}
