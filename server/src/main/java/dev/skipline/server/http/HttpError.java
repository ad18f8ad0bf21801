package dev.skipline.server.http;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.server.session.LoginThrottle;

/** A refused request. */
final class HttpError extends SqlException {
  private final int status;

  HttpError(int status, SqlState state, String message) {
    super(state, message);
    this.status = status;
  }

  /** 503 means that the client may retry. */
  static int getStatus(SqlException error) {
    if (error instanceof HttpError httpError) {
      return httpError.status;
    }
    if (error instanceof LoginThrottle.ThrottledException) {
      return 429;
    }
    return switch (error.getState()) {
      case INVALID_AUTHORIZATION_SPECIFICATION, INVALID_PASSWORD -> 401;
      case INSUFFICIENT_PRIVILEGE -> 403;
      case INSUFFICIENT_RESOURCES,
          TOO_MANY_CONNECTIONS,
          CLUSTER_UNAVAILABLE,
          CONNECTION_FAILURE,
          SERIALIZATION_FAILURE,
          ADMIN_SHUTDOWN ->
          503;
      case INTERNAL_ERROR,
          DATA_CORRUPTED,
          IO_ERROR,
          UNDEFINED_FILE,
          DISK_FULL,
          STATEMENT_COMPLETION_UNKNOWN ->
          500;
      default -> 400;
    };
  }
}
