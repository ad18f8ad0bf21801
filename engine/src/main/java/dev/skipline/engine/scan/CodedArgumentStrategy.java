package dev.skipline.engine.scan;

/** Passes the codes of its argument to each {@link CodedInput}, and decodes the other inputs. */
record CodedArgumentStrategy(AccumulatorStrategy fallback) implements AggregationStrategy {
  @Override
  public boolean addRows(AggregationPass pass) {
    if (pass.inputs().stream().allMatch(input -> input.coded() == null)) {
      return false;
    }
    pass.forEachBlock(block -> {
      int[] groupIds = pass.assignGroups(block);
      for (ChunkInput input : pass.inputs()) {
        CodedInput coded = input.coded();
        if (coded == null || !coded.addRows(block, groupIds)) {
          fallback.addInput(input, block, groupIds);
        }
      }
    });
    return true;
  }
}
