package dev.skipline.server.pgwire;

import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;

/**
 * Measures how long an unfinished statement has been waiting for its client to read or send. Such a
 * statement holds a snapshot, memory or a load slot. Only the connection's thread modifies it.
 */
final class StallTracker {
  private int unfinishedStatementCount;
  private volatile boolean isWaiting;
  private volatile long waitStartNanos;

  void beginStatement() {
    unfinishedStatementCount++;
  }

  void endStatement() {
    unfinishedStatementCount--;
  }

  boolean isStalled(Duration timeout) {
    return isWaiting && System.nanoTime() - waitStartNanos > timeout.toNanos();
  }

  InputStream trackInput(InputStream input) {
    return new FilterInputStream(input) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        beginWait();
        try {
          return in.read(target, offset, length);
        } finally {
          isWaiting = false;
        }
      }
    };
  }

  OutputStream trackOutput(OutputStream output) {
    return new FilterOutputStream(output) {
      @Override
      public void write(byte[] source, int offset, int length) throws IOException {
        beginWait();
        try {
          out.write(source, offset, length);
        } finally {
          isWaiting = false;
        }
      }
    };
  }

  private void beginWait() {
    if (unfinishedStatementCount > 0) {
      waitStartNanos = System.nanoTime();
      isWaiting = true;
    }
  }
}
