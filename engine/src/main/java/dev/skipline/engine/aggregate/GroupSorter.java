package dev.skipline.engine.aggregate;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the first groups in an order of their final columns. Unfiltered groups with small states
 * are sorted as states, so that the results that are not sort keys are computed only for the groups
 * that remain.
 */
final class GroupSorter implements AutoCloseable {
  private final ScanOutput.Groups output;
  private final GroupFilter filter;
  private final MemoryBudget budget;
  private final boolean sortsStates;

  /** The aggregates whose results follow the states. */
  private final List<Integer> sortCalls = new ArrayList<>();

  private final Sorter sorter;

  GroupSorter(
      ScanOutput.Groups output,
      GroupFilter filter,
      List<SortKey> order,
      long limit,
      MemoryBudget budget) {
    this.output = output;
    this.filter = filter;
    this.budget = budget;
    sortsStates =
        filter.acceptsAll() && output.aggregates().stream().allMatch(AggregateStates::isCompact);
    List<DataType> types =
        sortsStates ? AggregateStates.getPartialTypes(output) : Vectors.getTypes(output.keys());
    if (!sortsStates) {
      output.aggregates().forEach(call -> types.add(call.type()));
    }
    List<SortKey> sortKeys = new ArrayList<>();
    for (SortKey key : order) {
      int call = key.column() - output.keys().size();
      if (sortsStates && call >= 0) {
        sortKeys.add(new SortKey(types.size(), key.descending(), key.nullsFirst()));
        types.add(output.aggregates().get(call).type());
        sortCalls.add(call);
      } else {
        sortKeys.add(key);
      }
    }
    sorter = new Sorter(types, sortKeys, limit, budget);
  }

  /** Adds groups whose keys no other call adds. Thread-safe. */
  void addGroups(Aggregator groups) {
    if (sortsStates) {
      groups.visitBatches(true, sortCalls, Aggregator.TRANSIENT_BATCH_ROWS, this::addBatch);
    } else if (filter.acceptsAll()) {
      groups.visitFinalBatches(this::addBatch);
    } else {
      filter.buildMatches(groups).forEach(this::addBatch);
    }
  }

  private synchronized void addBatch(Batch batch) {
    sorter.addTransientBatch(batch);
  }

  List<Batch> buildFinalBatches() {
    if (!sortsStates) {
      return sorter.buildBatches();
    }
    try (Aggregator aggregator = new Aggregator(output, budget)) {
      for (Batch batch : sorter.buildBatches()) {
        aggregator.mergePartial(
            new Batch(
                batch.rowCount(), batch.columns().subList(0, aggregator.getPartialTypes().size())));
      }
      return aggregator.buildFinalBatches();
    }
  }

  @Override
  public void close() {
    sorter.close();
  }
}
