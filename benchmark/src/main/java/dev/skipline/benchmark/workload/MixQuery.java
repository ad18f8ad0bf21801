package dev.skipline.benchmark.workload;

import dev.skipline.benchmark.query.GeneratedRowFilter;
import dev.skipline.benchmark.query.PortableSql;
import dev.skipline.benchmark.query.StructuredQuery;
import org.jspecify.annotations.Nullable;

/**
 * A query of any mix.
 *
 * @param mixName the mix that the blend drew the query from; empty outside the blend
 * @param shape names the query's template
 * @param inputRows includes every call record that can affect the answer
 * @param structure the form that the reference evaluator computes; null if only SQL exists
 */
public record MixQuery(
    String mixName,
    QueryClass queryClass,
    String shape,
    PortableSql sql,
    GeneratedRowFilter inputRows,
    @Nullable StructuredQuery structure) {
  public MixQuery(
      QueryClass queryClass,
      String shape,
      PortableSql sql,
      GeneratedRowFilter inputRows,
      @Nullable StructuredQuery structure) {
    this("", queryClass, shape, sql, inputRows, structure);
  }

  public MixQuery withMixName(String name) {
    return new MixQuery(name, queryClass, shape, sql, inputRows, structure);
  }

  /** Returns a label such as {@code ad_hoc} or, in the blend, {@code bi.long}. */
  public String getClassLabel() {
    return mixName.isEmpty() ? queryClass.toString() : mixName + "." + queryClass;
  }

  /** Returns a label such as {@code ad_hoc.like}. */
  public String getLabel() {
    return getClassLabel() + "." + shape;
  }
}
