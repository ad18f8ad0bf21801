package dev.skipline.engine.radix;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An aggregation of more groups than fit the CPU cache. Each thread scatters its rows into a {@link
 * RadixBuffer}, with no hash table. At the end, the threads aggregate each partition of all buffers
 * into cells, which are the buckets of an exchange. Thread-safe.
 */
public final class RadixAggregation implements AutoCloseable {
  private static final int CELL_ROWS = 4096;

  /** For states that can take kilobytes each. */
  private static final int LARGE_STATE_CELL_ROWS = 256;

  private static final int BATCH_BYTES = 256 << 10;

  /** A cell of fixed-width states with this size is not worth copying into a larger batch. */
  private static final int MIN_SOLE_CELL_BYTES = 8 << 10;

  /** A thread with a smaller buffer leaves the partitions to the others. */
  private static final long MIN_SHARED_BYTES = 4 << 20;

  /** The other threads have at most one chunk left, unless they wait for a disk or a core. */
  private static final long MAX_WAIT_MILLIS = 10;

  /** Buffers that are aggregated together, once no other is open. */
  private record Round(
      List<RadixBuffer> buffers, CompletableFuture<Boolean> start, AtomicInteger nextPartition) {
    Round() {
      this(new ArrayList<>(), new CompletableFuture<>(), new AtomicInteger());
    }
  }

  private final RowInputs inputs;
  private final KeyWords keyWords;
  private final List<DataType> partialTypes;
  private final int cellRows;
  private final boolean compactsText;
  private final int featureLevel;
  private final MemoryBudget budget;
  private final List<RadixBuffer> buffers = new ArrayList<>();
  private final List<Batch> results = new ArrayList<>();
  private Round round = new Round();
  private int openBufferCount;

  /**
   * Creates an aggregation of {@code output}, a {@code Groups} or {@code MergedGroups} with keys.
   *
   * @param compactsText whether cells may hold text and numbers in the forms of protocol 5
   */
  public RadixAggregation(ScanOutput output, boolean compactsText, MemoryBudget budget) {
    this(output, compactsText, 0, budget);
  }

  /** Creates an aggregation whose states may have the forms of {@code featureLevel}. */
  public RadixAggregation(
      ScanOutput output, boolean compactsText, int featureLevel, MemoryBudget budget) {
    this.featureLevel = featureLevel;
    this.compactsText = compactsText;
    this.budget = budget;
    inputs = new RowInputs(output);
    keyWords = new KeyWords(Vectors.getTypes(getKeys()), budget);
    try (Aggregator aggregator = Aggregator.create(output, budget)) {
      partialTypes = aggregator.getPartialTypes();
    }
    cellRows =
        partialTypes.stream().skip(getKeys().size()).allMatch(Vectors::hasSortKeys)
            ? CELL_ROWS
            : LARGE_STATE_CELL_ROWS;
  }

  public List<Expression> getKeys() {
    return inputs.getKeys();
  }

  /** Returns the columns that follow the keys in a row. They may be evaluated on any row. */
  public List<Expression> listValues() {
    return inputs.listValues();
  }

  /** Whether a row may have that of {@link #listValues} as {@code NumericText} packs it. */
  public boolean acceptsNumericText(int valueIndex) {
    return inputs.acceptsNumericText(valueIndex);
  }

  public KeyWords getKeyWords() {
    return keyWords;
  }

  List<DataType> listRowTypes() {
    List<DataType> types = Vectors.getTypes(getKeys());
    types.addAll(Vectors.getTypes(listValues()));
    return types;
  }

  List<DataType> getPartialTypes() {
    return partialTypes;
  }

  Aggregator createAggregator(List<DataType> keyTypes) {
    return Aggregator.create(inputs.createOutput(keyTypes), budget).setFeatureLevel(featureLevel);
  }

