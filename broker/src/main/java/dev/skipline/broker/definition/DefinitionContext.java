package dev.skipline.broker.definition;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.planner.database.SessionDatabase;
import java.util.Collection;
import java.util.List;

/** The snapshot, user and database of a {@link DefinitionTask}. */
record DefinitionContext(QueryProcessor processor, SessionDatabase database) {
  String getUserName() {
    return processor.getUser().name();
  }

  PendingDefinition prepareChange(SchemaChange change) {
    return query -> database.changeSchema(change, query);
  }

  /** The catalog applies all of {@code changes} or none. */
  PendingDefinition prepareChanges(Collection<SchemaChange> changes) {
    return changes.isEmpty()
        ? PendingDefinition.NONE
        : prepareChange(new SchemaChange.ChangeAll(List.copyOf(changes)));
  }
}
