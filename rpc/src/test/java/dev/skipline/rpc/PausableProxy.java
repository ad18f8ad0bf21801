package dev.skipline.rpc;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards loopback connections to a port. While paused, it keeps them open and silent. */
public final class PausableProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Queue<Socket> clients = new ConcurrentLinkedQueue<>();
  private final AtomicInteger writeCount = new AtomicInteger();
  private volatile boolean isPaused;
  private volatile boolean refusesConnections;
  private volatile boolean ignoresNewConnections;

  public PausableProxy(int targetPort) throws IOException {
    var _ =
        threads.submit(() -> {
          while (true) {
            Socket client = listener.accept();
            if (refusesConnections) {
              client.close();
              continue;
            }
            clients.add(client);
            if (ignoresNewConnections) {
              continue;
            }
            Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort);
            forwardBytes(client, server);
            forwardBytes(server, client);
          }
        });
  }

  private void forwardBytes(Socket source, Socket target) {
    var _ =
        threads.submit(() -> {
          try (source;
              target) {
            byte[] buffer = new byte[1 << 16];
            for (int count = 0; count >= 0; count = source.getInputStream().read(buffer)) {
              while (isPaused) {
                Thread.sleep(5);
              }
              writeCount.incrementAndGet();
              target.getOutputStream().write(buffer, 0, count);
            }
          }
          return null;
        });
  }

  public NodeAddress getAddress() {
    return new NodeAddress("localhost", listener.getLocalPort());
  }

  /** Returns the writes that it has made, in both directions. */
  public int getWriteCount() {
    return writeCount.get();
  }

  public void pauseTraffic() {
    isPaused = true;
  }

  public void refuseConnections() {
    refusesConnections = true;
  }

  public void resumeTraffic() {
    isPaused = false;
  }

  /** Accepts further connections, but never answers on them. */
  public void ignoreNewConnections() {
    ignoresNewConnections = true;
  }

  public void resetConnections() {
    for (Socket client = clients.poll(); client != null; client = clients.poll()) {
      closeSocket(client);
    }
  }

  private static void closeSocket(Closeable socket) {
    try {
      socket.close();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    closeSocket(listener);
  }
}
