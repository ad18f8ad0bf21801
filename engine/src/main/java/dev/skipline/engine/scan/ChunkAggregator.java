package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Feeds the selected rows of chunks to an aggregator, in one pass for each distinct FILTER. */
final class ChunkAggregator {
  private record Input(int index, List<ChunkExpression> values) {}

  private record FilteredInputs(ChunkFilter filter, List<Input> inputs) {}

  private final Aggregator aggregator;
  private final ChunkReader reader;
  private final GroupAssigner groups;
  private final List<Input> unfilteredInputs = new ArrayList<>();
  private final Map<Expression, FilteredInputs> filteredInputs = new LinkedHashMap<>();

  ChunkAggregator(Aggregator aggregator, ChunkReader reader) {
    this.aggregator = aggregator;
    this.reader = reader;
    groups = new GroupAssigner(aggregator, reader);
    int index = 0;
    for (AggregateInput input : aggregator.getInputs()) {
      List<Input> inputs =
          input.filter().equals(Expression.TRUE)
              ? unfilteredInputs
              : filteredInputs.computeIfAbsent(input.filter(), this::compileFilter).inputs;
      inputs.add(new Input(index++, ChunkExpression.compileAll(input.values(), reader)));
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
        input.values.forEach(value -> value.prepareChunk(rowCount));
        scannedInputs.add(input);
      }
    }
    if (soleGroup < 0) {
      selection.forEachBlock(block -> {
        int[] groupIds = groups.assignGroups(block);
        for (Input input : scannedInputs) {
          aggregator.addRows(input.index, groupIds, readValues(input, block));
        }
      });
    } else if (!scannedInputs.isEmpty()) {
      selection.forEachBlock(block -> {
        for (Input input : scannedInputs) {
          aggregator.addRows(input.index, soleGroup, readValues(input, block));
        }
      });
    }
  }

  private static Batch readValues(Input input, RowBlock block) {
    List<Vector> vectors = new ArrayList<>(input.values.size());
    for (ChunkExpression value : input.values) {
      vectors.add(value.readTransient(block));
    }
    return new Batch(block.count(), vectors);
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
    return switch (aggregator.getSummary(input.index)) {
      case NONE -> null;
      case VALUE_COUNT -> new Batch(rowCount - column.accessPages(0).getNullCount(), List.of());
      case EXTREMES -> {
        Vector extremes = column.accessPages(0).getChunkSynopsis().getExtremes(0);
        yield extremes == null ? null : new Batch(2, List.of(extremes));
      }
    };
  }
}
