package dev.skipline.planner.database;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import java.util.Map;
import java.util.function.Consumer;

/** What SQL sessions need from the cluster. Methods block and throw {@code SqlException}. */
public interface Database {
  /** Returns a snapshot that includes every commit acknowledged before this call began. */
  Snapshot openSnapshot(QueryContext context);

  /** Returns the settings as of the latest snapshot or later, without waiting. */
  WorkloadSettings getWorkloadSettings();

  /** Returns the users by name as of the latest snapshot or later, without waiting. */
  Map<String, User> getCachedUsers();

  /** Commits {@code change}. For a new projection, returns once it is ready. */
  void changeSchema(SchemaChange change, QueryContext context);

  /**
   * Returns the view of a new session, which must end if its temporary tables expire. Those and its
   * staged changes are charged to {@code memory}.
   */
  SessionDatabase openSession(Consumer<SqlException> terminateSession, MemoryBudget memory);
}
