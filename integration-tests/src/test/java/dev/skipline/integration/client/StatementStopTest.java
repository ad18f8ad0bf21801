package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Timeouts during parsing, and disconnects behind pipelined messages. */
class StatementStopTest {
  private static final String PIPELINED_SQL = "SELECT 2 -- " + "x".repeat(20_000);

  private TestCluster cluster;

  @BeforeEach
  void findCluster() throws Exception {
    cluster = SharedCluster.getCluster();
  }

  @Test
  void timeoutStopsParsing() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      assertThat(client.runQuery("SET statement_timeout = 1")).isEqualTo("C:SET Z:I");
      // The lexer rescans the rest of a run of signs for each token. Only the end is invalid.
      client.sendParse("", "SELECT 1" + ("+-".repeat(120) + "1,1").repeat(2000) + " '");
      assertThat(client.synchronize()).isEqualTo("E:57014 Z:I");
    }
  }

  @Test
  void disconnectBehindPipelinedMessagesStopsTheStatement() throws Exception {
    String runningCountSql;
    try (WireClient client = WireClient.logIn(cluster)) {
      runningCountSql =
          "SELECT count(*) FROM system.queries WHERE state = 'running' AND pid = "
              + ByteBuffer.wrap(client.getCancelKey()).getInt();
      client.sendMessage('Q', "SELECT pg_sleep(3600)");
      client.sendMessage('Q', "SELECT pg_sleep(3600)");
      client.sendMessage('Q', PIPELINED_SQL);
      cluster.waitUntilResult(runningCountSql, "1");
    }
    cluster.waitUntilResult(runningCountSql, "0");
  }

  @Test
  void probesLeavePipelinedMessagesIntact() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.sendMessage('Q', "SELECT 1 FROM (SELECT pg_sleep(1) AS s) t WHERE s IS NOT NULL");
      client.sendMessage('Q', PIPELINED_SQL);
      assertThat(client.readResponse().replace("S ", "")).isEqualTo("T D:1 C:SELECT 1 Z:I");
      assertThat(client.readResponse().replace("S ", "")).isEqualTo("T D:2 C:SELECT 1 Z:I");
    }
  }
}
