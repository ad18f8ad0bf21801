package dev.skipline.engine.aggregate;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.group.ValueHashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * {@code approx_count_distinct}. State: the 4,096 registers of an UltraLogLog sketch. Merging loses
 * nothing, so the estimate does not depend on how rows are spread over nodes.
 */
final class DistinctSketchAccumulator implements Accumulator {
  private static final int PRECISION = 12;

  private final MemoryReservation memory;
  private final List<UltraLogLog> sketches = new ArrayList<>();

  DistinctSketchAccumulator(MemoryReservation memory) {
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    while (sketches.size() < groupCount) {
      memory.addBytes(48 + (1L << PRECISION));
      sketches.add(UltraLogLog.create(PRECISION));
    }
  }

  @Override
  public void addValues(int[] groupIds, Batch values) {
    long[] hashes = ValueHashes.hashValues(values.getColumn(0), values.rowCount());
    boolean[] nulls = values.getColumn(0).nulls();
    for (int row = 0; row < hashes.length; row++) {
      if (nulls == null || !nulls[row]) {
        sketches.get(groupIds[row]).add(hashes[row]);
      }
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch batch) {
    TextVector states = (TextVector) batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      byte[] state = Arrays.copyOfRange(states.bytes(), states.starts()[row], states.ends()[row]);
      sketches.get(groupIds[row]).add(UltraLogLog.wrap(state));
    }
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    VectorBuilder states = new VectorBuilder(DataType.TEXT, count);
    for (UltraLogLog sketch : sketches.subList(from, from + count)) {
      states.appendText(sketch.getState(), 0, sketch.getState().length);
    }
    return List.of(states.build());
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return Accumulator.buildBoxed(
        call.type(),
        from,
        count,
        group -> Math.round(sketches.get(group).getDistinctCountEstimate()));
  }
}
