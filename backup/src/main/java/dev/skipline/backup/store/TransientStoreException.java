package dev.skipline.backup.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure of a call that may succeed if it is repeated. */
final class TransientStoreException extends IOException {
  private final boolean isFromServer;

  /**
   * @param isFromServer whether the server has answered, as opposed to a failure of the connection
   */
  TransientStoreException(String message, boolean isFromServer, @Nullable Throwable cause) {
    super(message, cause);
    this.isFromServer = isFromServer;
  }

  boolean isFromServer() {
    return isFromServer;
  }
}
