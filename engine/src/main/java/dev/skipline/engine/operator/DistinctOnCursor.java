package dev.skipline.engine.operator;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.spill.SpilledPartitions;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Returns the first row of each key of an unsorted input. Once the keys outgrow memory, rows with
 * new keys go to hash partitions on disk, which are read last.
 */
final class DistinctOnCursor extends ChainedCursor {
  private final BatchCursor input;
  private final Plan.DistinctOn plan;
  private final OperatorContext context;
  private final int depth;
  private final BatchEvaluator keys;
  private final GroupTable table;
  private @Nullable SpilledPartitions partitions;
  private int nextPartition = -1;

  DistinctOnCursor(BatchCursor input, Plan.DistinctOn plan, OperatorContext context, int depth) {
    this.input = input;
    this.plan = plan;
    this.context = context;
    this.depth = depth;
    keys = new BatchEvaluator(plan.keys(), plan.outputs(), context);
    table = new GroupTable(Vectors.getTypes(plan.keys()), context.memory());
    addCloser(input::close);
    addCloser(table::close);
  }

  /** Returns the first row of each run of equal {@code keys} in a sorted input. */
  static BatchCursor selectRunStarts(BatchCursor sorted, List<SortKey> keys) {
    return new OperatorCursor(sorted) {
      private @Nullable Batch previous;

      @Override
      public @Nullable Batch readBatch() {
        Batch batch = input.readBatch();
        if (batch == null) {
          return null;
        }
        int[] starts = SortedRuns.of(batch, keys).starts();
        boolean continuesRun =
            previous != null
                && RowComparator.compareRows(previous, previous.rowCount() - 1, batch, 0, keys)
                    == 0;
        previous = batch;
        int[] rows = Arrays.copyOfRange(starts, continuesRun ? 1 : 0, starts.length - 1);
        return batch.selectRows(rows, rows.length);
      }
    };
  }

  @Override
  @Nullable BatchCursor openNextCursor() {
    int partition = nextPartition++;
    if (partition < 0) {
      return OperatorCursor.mapBatches(input, this::selectNewRows);
    }
    if (partitions == null || partition == SpillPolicy.FAN_OUT) {
      return null;
    }
    table.close();
    partitions.flushRows();
    return new DistinctOnCursor(partitions.openPartition(partition), plan, context, depth + 1);
  }

  private Batch selectNewRows(Batch batch) {
    if (partitions == null
        && depth < SpillPolicy.MAX_PARTITION_DEPTH
        && context.shouldSpill(table.getUsedBytes())) {
      partitions =
          context.createPartitions(Vectors.getTypes(plan.outputs()), keys::evaluateBatch, depth);
      addCloser(partitions::close);
    }
    int[] groups = new int[batch.rowCount()];
    if (partitions != null) {
      table.findKeys(keys.evaluateBatch(batch), groups);
      int[] rows = IntStream.range(0, groups.length).filter(row -> groups[row] < 0).toArray();
      partitions.addBatch(batch.selectRows(rows, rows.length));
      return batch.sliceRows(0, 0);
    }
    int firstNewGroup = table.getGroupCount();
    table.addKeys(keys.evaluateBatch(batch), groups);
    int[] rows = new int[table.getGroupCount() - firstNewGroup];
    for (int row = groups.length - 1; row >= 0; row--) {
      if (groups[row] >= firstNewGroup) {
        rows[groups[row] - firstNewGroup] = row;
      }
    }
    return batch.selectRows(rows, rows.length);
  }
}
