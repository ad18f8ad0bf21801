package dev.skipline.benchmark.fault;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Forwards TCP connections between two loopback ports, and delays their bytes. A node that has the
 * listening port as its {@code --advertised-port} is reached only through it. Thread-safe.
 */
public final class DelayProxy implements AutoCloseable {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int MAX_QUEUED_BUFFERS = 256;

  /** Bytes in flight; none at the end of the stream. */
  private record Segment(byte[] bytes, long dueNanos) {}

  private final ServerSocket listener;
  private final int targetPort;
  private volatile Duration roundTripTime = Duration.ZERO;
  private volatile CompletableFuture<Boolean> resumption = CompletableFuture.completedFuture(true);

  public DelayProxy(int listenPort, int targetPort) throws IOException {
    listener = new ServerSocket(listenPort, 0, InetAddress.getLoopbackAddress());
    this.targetPort = targetPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Takes the round-trip time in milliseconds, and then pairs of a listening and a target port. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    for (int index = 1; index + 1 < arguments.length; index += 2) {
      new DelayProxy(Integer.parseInt(arguments[index]), Integer.parseInt(arguments[index + 1]))
          .setRoundTripTime(Duration.ofMillis(Long.parseLong(arguments[0])));
    }
    Thread.currentThread().join();
  }

  public void setRoundTripTime(Duration time) {
    roundTripTime = time;
  }

  /** Holds all bytes until {@link #resumeDelivery}, as a network partition does. */
  public synchronized void pauseDelivery() {
    if (resumption.isDone()) {
      resumption = new CompletableFuture<>();
    }
  }

  public synchronized void resumeDelivery() {
    resumption.complete(true);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(client));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void serveConnection(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      client.setTcpNoDelay(true);
      server.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> forwardBytes(server, client));
      forwardBytes(client, server);
    } catch (IOException _) {
      // The target is down, which the client learns from its closed connection.
    }
  }

  /** Closes both sockets when either ends. */
  private void forwardBytes(Socket source, Socket destination) {
    BlockingQueue<Segment> segments = new LinkedBlockingQueue<>(MAX_QUEUED_BUFFERS);
    Thread reader = Thread.startVirtualThread(() -> readSegments(source, segments));
    try (source;
        destination) {
      for (Segment segment = segments.take(); segment.bytes.length > 0; segment = segments.take()) {
        Thread.sleep(Duration.ofNanos(segment.dueNanos - System.nanoTime()));
        resumption.join();
        destination.getOutputStream().write(segment.bytes);
      }
    } catch (IOException | InterruptedException _) {
      reader.interrupt();
    }
  }

  private void readSegments(Socket source, BlockingQueue<Segment> segments) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try {
      int byteCount;
      do {
        byteCount = readBytes(source, buffer);
        long dueNanos = System.nanoTime() + roundTripTime.toNanos() / 2;
        segments.put(new Segment(Arrays.copyOf(buffer, byteCount), dueNanos));
      } while (byteCount > 0);
    } catch (InterruptedException _) {
      // The destination is closed.
    }
  }

  /** Returns 0 at the end of the stream, and after a failure. */
  private static int readBytes(Socket source, byte[] buffer) {
    try {
      return Math.max(0, source.getInputStream().read(buffer));
    } catch (IOException _) {
      return 0;
    }
  }

  /** Stops accepting connections. Open ones end with their peers. */
  @Override
  public void close() throws IOException {
    resumeDelivery();
    listener.close();
  }
}
