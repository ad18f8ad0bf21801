package dev.skipline.broker.copy;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.sql.SqlLimits;
import dev.skipline.storage.synopsis.Synopsis;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** The keys of the rows that a query found for a DELETE. */
final class MatchedKeys implements AutoCloseable {
  /** Each request for a segment carries the keys, at eight bytes each. */
  private static final int MAX_KEY_COUNT = 2_000_000;

  /** Up to this many values of a column prune the table. */
  private static final int MAX_BOUND_VALUE_COUNT = 4096;

  private final List<Column> columns;
  private final MemoryReservation memory;
  private final int seed = ThreadLocalRandom.current().nextInt();
  private final LongOpenHashSet hashes = new LongOpenHashSet();
  private final Map<Column, Set<Object>> valuesByColumn = new HashMap<>();
  private long rowCount;

  MatchedKeys(List<Column> columns, MemoryBudget budget) {
    this.columns = columns;
    memory = new MemoryReservation(budget);
    columns.stream()
        .filter(column -> column.type().getRepresentation() != Representation.DOUBLE)
        .forEach(column -> valuesByColumn.put(column, new HashSet<>()));
  }

  /** Adds the last columns of {@code rows} as keys. */
  void addRows(Batch rows) {
    Batch keys =
        new Batch(
            rows.rowCount(),
            rows.columns().subList(rows.columns().size() - columns.size(), rows.columns().size()));
    rowCount += keys.rowCount();
    hashes.addAll(LongArrayList.wrap(RowSelector.hashKeys(keys, seed)));
    SqlLimits.checkCount(
        hashes.size(), MAX_KEY_COUNT, "distinct keys in a DELETE with a subquery or join");
    memory.setBytes(5L * Long.BYTES * hashes.size());
    for (int index = 0; index < columns.size(); index++) {
      Set<Object> values = valuesByColumn.get(columns.get(index));
      for (int row = 0; values != null && row < keys.rowCount(); row++) {
        Object value = keys.getColumn(index).getValue(row);
        if (value == null
            || (value instanceof String text && text.length() > Synopsis.MAX_TEXT_BYTES)
            || (values.add(value) && values.size() > MAX_BOUND_VALUE_COUNT)) {
          valuesByColumn.remove(columns.get(index));
          break;
        }
      }
    }
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the selector of the rows that satisfy {@code predicate} and have one of the keys. */
  RowSelector createSelector(Expression predicate, ExpressionFactory factory) {
    List<Expression> bounds = new ArrayList<>(List.of(predicate));
    valuesByColumn.forEach((column, values) -> {
      List<Expression> operands = new ArrayList<>(List.of(column.toReference()));
      values.forEach(value -> operands.add(new Constant(value, column.type())));
      bounds.add(factory.createCall("in", operands));
    });
    return new RowSelector(
        FilterTranslator.translate(Expressions.combineConjuncts(bounds)),
        columns,
        hashes.longStream().sorted().toArray(),
        seed);
  }

  @Override
  public void close() {
    memory.close();
  }
}
