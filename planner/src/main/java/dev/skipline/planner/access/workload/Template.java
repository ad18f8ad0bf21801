package dev.skipline.planner.access.workload;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;

/** What queries have in common that one learned projection could answer. */
public sealed interface Template permits LookupTemplate, GroupTemplate {
  /** Returns the template for which {@code learned} was created. */
  static Template of(TableSchema schema, Projection learned) {
    return switch (learned) {
      case Projection.Rollup rollup -> GroupTemplate.of(schema, rollup);
      case Projection.Index index -> LookupTemplate.of(schema, index);
    };
  }

  long tableId();

  /** Whether {@code schema} still has its columns, with the same types. */
  boolean fitsSchema(TableSchema schema);

  /** Returns SQL-like text. It can have literals of a user's query. */
  String formatText(TableSchema schema);
}
