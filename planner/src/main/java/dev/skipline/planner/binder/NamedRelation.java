package dev.skipline.planner.binder;

import dev.skipline.core.access.Rights;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.View;
import dev.skipline.core.vector.Batch;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.ViewText;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.function.Function;

/** What a name in a FROM clause denotes, unless that is a CTE. */
public sealed interface NamedRelation {
  /** Returns the name with its schema. */
  RelationName name();

  /** A table whose rows the broker computes, for a reader's rights, when an operator reads it. */
  record Computed(RelationName name, List<Column> columns, Function<Rights, Batch> rows)
      implements NamedRelation {}

  record Stored(RelationName name, Table table) implements NamedRelation {}

  /**
   * All passes over a statement must get the same {@code text}, whose nodes key subquery results.
   */
  record StoredView(RelationName name, View view, ViewText text, Namespace namespace)
      implements NamedRelation {}

  record MaterializedView(RelationName name, Table table, Projection.Rollup rollup)
      implements NamedRelation {}
}
