package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.ingest.worker.WriteProtocol.Sample;
import dev.skipline.ingest.worker.WriteProtocol.Selection;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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
   * @param buckets for an index, the hash range of each selection
   */
  record Group(
      List<Integer> days,
      List<Selection> selections,
      long taskWeight,
      @Nullable BucketLayout buckets) {}

  private final int nodeCount;
  private final long maxWeight;

  /** 0 unless the projection is an index. */
  private final int bucketCount;

  private final List<Group> groups = new ArrayList<>();

  // Small days that wait to share a task.
  private final List<Integer> pendingDays = new ArrayList<>();
  private final LongArrayList pendingSlotBounds = new LongArrayList();
  private final List<Sample> pendingSamples = new ArrayList<>();
  private long pendingWeight;

  private BuildPlanner(int bucketCount, int nodeCount, long maxTaskWeight) {
    this.bucketCount = bucketCount;
    this.nodeCount = nodeCount;
    maxWeight = Math.clamp(maxTaskWeight, MIN_SEGMENT_WEIGHT, MAX_SEGMENT_WEIGHT);
  }

  /**
   * Returns the groups.
   *
   * @param days all days that have rows, ascending
   * @param strayDays those of {@code days} whose rows share the part of {@link Part#STRAY_DAY}
   * @param separatesHours whether a large hour, or one with most of its day's rows, gets its own
   *     part; the day's other rows are then the late ones
   * @param bucketCount 0 unless the projection is an index
   */
  static List<Group> planGroups(
      Collection<Integer> days,
      Set<Integer> strayDays,
      List<Sample> samples,
      boolean separatesHours,
      int bucketCount,
      int nodeCount,
      long maxTaskWeight) {
    BuildPlanner planner = new BuildPlanner(bucketCount, nodeCount, maxTaskWeight);
    Map<Integer, List<Sample>> samplesByDay =
        samples.stream().collect(Collectors.groupingBy(sample -> TimeSlots.toDay(sample.slot())));
    List<Sample> straySamples = new ArrayList<>();
    LongArrayList straySlotBounds = new LongArrayList();
    boolean followsStrayDay = false;
    for (int day : days) {
      List<Sample> daySamples = samplesByDay.getOrDefault(day, List.of());
      if (strayDays.contains(day)) {
        straySamples.addAll(daySamples);
        if (followsStrayDay) {
          straySlotBounds.popLong();
        } else {
          straySlotBounds.add(TimeSlots.getFirstSlot(day));
        }
        straySlotBounds.add(TimeSlots.getFirstSlot(day + 1L));
      } else {
        planner.planDay(day, daySamples, separatesHours);
      }
      followsStrayDay = strayDays.contains(day);
    }
    if (!strayDays.isEmpty()) {
      planner.addPart(Part.STRAY_DAY, straySlotBounds, straySamples);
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
    addPart(day, otherSlotBounds, otherSamples);
  }

  /** A stray day shares no task with another day. */
  private void addPart(int day, LongArrayList slotBounds, List<Sample> samples) {
    long weight = sumWeights(samples);
    if (weight >= MIN_SEGMENT_WEIGHT && bucketCount == 0) {
      splitByKey(day, slotBounds, samples);
      return;
    }
    if (pendingWeight + weight > MIN_SEGMENT_WEIGHT * Math.max(1, bucketCount)
        || pendingDays.size() == MAX_DAYS_PER_TASK
        || Part.isStrayDay(day)) {
      flushPendingDays();
    }
    pendingDays.add(day);
    pendingSlotBounds.addAll(slotBounds);
    pendingSamples.addAll(samples);
    pendingWeight += weight;
    if (Part.isStrayDay(day)) {
      flushPendingDays();
    }
  }

  /** More segments spread a hot part over more nodes, but each costs a query one more request. */
  private void splitByKey(int day, LongArrayList slotBounds, List<Sample> samples) {
    long weight = sumWeights(samples);
    long smallSegmentCount = weight / MIN_SEGMENT_WEIGHT;
    long spread = Math.min(smallSegmentCount, (long) (4 * Math.sqrt((double) smallSegmentCount)));
    long segmentCount = Math.max(Math.ceilDiv(weight, maxWeight), Math.clamp(spread, 1, nodeCount));
    List<Selection> selections =
        splitSelection(new Selection(slotBounds.toLongArray(), null, null), samples, segmentCount);
    groups.add(new Group(List.of(day), selections, weight / selections.size(), null));
  }

  /** Divides {@code whole}, which has these samples, into key ranges of about equal weight. */
  private static List<Selection> splitSelection(
      Selection whole, List<Sample> samples, long segmentCount) {
    long weight = sumWeights(samples);
    long[] bounds = whole.slotBounds();
    List<Selection> selections = new ArrayList<>();
    byte[] lowKey = whole.lowKey();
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
    selections.add(new Selection(bounds, lowKey, whole.highKey()));
    return selections;
  }

  /** Returns the tasks of an index's pending days: one per bucket, or more if it is large. */
  private Group splitByHash() {
    Map<Integer, List<Sample>> samplesByBucket =
        pendingSamples.stream()
            .collect(
                Collectors.groupingBy(sample ->
                    BucketLayout.computeBucket(Run.decodeHash(sample.key()), bucketCount)));
    List<Selection> selections = new ArrayList<>();
    List<Integer> hashRanges = new ArrayList<>();
    long maxTaskWeight = 0;
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      List<Sample> samples = samplesByBucket.getOrDefault(bucket, List.of());
      maxTaskWeight = Math.clamp(sumWeights(samples), maxTaskWeight, maxWeight);
      addHashRange(
          BucketLayout.computeStartHash(bucket, bucketCount),
          BucketLayout.computeStartHash(bucket + 1, bucketCount),
          samples,
          selections,
          hashRanges);
    }
    return new Group(
        List.copyOf(pendingDays),
        selections,
        maxTaskWeight,
        new BucketLayout(bucketCount, hashRanges));
  }

  /** Halves a range until it fits a segment, so that only a very frequent hash has several. */
  private void addHashRange(
      int startHash,
      int endHash,
      List<Sample> samples,
      List<Selection> selections,
      List<Integer> hashRanges) {
    long segmentCount = Math.ceilDiv(sumWeights(samples), maxWeight);
    if (segmentCount > 1 && endHash - startHash > 1) {
      int middleHash = (startHash + endHash) / 2;
      Map<Boolean, List<Sample>> halves =
          samples.stream()
              .collect(
                  Collectors.partitioningBy(sample -> Run.decodeHash(sample.key()) < middleHash));
      addHashRange(startHash, middleHash, requireNonNull(halves.get(true)), selections, hashRanges);
      addHashRange(middleHash, endHash, requireNonNull(halves.get(false)), selections, hashRanges);
      return;
    }
    Selection whole =
        new Selection(
            pendingSlotBounds.toLongArray(), Run.encodeHash(startHash), Run.encodeHash(endHash));
    for (Selection selection :
        segmentCount > 1 ? splitSelection(whole, samples, segmentCount) : List.of(whole)) {
      selections.add(selection);
      hashRanges.add(BucketLayout.packRange(startHash, endHash));
    }
  }

  private void flushPendingDays() {
    if (!pendingDays.isEmpty()) {
      groups.add(
          bucketCount > 0
              ? splitByHash()
              : new Group(
                  List.copyOf(pendingDays),
                  List.of(new Selection(pendingSlotBounds.toLongArray(), null, null)),
                  pendingWeight,
                  null));
    }
    pendingDays.clear();
    pendingSamples.clear();
    pendingSlotBounds.clear();
    pendingWeight = 0;
  }

  private static long sumWeights(List<Sample> samples) {
    return samples.stream().mapToLong(Sample::weight).sum();
  }
}
