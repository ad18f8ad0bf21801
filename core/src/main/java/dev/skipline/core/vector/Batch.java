package dev.skipline.core.vector;

import java.util.ArrayList;
import java.util.List;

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

  /** Returns the estimated bytes of all {@code batches}. */
  public static long sumBytes(List<Batch> batches) {
    long byteCount = 0;
    for (Batch batch : batches) {
      byteCount += batch.estimateBytes();
    }
    return byteCount;
  }

  public long estimateBytes() {
    long bytes = 64;
    for (Vector column : columns) {
      bytes += column.estimateBytes();
    }
    return bytes;
  }
}
