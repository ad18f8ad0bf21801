package dev.skipline.core.vector;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.codec.Tag;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * UTF-8 strings: row {@code i} is {@code bytes[starts[i]..ends[i])}. Ranges may overlap and be in
 * any order, so dictionary decoding, selection and substrings copy no bytes.
 */
@Tag(3)
public record TextVector(
    int size, byte[] bytes, int[] starts, int[] ends, boolean @Nullable [] nulls)
    implements Vector {
  @Override
  public @Nullable String getValue(int row) {
    return isNull(row) ? null : new String(bytes, starts[row], getLength(row), UTF_8);
  }

  public int getLength(int row) {
    return ends[row] - starts[row];
  }

  /** Compares the strings of two rows in unsigned byte order. */
  public int compareRows(int left, int right) {
    return Arrays.compareUnsigned(
        bytes, starts[left], ends[left], bytes, starts[right], ends[right]);
  }

  @Override
  public TextVector selectRows(int[] rows, int count) {
    int[] selectedStarts = new int[count];
    int[] selectedEnds = new int[count];
    for (int i = 0; i < count; i++) {
      selectedStarts[i] = starts[rows[i]];
      selectedEnds[i] = ends[rows[i]];
    }
    return new TextVector(
        count, bytes, selectedStarts, selectedEnds, NullFlags.selectRows(nulls, rows, count));
  }

  @Override
  public long estimateCopyBytes(int firstRow, int count) {
    long byteCount = 9L * count;
    for (int row = firstRow; row < firstRow + count; row++) {
      byteCount += ends[row] - starts[row];
    }
    return byteCount;
  }

  @Override
  public long estimateBytes() {
    return 96 + bytes.length + 9L * starts.length;
  }
}
