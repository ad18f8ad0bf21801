package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.dense.DenseAggregator;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds the selected rows of chunks to an aggregator, in one pass for each distinct FILTER. */
final class ChunkAggregator {
  private static final Domain NOT_NULL = LongDomain.ofRange(Long.MIN_VALUE, Long.MAX_VALUE);

  private record Input(
      int index, List<ChunkExpression> values, @Nullable FirstOccurrences occurrences) {}

  private record FilteredInputs(ChunkFilter filter, List<Input> inputs) {}

  private final Aggregator aggregator;
  private final ChunkReader reader;
  private final GroupAssigner groups;
  private final DenseAggregator dense;
  private final List<Input> unfilteredInputs = new ArrayList<>();
  private final Map<Expression, FilteredInputs> filteredInputs = new LinkedHashMap<>();

  ChunkAggregator(Aggregator aggregator, ChunkReader reader) {
    this.aggregator = aggregator;
    this.reader = reader;
    groups = new GroupAssigner(aggregator, reader);
    dense = new DenseAggregator(aggregator);
    int index = 0;
    for (AggregateInput input : aggregator.getInputs()) {
      List<Input> inputs =
          input.filter().equals(Expression.TRUE)
              ? unfilteredInputs
              : filteredInputs.computeIfAbsent(input.filter(), this::compileFilter).inputs;
      StateType.Kind kind = aggregator.getStateType(index).kind();
      boolean isDistinct =
          kind == StateType.Kind.DISTINCT_VALUES || kind == StateType.Kind.DISTINCT_SKETCH;
      inputs.add(
          new Input(
              index++,
              ChunkExpression.compileAll(input.values(), reader),
              isDistinct ? new FirstOccurrences() : null));
    }
  }

  private FilteredInputs compileFilter(Expression predicate) {
    return new FilteredInputs(
        new ChunkFilter(FilterTranslator.translate(predicate), reader), new ArrayList<>());
  }

  void addRows(RowSelection selection) {
    groups.prepareChunk(selection.countRows());
    aggregateRows(selection, unfilteredInputs);
    for (FilteredInputs filtered : filteredInputs.values()) {
      RowSelection matches = selection.getScratch();
      matches.copyFrom(selection);
      matches.retainPages(filtered.filter.prunePages(matches.getPages()));
      filtered.filter.retainMatches(matches);
      if (!matches.isEmpty()) {
        aggregateRows(matches, filtered.inputs);
      }
    }
  }

  private void aggregateRows(RowSelection selection, List<Input> inputs) {
    int rowCount = selection.countRows();
    int soleGroup = groups.getSoleGroup();
    List<Input> scannedInputs = new ArrayList<>(inputs.size());
    for (Input input : inputs) {
      if (soleGroup < 0 || !addSummary(input, soleGroup, rowCount)) {
        for (ChunkExpression value : input.values) {
          CodedValues coded = value.prepareChunk(rowCount);
          if (input.occurrences != null) {
            input.occurrences.prepareChunk(coded);
          }
        }
        if (soleGroup >= 0 || !aggregateWithoutNulls(selection, rowCount, input)) {
          scannedInputs.add(input);
        }
      }
    }
    if (soleGroup < 0 || !scannedInputs.isEmpty()) {
      scanInputs(selection, rowCount, scannedInputs);
    }
  }

  /** Gives a column with many NULLs a pass over its other rows, and returns whether it did. */
  private boolean aggregateWithoutNulls(RowSelection selection, int rowCount, Input input) {
    ColumnReader column =
        input.values.size() == 1 ? input.values.getFirst().findPlainColumn() : null;
    StateType type = aggregator.getStateType(input.index);
    if (column == null
        || type.boxed()
        || type.kind() == StateType.Kind.COUNT
        || !Vectors.hasSortKeys(type.valueType())
        || rowCount < Math.max(reader.getRowCount() / 4, 64L * groups.getCombinationCount())
        || column.accessPages(0).getNullCount() < reader.getRowCount() / 3) {
      return false;
    }
    RowSelection values = selection.getScratch();
    values.copyFrom(selection);
    values.retainPages(
        column
            .accessPages(values.getPages())
            .retainMatches(NOT_NULL, values.getPages(), values.getBitmap()));
    if (!values.isEmpty()) {
      scanInputs(values, values.countRows(), List.of(input));
    }
    return true;
  }

  private void scanInputs(RowSelection selection, int rowCount, List<Input> scannedInputs) {
    if (aggregateByCode(selection, rowCount, scannedInputs)) {
      return;
    }
    selection.forEachBlock(block -> {
      int[] groupIds = groups.assignGroups(block);
      for (Input input : scannedInputs) {
        if (input.occurrences == null
            || !input.occurrences.addRows(aggregator, input.index, block, groupIds)) {
          aggregator.addRows(input.index, groupIds, readValues(input, block));
        }
      }
    });
  }

  /** Aggregates the rows through the {@link DenseAggregator}, and returns whether it could. */
  private boolean aggregateByCode(RowSelection selection, int rowCount, List<Input> inputs) {
    int[] indexes = new int[inputs.size()];
    Arrays.setAll(indexes, i -> inputs.get(i).index);
    if (!dense.beginChunk(indexes, groups.getCombinationCount(), rowCount)) {
      return false;
    }
    selection.forEachBlock(block ->
        dense.addRows(
            groups.getSoleGroup() < 0 ? groups.readCombinations(block) : null,
            block.getCount(),
            i ->
                inputs.get(i).values.isEmpty()
                    ? null
                    : inputs.get(i).values.getFirst().readTransient(block)));
    DenseAggregator.Result result = dense.endChunk();
    if (result == null) {
      return false;
    }
    int[] groupIds = groups.mapCombinations(result.codes(), result.codes().length);
    for (int i = 0; i < indexes.length; i++) {
      aggregator.mergeStates(indexes[i], groupIds, result.states().get(i));
    }
    return true;
  }

  private static Batch readValues(Input input, RowBlock block) {
    List<Vector> vectors = new ArrayList<>(input.values.size());
    for (ChunkExpression value : input.values) {
      vectors.add(value.readTransient(block));
    }
    return new Batch(block.getCount(), vectors);
  }

  /** Aggregates {@code rowCount} rows without reading them, and returns whether it could. */
  private boolean addSummary(Input input, int group, int rowCount) {
    Batch summary =
        input.values.isEmpty() ? new Batch(rowCount, List.of()) : readSynopsis(input, rowCount);
    if (summary != null) {
      aggregator.addRows(input.index, group, summary);
    }
    return summary != null;
  }

  private @Nullable Batch readSynopsis(Input input, int rowCount) {
    ColumnReader column = input.values.getFirst().findPlainColumn();
    if (column == null || !reader.isPruningEnabled() || rowCount < reader.getRowCount()) {
      return null;
    }
    return switch (aggregator.getStateType(input.index).kind()) {
      case COUNT ->
          aggregator.mergesInput()
              ? null
              : new Batch(rowCount - column.accessPages(0).getNullCount(), List.of());
      case MIN, MAX -> {
        Vector extremes = column.accessPages(0).getChunkSynopsis().getExtremes(0);
        yield extremes == null ? null : new Batch(2, List.of(extremes));
      }
      default -> null;
    };
  }
}
