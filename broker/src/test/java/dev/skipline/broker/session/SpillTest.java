package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.skipline.engine.spill.SpillSpace;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares operators that spill every few batches with the same operators in memory. */
class SpillTest extends SessionFixture {
  private static final long SEED = Long.getLong("differential.seed", 1);

  private SpillSpace space;

  @Override
  SpillSpace createSpillSpace() {
    space = new SpillSpace(logDirectory.resolve("spill"), 1L << 30, 20_000);
    return space;
  }

  /** A third of the rows have one key, and a tenth of the values are NULL. */
  @BeforeEach
  void loadEvents() {
    runSql(
        "CREATE TABLE events (id int, account int, moment int, amount numeric(8, 2), label text)");
    Random random = new Random(SEED);
    UnaryOperator<String> nullable = text -> random.nextInt(10) == 0 ? "" : text;
    for (List<Integer> ids : Lists.partition(IntStream.range(0, 6000).boxed().toList(), 60)) {
      runSql(
          "COPY events FROM STDIN",
          ids.stream()
              .map(id ->
                  String.join(
                      ",",
                      "" + id,
                      nullable.apply("" + (random.nextInt(3) == 0 ? 7 : random.nextInt(2000))),
                      nullable.apply("" + random.nextInt(900)),
                      nullable.apply(random.nextInt(500) + ".25"),
                      nullable.apply("label" + random.nextInt(3000))))
              .collect(Collectors.joining("\n")));
    }
  }

  private void assertSpillingKeepsResult(String template) {
    // OFFSET keeps the operators out of the scan, which returns a batch per load.
    String sql = template.replace("INPUT", "(SELECT * FROM events OFFSET 0) t");
    long writtenBytes = space.getWrittenBytes();
    List<String> actual = runSql(sql);
    assertThat(space.getWrittenBytes()).as("bytes spilled by %s", sql).isGreaterThan(writtenBytes);
    assertThat(space.getUsedBytes()).isZero();
    assertThat(actual).as(sql).isNotEmpty().isEqualTo(runSqlWith(SpillSpace.NONE, sql));
  }

  private List<String> runSqlWith(SpillSpace otherSpace, String sql) {
    Session spilling = session;
    try (SessionManager other = createManager(otherSpace, logDirectory.resolve("other"));
        Session inMemory = other.openSession(InMemoryDatabase.ADMIN, Map.of())) {
      session = inMemory;
      return runSql(sql);
    } finally {
      session = spilling;
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id FROM INPUT ORDER BY account DESC, label NULLS FIRST",
        "SELECT id, coalesce(amount, 0) / 3 FROM INPUT ORDER BY 2, 1 LIMIT 200000 OFFSET 9",
        "SELECT DISTINCT ON (account) account, id FROM INPUT ORDER BY account, moment DESC, id",
        "SELECT * FROM (SELECT DISTINCT ON (label) label, id FROM INPUT) d ORDER BY id",
        "SELECT label, count(*), avg(amount), count(DISTINCT account), array_agg(id) FROM INPUT GROUP BY 1 ORDER BY 1",
        "SELECT account FROM INPUT EXCEPT ALL SELECT moment FROM INPUT ORDER BY 1",
        "SELECT label FROM INPUT INTERSECT SELECT label FROM INPUT WHERE id > 2000 ORDER BY 1",
        "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY account ORDER BY moment, id) n FROM INPUT) r WHERE n <= 3 ORDER BY id"
      })
  void operatorsKeepTheirResults(String sql) {
    assertSpillingKeepsResult(sql);
  }

  /** The groups outgrow one table, and under the lower limit also their partitions in memory. */
  @ParameterizedTest
  @ValueSource(longs = {20 << 20, 1 << 30})
  void manyGroupsKeepTheirResults(long maxOperatorBytes) {
    SpillSpace larger = new SpillSpace(logDirectory.resolve("larger"), 1L << 30, maxOperatorBytes);
    String sql =
        """
        SELECT count(*), count(*) FILTER (WHERE total = 5 * first + 6000000 AND last = first + 2400000)
        FROM (SELECT min(n) AS first, sum(n) AS total, max(n) AS last
          FROM generate_series(0, 2999999) n GROUP BY n % 600000, 'label ' || n % 5) g
        """;
    assertThat(runSqlWith(larger, sql)).containsExactly("600000|600000");
    assertThat(larger.getWrittenBytes() > 0).isEqualTo(maxOperatorBytes < 1 << 30);
  }

  @ParameterizedTest
  @ValueSource(strings = {"PARTITION BY account", ""})
  void windowsOfLargePartitionsKeepTheirResults(String partitioning) {
    for (String calls :
        List.of(
            "row_number() OVER u, ntile(7) OVER u, lag(label, 3, 'none') OVER u, lead(amount) OVER u",
            "rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, sum(amount) OVER w",
            "dense_rank() OVER w, count(*) OVER (w ROWS BETWEEN 40 PRECEDING AND 9 FOLLOWING), last_value(moment) OVER w",
            "avg(amount) OVER (u ROWS BETWEEN UNBOUNDED PRECEDING AND 5 PRECEDING), max(label) OVER (u ROWS 90 PRECEDING), nth_value(id, 2) OVER (u ROWS 3 PRECEDING)",
            "count(label) OVER p, sum(amount) OVER p",
            "first_value(label || id) OVER u, first_value(id) OVER (u ROWS BETWEEN UNBOUNDED PRECEDING AND 70 PRECEDING), last_value(amount) OVER (u ROWS BETWEEN 3 FOLLOWING AND UNBOUNDED FOLLOWING)",
            "first_value(moment) OVER w, last_value(coalesce(moment, -1)) OVER (w RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)",
            "first_value(id) OVER (u ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING), last_value(id) OVER (u ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)",
            "first_value(id) OVER u, sum(id) OVER (w RANGE BETWEEN 3 PRECEDING AND UNBOUNDED FOLLOWING)")) {
      assertSpillingKeepsResult(
          "SELECT id, %s FROM INPUT WINDOW p AS (%s), w AS (p ORDER BY moment), u AS (p ORDER BY moment, id) ORDER BY id"
              .formatted(calls, partitioning));
    }
  }
}
