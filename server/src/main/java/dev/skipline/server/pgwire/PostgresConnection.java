package dev.skipline.server.pgwire;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.broker.session.Session;
import dev.skipline.broker.transaction.TransactionStatus;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.server.session.Authenticator;
import dev.skipline.server.session.BrokerServices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One PostgreSQL connection from accept to close. {@link #run} occupies a thread throughout. */
final class PostgresConnection implements Runnable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PostgresConnection.class);
  private static final int PROTOCOL_3_0 = 3 << 16;
  private static final int CANCEL_REQUEST = 80_877_102;
  private static final int SSL_REQUEST = 80_877_103;
  private static final int GSS_ENCRYPTION_REQUEST = 80_877_104;
  private static final String DATABASE_NAME = "skipline";
  private static final long DISCONNECT_PROBE_DELAY_NANOS = Duration.ofMillis(250).toNanos();
  private static final Duration RESET_DELAY = Duration.ofMillis(50);
  private static final long TERMINATION_DELAY_NANOS = Duration.ofMillis(400).toNanos();

  private enum Phase {
    LOGIN,
    IDLE,
    IDLE_IN_TRANSACTION,
    ACTIVE
  }

  private final PostgresServer server;
  private final BrokerServices services;
  private final Socket socket;
  private final StallTracker stalls = new StallTracker();
  private volatile ClientInput input;
  private volatile Phase phase = Phase.LOGIN;
  private volatile long phaseStartNanos = System.nanoTime();
  private volatile @Nullable Session session;
  private MessageReader reader;
  private volatile MessageWriter writer;
  private boolean isEncrypted;
  private volatile @Nullable SqlException terminationReason;
  private volatile long terminationNanos;

  PostgresConnection(PostgresServer server, BrokerServices services, Socket socket)
      throws IOException {
    this.server = server;
    this.services = services;
    this.socket = socket;
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    attachStreams(socket);
  }

  @Override
  public void run() {
    try {
      Map<String, String> parameters = readStartupParameters();
      if (parameters != null) {
        serveSession(authenticateUser(parameters), parameters);
      }
    } catch (ProtocolException violation) {
      reportFatalError(
          new SqlException(SqlState.PROTOCOL_VIOLATION, requireNonNull(violation.getMessage())));
    } catch (IOException disconnect) {
      if (server.isClosing()) {
        reportFatalError(createShutdownError());
      } else if (terminationReason != null) {
        reportFatalError(terminationReason);
      }
    } catch (RuntimeException failure) {
      reportFatalError(failure);
    } finally {
      closeSocket();
    }
  }

  /** Enforces timeouts, detects a disconnect and ends an idle session at shutdown. */
  void checkState(PostgresServer.Config config) {
    Phase currentPhase = phase;
    long elapsedNanos = System.nanoTime() - phaseStartNanos;
    if (currentPhase == Phase.LOGIN && elapsedNanos > config.loginTimeout().toNanos()) {
      closeSocket();
    } else if (terminationReason != null) {
      // The thread has had time to send the reason, unless it is blocked in a write.
      if (System.nanoTime() - terminationNanos > TERMINATION_DELAY_NANOS) {
        closeSocket();
      }
    } else if (stalls.isStalled(config.stallTimeout())) {
      LOGGER.warn("Closing the stalled connection of {}", socket.getRemoteSocketAddress());
      terminateSession(
          new SqlException(
              SqlState.IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
              "terminating connection because the client left a statement unfinished for longer than --stall-timeout"));
    } else if (currentPhase == Phase.ACTIVE && elapsedNanos > DISCONNECT_PROBE_DELAY_NANOS) {
      Thread.startVirtualThread(this::cancelIfDisconnected);
    } else if (server.isClosing() && (currentPhase == Phase.IDLE || currentPhase == Phase.LOGIN)) {
      interruptConnection();
    }
  }

  private void terminateSession(SqlException reason) {
    Session current = session;
    if (current != null) {
      current.getControl().terminateSession(reason);
    } else {
      terminateConnection(reason);
    }
  }

  private void terminateConnection(SqlException reason) {
    terminationNanos = System.nanoTime();
    terminationReason = reason;
    interruptConnection();
  }

  /** The first call wakes a blocked read, so that the client gets a reason. The second closes. */
  private void interruptConnection() {
    try {
      socket.shutdownInput();
    } catch (IOException alreadyShutDown) {
      closeSocket();
    }
  }

  void reportFatalError(RuntimeException failure) {
    SqlException error = services.metrics().recordFailure(failure);
    try {
      writer.writeError("FATAL", error);
    } catch (IOException disconnect) {
      LOGGER.debug("Cannot report an error to a disconnected client", disconnect);
    }
  }

  void closeSocket() {
    try {
      socket.close();
    } catch (IOException failure) {
      LOGGER.warn("Cannot close a client socket", failure);
    }
  }

  private void cancelIfDisconnected() {
    Session current = session;
    if (current == null) {
      return;
    }
    switch (input.probeConnection()) {
      case CONNECTED -> {}
      case DISCONNECTED -> current.cancelStatement();
      case UNKNOWN -> {
        try {
          // A closed socket answers the first probe with a reset, which fails the second.
          writer.sendProbe();
          Uninterruptibles.sleepUninterruptibly(RESET_DELAY);
          writer.sendProbe();
        } catch (IOException reset) {
          // Closing first keeps the pipelined statements from starting.
          closeSocket();
          current.cancelStatement();
        }
      }
    }
  }

  /** Negotiates encryption and reads the startup message. Returns null after a cancel request. */
  private @Nullable Map<String, String> readStartupParameters() throws IOException {
    while (true) {
      MessageBody body = reader.readStartupMessage();
      int code = body.readInt();
      SSLContext tlsContext = server.getTlsContext();
      if (code == CANCEL_REQUEST) {
        services.sessions().cancelStatement(body.readInt(), body.readInt());
        return null;
      } else if (isEncrypted || (code != SSL_REQUEST && code != GSS_ENCRYPTION_REQUEST)) {
        return parseStartupMessage(code, body);
      } else if (code == SSL_REQUEST && tlsContext != null) {
        socket.getOutputStream().write('S');
        attachStreams(tlsContext.getSocketFactory().createSocket(socket, null, true));
        isEncrypted = true;
      } else {
        socket.getOutputStream().write('N');
      }
    }
  }

  /** Discards buffered input, so that no byte received in plain text counts as encrypted. */
  private void attachStreams(Socket transport) throws IOException {
    input = new ClientInput(transport);
    reader = new MessageReader(stalls.trackInput(input));
    writer = new MessageWriter(stalls.trackOutput(transport.getOutputStream()));
  }

  private Map<String, String> parseStartupMessage(int version, MessageBody body)
      throws IOException {
    if (version >>> 16 != PROTOCOL_3_0 >>> 16) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "unsupported frontend protocol %d.%d: server supports 3.0",
          version >>> 16,
          version & 0xffff);
    }
    Map<String, String> parameters = new LinkedHashMap<>();
    List<String> protocolOptions = new ArrayList<>();
    for (String name = body.readString(); !name.isEmpty(); name = body.readString()) {
      String value = body.readString();
      if (name.startsWith("_pq_.")) {
        protocolOptions.add(name);
      } else {
        parameters.put(name, value);
      }
    }
    body.checkEnd();
    if (version != PROTOCOL_3_0 || !protocolOptions.isEmpty()) {
      writer.writeNegotiateProtocolVersion(PROTOCOL_3_0, protocolOptions);
    }
    return parameters;
  }

  private User authenticateUser(Map<String, String> parameters) throws IOException {
    if (server.getTlsContext() != null && !isEncrypted) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "this broker requires TLS");
    }
    String userName = parameters.getOrDefault("user", "");
    if (userName.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_AUTHORIZATION_SPECIFICATION, "no user name in the startup message");
    }
    Authenticator.Account account = services.authenticator().readAccount(userName);
    ScramExchange.authenticate(
        reader,
        writer,
        account.verifier(),
        proofCheck ->
            services
                .authenticator()
                .checkCredentials(socket.getInetAddress(), userName, proofCheck));
    // Clients that are given no database name send the user name instead.
    String database = parameters.getOrDefault("database", "");
    if (!database.isEmpty() && !database.equals(DATABASE_NAME) && !database.equals(userName)) {
      throw SqlException.of(
          SqlState.INVALID_CATALOG_NAME,
          "database \"%s\" does not exist; the only database is \"%s\"",
          database,
          DATABASE_NAME);
    }
    return requireNonNull(account.user());
  }

  private void serveSession(User user, Map<String, String> parameters) throws IOException {
    try (Session opened = services.sessions().openSession(user, parameters);
        QueryProtocol protocol =
            new QueryProtocol(opened, reader, writer, services.metrics(), stalls)) {
      server.registerSession(opened);
      opened.setClientAddress((InetSocketAddress) socket.getRemoteSocketAddress());
      try {
        session = opened;
        opened.getControl().addTerminationListener(this::terminateConnection);
        writer.writeParameterStatus("session_authorization", user.name());
        writer.writeParameterStatus(
            "is_superuser", user.hasPrivilege(User.Privilege.ADMIN) ? "on" : "off");
        writer.writeBackendKeyData(opened.getProcessId(), opened.getSecretKey());
        serveRequests(opened, protocol);
      } finally {
        server.unregisterSession(opened);
      }
    }
  }

  private void serveRequests(Session opened, QueryProtocol protocol) throws IOException {
    KeepAliveTuner keepAlive = new KeepAliveTuner(socket);
    while (true) {
      protocol.sendReadyForQuery();
      keepAlive.setShortTimeout(opened.hasUncommittedChange());
      boolean isIdle = opened.getTransactionStatus() == TransactionStatus.IDLE;
      phase = isIdle ? Phase.IDLE : Phase.IDLE_IN_TRANSACTION;
      int type = reader.readHeader();
      phaseStartNanos = System.nanoTime();
      phase = Phase.ACTIVE;
      if (isIdle && server.isClosing()) {
        throw createShutdownError();
      }
      while (type != 'X' && !protocol.handleMessage(type)) {
        type = reader.readHeader();
      }
      if (type == 'X') {
        return;
      }
    }
  }

  private static SqlException createShutdownError() {
    return new SqlException(
        SqlState.ADMIN_SHUTDOWN, "terminating connection because the broker is shutting down");
  }
}
