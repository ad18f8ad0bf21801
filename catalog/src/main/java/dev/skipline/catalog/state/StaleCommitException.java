package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/**
 * A commit does not match its table's parts or definition. Either a concurrent commit has changed
 * them, or the writer has a defect; see {@link CommitConflicts}.
 */
final class StaleCommitException extends SqlException {
  private static final long serialVersionUID = 1;

  StaleCommitException(String message) {
    super(SqlState.SERIALIZATION_FAILURE, message);
  }
}
