package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.vector.Batch;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

/** The rows of {@code system.queries} that a broker sends to the brokers of each release. */
class PeerListingTest extends SessionFixture {
  /** A broker of protocol version 4 fails a statement if a peer sends more columns. */
  private static final int VERSION_4_COLUMN_COUNT = 42;

  public record Version4Caller(String name, long id, boolean isAdministrator) {}

  @Test
  void version4BrokerGetsOnlyItsOwnColumns() throws Exception {
    Batch rows =
        listQueries(RecordCodec.encode(Version4Caller.class, new Version4Caller("admin", 0, true)));

    assertThat(rows.rowCount()).isPositive();
    assertThat(rows.columns()).hasSize(VERSION_4_COLUMN_COUNT);
  }

  @Test
  void currentBrokerGetsAllColumns() throws Exception {
    var caller = ClusterSessions.Caller.of(InMemoryDatabase.ADMIN);
    Batch rows = listQueries(RecordCodec.encode(ClusterSessions.Caller.class, caller));

    assertThat(
            runSql("SELECT count(*) FROM pg_attribute WHERE attrelid = 'system.queries'::regclass"))
        .containsExactly(Integer.toString(rows.columns().size()));
  }

  private Batch listQueries(ByteBuffer request) throws Exception {
    return ((ClusterSessions.Rows) peerCalls.get("session.list.queries").handleRequest(request))
        .batch();
  }
}
