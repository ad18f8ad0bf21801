package dev.skipline.engine.scan;

import com.google.common.math.IntMath;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.dense.DenseAggregator;
import java.util.function.UnaryOperator;

/**
 * Pre-aggregates rows whose keys have no codes but form few groups, with group IDs as the codes.
 */
final class GroupSlotStrategy implements AggregationStrategy {
  private static final int MAX_GROUP_COUNT = 512;

  private final Aggregator aggregator;
  private final DenseAggregator slots;
  private final AccumulatorStrategy fallback;
  private int capacity;

  GroupSlotStrategy(Aggregator aggregator, AccumulatorStrategy fallback) {
    this.aggregator = aggregator;
    slots = new DenseAggregator(aggregator, UnaryOperator.identity());
    this.fallback = fallback;
  }

  @Override
  public boolean addRows(AggregationPass pass) {
    if (pass.isUniform() || pass.groups().isDense() || !prepareSlots(pass)) {
      return false;
    }
    pass.forEachBlock(block -> {
      int[] groupIds = pass.assignGroups(block);
      // Groups that this pass has created may have no slots.
      if (aggregator.getGroupCount() > capacity
          || !slots.addArguments(groupIds, block.getCount(), pass.listArguments(block))) {
        fallback.addBlock(pass, block, groupIds);
      }
    });
    return true;
  }

  private boolean prepareSlots(AggregationPass pass) {
    int groupCount = aggregator.getGroupCount();
    if (groupCount == 0 || groupCount > MAX_GROUP_COUNT) {
      return false;
    }
    if (groupCount > capacity) {
      flushStates();
      capacity = IntMath.ceilingPowerOfTwo(groupCount);
    }
    return slots.beginRows(pass.listInputIndexes(), capacity, pass.rowCount());
  }

  @Override
  public void flushStates() {
    slots.flushStates();
  }
}
