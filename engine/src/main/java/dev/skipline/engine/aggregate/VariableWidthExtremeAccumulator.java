package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.memory.MemoryReservation;
import java.util.List;

/** The minimum or maximum of TEXT or OBJECT values. State: the value, or NULL. */
final class VariableWidthExtremeAccumulator implements Accumulator {
  private final DataType type;
  private final boolean isMaximum;
  private final MemoryReservation memory;

  /** A one-row vector for each group that has a value. */
  private Vector[] extremes = {};

  VariableWidthExtremeAccumulator(DataType type, boolean isMaximum, MemoryReservation memory) {
    this.type = type;
    this.isMaximum = isMaximum;
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    extremes = memory.growArray(extremes, groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    Vector values = batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      Vector extreme = extremes[groupIds[row]];
      if (!values.isNull(row) && (extreme == null || exceedsExtreme(values, row, extreme))) {
        VectorBuilder builder = new VectorBuilder(type, 1);
        builder.appendRow(values, row);
        Vector copy = builder.build();
        memory.addBytes(copy.estimateBytes() - (extreme == null ? 0 : extreme.estimateBytes()));
        extremes[groupIds[row]] = copy;
      }
    }
  }

  private boolean exceedsExtreme(Vector values, int row, Vector extreme) {
    int comparison = ValueOrder.compareRows(values, row, extreme, 0);
    return isMaximum ? comparison > 0 : comparison < 0;
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    addValues(groupIds, states);
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    VectorBuilder states = new VectorBuilder(type, count);
    for (int group = from; group < from + count; group++) {
      if (extremes[group] == null) {
        states.appendNull();
      } else {
        states.appendRow(extremes[group], 0);
      }
    }
    return List.of(states.build());
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return buildStates(from, count).getFirst();
  }
}
