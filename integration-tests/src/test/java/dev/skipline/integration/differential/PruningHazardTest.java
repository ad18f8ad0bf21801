package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The ways in which data skipping has given wrong answers in other systems. Each test compares
 * every combination of operator and boundary value, and asserts that pruning did reduce the bytes
 * read.
 */
class PruningHazardTest extends DifferentialTestBase {
  private static final List<String> OPERATORS =
      List.of("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM");
  private static final int ROWS_PER_LOAD = 2500;

  private DifferentialSession session;

  @BeforeEach
  void connect() throws Exception {
    session = openSession();
  }

  @AfterEach
  void verifyResults() throws Exception {
    try (var closed = session) {
      closed.executeOnBoth("DROP TABLE IF EXISTS hazard");
    }
  }

  @Test
  void nanIsGreaterThanEveryBound() throws Exception {
    for (String type : List.of("real", "double precision")) {
      createTable(
          type,
          "1",
          "CASE WHEN n = 1700 THEN 'NaN'::float8 ELSE 1 END",
          "'NaN'",
          "n / 4.0",
          "(ARRAY['-Infinity', 'Infinity', 'NaN', NULL])[n % 4 + 1]");
      compareAllOperators("v", "1", "300.25", "'NaN'", "'Infinity'", "'-Infinity'");
      assertAllPrune("v = 'NaN'", "v > 'Infinity'", "v <> 1 AND v <> 'NaN'", "NOT v <= 1000");
    }
  }

  @Test
  void stringBoundsAreUnsignedAndSurviveTruncation() throws Exception {
    createTable(
        "text",
        "repeat('p', 300) || n",
        "repeat('p', 300) || 'z' || n",
        "repeat('😀', n % 40) || 'é'",
        "(ARRAY['', ' ', 'a', 'a ', 'a' || chr(1)])[n % 5 + 1]",
        "chr(126 + n % 4)",
        "repeat(chr(1114111), 20 + n % 20)",
        "chr(65518) || n");
    compareAllOperators(
        "v",
        "''",
        "'a'",
        "'a '",
        "chr(127)",
        "chr(128)",
        "'😀'",
        "chr(65518)",
        "repeat('p', 16)",
        "repeat('p', 300)",
        "repeat('p', 300) || 999",
        "repeat('p', 300) || 'z999'",
        "repeat('😀', 39) || 'é'",
        "repeat(chr(1114111), 39)");
    assertAllPrune(
        "v LIKE repeat('p', 300) || 'z%'",
        "v LIKE '😀%é'",
        "v LIKE chr(127) || '%'",
        "v LIKE chr(1114111) || '%'",
        "v NOT LIKE 'p%'",
        "v > 'z'",
        "v = ''");
  }

  @Test
  void columnsWithoutStatisticsAreNull() throws Exception {
    createTable("integer", "n", "NULL", "nullif(n, 2000)", "n");
    session.executeOnBoth("ALTER TABLE hazard ADD COLUMN added integer");
    session.loadQueryResult(
        "hazard",
        "SELECT date '2025-01-01', hashint4(n), n, nullif(n, 7) FROM generate_series(1, 5000) AS n");
    compareAllOperators("added", "0", "8", "NULL");
    compareAllOperators("coalesce(added, 0)", "0", "8");
    compareAllOperators("(v IS NULL)", "true", "(added IS NULL)");
    session.compareRows("SELECT count(v), count(added), min(added), max(added) FROM hazard");
    assertAllPrune("v IS NULL", "added IS NOT NULL", "added IS NULL AND v IS NULL", "added > 4000");
  }

  @Test
  void membershipProbesIgnoreWidthAndSign() throws Exception {
    for (String type : List.of("smallint", "integer", "bigint", "numeric(12,2)")) {
      createTable(
          type,
          "hashint4(n) % 16000 * 2",
          "CASE n WHEN 9 THEN -1 ELSE hashint4(-n) % 16000 * 2 END",
          "CASE n WHEN 9 THEN 255 ELSE hashint4(n + 9000) % 16000 * 2 END",
          "(ARRAY[-32768, 32767, 1])[n % 3 + 1]");
      compareAllOperators(
          "v",
          "(-1)::smallint",
          "(-1)::bigint",
          "255.0",
          "255.001",
          "255::real",
          "65535",
          "4294967295",
          "18446744073709551615");
      assertAllPrune(
          "v = (-1)::smallint",
          "v = (-1)::bigint",
          "v = 255.0",
          "v = 255::float8",
          "v IN (65535, 4294967295, 255)");
    }
  }

