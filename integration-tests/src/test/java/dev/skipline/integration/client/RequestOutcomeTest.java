package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each request gets its own response, and the history records what the client saw. */
@Timeout(120)
class RequestOutcomeTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = SharedCluster.getCluster();
  }

  @Test
  void refusedExtendedCopyGetsOneReadyForQuery() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.sendParse("", "COPY numbers FROM STDIN (FORMAT cvs)");
      client.sendBind("", "");
      client.sendMessage('E', "", 0);
      client.sendMessage('S');
      assertThat(List.of(client.readMessage(), client.readMessage(), client.readMessage()))
          .containsExactly("1", "2", "G");
      client.sendMessage('c');
      assertThat(client.synchronize()).matches("E:\\w+ Z:I");
      assertThat(client.runQuery("SELECT 7")).isEqualTo("T D:7 C:SELECT 1 Z:I");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "date '2027-01-05' = $1 AND timestamp '2027-01-05 06:00' >= $1",
        "$1 BETWEEN date '2027-01-05' AND timestamp '2027-01-05 06:00'"
      })
  void repeatedParameterHasOneType(String condition) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      byte[] value = "2027-01-05 18:00".getBytes(UTF_8);
      client.sendParse("", "SELECT " + condition);
      client.sendMessage('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0);
      client.sendMessage('E', "", 0);
      assertThat(client.synchronize()).isEqualTo("1 2 D:t C:SELECT 1 Z:I");
    }
  }

  @Test
  void disconnectDuringResultIsRecordedAsFailure() throws Exception {
    String sql = "SELECT n AS abandoned FROM generate_series(1, 100000000) n";
    try (WireClient client = WireClient.logIn(cluster)) {
      client.sendMessage('Q', sql);
      assertThat(client.readMessage()).isEqualTo("T");
    }
    cluster.waitUntilResult(
        "SELECT state FROM system.queries WHERE query = '" + sql + "'", "failed");
  }
}
