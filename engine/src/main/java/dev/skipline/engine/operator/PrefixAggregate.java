package dev.skipline.engine.operator;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import java.util.List;

/** A window's aggregate of the rows of a partition that have been added so far. */
final class PrefixAggregate implements AutoCloseable {
  private final AggregateInputs inputs;
  private final MemoryBudget memory;
  private Aggregator aggregator;

  PrefixAggregate(Plan.Window window, List<ColumnReference> columns, OperatorContext context) {
    inputs =
        AggregateInputs.of(
            new ScanOutput.Groups(List.of(), List.of(requireNonNull(window.call().aggregate()))),
            columns,
            context);
    memory = context.memory();
    aggregator = new Aggregator(inputs.groups(), memory);
  }

  void addRows(Batch rows) {
    if (rows.rowCount() > 0) {
      aggregator.addInput(inputs.evaluator().evaluateBatch(rows)::getColumn, rows.rowCount());
    }
  }

  void mergeStates(List<Batch> states) {
    states.forEach(aggregator::mergePartial);
  }

  /** Building an aggregator's states may consume them, so a new one continues from the copy. */
  List<Batch> copyStates() {
    List<Batch> states = aggregator.buildPartialBatches();
    aggregator.close();
    aggregator = new Aggregator(inputs.groups(), memory);
    mergeStates(states);
    return states;
  }

  /** Returns one value. No rows may be added afterwards. */
  Vector buildResult() {
    return aggregator.buildFinalBatches().getFirst().getColumn(0);
  }

  @Override
  public void close() {
    aggregator.close();
  }
}
