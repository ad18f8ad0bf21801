package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
