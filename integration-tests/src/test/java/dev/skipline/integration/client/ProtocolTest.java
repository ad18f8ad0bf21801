package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Checks message sequences; see {@link WireClient#readMessage} for their notation. */
class ProtocolTest {
  private static final int CANCEL_REQUEST = 80_877_102;

  private TestCluster cluster;
  private WireClient client;

  @BeforeEach
  void logIn() throws Exception {
    cluster = SharedCluster.getCluster();
    client = WireClient.logIn(cluster);
  }

  @AfterEach
  void disconnect() throws IOException {
    client.close();
  }

  @Test
  void runsSimpleQueriesUpToTheFirstError() throws IOException {
    assertThat(client.runQuery("")).isEqualTo("I Z:I");
    assertThat(client.runQuery("-- comment\n;")).isEqualTo("I Z:I");
    assertThat(client.runQuery("SELECT 1; SELECT 2"))
        .isEqualTo("T D:1 C:SELECT 1 T D:2 C:SELECT 1 Z:I");
    assertThat(client.runQuery("SELECT 1; SELECT missing; SELECT 3"))
        .isEqualTo("T D:1 C:SELECT 1 E:42703 Z:I");
    assertThat(client.runQuery("SELECT $1")).isEqualTo("E:42P02 Z:I");
  }

  @Test
  void reportsTransactionStatusAndChangedSettings() throws IOException {
    assertThat(client.runQuery("BEGIN")).isEqualTo("C:BEGIN Z:T");
    assertThat(client.runQuery("SELEC")).isEqualTo("E:42601 Z:E");
    assertThat(client.runQuery("SELECT 1")).isEqualTo("E:25P02 Z:E");
    assertThat(client.runQuery("COMMIT")).isEqualTo("C:ROLLBACK Z:I");
    assertThat(client.runQuery("ROLLBACK TO missing")).isEqualTo("E:25P01 Z:I");
    assertThat(client.runQuery("SET TIME ZONE 'Asia/Tokyo'")).isEqualTo("C:SET S Z:I");
  }

  @Test
  void discardsMessagesUntilSyncAfterAnError() throws IOException {
    client.sendBind("", "missing");
    client.sendMessage('E', "", 0);
    client.sendParse("skipped", "SELECT 1");
    assertThat(client.synchronize()).isEqualTo("E:26000 Z:I");
    client.sendParse("skipped", "SELECT 1");
    client.sendParse("skipped", "SELECT 1");
    assertThat(client.synchronize()).isEqualTo("1 E:42P05 Z:I");
    assertThat(client.runQuery("DEALLOCATE skipped")).isEqualTo("C:DEALLOCATE Z:I");
    assertThat(client.runQuery("DEALLOCATE skipped")).isEqualTo("E:26000 Z:I");
  }

  @Test
  void keepsTheUnnamedStatementAfterDeallocateAll() throws IOException {
    client.sendParse("", "DEALLOCATE ALL");
    client.sendBind("", "");
    client.sendMessage('E', "", 0);
    client.sendMessage('D', 'S', "");
    client.sendMessage('E', "", 0);
    assertThat(client.synchronize()).isEqualTo("1 2 C:DEALLOCATE ALL t n E:55000 Z:I");
  }

  @Test
  void suspendsPortalsUntilTheTransactionEnds() throws IOException {
    client.runQuery("BEGIN");
    client.sendParse("statement", "SELECT id FROM numbers WHERE id < 3 ORDER BY id");
    client.sendBind("first", "statement");
    client.sendBind("second", "statement");
    client.sendMessage('E', "first", 2);
    client.sendMessage('E', "second", 1);
    assertThat(client.synchronize()).isEqualTo("1 2 2 D:0 D:1 s D:0 s Z:T");
    client.sendMessage('E', "first", 2);
    client.sendMessage('E', "first", 2);
    assertThat(client.synchronize()).isEqualTo("D:2 C:SELECT 1 C:SELECT 0 Z:T");
    client.runQuery("COMMIT");
    client.sendMessage('E', "second", 1);
    assertThat(client.synchronize()).isEqualTo("E:34000 Z:I");
  }

  @Test
  void endsPortalsWithTheirTransactionOrSavepoint() throws IOException {
    client.runQuery("BEGIN");
    openPortal("committed");
    client.runQuery("COMMIT; BEGIN; SAVEPOINT released");
    openPortal("outer");
    client.runQuery("RELEASE released; SAVEPOINT kept");
    openPortal("inner");
    assertThat(fetchRow("committed")).isEqualTo("E:34000 Z:E");
    assertThat(fetchRow("outer")).isEqualTo("E:25P02 Z:E");
    client.runQuery("ROLLBACK TO kept");
    assertThat(fetchRow("outer")).isEqualTo("D:1 s Z:T");
    assertThat(fetchRow("inner")).isEqualTo("E:34000 Z:E");
  }

  @Test
  void doesNotResumeAFailedPortal() throws IOException {
    client.runQuery("BEGIN");
    client.sendParse("", "SELECT 1 / id FROM numbers WHERE id < 3");
    client.sendBind("failing", "");
    client.synchronize();
    client.runQuery("SAVEPOINT kept");
    assertThat(fetchRow("failing")).isEqualTo("E:22012 Z:E");
    client.runQuery("ROLLBACK TO kept");
    assertThat(fetchRow("failing")).isEqualTo("E:34000 Z:E");
  }

  @Test
  void doesNotRunAPortalThatWasBoundBeforeAnError() throws IOException {
    client.runQuery("BEGIN");
    client.sendParse("", "ROLLBACK");
    client.sendBind("rollback", "");
    client.synchronize();
    client.runQuery("SELECT missing");
    assertThat(fetchRow("rollback")).isEqualTo("E:55000 Z:E");
  }

  @Test
  void refusesParseAndBindInAFailedTransaction() throws IOException {
    client.sendParse("statement", "SELECT 1");
    client.synchronize();
    client.runQuery("BEGIN; SELECT missing");
    client.sendParse("", "SELECT 1");
    assertThat(client.synchronize()).isEqualTo("E:25P02 Z:E");
    client.sendBind("", "statement");
    assertThat(client.synchronize()).isEqualTo("E:25P02 Z:E");
  }

  @Test
  void cancelRequestLeavesSuspendedPortalsUsable() throws IOException {
    client.runQuery("BEGIN");
    openPortal("suspended");
    sendCancelRequest(client.getCancelKey());
    client.sendMessage('E', "suspended", 0);
    assertThat(client.synchronize()).isEqualTo("D:1 D:2 D:3 C:SELECT 3 Z:T");
  }

  @Test
  void answersDescribeBeforeAFailingExecute() throws IOException {
    client.sendParse("", "SELECT 1");
    client.sendBind("", "");
    client.sendMessage('D', 'P', "");
    assertThat(fetchRow("missing")).isEqualTo("1 2 T E:34000 Z:I");
  }

  @Test
  void reportsEveryParameterThatPostgresqlReports() throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET default_transaction_read_only = on");
      assertThat(connection.unwrap(PGConnection.class).getParameterStatuses())
          .hasSize(13)
          .containsEntry("default_transaction_read_only", "on")
          .containsEntry("in_hot_standby", "off")
          .containsEntry("is_superuser", "on")
          .containsEntry("session_authorization", "admin");
    }
  }

  /** Opens a portal over the numbers 0 to 3, the last from a second scan, and fetches the first. */
  private void openPortal(String name) throws IOException {
    client.sendParse(
        "",
        "(SELECT id FROM numbers WHERE id < 3 ORDER BY id) UNION ALL SELECT id FROM numbers WHERE id = 3");
    client.sendBind(name, "");
    assertThat(fetchRow(name)).isEqualTo("1 2 D:0 s Z:T");
  }

  private String fetchRow(String portal) throws IOException {
    client.sendMessage('E', portal, 1);
    return client.synchronize();
  }

  @Test
  void describingAPortalDoesNotRunIt() throws IOException {
    client.sendParse("", "CREATE TABLE only_described (id integer)");
    client.sendBind("", "");
    client.sendMessage('D', 'P', "");
    client.sendMessage('H');
    assertThat(List.of(client.readMessage(), client.readMessage(), client.readMessage()))
        .containsExactly("1", "2", "n");
    assertThat(client.synchronize()).isEqualTo("Z:I");
    assertThat(client.runQuery("SELECT * FROM only_described")).isEqualTo("E:42P01 Z:I");
  }

  @Test
  void infersTheTypeOfAnUndeclaredBinaryParameter() throws IOException {
    client.sendParse("", "SELECT label FROM numbers WHERE id = $1");
    client.sendMessage('B', "", "", (short) 1, (short) 1, (short) 1, 4, 77, (short) 0);
    client.sendMessage('E', "", 0);
    assertThat(client.synchronize()).isEqualTo("1 2 D:row 77 C:SELECT 1 Z:I");
  }

  @Test
  void endsAFailedStreamWithAnErrorAndNoCommandTag() throws IOException {
    assertThat(client.runQuery(SharedCluster.LATE_FAILURE_QUERY))
        .startsWith("T D:")
        .endsWith("E:22012 Z:I")
        .doesNotContain("C:SELECT");
    assertThat(client.runQuery("COPY (" + SharedCluster.LATE_FAILURE_QUERY + ") TO STDOUT"))
        .startsWith("H d d")
        .endsWith("d E:22012 Z:I");
  }

  @Test
  void loadsOnlyACopyThatEndsWithCopyDone() throws Exception {
    client.runQuery("CREATE TABLE copy_endings (id integer)");
    try (WireClient disconnecting = WireClient.logIn(cluster)) {
      beginCopy(disconnecting, "1\n");
      disconnecting.shutDownOutput();
      assertThat(disconnecting.readResponse()).isEqualTo(WireClient.CLOSED);
    }
    beginCopy(client, "2\n");
    client.sendMessage('f', "client error");
    assertThat(client.readResponse()).isEqualTo("E:57014 Z:I");

    beginCopy(client, "3\nnot a number\n");
    client.sendMessage('d', "4\n".getBytes(UTF_8));
    client.sendMessage('c');
    assertThat(client.readResponse()).isEqualTo("E:22P02 Z:I");

    beginCopy(client, "5");
    client.sendMessage('S');
    client.sendMessage('d', "6\n".getBytes(UTF_8));
    client.sendMessage('c');
    assertThat(client.readResponse()).isEqualTo("C:COPY 1 Z:I");
    assertThat(cluster.queryRows("SELECT id FROM copy_endings")).containsExactly("56");
  }

  @Test
  void cancelsOnlyWithTheSecretKey() throws Exception {
    String query = startSlowQuery("cancel key");
    byte[] wrongKey = client.getCancelKey();
    wrongKey[7] ^= 1;
    sendCancelRequest(wrongKey);
    assertThat(isRunning(query)).isTrue();
    sendCancelRequest(client.getCancelKey());
    assertThat(client.readResponse()).endsWith("E:57014 Z:I");
    sendCancelRequest(client.getCancelKey());
    assertThat(client.runQuery("SELECT 1")).isEqualTo("T D:1 C:SELECT 1 Z:I");
  }

  @Test
  void cancelsTheStatementOfADisconnectedClient() throws Exception {
    String query = startSlowQuery("disconnect");
    client.sendMessage('X');
    client.close();
    await().atMost(Duration.ofMinutes(1)).until(() -> !isRunning(query));
  }

  @Test
  void keepsMessagesThatArriveDuringALongStatement() throws Exception {
    startSlowQuery("pipelined");
    client.sendMessage('Q', "SELECT 2");
    // Long enough for the broker's disconnect probe to receive the second query.
    Thread.sleep(1000);
    sendCancelRequest(client.getCancelKey());
    assertThat(client.readResponse()).endsWith("E:57014 Z:I");
    assertThat(client.readResponse()).isEqualTo("T D:2 C:SELECT 1 Z:I");
  }

  @Test
  void refusesOversizedMessagesFromTheirHeader() throws IOException {
    client.sendBytes('Q', (16 << 20) + 5);
    assertThat(client.readResponse()).isEqualTo("E:08P01 closed");
    try (WireClient anonymous = WireClient.connect(cluster)) {
      anonymous.sendBytes(10_005);
      assertThat(anonymous.readResponse()).isEqualTo("E:08P01 closed");
    }
  }

  @Test
  void refusesAQueryBeforeAuthentication() throws IOException {
    try (WireClient anonymous = WireClient.connect(cluster)) {
      anonymous.sendStartup(WireClient.PROTOCOL_3_0 + 2, "user", "admin", "");
      assertThat(anonymous.runQuery("SELECT 1")).isEqualTo("v R E:08P01 closed");
    }
  }

  @Test
  void givesAnUnknownUserAStableSalt() throws IOException {
    assertThat(readSalt("nobody"))
        .isEqualTo(readSalt("nobody"))
        .isNotEqualTo(readSalt("somebody"))
        .hasSameSizeAs(readSalt("admin"));
  }

  private String readSalt(String userName) throws IOException {
    try (WireClient anonymous = WireClient.connect(cluster)) {
      anonymous.sendStartup(WireClient.PROTOCOL_3_0, "user", userName, "");
      anonymous.readAuthenticationData();
      anonymous.sendMessage('p', "SCRAM-SHA-256", 9, "n,,n=,r=x".getBytes(UTF_8));
      return anonymous.readAuthenticationData().replaceFirst(".*,s=", "");
    }
  }

  private static void beginCopy(WireClient sender, String data) throws IOException {
    sender.sendMessage('Q', "COPY copy_endings FROM STDIN WITH (FORMAT csv)");
    assertThat(sender.readMessage()).isEqualTo("G");
    sender.sendMessage('d', data.getBytes(UTF_8));
  }

  private String startSlowQuery(String marker) throws IOException {
    String query = SharedCluster.SLOW_QUERY + " WHERE a.label <> '" + marker + "'";
    client.sendMessage('Q', query);
    await().atMost(Duration.ofMinutes(1)).until(() -> isRunning(query));
    return query;
  }

  private boolean isRunning(String query) throws IOException, SQLException {
    return cluster
        .queryRows("SELECT query FROM system.queries WHERE state = 'running'")
        .contains(query);
  }

  private void sendCancelRequest(byte[] key) throws IOException {
    try (WireClient canceller = WireClient.connect(cluster)) {
      canceller.sendStartup(CANCEL_REQUEST, key);
      assertThat(canceller.readResponse()).isEqualTo(WireClient.CLOSED);
    }
  }
}
