package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares joins and IN subqueries whose key sets and tables are large enough to be cached. */
class JoinTableDifferentialTest extends DifferentialTestBase {
  private static final int QUERY_COUNT = 56;

  /** Between them: consecutive, dense, sparse and extreme integers, text, and boxed keys. */
  private static final List<String> KEYS = List.of("serial", "gapped", "sparse", "label", "ratio");

  private static final String KEY_COLUMNS =
      "serial integer, gapped integer, sparse bigint, label text, ratio float8";
  private static final String KEY_VALUES =
      "n, n * 3 - 5000, CASE n WHEN 1 THEN 9223372036854775807 WHEN 2 THEN -9223372036854775808"
          + " ELSE hashint8extended(n, 0) END, repeat('é', n % 7) || n, n / 8.0";

  private static final String ATTRIBUTE =
      "{d.kind;d.kind;d.area;d.name;d.weight;d.kind || '/' || f.channel;coalesce(d.area, -1) / 10;"
          + "CASE WHEN d.area > 100 THEN d.kind ELSE f.channel END;d.kind IS NULL}";
  private static final String DIMENSION_FILTER =
      "{true;true;d.area < {3;100;250};d.kind <> 'k1';d.serial % 3 = 0;d.serial BETWEEN 500 AND 4000}";
  private static final String FACT_FILTER =
      "{true;true;f.id < {300;30000};f.channel = 'c1';f.amount % 50 = 0;f.serial < 40}";

  @BeforeAll
  static void createTables() throws IOException, SQLException {
    try (DifferentialSession session = openSession()) {
      session.executeOnPostgres("SELECT setseed(" + new RandomSource(SEED, 0).drawDouble() + ")");
      session.createTable(
          "dimension", KEY_COLUMNS + ", kind text, area integer, name text, weight float8", "");
      loadDimension(session, 1, 6000);
      session.createTable(
          "fact",
          KEY_COLUMNS + ", channel text, amount integer, id integer",
          "cluster_by = 'serial'");
      // The loads have few, many and mostly absent keys, so their chunks have other encodings.
      for (String key :
          List.of("floor(random() * 20)", "floor(random() * 7000)", "floor(random() * 900000)")) {
        session.loadQueryResult(
            "fact",
            "SELECT %s, 'c' || id %% 3, floor(random() * 1000), id FROM (SELECT id, CASE WHEN random() > 0.02 THEN %s::integer END AS n FROM generate_series(1, 70000) AS id) AS numbers"
                .formatted(KEY_VALUES, key));
      }
      session.executeOnPostgres("ANALYZE");
    }
  }

  private static void loadDimension(DifferentialSession session, int first, int last)
      throws IOException, SQLException {
    session.loadQueryResult(
        "dimension",
        "SELECT %s, nullif('k' || floor(random() * 5), 'k4'), nullif(floor(random() * 400), 7), 'name ' || n, n * 0.5 FROM generate_series(%d, %d) AS n"
            .formatted(KEY_VALUES, first, last));
  }

  @Test
  void randomJoinsMatch() throws Exception {
    RandomSource random = new RandomSource(SEED, 1);
    ExpressionGenerator generator = new ExpressionGenerator(random, _ -> "NULL");
    List<String> templates =
        List.of(
            "SELECT %1$s, count(*), sum(f.amount), max(d.area) FROM fact f {JOIN;LEFT JOIN} dimension d ON d.$ = f.$ WHERE %2$s AND %3$s GROUP BY 1",
            "SELECT %1$s, e.kind, count(*), sum(f.amount * e.area) FROM fact f {JOIN;LEFT JOIN} dimension d ON d.$ = f.$ {JOIN;LEFT JOIN} dimension e ON e.serial = {f.amount;d.area} WHERE %2$s AND %3$s GROUP BY 1, 2",
            "SELECT f.$, d.name, %1$s, e.kind, sum(f.amount) FROM fact f {JOIN;LEFT JOIN} dimension d ON d.$ = f.$ LEFT JOIN dimension e ON e.serial = d.area WHERE %2$s AND %3$s AND f.id < 9000 GROUP BY 1, 2, 3, 4",
            "SELECT %1$s, count(*) FROM fact f JOIN dimension d ON d.area %% 3 = f.amount %% 3 AND d.$ = f.$ JOIN dimension e ON e.gapped = f.amount AND e.kind = d.kind WHERE %2$s AND %3$s GROUP BY 1",
            "SELECT f.id, f.amount, %1$s FROM fact f LEFT JOIN dimension d ON d.$ = f.$ AND %2$s WHERE f.id %% 40 = 0 AND %3$s",
            "SELECT f.channel, count(*), sum(f.amount) FROM fact f WHERE f.$ {IN;NOT IN} (SELECT d.$ FROM dimension d WHERE %2$s) {AND;OR} %3$s GROUP BY 1",
            "SELECT count(*) FILTER (WHERE f.$ IN (SELECT d.$ FROM dimension d WHERE %2$s)) FROM fact f WHERE %3$s");
    try (DifferentialSession session = openSession()) {
      for (int index = 0; index < QUERY_COUNT * SCALE; index++) {
        String template = templates.get(index % templates.size());
        session.compareRows(
            generator
                .expandTemplate(template.formatted(ATTRIBUTE, DIMENSION_FILTER, FACT_FILTER), 0)
                .replace("$", random.chooseOne(KEYS)));
      }
    }
  }

  @Test
  void joinSeesEachLoadOfTheDimension() throws Exception {
    String sql =
        "SELECT d.kind, count(*) FROM fact f JOIN dimension d ON d.sparse = f.sparse GROUP BY 1";
    try (DifferentialSession session = openSession()) {
      session.compareRows(sql);
      loadDimension(session, 6001, 6500);
      session.compareRows(sql);
    }
  }

  @Test
  void laterJoinDoesNotReadTheDimension() throws Exception {
    String sql =
        "SELECT d.area, count(*) FROM fact f LEFT JOIN dimension d ON d.serial = f.serial WHERE f.amount <> %d GROUP BY 1";
    try (DifferentialSession session = openSession()) {
      session.compareRows(sql.formatted(1));
      assertThat(countRowsRead(session, Mode.CACHED, sql.formatted(2)))
          .isLessThanOrEqualTo(countRowsRead(session, Mode.UNCACHED, sql.formatted(2)) - 6000);
    }
  }

  @Test
  void disjunctionReadsOnlyThePagesOfItsOperands() throws Exception {
    String sql = "SELECT sum(amount) FROM fact WHERE ";
    try (DifferentialSession session = openSession()) {
      session.compareRows(sql + "serial = 500000 OR sparse = 12345");
      assertThat(countRowsRead(session, Mode.UNCACHED, sql + "serial = 500000 OR sparse = 12345"))
          .isLessThanOrEqualTo(
              countRowsRead(session, Mode.UNCACHED, sql + "serial = 500000")
                  + countRowsRead(session, Mode.UNCACHED, sql + "sparse = 12345"));
    }
  }

  private static long countRowsRead(DifferentialSession session, Mode mode, String sql)
      throws Exception {
    return session.explainAnalyze(mode, sql).required("rows_read").asLong();
  }

  @Test
  void keySetSkipsChunks() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.assertPrunes(
          "SELECT sum(amount) FROM fact WHERE serial IN (SELECT gapped * 2 + 800000 FROM dimension WHERE serial > 3000)");
    }
  }
}
