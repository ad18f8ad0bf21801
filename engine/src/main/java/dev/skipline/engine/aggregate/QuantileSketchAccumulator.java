package dev.skipline.engine.aggregate;

import com.datadoghq.sketch.ddsketch.DDSketch;
import com.datadoghq.sketch.ddsketch.DDSketches;
import com.datadoghq.sketch.ddsketch.encoding.ByteArrayInput;
import com.datadoghq.sketch.ddsketch.encoding.GrowingByteArrayOutput;
import com.datadoghq.sketch.ddsketch.store.Store;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * {@code approx_percentile}. State: an encoded DDSketch. Merging loses nothing, so the estimate
 * does not depend on how rows are spread over nodes.
 */
final class QuantileSketchAccumulator implements Accumulator {
  private static final double RELATIVE_ERROR = 0.01;
  private static final int BYTES_PER_SKETCH = 1536;

  private final MemoryReservation memory;
  private final List<DDSketch> sketches = new ArrayList<>();

  QuantileSketchAccumulator(MemoryReservation memory) {
    this.memory = memory;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    while (sketches.size() < groupCount) {
      memory.addBytes(BYTES_PER_SKETCH);
      sketches.add(DDSketches.unboundedDense(RELATIVE_ERROR));
    }
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    DoubleVector values = (DoubleVector) batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      if (values.isNull(row)) {
        continue;
      }
      double value = values.values()[row];
      if (Double.isNaN(value) || Math.abs(value) > 1e300) {
        throw SqlException.of(
            SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
            "approx_percentile value %s is not between -1e300 and 1e300",
            value);
      }
      DDSketch sketch = sketches.get(groupIds[row]);
      long oldBytes = estimateBytes(sketch);
      sketch.accept(value);
      memory.addBytes(estimateBytes(sketch) - oldBytes);
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch batch) {
    TextVector states = (TextVector) batch.getColumn(0);
    for (int row = 0; row < batch.rowCount(); row++) {
      DDSketch sketch = sketches.get(groupIds[row]);
      long oldBytes = estimateBytes(sketch);
      try {
        sketch.decodeAndMergeWith(
            ByteArrayInput.wrap(states.bytes(), states.starts()[row], states.getLength(row)));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      memory.addBytes(estimateBytes(sketch) - oldBytes);
    }
  }

  private static long estimateBytes(DDSketch sketch) {
    return 9L
        * (countBins(sketch.getPositiveValueStore()) + countBins(sketch.getNegativeValueStore()));
  }

  private static int countBins(Store store) {
    return store.isEmpty() ? 0 : store.getMaxIndex() - store.getMinIndex();
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    VectorBuilder states = new VectorBuilder(DataType.TEXT, count);
    GrowingByteArrayOutput output = GrowingByteArrayOutput.withDefaultInitialCapacity();
    for (DDSketch sketch : sketches.subList(from, from + count)) {
      output.clear();
      try {
        sketch.encode(output, /* omitIndexMapping= */ true);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
      states.appendText(output.backingArray(), 0, output.numWrittenBytes());
    }
    return List.of(states.build());
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    Double fraction = ConstantArguments.checkFraction(ConstantArguments.getValue(call, 1));
    return Accumulator.buildBoxed(
        call.type(),
        from,
        count,
        group ->
            fraction == null || sketches.get(group).isEmpty()
                ? null
                : sketches.get(group).getValueAtQuantile(fraction));
  }
}
