package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayInputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Code that runs for the first time while no file can be opened neither ends a node nor stays
 * broken.
 */
class DescriptorExhaustionTest {
  private static final String COPY_SQL = "COPY t FROM STDIN (FORMAT csv, DETECT true)";
  private static final List<String> QUERIES =
      List.of(
          "SELECT max(to_char(at AT TIME ZONE 'Asia/Kathmandu', 'Day Month YYYY')) FROM t",
          "SELECT count(DISTINCT md5(v::text)) FROM t WHERE upper(v::text || 'é') ~* '^1.*'",
          "SELECT v % 3, stddev(v::numeric / 7), sum(exp(v)) FROM t GROUP BY 1 ORDER BY 1",
          "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY v) FROM t WHERE random() < 2",
          "SELECT rank() OVER (ORDER BY a.v) FROM t a JOIN t b ON a.v = b.v + 1",
          "SELECT count(*) FROM pg_class",
          "SELECT * FROM system.nodes",
          "EXPLAIN ANALYZE SELECT sum(v % 5) FROM t");

  @Test
  void nodesSurviveFirstUsesWithoutFileDescriptors() throws Exception {
    try (TestCluster cluster = TestCluster.start(3, 1);
        Connection connection = cluster.connect();
        Connection copyConnection = cluster.connect()) {
      StorageFaults faults = new StorageFaults(cluster);
      TestCluster.executeSql(connection, "SET skipline.cache = off");
      TestCluster.executeSql(connection, "CREATE TABLE t (v bigint, at timestamptz)");
      TestCluster.copyCsv(
          connection, "t", StorageFaults.generateCsv(10, row -> row + ",2026-01-01"));
      // Opens the broker's connections to the storage nodes.
      for (int attempt = 0; attempt < 30; attempt++) {
        TestCluster.queryRows(connection, "SELECT sum(v % 2) FROM t");
      }
      CopyIn copy = copyConnection.unwrap(PGConnection.class).getCopyAPI().copyIn(COPY_SQL);
      byte[] input = Zstd.compress("1,2026-01-01\n".getBytes(UTF_8));

      try (var _ = faults.exhaustDescriptors("broker-1");
          var _ = faults.exhaustDescriptors("storage-1");
          var _ = faults.exhaustDescriptors("storage-2");
          var _ = faults.exhaustDescriptors("storage-3")) {
        for (String sql : QUERIES) {
          tryStatement(() -> TestCluster.queryRows(connection, sql));
        }
        // The truncated input fails before the load needs a connection.
        copy.writeToCopy(input, 0, input.length - 1);
        assertThatThrownBy(copy::endCopy).isInstanceOf(SQLException.class);
      }

      cluster.waitUntilResult(
          "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
      for (String sql : QUERIES) {
        StorageFaults.waitUntil(
            "the query succeeds", () -> tryStatement(() -> TestCluster.queryRows(connection, sql)));
      }
      assertThat(
              connection
                  .unwrap(PGConnection.class)
                  .getCopyAPI()
                  .copyIn(COPY_SQL, new ByteArrayInputStream(input)))
          .isOne();
    }
  }

  /** Returns false if {@code statement} fails for lack of a resource or a replica. */
  private static boolean tryStatement(Callable<?> statement) throws Exception {
    try {
      statement.call();
      return true;
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).as(failure.toString()).matches("(53|58)...");
      return false;
    }
  }
}
