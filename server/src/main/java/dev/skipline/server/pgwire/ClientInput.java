package dev.skipline.server.pgwire;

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
        return input.read(target, offset, length);
      }
      int count = Math.min(length, probedBytes.length);
      System.arraycopy(probedBytes, 0, target, offset, count);
      probedBytes = Arrays.copyOfRange(probedBytes, count, probedBytes.length);
      return count;
    } finally {
      lock.unlock();
    }
  }

  /** Returns false while another thread is reading, since that thread sees a disconnect itself. */
  boolean isDisconnected() {
    if (!lock.tryLock()) {
      return false;
    }
    try {
      return probeForEnd();
    } catch (IOException reset) {
      return true;
    } finally {
      lock.unlock();
    }
  }

  private boolean probeForEnd() throws IOException {
    socket.setSoTimeout(1);
    try {
      while (probedBytes.length < MAX_PROBED_BYTES) {
        byte[] bytes = Arrays.copyOf(probedBytes, MAX_PROBED_BYTES);
        int count = input.read(bytes, probedBytes.length, bytes.length - probedBytes.length);
        if (count < 0) {
          return true;
        }
        probedBytes = Arrays.copyOf(bytes, probedBytes.length + count);
      }
      return false;
    } catch (SocketTimeoutException stillConnected) {
      return false;
    } finally {
      socket.setSoTimeout(0);
    }
  }
}
