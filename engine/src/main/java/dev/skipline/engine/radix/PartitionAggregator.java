package dev.skipline.engine.radix;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.partition.ScatteredRows;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Aggregates one partition after another on one thread, in a table that it reuses. */
final class PartitionAggregator implements AutoCloseable {
  /** With fewer rows per group, a hash table costs more than the rows that it removes. */
  private static final double MIN_ROWS_PER_GROUP = 1.15;

  /** The same if rows can be sent as they are, and their keys are single words. */
  private static final double MIN_ROWS_PER_NARROW_GROUP = 1.35;

  /** Fewer rows of a buffer share a cell with those of the others. */
  private static final int MIN_PASSED_ROWS = 512;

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
  private final boolean passesRows;
  private final double minRowsPerGroup;

  /**
   * Creates an aggregator for the rows that have been added to {@code aggregation} so far.
   *
   * @param savesMemory whether the purpose is fewer rows instead of less CPU time
   */
  PartitionAggregator(RadixAggregation aggregation, boolean savesMemory) {
    keyWords = aggregation.getKeyWords();
    keyTypes = keyWords.listStoredTypes();
    aggregator = aggregation.createAggregator(keyTypes);
    passesRows = !savesMemory && aggregator.hasRowStates();
    minRowsPerGroup =
        passesRows && keyTypes.stream().allMatch(Vectors::hasSortKeys)
            ? MIN_ROWS_PER_NARROW_GROUP
            : MIN_ROWS_PER_GROUP;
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
    readPartition(sources, partition, skipsTable, skipsTable && passesRows ? visitor : null);
    if (skipsTable) {
      skipCount--;
    } else {
      skipCount = rowCount < minRowsPerGroup * aggregator.getGroupCount() ? SKIPS_PER_TRIAL : 0;
      trialRowCount = rowCount;
    }
    aggregator.visitPartialBatches(maxBatchRows, visitor);
  }

  boolean hasUnboundedState() {
    return aggregator.hasUnboundedState();
  }

  /** Returns the final or else the partial batches of a partition, with unique, decoded keys. */
  List<Batch> buildGroups(RadixBuffer source, int partition, boolean isFinal) {
    readPartition(List.of(source), partition, false, null);
    List<Batch> batches =
        isFinal ? aggregator.buildFinalBatches() : aggregator.buildPartialBatches();
    return batches.stream().map(keyWords::decodeKeys).toList();
  }

  /** Rows may bypass the aggregator if there is a {@code visitor} for their partial batches. */
  private void readPartition(
      List<RadixBuffer> sources,
      int partition,
      boolean skipsTable,
      @Nullable Consumer<Batch> visitor) {
    aggregator.clearGroups();
    aggregator.allowDuplicateKeys(skipsTable);
    for (RadixBuffer source : sources) {
      source.getStates().readPartition(partition, buffers, this::mergeStates);
      source.getRows().readPartition(partition, buffers, rows -> addRows(rows, visitor));
    }
  }

  private void mergeStates(Batch states) {
    Cancellation.checkCurrent();
    aggregator.mergePartial(keyWords.convertKeys(states, keyTypes));
  }

  private void addRows(Batch rows, @Nullable Consumer<Batch> visitor) {
    Cancellation.checkCurrent();
    Batch input = keyWords.convertKeys(rows, keyTypes);
    if (visitor != null && rows.rowCount() >= MIN_PASSED_ROWS) {
      visitor.accept(aggregator.buildRowPartials(input::getColumn, rows.rowCount()));
    } else {
      aggregator.addInput(input::getColumn, rows.rowCount());
    }
  }

  @Override
  public void close() {
    aggregator.close();
  }
}
