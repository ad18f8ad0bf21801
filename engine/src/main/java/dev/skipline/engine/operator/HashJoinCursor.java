package dev.skipline.engine.operator;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.spill.RowBuffer;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.spill.SpilledPartitions;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes {@link Plan.HashJoin}. If the build input does not fit in memory, both inputs are
 * partitioned on disk, and each partition is joined with its smaller side as the build input. A
 * partition that hashing cannot split, such as one hot key, is joined in blocks.
 */
final class HashJoinCursor extends ChainedCursor {
  private final Plan.HashJoin join;
  private final List<ColumnReference> columns;
  private final BatchCursor probe;
  private final BatchCursor build;
  private final OperatorContext context;
  private final int depth;
  private boolean hasStarted;

  /** {@code columns} are some of the join's outputs. */
  HashJoinCursor(
      Plan.HashJoin join,
      List<ColumnReference> columns,
      BatchCursor probe,
      BatchCursor build,
      OperatorContext context,
      int depth) {
    this.join = join;
    this.columns = columns;
    this.probe = probe;
    this.build = build;
    this.context = context;
    this.depth = depth;
    addCloser(probe::close);
    addCloser(build::close);
  }

  @Override
  @Nullable BatchCursor openNextCursor() {
    if (hasStarted) {
      return null;
    }
    hasStarted = true;
    if (join.right() instanceof Plan.Rows known && depth == 0) {
      return openProbe(join, probe, known.rows(), ProbeCursor.ProbeHistory.SINGLE_BLOCK);
    }
    RowBuffer buffer = context.createBuffer(join.right());
    addCloser(buffer::close);
    if (context.fillBuffer(buffer, build)) {
      return openProbe(join, probe, buffer.drainRows(), ProbeCursor.ProbeHistory.SINGLE_BLOCK);
    }
    SpilledPartitions buildPartitions = createPartitions(join.right(), join.rightKeys());
    buffer.drainBatches(buildPartitions::addBatch);
    RowCollector.consumeBatches(build, buildPartitions::addBatch);
    buildPartitions.flushRows();
    SpilledPartitions probePartitions = createPartitions(join.left(), join.leftKeys());
    RowCollector.consumeBatches(probe, probePartitions::addBatch);
    probePartitions.flushRows();
    return ofCursors(
        SpillPolicy.FAN_OUT,
        partition -> joinPartition(partition, probePartitions, buildPartitions));
  }

  private SpilledPartitions createPartitions(Plan input, List<Expression> keys) {
    SpilledPartitions partitions =
        context.createPartitions(
            Vectors.getTypes(input.outputs()),
            new BatchEvaluator(keys, input.outputs(), context)::evaluateBatch,
            depth);
    addCloser(partitions::close);
    return partitions;
  }

  private BatchCursor openProbe(
      Plan.HashJoin sides, BatchCursor input, Batch buildRows, ProbeCursor.ProbeHistory history) {
    if (buildRows.rowCount() == 0
        && !sides.kind().preservesLeft()
        && sides.kind() != JoinKind.SEMI) {
      return () -> null;
    }
    MemoryReservation memory = new MemoryReservation(context.memory());
    addCloser(memory::close);
    return new ProbeCursor(
        input,
        sides,
        columns,
        buildRows,
        new JoinHashTable(sides, buildRows, context, memory),
        history,
        context);
  }

  @SuppressWarnings("ArgumentSelectionDefectChecker")
  private BatchCursor joinPartition(
      int partition, SpilledPartitions left, SpilledPartitions right) {
    boolean swapsSides = left.getByteCount(partition) < right.getByteCount(partition);
    Plan.HashJoin sides =
        swapsSides
            ? new Plan.HashJoin(
                join.kind().swapSides(),
                join.right(),
                join.left(),
                join.rightKeys(),
                join.leftKeys(),
                join.conditions())
            : join;
    SpilledPartitions probes = swapsSides ? right : left;
    SpilledPartitions builds = swapsSides ? left : right;
    return depth + 1 < SpillPolicy.MAX_PARTITION_DEPTH
            && builds.getByteCount(partition) < builds.getTotalByteCount() * 3 / 4
        ? new HashJoinCursor(
            sides,
            columns,
            probes.openPartition(partition),
            builds.openPartition(partition),
            context,
            depth + 1)
        : new BlockJoin(
            sides, () -> probes.openPartition(partition), builds.openPartition(partition));
  }

  /** Reads the probe rows once for each block of build rows that fits in memory. */
  private final class BlockJoin extends ChainedCursor implements ProbeCursor.ProbeHistory {
    private final Plan.HashJoin sides;
    private final Supplier<BatchCursor> probeOpener;
    private final BatchCursor blocks;
    private final RowBuffer buffer;
    private final MemoryReservation memory = new MemoryReservation(context.memory());

    /** By probe batch, the rows that an earlier block matched. */
    private final List<BitSet> matches = new ArrayList<>();

    private int batchIndex;
    private boolean isLastBlock;

    BlockJoin(Plan.HashJoin sides, Supplier<BatchCursor> probeOpener, BatchCursor blocks) {
      this.sides = sides;
      this.probeOpener = probeOpener;
      this.blocks = blocks;
      buffer = context.createBuffer(sides.right());
      addCloser(buffer::close);
      addCloser(memory::close);
    }

    @Override
    @Nullable BatchCursor openNextCursor() {
      if (isLastBlock) {
        return null;
      }
      buffer.close();
      batchIndex = 0;
      isLastBlock = context.fillBuffer(buffer, blocks);
      return openProbe(sides, probeOpener.get(), buffer.drainRows(), this);
    }

    @Override
    public boolean mergeMatches(boolean[] matchedRows) {
      if (batchIndex == matches.size()) {
        memory.addBytes(Long.SIZE + matchedRows.length / Byte.SIZE);
        matches.add(new BitSet(matchedRows.length));
      }
      BitSet earlier = matches.get(batchIndex++);
      for (int row = 0; row < matchedRows.length; row++) {
        matchedRows[row] |= earlier.get(row);
        earlier.set(row, matchedRows[row]);
      }
      return isLastBlock;
    }
  }
}
