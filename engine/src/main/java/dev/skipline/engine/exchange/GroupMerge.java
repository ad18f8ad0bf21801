package dev.skipline.engine.exchange;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns an input of partial aggregates into the final groups of {@code selection}.
 *
 * @param valueBucketCount 0 if buckets hold disjoint keys. Otherwise so many buckets hold disjoint
 *     values of distinct counts, and the counts of all buckets must be added.
 */
public record GroupMerge(ScanOutput.Groups groups, GroupSelection selection, int valueBucketCount) {
  /** Returns columns for the partial batches of {@code groups}, whose IDs are their indexes. */
  public static List<ColumnReference> listPartialColumns(ScanOutput.Groups groups) {
    List<ColumnReference> columns = new ArrayList<>();
    AggregateStates.getPartialTypes(groups)
        .forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
    return columns;
  }

  /** Returns a partial batch of a scan as packed batches, whose cells are in their buckets. */
  public List<Batch> packPartial(Batch partial) {
    return PartialPartitioner.packPartial(groups, partial, valueBucketCount);
  }

  /**
   * Merges the unread cells of the buckets from {@code firstBucket} to before {@code endBucket}.
   */
  BatchCursor mergeBuckets(CellReader reader, int firstBucket, int endBucket, MemoryBudget memory) {
    List<Batch> batches;
    try (PartialMerger merger = new PartialMerger(groups, memory)) {
      if (valueBucketCount > 0 || groups.keys().isEmpty()) {
        BatchCursor rows =
            reader.openRows(AggregateStates.getPartialTypes(groups), firstBucket, endBucket);
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          merger.addPartial(batch);
        }
      } else {
        addCells(reader, firstBucket, endBucket, merger);
      }
      batches = merger.buildFinalBatches(selection, Cancellation::checkCurrent);
    }
    return new ChargedCursor(batches, memory);
  }

  private static void addCells(
      CellReader reader, int firstBucket, int endBucket, PartialMerger merger) {
    long maxBatchBytes = 256 << 10;
    List<PackedRows> cells = new ArrayList<>();
    long byteCount = 0;
    PackedRows cell;
    do {
      cell = reader.readCell(endBucket);
      if (cell != null && cell.getPartition() >= firstBucket) {
        cells.add(cell);
        byteCount += cell.getByteCount();
      }
      if (!cells.isEmpty() && (cell == null || byteCount >= maxBatchBytes)) {
        merger.addPartial(PackedRows.concatenateCells(cells));
        cells.clear();
        byteCount = 0;
      }
    } while (cell != null);
  }
}
