package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A large OFFSET sorts only the rows near it, and returns the rows of a full sort. */
class LargeOffsetTest {
  private static final int ROW_COUNT = 160_000;

  private static final List<String> ORDERS =
      List.of(
          "id %s",
          "ts %s, id",
          "day %s, id",
          "level %s, id",
          "wide %s, id",
          "amount %s, id",
          "ratio %s, id",
          "label %s, id",
          "code %s, ts DESC, id",
          "missing %s, level, id",
          "extreme %s, id");

  private final Random random = new Random(Long.getLong("differential.seed", 1));

  @Test
  void offsetsEqualAFullSortThroughDeletionsErasuresAndLostFiles() throws Exception {
    try (TestCluster cluster = TestCluster.startWithSingleMember(3, 1);
        Connection connection = cluster.connect()) {
      executeSql(
          connection,
          """
          CREATE TABLE samples (id int, ts timestamptz, day date, level smallint, wide bigint,
            amount numeric(12, 3), ratio real, label text, code char(3), missing int, extreme float8)
          WITH (time_column = 'ts', cluster_by = 'level')
          """);
      // The columns have ties, NULLs, long tails, stray times and the extremes of their types.
      executeSql(
          connection,
          """
          INSERT INTO samples SELECT i,
            CASE WHEN i %% 50 = 0 THEN NULL WHEN i %% 9973 = 1 THEN timestamptz '1950-01-01Z'
              ELSE timestamptz '2026-03-01Z' + i * 7919 %% 200000 * interval '1 second' END,
            date '2020-01-01' + (i * 31 %% 5000)::int,
            CASE WHEN i %% 3 > 0 THEN i * 13 %% 7 - 3 END,
            CASE i %% 1000 WHEN 0 THEN 9223372036854775807 WHEN 1 THEN -9223372036854775808
              ELSE i * 104729 %% 1000003 - 500000 END,
            CASE WHEN i %% 11 > 0 THEN 1000000.0 / (1 + i * 7 %% 99991) END,
            CASE i %% 5 WHEN 0 THEN '-0'::real WHEN 1 THEN 0 ELSE i * 17 %% 1009 / 7.0 - 70 END,
            CASE WHEN i %% 40 > 0 THEN (ARRAY['', 'é', '𝄞 '])[1 + i %% 3] || i * 7919 %% 30011 END,
            (ARRAY['a', 'a b', 'b'])[1 + i %% 3],
            NULL,
            CASE i %% 4000 WHEN 0 THEN 'NaN'::float8 WHEN 1 THEN '-Infinity' ELSE i %% 977 END
          FROM generate_series(1::bigint, %d) i
          """
              .formatted(ROW_COUNT));
      for (String order : ORDERS) {
        String plan = explainQuery(connection, createQuery(order.formatted("ASC"), "", 100_000));
        assertThat(plan.contains("100000")).as(plan).isEqualTo(order.startsWith("extreme"));
      }
      verifyOffsets(connection);
      for (int offset : List.of(ROW_COUNT - 3, ROW_COUNT, ROW_COUNT + 1, ROW_COUNT * 2 / 3 - 2)) {
        verifyQuery(connection, createQuery("level, id", "", offset));
      }
      verifyQuery(
          connection,
          "SELECT count(*), sum(id) FROM (SELECT id FROM samples ORDER BY label, id LIMIT 70000 OFFSET 30000) page");

      executeSql(connection, "DELETE FROM samples WHERE id % 17 = 3");
      verifyOffsets(connection);
      executeSql(connection, "DELETE FROM samples WHERE id % 19 = 5 WITH PURGE");
      verifyOffsets(connection);
      cluster.waitUntilResult("SELECT state FROM system.erasures", "complete");

      StorageFaults faults = new StorageFaults(cluster);
      faults.loadRows(
          "samples", "lost", StorageFaults.generateCsv(500, id -> -id + ",2026-04-01Z,,0,,,,,,,"));
      List<String> segmentIds =
          queryRows(connection, "SELECT segment_id FROM system.segments WHERE day = '2026-04-01'");
      for (String segmentId : segmentIds) {
        faults.deleteAllCopies(segmentId);
      }
      assertThatThrownBy(() -> queryRows(connection, createQuery("id", "", 100_000)))
          .isInstanceOf(SQLException.class);
      executeSql(connection, "ALTER TABLE samples DISCARD LOST FILES");
      verifyOffsets(connection);
    }
  }

  private void verifyOffsets(Connection connection) throws SQLException {
    List<String> directions = List.of("ASC", "DESC", "ASC NULLS FIRST", "DESC NULLS LAST");
    List<String> filters =
        List.of("", "", "WHERE level IS DISTINCT FROM 1", "WHERE ts >= '2026-03-01 05:17Z'");
    for (String order : ORDERS) {
      verifyQuery(
          connection,
          createQuery(
              order.formatted(directions.get(random.nextInt(directions.size()))),
              filters.get(random.nextInt(filters.size())),
              random.nextInt(66_000, ROW_COUNT * 7 / 8)));
    }
  }

  private static String createQuery(String order, String filter, int offset) {
    return "SELECT id, label || level FROM samples %s ORDER BY %s LIMIT 7 OFFSET %d"
        .formatted(filter, order, offset);
  }

  private static String explainQuery(Connection connection, String sql) throws SQLException {
    return queryRows(connection, "EXPLAIN ANALYZE " + sql).stream()
        .filter(line -> line.contains("Limit"))
        .findFirst()
        .orElseThrow();
  }

  private static void verifyQuery(Connection connection, String sql) throws SQLException {
    executeSql(connection, "SET skipline.pruning = off");
    List<String> expected = queryRows(connection, sql);
    executeSql(connection, "RESET ALL");
    assertThat(queryRows(connection, sql)).as(sql).isEqualTo(expected);
  }
}
