package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the fetched rows of a rollup, and merges those with the same day and key. The sort makes
 * them adjacent, so no key is hashed. If no key repeats, no state is decoded either.
 */
final class RollupMerger {
  /** All rows of {@code source}, which {@code order} lists by day and key. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record SortedRows(ColumnSource source, int[] order) {}

  private static final Expression GROUP_NUMBER =
      new Expression.ColumnReference(0, DataType.INTEGER);

  private final ProjectionLayout layout;
  private final PackedSource unmerged;
  private final List<Column> stateColumns;
  private final int[] order;

  /** For each index of {@code order}, the number of the row's group. */
  private final long[] groupNumbers;

  private int nextIndex;

  private RollupMerger(ProjectionLayout layout, List<ShuffledRows> slices) {
    this.layout = layout;
    unmerged = new PackedSource(layout.listRunColumns(), slices);
    stateColumns = layout.columns().subList(layout.keys().size(), layout.columns().size());
    Batch keys = layout.readRunKeys(unmerged);
    order = ProjectionLayout.sortByColumns(keys);
    groupNumbers = new long[order.length];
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
    int groupCount = (int) merger.groupNumbers[merger.order.length - 1] + 1;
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
    Batch states =
        new Batch(order.length, stateColumns.stream().map(unmerged::copyColumn).toList());
    ColumnPacker packer = new ColumnPacker();
    List<ShuffledRows> merged = new ArrayList<>();
    while (nextIndex < order.length) {
      for (Batch groups : mergeNextGroups(states)) {
        List<Vector> columns = groups.columns();
        merged.add(
            packer.packBatch(new Batch(groups.rowCount(), columns.subList(1, columns.size()))));
      }
    }
    int[] firstRows = new int[groupCount];
    for (int index = order.length - 1; index >= 0; index--) {
      firstRows[(int) groupNumbers[index]] = order[index];
    }
    return new SortedRows(
        new MergedSource(unmerged, firstRows, stateColumns, new PackedSource(stateColumns, merged)),
        Vectors.createSequence(0, groupCount));
  }

  /** Returns the numbers and states of whole groups, about one block's worth. */
  private List<Batch> mergeNextGroups(Batch states) {
    var output =
        new ScanOutput.Groups(List.of(GROUP_NUMBER), requireNonNull(layout.rollup()).aggregates());
    int end = Math.min(order.length, nextIndex + RollupAggregation.computeBlockRowCount(layout));
    return RollupAggregation.callWithBudget(memory -> {
      try (Aggregator aggregator = new Aggregator(output, memory)) {
        mergeBlock(aggregator, states, end);
        int groupEnd = nextIndex;
        while (groupEnd < order.length && groupNumbers[groupEnd] == groupNumbers[groupEnd - 1]) {
          groupEnd++;
        }
        while (nextIndex < groupEnd) {
          mergeBlock(
              aggregator,
              states,
              Math.min(groupEnd, nextIndex + RollupAggregation.computeBlockRowCount(layout)));
        }
        return aggregator.buildPartialBatches();
      }
    });
  }

  /** Merges at least one of the rows from {@link #nextIndex} to {@code end}. */
  private void mergeBlock(Aggregator aggregator, Batch states, int end) {
    Batch block = RollupAggregation.selectBlock(states, order, nextIndex, end - nextIndex);
    List<Vector> columns = new ArrayList<>(Vectors.compactText(block).columns());
    columns.addFirst(
        LongVector.of(Arrays.copyOfRange(groupNumbers, nextIndex, nextIndex + block.rowCount())));
    aggregator.mergePartial(new Batch(block.rowCount(), columns));
    nextIndex += block.rowCount();
  }

  /** The day and keys of each group's first row in {@code unmerged}, and its merged states. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record MergedSource(
      PackedSource unmerged, int[] firstRows, List<Column> stateColumns, PackedSource states)
      implements ColumnSource {
    @Override
    public int getRowCount() {
      return firstRows.length;
    }

    @Override
    public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
      return stateColumns.contains(column)
          ? states.readColumn(column, buffer)
          : requireNonNull(unmerged.readColumn(column, buffer))
              .selectRows(firstRows, firstRows.length);
    }

    @Override
    public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
      if (stateColumns.contains(column)) {
        return states.readCodes(column, buffer);
      }
      CodedColumn codes = unmerged.readCodes(column, buffer);
      return codes == null
          ? null
          : CodedColumn.narrowCodes(
              codes.widenCodes().selectRows(firstRows, firstRows.length), codes.entries());
    }
  }
}
