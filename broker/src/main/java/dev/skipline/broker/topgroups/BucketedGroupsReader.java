package dev.skipline.broker.topgroups;

import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.RunBuckets;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first groups among millions without building them all. One scan bounds the aggregate
 * for each hash bucket of the keys, and a second aggregates only the buckets with the greatest
 * bounds. That is the exact answer if its N-th group exceeds every other bound.
 *
 * @param periodCount as in {@link TopGroupsReader}
 */
record BucketedGroupsReader(
    PartScanner scanner,
    TopGroupsHistory history,
    List<PartRead> reads,
    TopGroupsQuery top,
    double periodCount) {
  private static final long MIN_ROWS = 1 << 15;
  private static final int ROWS_PER_BUCKET = 16;

  /**
   * These buckets fit the CPU cache, and suffice if the first groups are much heavier than most.
   */
  private static final int MIN_BUCKET_COUNT = 1 << 16;

  /** The first groups of a series are no heavier in a longer window, while each bucket is. */
  private static final int BUCKETS_PER_PERIOD = 1 << 12;

  private static final int MAX_BUCKET_COUNT = 1 << 20;

  /** Returns final batches that include the query's groups, unless no buckets stand out. */
  Optional<List<Batch>> readGroups() {
    List<ScanTask> tasks = scanner.pruner().pruneParts(reads, _ -> 0, new QueryStatistics());
    long rowCount = ScanTask.sumRows(tasks);
    if (rowCount < MIN_ROWS) {
      return Optional.empty();
    }
    scanner.context().recordScannedDays(ScanTask.countDays(tasks));
    // The node count sets no limit: a node sends at most a byte per row, far less than its groups.
    int maxBucketCount =
        Integer.highestOneBit(
            Math.clamp(rowCount / ROWS_PER_BUCKET, MIN_BUCKET_COUNT, MAX_BUCKET_COUNT));
    Map<List<Object>, Long> failures = new HashMap<>();
    for (int bucketCount =
            Integer.highestOneBit(
                (int)
                    Math.clamp(BUCKETS_PER_PERIOD * periodCount, MIN_BUCKET_COUNT, maxBucketCount));
        ;
        bucketCount = Math.min(4 * bucketCount, maxBucketCount)) {
      boolean isLast = bucketCount == maxBucketCount;
      List<Object> key = List.of(top.createPlanKey(scanner.table()), bucketCount);
      Long failedRowCount = history.failedBucketRowCounts.getIfPresent(key);
      if (!isLast && failedRowCount != null && 2 * rowCount >= failedRowCount) {
        continue;
      }
      try (MemoryReservation memory = new MemoryReservation(scanner.context().getMemory())) {
        memory.addBytes((long) Float.BYTES * bucketCount);
        BucketBounds bounds = readBounds(scanner, top, tasks, bucketCount, null);
        Optional<List<Batch>> groups = readBoundedGroups(bounds, isLast ? 0.25 : 0.03);
        if (groups.isPresent()) {
          // Only now is it known that more buckets were the remedy.
          history.failedBucketRowCounts.putAll(failures);
          return groups;
        }
        if (isLast || bounds.isSparse()) {
          return Optional.empty();
        }
      }
      failures.put(key, rowCount);
    }
  }

  static BucketBounds readBounds(
      PartScanner scanner,
      TopGroupsQuery top,
      List<ScanTask> tasks,
      int bucketCount,
      @Nullable RunBuckets runs) {
    BucketBounds bounds = new BucketBounds(bucketCount);
    scanTasks(
        scanner,
        tasks,
        new ScanOutput.GroupBounds(
            top.query().groups().keys(),
            top.createWeight(),
            top.createRanking().nullsFirst(),
            bucketCount,
            runs),
        bounds::addSerialized);
    return bounds;
  }

  /** Returns none if more than {@code maxShare} of the buckets may hold the query's groups. */
  private Optional<List<Batch>> readBoundedGroups(BucketBounds bounds, double maxShare) {
    // If the estimate is too high, the groups that it finds give a threshold that is not.
    double threshold = bounds.estimateThreshold(top.createRanking().limit());
    for (int attempt = 0; attempt < 2; attempt++) {
      LongVector bucketGaps = bounds.selectAtLeast(threshold, maxShare);
      if (bucketGaps == null) {
        break;
      }
      List<Batch> candidates = readCandidates(bucketGaps, bounds.getBucketCount());
      double lastWeight = top.findLastWeight(candidates);
      if (lastWeight >= threshold) {
        return Optional.of(candidates);
      }
      threshold = lastWeight;
    }
    return Optional.empty();
  }

  private List<Batch> readCandidates(LongVector bucketGaps, int bucketCount) {
    ScanOutput.Groups groups = top.query().groups();
    try (PartialMerger merger = new PartialMerger(groups, scanner.context().getMemory())) {
      scanTasks(
          scanner,
          scanner.pruner().planTasks(reads, _ -> 0),
          new ScanOutput.CandidateGroups(groups, bucketGaps, bucketCount),
          merger::addPartial);
      return top.query().buildFinalBatches(merger, scanner.context());
    }
  }

  private static void scanTasks(
      PartScanner scanner, List<ScanTask> tasks, ScanOutput output, Consumer<Batch> consumer) {
    try (ScanStream stream = scanner.storage().startScan(tasks, output, scanner.context())) {
      for (ScanStream.Partial partial = stream.readPartial();
          partial != null;
          partial = stream.readPartial()) {
        consumer.accept(partial.batch());
      }
    }
  }
}
