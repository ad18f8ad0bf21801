package dev.skipline.integration;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * A range of loopback ports below the ephemeral range, reserved against other tests on this machine
 * by a file lock. The reservation also holds while a node is down.
 */
public final class PortBlock implements AutoCloseable {
  public static final int SIZE = 100;

  private static final int FIRST_PORT = 10_000;
  private static final int FIXED_PORT = FIRST_PORT - SIZE;
  private static final int END_PORT = 15_000;

  /** Closing any channel of a file releases this process's lock, so each is opened at most once. */
  private static final Set<Integer> RESERVED = ConcurrentHashMap.newKeySet();

  private final int firstPort;
  private final FileChannel lockFile;

  private PortBlock(int firstPort, FileChannel lockFile) {
    this.firstPort = firstPort;
    this.lockFile = lockFile;
  }

  private static FileChannel openLockFile(int port) throws IOException {
    Path directory =
        Files.createDirectories(
            Path.of(
                System.getProperty("java.io.tmpdir"),
                "skipline-ports-" + System.getProperty("user.name")));
    return FileChannel.open(
        directory.resolve(port + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  /** Waits for the one block whose ports never change, for data that stores node addresses. */
  static PortBlock reserveFixed() throws IOException {
    FileChannel lockFile = openLockFile(FIXED_PORT);
    lockFile.lock();
    // A killed node's sockets can outlive its command line, and a new cluster skips ports in use.
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    for (int port = FIXED_PORT; port < FIXED_PORT + SIZE; port++) {
      while (!isPortFree(port)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          lockFile.close();
          throw new IOException("port " + port + " of the fixed block is in use");
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
      }
    }
    return new PortBlock(FIXED_PORT, lockFile);
  }

  private static boolean isPortFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException inUse) {
      return false;
    }
  }

  public static PortBlock reserve() throws IOException {
    for (int port = FIRST_PORT; port < END_PORT; port += SIZE) {
      if (RESERVED.add(port)) {
        FileChannel lockFile = openLockFile(port);
        if (lockFile.tryLock() != null) {
          return new PortBlock(port, lockFile);
        }
        lockFile.close();
        RESERVED.remove(port);
      }
    }
    throw new IOException("every port block below " + END_PORT + " is reserved");
  }

  public int getFirstPort() {
    return firstPort;
  }

  @Override
  public void close() throws IOException {
    lockFile.close();
    RESERVED.remove(firstPort);
  }
}
