package dev.skipline.engine.aggregate;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.ValueHashes;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The partition of each row of a batch, by key hash. With any count, a partition is a union of
 * whole partitions of {@link #FINEST_COUNT}, so a batch that was split that finely is never split
 * again.
 */
record RowPartitions(Batch batch, int[] partitions, int partitionCount) {
  private static final int FINEST_BITS = 8;
  static final int FINEST_COUNT = 1 << FINEST_BITS;

  static RowPartitions of(Batch batch, int keyCount, int partitionCount) {
    long[] hashes = ValueHashes.hashRows(batch.columns().subList(0, keyCount), batch.rowCount());
    int[] partitions = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      partitions[row] =
          ((int) (hashes[row] >>> (Long.SIZE - FINEST_BITS)) * partitionCount) >>> FINEST_BITS;
    }
    return new RowPartitions(batch, partitions, partitionCount);
  }

  boolean isSinglePartition() {
    return partitions.length > 0
        && Arrays.equals(partitions, 0, partitions.length - 1, partitions, 1, partitions.length);
  }

  /** Passes the index and the rows of each partition that has any to {@code consumer}. */
  void forEachBatch(BiConsumer<Integer, Batch> consumer) {
    if (isSinglePartition()) {
      consumer.accept(partitions[0], batch);
      return;
    }
    int[][] rows = listRows();
    Vector[][] columns = new Vector[partitionCount][batch.columns().size()];
    // One column at a time, so that the source of the random reads stays in the cache.
    for (int column = 0; column < batch.columns().size(); column++) {
      Vector source = batch.getColumn(column);
      long[] shared = findUniformValues(source, rows);
      for (int partition = 0; partition < partitionCount; partition++) {
        int count = rows[partition].length;
        columns[partition][column] =
            shared == null
                ? Vectors.compactText(source.selectRows(rows[partition], count))
                : new LongVector(count, shared, null);
      }
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      if (rows[partition].length > 0) {
        consumer.accept(
            partition, new Batch(rows[partition].length, Arrays.asList(columns[partition])));
      }
    }
  }

  private int[][] listRows() {
    int[] counts = new int[partitionCount];
    for (int partition : partitions) {
      counts[partition]++;
    }
    int[][] rows = new int[partitionCount][];
    Arrays.setAll(rows, partition -> new int[counts[partition]]);
    Arrays.fill(counts, 0);
    for (int row = 0; row < partitions.length; row++) {
      rows[partitions[row]][counts[partitions[row]]++] = row;
    }
    return rows;
  }

  /**
   * Returns one array for all partitions of a column with one value, such as high words of sums.
   */
  private static long @Nullable [] findUniformValues(Vector column, int[][] rows) {
    if (column instanceof LongVector(int size, long[] values, boolean[] nulls)
        && nulls == null
        && size > 0
        && Arrays.equals(values, 0, size - 1, values, 1, size)) {
      return Arrays.copyOf(
          values, Arrays.stream(rows).mapToInt(partition -> partition.length).max().orElseThrow());
    }
    return null;
  }
}
