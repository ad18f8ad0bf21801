package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.ByteWords;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.UnboxedIntervals;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The minimum or maximum of TEXT or OBJECT values. State: the value, or NULL. */
final class VariableWidthExtremeAccumulator implements Accumulator {
  private final int sign;
  private final GroupCells extremes;
  private final MemoryReservation memory;

  /** Per group, a bound below which the key of a text is no new extreme; 0 is the least bound. */
  private long[] bounds = {};

  VariableWidthExtremeAccumulator(DataType type, boolean isMaximum, MemoryReservation memory) {
    sign = isMaximum ? 1 : -1;
    this.memory = memory;
    extremes = new GroupCells(type, memory);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    extremes.ensureCapacity(groupCount);
    bounds = memory.growArray(bounds, groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    Vector values = batch.getColumn(0);
    if (values instanceof TextVector text) {
      addTexts(groupIds, text, batch.rowCount());
      return;
    }
    long[] keys = bounds.length <= batch.rowCount() ? findUnboxedKeys(values) : null;
    if (keys != null) {
      addExtremeRows(groupIds, values, keys, batch.rowCount());
      return;
    }
    for (int row = 0; row < batch.rowCount(); row++) {
      if (!values.isNull(row)) {
        addValue(groupIds[row], values, row);
      }
    }
  }

  /** Returns longs in the order of {@code values}, or null if finding them would box a value. */
  private static long @Nullable [] findUnboxedKeys(Vector values) {
    UnboxedDecimals decimals = UnboxedDecimals.find(values);
    UnboxedIntervals intervals = UnboxedIntervals.find(values);
    return decimals != null
        ? decimals.alignScales(values.size())
        : intervals == null ? null : intervals.micros();
  }

  /** Boxes only the first extreme row of each group. */
  private void addExtremeRows(int[] groupIds, Vector values, long[] keys, int rowCount) {
    long inversion = sign >> 1;
    int[] rowsByGroup = Vectors.repeatValue(-1, bounds.length);
    for (int row = 0; row < rowCount; row++) {
      int best = rowsByGroup[groupIds[row]];
      if ((best < 0 || (keys[row] ^ inversion) > (keys[best] ^ inversion)) && !values.isNull(row)) {
        rowsByGroup[groupIds[row]] = row;
      }
    }
    int[] rows = Arrays.stream(rowsByGroup).filter(row -> row >= 0).toArray();
    Vector selected = values.selectRows(rows, rows.length);
    for (int index = 0; index < rows.length; index++) {
      addValue(groupIds[rows[index]], selected, index);
    }
  }

  /** A key is the first eight bytes, inverted for a minimum. */
  private void addTexts(int[] groupIds, TextVector text, int rowCount) {
    long inversion = sign >> 1;
    byte[] bytes = text.bytes();
    int[] starts = text.starts();
    int[] ends = text.ends();
    for (int row = 0; row < rowCount; row++) {
      long key = ByteWords.readPrefix(bytes, starts[row], ends[row]) ^ inversion;
      if (key >= bounds[groupIds[row]] + Long.MIN_VALUE && !text.isNull(row)) {
        bounds[groupIds[row]] = key - Long.MIN_VALUE;
        addValue(groupIds[row], text, row);
      }
    }
  }

  private void addValue(int group, Vector values, int row) {
    if (extremes.isNull(group) || sign * extremes.compareRow(values, row, group) > 0) {
      extremes.setValue(group, values, row);
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    addValues(groupIds, states);
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    return List.of(extremes.buildValues(from, count));
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return buildStates(from, count).getFirst();
  }
}
