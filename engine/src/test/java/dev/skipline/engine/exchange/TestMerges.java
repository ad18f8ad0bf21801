package dev.skipline.engine.exchange;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.aggregate.PartialSizes;
import dev.skipline.engine.aggregate.ValueShares;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.spill.SpillSpace;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/** Merges partial aggregates as the tasks behind an exchange do. */
public final class TestMerges {
  private static final int RUN_COUNT = 3;

  private TestMerges() {}

  /** Returns the final batches of {@code partials}, merged in several runs of buckets. */
  public static List<Batch> mergeByBucket(
      ScanOutput.Groups groups, List<Batch> partials, boolean byValue, MemoryBudget budget) {
    boolean usesStripes =
        byValue
            && (!PartialPartitioner.canSplitByValue(groups) || groups.aggregates().size() % 2 == 0);
    GroupMerge merge =
        new GroupMerge(groups, GroupSelection.ALL, byValue ? RUN_COUNT : 0, usesStripes, null);
    int runCount = byValue || !groups.keys().isEmpty() ? RUN_COUNT : 1;
    int runLength = Math.ceilDiv(byValue ? RUN_COUNT : Partitioning.BUCKET_COUNT, runCount);
    return mergePartials(merge, partials, runCount, runLength, budget);
  }

  /** Like {@link #mergeByBucket}, with about {@code shareCount} shares of the large buckets. */
  public static List<Batch> mergeByShare(
      ScanOutput.Groups groups, List<Batch> partials, int shareCount, MemoryBudget budget) {
    PartialSizes sizes = requireNonNull(PartialSizes.measurePartials(groups, partials));
    ValueShares shares =
        ValueShares.planShares(sizes, Arrays.stream(sizes.bucketBytes()).sum() / shareCount, true);
    return shares == null
        ? mergeByBucket(groups, partials, false, budget)
        : mergePartials(
            new GroupMerge(groups, shares), partials, Partitioning.BUCKET_COUNT / 4, 4, budget);
  }

  private static List<Batch> mergePartials(
      GroupMerge merge, List<Batch> partials, int runCount, int runLength, MemoryBudget budget) {
    List<Batch> results = new ArrayList<>();
    try (TaskOutput output = new TaskOutput(new OutputSpace(SpillSpace.NONE, 0), budget, 0);
        BucketMerger merger = new BucketMerger(merge, budget)) {
      for (Deque<Batch> unread = new ArrayDeque<>(partials); !unread.isEmpty(); ) {
        merge.packPartials(merge.takeNextPartials(unread)).forEach(output::addPacked);
      }
      output.seal();
      CellReader reader = output.openReader(1 << 10);
      for (int run = 0; run < runCount; run++) {
        try (BatchCursor cursor =
            merger.mergeBuckets(reader, run * runLength, (run + 1) * runLength, budget)) {
          for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
            results.add(batch);
          }
        }
      }
    }
    return merge.valueBucketCount() > 0
        ? PartialPartitioner.addCounts(merge.groups(), results, budget)
        : results;
  }
}
