package dev.skipline.integration.differential;

import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random transactions of INSERT, COPY, CREATE TABLE AS, TRUNCATE, DDL and savepoints on both
 * systems. It compares each outcome, what the transaction then reads, and after its end what other
 * sessions read. Its few queries repeat, so a stale cache, index or rollup shows.
 */
class WriteDifferentialTest extends DifferentialTestBase {
  private static final int TRANSACTION_COUNT = 30 * SCALE;
  private static final List<String> TABLES = List.of("first", "second");
  private static final String COLUMNS =
      "(id int NOT NULL, day date, k int, s varchar(4), amount numeric(8, 2))";
  private static final String OPTIONS = "{WITH (time_column = 'day', cluster_by = 'k')}";
  private static final String SOURCE =
      "SELECT i AS id, date '2027-01-01' + i % 2 AS day, i % 5 AS k, ('s' || i % 3)::varchar(4) AS s, (i / 8.0)::numeric(8, 2) AS amount FROM generate_series(1, $n) i";

  /** $t and $u are tables, $n is a number and $row a row of values. */
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO $t VALUES $row",
          "INSERT INTO $t VALUES $row, $row, $row",
          "INSERT INTO $t (k, id) VALUES (DEFAULT, $n), ($n % 5, '$n')",
          "INSERT INTO $t " + SOURCE,
          "INSERT INTO $t SELECT * FROM $u WHERE id % 4 = $n % 4 AND k < 3",
          "INSERT INTO $t (id, k, amount) SELECT count(*), k, avg(amount) FROM $u GROUP BY k",
          "INSERT INTO $t SELECT DISTINCT a.id, b.day FROM $t a JOIN $u b USING (id) ORDER BY 1",
          "INSERT INTO $t (id) SELECT 100 / (k - 4) FROM $u WHERE id = $n",
          "WITH w AS (SELECT id, k FROM $u WHERE id < $n) INSERT INTO $t (k, id) SELECT k, min(id) FROM w GROUP BY k",
          "TRUNCATE $t",
          "DROP TABLE $t; CREATE TABLE $t " + COLUMNS + OPTIONS + "; INSERT INTO $t VALUES $row",
          "CREATE TABLE copy AS TABLE $u; DROP TABLE $t; CREATE TABLE $t "
              + OPTIONS
              + " AS TABLE copy; DROP TABLE copy",
          "CREATE TABLE IF NOT EXISTS $t AS TABLE $u",
          "DROP TABLE scratch; SELECT * INTO TEMP scratch FROM $t WHERE k <> 1",
          "INSERT INTO scratch SELECT * FROM $t WHERE k = $n % 5",
          "TRUNCATE scratch, $t; INSERT INTO scratch " + SOURCE,
          "INSERT INTO $t SELECT * FROM scratch WHERE id < $n");

  private static final List<String> QUERIES =
      List.of(
          "TABLE $t",
          "SELECT id, k FROM $t WHERE s = 's1'",
          "SELECT k, count(*), sum(amount) FROM $t GROUP BY k",
          "SELECT count(*), max(day) FROM $t");

  private DifferentialSession session;
  private RandomSource random;

  @ParameterizedTest
  @ValueSource(strings = {"auto", "always"})
  void transactionsMatch(String distribution) throws Exception {
    random = new RandomSource(SEED, distribution.length());
    try (DifferentialSession opened = openSession()) {
      session = opened;
      session.executeOnSkipline("SET skipline.distribution = " + distribution);
      for (String table : TABLES) {
        session.compareStatement(
            "DROP TABLE IF EXISTS %s; CREATE TABLE %1$s %s %s".formatted(table, COLUMNS, OPTIONS));
      }
      session.compareStatement("CREATE TEMP TABLE scratch " + COLUMNS);
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        if (index == TRANSACTION_COUNT / 2) {
          compactTable(random.chooseOne(TABLES));
        }
        runTransaction();
        QUERIES.forEach(query -> session.compareRows(expandTemplate(query)));
      }
    }
  }

  @Test
  void createdTablesKeepFractionDigits() throws Exception {
    try (DifferentialSession opened = openSession()) {
      opened.executeOnBoth(
          "CREATE TABLE rounded (a timestamp(0), b timestamp(0), c timestamptz(2), d time(1), e timestamp)");
      opened.executeOnBoth("CREATE VIEW rounded_view AS SELECT a, e::timestamp(3) FROM rounded");
      for (String query : ExpressionGenerator.readResourceLines("fraction-digits.sql", "--")) {
        opened.executeOnBoth("BEGIN; CREATE TABLE created AS " + query);
        opened.compareOutcomes(
            "SELECT format_type(atttypid, atttypmod) /* %s */ FROM pg_attribute WHERE attrelid = 'created'::regclass AND attnum > 0 ORDER BY attnum"
                .formatted(query),
            DifferentialSession.Mode.CACHED);
        opened.executeOnBoth("ROLLBACK");
      }
      opened.executeOnBoth("CREATE TABLE created AS SELECT a FROM rounded");
      opened.executeOnBoth("INSERT INTO created VALUES ('2027-01-01 00:00:00.6')");
      opened.compareRows("TABLE created");
      opened.executeOnBoth("DROP VIEW rounded_view");
    }
  }

  @Test
  void createdTablesKeepOnlyDeclaredPrecisions() throws Exception {
    try (DifferentialSession opened = openSession()) {
      opened.executeOnBoth(
          "CREATE TABLE priced (a numeric(4, 2), b numeric(3, 2), s varchar(2), t varchar(3))");
      opened.executeOnBoth("INSERT INTO priced VALUES (1.25, 0.75, 'ab', 'abc')");
      for (String value :
          List.of(
              "a",
              "0.25",
              "-a",
              "a * 2",
              "abs(a)",
              "min(a) OVER ()",
              "lag(a) OVER ()",
              "coalesce(a, a)",
              "coalesce(a, b)",
              "nullif(a, 0)",
              "b::numeric(4, 2)",
              "0.25::numeric(4, 2)",
              "0.25::numeric(19, 2)",
              "(SELECT a)",
              "(SELECT max(a) FROM priced)",
              "a FROM priced UNION SELECT b",
              "s",
              "s::varchar(3)",
              "min(s) OVER ()",
              "lag(s) OVER ()",
              "coalesce(s, t)",
              "(SELECT max(s) FROM priced)",
              "s FROM priced UNION SELECT t")) {
        opened.executeOnBoth("CREATE TABLE widened (v) AS SELECT " + value + " FROM priced");
        opened.compareStatement(
            "INSERT INTO widened VALUES ('123456789012345678.25') /* %s */".formatted(value));
        opened.compareRows("TABLE widened /* %s */".formatted(value));
        opened.executeOnBoth("DROP TABLE widened");
      }
    }
  }

  @Test
  void assignmentConvertsToTime() throws Exception {
    try (DifferentialSession opened = openSession()) {
      opened.executeOnBoth("CREATE TABLE alarms (start_time time(0))");
      for (String value :
          List.of(
              "timestamp '2027-01-01 06:30:00.6'",
              "timestamptz '2027-01-01 06:30+02'",
              "interval '26 hours'",
              "date '2027-01-01'")) {
        opened.compareStatement("INSERT INTO alarms (start_time) SELECT " + value);
      }
      opened.compareRows("SELECT start_time FROM alarms");
    }
  }

  @Test
  void searchPathCanSelectTheTemporarySchema() throws Exception {
    try (DifferentialSession opened = openSession()) {
      opened.compareStatement("SET search_path = absent, pg_temp, public");
      for (String definition : List.of("plain (id int)", "copied AS SELECT 1 AS id")) {
        opened.compareStatement("CREATE TABLE " + definition);
      }
      opened.compareStatement("INSERT INTO pg_temp.plain TABLE pg_temp.copied");
      opened.compareStatement("DROP TABLE public.plain");
      opened.compareStatement("SET search_path = public, pg_temp");
      opened.compareStatement("CREATE TABLE plain (id int)");
      opened.compareStatement("DROP TABLE public.plain");
    }
  }

  @Test
  void readOnlyTransactionFillsOnlyTemporaryTables() throws Exception {
    try (DifferentialSession opened = openSession()) {
      opened.executeOnBoth("CREATE TABLE permanent (id int)");
      opened.executeOnBoth("CREATE TEMP TABLE notes (id int)");
      opened.executeOnBoth("SET default_transaction_read_only = on");
      for (String sql :
          List.of(
              "INSERT INTO notes VALUES (1)",
              "INSERT INTO permanent VALUES (1)",
              "TRUNCATE notes",
              "CREATE TEMP TABLE more AS TABLE notes")) {
        opened.compareStatement(sql);
      }
      opened.loadCsv("notes", "2\n");
      opened.compareOutcomes("TABLE notes", DifferentialSession.Mode.CACHED);
      opened.executeOnBoth("SET default_transaction_read_only = off");
    }
  }

  @Test
  void materializedViewIsNoTable() throws Exception {
    try (DifferentialSession opened = openSession()) {
      opened.executeOnBoth("CREATE TABLE counted (id int)");
      opened.executeOnBoth(
          "CREATE MATERIALIZED VIEW counts AS SELECT id, count(*) FROM counted GROUP BY id");
      opened.compareStatement("INSERT INTO counts VALUES (1, 1)");
      opened.compareStatement("TRUNCATE counts");
    }
  }

  private void runTransaction() throws Exception {
    if (random.drawBoolean(0.3)) {
      applyChange();
      return;
    }
    session.executeOnBoth("BEGIN");
    boolean hasSavepoint = false;
    for (int count = random.drawInt(1, 6); count > 0; count--) {
      if (random.drawBoolean(0.25)) {
        session.executeOnBoth("SAVEPOINT s");
        hasSavepoint = true;
      }
      boolean hasSucceeded = applyChange();
      if (hasSavepoint && (!hasSucceeded || random.drawBoolean(0.2))) {
        session.executeOnBoth("ROLLBACK TO s");
      } else if (!hasSucceeded) {
        session.executeOnBoth("ROLLBACK");
        return;
      }
      if (random.drawBoolean(0.5)) {
        String query = random.chooseOne(QUERIES);
        session.compareOutcomes(
            expandTemplate(random.drawBoolean(0.25) ? query.replace("$t", "scratch") : query),
            DifferentialSession.Mode.CACHED);
      }
    }
    session.executeOnBoth(random.drawBoolean(0.8) ? "COMMIT" : "ROLLBACK");
  }

  /** Returns whether the change succeeds. */
  private boolean applyChange() throws Exception {
    switch (random.drawInt(0, 9)) {
      case 0 ->
          session.loadCsv(
              random.chooseOne(TABLES), expandTemplate("$n,2027-01-02,1,s1,$n\n$n,,,,\n"));
      case 1 ->
          session.executeOnSkipline(
              expandTemplate("CREATE INDEX IF NOT EXISTS $t_s ON $t (s) INCLUDE (id)"));
      case 2 ->
          session.executeOnSkipline(
              expandTemplate(
                  "CREATE MATERIALIZED VIEW IF NOT EXISTS $t_k AS SELECT k, count(*), sum(amount) FROM $t GROUP BY k"));
      default -> {
        return session.compareStatement(expandTemplate(random.chooseOne(STATEMENTS)));
      }
    }
    return true;
  }

  /** Adds enough loads for a merge, and waits for it. */
  private void compactTable(String table) throws Exception {
    for (int index = 0; index < 8; index++) {
      session.compareStatement(
          "INSERT INTO %s VALUES (%d, '2027-01-01', 1, 's1', 1)".formatted(table, index));
    }
    waitUntilResult(
        "SELECT max(load_count) > 1 FROM system.parts WHERE table_name = '%s' AND projection_name IS NULL"
            .formatted(table),
        "t");
  }

  private String expandTemplate(String template) {
    String sql =
        template.replace("$t", random.chooseOne(TABLES)).replace("$u", random.chooseOne(TABLES));
    return Pattern.compile("\\$(n|row)")
        .matcher(sql)
        .replaceAll(match ->
            match.group(1).equals("n") ? Integer.toString(random.drawInt(1, 60)) : drawRow());
  }

  private String drawRow() {
    return "(%s, %s, %s, %s, %s)"
        .formatted(
            random.drawBoolean(0.04) ? "NULL" : random.drawInt(1, 60),
            random.chooseOne("'2027-01-01'", "timestamp '2027-01-02 10:00'", "NULL"),
            random.chooseOne("1", "2.5", "'4'", "DEFAULT"),
            random.drawBoolean(0.04) ? "'too long'" : random.chooseOne("'s1'", "''", "12", "NULL"),
            random.chooseOne("1.005", "-7", "0.125::float8", "NULL"));
  }
}
