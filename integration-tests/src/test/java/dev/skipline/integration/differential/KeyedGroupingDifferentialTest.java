package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Groupings by the key of a covering index finish in its buckets, with PostgreSQL's results. */
class KeyedGroupingDifferentialTest extends DifferentialTestBase {

  /** $w is a time range. Each reads the index whether or not its plan has an exchange. */
  private static final List<String> TEMPLATES =
      List.of(
          "SELECT plan, count(*), avg(total), max(call_count) FROM (SELECT plan, account, sum(seconds) AS total, count(*) AS call_count FROM calls WHERE $w GROUP BY 1, 2) AS accounts GROUP BY 1",
          "SELECT count(*), count(account), sum(kinds) FROM (SELECT account, count(DISTINCT plan) AS kinds FROM calls WHERE $w AND seconds > 2 GROUP BY 1 HAVING max(seconds) > 20) AS accounts",
          "SELECT count(DISTINCT account), count(account), count(*) FROM calls WHERE $w",
          "SELECT count(DISTINCT account) FILTER (WHERE seconds % 2 > 1), avg(seconds) FROM calls WHERE $w",
          "SELECT plan, seconds, count(DISTINCT account), count(DISTINCT account) FILTER (WHERE site > 3), max(site) FROM calls WHERE $w GROUP BY 1, 2 HAVING count(DISTINCT account) > 1500 ORDER BY 5, 1, 2 LIMIT 30",
          "SELECT max(accounts), count(*) FROM (SELECT date_trunc('minute', at), plan, count(DISTINCT account) AS accounts FROM calls WHERE $w GROUP BY 1, 2) AS minutes",
          "SELECT account, sum(seconds) FROM calls WHERE $w GROUP BY 1 ORDER BY 2, 1 LIMIT 20",
          "SELECT account, at::date, count(*) FROM calls WHERE $w GROUP BY 1, 2 HAVING count(*) > 9",
          "SELECT * FROM (SELECT account, rank() OVER (PARTITION BY plan ORDER BY total DESC, account) AS position FROM (SELECT plan, account, sum(seconds) AS total FROM calls WHERE $w GROUP BY 1, 2) AS accounts) AS ranked WHERE position < 3",
          "SELECT count(*), sum(a.total - b.total) FROM (SELECT account, sum(seconds) AS total FROM calls WHERE $w GROUP BY 1) AS a JOIN (SELECT account, min(seconds) AS total FROM calls GROUP BY 1) AS b USING (account)",
          "SELECT count(*) FROM (SELECT account, sum(100 / seconds) FROM calls WHERE $w AND seconds <> 0 GROUP BY 1 HAVING sum(100 / seconds) > 50) AS accounts");

  private final Random random = new Random(SEED);
  private DifferentialSession session;
  private int windowCount;

  /** A day has enough rows for several buckets and ranges, one heavy key, and NULL keys. */
  @BeforeEach
  void createTable() throws Exception {
    session = openSession();
    session.createTable(
        "calls",
        "at timestamp, site int, account bigint, plan text, seconds int",
        "time_column = 'at', cluster_by = 'site'");
    loadRows(1, 280_000);
    session.executeOnSkipline("CREATE INDEX by_account ON calls (account) INCLUDE (plan, seconds)");
    session.executeOnBoth("DELETE FROM calls WHERE site = 3 AND seconds = 29");
    loadRows(3, 20_000);
  }

  @AfterEach
  void verifyResults() throws Exception {
    try (var closed = session) {
      closed.executeOnBoth("DROP TABLE calls");
    }
  }

  private void loadRows(int dayCount, int rowCount) throws Exception {
    session.loadQueryResult(
        "calls",
        """
        SELECT CASE WHEN n %% 999 > 0 THEN timestamp '2024-11-01' + abs(hashint4(n)) %% %d * interval '1 second' END, n %% 9,
          CASE WHEN n %% 50 = 0 THEN 7 WHEN n %% 50 > 1 THEN hashint4(n + %d) %% 40000 * 100000000000000 END,
          'p' || nullif(n %% 5, 2), nullif(abs(hashint4(-n)) %% 30, 4)
        FROM generate_series(1, %d) AS n
        """
            .formatted(dayCount * 86_400, random.nextInt(1 << 20), rowCount));
  }

  @Test
  void lookupOfAnotherColumnDoesNotScanTheIndex() throws Exception {
    session.createTable(
        "visits", "at timestamp, account bigint, device bigint, kind int", "time_column = 'at'");
    session.loadQueryResult(
        "visits",
        "SELECT timestamp '2024-11-01' + n * interval '1 second', n % 9000, hashint4(n % 20000), n % 3 FROM generate_series(1, 40000) AS n");
    session.executeOnSkipline("CREATE INDEX by_visitor ON visits (account) INCLUDE (device, kind)");
    String sql =
        "SELECT count(*) FROM (SELECT account FROM visits WHERE %s GROUP BY 1 HAVING count(*) > 1) AS accounts";
    session.executeInEveryMode("SET skipline.distribution = always");
    assertThat(session.listProjections(sql.formatted("kind = 1"))).containsExactly("by_visitor");
    assertThat(session.listProjections(sql.formatted("device IN (5, 7)"))).isEmpty();
    session.executeOnBoth("DROP TABLE visits");
  }

