package dev.skipline.benchmark.data;

import java.util.HashMap;
import java.util.Map;

/**
 * Consecutive rows of one load. A value depends only on the data set, load, row and field, so each
 * field is generated on first use. Not thread-safe.
 */
public final class RowBlock {
  private final Dataset dataset;
  private final int loadIndex;
  private final int firstRow;
  private final int rowCount;
  private final Map<Field, long[]> codesByField = new HashMap<>();

  public RowBlock(Dataset dataset, int loadIndex, int firstRow, int rowCount) {
    this.dataset = dataset;
    this.loadIndex = loadIndex;
    this.firstRow = firstRow;
    this.rowCount = rowCount;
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
