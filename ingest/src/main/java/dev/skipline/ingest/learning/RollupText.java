package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.plan.PlanFormatter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes learned rollups and query templates to operators. */
public final class RollupText {
  private RollupText() {}

  /** Returns SQL-like text of the query that groups the table by {@code keys}. */
  public static String formatQuery(
      TableSchema schema, List<? extends Expression> keys, List<AggregateCall> aggregates) {
    IntFunction<String> columnNames = id -> schema.getColumn(id).name();
    List<String> keyTexts = keys.stream().map(key -> Expressions.toSql(key, columnNames)).toList();
    return "SELECT "
        + Stream.concat(
                keyTexts.stream(),
                aggregates.stream().map(call -> PlanFormatter.formatAggregate(call, columnNames)))
            .collect(Collectors.joining(", "))
        + " FROM "
        + schema.name()
        + (keys.isEmpty() ? "" : " GROUP BY " + String.join(", ", keyTexts));
  }
}
