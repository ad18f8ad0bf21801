package dev.skipline.engine.radix;

import static dev.skipline.engine.partition.PackedRows.PARTITION_COUNT;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.group.KeyHashes;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.partition.ScatteredRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;

/**
 * What one thread has added to a {@link RadixAggregation}: rows, and the states of groups. If keys
 * repeat, it replaces the rows by states, so that its memory follows the groups and not the input.
 */
public final class RadixBuffer implements AutoCloseable {
  private static final int BATCH_ROWS = 4096;
  private static final long MIN_COMPACTED_BYTES = 16 << 20;

  /** Below this size, most of the memory is that of partly filled pages. */
  private static final long MIN_FORCED_BYTES = 2 << 20;

  /** A compaction merges all states again, so it must shrink the buffer this many times. */
  private static final int MIN_SHRINK_RATIO = 8;

  private final RadixAggregation aggregation;
  private final MemoryBudget budget;
  private final ScatteredRows rows;
  private ScatteredRows states;

  /** The size at which the next sample is due, and the least at which scarce memory forces it. */
  private long sampleBytes = MIN_COMPACTED_BYTES;

  private long forcedSampleBytes = MIN_FORCED_BYTES;

  RadixBuffer(RadixAggregation aggregation, MemoryBudget budget) {
    this.aggregation = aggregation;
    this.budget = budget;
    rows = new ScatteredRows(aggregation.listRowTypes(), budget);
    states = new ScatteredRows(aggregation.getPartialTypes(), budget);
  }

  /**
   * Adds {@code batch}, which is not retained.
   *
   * @param batch the keys as {@link KeyWords} encodes them, then {@link
   *     RadixAggregation#listValues}
   * @param hashes the {@link KeyHashes} of the keys before their encoding
   */
  public void addRows(Batch batch, long[] hashes) {
    rows.addRows(batch, hashes);
  }

  /** Evaluates the keys, filters and arguments over {@code columns}, and adds the rows. */
  public void addInput(IntFunction<Vector> columns, int rowCount) {
    List<Expression> expressions = new ArrayList<>(aggregation.getKeys());
    expressions.addAll(aggregation.listValues());
    addDecoded(Aggregator.evaluateAll(expressions, columns, rowCount), rows);
  }

  /** Adds a partial batch, which is not retained. */
  public void addPartial(Batch partial) {
    addDecoded(partial, states);
  }

  private void addDecoded(Batch batch, ScatteredRows target) {
    if (batch.rowCount() == 0) {
      return;
    }
    List<Vector> columns = new ArrayList<>(batch.columns());
    List<Vector> keys = columns.subList(0, aggregation.getKeys().size());
    long[] hashes = KeyHashes.hashRows(keys, batch.rowCount());
    for (int key = 0; key < keys.size(); key++) {
      keys.set(key, aggregation.getKeyWords().encodeKey(key, keys.get(key)));
    }
    target.addRows(new Batch(batch.rowCount(), columns), hashes);
  }

  /** Merges equal keys if a sample shows that it would free most of the memory. */
  public void compactIfGrown() {
    long byteCount = getByteCount();
    if (byteCount < forcedSampleBytes) {
      return;
    }
    boolean isMemoryScarce = byteCount > budget.getAvailableBytes() / 2;
    if (byteCount < sampleBytes && !isMemoryScarce) {
      return;
    }
    try (PartitionAggregator aggregator = new PartitionAggregator(aggregation, true)) {
      long stateBytes =
          estimateStateBytes(aggregator, !isMemoryScarce && aggregator.hasUnboundedState());
      if (byteCount >= (isMemoryScarce ? 2 : MIN_SHRINK_RATIO) * stateBytes) {
        compactRows(aggregator);
        stateBytes = getByteCount();
      }
      forcedSampleBytes = Math.max(MIN_FORCED_BYTES, getByteCount() + getByteCount() / 4);
      sampleBytes =
          Math.max(MIN_COMPACTED_BYTES, Math.max(forcedSampleBytes, MIN_SHRINK_RATIO * stateBytes));
    }
  }

  /**
   * Extrapolates from a partition that is too small to hold a frequent key.
   *
   * @param growsWithRows whether to assume that a frequent key has a state as much larger
   */
  private long estimateStateBytes(PartitionAggregator aggregator, boolean growsWithRows) {
    long totalRowCount = 0;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      totalRowCount += countRows(partition);
    }
    int sample = 0;
    while (countRows(sample) * PARTITION_COUNT > totalRowCount) {
      sample++;
    }
    long sampleRowCount = countRows(sample);
    AtomicLong byteCount = new AtomicLong();
    aggregator.aggregatePartition(
        List.of(this),
        sample,
        BATCH_ROWS,
        partial -> {
          int cellBytes = aggregation.packCell(0, partial, true).getByteCount();
          byteCount.addAndGet(Math.max(cellBytes, (long) Long.BYTES * partial.rowCount()));
        });
    return byteCount.get()
        * (growsWithRows && sampleRowCount > 0 ? totalRowCount / sampleRowCount : PARTITION_COUNT);
  }

  private void compactRows(PartitionAggregator aggregator) {
    ScatteredRows compacted = new ScatteredRows(aggregation.getPartialTypes(), budget);
    long[] hashes = new long[BATCH_ROWS];
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      Arrays.fill(hashes, RowPacker.toHash(partition));
      aggregator.aggregatePartition(
          List.of(this), partition, BATCH_ROWS, partial -> compacted.addRows(partial, hashes));
      releasePartition(partition);
    }
    close();
    states = compacted;
  }

  ScatteredRows getRows() {
    return rows;
  }

  ScatteredRows getStates() {
    return states;
  }

  public long getByteCount() {
    return rows.getByteCount() + states.getByteCount();
  }

  long countRows(int partition) {
    return rows.countRows(partition) + states.countRows(partition);
  }

  void releasePartition(int partition) {
    rows.releasePartition(partition);
    states.releasePartition(partition);
  }

  @Override
  public void close() {
    rows.close();
    states.close();
  }
}
