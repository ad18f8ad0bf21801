package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Repeats a few aggregations over many time windows while loads come and go, so that most answers
 * combine partial aggregates that other windows have cached. The table has dense hours, whose
 * window edges are split by hour, and sparse months, which are cached as blocks.
 */
class SlidingWindowDifferentialTest extends DifferentialTestBase {
  private static final int SHAPE_COUNT = 8;
  private static final int WINDOWS_PER_VERSION = 4;
  private static final int DENSE_SECONDS = 4 * 3600;
  private static final int SPARSE_SECONDS = 50 * 86_400;

  /** The dense hours cross the epoch, precede it, or repeat a local hour in New York. */
  private static final String DENSE_STARTS =
      "{1969-12-31T21:00:00Z;1969-07-20T03:00:00Z;2024-11-03T04:00:00Z}";

  private static final String KEY =
      "{site;account;account;label;amount % 3;date_trunc('{hour;day}', moment)}";
  private static final String ADDITIVE =
      "{count(*);sum(amount);sum(amount);sum(price)}{;;; FILTER (WHERE {site < 20;amount > 0})}";
  private static final String AGGREGATE =
      "{"
          + ADDITIVE
          + ";{min;max}({moment;amount;label;price});avg(price);count(DISTINCT {site;account;label})}";

  /** A query, less its time predicate. */
  private record Shape(String prefix, String suffix) {}

  private RandomSource random;
  private ExpressionGenerator expressions;
  private Instant denseStart;

  @Test
  void cachedWindowsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (int tableIndex = 0; tableIndex < SCALE; tableIndex++) {
        random = new RandomSource(SEED, tableIndex);
        expressions = new ExpressionGenerator(random, _ -> "NULL");
        denseStart = Instant.parse(expand(DENSE_STARTS));
        compareTable(session, "windows_" + tableIndex);
      }
    }
  }

  private void compareTable(DifferentialSession session, String table)
      throws IOException, SQLException {
    session.createTable(
        table,
        "load_number integer, moment timestamptz, site integer, account bigint, label text, amount bigint, price numeric(12,2)",
        "time_column = 'moment', cluster_by = 'site'");
    session.executeOnSkipline(
        "CREATE MATERIALIZED VIEW %s_hourly AS SELECT date_trunc('hour', moment), label, count(*), sum(amount), max(amount) FROM %1$s GROUP BY 1, 2"
            .formatted(table));
    session.executeOnPostgres("SELECT setseed(" + random.drawDouble() + ")");
    loadRows(session, table, 0, 300_000, 0, DENSE_SECONDS);
    loadRows(session, table, 1, 20_000, -SPARSE_SECONDS, SPARSE_SECONDS);
    List<Shape> shapes = Stream.generate(() -> generateShape(table)).limit(SHAPE_COUNT).toList();
    compareWindows(session, shapes);
    loadRows(session, table, 2, 10_000, -SPARSE_SECONDS, SPARSE_SECONDS + DENSE_SECONDS);
    compareWindows(session, shapes);
    session.executeOnPostgres("DELETE FROM " + table + " WHERE load_number = 1");
    session.executeOnSkipline("ALTER TABLE " + table + " DROP LOAD 'load-1'");
    compareWindows(session, shapes);
    assertThat(
            session.querySkipline(
                "SELECT count(*) FILTER (WHERE cache_hits > 0) > count(*) / 20 FROM system.queries WHERE query LIKE 'SELECT %% FROM %s WHERE (%%'"
                    .formatted(table)))
        .as("windows reuse cached partial aggregates")
        .containsExactly("t");
    session.executeOnSkipline("DROP MATERIALIZED VIEW " + table + "_hourly");
    session.executeOnBoth("DROP TABLE " + table);
  }

  /** Rare large negative amounts make a group's sum less than the sum of its leading partials. */
  private void loadRows(
      DifferentialSession session,
      String table,
      int loadNumber,
      int rowCount,
      int firstSecond,
      int secondCount)
      throws IOException, SQLException {
    session.executeOnSkipline("SET skipline.load_id = 'load-" + loadNumber + "'");
    session.loadQueryResult(
        table,
        """
        SELECT %d,
          CASE WHEN random() > 0.001 THEN timestamptz '%s'
            + (%d + floor(random() * %d / 60) * 60) * interval '1 second'
            + round(random() * 2) * interval '1 microsecond' - interval '1 microsecond' END,
          floor(power(random(), 2) * 300),
          CASE WHEN random() > 0.01 THEN floor(power(random(), 8) * 60000) END,
          CASE WHEN random() > 0.05 THEN 'label ' || floor(power(random(), 3) * 40) END,
          CASE WHEN random() < %s THEN -5000000 WHEN random() > 0.1 THEN floor(random() * 1000) END,
          (random() * 100 - 10)::numeric(12,2)
        FROM generate_series(1, %d)
        """
            .formatted(
                loadNumber, denseStart, firstSecond, secondCount, expand("{0;0.0003}"), rowCount));
  }

  private Shape generateShape(String table) {
    List<String> keys = random.drawList(0, random.drawInt(1, 2), () -> expand(KEY));
    List<String> items =
        Stream.of(List.of(expand(ADDITIVE)), keys, random.drawList(0, 2, () -> expand(AGGREGATE)))
            .flatMap(List::stream)
            .toList();
    String ordinals =
        IntStream.range(0, keys.size())
            .mapToObj(index -> Integer.toString(index + 2))
            .collect(Collectors.joining(", "));
    return new Shape(
        "SELECT " + QueryGenerator.formatSelectList(items) + " FROM " + table + " WHERE (",
        expand("){;;; AND site < 150; AND label <> 'label 0'; OR site = 7}")
            + (keys.isEmpty()
                ? ""
                : expand(" GROUP BY %s ORDER BY 1 DESC{; NULLS LAST}, %1$s LIMIT {3;40;500}")
                    .formatted(ordinals)));
  }

  private void compareWindows(DifferentialSession session, List<Shape> shapes) throws SQLException {
    for (int window = 0; window < WINDOWS_PER_VERSION; window++) {
      session.setTimeZone(random.chooseOne(TIME_ZONES));
      for (Shape shape : shapes) {
        session.compareRows(shape.prefix + generateWindow() + shape.suffix);
      }
    }
  }

  private String generateWindow() {
    int from = drawSecond(random.drawBoolean(0.3) ? -SPARSE_SECONDS : 0, DENSE_SECONDS / 2);
    int to = drawSecond(DENSE_SECONDS / 2, DENSE_SECONDS);
    String range = "moment {>;>=} '%1$s' AND moment {<;<=} '%2$s'";
    return expand(
            "{%s;%1$s;%1$s;NOT (%1$s);%1$s OR moment IS NULL;%1$s AND moment <> '%%3$s'}"
                .formatted(range))
        .formatted(
            denseStart.plusSeconds(from),
            denseStart.plusSeconds(to),
            denseStart.plusSeconds(drawSecond(0, DENSE_SECONDS)));
  }

  /** Returns a whole minute or hour; rows lie on it and one microsecond to either side. */
  private int drawSecond(int min, int max) {
    int unit = random.drawBoolean(0.2) ? 3600 : 60;
    return random.drawInt(min / unit, max / unit) * unit;
  }

  private String expand(String template) {
    return expressions.expandTemplate(template, 0);
  }
}
