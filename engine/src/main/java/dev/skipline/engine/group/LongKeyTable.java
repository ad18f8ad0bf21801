package dev.skipline.engine.group;

import static dev.skipline.engine.group.PackedKeyTable.BLOCK_ROWS;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Maps rows of columns of longs to dense IDs in first-seen order. Rows are packed by the bounds of
 * the keys so far, and all keys are packed again when a new one exceeds the layout.
 */
final class LongKeyTable {
  /** Most tables have fewer keys than this allows, and leave the other bits to them. */
  private static final int SHORT_ID_BITS = 20;

  private static final int LONG_ID_BITS = 30;

  /** Each time that so many keys are packed again, the margins grow, so that it stays rare. */
  private static final int MIN_COSTLY_KEY_COUNT = 1024;

  private final int columnCount;
  private final MemoryReservation memory;

  /** The bounds from which the layout was made. They outlive {@link #clearKeys}. */
  private final ColumnBounds bounds;

  private WordLayout layout;
  private PackedKeyTable table;
  private long[][] blockWords = {LongArrays.EMPTY_ARRAY};
  private boolean hasBounds;
  private boolean appendsOnly;
  private int idBitCount = SHORT_ID_BITS;
  private int marginBitCount = 1;
  private int reservedKeyCount;

  /** Null unless rows are expected in the order of a column. */
  private @Nullable Function<WordLayout, KeyOrder> orderFactory;

  LongKeyTable(int columnCount, MemoryReservation memory) {
    this.columnCount = columnCount;
    this.memory = memory;
    bounds = new ColumnBounds(columnCount);
    layout = new WordLayout(bounds, idBitCount, marginBitCount);
    table = new PackedKeyTable(layout.getWordCount(), idBitCount, memory);
  }

  /** Gives every added row a new ID. The table must be empty. */
  void setAppendsOnly(boolean appendsOnly) {
    this.appendsOnly = appendsOnly;
    table.setAppendsOnly(appendsOnly);
  }

  /** Makes the next {@link #addKeys} allocate room for {@code keyCount} keys. */
  void reserveKeys(int keyCount) {
    reservedKeyCount = keyCount;
  }

  /** See {@link GroupTable#expectSortedRows}. */
  void expectSortedRows(int column, long min, long max) {
    orderFactory = keyLayout -> keyLayout.createOrder(column, min, max);
    table.setOrder(orderFactory.apply(layout));
  }

  void clearKeys() {
    table.clearKeys();
  }

  int getKeyCount() {
    return table.getKeyCount();
  }

  /** Writes the ID of each row to {@code ids}, adding keys as needed. */
  void addKeys(LongVector[] columns, int rowCount, int[] ids) {
    for (int from = 0; from < rowCount; from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rowCount - from);
      if (!hasBounds || !table.hasIdsFor(count) || !packBlock(columns, from, count)) {
        ScratchArrays.callAllocating(() -> extendLayout(columns, rowCount));
        packBlock(columns, from, count);
      }
      table.ensureCapacity(reservedKeyCount);
      table.mapKeys(blockWords, count, true, ids, from);
    }
  }

  /** Writes the ID of each row, or -1 if it has none, to {@code ids}. */
  void findKeys(LongVector[] columns, int rowCount, int[] ids) {
    for (int from = 0; from < rowCount; from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, rowCount - from);
      boolean isCovered = packBlock(columns, from, count);
      table.mapKeys(blockWords, count, false, ids, from);
      for (int row = from; !isCovered && row < from + count; row++) {
        ids[row] = ids[row] >= 0 && layout.coversRow(columns, row) ? ids[row] : -1;
      }
    }
  }

  private boolean packBlock(LongVector[] columns, int from, int count) {
    if (blockWords.length < layout.getWordCount() || blockWords[0].length < count) {
      memory.addBytes((long) -Long.BYTES * blockWords.length * blockWords[0].length);
      int length = Math.min(BLOCK_ROWS, 2 * count);
      blockWords = new long[layout.getWordCount()][length];
      memory.addBytes((long) Long.BYTES * blockWords.length * length);
    }
    return layout.packRows(columns, from, count, blockWords);
  }

  /** Moves the keys to a layout that also covers {@code columns}, and has IDs for all rows. */
  private WordLayout extendLayout(LongVector[] columns, int rowCount) {
    WordLayout oldLayout = layout;
    PackedKeyTable oldTable = table;
    int keyCount = oldTable.getKeyCount();
    bounds.addRows(columns);
    for (int from = 0; from < keyCount; from += BLOCK_ROWS) {
      bounds.addRows(unpackRange(oldLayout, oldTable, from, Math.min(BLOCK_ROWS, keyCount - from)));
    }
    idBitCount = (long) keyCount + rowCount < 1 << SHORT_ID_BITS ? idBitCount : LONG_ID_BITS;
    marginBitCount += keyCount < MIN_COSTLY_KEY_COUNT ? 0 : 1;
    hasBounds = true;
    oldTable.releaseSlots();
    layout = new WordLayout(bounds, idBitCount, marginBitCount);
    table = new PackedKeyTable(layout.getWordCount(), idBitCount, memory);
    table.setAppendsOnly(appendsOnly);
    if (orderFactory != null) {
      table.setOrder(orderFactory.apply(layout));
    }
    table.ensureCapacity(keyCount);
    int[] ids = new int[Math.min(BLOCK_ROWS, keyCount)];
    for (int from = 0; from < keyCount; from += BLOCK_ROWS) {
      int count = Math.min(BLOCK_ROWS, keyCount - from);
      packBlock(unpackRange(oldLayout, oldTable, from, count), 0, count);
      table.mapKeys(blockWords, count, true, ids, 0);
    }
    oldTable.releaseKeys();
    return layout;
  }

  /** Returns the columns of the keys {@code [from, from + count)}, in scratch arrays. */
  LongVector[] getKeys(int from, int count) {
    return unpackRange(layout, table, from, count);
  }

  private LongVector[] unpackRange(
      WordLayout keyLayout, PackedKeyTable keyTable, int from, int count) {
    long[][] words = keyTable.getKeys().clone();
    for (int word = 0; word < words.length && from > 0; word++) {
      long[] range = ScratchArrays.takeUninitializedLongs(count);
      System.arraycopy(words[word], from, range, 0, count);
      words[word] = range;
    }
    return unpackColumns(keyLayout, words, count);
  }

  /** Returns the columns of the keys {@code ids}, in scratch arrays. */
  LongVector[] selectKeys(int[] ids) {
    long[][] words = table.getKeys().clone();
    for (int word = 0; word < words.length; word++) {
      words[word] = LongVector.of(words[word]).selectRows(ids, ids.length).values();
    }
    return unpackColumns(layout, words, ids.length);
  }

  private LongVector[] unpackColumns(WordLayout keyLayout, long[][] words, int count) {
    LongVector[] columns = new LongVector[columnCount];
    for (int column = 0; column < columnCount; column++) {
      columns[column] =
          keyLayout.unpackColumn(column, words, count, ScratchArrays.takeUninitializedLongs(count));
    }
    return columns;
  }

  /** Returns one value of a key, which must not be NULL. */
  long getValue(int id, int column) {
    return layout.unpackValue(column, table.getKeys(), id);
  }
}
