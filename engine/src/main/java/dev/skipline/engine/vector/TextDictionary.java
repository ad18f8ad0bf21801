package dev.skipline.engine.vector;

import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a vector that share byte ranges, as those decoded from a dictionary do.
 *
 * @param values one row for each range, and one for NULL, in first-seen order; two may be equal
 * @param codes the index in {@code values} of each row
 */
public record TextDictionary(TextVector values, int[] codes) {
  private static final int MIN_ROWS = 64;

  /** Lengths and codes thus fit 16 bits. */
  private static final int MAX_BYTES = 60_000;

  /** Returns null unless the first {@code rowCount} rows use each byte eight times on average. */
  public static @Nullable TextDictionary find(TextVector text, int rowCount) {
    int byteCount = text.bytes().length;
    if (rowCount < MIN_ROWS || byteCount > MAX_BYTES) {
      return null;
    }
    int[] starts = text.starts();
    int[] ends = text.ends();
    long usedBytes = 0;
    for (int row = 0; row < rowCount; row++) {
      usedBytes += ends[row] - starts[row];
    }
    return usedBytes < 8L * byteCount ? null : assignCodes(text, rowCount);
  }

  /** Returns null if two rows have the same start and different ends. */
  private static @Nullable TextDictionary assignCodes(TextVector text, int rowCount) {
    int[] starts = text.starts();
    int[] ends = text.ends();
    boolean[] nulls = text.nulls();
    int emptyIndex = text.bytes().length;
    // The length times 2^16 plus the code plus one, by start, and then for '' and for NULL.
    int[] entries = ScratchArrays.takeInts(emptyIndex + 2);
    int[] codes = ScratchArrays.takeUninitializedInts(rowCount);
    IntArrayList firstRows = new IntArrayList();
    for (int row = 0; row < rowCount; row++) {
      boolean isNull = nulls != null && nulls[row];
      int length = isNull ? 0 : ends[row] - starts[row];
      int index = length > 0 ? starts[row] : emptyIndex + (isNull ? 1 : 0);
      if (entries[index] == 0) {
        firstRows.add(row);
        entries[index] = (length << Character.SIZE) + firstRows.size();
      } else if (entries[index] >>> Character.SIZE != length) {
        return null;
      }
      codes[row] = (char) entries[index] - 1;
    }
    return new TextDictionary(text.selectRows(firstRows.elements(), firstRows.size()), codes);
  }
}
