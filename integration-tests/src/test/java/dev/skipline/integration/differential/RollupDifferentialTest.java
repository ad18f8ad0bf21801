package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Rollups answer other spellings of their keys and aggregates, with PostgreSQL's results. */
class RollupDifferentialTest extends DifferentialTestBase {
  /** Each list has the spellings of one predicate. */
  private static final List<List<String>> PREDICATES =
      List.of(
          List.of("dropped", "(dropped = true)", "(NOT (dropped = false))"),
          List.of("(seconds > 5)", "(6 <= seconds)", "(NOT seconds <= 5)"),
          List.of("(seconds > bytes)"),
          List.of("(dropped AND seconds IN (1, 2))", "(seconds BETWEEN 1 AND 2 AND dropped)"),
          List.of("(phone LIKE '%7')"));

  private static final List<String> VALUES = List.of("seconds", "bytes", "price", "gain");

  /**
   * Each list has spellings of one state. $p is a predicate, and $x is a value. An extreme of 0 and
   * -0 may be either, so 0 is added to it.
   */
  private static final List<List<String>> STATES =
      List.of(
          List.of("count(*)", "sum(1)", "count(1)"),
          List.of(
              "count(*) FILTER (WHERE $p)",
              "sum(CASE WHEN $p THEN 1 ELSE 0 END)",
              "count(CASE WHEN $p THEN 1 END)",
              "avg($p::int)",
              "sum(1) FILTER (WHERE $p IS TRUE)"),
          List.of("count($p)", "count($p::int)"),
          List.of("sum($x)", "avg($x)", "sum($x) FILTER (WHERE $x IS NOT NULL)"),
          List.of("sum($x) FILTER (WHERE $p)", "avg(CASE WHEN $p THEN $x END)"),
          List.of("0 + max($x) FILTER (WHERE $p)", "0 + max(CASE WHEN $p THEN $x END)"),
          List.of(
              "count(DISTINCT $x) FILTER (WHERE $p)", "count(DISTINCT CASE WHEN $p THEN $x END)"));

  /** These follow from {@link #STATES}. */
  private static final List<String> DERIVED_AGGREGATES =
      List.of(
          "sum($p::int)",
          "sum($p::int::bigint)",
          "avg($p::int::float8)",
          "avg(100.0 * $p::int)",
          "avg(CASE WHEN $p THEN 1.0 ELSE 0 END)",
          "sum(CASE WHEN $p THEN 0 ELSE 1 END)",
          "sum(CASE WHEN $p THEN 3 ELSE -2 END)",
          "sum(CASE WHEN $p AND region = 1 THEN 1 ELSE 0 END)",
          "count(*) FILTER (WHERE $p IS NOT TRUE)",
          "bool_or($p)",
          "bool_and($p)",
          "max(CASE WHEN $p THEN 1 ELSE 0 END)",
          "sum(CASE WHEN $p THEN region ELSE 0 END)",
          "min(region) FILTER (WHERE $p)",
          "count(DISTINCT region) FILTER (WHERE $p)",
          "var_pop(region) FILTER (WHERE $p)",
          "sum(CASE WHEN $p THEN $x ELSE 0 END)",
          "avg(CASE WHEN $p THEN $x ELSE 0 END)",
          "sum(coalesce($x, 0))",
          "count(*) FILTER (WHERE $x IS NULL)",
          "count($x) FILTER (WHERE $p)");

  /** A rollup may lack the states of these, and some fail only for rows that a guard removes. */
  private static final List<String> OTHER_AGGREGATES =
      List.of(
          "count(*) FILTER (WHERE NOT $p)",
          "count(*) FILTER (WHERE $p IS NULL)",
          "sum(CASE WHEN $p THEN $x ELSE 1 END)",
          "sum(CASE WHEN $p THEN $x ELSE -$x END)",
          "sum(CASE WHEN $p THEN NULL ELSE $x END)",
          "sum(CASE WHEN $p THEN 1 WHEN $x > 0 THEN 2 END)",
          "0 + min(CASE WHEN $p THEN $x ELSE 1 END)",
          "sum(CASE WHEN $p THEN 10 / region END)",
          "count(CASE WHEN 10 / region > 1 THEN 1 ELSE 0 END)",
          "count(CASE WHEN $p THEN 1 WHEN 10 / region > 1 THEN NULL END)",
          "sum(CASE WHEN $p THEN 9000000000000000000 ELSE 0 END)",
          "sum(CASE WHEN $p THEN '-0'::float8 END)",
          "sum(seconds::bigint)",
          "avg(seconds::float8)",
          "sum(seconds::numeric(12, 2))",
          "sum(price::int)");

