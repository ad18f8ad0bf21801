package dev.skipline.cluster.write;

import dev.skipline.cluster.write.WriteProtocol.Sample;
import dev.skipline.cluster.write.WriteProtocol.Selection;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Divides one projection's rows into parts and segments. The selections cover every slot of every
 * day and the whole key space, so the samples decide only how even the segments are.
 */
final class BuildPlanner {
  private static final long MIN_SEGMENT_WEIGHT = 16 << 20;
  private static final long MAX_SEGMENT_WEIGHT = 128 << 20;
  private static final long LARGE_HOUR_WEIGHT = 4 * MAX_SEGMENT_WEIGHT;
  private static final long MIN_DOMINANT_HOUR_WEIGHT = 2 << 20;
  private static final int MAX_DAYS_PER_TASK = 32;

  /**
   * The tasks that complete some parts: key ranges of one part, or one task for several whole
   * parts.
   *
   * @param days the day of each part, ascending
   * @param taskWeight the estimated bytes of each selection
   */
  record Group(List<Integer> days, List<Selection> selections, long taskWeight) {}

  private final int nodeCount;
  private final long maxWeight;
  private final List<Group> groups = new ArrayList<>();

  // Small days that wait to share a task.
  private final List<Integer> pendingDays = new ArrayList<>();
  private final LongArrayList pendingSlotBounds = new LongArrayList();
  private long pendingWeight;

  private BuildPlanner(int nodeCount, long maxTaskWeight) {
    this.nodeCount = nodeCount;
    maxWeight = Math.clamp(maxTaskWeight, MIN_SEGMENT_WEIGHT, MAX_SEGMENT_WEIGHT);
  }

  /**
   * Returns the groups.
   *
   * @param days all days that have rows, ascending
   * @param separatesHours whether a large hour, or one with most of its day's rows, gets its own
   *     part; the day's other rows are then the late ones
   */
  static List<Group> planGroups(
      Collection<Integer> days,
      List<Sample> samples,
      boolean separatesHours,
      int nodeCount,
      long maxTaskWeight) {
    BuildPlanner planner = new BuildPlanner(nodeCount, maxTaskWeight);
    Map<Integer, List<Sample>> samplesByDay =
        samples.stream().collect(Collectors.groupingBy(sample -> TimeSlots.toDay(sample.slot())));
    for (int day : days) {
      planner.planDay(day, samplesByDay.getOrDefault(day, List.of()), separatesHours);
    }
    planner.flushPendingDays();
    return planner.groups;
  }

  private void planDay(int day, List<Sample> samples, boolean separatesHours) {
    long dayWeight = sumWeights(samples);
    List<Sample> otherSamples = new ArrayList<>();
    LongArrayList otherSlotBounds = LongArrayList.of(TimeSlots.getFirstSlot(day));
    samples.stream()
        .collect(Collectors.groupingBy(Sample::slot, TreeMap::new, Collectors.toList()))
        .forEach((slot, hourSamples) -> {
          long weight = sumWeights(hourSamples);
          boolean isDominant = weight >= Math.max(MIN_DOMINANT_HOUR_WEIGHT, dayWeight * 3 / 4);
          if (separatesHours && (isDominant || weight >= LARGE_HOUR_WEIGHT)) {
            LongArrayList hourBounds = LongArrayList.of(slot, slot + 1);
            splitByKey(day, hourBounds, hourSamples);
            otherSlotBounds.addAll(hourBounds);
          } else {
            otherSamples.addAll(hourSamples);
          }
        });
    otherSlotBounds.add(TimeSlots.getFirstSlot(day + 1L));
    long weight = sumWeights(otherSamples);
    if (weight >= MIN_SEGMENT_WEIGHT) {
      splitByKey(day, otherSlotBounds, otherSamples);
      return;
    }
    if (pendingWeight + weight > MIN_SEGMENT_WEIGHT || pendingDays.size() == MAX_DAYS_PER_TASK) {
      flushPendingDays();
    }
    pendingDays.add(day);
    pendingSlotBounds.addAll(otherSlotBounds);
    pendingWeight += weight;
  }

  /** More segments spread a hot part over more nodes, but each costs a query one more request. */
  private void splitByKey(int day, LongArrayList slotBounds, List<Sample> samples) {
    long weight = sumWeights(samples);
    long smallSegmentCount = weight / MIN_SEGMENT_WEIGHT;
    long spread = Math.min(smallSegmentCount, (long) (4 * Math.sqrt((double) smallSegmentCount)));
    long segmentCount = Math.max(Math.ceilDiv(weight, maxWeight), Math.clamp(spread, 1, nodeCount));
    long[] bounds = slotBounds.toLongArray();
    List<Selection> selections = new ArrayList<>();
    byte[] lowKey = null;
    long precedingWeight = 0;
    for (Sample sample :
        samples.stream()
            .sorted(Comparator.comparing(Sample::key, Arrays::compareUnsigned))
            .toList()) {
      if (precedingWeight >= (selections.size() + 1) * (weight / segmentCount)) {
        selections.add(new Selection(bounds, lowKey, sample.key()));
        lowKey = sample.key();
      }
      precedingWeight += sample.weight();
    }
    selections.add(new Selection(bounds, lowKey, null));
    groups.add(new Group(List.of(day), selections, weight / selections.size()));
  }

  private void flushPendingDays() {
    if (!pendingDays.isEmpty()) {
      groups.add(
          new Group(
              List.copyOf(pendingDays),
              List.of(new Selection(pendingSlotBounds.toLongArray(), null, null)),
              pendingWeight));
    }
    pendingDays.clear();
    pendingSlotBounds.clear();
    pendingWeight = 0;
  }

  private static long sumWeights(List<Sample> samples) {
    return samples.stream().mapToLong(Sample::weight).sum();
  }
}
