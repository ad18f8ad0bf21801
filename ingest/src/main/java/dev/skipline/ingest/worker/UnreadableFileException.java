package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;

/** None of the replicas that a call has tried could read a stored file. */
final class UnreadableFileException extends SqlException {
  private static final long serialVersionUID = 1;

  UnreadableFileException(SqlException reason) {
    super(reason.getState(), String.valueOf(reason.getMessage()));
  }
}
