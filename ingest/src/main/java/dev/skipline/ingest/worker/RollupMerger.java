package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.StateMerger;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the fetched rows of a rollup, and merges those with the same day and key. The sort makes
 * them adjacent, so no key is hashed. If no key repeats, no state is decoded either.
 */
final class RollupMerger {
  /** All rows of {@code source}, which {@code order} lists by day and key. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record SortedRows(ColumnSource source, int[] order) {}

  private final ProjectionLayout layout;
  private final PackedSource unmerged;
  private final int[] order;

  /** For each index of {@code order}, the number of the row's group. */
  private final int[] groupNumbers;

  private RollupMerger(ProjectionLayout layout, List<ShuffledRows> slices) {
    this.layout = layout;
    unmerged = new PackedSource(layout.listRunColumns(), slices);
    Batch keys = layout.readRunKeys(unmerged);
    order = ProjectionLayout.sortByColumns(keys);
    groupNumbers = new int[order.length];
    keys.columns().forEach(this::markChanges);
    for (int index = 1; index < order.length; index++) {
      groupNumbers[index] += groupNumbers[index - 1];
    }
  }

  /**
   * If merging raises an error, such as an overflow, it returns the rows unmerged, and only a query
   * that merges them raises the error. {@code slices} must have a row.
   */
  static SortedRows mergeSlices(ProjectionLayout layout, List<ShuffledRows> slices) {
    RollupMerger merger = new RollupMerger(layout, slices);
    SortedRows unmerged = new SortedRows(merger.unmerged, merger.order);
    int groupCount = merger.groupNumbers[merger.order.length - 1] + 1;
    try {
      return groupCount == merger.order.length ? unmerged : merger.mergeGroups(groupCount);
    } catch (RollupAggregation.EvaluationException _) {
      return unmerged;
    }
  }

  /** Sets {@code groupNumbers} to 1 where {@code key} differs from that of the preceding row. */
  private void markChanges(Vector key) {
    if (key instanceof LongVector numbers && numbers.nulls() == null) {
      long[] values = numbers.values();
      for (int index = 1; index < order.length; index++) {
        groupNumbers[index] |= values[order[index]] == values[order[index - 1]] ? 0 : 1;
      }
      return;
    }
    for (int index = 1; index < order.length; index++) {
      int row = order[index];
      int previous = order[index - 1];
      if (groupNumbers[index] == 0
          && ((key.isNull(row) || key.isNull(previous))
              ? key.isNull(row) != key.isNull(previous)
              : ValueOrder.compareRows(key, row, key, previous) != 0)) {
        groupNumbers[index] = 1;
      }
    }
  }

  private SortedRows mergeGroups(int groupCount) {
    int[] groupsByRow = new int[order.length];
    int[] firstRows = new int[groupCount];
    for (int index = order.length - 1; index >= 0; index--) {
      groupsByRow[order[index]] = groupNumbers[index];
      firstRows[groupNumbers[index]] = order[index];
    }
    Map<Column, Vector> merged = new HashMap<>();
    List<AggregateCall> calls = requireNonNull(layout.rollup()).aggregates();
    List<VectorBuffer> buffers = new ArrayList<>();
    for (int index = 0; index < calls.size(); index++) {
      AggregateCall call = calls.get(index);
      List<Column> columns = layout.listStateColumns(index);
      if (columns.isEmpty()) {
        continue;
      }
      List<Vector> vectors = new ArrayList<>();
      for (Column column : columns) {
        if (buffers.size() == vectors.size()) {
          buffers.add(new VectorBuffer());
        }
        vectors.add(requireNonNull(unmerged.readColumn(column, buffers.get(vectors.size()))));
      }
      Batch states = new Batch(order.length, vectors);
      Batch result =
          columns.stream().allMatch(column -> Vectors.hasSortKeys(column.type()))
              ? mergeStates(call, states, groupsByRow, groupCount)
              : mergeInBlocks(call, states, columns);
      for (int column = 0; column < columns.size(); column++) {
        merged.put(columns.get(column), result.getColumn(column));
      }
    }
    return new SortedRows(
        new MergedSource(unmerged, firstRows, merged), Vectors.createSequence(0, groupCount));
  }

  /** Each run is sorted, so the rows reach the states of their groups in ascending order. */
  private static Batch mergeStates(
      AggregateCall call, Batch states, int[] groupsByRow, int groupCount) {
    return RollupAggregation.callWithBudget(memory -> {
      try (StateMerger merger = new StateMerger(call, groupCount, memory)) {
        merger.mergeStates(groupsByRow, states);
        return merger.buildStates();
      }
    });
  }

  /** Sets and sketches are far larger in memory, so only about one block's groups are live. */
  private Batch mergeInBlocks(AggregateCall call, Batch states, List<Column> columns) {
    int blockRowCount = RollupAggregation.computeBlockRowCount(layout);
    List<Batch> merged = new ArrayList<>();
    for (int start = 0, end = 0; start < order.length; start = end) {
      end +=
          RollupAggregation.selectBlock(
                  states, order, start, Math.min(blockRowCount, order.length - start))
              .rowCount();
      while (end < order.length && groupNumbers[end] == groupNumbers[end - 1]) {
        end++;
      }
      merged.add(mergeRange(call, states, start, end, blockRowCount));
    }
    return Vectors.concatenateBatches(columns.stream().map(Column::type).toList(), merged);
  }

  /** Merges the indexes {@code [start, end)} of {@link #order}, which are whole groups. */
  private Batch mergeRange(
      AggregateCall call, Batch states, int start, int end, int blockRowCount) {
    int firstGroup = groupNumbers[start];
    return RollupAggregation.callWithBudget(memory -> {
      try (StateMerger merger =
          new StateMerger(call, groupNumbers[end - 1] - firstGroup + 1, memory)) {
        for (int index = start; index < end; ) {
          Batch block =
              RollupAggregation.selectBlock(
                  states, order, index, Math.min(blockRowCount, end - index));
          int[] groupIds = new int[block.rowCount()];
          for (int row = 0; row < groupIds.length; row++) {
            groupIds[row] = groupNumbers[index++] - firstGroup;
          }
          merger.mergeStates(groupIds, Vectors.compactText(block));
        }
        return merger.buildStates();
      }
    });
  }

  /** The day and keys of each group's first row in {@code unmerged}, and its merged states. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record MergedSource(PackedSource unmerged, int[] firstRows, Map<Column, Vector> states)
      implements ColumnSource {

    @Override
    public int getRowCount() {
      return firstRows.length;
    }

    @Override
    public Vector readColumn(Column column, VectorBuffer buffer) {
      Vector state = states.get(column);
      return state != null
          ? state
          : requireNonNull(unmerged.readColumn(column, buffer))
              .selectRows(firstRows, firstRows.length);
    }

    @Override
    public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
      CodedColumn codes = states.containsKey(column) ? null : unmerged.readCodes(column, buffer);
      return codes == null
          ? null
          : CodedColumn.narrowCodes(
              codes.widenCodes().selectRows(firstRows, firstRows.length), codes.entries());
    }
  }
}
