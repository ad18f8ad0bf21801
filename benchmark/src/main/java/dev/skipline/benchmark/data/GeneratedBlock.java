package dev.skipline.benchmark.data;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Consecutive rows of one load. A value depends only on the data set, load, row and field, so each
 * field is generated on first use. Not thread-safe.
 */
public final class GeneratedBlock {
  private final Dataset dataset;
  private final int loadIndex;
  private final int firstRow;
  private final int rowCount;
  private final Map<Field, long[]> codesByField = new HashMap<>();

  public GeneratedBlock(Dataset dataset, int loadIndex, int firstRow, int rowCount) {
    this.dataset = dataset;
    this.loadIndex = loadIndex;
    this.firstRow = firstRow;
    this.rowCount = rowCount;
  }

  /** Makes {@code key} the row's index in the load plus {@code offset}. Derived fields follow. */
  GeneratedBlock withConsecutiveCodes(Field key, long offset) {
    return withCodes(
        key, LongStream.range(offset + firstRow, offset + firstRow + rowCount).toArray());
  }

  /** Sets the codes of {@code field} in place of its generator, and returns this block. */
  @CanIgnoreReturnValue
  GeneratedBlock withCodes(Field field, long[] codes) {
    codesByField.put(field, codes);
    return this;
  }

  /** Returns a block that has only the columns {@code fields} of the rows at {@code rowIndexes}. */
  public GeneratedBlock selectRows(List<Field> fields, int[] rowIndexes) {
    GeneratedBlock selection = new GeneratedBlock(dataset, loadIndex, firstRow, rowIndexes.length);
    for (Field field : fields) {
      long[] codes = rowIndexes.length == 0 ? new long[0] : getCodes(field);
      selection.withCodes(field, Arrays.stream(rowIndexes).mapToLong(row -> codes[row]).toArray());
    }
    return selection;
  }

  Dataset dataset() {
    return dataset;
  }

  int loadIndex() {
    return loadIndex;
  }

  public int rowCount() {
    return rowCount;
  }

  /** Returns one code for each row; see {@link ValueType}. The caller must not modify it. */
  public long[] getCodes(Field field) {
    long[] codes = codesByField.get(field);
    if (codes == null) {
      long fieldSeed = RandomBits.mix(dataset.seed(), field.name().hashCode());
      long firstCounter = ((long) loadIndex << 32) + firstRow;
      codes = new long[rowCount];
      for (int row = 0; row < rowCount; row++) {
        codes[row] = RandomBits.mix(fieldSeed, firstCounter + row);
      }
      field.generator().generateCodes(this, codes);
      codesByField.put(field, codes);
    }
    return codes;
  }
}
