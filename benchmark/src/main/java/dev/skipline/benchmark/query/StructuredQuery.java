package dev.skipline.benchmark.query;

import dev.skipline.benchmark.data.Field;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A query in structured form, which can be rendered as SQL or evaluated without a database. If any
 * output is an aggregate, the other outputs precede the aggregates and are the grouping keys.
 *
 * @param conditions a conjunction
 * @param ordering with a {@code limit}, must be a total order, so that the answer is unique
 */
public record StructuredQuery(
    TimeWindow window,
    List<Condition> conditions,
    List<Output> outputs,
    List<Order> ordering,
    int limit) {
  public static final int NO_LIMIT = Integer.MAX_VALUE;

  /** NULL sorts as the largest value. */
  public record Order(int outputIndex, boolean descending) {}

  /** Groups by {@code keys} and returns every group in key order. */
  public static StructuredQuery ofGroups(
      TimeWindow window,
      List<Condition> conditions,
      List<? extends Output> keys,
      List<Output.Aggregate> aggregates) {
    return new StructuredQuery(
        window, conditions, concatenate(keys, aggregates), orderByKeys(keys), NO_LIMIT);
  }

  /** Returns the {@code limit} groups with the largest first aggregate, which must be exact. */
  public static StructuredQuery ofTopGroups(
      TimeWindow window,
      List<Condition> conditions,
      List<? extends Output> keys,
      List<Output.Aggregate> aggregates,
      int limit) {
    List<Order> ordering = concatenate(List.of(new Order(keys.size(), true)), orderByKeys(keys));
    return new StructuredQuery(window, conditions, concatenate(keys, aggregates), ordering, limit);
  }

  /** Returns the {@code limit} rows that are largest in the first {@code keyCount} fields. */
  public static StructuredQuery ofTopRows(
      TimeWindow window, List<Condition> conditions, List<Field> fields, int keyCount, int limit) {
    List<Output> outputs = fields.stream().<Output>map(Output.Value::new).toList();
    List<Order> ordering =
        IntStream.range(0, keyCount).mapToObj(index -> new Order(index, true)).toList();
    return new StructuredQuery(window, conditions, outputs, ordering, limit);
  }

  public List<Output> getKeys() {
    return outputs.stream().filter(output -> !(output instanceof Output.Aggregate)).toList();
  }

  public List<Output.Aggregate> getAggregates() {
    return outputs.stream()
        .filter(Output.Aggregate.class::isInstance)
        .map(Output.Aggregate.class::cast)
        .toList();
  }

  private static List<Order> orderByKeys(List<? extends Output> keys) {
    return IntStream.range(0, keys.size()).mapToObj(index -> new Order(index, false)).toList();
  }

  private static <T> List<T> concatenate(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
