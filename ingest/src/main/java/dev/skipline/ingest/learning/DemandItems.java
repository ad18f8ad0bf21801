package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.StateType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the keys and the aggregate states of one search's demands, so that matching a rollup
 * against thousands of them compares sets of numbers.
 */
final class DemandItems {
  private record State(StateType type, AggregateInput input) {}

  final List<Expression> keys = new ArrayList<>();

  /** The first aggregate that has needed each state. */
  final List<AggregateCall> aggregates = new ArrayList<>();

  private final Map<Expression, Integer> keyNumbers = new HashMap<>();
  private final Map<State, Integer> stateNumbers = new HashMap<>();

  BitSet numberKeys(List<Expression> expressions) {
    BitSet numbers = new BitSet();
    expressions.forEach(key -> numbers.set(numberItem(keyNumbers, key, keys, key)));
    return numbers;
  }

  BitSet numberAggregates(List<AggregateCall> calls) {
    BitSet numbers = new BitSet();
    for (AggregateCall call : calls) {
      State state = new State(StateType.of(call), AggregateInput.of(call));
      numbers.set(numberItem(stateNumbers, state, aggregates, call));
    }
    return numbers;
  }

  private static <K, T> int numberItem(Map<K, Integer> numbers, K identity, List<T> items, T item) {
    int number = numbers.computeIfAbsent(identity, _ -> items.size());
    if (number == items.size()) {
      items.add(item);
    }
    return number;
  }
}
