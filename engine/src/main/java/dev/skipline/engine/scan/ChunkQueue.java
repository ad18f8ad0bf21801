package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Hands out the chunks of one request to its lanes. Thread-safe. */
final class ChunkQueue {
  private final List<ResultGroup> groups = new ArrayList<>();
  private final AtomicLong resultBytes = new AtomicLong();
  private final long maxResultBytes;

  /** Whether the scan can stop at the byte limit, and so must take chunks in request order. */
  private final boolean isPaged;

  private int firstOpenGroup;
  private int firstUnstartedGroup;
  private int takenChunks;
  private int remainingChunks;

  ChunkQueue(List<List<SegmentScan>> resultGroups, ScanOutput output, ScanOptions options) {
    maxResultBytes = options.maxResultBytes();
    isPaged = output instanceof ScanOutput.Rows rows && rows.order().isEmpty();
    // Chunks ascend by time and cluster key, so a descending top-N finds its bound at the end.
    boolean reversesChunks =
        !isPaged && output instanceof ScanOutput.Rows rows && rows.order().getFirst().descending();
    for (List<SegmentScan> scans : resultGroups) {
      groups.add(new ResultGroup(scans, createBuilder(output, options.memory()), reversesChunks));
      remainingChunks += groups.getLast().getRemainingChunks();
    }
  }

  private ResultBuilder createBuilder(ScanOutput output, MemoryBudget memory) {
    return switch (output) {
      case ScanOutput.Rows rows ->
          isPaged
              ? new RowResultBuilder(rows, memory, resultBytes)
              : new TopRowsBuilder(rows, memory);
      case ScanOutput.Groups _, ScanOutput.MergedGroups _ ->
          new GroupResultBuilder(output, true, memory);
      case ScanOutput.LeadingGroups leading ->
          new LeadingGroupsBuilder(
              leading.ranking(), new GroupResultBuilder(leading.groups(), false, memory));
      case ScanOutput.GroupBounds bounds -> new BucketBoundsBuilder(bounds, memory);
      case ScanOutput.CandidateGroups candidates ->
          new CandidateGroupsBuilder(candidates, createBuilder(candidates.groups(), memory));
    };
  }

  /**
   * Returns the next chunk for a lane that had {@code previous}, or null at the end. A lane that
   * gets a chunk of another group has joined that group.
   */
  synchronized ResultGroup.@Nullable Assignment takeChunk(
      ResultGroup.@Nullable Assignment previous) {
    ResultGroup current = previous == null ? null : previous.group();
    while (remainingChunks > 0) {
      ResultGroup group = selectGroup(current);
      if (group.getBuilder().isComplete()) {
        countTaken(group.skipRemaining());
      } else if (takenChunks > 0 && isPaged && resultBytes.get() >= maxResultBytes) {
        discardRemaining();
      } else {
        countTaken(1);
        group.addLanes(group.equals(current) ? 0 : 1);
        return isPaged ? group.takeFirstChunk() : group.takeChunkAfter(previous);
      }
    }
    return null;
  }

  /** Prefers a group that no other lane works on, since sharing one costs a merge. */
  private ResultGroup selectGroup(@Nullable ResultGroup current) {
    if (current != null && current.getRemainingChunks() > 0) {
      return current;
    }
    while (!isPaged && firstUnstartedGroup < groups.size()) {
      ResultGroup group = groups.get(firstUnstartedGroup++);
      if (group.getRemainingChunks() > 0) {
        return group;
      }
    }
    while (groups.get(firstOpenGroup).getRemainingChunks() == 0) {
      firstOpenGroup++;
    }
    return groups.get(firstOpenGroup);
  }

  private void countTaken(int count) {
    takenChunks += count;
    remainingChunks -= count;
  }

  /** Removes a lane from an exhausted group, and returns whether it was the last one. */
  synchronized boolean leaveGroup(ResultGroup group) {
    return group.addLanes(-1) == 0;
  }

  synchronized void discardRemaining() {
    remainingChunks = 0;
  }

  /** Returns the remaining chunks for each chunk taken. */
  synchronized double getRemainingRatio() {
    return (double) remainingChunks / takenChunks;
  }

  synchronized ScanResult buildResult(ScanStatistics statistics) {
    List<List<Batch>> partials = new ArrayList<>(groups.size());
    groups.forEach(group -> partials.add(group.getResult()));
    return new ScanResult(partials, takenChunks, statistics);
  }
}
