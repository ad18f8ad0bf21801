package dev.skipline.core.schema;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import java.util.List;

/** A derived copy of a table's rows, stored in ordinary segments and committed with each load. */
public sealed interface Projection {
  /** The projection ID of the base layout. */
  int BASE_ID = 0;

  int id();

  String name();

  /** Whether it covers every load, so that queries may use it. New loads write it either way. */
  boolean ready();

  /**
   * A thin copy sorted by {@code keyColumnIds}, then time. It stores the keys, the time column, the
   * cluster columns, the included columns and the load number under their table column IDs.
   */
  record Index(
      int id,
      String name,
      boolean ready,
      List<Integer> keyColumnIds,
      List<Integer> includedColumnIds)
      implements Projection {}

  /**
   * Partial aggregates over table column IDs. Stored column {@code i + 1} is column {@code i} of
   * the engine's partial batch: the keys, then each aggregate's state columns. A key may repeat.
   *
   * @param definition the SELECT text
   */
  record Rollup(
      int id,
      String name,
      boolean ready,
      List<Expression> keys,
      List<AggregateCall> aggregates,
      String definition)
      implements Projection {}
}
