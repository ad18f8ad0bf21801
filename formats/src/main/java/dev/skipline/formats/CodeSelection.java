package dev.skipline.formats;

import dev.skipline.storage.encoding.BitmapKernels;
import dev.skipline.storage.encoding.ChunkValues;
import dev.skipline.storage.encoding.ValueRows;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reads {@link CodedColumn}s in one order of their rows, into arrays that the next use overwrites.
 * Related columns are often NULL in the same rows, and then share the order of their values.
 */
public final class CodeSelection {
  private static final int MAX_CACHED_ORDERS = 3;

  /**
   * The order of the values of columns with {@code sourceValidity}.
   *
   * @param valueIndexes the source index of each selected value
   * @param validity a bit per selected row, 1 if it is not NULL
   */
  private record ValueOrder(long[] sourceValidity, int[] valueIndexes, long[] validity) {}

  private final int[] rows;
  private final List<ValueOrder> recentOrders = new ArrayList<>();
  private final VectorBuffer values = new VectorBuffer();
  private int[] entryIndexes = {};
  private int[] valueRows = {};

  /** Creates the selection of {@code rows}, which holds each row of the columns once. */
  public CodeSelection(int[] rows) {
    this.rows = rows;
  }

  public int[] getRows() {
    return rows;
  }

  /** Returns the {@link ShortCodes} of the rows that are not NULL. */
  public byte[] selectCodes(CodedColumn column) {
    int count = column.validity().getValueCount();
    byte[] codes = values.getCodes(count);
    ShortCodes.selectCodes(
        column.codes(), count == rows.length ? rows : findOrder(column).valueIndexes, count, codes);
    return codes;
  }

  /** Returns a bit per row, 1 if it is not NULL. */
  public long[] selectValidity(CodedColumn column) {
    return findOrder(column).validity;
  }

  /** Returns the values of {@code rows[from..from + rowCount)}. */
  public ChunkValues decodeValues(CodedColumn column, int from, int rowCount) {
    int[] valueIndexes = rows;
    int firstValue = from;
    int valueCount = rowCount;
    if (column.validity().getValueCount() < rows.length) {
      ValueOrder order = findOrder(column);
      valueIndexes = order.valueIndexes;
      firstValue = countValuesBefore(order.validity, from);
      valueCount = listValueRows(order.validity, from, rowCount);
    }
    entryIndexes = IntArrays.grow(entryIndexes, valueCount, 0);
    gatherEntryIndexes(column.codes(), valueIndexes, firstValue, valueCount, entryIndexes);
    return new ChunkValues(
        new ValueRows(rowCount, valueCount, valueCount == rowCount ? null : valueRows),
        values.selectRows(column.entries(), entryIndexes, 0, valueCount),
        entryIndexes,
        column.entries().size());
  }

  private ValueOrder findOrder(CodedColumn column) {
    long[] source = column.validity().getWords();
    int index = 0;
    while (index < recentOrders.size()
        && !Arrays.equals(recentOrders.get(index).sourceValidity, source)) {
      index++;
    }
    ValueOrder order =
        index < recentOrders.size()
            ? recentOrders.remove(index)
            : computeOrder(
                source,
                index == MAX_CACHED_ORDERS
                    ? recentOrders.removeLast().valueIndexes
                    : new int[rows.length]);
    // With the column's own array as the key, its further chunks compare only references.
    recentOrders.addFirst(new ValueOrder(source, order.valueIndexes, order.validity));
    return order;
  }

  private ValueOrder computeOrder(long[] source, int[] valueIndexes) {
    long[] validity = new long[source.length];
    int count = 0;
    for (int first = 0; first < rows.length; first += Long.SIZE) {
      long bits = appendValueRows(source, rows, first, valueIndexes, count);
      validity[first >>> 6] = bits;
      count += Long.bitCount(bits);
    }
    replaceByRanks(source, valueIndexes, count);
    return new ValueOrder(source, valueIndexes, validity);
  }

  /** Appends those of the next 64 rows that have a value, and returns a bit for each of them. */
  private static long appendValueRows(
      long[] source, int[] rows, int first, int[] target, int offset) {
    long bits = 0;
    for (int i = first, count = offset, end = Math.min(rows.length, first + Long.SIZE);
        i < end;
        i++) {
      int row = rows[i];
      long bit = (source[row >>> 6] >>> row) & 1;
      bits |= bit << i;
      target[count] = row;
      count += (int) bit;
    }
    return bits;
  }

  /** Replaces each row with the number of values before it. */
  private static void replaceByRanks(long[] validity, int[] rows, int count) {
    int[] ranks = new int[validity.length];
    for (int word = 1; word < ranks.length; word++) {
      ranks[word] = ranks[word - 1] + Long.bitCount(validity[word - 1]);
    }
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      rows[i] = ranks[row >>> 6] + Long.bitCount(validity[row >>> 6] << ~row) - 1;
    }
  }

  private static int countValuesBefore(long[] validity, int row) {
    int count = Long.bitCount(validity[row >>> 6] & ~(-1L << row));
    for (int word = 0; word < row >>> 6; word++) {
      count += Long.bitCount(validity[word]);
    }
    return count;
  }

  private int listValueRows(long[] validity, int from, int rowCount) {
    valueRows = IntArrays.grow(valueRows, rowCount, 0);
    int count = 0;
    for (int row = 0; row < rowCount; row += Long.SIZE) {
      int word = (from + row) >>> 6;
      long bits = (validity[word] >>> from) | ((validity[word + 1] << 1) << ~from);
      bits &= -1L >>> Math.max(0, row + Long.SIZE - rowCount);
      count = BitmapKernels.appendSetBits(bits, row, valueRows, count);
    }
    return count;
  }

  private static void gatherEntryIndexes(
      byte[] codes, int[] valueIndexes, int from, int count, int[] entryIndexes) {
    for (int i = 0; i < count; i++) {
      entryIndexes[i] = ShortCodes.getCode(codes, valueIndexes[from + i]) - 1;
    }
  }
}
