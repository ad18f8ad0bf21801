package dev.skipline.cluster.write;

import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.input.CodedColumn;
import dev.skipline.cluster.input.ColumnSource;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;

/** Computes a rollup's groups per day, as the run columns of its {@link ProjectionLayout}. */
final class RollupAggregation {
  private RollupAggregation() {}

  /**
   * Aggregates table rows whose slot is their day's. Coded text keys are grouped by their codes, so
   * a key may occur in several groups until {@link #mergeGroups}.
   */
  static ColumnSource aggregateRows(
      ProjectionLayout layout, TableSchema schema, CachingSource source) {
    List<Expression> keys = listKeys(layout);
    Map<Integer, CodedColumn> codesByKey = new HashMap<>();
    Map<Integer, Vector> derivedColumns = new HashMap<>();
    derivedColumns.put(TimeSlots.COLUMN.id(), source.copyColumn(TimeSlots.COLUMN));
    for (int key = 1; key < keys.size(); key++) {
      CodedColumn codes =
          keys.get(key) instanceof Expression.ColumnReference reference
                  && reference.type().getRepresentation() == Representation.TEXT
              ? source.copyCodes(schema.getColumn(reference.column()))
              : null;
      if (codes != null) {
        int columnId = TimeSlots.COLUMN.id() - key;
        codesByKey.put(key, codes);
        derivedColumns.put(columnId, codes.widenCodes());
        keys.set(key, new Expression.ColumnReference(columnId, DataType.INTEGER));
      }
    }
    IntFunction<Vector> columns =
        id ->
            derivedColumns.containsKey(id)
                ? derivedColumns.get(id)
                : source.copyColumn(schema.getColumn(id));
    return collectGroups(
        layout,
        keys,
        aggregator -> aggregator.addInput(columns, source.getRowCount()),
        groups -> {
          List<Vector> vectors = new ArrayList<>(groups.columns());
          codesByKey.forEach(
              (key, codes) -> vectors.set(key, codes.decodeValues((LongVector) vectors.get(key))));
          return new Batch(groups.rowCount(), vectors);
        });
  }

  /** Merges the groups of {@code slices} that have the same day and key. */
  static ColumnSource mergeGroups(ProjectionLayout layout, List<PackedRows> slices) {
    List<Column> columns = layout.listRunColumns();
    return collectGroups(
        layout,
        listKeys(layout),
        aggregator -> {
          for (PackedRows slice : slices) {
            PackedSource groups = new PackedSource(columns, List.of(slice));
            aggregator.mergePartial(
                new Batch(slice.rowCount(), columns.stream().map(groups::copyColumn).toList()));
          }
        },
        UnaryOperator.identity());
  }

  private static List<Expression> listKeys(ProjectionLayout layout) {
    List<Expression> keys = new ArrayList<>(requireNonNull(layout.rollup()).keys());
    keys.addFirst(TimeSlots.COLUMN.toReference());
    return keys;
  }

  private static ColumnSource collectGroups(
      ProjectionLayout layout,
      List<Expression> keys,
      Consumer<Aggregator> inputProvider,
      UnaryOperator<Batch> keyDecoder) {
    // The row count of a piece or segment bounds the memory, which its task has reserved.
    try (MemoryBudget memory = new MemoryBudget("materialized view", Long.MAX_VALUE, null);
        Aggregator aggregator =
            new Aggregator(
                new ScanOutput.Groups(keys, requireNonNull(layout.rollup()).aggregates()),
                memory)) {
      inputProvider.accept(aggregator);
      ColumnPacker packer = new ColumnPacker();
      return new PackedSource(
          layout.listRunColumns(),
          aggregator.buildPartialBatches().stream()
              .map(keyDecoder)
              .map(packer::packBatch)
              .toList());
    }
  }
}
