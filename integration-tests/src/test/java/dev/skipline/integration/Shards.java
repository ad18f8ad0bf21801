package dev.skipline.integration;

import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;

/** The statements that end the transaction of a shard. */
public final class Shards {
  /** Counts the sessions that wait for other shards. */
  public static final String COUNT_WAITING_SQL =
      "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'COPY%(AWAIT_SHARDS)%'";

  private Shards() {}

  public static void awaitShards(Connection connection, String table) throws SQLException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + table + " FROM STDIN (AWAIT_SHARDS)")
        .endCopy();
  }

  public static void commitShard(Connection connection, String table) throws SQLException {
    awaitShards(connection, table);
    TestCluster.executeSql(connection, "COMMIT");
  }
}