  private final Random random = new Random(SEED);
  private DifferentialSession session;

  /** Small groups have only NULL, only -0 or no row for a predicate, and sums exceed 64 bits. */
  @BeforeEach
  void createTable() throws Exception {
    session = openSession();
    session.createTable(
        "calls",
        "at timestamptz, region int, model text, phone varchar(12), dropped boolean, seconds int, bytes bigint, price numeric(8, 2), gain float8",
        "time_column = 'at'");
    session.loadQueryResult(
        "calls",
        """
        SELECT timestamptz '2024-11-01 00:00Z' + n * interval '3 minutes', nullif(n % 5, 4), 'm' || nullif(abs(hashint4(n)) % (1 + n % 90), 3),
          abs(hashint4(-n)), CASE WHEN n % 5 = 0 THEN false ELSE nullif(abs(hashint4(n + 1000)) % 3, 2) = 1 END,
          nullif(hashint4(n + 2000) % 9, 3), nullif(hashint4(n + 3000) % 4, 1) * 3000000000000000000, nullif(n % 7, 2) * 1.25,
          (ARRAY['-0', '-0', '0', '1.5', NULL])[1 + abs(hashint4(n + 4000)) % 5]
        FROM generate_series(1, 900) AS n
        """);
  }

  @AfterEach
  void verifyResults() throws Exception {
    try (var closed = session) {
      closed.executeOnBoth("DROP TABLE calls");
    }
  }