  @Test
  void bothZerosMatch() throws Exception {
    createTable(
        "double precision",
        "'-0'",
        "0",
        "CASE n WHEN 9 THEN '-0'::float8 ELSE hashint4(n) END",
        "n",
        "-n",
        "n + 0.1");
    compareAllOperators("v", "0", "'-0'", "'5e-324'", "0.1::real + 1");
    assertAllPrune("v = 0", "v = '-0'", "v IN ('-0', 0.25)");
    session.compareRows("SELECT v::text, count(*) FROM hazard WHERE v = 0 GROUP BY 1");
  }

  @Test
  void timeBoundsKeepMicrosecondsZonesAndExtremes() throws Exception {
    List<String> instants =
        List.of(
            "'1970-01-01 00:00Z'",
            "'2024-11-03 06:00Z'",
            "'0001-01-02 00:00Z'",
            "'2262-04-11 23:47:16.854775Z'",
            "'9999-12-30 00:00Z'");
    createTable(
        "timestamptz",
        instants.stream()
            .map(instant -> "timestamptz " + instant + " + (n - 1501) * interval '1 microsecond'")
            .toArray(String[]::new));
    compareAllOperators("v", instants.toArray(String[]::new));
    compareAllOperators("v", "'1970-01-01 00:00:00.000999Z'", "'1969-12-31 23:59:59.9985Z'");
    for (String zone : TIME_ZONES) {
      session.setTimeZone(zone);
      compareAllOperators("v::date", "'1969-12-31'");
      compareAllOperators("v::timestamp", "'2024-11-03 01:30'");
      assertAllPrune(
          "v::date = '1969-12-31'",
          "date_trunc('hour', v) = '2024-11-03 01:00'",
          "extract(year from v) > 2200",
          "v < date '1970-01-01'");
    }
  }

  @Test
  void theFirstAndLastTimeOfAPartAreInclusive() throws Exception {
    String time = "timestamptz '1970-01-01 00:00Z' + ($ - 1501) * interval '1 microsecond'";
    // The first load spans midnight, so it becomes two parts.
    createTableWithOptions(
        "time_column = 'v'",
        "timestamptz",
        time.replace("$", "n"),
        time.replace("$", "nullif(n, 7) + 2500"));
    compareAllOperators(
        "v",
        Stream.of("1", "1024", "1025", "1500", "1501", "2500", "2501", "5000")
            .map(row -> time.replace("$", row))
            .toArray(String[]::new));
    assertAllPrune("v >= " + time.replace("$", "2500"), "v <= " + time.replace("$", "1501"));
  }

  @Test
  void onlyMonotonicFunctionsAreInverted() throws Exception {
    createTable("integer", "n - 1250", "n + 8000", "-n - 8000", "n + 16777000");
    for (String function :
        List.of(
            "abs(v)",
            "v % 1000",
            "v / -1000",
            "5 - v",
            "v * 0",
            "v::real",
            "v::boolean::int",
            "v::bigint * v")) {
      compareAllOperators(function, "0", "16777216");
    }
    compareAllOperators("v::text", "'9000'");
    assertAllPrune("v / -1000 > 7", "5 - v > 8000", "v::real = 16777216", "v * 1.5 < -9000");

    createTable(
        "timestamp",
        "timestamp '2024-01-28' + n * interval '3 minutes'",
        "timestamp '2024-03-10' + n * interval '7 seconds'",
        "timestamp '2020-01-01' + n * interval '1 hour'");
    session.setTimeZone("America/New_York");
    compareAllOperators("v + interval '1 month'", "'2024-02-29 12:00'");
    compareAllOperators("v::timestamptz", "'2024-03-10 03:30'");
    compareAllOperators("extract(month from v)", "2");
    assertAllPrune("v::timestamptz >= '2024-03-10 03:30'", "v + interval '1 day' >= '2024-03-11'");
  }

