package dev.skipline.engine.scan;

import dev.skipline.engine.aggregate.Aggregator;

/** Decodes every row and adds it to the accumulators of its group. It accepts any pass. */
record AccumulatorStrategy(Aggregator aggregator) implements AggregationStrategy {
  @Override
  public boolean addRows(AggregationPass pass) {
    pass.forEachBlock(block -> addBlock(pass, block, pass.assignGroups(block)));
    return true;
  }

  /** Also serves the other strategies, for a block that they cannot take. */
  void addBlock(AggregationPass pass, RowBlock block, int[] groupIds) {
    for (ChunkInput input : pass.inputs()) {
      addInput(input, block, groupIds);
    }
  }

  void addInput(ChunkInput input, RowBlock block, int[] groupIds) {
    aggregator.addRows(input.index(), groupIds, input.readValues(block));
  }
}
