package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

/** The limit on the temporary tables of a session. */
class TemporaryQuotaTest {
  /** About 700 KiB when stored. */
  private static final String ROWS =
      "SELECT floor(random() * 1e18)::bigint AS n FROM generate_series(1, 90000)";

  @Test
  void quotaIsPerSessionAndFreedByDropAndDiscard() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1, "-Dskipline.maxTemporaryBytes=1048576");
        Connection session = cluster.connect()) {
      TestCluster.executeSql(session, "CREATE TEMP TABLE a AS " + ROWS);
      SqlTestBase.assertFails(
          session, "53400", "CREATE TEMP TABLE b AS " + ROWS, "INSERT INTO a " + ROWS);
      assertThat(TestCluster.queryRows(session, "SELECT count(*) FROM a")).containsExactly("90000");
      cluster.executeSql("CREATE TEMP TABLE a AS " + ROWS);

      TestCluster.executeSql(session, "DROP TABLE a");
      TestCluster.executeSql(session, "CREATE TEMP TABLE b AS " + ROWS);
      TestCluster.executeSql(session, "DISCARD ALL");
      SqlTestBase.assertFails(session, "42P01", "TABLE b");
      TestCluster.executeSql(session, "CREATE TEMP TABLE b AS " + ROWS);
    }
  }
}