  @Test
  void slidingWindowScansOnlyItsEdgesOnceItsInnerDaysAreCached() throws Exception {
    loadRows(6, 120_000);
    session.executeInEveryMode("SET skipline.distribution = always");
    for (String template : TEMPLATES.subList(0, 5)) {
      // The second query fills the entry, and the third reads it.
      session.explainAnalyze(Mode.CACHED, createSlidingQuery(template));
      session.explainAnalyze(Mode.CACHED, createSlidingQuery(template));
      session.compareOutcomes(createSlidingQuery(template), Mode.CACHED);
    }
    session.executeOnBoth("DELETE FROM calls WHERE at::date = '2024-11-04' AND seconds = 11");
    session.compareOutcomes(createSlidingQuery(TEMPLATES.getFirst()), Mode.CACHED);
    loadRows(6, 6000);
    session.compareOutcomes(createSlidingQuery(TEMPLATES.getFirst()), Mode.CACHED);
    // A merge of parts starts a new entry.
    long uncachedBytes =
        session.measureBytesRead(Mode.UNCACHED, createSlidingQuery(TEMPLATES.getFirst()));
    long cachedBytes = uncachedBytes;
    for (int attempt = 0; attempt < 30 && 3 * cachedBytes >= 2 * uncachedBytes; attempt++) {
      cachedBytes = session.measureBytesRead(Mode.CACHED, createSlidingQuery(TEMPLATES.getFirst()));
    }
    assertThat(cachedBytes).isPositive().isLessThan(uncachedBytes * 2 / 3);
  }

  /** Returns a query whose time window has three whole days, and that no earlier query had. */
  private String createSlidingQuery(String template) {
    return template.replace(
        "$w",
        "at >= timestamp '2024-11-02 01:00' + %d * interval '1 second' AND at < '2024-11-06 13:00'"
            .formatted(++windowCount));
  }

  /** The outer aggregates retain values, while the batches of the inner groups share arrays. */
  @Test
  void aggregatesFinalGroupsWithAndWithoutTheIndex() throws Exception {
    session.executeInEveryMode("SET skipline.distribution = always");
    String inner =
        """
        SELECT plan, $k AS key, count(*) AS n, sum(seconds::bigint) AS total, avg(seconds) AS mean,
          sum(seconds * 300000000000000000) AS huge, max(at) - min(at) AS span,
          count(*) FILTER (WHERE seconds > 27) AS rare, min(seconds) FILTER (WHERE seconds > 27) AS low,
          sum(100 / seconds) FILTER (WHERE seconds <> 0) AS ratio, count(*) FILTER (WHERE seconds > 99) AS absent
        FROM calls GROUP BY 1, 2
        """;
    for (String key : List.of("account", "account / 2")) {
      for (String outer :
          List.of(
              "SELECT plan, max(total), min(total), max(span), min(span), max(mean), sum(huge), sum(rare), sum(low), sum(ratio), max(absent) FROM (%s) AS g GROUP BY 1",
              "SELECT rare, max(plan), count(DISTINCT total), percentile_disc(0.3) WITHIN GROUP (ORDER BY key), md5(string_agg(plan, '' ORDER BY key, plan)) FROM (%s) AS g WHERE n + rare > 1 GROUP BY 1",
              "SELECT key, count(*), sum(total), max(plan) FROM (%s) AS g GROUP BY 1 HAVING sum(rare) > 4")) {
        String sql = outer.formatted(inner.replace("$k", key));
        session.compareOutcomes(sql, Mode.UNCACHED);
        assertThat(session.listProjections(sql)).as(sql).hasSize(key.equals("account") ? 1 : 0);
      }
    }
  }

  @Test
  void bucketsFinishTheirGroups() throws Exception {
    for (String exchange : List.of("auto", "always")) {
      session.executeInEveryMode("SET skipline.distribution = " + exchange);
      for (String template : TEMPLATES) {
        String window =
            random.nextBoolean()
                ? "true"
                : "at >= '2024-11-01 0%d:17' AND at < '2024-11-02 13:00'"
                    .formatted(random.nextInt(5));
        String sql = template.replace("$w", window);
        session.compareOutcomes(sql, Mode.UNCACHED);
        assertThat(session.listProjections(sql)).as(sql).containsExactly("by_account");
      }
    }
    session.compareOutcomes(
        "SELECT account, sum(100 / seconds) FROM calls GROUP BY 1 HAVING count(*) > 9",
        Mode.UNCACHED);
    assertThat(
            session.listProjections(
                "SELECT account FROM calls WHERE at > '2024-11-03 23:00' GROUP BY 1"))
        .isEmpty();
  }
}
