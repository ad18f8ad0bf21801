package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group IDs of rows with many key columns by hashing one word per row. Each column
 * numbers its values, and owns as many bits of the word as its numbers need. A column that needs
 * another bit takes the next free one, so earlier words stay valid. Once the bits run out, rows are
 * hashed by their values, and a key may get a second group.
 */
final class WideKeyAssigner implements AutoCloseable {
  private static final int BLOCK_CAPACITY = RowBlock.MAX_ROWS + ColumnChunk.PAGE_ROWS;

  private final Aggregator aggregator;
  private final List<ChunkExpression> expressions;
  private final List<KeyColumn> columns = new ArrayList<>();
  private final GroupTable groupsByWord;
  private final GroupTable groupsByValues;
  private final ScanWorkerMemory.Charge charge;
  private final long[] words = new long[BLOCK_CAPACITY];
  private final int[] groupIds = new int[BLOCK_CAPACITY];
  private final int[] firstRows = new int[BLOCK_CAPACITY];
  private final int[] numbers = new int[BLOCK_CAPACITY];

  /** Beyond 64, the words are no longer used. */
  private int usedBitCount;

  /** {@code aggregator} must be empty, and get its groups from no other caller. */
  WideKeyAssigner(Aggregator aggregator, ChunkReader reader, MemoryBudget memory) {
    this.aggregator = aggregator;
    expressions = ChunkExpression.compileAll(aggregator.getKeys(), reader);
    for (int key = 0; key < expressions.size(); key++) {
      columns.add(
          new KeyColumn(
              expressions.get(key),
              new GroupTable(List.of(aggregator.getKeys().get(key).type()), memory)));
    }
    groupsByWord = new GroupTable(List.of(DataType.BIGINT), memory);
    groupsByValues = new GroupTable(Vectors.getTypes(aggregator.getKeys()), memory);
    aggregator.allowDuplicateKeys(true);
    charge = reader.getMemory().createCharge();
  }

  List<ChunkExpression> getKeys() {
    return expressions;
  }

  long estimateBytes() {
    return groupsByWord.getUsedBytes()
        + groupsByValues.getUsedBytes()
        + columns.stream().mapToLong(column -> column.numbersByValue.getUsedBytes()).sum();
  }

  /** Prepares for {@code rowCount} rows, at least one, of the reader's current chunk. */
  void prepareChunk(int rowCount) {
    long byteCount = 0;
    for (KeyColumn column : columns) {
      column.prepareChunk(rowCount);
      byteCount += (long) Long.BYTES * (column.bitsByCode.length + BLOCK_CAPACITY);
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
    int oldCount = aggregator.getGroupCount();
    if (usedBitCount <= Long.SIZE) {
      groupsByWord.addKeys(
          new Batch(rowCount, List.of(new LongVector(rowCount, words, null))), groupIds);
    } else {
      Arrays.setAll(firstRows, row -> row);
      groupsByValues.addKeys(selectKeys(rowCount), groupIds);
      for (int row = 0, firstId = groupsByWord.getGroupCount(); row < rowCount; row++) {
        groupIds[row] += firstId;
      }
    }
    int addedCount = groupsByWord.getGroupCount() + groupsByValues.getGroupCount() - oldCount;
    if (addedCount > 0) {
      // All tables number their groups in the order of the first rows.
      for (int row = 0, count = 0; count < addedCount; row++) {
        firstRows[count] = row;
        count += groupIds[row] == oldCount + count ? 1 : 0;
      }
      aggregator.assignGroups(selectKeys(addedCount), numbers);
    }
    return groupIds;
  }

  /** Returns the keys of the first {@code count} of {@link #firstRows}. */
  private Batch selectKeys(int count) {
    List<Vector> vectors = new ArrayList<>(columns.size());
    for (KeyColumn column : columns) {
      vectors.add(column.selectValues(count));
    }
    return new Batch(count, vectors);
  }

  @Override
  public void close() {
    groupsByWord.close();
    groupsByValues.close();
    columns.forEach(column -> column.numbersByValue.close());
  }

  private final class KeyColumn {
    final ChunkExpression expression;
    final GroupTable numbersByValue;
    final int[] codes = new int[BLOCK_CAPACITY];

    /** The bits of the word that hold this column's number. */
    long mask;

    long[] bitsByCode = {};
    @Nullable Object dictionaryKey;

    /** Null if the current chunk's values are numbered row by row, in {@link #blockValues}. */
    @Nullable CodedValues coded;

    @Nullable Vector blockValues;

    KeyColumn(ChunkExpression expression, GroupTable numbersByValue) {
      this.expression = expression;
      this.numbersByValue = numbersByValue;
    }

    void prepareChunk(int rowCount) {
      CodedValues values = expression.prepareChunk(rowCount);
      // Stored codes can span far more values than occur, and each would take a number.
      coded =
          values instanceof CodedValues.Stored && 4L * values.getCodeCount() > rowCount
              ? null
              : values;
      if (coded == null || usedBitCount > Long.SIZE) {
        return;
      }
      Object newKey = coded.getDictionaryKey();
      if (!newKey.equals(dictionaryKey)) {
        dictionaryKey = newKey;
        int[] entryNumbers = new int[coded.getCodeCount()];
        numberValues(coded.readDictionary(), entryNumbers);
        bitsByCode = new long[entryNumbers.length];
        Arrays.setAll(bitsByCode, code -> Long.expand(entryNumbers[code], mask));
      }
    }

    private void numberValues(Vector values, int[] output) {
      numbersByValue.addKeys(new Batch(values.size(), List.of(values)), output);
      while (numbersByValue.getGroupCount() > 1L << Long.bitCount(mask)
          && usedBitCount <= Long.SIZE) {
        mask |= 1L << usedBitCount++;
      }
    }

    void addBits(RowBlock block) {
      int rowCount = block.getCount();
      long[] output = words;
      if (coded != null && coded.getCodeCount() == 1 && mask == 0) {
        Arrays.fill(codes, 0, rowCount, 0);
        return;
      }
      if (coded != null) {
        coded.readCodes(block, codes);
        long[] bits = bitsByCode;
        int[] input = codes;
        for (int row = 0, end = usedBitCount > Long.SIZE ? 0 : rowCount; row < end; row++) {
          output[row] |= bits[input[row]];
        }
        return;
      }
      blockValues = expression.readTransient(block);
      if (usedBitCount <= Long.SIZE) {
        numberValues(blockValues, numbers);
        long bits = mask;
        for (int row = 0; row < rowCount; row++) {
          output[row] |= Long.expand(numbers[row], bits);
        }
      }
    }

    Vector selectValues(int count) {
      if (coded == null) {
        return requireNonNull(blockValues).selectRows(firstRows, count);
      }
      for (int index = 0; index < count; index++) {
        numbers[index] = codes[firstRows[index]];
      }
      return coded.decodeCodes(numbers, count);
    }
  }
}
