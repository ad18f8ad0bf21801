package dev.skipline.engine.scan;

import com.google.common.math.IntMath;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.dense.DenseAggregator;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Pre-aggregates rows whose keys have no codes but form few groups, with group IDs as the codes.
 */
final class GroupSlots {
  private static final int MAX_GROUP_COUNT = 512;

  private final Aggregator aggregator;
  private final DenseAggregator slots;
  private int capacity;

  GroupSlots(Aggregator aggregator) {
    this.aggregator = aggregator;
    slots = new DenseAggregator(aggregator, UnaryOperator.identity());
  }

  /** Like {@link DenseAggregator#beginRows}. */
  boolean beginRows(int[] inputs, int rowCount) {
    int groupCount = aggregator.getGroupCount();
    if (groupCount == 0 || groupCount > MAX_GROUP_COUNT) {
      return false;
    }
    if (groupCount > capacity) {
      flushStates();
      capacity = IntMath.ceilingPowerOfTwo(groupCount);
    }
    return slots.beginRows(inputs, capacity, rowCount);
  }

  /** Whether the groups created since {@link #beginRows} still have slots. */
  boolean hasRoom() {
    return aggregator.getGroupCount() <= capacity;
  }

  /** Like {@link DenseAggregator#addRows}, if {@link #hasRoom}. */
  boolean addRows(int[] groupIds, int rowCount, List<Batch> values) {
    return slots.addRows(groupIds, rowCount, values);
  }

  void flushStates() {
    var _ = slots.flushStates();
  }
}
