package dev.skipline.planner.access;

import dev.skipline.core.schema.TableSchema;

/** What a learned projection must store to serve a query, whatever its literals and time range. */
public sealed interface Template permits QueryTemplate, LookupTemplate {
  long tableId();

  /**
   * Whether its columns still exist with their types. A log outlasts schema changes and restores.
   */
  boolean fitsSchema(TableSchema schema);
}
