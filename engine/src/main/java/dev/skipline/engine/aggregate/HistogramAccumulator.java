package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.histogram.GroupHistograms;
import java.util.List;

/**
 * Exact percentiles and {@code mode}. State: serialized {@link GroupHistograms}. A second input
 * column, if present, holds the number of occurrences of each value.
 */
final class HistogramAccumulator implements Accumulator {
  private final MemoryReservation memory;
  private final GroupHistograms histograms;

  HistogramAccumulator(DataType valueType, MemoryReservation memory) {
    this.memory = memory;
    histograms = GroupHistograms.create(valueType, memory);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    histograms.ensureCapacity(groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch values) {
    histograms.addValues(
        groupIds,
        values.getColumn(0),
        values.columns().size() > 1 ? Accumulator.getLongs(values, 1) : null);
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    histograms.addSerialized(groupIds, (TextVector) states.getColumn(0));
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    return List.of(histograms.serializeGroups(from, count));
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    OrderedSetResults results = new OrderedSetResults(call);
    memory.addBytes(count * results.estimateArrayBytes());
    return Accumulator.buildBoxed(
        call.type(),
        from,
        count,
        group -> results.computeResult(histograms.readDistribution(group)));
  }
}
