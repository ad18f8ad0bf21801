package dev.skipline.engine.operator;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.engine.spill.SpilledPartitions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation. When the groups outgrow memory, a partial aggregation returns their states. A
 * complete one writes them to hash partitions on disk, and merges each partition at the end.
 */
final class AggregateCursor extends ChainedCursor {
  /** From so many groups on, a partial aggregation must shrink its input to be worth its table. */
  private static final int CACHED_GROUPS = 1 << 15;

  private static final double MIN_ROWS_PER_GROUP = 1.2;

  /** Low, because all rows of a frequent key would otherwise go to one task. */
  private static final double MAX_BYPASSED_ROWS_PER_GROUP = 1.02;

  private static final int MIN_SAMPLE_ROWS = 2048;
  private static final int BYPASSES_PER_TRIAL = 16;

  private final BatchCursor input;
  private final ScanOutput.Groups groups;
  private final BiConsumer<Aggregator, Batch> adder;
  private final boolean isPartial;
  private final OperatorContext context;
  private final int depth;
  private boolean hasInputEnded;

  /** The further partial results in which each row is a group, since keys hardly repeated. */
  private int bypassCount;

  private AggregateCursor(
      BatchCursor input,
      ScanOutput.Groups groups,
      BiConsumer<Aggregator, Batch> adder,
      boolean isPartial,
      OperatorContext context,
      int depth) {
    this.input = input;
    this.groups = groups;
    this.adder = adder;
    this.isPartial = isPartial;
    this.context = context;
    this.depth = depth;
    addCloser(input::close);
  }

  static BatchCursor aggregateRows(
      BatchCursor input, AggregateInputs inputs, boolean isPartial, OperatorContext context) {
    return new AggregateCursor(
        input,
        inputs.groups(),
        (aggregator, batch) ->
            aggregator.addInput(
                inputs.evaluator().evaluateBatch(batch)::getColumn, batch.rowCount()),
        isPartial,
        context,
        0);
  }

  static BatchCursor mergeStates(
      BatchCursor input, ScanOutput.Groups groups, OperatorContext context, int depth) {
    return new AggregateCursor(input, groups, Aggregator::mergePartial, false, context, depth);
  }

  @Override
  @Nullable BatchCursor openNextCursor() {
    if (hasInputEnded) {
      return null;
    }
    List<Batch> batches = aggregateInput(!isPartial);
    if (hasInputEnded || isPartial) {
      return new ChargedCursor(batches, context.memory());
    }
    SpilledPartitions partitions =
        context.createPartitions(
            AggregateStates.getPartialTypes(groups),
            states ->
                new Batch(states.rowCount(), states.columns().subList(0, groups.keys().size())),
            depth);
    addCloser(partitions::close);
    RowCollector.consumeBatches(
        new ChargedCursor(drainList(batches), context.memory()), partitions::addBatch);
    while (!hasInputEnded) {
      RowCollector.consumeBatches(
          new ChargedCursor(aggregateInput(false), context.memory()), partitions::addBatch);
    }
    partitions.flushRows();
    return ofCursors(
        SpillPolicy.FAN_OUT,
        partition -> mergeStates(partitions.openPartition(partition), groups, context, depth + 1));
  }

  /** Lets each batch be freed once it is written. */
  private static List<Batch> drainList(List<Batch> batches) {
    List<Batch> drained = List.copyOf(batches);
    batches.clear();
    return drained;
  }

  /**
   * Aggregates until the input ends or memory is short.
   *
   * @param mayFinish whether to return results instead of states if the input ends
   */
  private List<Batch> aggregateInput(boolean mayFinish) {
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
        adder.accept(aggregator, batch);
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
      return new ArrayList<>(
          hasInputEnded && mayFinish
              ? aggregator.buildFinalBatches()
              : aggregator.buildPartialBatches());
    }
  }
}
