package dev.skipline.planner.optimizer;

import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A column of a join's small input as a dictionary.
 *
 * @param codes by row, an index into {@code values}
 */
@SuppressWarnings("ArrayRecordComponent")
record DictionaryColumn(Vector values, char[] codes) {
  private static final int BLOCK_ROWS = 8192;

  /** A block of uniformly drawn rows has about 7,700 of the largest dictionary's values. */
  private static final int MAX_FIRST_BLOCK_VALUES = 8100;

  /** Returns null unless each value occurs twice on average. */
  static @Nullable DictionaryColumn encode(Vector column, DataType type) {
    int maxCount = Math.min(JoinPolicy.MAX_DICTIONARY_SIZE, column.size() / 2);
    if (!KeySet.supportsType(type)) {
      return null;
    }
    TaskMemory.chargeBuffer((long) Character.BYTES * column.size());
    char[] codes = new char[column.size()];
    // The limits on the dictionary and on the join table bound the memory.
    try (GroupTable dictionary =
        new GroupTable(List.of(type), new MemoryBudget("dictionary", Long.MAX_VALUE, null))) {
      int[] groupIds = new int[BLOCK_ROWS];
      for (int first = 0; first < column.size(); first += groupIds.length) {
        Cancellation.checkCurrent();
        int count = Math.min(groupIds.length, column.size() - first);
        dictionary.addKeys(new Batch(count, List.of(column.sliceRows(first, count))), groupIds);
        if (dictionary.getGroupCount()
            > (first == 0 ? Math.min(maxCount, MAX_FIRST_BLOCK_VALUES) : maxCount)) {
          return null;
        }
        for (int index = 0; index < count; index++) {
          codes[first + index] = (char) groupIds[index];
        }
      }
      return new DictionaryColumn(
          dictionary.getKeys(0, dictionary.getGroupCount()).getColumn(0), codes);
    }
  }

  /**
   * Returns ascending values, which do not depend on the order of the rows. It changes {@code
   * codes}.
   */
  DictionaryColumn sortValues() {
    int[] order =
        RowSorter.sortRows(
            new Batch(values.size(), List.of(values)), List.of(new SortKey(0, false, false)));
    char[] newCodes = new char[order.length];
    for (int index = 0; index < order.length; index++) {
      newCodes[order[index]] = (char) index;
    }
    for (int row = 0; row < codes.length; row++) {
      codes[row] = newCodes[codes[row]];
    }
    return new DictionaryColumn(values.selectRows(order, order.length), codes);
  }
}
