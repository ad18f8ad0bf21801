package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Progress;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.ChunkClaims;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Hands out the chunks of one request to its workers. Thread-safe. */
final class ChunkQueue {
  private final List<ResultGroup> groups = new ArrayList<>();
  private final AtomicLong resultBytes = new AtomicLong();
  private final List<ScanResult.Remainder> remainders = new ArrayList<>();
  private final long maxResultBytes;
  private final ChunkClaims claims;
  private final Progress progress;

  /** Whether the scan can stop at the byte limit, and so must take chunks in request order. */
  private final boolean isPaged;

  private int firstOpenGroup;
  private int firstUnstartedGroup;
  private int takenChunks;
  private int remainingChunks;

  ChunkQueue(List<List<SegmentScan>> resultGroups, ScanOutput output, ScanOptions options) {
    maxResultBytes = options.maxResultBytes();
    claims = options.claims();
    progress = options.account().getProgress();
    isPaged = output.isPaged();
    // Chunks ascend by time and cluster key, so a descending top-N finds its bound at the end.
    boolean reversesChunks = output.isDescending();
    for (List<SegmentScan> scans : resultGroups) {
      groups.add(new ResultGroup(scans, createBuilder(output, scans, options), reversesChunks));
      remainingChunks += groups.getLast().getRemainingChunks();
    }
  }

  private ResultBuilder createBuilder(
      ScanOutput output, List<SegmentScan> scans, ScanOptions options) {
    MemoryBudget memory = options.memory();
    return switch (output) {
      case ScanOutput.Rows rows ->
          isPaged
              ? new RowResultBuilder(rows, memory, resultBytes, maxResultBytes)
              : new TopRowsBuilder(rows, memory);
      case ScanOutput.Groups _, ScanOutput.MergedGroups _ ->
          new GroupResultBuilder(output, true, options);
      case ScanOutput.LeadingGroups leading ->
          new LeadingGroupsBuilder(
              leading.ranking(),
              new GroupResultBuilder(leading.groups(), false, options),
              (long) ResultGroup.countChunks(scans) * ColumnChunk.MAX_ROWS);
      case ScanOutput.GroupBounds bounds -> new BucketBoundsBuilder(bounds, memory);
      case ScanOutput.CandidateGroups candidates ->
          new CandidateGroupsBuilder(
              candidates, createBuilder(candidates.groups(), scans, options));
    };
  }

  /**
   * Returns the next chunk for a worker that had {@code previous}, or null at the end. A worker
   * that gets a chunk of another group has joined that group.
   */
  synchronized ResultGroup.@Nullable Assignment takeChunk(
      ResultGroup.@Nullable Assignment previous) {
    ResultGroup current = previous == null ? null : previous.group();
    if (current != null && current.getBuilder().exceedsGroupLimit()) {
      discardRemaining();
    }
    while (remainingChunks > 0) {
      ResultGroup group = selectGroup(current);
      if (group.getBuilder().isComplete()) {
        countTaken(group.skipRemaining());
      } else if (takenChunks > 0 && isPaged && resultBytes.get() >= maxResultBytes) {
        discardRemaining();
      } else {
        countTaken(1);
        ResultGroup.Assignment next =
            isPaged ? group.takeFirstChunk() : group.takeChunkAfter(previous);
        if (claims.tryClaimChunk(next.scan().segment(), next.chunk())) {
          group.addWorkers(group.equals(current) ? 0 : 1);
          return next;
        }
      }
    }
    return null;
  }

  /** Completes the remaining chunks of the scan of {@code work}, none of which has a match. */
  synchronized void skipScan(ResultGroup.Assignment work) {
    // After a discard, a paged scan's completed chunks must not grow.
    if (remainingChunks > 0) {
      countTaken(work.group().skipScan(work.scanIndex()));
    }
  }

  /** Prefers a group that no other worker works on, since sharing one costs a merge. */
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
    progress.addSteps(count);
    takenChunks += count;
    remainingChunks -= count;
  }

  /** Reports the rows of {@code work} that a paged scan's collector left in {@code selection}. */
  void recordRemainder(ResultGroup.Assignment work, RowSelection selection) {
    if (!isPaged || selection.isEmpty()) {
      return;
    }
    int scanIndex = work.scanIndex();
    for (ResultGroup earlier : groups.subList(0, groups.indexOf(work.group()))) {
      scanIndex += earlier.getScanCount();
    }
    synchronized (this) {
      remainders.add(new ScanResult.Remainder(scanIndex, work.chunk(), selection.findFirstRow()));
    }
  }

  /** Removes a worker from an exhausted group, and returns whether it was the last one. */
  synchronized boolean leaveGroup(ResultGroup group) {
    return group.addWorkers(-1) == 0;
  }

  synchronized void discardRemaining() {
    remainingChunks = 0;
  }

  /** Returns the remaining chunks for each chunk taken. */
  synchronized double getRemainingRatio() {
    return (double) remainingChunks / takenChunks;
  }

  synchronized ScanResult buildResult(ScanStatistics statistics) {
    if (groups.stream().anyMatch(group -> group.getBuilder().exceedsGroupLimit())) {
      return new ScanResult(
          Collections.nCopies(groups.size(), List.of()), 0, List.of(), statistics, true);
    }
    List<List<Batch>> partials = new ArrayList<>(groups.size());
    groups.forEach(group -> partials.add(group.getResult()));
    return new ScanResult(partials, takenChunks, List.copyOf(remainders), statistics, false);
  }
}
