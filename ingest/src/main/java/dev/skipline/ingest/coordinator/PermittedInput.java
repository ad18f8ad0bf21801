package dev.skipline.ingest.coordinator;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * A COPY's input, which holds one of the broker's permits while its bytes are processed and sent,
 * and none while it waits for the client.
 */
final class PermittedInput extends InputStream {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final InputStream input;
  private final Semaphore permits;
  private final QueryContext context;
  private boolean isHeld;

  PermittedInput(InputStream input, Semaphore permits, QueryContext context) {
    this.input = input;
    this.permits = permits;
    this.context = context;
  }

  @Override
  public int read() throws IOException {
    byte[] single = new byte[1];
    return readNBytes(single, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(single[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    releasePermit();
    int count = input.read(target, offset, length);
    acquirePermit();
    return count;
  }

  private void acquirePermit() {
    for (int seconds = 0; seconds < TIMEOUT.toSeconds(); seconds++) {
      if (Uninterruptibles.tryAcquireUninterruptibly(permits, Duration.ofSeconds(1))) {
        isHeld = true;
        return;
      }
      context.checkCancellation();
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "too many COPY statements are running on this broker");
  }

  void releasePermit() {
    if (isHeld) {
      isHeld = false;
      permits.release();
    }
  }
}
