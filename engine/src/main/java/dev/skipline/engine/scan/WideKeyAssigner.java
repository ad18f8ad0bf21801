package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group IDs of rows with many key columns through one word per row. Each column numbers
 * its values, and owns as many bits of the word as its numbers need. A column that needs another
 * bit takes the next free one, so earlier words stay valid. A short word indexes an array, and a
 * longer one is hashed. Once the bits run out, the numbers are hashed. A group keeps only its
 * numbers, and 0 and -0 are separate groups.
 */
final class WideKeyAssigner implements AutoCloseable {
  private static final int BLOCK_CAPACITY = RowBlock.MAX_ROWS + ColumnChunk.PAGE_ROWS;
  private static final int MAX_ARRAY_BITS = 20;

  private final List<ChunkExpression> expressions;
  private final List<KeyColumn> columns = new ArrayList<>();
  private final MemoryBudget budget;
  private final MemoryReservation memory;
  private final ScanWorkerMemory.Charge charge;
  private final long[] words = new long[BLOCK_CAPACITY];
  private final int[] groupIds = new int[BLOCK_CAPACITY];
  private final int[] firstRows = new int[BLOCK_CAPACITY];

  /** 1 plus the group of each word, or 0. Unused once there is a {@link #table}. */
  private int[] groupsByWord = {};

  private @Nullable GroupTable table;
  private List<DataType> tableTypes = List.of();
  private int groupCount;

  /** Beyond 64, the words are no longer used. */
  private int usedBitCount;

  WideKeyAssigner(List<Expression> keys, ChunkReader reader, MemoryBudget budget) {
    this.budget = budget;
    memory = new MemoryReservation(budget);
    expressions = ChunkExpression.compileAll(keys, reader);
    for (int key = 0; key < keys.size(); key++) {
      columns.add(new KeyColumn(expressions.get(key), keys.get(key).type()));
    }
    charge = reader.getMemory().createCharge();
  }

  List<ChunkExpression> getKeys() {
    return expressions;
  }

  int getGroupCount() {
    return groupCount;
  }

  long estimateBytes() {
    return memory.getUsedBytes()
        + (table == null ? 0 : table.getUsedBytes())
        + columns.stream().mapToLong(column -> column.numbersByValue.getUsedBytes()).sum();
  }

  /**
   * Returns the keys of the groups {@code [from, from + count)}. Equal strings share their bytes.
   */
  List<Vector> buildKeys(int from, int count) {
    return columns.stream().map(column -> column.buildValues(from, count)).toList();
  }

  /** Prepares for {@code rowCount} rows, at least one, of the reader's current chunk. */
  void prepareChunk(int rowCount) {
    long byteCount = 0;
    for (KeyColumn column : columns) {
      column.prepareChunk(rowCount);
      byteCount +=
          (long) (Long.BYTES + Integer.BYTES) * (column.bitsByCode.length + BLOCK_CAPACITY);
    }
    charge.declareBytes(byteCount);
  }

  /** Returns the group ID of each row, in an array that the next call overwrites. */
  int[] assignGroups(RowBlock block) {
    int rowCount = block.getCount();
    Arrays.fill(words, 0, rowCount, 0);
    for (KeyColumn column : columns) {
      column.addBits(block);
    }
    int addedCount = usedBitCount <= MAX_ARRAY_BITS ? lookUpWords(rowCount) : hashRows(rowCount);
    for (KeyColumn column : columns) {
      column.addGroups(addedCount);
    }
    groupCount += addedCount;
    return groupIds;
  }

