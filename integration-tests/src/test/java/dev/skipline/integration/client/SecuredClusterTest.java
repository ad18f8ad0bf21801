package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.local.LocalNode;
import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** A cluster with TLS, a low connection limit and, on two of its brokers, short timeouts. */
class SecuredClusterTest {
  private static final int MAX_CONNECTIONS = 10;

  @TempDir private static Path directory;
  private static Path certificateFile;

  /** Exceeds the pauses of a client on a busy machine, whose first COPY must not time out. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    certificateFile = directory.resolve("certificate.pem");
    List<String> options = new ArrayList<>(SharedCluster.createTlsOptions(certificateFile));
    Collections.addAll(
        options,
        "broker:--max-connections=" + MAX_CONNECTIONS,
        "broker-2:--login-timeout=1",
        "broker-3:--stall-timeout=" + STALL_TIMEOUT.toSeconds());
    cluster = TestCluster.start(3, 3, List.of(), options);
    SharedCluster.createNumbersTable(cluster);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void servesPostgresClientsOnlyOverTls() throws Exception {
    String url = cluster.getUrl() + "?sslmode=verify-full&sslrootcert=" + certificateFile;
    assertThat(
            CommandResult.run("psql", "-XAt", url, "-c", "SELECT count(*) FROM numbers")
                .assertSuccess())
        .isEqualTo("200000\n");
    try (Connection connection = ConnectionUrl.parse(url).connect();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(2);
      JdbcTest.assertSqlState("57014", () -> statement.execute(SharedCluster.SLOW_QUERY));
      assertThat(TestCluster.queryRows(connection, "SELECT * FROM numbers"))
          .hasSize(SharedCluster.ROW_COUNT);
    }
    JdbcTest.assertSqlState(
        "28000", () -> cluster.connect("broker-1", Map.of("sslmode", "disable")));
  }

  @Test
  void servesHttpClientsOnlyOverTls() throws Exception {
    JdkSslContext trust =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificateFile.toFile())
                .build();
    String location =
        "://127.0.0.1:"
            + cluster.getLocalCluster().getNode("broker-1").httpPort()
            + "/health/ready";
    try (HttpClient client = HttpClient.newBuilder().sslContext(trust.context()).build()) {
      assertThat(fetchStatus(client, "https" + location)).isEqualTo(200);
      assertThatThrownBy(() -> fetchStatus(client, "http" + location))
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void refusesSessionsBeyondTheLimit() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try {
      for (int index = 0; index < MAX_CONNECTIONS; index++) {
        connections.add(awaitConnection());
      }
      JdbcTest.assertSqlState("53300", cluster::connect);
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
    awaitConnection().close();
  }

  @Test
  void closesConnectionsThatDoNotLogIn() throws Exception {
    LocalNode broker = cluster.getLocalCluster().getNode("broker-2");
    try (WireClient sqlClient = new WireClient(broker.sqlPort());
        WireClient httpClient = new WireClient(broker.httpPort())) {
      sqlClient.sendBytes(100, WireClient.PROTOCOL_3_0);
      // The first byte of a TLS handshake record.
      httpClient.sendBytes((char) 22);
      assertThat(sqlClient.readResponse()).isEqualTo(WireClient.CLOSED);
      assertThat(httpClient.readResponse()).endsWith(WireClient.CLOSED);
    }
  }

  @Test
  void closesOnlyConnectionsThatStallAStatement() throws Exception {
    try (Connection idle = cluster.connect("broker-3");
        Connection fetching = cluster.connect("broker-3");
        Connection loading = cluster.connect("broker-3");
        Connection exporting = cluster.connect("broker-3");
        Connection uncommitted = cluster.connect("broker-3");
        Statement statement = fetching.createStatement()) {
      uncommitted.setAutoCommit(false);
      TestCluster.copyCsv(uncommitted, "numbers", "1,1,uncommitted\n");
      idle.setAutoCommit(false);
      TestCluster.executeSql(idle, "SELECT count(*) FROM numbers");
      fetching.setAutoCommit(false);
      statement.setFetchSize(1);
      assertThat(statement.executeQuery("SELECT * FROM numbers").next()).isTrue();
      long startNanos = System.nanoTime();
      CopyIn copyIn =
          loading.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY numbers FROM STDIN");
      CopyOut copyOut =
          exporting
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT a.* FROM numbers a JOIN numbers b ON a.bucket = b.bucket) TO STDOUT");
      try (Connection observer = cluster.connect("broker-3")) {
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() ->
                TestCluster.queryRows(
                        observer,
                        "SELECT 1 FROM system.queries WHERE state = 'running' AND pid <> pg_backend_pid()")
                    .isEmpty());
      }
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThanOrEqualTo(STALL_TIMEOUT);
      JdbcTest.assertSqlState("25P03", uncommitted::commit);
      assertThat(fetching.isValid(60)).isFalse();
      assertThatThrownBy(copyIn::endCopy).isInstanceOf(SQLException.class);
      assertThatThrownBy(
              () -> {
                while (copyOut.readFromCopy() != null) {}
              })
          .isInstanceOf(SQLException.class);
      // Closing these would write to their broken sockets.
      loading.abort(Runnable::run);
      exporting.abort(Runnable::run);
      fetching.abort(Runnable::run);
      assertThat(idle.isValid(60)).isTrue();
    }
  }

  @Test
  void closesIdleTransactionsThatHaveChanges() throws Exception {
    cluster.executeSql("CREATE TABLE drafts AS SELECT generate_series(1, 5) AS id");
    try (Connection inserting = cluster.connect("broker-3");
        Connection deleting = cluster.connect("broker-3");
        Connection defining = cluster.connect("broker-3");
        Connection reverted = cluster.connect("broker-3");
        Connection observer = cluster.connect("broker-3")) {
      TestCluster.executeSql(
          reverted, "BEGIN; SAVEPOINT empty; INSERT INTO drafts VALUES (7); ROLLBACK TO empty");
      TestCluster.executeSql(inserting, "BEGIN; INSERT INTO drafts VALUES (6)");
      TestCluster.executeSql(deleting, "BEGIN; DELETE FROM drafts WHERE id = 1");
      TestCluster.executeSql(defining, "BEGIN; CREATE TABLE draft_copy AS SELECT 1 AS id");
      for (Connection stalled : List.of(inserting, deleting, defining)) {
        String query =
            "SELECT 1 FROM pg_stat_activity WHERE pid = "
                + stalled.unwrap(PGConnection.class).getBackendPID();
        await()
            .atMost(Duration.ofMinutes(1))
            .until(() -> TestCluster.queryRows(observer, query).isEmpty());
        assertThat(stalled.isValid(60)).isFalse();
      }
      assertThat(TestCluster.queryRows(reverted, "SELECT sum(id) FROM drafts"))
          .containsExactly("15");
    }
  }

  /** The broker frees a session's slot shortly after its client has closed it. */
  private static Connection awaitConnection() {
    return await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(cluster::connect, Objects::nonNull);
  }

  private static int fetchStatus(HttpClient client, String url)
      throws IOException, InterruptedException {
    return client
        .send(
            HttpRequest.newBuilder(URI.create(url)).build(), HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