  /** Returns a buffer, which its thread must pass to {@link #finishBuffer}. */
  public synchronized RadixBuffer openBuffer() {
    openBufferCount++;
    buffers.add(new RadixBuffer(this, budget));
    return buffers.getLast();
  }

  /** Hands over {@code buffer}, and helps to aggregate it if the other threads end in time. */
  public void finishBuffer(RadixBuffer buffer) {
    boolean isLarge = buffer.getByteCount() >= MIN_SHARED_BYTES;
    Round joined;
    synchronized (this) {
      joined = round;
      joined.buffers.add(buffer);
      if (--openBufferCount == 0) {
        round = new Round();
        joined.start.complete(true);
      }
    }
    if (joined.start.isDone() || (isLarge && awaitStart(joined))) {
      aggregatePartitions(joined);
    }
  }

  private static boolean awaitStart(Round joined) {
    CpuScheduler.beginWait();
    try {
      return joined
          .start
          .copy()
          .completeOnTimeout(false, MAX_WAIT_MILLIS, TimeUnit.MILLISECONDS)
          .join();
    } finally {
      CpuScheduler.endWait();
    }
  }

  private void aggregatePartitions(Round started) {
    List<PackedRows> cells = new ArrayList<>();
    try (PartitionAggregator aggregator = new PartitionAggregator(this, false)) {
      while (true) {
        int partition = started.nextPartition.getAndIncrement();
        if (partition >= PackedRows.PARTITION_COUNT) {
          break;
        }
        aggregator.aggregatePartition(
            started.buffers,
            partition,
            cellRows,
            partial -> {
              PackedRows cell = packCell(partition, partial, compactsText);
              if (cellRows == CELL_ROWS && cell.getByteCount() >= MIN_SOLE_CELL_BYTES) {
                addResult(cell.batch());
                return;
              }
              cells.add(cell);
              if (PackedRows.sumBytes(cells) >= BATCH_BYTES) {
                drainCells(cells);
              }
            });
        started.buffers.forEach(buffer -> buffer.releasePartition(partition));
      }
    }
    if (!cells.isEmpty()) {
      drainCells(cells);
    }
  }

  PackedRows packCell(int partition, Batch partial, boolean usesCompactText) {
    return RowPacker.packCell(
        partition,
        partial.rowCount(),
        keyWords.toCellColumns(partial, usesCompactText),
        usesCompactText);
  }

  private void drainCells(List<PackedRows> cells) {
    addResult(PackedRows.concatenateCells(cells));
    cells.clear();
  }

  private void addResult(Batch packed) {
    budget.reserveBytes(packed.estimateBytes());
    synchronized (this) {
      results.add(packed);
    }
  }

  /**
   * Returns packed partial batches, which stay charged. All calls of {@link #finishBuffer} must
   * have returned.
   */
  public synchronized List<Batch> takeResults() {
    close();
    return results;
  }

  /**
   * Instead of {@link #finishBuffer}, returns the final or else the partial batches of the only
   * buffer, one partition at a time. Closing the cursor closes this aggregation.
   */
  public BatchCursor openGroups(RadixBuffer buffer, boolean isFinal) {
    PartitionAggregator aggregator = new PartitionAggregator(this, false);
    Queue<Batch> batches = new ArrayDeque<>();
    return new BatchCursor() {
      private int nextPartition;

      @Override
      public @Nullable Batch readBatch() {
        for (; batches.isEmpty() && nextPartition < PackedRows.PARTITION_COUNT; nextPartition++) {
          batches.addAll(aggregator.buildGroups(buffer, nextPartition, isFinal));
          buffer.releasePartition(nextPartition);
        }
        return batches.poll();
      }

      @Override
      public void close() {
        aggregator.close();
        RadixAggregation.this.close();
      }
    };
  }

  /** Frees everything but the results. */
  @Override
  public synchronized void close() {
    buffers.forEach(RadixBuffer::close);
    keyWords.close();
  }
}