  @Test
  void printedAndShiftedTimesPrune() throws Exception {
    for (String options : List.of("time_column = 'v'", "time_column = 'load_day'")) {
      createTableWithOptions(
          options,
          "timestamptz",
          "timestamptz '2024-01-27 00:00Z' + n * interval '3 minutes'",
          "timestamptz '2024-02-09 12:00Z' + n * interval '1 minute'",
          "timestamptz '2024-03-09 00:00Z' + nullif(n, 9) * interval '1 minute'",
          "timestamptz '2024-11-02 12:00Z' + n * interval '1 minute'");
      for (String zone : List.of("UTC", "America/New_York", "Asia/Kolkata")) {
        session.setTimeZone(zone);
        compareAllOperators("v + interval '1 month'", "'2024-02-29 12:00'", "'2024-03-10 03:30'");
        compareAllOperators("v - interval '1 month'", "'2024-10-03 01:30'");
        compareAllOperators("v + interval '1 day'", "'2024-03-10 03:10'", "'2024-11-04 01:30'");
        compareAllOperators("timestamptz '2024-03-11' - v", "interval '1 month'", "'25 hours'");
        compareAllOperators("to_char(v, 'YYYY-MM-DD HH24')", "'2024-11-03 01'");
        assertAllPrune(
            "to_char(v, 'YYYY-MM-DD') = '2024-03-10'",
            "to_char(v, 'Mon DD HH24:MI') IN ('Nov 03 01:30', 'Mar 10 02:30')",
            "v::text LIKE '2024-11-03 01%'",
            "left(v::text, 7) = '2024-11'",
            "substring(v::text, 6, 5) = '02-10'",
            "v::text = '2024-11-03 01:30:00-05'",
            "coalesce(to_char(v, 'MM'), '03') = '03'",
            "extract(month from v) = 2 AND extract(dow from v) = 6",
            "timestamptz '2024-11-04' - v < interval '1 day'",
            "extract(epoch from timestamptz '2024-11-04' - v) / 3600 < 24 AND v > '2024-03-01'",
            "extract(day from v - timestamptz '2024-03-09') = 1",
            "v + interval '1 month' > '2024-12-01'");
      }
    }
  }

  @Test
  void anyPredicatePrunesByValueSetsAndShortRanges() throws Exception {
    createTable(
        "text",
        "(ARRAY['Berlin', 'Zurich', 'Aachen'])[n % 3 + 1]",
        "(ARRAY['Paris', 'Aarhus', 'zagreb', NULL])[n % 4 + 1]",
        "(ARRAY['BERLIN', 'É', '10'])[n % 3 + 1]",
        "'Cairo' || n",
        "'cAIRO' || n",
        "n");
    compareAllOperators("lower(v)", "'berlin'", "'cairo7'", "'Berlin'", "'É'", "''");
    compareAllOperators("CASE WHEN v < 'B' THEN 'x' WHEN payload > 0 THEN v END", "'x'", "'Paris'");
    // A part that drops the first 20 residuals evaluates a later one, on another column.
    session.compareRows(
        formatQuery(
            "(load_day > '2024-01-01' AND payload > 2147483646"
                + IntStream.range(2, 22)
                    .mapToObj(divisor -> " AND payload % " + divisor + " = 0")
                    .collect(Collectors.joining())
                + ") OR length(v) = 6"));
    for (String pattern : List.of("^Cairox?1", "^Cairo|^c", "(?i)^cairo", "^C*AIRO", "ro(1|2)3")) {
      session.compareRows(formatQuery("v ~ '" + pattern + "'"));
    }
    session.compareRows(formatQuery("CASE WHEN v ~ '^[0-9]+$' THEN v::int END = 10"));
    assertAllPrune(
        "lower(v) = 'berlin'",
        "upper(v) IN ('CAIRO77', '10')",
        "v ILIKE 'cairo77'",
        "v ILIKE 'pa_is%'",
        "v ~ 'ris$'",
        "v ~ '^(Cai)ro1+7?$'",
        "length(v) = 1",
        "coalesce(reverse(v), 'x') = 'x'",
        "CASE WHEN v = 'Paris' THEN 'A' WHEN v IS NULL THEN 'A' WHEN payload > 0 THEN 'B' END = 'A'");
    for (String type : List.of("integer", "numeric(9,2)")) {
      createTable(type, "n % 3", "nullif(n % 9, 4) + 500", "n * 1000", "n % 200 - 900", "-n * 77");
      compareAllOperators("v::text", "'501'", "'501.00'", "'0501'", "' 501'", "'-0'", "'x'");
      session.compareRows(formatQuery("v <> 0 AND 1000 / v = 500"));
      assertAllPrune("v::text IN ('7000', '7000.00')", "abs(v) = 501", "v::text LIKE '50%'");
    }
  }

  @Test
  void negationOfAPartlyTranslatedConjunctionKeepsRows() throws Exception {
    createTable("integer", "n", "n + 10000", "nullif(n % 50, 0)", "NULL", "n + 20000");
    for (String range : List.of("v > 5000", "v IS NULL", "v IN (1, NULL)")) {
      for (String operator : List.of("AND", "OR")) {
        String predicate = "(" + range + " " + operator + " nullif(payload % 3, 0) = 1)";
        for (String test :
            List.of(
                "NOT $", "$ IS NOT TRUE", "$ IS NOT FALSE", "$ IS NULL", "NOT (v < 9 OR NOT $)")) {
          session.compareRows(formatQuery(test.replace("$", predicate)));
        }
      }
    }
    assertAllPrune(
        "NOT (v > 5000 OR payload % 3 = 1)", "NOT (v < 15000 OR (v > 0 AND payload % 3 = 1))");
  }