  private <T> T choose(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private String spellAggregate(String template, List<String> predicates, String value) {
    return template.replace("$p", choose(predicates)).replace("$x", value);
  }

  private void createView(String keys, List<String> aggregates) throws SQLException {
    session.executeOnSkipline("DROP MATERIALIZED VIEW IF EXISTS totals");
    session.executeOnSkipline(
        "CREATE MATERIALIZED VIEW totals AS SELECT %s%s FROM calls GROUP BY %s"
            .formatted(
                keys,
                IntStream.range(0, aggregates.size())
                    .mapToObj(index -> ", " + aggregates.get(index) + " AS state" + index)
                    .collect(Collectors.joining()),
                keys));
  }

  private String createQuery(String aggregate) {
    return choose(
            List.of(
                "SELECT model, region, %s FROM calls GROUP BY 1, 2",
                "SELECT model, %s FROM calls GROUP BY 1",
                "SELECT %s FROM calls WHERE at > '2024-11-01 20:00Z'",
                "SELECT %s FROM calls WHERE model = 'none'"))
        .formatted(aggregate);
  }

  @Test
  void rollupsAnswerEquivalentSpellings() throws Exception {
    for (int round = 0; round < PREDICATES.size() * SCALE; round++) {
      List<String> predicates = PREDICATES.get(round % PREDICATES.size());
      String value = VALUES.get((round + (int) SEED) % VALUES.size());
      createView(
          "model, region",
          STATES.stream().map(forms -> spellAggregate(choose(forms), predicates, value)).toList());
      List<String> templates = new ArrayList<>(DERIVED_AGGREGATES);
      STATES.forEach(templates::addAll);
      for (String template : templates) {
        String aggregate = spellAggregate(template, predicates, value);
        if (!aggregate.contains("FILTER") && random.nextBoolean()) {
          aggregate += " FILTER (WHERE model > 'm2')";
        }
        session.compareRows(createQuery(aggregate));
        assertThat(session.querySkipline("EXPLAIN SELECT " + aggregate + " FROM calls"))
            .as(aggregate)
            .anyMatch(line -> line.contains("Rollup scan on totals"));
      }
    }
  }

  @Test
  void randomRollupsKeepResultsAndErrors() throws Exception {
    List<String> templates = new ArrayList<>(DERIVED_AGGREGATES);
    STATES.forEach(templates::addAll);
    List<String> storable = List.copyOf(templates);
    templates.addAll(OTHER_AGGREGATES);
    for (int round = 0; round < 6 * SCALE; round++) {
      List<String> predicates = choose(PREDICATES);
      String value = choose(VALUES);
      createView(
          choose(List.of("model, region", "model, region, dropped", "model, region, seconds")),
          IntStream.range(0, random.nextInt(12))
              .mapToObj(_ -> spellAggregate(choose(storable), predicates, value))
              .toList());
      for (String template : templates) {
        session.compareOutcomes(
            createQuery(spellAggregate(template, predicates, value)), Mode.UNCACHED);
      }
    }
  }

  /** A view must answer its own aggregate, whatever form the query's takes. */
  @Test
  void viewWithOneAggregateAnswersIt() throws Exception {
    for (List<String> predicates : PREDICATES) {
      String aggregate =
          spellAggregate("sum(CASE WHEN $p THEN 1 ELSE 0 END)", predicates, "")
              + choose(List.of("", " FILTER (WHERE region = 1)", " FILTER (WHERE seconds = 99)"));
      createView("model", List.of(aggregate));
      session.assertUsesProjections("SELECT " + aggregate + " FROM calls", "totals");
    }
  }

  /** The backfill and each load store the same keys, with NULLs and both zeros among them. */
  @Test
  void compactionLeavesOneRowPerKey() throws Exception {
    String keys = "date_trunc('hour', at), model, gain, nullif(phone, left(phone, 9)), region";
    createView(keys, List.of("count(*)", "sum(bytes)", "min(phone)", "count(DISTINCT seconds)"));
    for (int load = 1; load <= 2; load++) {
      session.loadQueryResult(
          "calls",
          "SELECT at, region, model, phone, dropped, seconds + %d, bytes, price, -gain FROM calls WHERE price > 2"
              .formatted(load));
    }
    String keyCount =
        session
            .queryPostgres("SELECT count(*) FROM (SELECT FROM calls GROUP BY " + keys + ") AS keys")
            .rows()
            .getFirst()
            .getFirst();
    String storedRows = "SELECT row_count FROM system.parts WHERE projection_name = 'totals'";
    Instant deadline = Instant.now().plusSeconds(120);
    while (session.querySkipline(storedRows).size() > 2) {
      assertThat(Instant.now()).as("time of the last check for compaction").isBefore(deadline);
      Thread.sleep(200);
    }
    assertThat(session.querySkipline(storedRows).stream().mapToLong(Long::parseLong).sum())
        .isEqualTo(Long.parseLong(keyCount));
    session.assertUsesProjections(
        "SELECT at::date, model, gain > 0, nullif(phone, left(phone, 9)), region, count(*), sum(bytes), min(phone), count(DISTINCT seconds) FROM calls GROUP BY 1, 2, 3, 4, 5",
        "totals");
  }

  @Test
  void epochKeysAnswerCoarserBuckets() throws Exception {
    createView("floor(extract(epoch FROM at) / 1800) * 1800", List.of("count(*)"));
    for (String key :
        List.of(
            "floor(extract(epoch FROM at) / 7200) * 7200",
            "extract(hour FROM at AT TIME ZONE 'Asia/Kolkata')",
            "at::date")) {
      session.assertUsesProjections(
          "SELECT " + key + ", count(*) FROM calls WHERE at > '2024-11-01 05:17Z' GROUP BY 1",
          "totals");
    }
    session.assertUsesProjections(
        "SELECT floor(extract(epoch FROM at) / 2700), count(*) FROM calls GROUP BY 1");
  }

  @Test
  void prefixKeysAnswerShorterPrefixes() throws Exception {
    for (String key : List.of("left(phone, 3)", "substr(phone, 1, 3)")) {
      createView(key, List.of("count(*)"));
      session.assertUsesProjections(
          "SELECT left(phone, 3), count(*) FROM calls WHERE phone LIKE '1%' GROUP BY 1", "totals");
      session.assertUsesProjections(
          "SELECT substring(phone FROM 2 FOR 2), count(*) FROM calls GROUP BY 1", "totals");
      session.assertUsesProjections("SELECT left(phone, 4), count(*) FROM calls GROUP BY 1");
    }
  }

  @Test
  void explainSaysWhyARollupIsUnused() throws Exception {
    createView("model", List.of("count(*)"));
    assertReason("SELECT region FROM calls GROUP BY 1", "its keys do not determine the key region");
    assertReason(
        "SELECT count(*) FROM calls WHERE model > 'm' AND dropped",
        "its keys do not determine the condition dropped");
    assertReason(
        "SELECT count(*), sum(seconds) FROM calls", "its aggregates do not determine sum(seconds)");
    assertReason(
        "SELECT count(*) FROM calls WHERE at BETWEEN '2024-11-01 05:00Z' AND '2024-11-01 06:00Z'",
        "it has no whole bucket in the time range");
    assertThat(session.querySkipline("EXPLAIN TABLE totals"))
        .noneMatch(line -> line.contains("Unused"));
  }

  private void assertReason(String sql, String expectedReason) throws SQLException {
    assertThat(session.querySkipline("EXPLAIN " + sql).stream().map(String::strip))
        .contains("Unused rollup totals: " + expectedReason);
  }
}
