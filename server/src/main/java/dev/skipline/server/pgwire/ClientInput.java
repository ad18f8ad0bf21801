package dev.skipline.server.pgwire;

import dev.skipline.core.task.Cancellation;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A socket's input, which another thread can probe for a disconnect while the connection's own
 * thread runs a statement. Bytes that a probe receives are kept for the next reads.
 */
final class ClientInput extends InputStream {
  private static final int MAX_PROBED_BYTES = 8192;
  private static final int CANCEL_POLL_MILLIS = 200;

  private final Socket socket;
  private final InputStream input;
  private final ReentrantLock lock = new ReentrantLock();
  private byte[] probedBytes = {};

  ClientInput(Socket socket) throws IOException {
    this.socket = socket;
    this.input = socket.getInputStream();
  }

  @Override
  public int read() throws IOException {
    byte[] single = readNBytes(1);
    return single.length == 0 ? -1 : single[0] & 0xff;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    lock.lock();
    try {
      if (probedBytes.length == 0) {
        return Cancellation.isBound()
            ? readUntilCanceled(target, offset, length)
            : input.read(target, offset, length);
      }
      int count = Math.min(length, probedBytes.length);
      System.arraycopy(probedBytes, 0, target, offset, count);
      probedBytes = Arrays.copyOfRange(probedBytes, count, probedBytes.length);
      return count;
    } finally {
      lock.unlock();
    }
  }

  /** Lets a COPY whose client sends nothing be canceled. */
  private int readUntilCanceled(byte[] target, int offset, int length) throws IOException {
    socket.setSoTimeout(CANCEL_POLL_MILLIS);
    try {
      while (true) {
        Cancellation.checkCurrent();
        try {
          return input.read(target, offset, length);
        } catch (SocketTimeoutException _) {
          // Nothing was consumed.
        }
      }
    } finally {
      if (!socket.isClosed()) {
        socket.setSoTimeout(0);
      }
    }
  }

  enum ProbeResult {
    CONNECTED,
    DISCONNECTED,
    /** Unread input fills the probe's buffer, and the end of the stream may follow it. */
    UNKNOWN
  }

  /**
   * Returns CONNECTED while another thread is reading, since that thread sees a disconnect itself.
   */
  ProbeResult probeConnection() {
    if (!lock.tryLock()) {
      return ProbeResult.CONNECTED;
    }
    try {
      return probeForEnd();
    } catch (IOException reset) {
      return ProbeResult.DISCONNECTED;
    } finally {
      lock.unlock();
    }
  }

  private ProbeResult probeForEnd() throws IOException {
    socket.setSoTimeout(1);
    try {
      while (probedBytes.length < MAX_PROBED_BYTES) {
        byte[] bytes = Arrays.copyOf(probedBytes, MAX_PROBED_BYTES);
        int count = input.read(bytes, probedBytes.length, bytes.length - probedBytes.length);
        if (count < 0) {
          return ProbeResult.DISCONNECTED;
        }
        probedBytes = Arrays.copyOf(bytes, probedBytes.length + count);
      }
      return ProbeResult.UNKNOWN;
    } catch (SocketTimeoutException stillConnected) {
      return ProbeResult.CONNECTED;
    } finally {
      socket.setSoTimeout(0);
    }
  }
}
