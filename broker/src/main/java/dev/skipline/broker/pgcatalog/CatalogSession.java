package dev.skipline.broker.pgcatalog;

import dev.skipline.core.access.Rights;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.sql.SearchPath;

/** What catalog tables and session functions read from the running statement. */
public interface CatalogSession {
  Snapshot getSnapshot();

  CatalogObjects getCatalog();

  /** Returns the role of SET ROLE, or else the session's user. */
  User getUser();

  Rights getRights();

  WorkloadSettings getWorkloadSettings();

  SearchPath getSearchPath();

  String getSetting(String name);
}
