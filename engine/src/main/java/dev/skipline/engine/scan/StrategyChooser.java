package dev.skipline.engine.scan;

import dev.skipline.engine.aggregate.Aggregator;
import java.util.List;

/**
 * The strategies of a pass that recurs in each chunk, in order of preference. The choice is made
 * for each chunk, because chunks of one column differ in encoding and bounds.
 */
final class StrategyChooser {
  private final List<AggregationStrategy> strategies;

  StrategyChooser(Aggregator aggregator, GroupAssigner groups, RecordedCombinations combinations) {
    AccumulatorStrategy accumulators = new AccumulatorStrategy(aggregator);
    strategies =
        List.of(
            new UniformSlotStrategy(aggregator, accumulators),
            new CodeSlotStrategy(aggregator, groups, combinations, accumulators),
            new GroupSlotStrategy(aggregator, accumulators),
            new CodedArgumentStrategy(accumulators),
            accumulators);
  }

  /** Adds the rows with the first strategy that accepts {@code pass}, and returns that strategy. */
  AggregationStrategy addRows(AggregationPass pass) {
    for (AggregationStrategy strategy : strategies) {
      if (strategy.addRows(pass)) {
        return strategy;
      }
    }
    throw new IllegalStateException("no aggregation strategy accepts the pass");
  }

  /** See {@link AggregationStrategy#flushCodeStates}. */
  void flushCodeStates() {
    strategies.forEach(AggregationStrategy::flushCodeStates);
  }

  /** See {@link AggregationStrategy#flushStates}. */
  void flushStates() {
    strategies.forEach(AggregationStrategy::flushStates);
  }
}
