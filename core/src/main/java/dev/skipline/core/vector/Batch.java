package dev.skipline.core.vector;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Rows stored by column. There may be no columns, as in the input of {@code count(*)}. */
public record Batch(int rowCount, List<Vector> columns) {
  public Vector getColumn(int index) {
    return columns.get(index);
  }

  /** Returns the rows {@code rows[0..count)}, which may repeat and be in any order. */
  public Batch selectRows(int[] rows, int count) {
    List<Vector> selected = new ArrayList<>(columns.size());
    for (Vector column : columns) {
      selected.add(column.selectRows(rows, count));
    }
    return new Batch(count, selected);
  }

  /** Returns {@code count} rows from {@code firstRow} on. */
  public Batch sliceRows(int firstRow, int count) {
    return count == rowCount
        ? this
        : selectRows(IntStream.range(firstRow, firstRow + count).toArray(), count);
  }

  /** Returns the approximate size of {@code count} rows if none shared bytes with another. */
  public long estimateCopyBytes(int firstRow, int count) {
    long bytes = 0;
    for (Vector column : columns) {
      bytes += column.estimateCopyBytes(firstRow, count);
    }
    return bytes;
  }

  /** Returns the estimated bytes of all {@code batches}. */
  public static long sumBytes(List<Batch> batches) {
    long byteCount = 0;
    for (Batch batch : batches) {
      byteCount += batch.estimateBytes();
    }
    return byteCount;
  }

  /** See {@link Vector#estimateOwnBytes}. */
  public long estimateOwnBytes() {
    long bytes = 64;
    for (Vector column : columns) {
      bytes += column.estimateOwnBytes();
    }
    return bytes;
  }

  public long estimateBytes() {
    long bytes = 64;
    for (Vector column : columns) {
      bytes += column.estimateBytes();
    }
    return bytes;
  }
}
