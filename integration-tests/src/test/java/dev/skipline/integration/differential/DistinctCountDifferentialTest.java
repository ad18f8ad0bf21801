package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares distinct counts whose sets are so large that the storage nodes merge them. */
class DistinctCountDifferentialTest extends DifferentialTestBase {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(DISTINCT address), count(DISTINCT token), count(DISTINCT phone), avg(id) FROM visitors",
          """
          SELECT zone, count(DISTINCT address), count(DISTINCT key), count(DISTINCT device) FILTER (WHERE id % 4 > 0),
            percentile_disc(0.5) WITHIN GROUP (ORDER BY site), mode() WITHIN GROUP (ORDER BY site),
            min(token), var_pop(id), sum(DISTINCT site), bool_and(id > 9), count(*)
          FROM visitors GROUP BY 1 HAVING count(DISTINCT address) > 40000
          """,
          """
          SELECT site, count(DISTINCT address), count(DISTINCT token), count(DISTINCT device), sum(id)
          FROM visitors GROUP BY 1 ORDER BY sum(id) % 100, 1 LIMIT 2000
          """,
          """
          SELECT count(*), sum(n), max(n) FROM (
            SELECT id % 11 / 6, count(DISTINCT address) + count(DISTINCT phone) + min(id) n FROM visitors GROUP BY 1) g
          """);

  @Test
  void largeAndSkewedGroupsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "visitors",
          "id bigint, zone text, site integer, key bigint, phone text, token text, device text, address text",
          "cluster_by = 'id'");
      session.executeOnPostgres("SELECT setseed(" + new RandomSource(SEED, 0).drawDouble() + ")");
      for (int load = 0; load < 3; load++) {
        session.loadQueryResult("visitors", createRowsQuery(load));
      }
      session.executeOnBoth("DELETE FROM visitors WHERE key % 97 = 3");
      session.executeOnSkipline("DELETE FROM visitors WHERE id BETWEEN 500 AND 900 WITH PURGE");
      session.executeOnPostgres("DELETE FROM visitors WHERE id BETWEEN 500 AND 900");
      for (String sql : QUERIES) {
        session.compareRows(sql);
        assertMergedOnNodes(session, sql);
      }
      session.executeOnBoth("DROP TABLE visitors");
    }
  }

  /** The values of {@code address} take 200 bytes, so that few rows exceed a broker's limit. */
  private static String createRowsQuery(int load) {
    return """
    SELECT id, CASE WHEN id %% 7 > 0 THEN 'zone ' || id %% 7 / 3 END,
      CASE WHEN id %% 3 = 0 THEN 0 ELSE hashint8(id) %% 3000 END, key,
      '+49' || lpad((key * 7919)::text, 11, '0'),
      CASE WHEN id %% 5 > 0 THEN left(md5(key::text), 16) END,
      CASE WHEN key %% %d = 0 THEN upper(md5(key::text)::uuid::text) ELSE md5(key::text)::uuid::text END,
      CASE key %% 50 WHEN 0 THEN key::text WHEN 1 THEN left(md5(key::text), (key %% 33)::int)
        ELSE repeat('é', (90 + key %% 20)::int) || key END
    FROM (SELECT id, floor(random() * 900000)::bigint AS key FROM generate_series(%d::bigint, %d) id) ids
    """
        .formatted(load == 0 ? 9 : 1_000_000, load * 130_000 + 1, (load + 1) * 130_000);
  }

  private static void assertMergedOnNodes(DifferentialSession session, String sql)
      throws SQLException {
    assertThat(session.explainAnalyze(Mode.UNCACHED, sql).required("merge_partitions").asLong())
        .as(sql)
        .isGreaterThan(1);
  }
}
