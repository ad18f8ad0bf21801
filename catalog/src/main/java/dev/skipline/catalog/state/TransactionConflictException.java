package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;

/** A conflict with what a transaction has already read or staged, so its writer must not retry. */
public final class TransactionConflictException extends SqlException {
  private static final long serialVersionUID = 1;

  public TransactionConflictException(String reason) {
    super(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change; repeat the transaction: " + reason);
  }
}
