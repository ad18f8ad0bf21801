package dev.skipline.engine.exchange;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.operator.BatchEvaluator;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.KeyHash;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs batches by a {@link Partitioning}. Not thread-safe. */
final class RowPartitioner {
  private final Partitioning partitioning;
  private final BatchEvaluator keyEvaluator;
  private int nextBucket;

  RowPartitioner(
      Partitioning partitioning, List<ColumnReference> columns, OperatorContext context) {
    this.partitioning = partitioning;
    keyEvaluator =
        new BatchEvaluator(
            switch (partitioning) {
              case Partitioning.Hash hash -> hash.keys();
              case Partitioning.SubBuckets split -> split.keys();
              default -> List.of();
            },
            columns,
            context);
  }

  /** Returns a packed batch, with a cell for each bucket that gets rows. */
  Batch packRows(Batch batch) {
    return switch (partitioning) {
      case Partitioning.Single _ -> RowPacker.packBatch(batch, new long[batch.rowCount()]);
      case Partitioning.RoundRobin _ -> {
        long[] hashes = new long[batch.rowCount()];
        for (int row = 0; row < hashes.length; row++) {
          hashes[row] = RowPacker.toHash(nextBucket);
          nextBucket = (nextBucket + 1) % Partitioning.BUCKET_COUNT;
        }
        yield RowPacker.packBatch(batch, hashes);
      }
      case Partitioning.Hash hash when hash.followsIndex() -> packByIndexHash(batch);
      case Partitioning.Hash hash -> packByHash(batch, hash.nullKeys());
      case Partitioning.SubBuckets split -> {
        long[] hashes = KeyHashes.hashRows(evaluateKeys(batch), batch.rowCount());
        int mask = (1 << split.bitCount()) - 1;
        int shift =
            Long.SIZE - Integer.numberOfTrailingZeros(Partitioning.BUCKET_COUNT) - split.bitCount();
        for (int row = 0; row < hashes.length; row++) {
          hashes[row] = RowPacker.toHash((int) (hashes[row] >>> shift) & mask);
        }
        yield RowPacker.packBatch(batch, hashes);
      }
      case Partitioning.Range range -> RowPacker.packBatch(batch, findRanges(batch, range));
    };
  }

  private List<Vector> evaluateKeys(Batch batch) {
    return TaskMemory.callScoped(() -> keyEvaluator.evaluateBatch(batch)).columns();
  }

  private Batch packByIndexHash(Batch batch) {
    Vector key = evaluateKeys(batch).getFirst();
    long[] hashes = KeyHash.hashRows(key).values();
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] =
          RowPacker.toHash(
              key.isNull(row)
                  ? 0
                  : BucketLayout.computeBucket((int) hashes[row], Partitioning.BUCKET_COUNT));
    }
    return RowPacker.packBatch(batch, hashes);
  }

  private Batch packByHash(Batch batch, Partitioning.NullKeys nullKeys) {
    List<Vector> keys = evaluateKeys(batch);
    boolean[] nulls =
        nullKeys == Partitioning.NullKeys.GROUP ? null : findNullRows(keys, batch.rowCount());
    long[] hashes = KeyHashes.hashRows(keys, batch.rowCount());
    if (nulls != null && nullKeys == Partitioning.NullKeys.DROP) {
      int[] rows = new int[nulls.length];
      int count = 0;
      for (int row = 0; row < nulls.length; row++) {
        rows[count] = row;
        hashes[count] = hashes[row];
        count += nulls[row] ? 0 : 1;
      }
      return RowPacker.packBatch(batch.selectRows(rows, count), Arrays.copyOf(hashes, count));
    }
    if (nulls != null) {
      long[] rowHashes = KeyHashes.hashRows(batch.columns(), batch.rowCount());
      for (int row = 0; row < nulls.length; row++) {
        hashes[row] = nulls[row] ? rowHashes[row] : hashes[row];
      }
    }
    return RowPacker.packBatch(batch, hashes);
  }

  /** Returns whether each row has a NULL key, or null if none has. */
  private static boolean @Nullable [] findNullRows(List<Vector> keys, int rowCount) {
    boolean[] result = null;
    for (Vector key : keys) {
      boolean[] nulls = key.nulls();
      for (int row = 0; nulls != null && row < rowCount; row++) {
        if (nulls[row]) {
          result = result == null ? new boolean[rowCount] : result;
          result[row] = true;
        }
      }
    }
    return result;
  }

  private static long[] findRanges(Batch batch, Partitioning.Range range) {
    Batch splitters = range.splitters();
    long[][] rowWords = toLeadingWords(batch, range.order());
    long[][] splitterWords = toLeadingWords(splitters, range.order());
    long[] hashes = new long[batch.rowCount()];
    for (int row = 0; row < hashes.length; row++) {
      int low = 0;
      int high = splitters.rowCount();
      while (low < high) {
        int middle = (low + high) >>> 1;
        int order = compareWords(rowWords, row, splitterWords, middle);
        if (order == 0) {
          order = RowComparator.compareRows(batch, row, splitters, middle, range.order());
        }
        low = order > 0 ? middle + 1 : low;
        high = order > 0 ? high : middle;
      }
      hashes[row] = RowPacker.toHash(low);
    }
    return hashes;
  }

  /** Returns the words of the keys before the first one that has no fixed width. */
  private static long[][] toLeadingWords(Batch batch, List<SortKey> order) {
    return order.stream()
        .takeWhile(key ->
            batch.getColumn(key.column()) instanceof LongVector
                || batch.getColumn(key.column()) instanceof DoubleVector)
        .map(key -> RowComparator.toOrderedWords(batch.getColumn(key.column()), key))
        .toArray(long[][]::new);
  }

  /** Returns 0 if the words cannot tell. The least and greatest word stand for a value or NULL. */
  private static int compareWords(long[][] left, int leftRow, long[][] right, int rightRow) {
    for (int key = 0; key < left.length; key++) {
      long word = left[key][leftRow];
      if (word != right[key][rightRow] || word == Long.MIN_VALUE || word == Long.MAX_VALUE) {
        return Long.compare(word, right[key][rightRow]);
      }
    }
    return 0;
  }
}
