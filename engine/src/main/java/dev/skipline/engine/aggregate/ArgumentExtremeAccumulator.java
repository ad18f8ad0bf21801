package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.util.List;

/**
 * {@code arg_min} and {@code arg_max} over the pairs (value, key) without a NULL. Among rows with
 * the extreme key the value decides in the same direction, so the result does not depend on the
 * merge order. States: the value and the key, or NULLs.
 */
final class ArgumentExtremeAccumulator implements Accumulator {
  private final int sign;
  private final MemoryReservation memory;
  private final GroupCells values;
  private final GroupCells keys;

  /**
   * During {@link #addValues}, each group's best row plus 1, or 0. Rows often arrive in key order,
   * and would each be copied otherwise.
   */
  private int[] bestRows = {};

  ArgumentExtremeAccumulator(
      DataType valueType, DataType keyType, boolean isMaximum, MemoryReservation memory) {
    this.memory = memory;
    sign = isMaximum ? 1 : -1;
    values = new GroupCells(valueType, memory);
    keys = new GroupCells(keyType, memory);
  }

  @Override
  public void ensureCapacity(int groupCount) {
    bestRows = memory.growArray(bestRows, groupCount);
    values.ensureCapacity(groupCount);
    keys.ensureCapacity(groupCount);
  }

  @Override
  public void addValues(int[] groupIds, Batch batch) {
    Vector newValues = batch.getColumn(0);
    Vector newKeys = batch.getColumn(1);
    boolean[] valueNulls = newValues.nulls();
    boolean[] keyNulls = newKeys.nulls();
    long[] longKeys = newKeys instanceof LongVector longs ? longs.values() : null;
    int[] groups = new int[batch.rowCount()];
    int groupCount = 0;
    for (int row = 0; row < groups.length; row++) {
      if ((valueNulls != null && valueNulls[row]) || (keyNulls != null && keyNulls[row])) {
        continue;
      }
      int group = groupIds[row];
      int bestRow = bestRows[group] - 1;
      int order = sign;
      if (bestRow < 0) {
        groups[groupCount++] = group;
      } else {
        order =
            longKeys == null
                ? ValueOrder.compareRows(newKeys, row, newKeys, bestRow)
                : Long.compare(longKeys[row], longKeys[bestRow]);
        order = order == 0 ? ValueOrder.compareRows(newValues, row, newValues, bestRow) : order;
      }
      if (sign * order > 0) {
        bestRows[group] = row + 1;
      }
    }
    for (int i = 0; i < groupCount; i++) {
      keepIfExtreme(groups[i], newValues, newKeys, bestRows[groups[i]] - 1);
      bestRows[groups[i]] = 0;
    }
  }

  private void keepIfExtreme(int group, Vector newValues, Vector newKeys, int row) {
    int order = keys.isNull(group) ? sign : keys.compareRow(newKeys, row, group);
    if (sign * (order == 0 ? values.compareRow(newValues, row, group) : order) > 0) {
      values.setValue(group, newValues, row);
      keys.setValue(group, newKeys, row);
    }
  }

  @Override
  public void mergeStates(int[] groupIds, Batch states) {
    addValues(groupIds, states);
  }

  @Override
  public List<Vector> buildStates(int from, int count) {
    return List.of(values.buildValues(from, count), keys.buildValues(from, count));
  }

  @Override
  public Vector buildResults(AggregateCall call, int from, int count) {
    return values.buildValues(from, count);
  }
}