  @Test
  void topNRespectsNullOrderAndLimitCountsMatches() throws Exception {
    createTable(
        "integer", "n", "nullif(n, 77) + 5000", "n / 2 + 10000", "n + 20000", "10000", "-n");
    List<String> orders = List.of("", "DESC", "NULLS FIRST", "DESC NULLS LAST");
    for (String order : orders) {
      for (String filter : List.of("true", "payload % 100 = 0", "v IS DISTINCT FROM 22500")) {
        for (String limit : List.of("1", "3 OFFSET 2499", "2502")) {
          session.compareRows(
              "SELECT v, payload FROM hazard WHERE "
                  + filter
                  + " ORDER BY v "
                  + order
                  + ", payload LIMIT "
                  + limit);
          session.compareRows(
              "SELECT count(*) FROM (SELECT v FROM hazard WHERE "
                  + filter
                  + " LIMIT "
                  + limit
                  + ") AS limited");
        }
      }
    }
    // Each node has a threshold of its own, so routing can make them read all of the six loads.
    // These days are read last, and each lies within the range of the later ones.
    for (int age = 1; age <= 16; age++) {
      session.loadQueryResult(
          "hazard",
          "SELECT date '2024-01-01' - %d, hashint4(n * 100 - %1$d), 10000 + (n %% 2 * 2 - 1) * (100 - %1$d) FROM generate_series(1, %d) AS n"
              .formatted(age, ROWS_PER_LOAD));
    }
    for (String order : orders) {
      session.assertPrunes(
          "SELECT v, payload FROM hazard ORDER BY v " + order + ", payload LIMIT 5");
    }
  }

  @Test
  void cacheKeysIncludeSettingsAndPartialReadsAreNotCached() throws Exception {
    String times = "timestamptz '2024-11-02' + n * interval '1 minute'";
    createTable("timestamptz", times, times, times + " + interval '1 year'");
    for (String zone : TIME_ZONES) {
      session.setTimeZone(zone);
      for (String key :
          List.of(
              "v::date",
              "extract(hour from v)",
              "left(v::text, 13)",
              "to_char(v, 'HH24')",
              "date_trunc('day', v)",
              "extract(epoch from v + interval '1 day' - v)")) {
        session.compareRows(
            "SELECT " + key + ", sum(payload) FROM hazard WHERE v < '2024-11-03 12:00' GROUP BY 1");
      }
    }
    for (String query :
        List.of(
            "SELECT payload FROM hazard WHERE payload > 0",
            "SELECT DISTINCT payload % 500 FROM hazard")) {
      for (String limit : List.of("1", "100", "ALL")) {
        session.compareRows("SELECT count(*) FROM (" + query + " LIMIT " + limit + ") AS limited");
      }
      session.compareRows("SELECT EXISTS (" + query + ")");
      session.compareRows(query);
      assertThat(session.measureBytesRead(Mode.CACHED, query))
          .as(query)
          .isLessThan(session.measureBytesRead(Mode.UNCACHED, query));
    }
  }

  /**
   * Creates a table with a load, on a day of its own, per element of {@code valueExpressions}. Each
   * gives the column {@code v} as a function of the row number {@code n}.
   */
  private void createTable(String type, String... valueExpressions) throws Exception {
    createTableWithOptions("time_column = 'load_day'", type, valueExpressions);
  }

  private void createTableWithOptions(String options, String type, String... valueExpressions)
      throws Exception {
    session.executeOnBoth("DROP TABLE IF EXISTS hazard");
    session.createTable("hazard", "load_day date, payload integer, v " + type, options);
    for (int load = 0; load < valueExpressions.length; load++) {
      session.loadQueryResult(
          "hazard",
          "SELECT date '2024-01-01' + %d, hashint4(n * 10 + %1$d), %s FROM generate_series(1, %d) AS n"
              .formatted(load, valueExpressions[load], ROWS_PER_LOAD));
    }
  }

  private void compareAllOperators(String value, String... bounds) {
    for (String bound : bounds) {
      OPERATORS.forEach(
          operator -> session.compareRows(formatQuery(value + " " + operator + " " + bound)));
    }
  }

  private void assertAllPrune(String... predicates) throws SQLException {
    for (String predicate : predicates) {
      // The first conjunct makes a scan read the incompressible column of every page that it
      // visits.
      session.assertPrunes(formatQuery("payload % 1000 <> 0 AND " + predicate));
    }
  }

  private static String formatQuery(String predicate) {
    return "SELECT count(*), sum(payload), min(v) AS key_min, max(v) AS key_max FROM hazard WHERE "
        + predicate;
  }
}
