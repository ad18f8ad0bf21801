package dev.skipline.engine.exchange;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.SortKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a task assigns its rows to buckets. */
public sealed interface Partitioning {
  int BUCKET_COUNT = PackedRows.PARTITION_COUNT;

  /** All rows go to bucket 0, in their order. */
  @Tag(1)
  record Single() implements Partitioning {}

  /** Rows go to the buckets in turn, so that each bucket is a sample of all. */
  @Tag(2)
  record RoundRobin() implements Partitioning {}

  /**
   * Rows with equal {@code keys} go to the same bucket, on every node.
   *
   * @param followsIndex whether the first key alone selects the bucket, by the hash of an index's
   *     buckets
   */
  @Tag(3)
  record Hash(
      List<Expression> keys, NullKeys nullKeys, @Nullable RowFilter filter, boolean followsIndex)
      implements Partitioning {
    public Hash(List<Expression> keys, NullKeys nullKeys) {
      this(keys, nullKeys, null, false);
    }

    public Hash withFilter(@Nullable RowFilter newFilter) {
      return new Hash(keys, nullKeys, newFilter, followsIndex);
    }
  }

  /**
   * Divides the rows of a bucket of {@link Hash} by the next {@code bitCount} bits of their hash.
   */
  @Tag(4)
  record SubBuckets(List<Expression> keys, int bitCount) implements Partitioning {}

  /**
   * Bucket {@code i} gets the rows that sort after exactly {@code i} of the {@code splitters}.
   *
   * @param order indexes into the task's batches, whose columns the splitters have too
   */
  @Tag(5)
  record Range(List<SortKey> order, Batch splitters) implements Partitioning {}

  /** What becomes of a row with a NULL key. In a join it matches nothing. */
  enum NullKeys {
    @Tag(1)
    GROUP,
    @Tag(2)
    DROP,
    /** The row goes to the bucket of all its values, so that NULLs make no large bucket. */
    @Tag(3)
    SPREAD
  }
}
