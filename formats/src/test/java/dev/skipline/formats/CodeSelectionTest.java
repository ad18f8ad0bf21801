package dev.skipline.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.encoding.ChunkValues;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CodeSelectionTest {
  private static final int ENTRY_COUNT = 1000;
  private static final double[] VALUE_SHARES = {0, 0.01, 0.5, 0.5, 0.5, 0.99, 1};

  /** Returns a column of the {@code codesByRow} that are not 0, appended in random slices. */
  private static CodedColumn createColumn(int[] codesByRow, Random random) {
    Validity validity = new Validity(codesByRow.length);
    byte[] codes = new VectorBuffer().getCodes(codesByRow.length);
    for (int from = 0, valueCount = 0; from < codesByRow.length; ) {
      int count = 1 + random.nextInt(codesByRow.length - from);
      BitSet bits = new BitSet();
      bits.set(count, count + Long.SIZE + 1);
      for (int row = 0; row < count; row++) {
        if (codesByRow[from + row] != 0) {
          bits.set(row);
          ShortCodes.fillCodes(codes, valueCount++, 1, codesByRow[from + row]);
        }
      }
      validity.appendRows(count, valueCount - validity.getValueCount(), bits.toByteArray(), 0);
      from += count;
    }
    return new CodedColumn(
        validity, codes, LongVector.of(LongStream.rangeClosed(1, ENTRY_COUNT).toArray()));
  }

  @Test
  void selectsColumnsWithSharedAndDistinctNullRows() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      int rowCount = seed % 5 == 0 ? 64 + 64 * random.nextInt(4) : 1 + random.nextInt(3000);
      int[] rows = IntArrays.shuffle(IntStream.range(0, rowCount).toArray(), random);
      CodeSelection selection = new CodeSelection(rows);
      for (int columnIndex = 0; columnIndex < 20; columnIndex++) {
        int pattern = random.nextInt(VALUE_SHARES.length);
        int[] codesByRow =
            new Random(pattern)
                .doubles(rowCount)
                .mapToInt(
                    draw -> draw < VALUE_SHARES[pattern] ? 1 + random.nextInt(ENTRY_COUNT) : 0)
                .toArray();
        CodedColumn column = createColumn(codesByRow, random);
        int[] expected = IntStream.of(rows).map(row -> codesByRow[row]).toArray();

        assertThat(selectAllCodes(selection, column)).as("seed %d", seed).isEqualTo(expected);
        int from = random.nextInt(rowCount);
        int count = 1 + random.nextInt(rowCount - from);
        assertThat(expandValues(selection.decodeValues(column, from, count)))
            .as("seed %d", seed)
            .isEqualTo(Arrays.copyOfRange(expected, from, from + count));
      }
    }
  }

  private static int[] selectAllCodes(CodeSelection selection, CodedColumn column) {
    byte[] codes = selection.selectCodes(column);
    int[] valueRows = BitSet.valueOf(selection.selectValidity(column)).stream().toArray();
    int[] codesByRow = new int[selection.getRows().length];
    for (int index = 0; index < valueRows.length; index++) {
      codesByRow[valueRows[index]] = ShortCodes.getCode(codes, index);
    }
    return codesByRow;
  }

  private static int[] expandValues(ChunkValues chunk) {
    int[] valueRows = chunk.rows().rows();
    int[] valuesByRow = new int[chunk.rows().rowCount()];
    for (int index = 0; index < chunk.rows().valueCount(); index++) {
      valuesByRow[valueRows == null ? index : valueRows[index]] =
          (int) ((LongVector) chunk.values()).values()[index];
    }
    return valuesByRow;
  }
}
