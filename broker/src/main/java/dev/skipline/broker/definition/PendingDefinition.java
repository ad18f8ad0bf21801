package dev.skipline.broker.definition;

import dev.skipline.planner.database.QueryContext;

/** The one catalog commit of a resolved statement, which runs when its transaction commits. */
interface PendingDefinition {
  PendingDefinition NONE = _ -> {};

  void commitChange(QueryContext query);
}
