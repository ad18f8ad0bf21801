package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.SetSplitter;
import dev.skipline.engine.group.KeyHashes;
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
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Splits partial batches so that several nodes can each merge one partition. Partitions have
 * disjoint keys, unless distinct counts of large groups are split <i>by value</i>: then they have
 * disjoint values, and their counts are added. Partition 0 then has the states of all other
 * aggregates.
 */
public final class PartialPartitioner {
  private static final int LARGE_GROUP_DIVISOR = 64;

  private PartialPartitioner() {}

  /**
   * Returns {@code partial} as packed batches: by key if {@code valuePartitionCount} is 0, and
   * otherwise by value. Every node assigns a key or value to the same partition.
   *
   * @param usesStripes whether values are split by range instead of by hash
   */
  public static List<Batch> packPartial(
      ScanOutput.Groups groups, Batch partial, int valuePartitionCount, boolean usesStripes) {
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
        _ -> usesStripes,
        false,
        (partition, rows) -> packed.add(packIntoBucket(rows, partition)));
    return packed;
  }

  static Batch packIntoBucket(Batch rows, int bucket) {
    long[] hashes = new long[rows.rowCount()];
    Arrays.fill(hashes, RowPacker.toHash(bucket));
    return RowPacker.packBatch(rows, hashes);
  }

  /** Whether the values of {@code call} can be split, and the counts of the parts added. */
  static boolean isDistinctCount(AggregateCall call) {
    return call.function() == AggregateFunction.COUNT
        && call.distinct()
        && !StateType.of(call).boxed();
  }

  /** Returns the {@code Groups} under which the partials of {@code output} merge, or null. */
  static ScanOutput.@Nullable Groups findLayout(ScanOutput output) {
    return output instanceof ScanOutput.MergedGroups(var keys, var states)
        ? new ScanOutput.Groups(
            keys, states.stream().map(ScanOutput.StoredState::aggregate).toList())
        : output instanceof ScanOutput.Groups plain ? plain : null;
  }

  /** Returns the query's final batches, given those of all partitions by value. */
  public static List<Batch> addCounts(
      ScanOutput.Groups groups, List<Batch> results, MemoryBudget budget) {
    List<ScanOutput.StoredState> counts = new ArrayList<>();
    for (AggregateCall call : groups.aggregates()) {
      List<Expression> result = List.of(new Expression.ColumnReference(counts.size(), call.type()));
      // Any other aggregate is NULL in all partitions but one.
      counts.add(
          new ScanOutput.StoredState(
              call.function() == AggregateFunction.COUNT
                  ? AggregateCall.COUNT_ROWS
                  : new AggregateCall(
                      AggregateFunction.MAX, result, false, Expression.TRUE, call.type()),
              result,
              Expression.TRUE));
    }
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

  /** Whether {@code groups} has only counts, some of them distinct. */
  public static boolean canSplitByValue(ScanOutput.Groups groups) {
    return canSplitByStripe(groups)
        && groups.aggregates().stream()
            .allMatch(call -> call.function() == AggregateFunction.COUNT);
  }

  /** Whether {@code groups} has distinct counts, and otherwise only counts, sums and extremes. */
  public static boolean canSplitByStripe(ScanOutput.Groups groups) {
    return groups.aggregates().stream().anyMatch(AggregateCall::distinct)
        && groups.aggregates().stream()
            .allMatch(call ->
                switch (call.function()) {
                  case COUNT -> !StateType.of(call).boxed();
                  case SUM, AVG, MIN, MAX -> !call.distinct();
                  default -> false;
                });
  }

  /** Whether most bytes of the {@code partials} of {@code output} are bitmaps or gaps of sets. */
  public static boolean hasDenseSets(ScanOutput output, List<Batch> partials) {
    ScanOutput.Groups groups = findLayout(output);
    if (groups == null || !canSplitByStripe(groups)) {
      return false;
    }
    List<DataType> types = AggregateStates.getPartialTypes(groups);
    long denseBytes = 0;
    int column = groups.keys().size();
    for (AggregateCall call : groups.aggregates()) {
      for (Batch partial : partials) {
        if (call.distinct() && !PackedRows.isPacked(partial, types)) {
          denseBytes += SetSplitter.countDenseBytes((TextVector) partial.getColumn(column));
        }
      }
      column += AggregateStates.getStateTypes(call).size();
    }
    return 2 * denseBytes > Batch.sumBytes(partials);
  }

  /**
   * Partition 0 gets every key and the other aggregates; the others get the keys with values.
   *
   * @param usesStripes tells by the index of a call whether its values are split by range
   * @param usesWords see {@link SetSplitter#splitSets}
   */
  static void splitByValue(
      ScanOutput.Groups groups,
      Batch partial,
      int partitionCount,
      IntPredicate usesStripes,
      boolean usesWords,
      BiConsumer<Integer, Batch> consumer) {
    int keyCount = groups.keys().size();
    long[] keyHashes =
        KeyHashes.hashRows(partial.columns().subList(0, keyCount), partial.rowCount());
    List<List<? extends Vector>> shares = new ArrayList<>();
    for (int index = 0; index < groups.aggregates().size(); index++) {
      AggregateCall call = groups.aggregates().get(index);
      if (isDistinctCount(call)) {
        for (int state = 0; state < AggregateStates.getStateTypes(call).size(); state++) {
          shares.add(
              SetSplitter.splitSets(
                  (TextVector) partial.getColumn(keyCount + shares.size()),
                  state,
                  partitionCount,
                  usesStripes.test(index) ? keyHashes : null,
                  usesWords));
        }
        continue;
      }
      if (AggregateStates.findStateOwner(groups.aggregates(), index) != index) {
        continue;
      }
      for (Vector empty : buildEmptyStates(call, partial.rowCount())) {
        List<Vector> states = new ArrayList<>(Collections.nCopies(partitionCount, empty));
        states.set(0, partial.getColumn(keyCount + shares.size()));
        shares.add(states);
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

  private static List<Vector> buildEmptyStates(AggregateCall call, int rowCount) {
    // They are no larger than the states of the batch that is being split.
    Accumulator accumulator =
        StateType.of(call)
            .createAccumulator(
                new MemoryReservation(new MemoryBudget("empty states", Long.MAX_VALUE, null)));
    accumulator.ensureCapacity(rowCount);
    return ScratchArrays.callAllocating(() -> accumulator.buildStates(0, rowCount));
  }
}
