package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Untyped parameters, isolation levels and cursors behave as in PostgreSQL. */
@Timeout(120)
class SessionSemanticsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          now() = $1 | now
          localtimestamp = $1 | NOW
          current_date = $1 | now
          current_date - 1 = $1 | yesterday
          date_trunc('day', now()) = $1 | today
          timestamptz '2020-01-01 00:00Z' = $1 | 2020-01-01 09:00
          date_part($1, timestamp '2020-01-01 11:00') = 11 | hour
          substr('a2cd', $1) = '2cd' | 2
          """)
  void untypedParameterIsAcceptedWithAndWithoutInference(String condition, String value)
      throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("SET TimeZone = 'Asia/Tokyo'");
      for (String other : List.of("$2 = 'x'", "($2 = 'x' OR $2 = 'y')")) {
        client.sendStatement("SELECT " + condition + " AND " + other, value, "x");
        assertThat(client.synchronize()).isEqualTo("1 2 D:t C:SELECT 1 Z:I");
      }
      client.sendParse("", "SELECT " + condition);
      client.sendMessage('D', "S");
      assertThat(client.synchronize()).doesNotContain("E:");
    }
  }

  /** The results are for a parameter that is untyped, text, varchar and bpchar. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          c = $1 | tftt
          c IN ($1) | tftt
          c IN ($1, 'b') | tttt
          c IN (SELECT $1) | fftt
          $1 IN (SELECT c) | tftt
          coalesce(c, 'x') = $1 | tftt
          c = coalesce($1, c) | tftt
          c = least($1, 'b') | fftt
          c = CASE WHEN t > '' THEN $1 END | fftt
          nullif(c, $1) IS NULL | tftt
          array_position(ARRAY[c], $1) = 1 | tttt
          t = $1 | ffft
          t = coalesce($1, t) | ffft
          c = $1 AND t = $1 | tfft
          concat(coalesce($1, 'b'), '.') = 'a .' | tttt
          """)
  void parameterTypeDecidesWhetherTrailingSpacesCount(String condition, String results)
      throws Exception {
    String sql = "SELECT " + condition + " FROM (VALUES ('a'::char(4), 'a'::text)) v(c, t)";
    List<Integer> oids = List.of(0, 25, 1043, 1042);
    try (WireClient client = WireClient.logIn(cluster)) {
      for (int index = 0; index < oids.size(); index++) {
        client.sendMessage('P', "", sql, (short) 1, oids.get(index));
        client.sendValues("a ");
        client.sendMessage('D', "S");
        client.sendValues("a ");
        assertThat(client.synchronize())
            .as("OID %d", oids.get(index))
            .isEqualTo(
                "1 2 D:%1$s C:SELECT 1 t T 2 D:%1$s C:SELECT 1 Z:I"
                    .formatted(results.charAt(index)));
      }
    }
  }

  @Test
  void repeatedParameterHasOneTypeIfInferenceFails() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.sendStatement(
          """
          SELECT date '2027-01-05' = $1 AND date_trunc($2, t) >= $1
          FROM (VALUES (timestamp '2027-01-05 06:00')) v(t) GROUP BY date_trunc($3, t)
          """,
          "2027-01-05 18:00",
          "hour",
          "hour");
      assertThat(client.synchronize()).isEqualTo("1 2 D:t C:SELECT 1 Z:I");
    }
  }

  @Test
  void laterUseOfAParameterHasTheTypeOfTheFirstIfInferenceFails() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.sendStatement(
          "SELECT x / 2.0 = $1 OR x = $1 FROM (VALUES (3, now())) v(x, t)"
              + " GROUP BY x, date_trunc($2, t) ORDER BY date_trunc($3, t)",
          "1.5",
          "hour",
          "hour");
      assertThat(client.synchronize()).isEqualTo("1 2 D:t C:SELECT 1 Z:I");
    }
  }

  @Test
  void implicitRepeatableReadKeepsItsSnapshotUntilItsOwnChange() throws Exception {
    cluster.executeSql("CREATE TABLE events (n int)");
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("SET default_transaction_isolation = 'repeatable read'");
      client.sendStatement("SELECT count(*) FROM events");
      client.sendMessage('H');
      for (String expected : List.of("1", "2", "D:0", "C:SELECT 1")) {
        assertThat(client.readMessage()).isEqualTo(expected);
      }
      cluster.copyCsv("events", "1\n");
      client.sendStatement("SELECT count(*) FROM events");
      assertThat(client.synchronize()).isEqualTo("1 2 D:0 C:SELECT 1 Z:I");
      assertThat(client.runQuery("TABLE events; CREATE TABLE created (n int); TABLE created"))
          .isEqualTo("T D:1 C:SELECT 1 C:CREATE TABLE T C:SELECT 0 Z:I");
    }
  }

  @Test
  void isolationLevelCannotChangeAfterSnapshot() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      assertThat(client.runQuery("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"))
          .isEqualTo("C:SET Z:T");
      assertThat(client.runQuery("SET TRANSACTION ISOLATION LEVEL READ COMMITTED"))
          .isEqualTo("E:25001 Z:E");
    }
  }

  @Test
  void statementTimeoutAppliesToEachFetch() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("CREATE TEMP TABLE fetched AS SELECT generate_series(1, 3) AS id");
      client.runQuery("SET statement_timeout = '3s'; BEGIN");
      client.runQuery("DECLARE a CURSOR FOR SELECT id FROM fetched ORDER BY 1");
      client.runQuery("DECLARE b CURSOR FOR SELECT pg_sleep(id + 600) FROM fetched");
      client.sendParse("", "SELECT generate_series(1, 2)");
      client.sendBind("c", "");
      client.sendMessage('E', "c", 1);
      assertThat(client.synchronize()).contains("D:1");
      Thread.sleep(3200);

      assertThat(client.runQuery("FETCH ALL a")).isEqualTo("T D:1 D:2 D:3 C:FETCH 3 Z:T");
      client.sendMessage('E', "c", 0);
      assertThat(client.synchronize()).contains("D:2").doesNotContain("E:");
      assertThat(client.runQuery("FETCH b")).contains("E:57014");

      client.runQuery("ROLLBACK; SET statement_timeout = 0");
      client.runQuery(
          "BEGIN; DECLARE d CURSOR FOR SELECT pg_sleep(600); SET statement_timeout = 100");
      assertThat(client.runQuery("FETCH d")).contains("E:57014");
    }
  }

  @Test
  void viewThatExceedsALimitOfBindingReportsThatLimit() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("CREATE TABLE listed (id int)");
      // The definition is bound twice, and only both passes together exceed the limit.
      String sql =
          "CREATE MATERIALIZED VIEW listed_counts AS SELECT (id > 0) IN (%strue), count(*) FROM listed GROUP BY 1"
              .formatted("1 BETWEEN 1 AND 2,".repeat(75_000));
      assertThat(client.runQuery(sql)).containsAnyOf("E:54001", "E:53200");
    }
  }

  @Test
  void savepointRollbackClosesOnlyLaterCursors() throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("BEGIN; DECLARE a CURSOR FOR SELECT 1; SAVEPOINT s");
      client.runQuery("DECLARE b CURSOR WITH HOLD FOR SELECT 2; ROLLBACK TO s");
      assertThat(client.runQuery("FETCH a")).isEqualTo("T D:1 C:FETCH 1 Z:T");
      assertThat(client.runQuery("FETCH b")).isEqualTo("E:34000 Z:E");
    }
  }

  @Test
  void subqueryGuardPrecedesCastInHaving() throws Exception {
    cluster.executeSql("CREATE TABLE readings (kind int, value text)");
    cluster.copyCsv("readings", "0,abc\n1,1\n2,7\n");
    cluster.executeSql("CREATE TABLE kinds (kind int)");
    cluster.copyCsv("kinds", "1\n2\n");
    try (WireClient client = WireClient.logIn(cluster)) {
      String sql =
          """
          SELECT kind FROM readings r GROUP BY kind, value
          HAVING EXISTS (SELECT 1 FROM kinds k WHERE k.kind = r.kind) AND value::int > 5
          """;
      assertThat(client.runQuery(sql)).isEqualTo("T D:2 C:SELECT 1 Z:I");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN; %s; COMMIT"})
  void changesClusterSettingBesideTemporaryTable(String template) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("CREATE TEMP TABLE scratch (id integer)");
      for (String value : List.of("off", "on")) {
        client.runQuery(template.formatted("ALTER SYSTEM SET skipline.learning = " + value));
        assertThat(cluster.queryRows("TABLE system.learning_settings").getFirst())
            .startsWith(value.equals("on") ? "t" : "f");
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (day, time) VALUES ($1, $1) | time | 2027-03-04 05:06:07
          (day, time) SELECT $1, $1 | time | 2027-03-04 05:06:07
          (time) SELECT $1 WHERE date '2027-03-04' = $1 | time | 2027-03-04 05:06:07
          (number, label) VALUES ($1, $1) | label | 007
          (ratio, amount) VALUES ($1, $1) | amount | 1.23456789
          """)
  void repeatedParameterIsStoredUnchanged(String rows, String column, String value)
      throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery(
          "CREATE TEMP TABLE stored (day date, time timestamp, number integer, label text, ratio real, amount numeric(12, 8))");
      client.sendStatement("INSERT INTO stored " + rows, value);
      assertThat(client.synchronize()).isEqualTo("1 2 C:INSERT 0 1 Z:I");
      assertThat(client.runQuery("SELECT stored." + column + " FROM stored"))
          .isEqualTo("T D:" + value + " C:SELECT 1 Z:I");
      client.sendMessage('P', "", "INSERT INTO stored " + rows, (short) 0);
      client.sendMessage('D', "S");
      assertThat(client.synchronize()).isEqualTo("1 E:42P08 Z:I");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          007 | D:7
          -007 | D:-7
          '007' | D:007
          1e3 | D:1000
          .50 | D:0.50
          -0 | D:0
          TRUE | D:true
          current_user | E:0A000
          """)
  void executeConvertsTheValueOfItsArgument(String argument, String expected) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("PREPARE echo (text) AS SELECT $1");
      assertThat(client.runQuery("EXECUTE echo (" + argument + ")")).contains(expected + " ");
    }
  }

  @Test
  void privilegeOnUnknownOidIsNull() throws Exception {
    assertThat(cluster.queryRows("SELECT has_table_privilege(987654, 'SELECT') IS NULL"))
        .containsExactly("t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO subnets VALUES ($1) | E:22P02
          SELECT 1 FROM subnets WHERE subnet = $1 | C:SELECT 0
          SELECT 1 FROM subnets WHERE subnet >>= $1 | C:SELECT 0
          """)
  void describedCidrParameterIsNotMasked(String sql, String expected) throws Exception {
    try (WireClient client = WireClient.logIn(cluster)) {
      client.runQuery("CREATE TEMP TABLE subnets (subnet cidr)");
      client.sendParse("", sql);
      client.sendMessage('D', "S");
      client.sendValues("192.168.1.7/24");
      assertThat(client.synchronize()).endsWith(expected + " Z:I");
    }
  }
}
