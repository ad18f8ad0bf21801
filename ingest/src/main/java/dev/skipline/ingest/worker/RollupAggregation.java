package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Computes a rollup's groups per day, as the run columns of its {@link ProjectionLayout}. */
final class RollupAggregation {
  private static final long MAX_EXPRESSION_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** An expression of the rollup has raised an error. The rows themselves are valid. */
  static final class EvaluationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;

    EvaluationException(SqlException cause) {
      super(cause.getMessage(), cause);
      state = cause.getState();
    }

    WriteProtocol.RollupError getError() {
      return new WriteProtocol.RollupError(state, requireNonNull(getMessage()));
    }
  }

  private RollupAggregation() {}

  /**
   * Aggregates table rows whose slot is their day's. Coded text keys are grouped by their codes, so
   * a key may occur in several groups until {@link #mergeGroups}.
   */
  static ColumnSource aggregateRows(
      ProjectionLayout layout, TableSchema schema, CachingSource source) {
    List<Expression> keys = listKeys(layout);
    Map<Integer, CodedColumn> codesByKey = new HashMap<>();
    Map<Integer, Vector> columns = new HashMap<>();
    columns.put(TimeSlots.COLUMN.id(), source.copyColumn(TimeSlots.COLUMN));
    for (int key = 1; key < keys.size(); key++) {
      CodedColumn codes =
          keys.get(key) instanceof Expression.ColumnReference reference
                  && reference.type().getRepresentation() == Representation.TEXT
              ? source.copyCodes(schema.getColumn(reference.column()))
              : null;
      if (codes != null) {
        int columnId = TimeSlots.COLUMN.id() - key;
        codesByKey.put(key, codes);
        columns.put(columnId, codes.widenCodes());
        keys.set(key, new Expression.ColumnReference(columnId, DataType.INTEGER));
      }
    }
    // An error in decoding the input must not be taken for one of an expression.
    new ScanOutput.Groups(keys, requireNonNull(layout.rollup()).aggregates())
        .streamExpressions()
        .flatMap(expression -> Expressions.collectColumns(expression).stream())
        .forEach(column ->
            columns.computeIfAbsent(
                column.column(), id -> source.copyColumn(schema.getColumn(id))));
    return collectGroups(
        layout,
        keys,
        aggregator -> {
          try {
            aggregator.addInput(id -> requireNonNull(columns.get(id)), source.getRowCount());
          } catch (SqlException failure) {
            throw failure.getState() == SqlState.QUERY_CANCELED
                ? failure
                : new EvaluationException(failure);
          }
        },
        groups -> {
          List<Vector> vectors = new ArrayList<>(groups.columns());
          codesByKey.forEach(
              (key, codes) -> vectors.set(key, codes.decodeValues((LongVector) vectors.get(key))));
          return new Batch(groups.rowCount(), vectors);
        });
  }

  /** Merges the groups of {@code slices} that have the same day and key. */
  static ColumnSource mergeGroups(ProjectionLayout layout, List<ShuffledRows> slices) {
    List<Column> columns = layout.listRunColumns();
    return collectGroups(
        layout,
        listKeys(layout),
        aggregator -> {
          for (ShuffledRows slice : slices) {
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
    // The row count of a split or segment bounds the memory, which its task has reserved.
    // It does not bound the text that expressions compute.
    try (MemoryBudget memory = new MemoryBudget("materialized view", Long.MAX_VALUE, null);
        MemoryBudget expressionMemory =
            new MemoryBudget("materialized view", MAX_EXPRESSION_BYTES, null);
        Aggregator aggregator =
            new Aggregator(
                new ScanOutput.Groups(keys, requireNonNull(layout.rollup()).aggregates()),
                memory)) {
      var _ =
          TaskMemory.callBound(
              expressionMemory,
              () -> {
                inputProvider.accept(aggregator);
                return aggregator;
              });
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
