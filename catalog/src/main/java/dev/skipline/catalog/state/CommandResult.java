package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a request.
 *
 * @param position the catalog position that the request produced
 * @param value what the command documents; for a commit, the load version that first held its rows
 * @param errorState null unless the command was rejected
 */
public record CommandResult(
    String requestId,
    long position,
    long value,
    @Nullable SqlState errorState,
    String errorMessage) {
  /** Returns the value, or throws the rejection. */
  public long getValueOrThrow() {
    if (errorState != null) {
      throw new SqlException(errorState, errorMessage);
    }
    return value;
  }
}
