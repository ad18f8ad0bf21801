package dev.skipline.engine.operator;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.radix.RadixAggregation;
import dev.skipline.engine.radix.RadixBuffer;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.spill.SpilledPartitions;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. When the groups outgrow memory, a partial aggregation returns their states. A
 * complete one writes them to hash partitions on disk, and merges each partition at the end.
 */
final class AggregateCursor extends ChainedCursor {
  /** From so many groups on, a partial aggregation must shrink its input to be worth its table. */
  private static final int CACHED_GROUPS = 1 << 15;

  /** From so many groups on, a complete aggregation scatters its rows instead of hashing them. */
  private static final int MAX_TABLE_GROUPS = 1 << 17;

  private static final double MIN_ROWS_PER_GROUP = 1.2;

  /** Low, because all rows of a frequent key would otherwise go to one task. */
  private static final double MAX_BYPASSED_ROWS_PER_GROUP = 1.02;

  private static final int MIN_SAMPLE_ROWS = 2048;
  private static final int BYPASSES_PER_TRIAL = 16;

  private final BatchCursor input;
  private final ScanOutput.Groups groups;

  /** Null if the input is partial batches. */
  private final @Nullable BatchEvaluator evaluator;

  private final boolean isPartial;
  private final OperatorContext context;
  private final int depth;
  private boolean hasInputEnded;

  /** The further partial results in which each row is a group, since keys hardly repeated. */
  private int bypassCount;

  private AggregateCursor(
      BatchCursor input,
      ScanOutput.Groups groups,
      @Nullable BatchEvaluator evaluator,
      boolean isPartial,
      OperatorContext context,
      int depth) {
    this.input = input;
    this.groups = groups;
    this.evaluator = evaluator;
    this.isPartial = isPartial;
    this.context = context;
    this.depth = depth;
    addCloser(input::close);
  }

  static BatchCursor aggregateRows(
      BatchCursor input, AggregateInputs inputs, boolean isPartial, OperatorContext context) {
    return new AggregateCursor(input, inputs.groups(), inputs.evaluator(), isPartial, context, 0);
  }

  static BatchCursor mergeStates(
      BatchCursor input, ScanOutput.Groups groups, OperatorContext context, int depth) {
    return new AggregateCursor(input, groups, null, false, context, depth);
  }

  @Override
  @Nullable BatchCursor openNextCursor() {
    if (hasInputEnded) {
      return null;
    }
    BatchCursor firstGroups = aggregateInput(!isPartial);
    if (hasInputEnded || isPartial) {
      return firstGroups;
    }
    SpilledPartitions partitions =
        context.createPartitions(
            AggregateStates.getPartialTypes(groups),
            states ->
                new Batch(states.rowCount(), states.columns().subList(0, groups.keys().size())),
            depth);
    addCloser(partitions::close);
    RowCollector.consumeBatches(firstGroups, partitions::addBatch);
    while (!hasInputEnded) {
      RowCollector.consumeBatches(aggregateInput(false), partitions::addBatch);
    }
    partitions.flushRows();
    return ofCursors(
        SpillPolicy.FAN_OUT,
        partition -> mergeStates(partitions.openPartition(partition), groups, context, depth + 1));
  }

  /**
   * Aggregates until the input ends or memory is short.
   *
   * @param mayFinish whether to return results instead of states if the input ends
   */
  private BatchCursor aggregateInput(boolean mayFinish) {
    return fillTable(mayFinish).get();
  }

  /** Returns the rest of {@link #aggregateInput}, which needs no table. */
  private Supplier<BatchCursor> fillTable(boolean mayFinish) {
    try (Aggregator aggregator = new Aggregator(groups, context.memory())) {
      aggregator.allowDuplicateKeys(bypassCount > 0);
      long rowCount = 0;
      // No partitioning can split the state of one group.
      while (aggregator.getGroupCount() <= 1
          || depth == SpillPolicy.MAX_PARTITION_DEPTH
          || !context.shouldSpill(aggregator.estimateBytes())) {
        Batch batch = input.readBatch();
        if (batch == null) {
          hasInputEnded = true;
          break;
        }
        if (evaluator == null) {
          aggregator.mergePartial(batch);
        } else {
          aggregator.addInputWithScratch(
              evaluator.evaluateBatch(batch)::getColumn, batch.rowCount());
        }
        if (mayFinish
            && aggregator.getGroupCount() >= MAX_TABLE_GROUPS
            && !context.shouldSpill(aggregator.estimateBytes())) {
          return moveToPartitions(aggregator);
        }
        if (rowCount == 0
            && batch.rowCount() >= MIN_SAMPLE_ROWS
            && batch.rowCount() < MIN_ROWS_PER_GROUP * aggregator.getGroupCount()) {
          aggregator.reserveGroups(CACHED_GROUPS);
        }
        rowCount += batch.rowCount();
        if (isPartial
            && aggregator.getGroupCount() >= CACHED_GROUPS
            && rowCount < MIN_ROWS_PER_GROUP * aggregator.getGroupCount()) {
          boolean hasFrequentKeys =
              rowCount > MAX_BYPASSED_ROWS_PER_GROUP * aggregator.getGroupCount();
          bypassCount =
              bypassCount > 0 ? bypassCount - 1 : hasFrequentKeys ? 0 : BYPASSES_PER_TRIAL;
          break;
        }
      }
      List<Batch> batches =
          hasInputEnded && mayFinish
              ? aggregator.buildFinalBatches()
              : aggregator.buildPartialBatches();
      return () -> new ChargedCursor(batches, context.memory());
    }
  }

  private Supplier<BatchCursor> moveToPartitions(Aggregator aggregator) {
    RadixAggregation aggregation = new RadixAggregation(groups, false, context.memory());
    addCloser(aggregation::close);
    RadixBuffer buffer = aggregation.openBuffer();
    aggregator.visitPartialBatches(Aggregator.TRANSIENT_BATCH_ROWS, buffer::addPartial);
    return () -> scatterInput(aggregation, buffer);
  }

  private BatchCursor scatterInput(RadixAggregation aggregation, RadixBuffer buffer) {
    while (depth == SpillPolicy.MAX_PARTITION_DEPTH
        || !context.shouldSpill(buffer.getByteCount())) {
      Batch batch = input.readBatch();
      if (batch == null) {
        hasInputEnded = true;
        break;
      }
      if (evaluator == null) {
        buffer.addPartial(batch);
      } else {
        buffer.addInput(evaluator.evaluateBatch(batch)::getColumn, batch.rowCount());
      }
      buffer.compactIfGrown();
    }
    return aggregation.openGroups(buffer, hasInputEnded);
  }
}
