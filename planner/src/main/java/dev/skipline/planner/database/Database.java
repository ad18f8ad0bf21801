package dev.skipline.planner.database;

import dev.skipline.core.schema.WorkloadSettings;

/** What SQL sessions need from the cluster. Methods block and throw {@code SqlException}. */
public interface Database {
  /** Returns a snapshot that includes every commit acknowledged before this call began. */
  Snapshot openSnapshot(QueryContext context);

  /** Returns the settings as of the latest snapshot or later, without waiting. */
  WorkloadSettings getWorkloadSettings();

  /** Returns the view through which one session reads and changes tables. */
  SessionDatabase openSession();
}
