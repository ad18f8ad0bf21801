package dev.skipline.benchmark.workload;

import dev.skipline.benchmark.query.StructuredQuery;

/**
 * A query of a mix.
 *
 * @param shape names the query's template within its class
 */
public record WorkloadQuery(QueryClass queryClass, String shape, StructuredQuery query) {
  /** Returns a label such as {@code ad_hoc.like}. */
  public String getLabel() {
    return queryClass + "." + shape;
  }
}
