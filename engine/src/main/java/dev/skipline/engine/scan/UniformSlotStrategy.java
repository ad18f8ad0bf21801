package dev.skipline.engine.scan;

import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.dense.DenseAggregator;

/** Pre-aggregates the rows of one group in SIMD lanes, without reading their keys. */
final class UniformSlotStrategy implements AggregationStrategy {
  private final int[] groupIds = new int[1];
  private final DenseAggregator slots;
  private final AccumulatorStrategy fallback;

  UniformSlotStrategy(Aggregator aggregator, AccumulatorStrategy fallback) {
    slots = new DenseAggregator(aggregator, _ -> groupIds);
    this.fallback = fallback;
  }

  @Override
  public boolean addRows(AggregationPass pass) {
    if (!pass.isUniform()) {
      return false;
    }
    boolean hasSlots = slots.beginRows(pass.listInputIndexes(), 1, pass.rowCount());
    if (hasSlots) {
      pass.forEachBlock(block -> {
        if (!slots.addArguments(null, block.getCount(), pass.listArguments(block))) {
          fallback.addBlock(pass, block, pass.assignGroups(block));
        }
      });
    }
    // The only code stands for another group in the next pass.
    groupIds[0] = pass.group();
    slots.flushStates();
    return hasSlots;
  }
}
