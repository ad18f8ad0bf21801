package dev.skipline.engine.radix;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.partition.ScatteredRows;
import java.util.List;
import java.util.function.Consumer;

/** Aggregates one partition after another on one thread, in a table that it reuses. */
final class PartitionAggregator implements AutoCloseable {
  /** With fewer rows per group, a hash table costs more than the rows that it removes. */
  private static final double MIN_ROWS_PER_GROUP = 1.15;

  /** A partition with this many times the rows of another may hold a frequent key. */
  private static final double MAX_SKIPPED_SIZE_RATIO = 1.25;

  private static final int SKIPS_PER_TRIAL = 31;

  private final KeyWords keyWords;
  private final List<DataType> keyTypes;
  private final Aggregator aggregator;
  private final ScatteredRows.Buffers buffers = new ScatteredRows.Buffers();

  /** The further partitions in which each row is a group, since keys hardly repeated. */
  private int skipCount;

  private long trialRowCount;

  /** Creates an aggregator for the rows that have been added to {@code aggregation} so far. */
  PartitionAggregator(RadixAggregation aggregation) {
    keyWords = aggregation.getKeyWords();
    keyTypes = keyWords.listStoredTypes();
    aggregator = aggregation.createAggregator(keyTypes);
  }

  /**
   * Passes partial batches with encoded keys, which may repeat, to {@code visitor}, as {@link
   * Aggregator#visitPartialBatches} does.
   */
  void aggregatePartition(
      List<RadixBuffer> sources, int partition, int maxBatchRows, Consumer<Batch> visitor) {
    long rowCount = 0;
    for (RadixBuffer source : sources) {
      rowCount += source.countRows(partition);
    }
    if (rowCount == 0) {
      return;
    }
    boolean skipsTable = skipCount > 0 && rowCount < MAX_SKIPPED_SIZE_RATIO * trialRowCount;
    readPartition(sources, partition, skipsTable);
    if (skipsTable) {
      skipCount--;
    } else {
      skipCount = rowCount < MIN_ROWS_PER_GROUP * aggregator.getGroupCount() ? SKIPS_PER_TRIAL : 0;
      trialRowCount = rowCount;
    }
    aggregator.visitPartialBatches(maxBatchRows, visitor);
  }

  /** Returns the final or else the partial batches of a partition, with unique, decoded keys. */
  List<Batch> buildGroups(RadixBuffer source, int partition, boolean isFinal) {
    readPartition(List.of(source), partition, false);
    List<Batch> batches =
        isFinal ? aggregator.buildFinalBatches() : aggregator.buildPartialBatches();
    return batches.stream().map(keyWords::decodeKeys).toList();
  }

  private void readPartition(List<RadixBuffer> sources, int partition, boolean skipsTable) {
    aggregator.clearGroups();
    aggregator.allowDuplicateKeys(skipsTable);
    for (RadixBuffer source : sources) {
      source.getStates().readPartition(partition, buffers, this::mergeStates);
      source.getRows().readPartition(partition, buffers, this::addRows);
    }
  }

  private void mergeStates(Batch states) {
    Cancellation.checkCurrent();
    aggregator.mergePartial(keyWords.convertKeys(states, keyTypes));
  }

  private void addRows(Batch rows) {
    Cancellation.checkCurrent();
    aggregator.addInput(keyWords.convertKeys(rows, keyTypes)::getColumn, rows.rowCount());
  }

  @Override
  public void close() {
    aggregator.close();
  }
}
