package dev.skipline.engine.sort;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.plan.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * Finds the rows that may be among the first {@code limit} of their group, by a leading order key
 * that has sort keys. A tie passes, since later keys may decide it.
 */
public final class FirstRowFilter implements AutoCloseable {
  private final SortKey order;
  private final int limit;
  private final MemoryReservation memory;
  private final GroupTable groups;

  /** For each group, a max-heap of the {@code limit} least order words so far. */
  private long[] heaps = {};

  private int usedWordCount;

  public FirstRowFilter(List<DataType> keyTypes, SortKey order, int limit, MemoryBudget budget) {
    this.order = order;
    this.limit = limit;
    memory = new MemoryReservation(budget);
    groups = new GroupTable(keyTypes, memory);
  }

  /** Returns the group ID of each row, for {@link #selectRows}. */
  public int[] assignGroups(Batch keys) {
    int[] groupIds = new int[keys.rowCount()];
    groups.addKeys(keys, groupIds);
    return groupIds;
  }

  public int getGroupCount() {
    return groups.getGroupCount();
  }

  /**
   * Writes the rows that no {@code limit} rows of this or an earlier call precede to {@code rows},
   * and returns their number.
   */
  public int selectRows(int[] groupIds, Vector orderValues, int[] rows) {
    long wordCount = (long) getGroupCount() * limit;
    heaps = memory.growArray(heaps, wordCount);
    Arrays.fill(heaps, usedWordCount, (int) wordCount, Long.MAX_VALUE);
    usedWordCount = (int) wordCount;
    long[] words = RowComparator.toOrderedWords(orderValues, order);
    // Rows mostly ascend by time, so the last ones give the tightest bounds of a descending order.
    for (int i = 0; i < groupIds.length; i++) {
      int row = order.descending() ? groupIds.length - 1 - i : i;
      if (words[row] < heaps[groupIds[row] * limit]) {
        replaceGreatest(groupIds[row] * limit, limit, words[row]);
      }
    }
    int count = 0;
    for (int row = 0; row < groupIds.length; row++) {
      rows[count] = row;
      count += words[row] <= heaps[groupIds[row] * limit] ? 1 : 0;
    }
    return count;
  }

  private void replaceGreatest(int root, int size, long word) {
    int index = 0;
    for (int child = 1; child < size; child = 2 * index + 1) {
      child += child + 1 < size && heaps[root + child + 1] > heaps[root + child] ? 1 : 0;
      if (heaps[root + child] <= word) {
        break;
      }
      heaps[root + index] = heaps[root + child];
      index = child;
    }
    heaps[root + index] = word;
  }

  @Override
  public void close() {
    memory.close();
  }
}
