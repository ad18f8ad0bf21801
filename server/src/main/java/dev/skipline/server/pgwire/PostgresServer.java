package dev.skipline.server.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.broker.session.Session;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.server.session.BrokerServices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts PostgreSQL connections and serves each on its own thread with blocking I/O. */
public final class PostgresServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresServer.class);

  /** Sockets beyond the session limit: for logins in progress and for cancel requests. */
  private static final int MAX_EXTRA_SOCKETS = 1000;

  private static final int ACCEPT_BACKLOG = 4096;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  /** The time that a stopping broker gives its running statements. */
  public static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

  /** With a {@code tlsContext}, clients must use TLS. */
  public record Config(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      int maxSessions,
      Duration loginTimeout,
      Duration stallTimeout) {}

  private final Config config;
  private final BrokerServices services;
  private final ServerSocket listener;
  private final Set<PostgresConnection> connections = ConcurrentHashMap.newKeySet();
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
  private final Thread monitor =
      FatalErrors.buildEssentialThread("pgwire-monitor").unstarted(this::monitorConnections);
  private volatile boolean isClosing;

  private PostgresServer(Config config, BrokerServices services, ServerSocket listener) {
    this.config = config;
    this.services = services;
    this.listener = listener;
  }

  public static PostgresServer start(Config config, BrokerServices services) throws IOException {
    ServerSocket listener = new ServerSocket();
    try {
      listener.bind(config.address(), ACCEPT_BACKLOG);
    } catch (IOException failure) {
      listener.close();
      throw new IOException(
          "cannot listen on " + config.address() + ": " + failure.getMessage(), failure);
    }
    PostgresServer server = new PostgresServer(config, services, listener);
    server.monitor.start();
    FatalErrors.buildEssentialThread("pgwire-accept").start(server::acceptConnections);
    return server;
  }

  public int getSessionCount() {
    return sessions.size();
  }

  /** Stops accepting, and gives running statements and transactions a limited time to finish. */
  @Override
  public void close() throws IOException {
    isClosing = true;
    listener.close();
    Uninterruptibles.joinUninterruptibly(monitor, DRAIN_TIMEOUT);
    connections.forEach(PostgresConnection::closeSocket);
  }

  boolean isClosing() {
    return isClosing;
  }

  @Nullable SSLContext getTlsContext() {
    return config.tlsContext();
  }

  synchronized void registerSession(Session session) {
    if (sessions.size() >= config.maxSessions()) {
      throw createTooManyConnectionsError();
    }
    sessions.add(session);
  }

  void unregisterSession(Session session) {
    sessions.remove(session);
  }

  private void acceptConnections() {
    while (!isClosing) {
      try {
        startConnection(listener.accept());
      } catch (IOException | OutOfMemoryError failure) {
        FatalErrors.exitIfFatal(failure);
        if (!isClosing) {
          // The process has run out of file descriptors or threads until some connection ends.
          LOGGER.warn("Cannot accept a connection", failure);
          Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
        }
      }
    }
  }

  private void startConnection(Socket socket) throws IOException {
    PostgresConnection connection = new PostgresConnection(this, services, socket);
    if (connections.size() - MAX_EXTRA_SOCKETS >= config.maxSessions()) {
      connection.reportFatalError(createTooManyConnectionsError());
      connection.closeSocket();
      return;
    }
    connections.add(connection);
    try {
      Thread.ofPlatform()
          .daemon()
          .stackSize(BrokerServices.SESSION_STACK_BYTES)
          .name("pgwire-session")
          .start(() -> runConnection(connection));
    } catch (OutOfMemoryError failure) {
      connections.remove(connection);
      connection.closeSocket();
      throw failure;
    }
  }

  private void runConnection(PostgresConnection connection) {
    try {
      connection.run();
    } finally {
      connections.remove(connection);
    }
  }

  private void monitorConnections() {
    while (!isClosing || !connections.isEmpty()) {
      for (PostgresConnection connection : connections) {
        connection.checkState(config);
      }
      Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
    }
  }

  private SqlException createTooManyConnectionsError() {
    return SqlException.of(
        SqlState.TOO_MANY_CONNECTIONS,
        "too many connections: this broker allows %d",
        config.maxSessions());
  }
}
