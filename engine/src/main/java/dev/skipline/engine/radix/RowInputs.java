package dev.skipline.engine.radix;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** An aggregation, split into the columns to compute for each row and an aggregation of those. */
final class RowInputs {
  private final List<Expression> keys;
  private final Map<Expression, Integer> valueIndexes = new LinkedHashMap<>();
  private final List<AggregateCall> calls = new ArrayList<>();
  private final List<ScanOutput.StoredState> states = new ArrayList<>();

  /** {@code output} is a {@code Groups} or {@code MergedGroups}. */
  RowInputs(ScanOutput output) {
    if (output instanceof ScanOutput.Groups groups) {
      keys = groups.keys();
      groups.aggregates().forEach(call -> calls.add(mapCall(call)));
      return;
    }
    ScanOutput.MergedGroups merged = (ScanOutput.MergedGroups) output;
    keys = merged.keys();
    for (ScanOutput.StoredState state : merged.states()) {
      states.add(
          new ScanOutput.StoredState(
              state.aggregate(),
              state.columns().stream().map(value -> addValue(value, state.filter())).toList(),
              addValue(state.filter(), Expression.TRUE)));
    }
  }

  /**
   * Calls have equal arguments and filters exactly if they had, so their states keep their layout.
   */
  private AggregateCall mapCall(AggregateCall call) {
    List<Expression> arguments = new ArrayList<>(call.arguments());
    for (int i = 0; i < Math.min(arguments.size(), call.function().getMaxValueCount()); i++) {
      arguments.set(i, addValue(arguments.get(i), call.filter()));
    }
    return new AggregateCall(
        call.function(),
        arguments,
        call.distinct(),
        addValue(call.filter(), Expression.TRUE),
        call.type());
  }

  /**
   * Returns what replaces {@code value}, which must not fail in a row that fails {@code filter}.
   */
  private Expression addValue(Expression value, Expression filter) {
    if (value instanceof Expression.Constant) {
      return value;
    }
    Expression guarded =
        value instanceof Expression.ColumnReference || filter.equals(Expression.TRUE)
            ? value
            : new Expression.Call(
                "case",
                List.of(filter, value, new Expression.Constant(null, value.type())),
                value.type());
    int index = valueIndexes.computeIfAbsent(guarded, _ -> valueIndexes.size());
    return new Expression.ColumnReference(keys.size() + index, value.type());
  }

  List<Expression> getKeys() {
    return keys;
  }

  /** Returns the columns that follow the keys: the arguments and filters, each once. */
  List<Expression> listValues() {
    return List.copyOf(valueIndexes.keySet());
  }

  /** Whether value number {@code index} is a string that only sets take, which also take words. */
  boolean acceptsNumericText(int index) {
    Expression value = listValues().get(index);
    Expression column = new Expression.ColumnReference(keys.size() + index, value.type());
    return states.isEmpty()
        && value.type().getRepresentation() == Representation.TEXT
        && calls.stream()
            .filter(call -> call.arguments().contains(column))
            .map(StateType::of)
            .allMatch(type -> type.kind() == StateType.Kind.DISTINCT_VALUES && !type.boxed());
  }

  /** Returns the aggregation of the columns, given the types in which the keys are stored. */
  ScanOutput createOutput(List<DataType> keyTypes) {
    List<Expression> columns = new ArrayList<>();
    keyTypes.forEach(type -> columns.add(new Expression.ColumnReference(columns.size(), type)));
    return states.isEmpty()
        ? new ScanOutput.Groups(columns, calls)
        : new ScanOutput.MergedGroups(columns, states);
  }
}
