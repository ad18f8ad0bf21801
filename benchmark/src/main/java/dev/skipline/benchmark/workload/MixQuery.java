package dev.skipline.benchmark.workload;

import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.StructuredQuery;
import org.jspecify.annotations.Nullable;

/**
 * A query of any mix.
 *
 * @param shape names the query's template
 * @param inputRows includes every call record that can affect the answer
 * @param structure the form that the reference evaluator computes; null if only SQL exists
 */
public record MixQuery(
    QueryClass queryClass,
    String shape,
    PortableSql sql,
    GeneratedRowFilter inputRows,
    @Nullable StructuredQuery structure) {
  /** Returns a label such as {@code ad_hoc.like}. */
  public String getLabel() {
    return queryClass + "." + shape;
  }
}
