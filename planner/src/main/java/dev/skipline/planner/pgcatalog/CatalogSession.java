package dev.skipline.planner.pgcatalog;

import dev.skipline.core.schema.User;
import dev.skipline.planner.database.Snapshot;

/** What catalog tables and session functions read from the running statement. */
public interface CatalogSession {
  Snapshot getSnapshot();

  CatalogObjects getCatalog();

  User getUser();

  String getSetting(String name);
}