  /** Returns the number of new groups, whose {@link #firstRows} it lists. */
  private int lookUpWords(int rowCount) {
    groupsByWord = memory.growArray(groupsByWord, 1L << usedBitCount);
    int[] groups = groupsByWord;
    int missingBits = 0;
    // Without a branch or a store to the array, the cache misses of the rows overlap.
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = groups[(int) words[row]] - 1;
      missingBits |= groupIds[row];
    }
    int addedCount = 0;
    for (int row = 0; missingBits < 0 && row < rowCount; row++) {
      if (groupIds[row] < 0) {
        int word = (int) words[row];
        if (groups[word] == 0) {
          firstRows[addedCount++] = row;
          groups[word] = groupCount + addedCount;
        }
        groupIds[row] = groups[word] - 1;
      }
    }
    return addedCount;
  }

  /** Does the same with the hash table. */
  private int hashRows(int rowCount) {
    GroupTable groups = prepareTable();
    groups.addKeys(
        createTableKeys(words, rowCount, column -> column.readNumbers(rowCount)), groupIds);
    int addedCount = groups.getGroupCount() - groupCount;
    // The table numbers its groups in the order of their first rows.
    for (int row = 0, count = 0; count < addedCount; row++) {
      firstRows[count] = row;
      count += groupIds[row] == groupCount + count ? 1 : 0;
    }
    return addedCount;
  }

  /** Returns a table with the narrowest slots for the current words, and all groups so far. */
  private GroupTable prepareTable() {
    List<DataType> types =
        usedBitCount > Long.SIZE
            ? Collections.nCopies(columns.size(), DataType.INTEGER)
            : List.of(usedBitCount > Integer.SIZE ? DataType.BIGINT : DataType.INTEGER);
    if (table != null && types.equals(tableTypes)) {
      return table;
    }
    closeTable();
    GroupTable groups = new GroupTable(types, budget);
    table = groups;
    tableTypes = types;
    for (int start = 0; start < groupCount; start += BLOCK_CAPACITY) {
      int from = start;
      int count = Math.min(BLOCK_CAPACITY, groupCount - from);
      long[] groupWords = new long[count];
      for (KeyColumn column : columns) {
        for (int index = 0; index < count; index++) {
          groupWords[index] |= Long.expand(column.numbersByGroup[from + index], column.mask);
        }
      }
      groups.addKeys(
          createTableKeys(groupWords, count, column -> column.copyGroupNumbers(from, count)),
          groupIds);
    }
    return groups;
  }

  /** May overwrite {@code keyWords}. */
  private Batch createTableKeys(
      long[] keyWords, int count, Function<KeyColumn, int[]> numberReader) {
    if (usedBitCount > Long.SIZE) {
      return new Batch(
          count,
          columns.stream()
              .<Vector>map(
                  column -> LongVector.of(Vectors.widenToLongs(numberReader.apply(column))))
              .toList());
    }
    for (int index = 0; usedBitCount == Integer.SIZE && index < count; index++) {
      keyWords[index] = (int) keyWords[index];
    }
    return new Batch(count, List.of(new LongVector(count, keyWords, null)));
  }

  private void closeTable() {
    if (table != null) {
      table.close();
    }
  }

  @Override
  public void close() {
    closeTable();
    memory.close();
    columns.forEach(column -> column.numbersByValue.close());
  }

  private final class KeyColumn {
    final ChunkExpression expression;
    final DataType type;
    final GroupTable numbersByValue;

    /** The current block's codes or, if the chunk is not {@link #coded}, its numbers. */
    final int[] codes = new int[BLOCK_CAPACITY];

    /** The bits of the word that hold this column's number. */
    long mask;

    int[] numbersByGroup = {};
    int[] numbersByCode = {};
    long[] bitsByCode = {};
    @Nullable Object dictionaryKey;

    /** Null if the current chunk's values are numbered row by row. */
    @Nullable CodedValues coded;

    KeyColumn(ChunkExpression expression, DataType type) {
      this.expression = expression;
      this.type = type;
      numbersByValue = new GroupTable(List.of(isFloatingPoint() ? DataType.BIGINT : type), budget);
    }

    private boolean isFloatingPoint() {
      return type.getRepresentation() == Representation.DOUBLE;
    }

    void prepareChunk(int rowCount) {
      CodedValues values = expression.prepareChunk(rowCount);
      // Stored codes can span far more values than occur, and each would take a number.
      coded =
          values instanceof CodedValues.Stored && 4L * values.getCodeCount() > rowCount
              ? null
              : values;
      if (coded == null) {
        return;
      }
      Object newKey = coded.getDictionaryKey();
      if (!newKey.equals(dictionaryKey)) {
        dictionaryKey = newKey;
        numbersByCode = new int[coded.getCodeCount()];
        numberValues(coded.readDictionary(), numbersByCode);
        bitsByCode = new long[numbersByCode.length];
        Arrays.setAll(bitsByCode, code -> Long.expand(numbersByCode[code], mask));
      }
    }

    private void numberValues(Vector values, int[] output) {
      Vector keys =
          values instanceof DoubleVector
              ? new LongVector(values.size(), Vectors.toReversibleSortKeys(values), values.nulls())
              : values;
      numbersByValue.addKeys(new Batch(values.size(), List.of(keys)), output);
      while (numbersByValue.getGroupCount() > 1L << Long.bitCount(mask)
          && usedBitCount <= Long.SIZE) {
        mask |= 1L << usedBitCount++;
      }
    }

    void addBits(RowBlock block) {
      int rowCount = block.getCount();
      long[] output = words;
      int[] input = codes;
      if (coded == null) {
        numberValues(expression.readTransient(block), input);
        long bits = mask;
        for (int row = 0; row < rowCount; row++) {
          output[row] |= Long.expand(input[row], bits);
        }
      } else if (bitsByCode.length == 1) {
        Arrays.fill(input, 0, rowCount, 0);
        long bits = bitsByCode[0];
        for (int row = 0; row < rowCount; row++) {
          output[row] |= bits;
        }
      } else {
        coded.readCodes(block, input);
        long[] bits = bitsByCode;
        for (int row = 0; row < rowCount; row++) {
          output[row] |= bits[input[row]];
        }
      }
    }

    private int getNumber(int row) {
      return coded == null ? codes[row] : numbersByCode[codes[row]];
    }

    int[] readNumbers(int rowCount) {
      int[] numbers = new int[rowCount];
      Arrays.setAll(numbers, this::getNumber);
      return numbers;
    }

    /** Appends the numbers of the first {@code count} of {@link #firstRows}. */
    void addGroups(int count) {
      numbersByGroup = memory.growArray(numbersByGroup, (long) groupCount + count);
      for (int index = 0; index < count; index++) {
        numbersByGroup[groupCount + index] = getNumber(firstRows[index]);
      }
    }

    int[] copyGroupNumbers(int from, int count) {
      return Arrays.copyOfRange(numbersByGroup, from, from + count);
    }

    Vector buildValues(int from, int count) {
      Vector values = numbersByValue.selectKeys(copyGroupNumbers(from, count)).getColumn(0);
      return isFloatingPoint()
          ? Vectors.fromSortKeys(type, count, ((LongVector) values).values(), values.nulls())
          : values;
    }
  }
}
