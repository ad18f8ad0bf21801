package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * The plans that omit rows or groups by a bound return PostgreSQL's first ones, also among NaN,
 * infinities, signed zeros, NULLs, overflowing sums and ties.
 */
class TopBoundDifferentialTest extends DifferentialTestBase {
  /** Enough for each plan to apply. */
  private static final int ROW_COUNT = 72_000;

  private static final int PAIR_COUNT = ROW_COUNT / 2;
  private static final int QUERY_COUNT = 30 * SCALE;

  /** Their sums are exact in any order. */
  private static final List<String> SUMMABLE_COLUMNS =
      List.of("infinite", "undefined", "zeros", "sparse", "huge", "wide", "price");

  private static final List<String> COLUMNS =
      Stream.concat(SUMMABLE_COLUMNS.stream(), Stream.of("vast", "low", "high", "label")).toList();

  private final RandomSource random = new RandomSource(SEED, 1);

  /**
   * Each {@code pair} has two rows, in different loads. The keys {@code skewed}, {@code signed} and
   * {@code name} have a few large groups among many small ones.
   */
  @BeforeAll
  static void createTable() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "samples",
          "id integer, pair integer, skewed integer, signed float8, name text, infinite float8,"
              + " undefined real, zeros float8, vast float8, low float8, high float8,"
              + " sparse integer, huge bigint, wide numeric(25, 2), price numeric(10, 2),"
              + " label text",
          "");
      for (int load = 0; load < 2; load++) {
        StringBuilder csv = new StringBuilder();
        for (int pair = 0; pair < PAIR_COUNT; pair++) {
          csv.append(generateRow(random, load, pair));
        }
        session.loadCsv("samples", csv.toString());
      }
    }
  }

  private static String generateRow(RandomSource random, int load, int pair) {
    int rank = (int) Math.pow(random.drawBoolean(0.3) ? 300 : 1e7, random.drawDouble());
    Supplier<String> number = () -> Double.toString(random.drawInt(-400_000, 400_000) / 4.0);
    boolean isOutlier = load == 0 && pair % 9000 == 17;
    return Stream.of(
            load * PAIR_COUNT + pair,
            pair == 5 ? "" : pair,
            rank == 2 ? "" : rank,
            rank == 1 ? random.chooseOne("0", "-0") : rank == 2 ? "NaN" : rank,
            rank == 3 ? "" : "name" + rank,
            isOutlier ? (pair < PAIR_COUNT / 2 ? "-Infinity" : "Infinity") : number.get(),
            isOutlier ? "NaN" : pair % 5000 == 3 ? "" : number.get(),
            random.chooseOne("0", "-0", "-1", "0", "-0", "1"),
            random.drawInt(-170_000, 170_000) + "e303",
            // The difference within an outlier's pair overflows.
            isOutlier ? "-1.7e308" : random.drawInt(20_000, 170_000) + "e303",
            isOutlier ? "1.7e308" : random.drawInt(-170_000, -20_000) + "e303",
            random.drawBoolean(0.001) || rank == 4 ? "" : random.drawInt(-50, 1000),
            rank % 50 == 7 ? random.drawBits(64) : random.drawInt(0, 9),
            random.drawBits(60) + "000.25",
            random.drawBoolean(0.5) ? "" : random.drawInt(rank == 5 ? -9000 : -90, 900) + ".50",
            random.drawBoolean(0.01) ? "" : "label" + random.drawInt(0, 30_000))
        .map(Object::toString)
        .collect(Collectors.joining(",", "", "\n"));
  }

  @Test
  void interpolationsBeyondTheValuesOfTheirGroupsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String ranking :
          List.of(
              "percentile_cont(0.9) WITHIN GROUP (ORDER BY infinite) DESC",
              "percentile_cont(0.9) WITHIN GROUP (ORDER BY undefined) DESC",
              "percentile_cont(0.5) WITHIN GROUP (ORDER BY low) DESC",
              "percentile_cont(0.5) WITHIN GROUP (ORDER BY high DESC) ASC",
              "percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY huge) DESC",
              "percentile_cont(NULL::float8) WITHIN GROUP (ORDER BY wide) DESC",
              "percentile_disc(NULL::float8) WITHIN GROUP (ORDER BY wide) DESC",
              "avg(wide * 1e400) DESC")) {
        String aggregate = ranking.substring(0, ranking.lastIndexOf(' '));
        session.compareOutcomes(
            "SELECT pair, %s FROM samples GROUP BY 1 ORDER BY 2%s, 1 LIMIT 5"
                .formatted(aggregate, ranking.substring(aggregate.length())),
            Mode.UNCACHED);
      }
    }
  }

  @Test
  void finiteInterpolationsUseBounds() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String direction : List.of("ASC", "DESC")) {
        String sql =
            "SELECT id, percentile_cont(0.9) WITHIN GROUP (ORDER BY undefined) FROM samples"
                + " GROUP BY 1 ORDER BY 2 %s, 1 LIMIT 40".formatted(direction);
        session.compareRows(sql);
        assertThat(usesBounds(session, sql)).as(sql).isTrue();
      }
    }
  }

  @Test
  void groupsByExtremesMatch() throws Exception {
    compareGroups(
        List.of("pair", "id", "pair, zeros"),
        () -> {
          String column = random.chooseOne(COLUMNS);
          String within = " WITHIN GROUP (ORDER BY " + column + drawDirection() + ")";
          String fraction = random.chooseOne("(0)", "(0.3)", "(0.999999)", "(1)");
          return switch (random.drawInt(0, column.equals("label") ? 3 : 6)) {
            case 0 -> "min(" + column + ")";
            case 1 -> "max(" + column + ")";
            case 2 -> "mode()" + within;
            case 3 -> "percentile_disc" + fraction + within;
            case 4 -> "avg(" + random.chooseOne(SUMMABLE_COLUMNS) + ")";
            default -> "percentile_cont" + fraction + within;
          };
        },
        this::drawDirection);
  }

  @Test
  void groupsByCountsAndSumsMatch() throws Exception {
    compareGroups(
        List.of("skewed", "signed", "name", "skewed, name", "skewed / 2.0"),
        () ->
            random.chooseOne(
                "count(*)",
                "count(price)",
                "count(DISTINCT zeros)",
                "count(DISTINCT label)",
                "sum(sparse)",
                "sum(DISTINCT sparse)",
                "sum(huge)",
                "sum(-price)",
                "sum(price)",
                "sum(coalesce(price, 0))"),
        () -> " DESC");
  }

  @Test
  void rowsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (int query = 0; query < QUERY_COUNT; query++) {
        session.compareOutcomes(
            "SELECT id FROM samples ORDER BY %s%s%s, %s%s%s, id %s"
                .formatted(
                    random.chooseOne(COLUMNS),
                    drawDirection(),
                    drawNullOrder(),
                    random.chooseOne(COLUMNS),
                    drawDirection(),
                    drawNullOrder(),
                    drawLimit()),
            Mode.UNCACHED);
      }
    }
  }

  private void compareGroups(
      List<String> keyLists, Supplier<String> aggregates, Supplier<String> directions)
      throws Exception {
    int boundedCount = 0;
    try (DifferentialSession session = openSession()) {
      for (int query = 0; query < QUERY_COUNT; query++) {
        String keys = random.chooseOne(keyLists);
        String sql =
            "SELECT %s AS key_first, %s%s AS key_rank, %s AS key_other FROM samples GROUP BY %s %s ORDER BY 2%s%s, %s %s"
                .formatted(
                    keys.split(",", -1)[0],
                    aggregates.get(),
                    random.drawBoolean(0.2) ? " FILTER (WHERE zeros < 0)" : "",
                    aggregates.get(),
                    keys,
                    random.drawBoolean(0.15) ? "HAVING count(price) > 0" : "",
                    directions.get(),
                    drawNullOrder(),
                    keys + drawDirection(),
                    drawLimit());
        session.compareOutcomes(sql, Mode.UNCACHED);
        boundedCount += boundedCount < 3 && usesBounds(session, sql) ? 1 : 0;
      }
    }
    assertThat(boundedCount).isEqualTo(3);
  }

  private static boolean usesBounds(DifferentialSession session, String sql) throws SQLException {
    return session.explainAnalyze(Mode.UNCACHED, sql).required("bounded_top_groups").asLong() > 0;
  }

  private String drawDirection() {
    return random.chooseOne(" ASC", " DESC");
  }

  private String drawNullOrder() {
    return random.chooseOne(" NULLS FIRST", " NULLS LAST");
  }

  private String drawLimit() {
    return random.chooseOne("LIMIT 1", "LIMIT 5", "LIMIT 30", "LIMIT 10 OFFSET 25");
  }
}
