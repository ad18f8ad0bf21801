package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.SetSplitter;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.partition.RowUnpacker;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Splits partial batches so that several nodes can each merge one partition. Partitions have
 * disjoint keys, unless distinct counts of large groups are split <i>by value</i>: then they have
 * disjoint values, and their counts are added.
 */
public final class PartialPartitioner {
  private static final int LARGE_GROUP_DIVISOR = 64;

  private PartialPartitioner() {}

  /**
   * Returns {@code partial} as packed batches: by key if {@code valuePartitionCount} is 0, and
   * otherwise by value. Every node assigns a key or value to the same partition.
   */
  public static List<Batch> packPartial(
      ScanOutput.Groups groups, Batch partial, int valuePartitionCount) {
    List<DataType> types = AggregateStates.getPartialTypes(groups);
    boolean isPacked = PackedRows.isPacked(partial, types);
    if (valuePartitionCount == 0) {
      return List.of(isPacked ? partial : RowPacker.packBatch(partial, groups.keys().size()));
    }
    List<Batch> packed = new ArrayList<>();
    splitByValue(
        groups,
        isPacked ? RowUnpacker.unpackBatch(types, PackedRows.listAll(partial)) : partial,
        valuePartitionCount,
        (partition, rows) -> {
          long[] hashes = new long[rows.rowCount()];
          Arrays.fill(hashes, RowPacker.toHash(partition));
          packed.add(RowPacker.packBatch(rows, hashes));
        });
    return packed;
  }

  /** Returns the query's final batches, given those of all partitions by value. */
  public static List<Batch> addCounts(
      ScanOutput.Groups groups, List<Batch> results, MemoryBudget budget) {
    List<ScanOutput.StoredState> counts =
        IntStream.range(0, groups.aggregates().size())
            .mapToObj(index ->
                new ScanOutput.StoredState(
                    AggregateCall.COUNT_ROWS,
                    List.of(new Expression.ColumnReference(index, DataType.BIGINT)),
                    Expression.TRUE))
            .toList();
    try (Aggregator aggregator =
        new Aggregator(new ScanOutput.MergedGroups(groups.keys(), counts), budget)) {
      results.forEach(aggregator::mergePartial);
      return aggregator.buildFinalBatches();
    }
  }

  /**
   * Whether a group is so large that a split by key would be uneven. It may have a row in each
   * batch.
   */
  public static boolean hasLargeGroup(List<Batch> partials) {
    long largeRowBytes = 0;
    long totalBytes = Batch.sumBytes(partials);
    for (Batch partial : partials) {
      // A packed batch may have only a few of the partitions.
      boolean mayBePacked =
          partial.rowCount() > 1
              && partial.columns().stream().skip(1).noneMatch(TextVector.class::isInstance);
      long minBytes = (mayBePacked ? totalBytes : partial.estimateBytes()) / LARGE_GROUP_DIVISOR;
      for (Vector column : partial.columns()) {
        if (column instanceof TextVector states && states.bytes().length > minBytes) {
          for (int row = 0; row < states.size(); row++) {
            largeRowBytes += states.getLength(row) > minBytes ? states.getLength(row) : 0;
          }
        }
      }
    }
    return largeRowBytes > totalBytes / LARGE_GROUP_DIVISOR;
  }

  public static boolean canSplitByValue(ScanOutput.Groups groups) {
    return groups.aggregates().stream().anyMatch(AggregateCall::distinct)
        && groups.aggregates().stream()
            .allMatch(
                call -> call.function() == AggregateFunction.COUNT && !StateType.of(call).boxed());
  }

  /** Partition 0 gets every key and the plain counts; the others get the keys with values. */
  private static void splitByValue(
      ScanOutput.Groups groups,
      Batch partial,
      int partitionCount,
      BiConsumer<Integer, Batch> consumer) {
    int keyCount = groups.keys().size();
    List<List<? extends Vector>> shares = new ArrayList<>();
    for (AggregateCall call : groups.aggregates()) {
      Vector states = partial.getColumn(keyCount + shares.size());
      if (call.distinct()) {
        for (int state = 0; state < AggregateStates.getStateTypes(call).size(); state++) {
          shares.add(
              SetSplitter.splitSets(
                  (TextVector) partial.getColumn(keyCount + shares.size()), state, partitionCount));
        }
      } else {
        List<Vector> counts =
            new ArrayList<>(
                Collections.nCopies(partitionCount, LongVector.of(new long[states.size()])));
        counts.set(0, states);
        shares.add(counts);
      }
    }
    for (int partition = 0; partition < partitionCount; partition++) {
      List<Vector> columns = new ArrayList<>(partial.columns().subList(0, keyCount));
      BitSet rows = new BitSet();
      rows.set(0, partial.rowCount(), partition == 0);
      for (List<? extends Vector> share : shares) {
        columns.add(share.get(partition));
        if (columns.getLast() instanceof TextVector lists) {
          IntStream.range(0, lists.size())
              .filter(row -> lists.getLength(row) > 0)
              .forEach(rows::set);
        }
      }
      consumer.accept(
          partition,
          new Batch(partial.rowCount(), columns)
              .selectRows(rows.stream().toArray(), rows.cardinality()));
    }
  }
}
