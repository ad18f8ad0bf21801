package dev.skipline.engine.exchange;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.GroupSelection;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link GroupMerge} on one run of buckets after another, in a hash table that it reuses.
 */
final class BucketMerger implements AutoCloseable {
  /** Cells keep their page alive, so few wait for the merge. */
  private static final long MAX_PENDING_BYTES = 64 << 10;

  private final GroupMerge merge;
  private final PartialMerger merger;

  private final boolean isTransient;

  BucketMerger(GroupMerge merge, MemoryBudget budget) {
    this(merge, false, budget);
  }

  /** {@code isTransient} is {@link Fragment#aggregatesInput}. */
  BucketMerger(GroupMerge merge, boolean isTransient, MemoryBudget budget) {
    this.isTransient = isTransient;
    this.merge = merge;
    merger = new PartialMerger(merge.groups(), budget);
  }

  /**
   * Merges the unread cells of the buckets from {@code firstBucket} to before {@code endBucket}.
   * The result must be closed before further cells are added.
   *
   * @param resultMemory charged for the final groups
   */
  BatchCursor mergeBuckets(
      CellReader reader, int firstBucket, int endBucket, MemoryBudget resultMemory) {
    addCells(reader, firstBucket, endBucket, Long.MAX_VALUE);
    if (isTransient && merge.selection().equals(GroupSelection.ALL) && !merger.isPartitioned()) {
      BatchCursor groups = merger.openTransientResults();
      return new BatchCursor() {
        @Override
        public @Nullable Batch readBatch() {
          return groups.readBatch();
        }

        @Override
        public void close() {
          merger.clearGroups();
        }
      };
    }
    List<Batch> batches = merger.buildFinalBatches(merge.selection(), Cancellation::checkCurrent);
    merger.clearGroups();
    return new ChargedCursor(batches, resultMemory);
  }

  /**
   * Reads and merges cells for the next {@link #mergeBuckets}. Returns false, and leaves the rest
   * unread, once the groups take over {@code maxBytes}. A sole group cannot be divided, so it
   * stays.
   */
  boolean addCells(CellReader reader, int firstBucket, int endBucket, long maxBytes) {
    List<PackedRows> cells = new ArrayList<>();
    long byteCount = 0;
    for (PackedRows cell = reader.readCell(endBucket);
        cell != null;
        cell = reader.readCell(endBucket)) {
      // An operator that ended early has left cells of earlier buckets.
      if (cell.getPartition() >= firstBucket) {
        cells.add(cell);
        byteCount += cell.getByteCount();
      }
      if (byteCount >= MAX_PENDING_BYTES) {
        merger.addCells(cells);
        cells.clear();
        byteCount = 0;
        if (merger.estimateTableBytes() > maxBytes && merger.getTableGroupCount() > 1) {
          return false;
        }
      }
    }
    merger.addCells(cells);
    return true;
  }

  /** Returns the partial batches of the cells that were added, and closes this merger. */
  BatchCursor drainPartials(MemoryBudget resultMemory) {
    List<Batch> partials = merger.buildPartialBatches();
    close();
    return new ChargedCursor(partials, resultMemory);
  }

  @Override
  public void close() {
    merger.close();
  }
}
