package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.database.QueryContext;
import java.util.function.Consumer;

/** A definition that only submits {@code change}, which can therefore be combined with others. */
record PendingChange(SchemaChange change, Consumer<QueryContext> action)
    implements PendingDefinition {
  @Override
  public void commitChange(QueryContext query) {
    action.accept(query);
  }
}
