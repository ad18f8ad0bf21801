package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.copyCsv;
import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.TestCluster.readRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What restricted users can do and learn, on each path of a cluster with two brokers. */
@Execution(ExecutionMode.SAME_THREAD)
class AccessControlTest {
  private static final String PASSWORD = "secret";

  /** Occurs only in the rows and columns that the analyst's views hide. */
  private static final String HIDDEN = "classified";

  private static TestCluster cluster;

  @BeforeAll
  static void createRoles() throws Exception {
    cluster = TestCluster.startWithSingleMember(1, 2);
    try (Connection admin = cluster.connect()) {
      for (String sql :
          List.of(
              "CREATE SCHEMA raw; CREATE SCHEMA mart",
              "CREATE TABLE raw.calls (day date, id int, region int, phone text, code text, seconds int) WITH (time_column = 'day', cluster_by = 'region')",
              "CREATE TABLE raw.regions (region int, manager text, label text)",
              // The rows of region 0 are hidden, and only they make the predicates of the tests
              // fail.
              """
              INSERT INTO raw.calls SELECT date '2027-01-01' + n % 3, n, n % 4, '555' || n % 10 || '-classified',
                CASE WHEN n % 4 = 0 THEN 'classified' ELSE (n % 5)::text END, n % 4 FROM generate_series(1, 40000) n
              """,
              "INSERT INTO raw.regions VALUES (0, 'nobody', 'classified'), (1, 'ann', '1'), (2, 'bob', '2'), (3, 'ann', '3')",
              "CREATE INDEX ON raw.calls (id) INCLUDE (code, seconds)",
              "CREATE MATERIALIZED VIEW mart.totals AS SELECT region, code, seconds, count(*) FROM raw.calls GROUP BY 1, 2, 3",
              "CREATE ROLE analysts; CREATE ROLE auditors",
              "CREATE USER ann PASSWORD 'secret' IN ROLE analysts",
              "CREATE USER bob PASSWORD 'secret' IN ROLE analysts",
              "GRANT USAGE ON SCHEMA mart TO analysts",
              "ALTER DEFAULT PRIVILEGES IN SCHEMA mart GRANT SELECT ON TABLES TO analysts",
              "CREATE VIEW mart.masked AS SELECT day, id, left(phone, 4) || 'xxxx' AS phone FROM raw.calls",
              "CREATE VIEW mart.filtered AS SELECT id, code, seconds FROM raw.calls WHERE region <> 0",
              "CREATE VIEW mart.computed AS SELECT id, code, seconds FROM raw.calls WHERE md5(region::text) !~ '^cfcd'",
              "CREATE VIEW mart.joined AS SELECT id, code, seconds FROM raw.calls JOIN raw.regions USING (region) WHERE manager <> 'nobody'",
              "CREATE VIEW mart.dimension AS SELECT id, label AS code, r.region AS seconds FROM raw.calls c JOIN raw.regions r USING (region) WHERE c.seconds > 0",
              "CREATE VIEW mart.own AS SELECT id, code, seconds FROM raw.calls WHERE region IN (SELECT region FROM raw.regions WHERE manager = current_user)",
              "CREATE VIEW mart.correlated AS SELECT id, code, seconds FROM raw.calls c WHERE EXISTS (SELECT FROM raw.regions r WHERE r.region = c.region AND manager <> 'nobody')",
              "CREATE VIEW mart.grouped AS SELECT region AS id, code, seconds FROM raw.calls GROUP BY 1, 2, 3 HAVING count(*) < 5000",
              "CREATE VIEW mart.rolled_up AS SELECT region AS id, code, seconds FROM mart.totals WHERE region <> 0",
              "CREATE VIEW mart.subtracted AS SELECT id, code, seconds FROM raw.calls EXCEPT SELECT id, code, seconds FROM raw.calls WHERE region = 0",
              "CREATE VIEW mart.nested AS SELECT * FROM mart.joined UNION ALL SELECT * FROM mart.filtered")) {
        executeSql(admin, sql);
      }
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "filtered",
        "computed",
        "joined",
        "dimension",
        "own",
        "correlated",
        "grouped",
        "rolled_up",
        "subtracted",
        "nested"
      })
  void expressionsOfAReaderNeverSeeHiddenRows(String view) throws Exception {
    List<String> queries =
        List.of(
            "SELECT count(*) FROM %s WHERE code::int >= 0",
            "SELECT count(*) FROM %s WHERE 10 / seconds > 0",
            "SELECT count(*) FROM %s WHERE id = 4 AND code::int = 1",
            "SELECT count(*) FROM %s WHERE CASE WHEN id = 8 THEN 1 / seconds ELSE 1 END = 1",
            "SELECT count(*) FROM %s WHERE code::int = 1 OR 10 / seconds = 5",
            "SELECT sum(code::int), sum(10 / seconds) FILTER (WHERE code::int > 1) FROM %s",
            "SELECT code::int, count(*) FROM %s GROUP BY 1",
            "SELECT code, count(*) FROM %s GROUP BY 1 HAVING code::int > 0",
            "SELECT count(DISTINCT code::int) FROM %s",
            "SELECT max(length(repeat(code, (length(code) - 1) * 100000000))) FROM %s",
            "SELECT count(*) FROM %s WHERE repeat(code, (length(code) - 1) * 100000000) = ''",
            "SELECT repeat(code, (length(code) - 1) * 100000000), count(*) FROM %s GROUP BY 1",
            "SELECT code::int FROM %s ORDER BY 1 DESC LIMIT 3",
            "SELECT count(*) FROM (SELECT DISTINCT code::int AS number FROM %s) d WHERE number > 0",
            "SELECT count(*) FROM (SELECT code, rank() OVER (PARTITION BY code ORDER BY id) FROM %s) w WHERE code::int = 1",
            "SELECT count(*) FROM %s JOIN (VALUES (1), (2)) k (number) ON code::int = number",
            "SELECT count(*) FROM (VALUES (1), (2)) k (number) LEFT JOIN %s ON 10 / seconds = number",
            "SELECT count(*) FROM (VALUES (0), (1)) k (number) WHERE EXISTS (SELECT FROM %s WHERE code::int = number)",
            "SELECT count(*) FROM (VALUES (0), (1)) k (number) JOIN %s ON seconds = number WHERE 10 / (number + seconds) > 0",
            "SELECT count(*) FROM %s WHERE code::int IN (SELECT generate_series(1, 2))",
            "SELECT (SELECT count(*) FROM %s WHERE 10 / seconds > number) FROM (VALUES (1), (4)) k (number)",
            "SELECT count(*) FROM %s WHERE id < 9 AND set_config('application_name', code, false) ~ 'c'",
            "WITH w AS (SELECT code FROM %s) SELECT count(*) FROM w WHERE code::int > 0");
    try (Connection ann = connectAs("ann")) {
      for (String distribution :
          view.equals("nested") ? List.of("auto", "always") : List.of("auto")) {
        executeSql(ann, "SET skipline.distribution = " + distribution);
        for (String query : queries) {
          String sql = query.formatted("mart." + view);
          // LIMIT keeps every expression above the view, so it gives the expected rows.
          List<String> expected =
              queryRows(ann, query.formatted("(SELECT * FROM mart." + view + " LIMIT 1000000) v"));
          assertThatCode(() ->
                  assertThat(queryRows(ann, sql)).containsExactlyInAnyOrderElementsOf(expected))
              .as(sql)
              .doesNotThrowAnyException();
        }
        assertThat(queryRows(ann, "SHOW application_name")).doesNotContain(HIDDEN);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE region <> 0",
        "WHERE md5(region::text) !~ '^cfcd'",
        "JOIN raw.regions USING (region) WHERE manager <> 'nobody'",
        "GROUP BY id, code, day HAVING min(region) <> 0"
      })
  void errorsDoNotDistinguishAHiddenRowFromAnAbsentOne(String restriction) throws Exception {
    cluster.executeSql(
        "CREATE OR REPLACE VIEW mart.timed AS SELECT id, code, day, day::timestamp AS start FROM raw.calls "
            + restriction);
    List<String> expressions =
        List.of(
            "code ~ '('",
            "code LIKE '%\\'",
            "code LIKE 'c\\'",
            "substr(code, 1, -1)",
            "repeat(code, 100000000)",
            "code::varchar(2)",
            "id::numeric(1, 1)",
            "id / 0",
            "id % 0",
            "round(id, 100000)",
            "date_trunc('unknown', start)",
            "date_trunc('timezone', start)",
            "extract(timezone FROM start)",
            "extract(hour FROM day)",
            "start AT TIME ZONE 'Nowhere'",
            "start AT TIME ZONE interval '2000000000 hours'",
            "start AT TIME ZONE interval '1 month'",
            "date_bin('1 month', start, '2027-01-01')",
            "date_bin('0 seconds', start, '2027-01-01')",
            "date_bin('-1 day', start, '2027-01-01')",
            "date_bin('100000000 days', start, '2028-01-01')",
            "date_bin('3000000 days', start, '2028-01-01')",
            "(ARRAY[code])[id]",
            "to_char(start, 'FF9')");
    SoftAssertions softly = new SoftAssertions();
    try (Connection ann = connectAs("ann")) {
      for (String expression : expressions) {
        for (String query :
            List.of(
                "SELECT 1 FROM mart.timed WHERE id = %d AND (%s)::text <> code",
                "SELECT %2$s FROM mart.timed WHERE id = %1$d",
                "SELECT 1 FROM mart.timed WHERE id = %d AND (%s) IS NOT NULL",
                "SELECT %2$s, count(*) FROM mart.timed WHERE id = %1$d GROUP BY 1")) {
          softly
              .assertThat(describeOutcome(ann, query.formatted(4, expression)))
              .as(query.formatted(4, expression))
              .isEqualTo(describeOutcome(ann, query.formatted(4_000_000, expression)));
        }
      }
      for (String call :
          List.of(
              "approx_percentile(id, 5)",
              "percentile_cont(5) WITHIN GROUP (ORDER BY id)",
              "ntile(0) OVER ()")) {
        String query = "SELECT " + call + " FROM mart.timed WHERE id = ";
        softly
            .assertThat(describeOutcome(ann, query + 4))
            .as(query)
            .isEqualTo(describeOutcome(ann, query + 4_000_000));
      }
    }
    softly.assertAll();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "label::int AS number FROM raw.calls c JOIN raw.regions USING (region) WHERE c.seconds > 0",
        "code::int AS number FROM raw.calls GROUP BY code HAVING count(*) < 9000",
        "number FROM (SELECT code::int FROM mart.subtracted UNION ALL SELECT 1) u (number)",
        "code::int AS number FROM (SELECT code FROM raw.calls EXCEPT SELECT 'classified') e GROUP BY 1"
      })
  void filterOfAReaderDoesNotComputeAColumnForHiddenRows(String definition) throws Exception {
    cluster.executeSql("CREATE OR REPLACE VIEW mart.parsed AS SELECT " + definition);
    try (Connection ann = connectAs("ann")) {
      for (String restriction :
          List.of(
              "WHERE number = 1",
              "WHERE number = 1 AND 10 / number > 0",
              "JOIN (VALUES (1)) k (number) USING (number)")) {
        assertThat(queryRows(ann, "SELECT DISTINCT number FROM mart.parsed " + restriction))
            .containsExactly("1");
      }
    }
  }

  @Test
  void readerCannotChooseAnOperandThatFailsForAHiddenRow() throws Exception {
    String choice = "(CASE WHEN code = 'classified' THEN %s END)";
    String firstTime = "timestamp '4714-11-24 BC'";
    String nestedArray = choice.formatted("'\"'");
    for (int depth = 0; depth < 27; depth++) {
      nestedArray = "ARRAY[" + nestedArray + "]::text";
    }
    String nestedBins = "start";
    for (int depth = 1; depth < 10; depth++) {
      nestedBins =
          "date_bin('365000 days', %s, timestamp '2027-01-01' - interval '%d days')"
              .formatted(nestedBins, -depth);
    }
    cluster.executeSql(
        "CREATE VIEW mart.started AS SELECT id, code, day::timestamp AS start FROM raw.calls WHERE id < 9"
            + " EXCEPT SELECT id, code, day::timestamp FROM raw.calls WHERE region = 0 AND id < 9");
    List<String> queries = new ArrayList<>();
    for (String expression :
        List.of(
            "date_trunc('millennium', " + choice.formatted(firstTime) + ")",
            choice.formatted(firstTime) + " AT TIME ZONE 'Asia/Tokyo'",
            choice.formatted("date_trunc('millennium', " + firstTime + ")"),
            nestedBins,
            choice.formatted("inet '::1'") + " & inet '1.1.1.1'",
            nestedArray)) {
      queries.add("SELECT 1 FROM mart.started WHERE id = 4 AND (" + expression + ")::text = code");
    }
    queries.add(
        "SELECT 1 FROM mart.started, (VALUES (%s), (NULL)) k (t) WHERE id = 4 AND date_trunc('millennium', %s) < start"
            .formatted(firstTime, choice.formatted("t")));
    queries.add(
        "SELECT date_trunc('millennium', t), count(*) FROM (SELECT %s AS t FROM mart.started WHERE id = 4) s GROUP BY 1"
            .formatted(choice.formatted(firstTime)));
    try (Connection ann = connectAs("ann")) {
      assertThat(queries).allSatisfy(sql -> assertThat(describeOutcome(ann, sql)).isEqualTo("[]"));
    }
  }

  @Test
  void errorDoesNotShowTheSubqueryResultOfAViewWithoutRows() throws Exception {
    cluster.executeSql(
        "CREATE VIEW mart.empty AS SELECT id, (SELECT max(label) FROM raw.regions) AS code FROM raw.calls WHERE id % 2 = 2");
    try (Connection ann = connectAs("ann")) {
      assertThat(
              List.of(
                  "SELECT 1 FROM mart.empty WHERE to_timestamp(id) AT TIME ZONE code IS NULL",
                  "SELECT to_timestamp(id) AT TIME ZONE code FROM mart.empty",
                  "SELECT to_timestamp(id) AT TIME ZONE zone FROM (SELECT id, upper(code) AS zone FROM mart.empty) e",
                  "SELECT date_trunc(code, to_timestamp(id)), count(*) FROM mart.empty GROUP BY 1"))
          .allSatisfy(sql -> assertThat(describeOutcome(ann, sql)).isEqualTo("[]"));
    }
  }

  @Test
  void rowLimitDoesNotDistinguishAHiddenValueFromAnAbsentOne() throws Exception {
    cluster.executeSql("CREATE WORKLOAD GROUP limited WITH (max_rows_read = 1)");
    cluster.executeSql("CREATE USER lim PASSWORD 'secret' IN ROLE analysts");
    cluster.executeSql("ALTER USER lim WORKLOAD GROUP limited");
    try (Connection limited = connectAs("lim")) {
      String query = "SELECT id FROM mart.computed WHERE code = ";
      assertThat(describeOutcome(limited, query + "'classified'"))
          .isEqualTo(describeOutcome(limited, query + "'unknown'"));
      assertThat(describeOutcome(limited, "SELECT id FROM mart.computed")).isEqualTo("53400");
      cluster.executeSql(
          "CREATE TABLE mart.plain AS SELECT generate_series(1, 5000) AS id; GRANT SELECT ON mart.plain TO lim");
      assertThat(
              describeOutcome(
                  limited, "SELECT sum(id) FROM mart.plain LEFT JOIN mart.computed USING (id)"))
          .isEqualTo("53400");
      cluster.executeSql(
          "CREATE VIEW mart.mixed AS SELECT plain.id FROM mart.plain LEFT JOIN raw.calls USING (id); GRANT SELECT ON mart.mixed TO lim");
      assertThat(describeOutcome(limited, "SELECT sum(id * 2) FROM mart.mixed")).isEqualTo("53400");
      cluster.executeSql("DROP TABLE mart.plain CASCADE");
      assertThat(describeOutcome(limited, "SELECT id FROM mart.masked WHERE id > 0"))
          .isEqualTo("53400");
    }
  }

  @Test
  void rowLimitDoesNotDistinguishAMaskedValueFromAnAbsentOne() throws Exception {
    cluster.executeSql(
        """
        CREATE WORKLOAD GROUP masking WITH (max_rows_read = 1);
        CREATE USER mask_reader PASSWORD 'secret' WORKLOAD GROUP masking;
        CREATE TABLE phones AS SELECT g % 100 AS site, g AS phone FROM generate_series(1, 5005) g;
        CREATE INDEX ON phones (phone)\
        """);
    try (Connection reader = connectAs("mask_reader")) {
      for (String definition :
          List.of(
              "CASE WHEN site <> 5 THEN phone END AS phone FROM phones",
              "coalesce(CASE WHEN site = 5 THEN NULL ELSE phone END, 0) AS phone FROM phones",
              "CASE WHEN site <> 5 THEN phone END AS phone FROM phones GROUP BY 1")) {
        cluster.executeSql(
            "CREATE OR REPLACE VIEW masked_phones AS SELECT %s; GRANT SELECT ON masked_phones TO mask_reader"
                .formatted(definition));
        String query = "SELECT * FROM masked_phones WHERE phone = ";
        assertThat(describeOutcome(reader, query + 5005))
            .as(definition)
            .isEqualTo(describeOutcome(reader, query + 9005));
        assertThat(describeOutcome(reader, "TABLE masked_phones")).isEqualTo("53400");
      }
    } finally {
      cluster.executeSql("DROP TABLE phones CASCADE");
    }
  }

  @Test
  void rowLimitOfAReadableTableDoesNotDependOnHiddenRowsOrOnTheReadersOwnView() throws Exception {
    cluster.executeSql(
        """
        CREATE WORKLOAD GROUP capped WITH (max_rows_read = 1000);
        CREATE USER whole PASSWORD 'secret' WORKLOAD GROUP capped;
        CREATE USER by_column PASSWORD 'secret' WORKLOAD GROUP capped;
        CREATE SCHEMA own_views AUTHORIZATION by_column\
        """);
    cluster.executeSql(
        "CREATE TABLE sales AS SELECT g AS a, g % 7 AS b FROM generate_series(1, 100000) g");
    cluster.executeSql(
        "CREATE TABLE buyers AS SELECT * FROM (VALUES ('shown', 7), ('hidden', 8)) AS v (name, a)");
    cluster.executeSql(
        """
        CREATE VIEW buyer_names AS SELECT name FROM buyers JOIN sales USING (a) WHERE b = 0;
        GRANT SELECT ON buyer_names, sales TO whole;
        GRANT SELECT (a, b) ON sales TO by_column\
        """);
    try (Connection whole = connectAs("whole");
        Connection byColumn = connectAs("by_column")) {
      String query = "SELECT name FROM buyer_names WHERE name = ";
      assertThat(describeOutcome(whole, query + "'hidden'"))
          .isEqualTo(describeOutcome(whole, query + "'absent'"));
      try (var statement = byColumn.createStatement()) {
        statement.execute("CREATE VIEW own_views.positive AS SELECT a, b FROM sales WHERE a > 0");
      }
      assertThat(describeOutcome(byColumn, "SELECT sum(a * b) FROM own_views.positive"))
          .isEqualTo("53400");
    } finally {
      cluster.executeSql("DROP TABLE sales, buyers CASCADE");
    }
  }

  @Test
  void diskUseNeedsTheReadPrivilege() throws Exception {
    String sql =
        "SELECT count(*) > 0, count(stored_bytes) > 0, count(usable_bytes) > 0 FROM system.nodes";
    assertThat(cluster.queryRows(sql)).containsExactly("t|t|t");
    try (Connection ann = connectAs("ann")) {
      assertThat(queryRows(ann, sql)).containsExactly("t|f|f");
    }
  }

  private static String describeOutcome(Connection connection, String sql) {
    try {
      return queryRows(connection, sql).toString();
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  @Test
  void viewMasksAColumnOnEveryPath() throws Exception {
    try (Connection ann = connectAs("ann")) {
      assertThat(queryRows(ann, "SELECT phone FROM mart.masked WHERE id = 7"))
          .containsExactly("5557xxxx");
      var copy = ann.unwrap(PGConnection.class).getCopyAPI();
      for (String format : List.of("csv", "binary", "parquet")) {
        String options = " TO STDOUT WITH (FORMAT " + format + ")";
        assertThat(
                copy.copyOut(
                    "COPY (TABLE mart.masked LIMIT 2)" + options, new ByteArrayOutputStream()))
            .isEqualTo(2);
        assertThatThrownBy(
                () -> copy.copyOut("COPY raw.calls" + options, new ByteArrayOutputStream()))
            .hasFieldOrPropertyWithValue("SQLState", "42501");
      }
      for (String sql :
          List.of(
              "TABLE raw.calls",
              "TABLE mart.totals",
              "EXPLAIN TABLE raw.calls",
              "EXPLAIN TABLE mart.masked",
              "EXPLAIN ANALYZE SELECT (SELECT count(*) FROM mart.filtered)",
              "DECLARE c CURSOR WITH HOLD FOR TABLE raw.calls",
              "CREATE TEMP TABLE copied AS TABLE mart.masked",
              "CREATE VIEW mart.leak AS TABLE raw.calls",
              "CREATE OR REPLACE VIEW mart.masked AS SELECT 1",
              "GRANT SELECT ON mart.masked TO auditors",
              "GRANT auditors TO ann",
              "SET ROLE admin",
              "SET SESSION AUTHORIZATION bob",
              "SELECT set_config('session_authorization', 'admin', false)",
              "SELECT set_config('role', 'admin', false)",
              "ALTER ROLE ann SUPERUSER",
              "GRANT READ TO ann",
              "TABLE system.parts")) {
        assertFails(ann, sql, "42501");
      }
      assertThat(
              queryRows(ann, "SELECT pg_get_viewdef('mart.masked'), pg_get_viewdef('mart.totals')"))
          .containsExactly("null|null");
      for (String table :
          queryRows(
              ann,
              "SELECT schemaname || '.' || viewname FROM pg_views WHERE schemaname IN ('system', 'pg_catalog', 'information_schema')")) {
        try {
          assertThat(queryRows(ann, "TABLE " + table))
              .as(table)
              .noneMatch(row -> row.contains(HIDDEN));
        } catch (SQLException refusal) {
          assertThat(refusal.getSQLState()).as(table).isEqualTo("42501");
        }
      }
    }
    assertThat(postSql("ann", "TABLE raw.calls").statusCode()).isEqualTo(403);
    try (Connection impostor =
        cluster.connect(
            "broker-1", Map.of("user", "ann", "password", PASSWORD, "options", "-c role=admin"))) {
      assertFails(impostor, "TABLE raw.calls", "42501");
    }
  }

  @Test
  void onlyAdministratorsSeeTheFiguresOfARestrictedQuery() throws Exception {
    String sql = "SELECT count(*) FROM mart.filtered WHERE id = 12";
    JsonNode response = JsonMapper.shared().readTree(postSql("bob", sql).body());
    assertThat(response.at("/statistics/rows_total").asLong()).isZero();
    String history =
        "SELECT rows_total FROM system.queries WHERE user_name = 'bob' AND query = '" + sql + "'";
    assertThat(cluster.queryRows(history)).containsExactly("40000");
    try (Connection bob = connectAs("bob")) {
      assertThat(queryRows(bob, history)).containsExactly("0");
    }
  }

  @Test
  void cachedResultsOfOneUserDoNotServeAnother() throws Exception {
    for (String broker : List.of("broker-1", "broker-2", "broker-1", "broker-2")) {
      try (Connection admin = cluster.connect(broker);
          Connection ann = cluster.connect(broker, Map.of("user", "ann", "password", PASSWORD));
          Connection bob = cluster.connect(broker, Map.of("user", "bob", "password", PASSWORD))) {
        String sql = "SELECT code, count(*) FROM raw.calls GROUP BY 1";
        assertThat(queryRows(admin, sql)).hasSize(6);
        assertFails(ann, sql, "42501");
        assertThat(queryRows(ann, "SELECT DISTINCT seconds FROM mart.own ORDER BY 1"))
            .containsExactly("1", "3");
        assertThat(queryRows(bob, "SELECT DISTINCT seconds FROM mart.own ORDER BY 1"))
            .containsExactly("2");
      }
    }
  }

  @Test
  void filterOfAReaderPrunesThroughAView() throws Exception {
    try (Connection ann = connectAs("ann")) {
      for (String view : List.of("filtered", "joined")) {
        String sql = "SELECT code FROM mart." + view + " WHERE id = 5000001 AND code::int = 1";
        assertThat(queryRows(ann, sql)).isEmpty();
        assertThat(
                cluster.queryRows(
                    "SELECT rows_read < 100 FROM system.queries WHERE query = '" + sql + "'"))
            .containsExactly("t");
      }
    }
  }

  @Test
  void explainResolvesTheSubqueryOfAViewLikeItsQuery() throws Exception {
    cluster.executeSql(
        "SET search_path = raw; CREATE VIEW latest AS SELECT id FROM calls WHERE region = (SELECT max(region) FROM regions)");
    assertThat(cluster.queryRows("EXPLAIN TABLE raw.latest"))
        .anyMatch(line -> line.contains("raw.regions"));
  }

  @Test
  void revocationReachesPreparedStatementsAndOldSnapshots() throws Exception {
    cluster.executeSql(
        "CREATE TABLE mart.notes AS SELECT 1 AS id, 'classified'::text AS note; CREATE VIEW raw.notes AS SELECT note FROM mart.notes");
    try (Connection ann =
            cluster.connect(
                "broker-2", Map.of("user", "ann", "password", PASSWORD, "prepareThreshold", "1"));
        PreparedStatement prepared = ann.prepareStatement("SELECT id FROM mart.notes")) {
      executeSql(ann, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(readRows(prepared.executeQuery())).containsExactly("1");
      executeSql(ann, "SAVEPOINT before_revocation");
      cluster.executeSql("REVOKE SELECT ON mart.notes FROM analysts");
      assertThatThrownBy(prepared::executeQuery).hasFieldOrPropertyWithValue("SQLState", "42501");
      executeSql(ann, "ROLLBACK TO before_revocation");
      cluster.executeSql(
          "CREATE OR REPLACE VIEW raw.notes AS SELECT left(note, 1) AS note FROM mart.notes;  GRANT SELECT ON raw.notes TO ann; GRANT USAGE ON SCHEMA raw TO ann");
      assertFails(ann, "TABLE raw.notes", "40001");
    } finally {
      cluster.executeSql("REVOKE USAGE ON SCHEMA raw FROM ann");
    }
  }

  @Test
  void pipelineLoadsAndReplacesOneTableAndNothingElse(@TempDir Path directory) throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE raw.feed (day date, id int) WITH (time_column = 'day');
        CREATE USER pipeline PASSWORD 'secret';
        GRANT USAGE ON SCHEMA raw TO pipeline; GRANT INSERT ON raw.feed TO pipeline
        """);
    Path file = directory.resolve("feed.csv");
    loadFile(file, 1, "--load-id", "first").assertSuccess();
    assertThat(loadFile(file, 2, "--load-id", "second", "--replace", "first").errors())
        .contains("DELETE");
    assertThat(loadFile(file, 3, "--replace-range", "2027-01-01", "2027-01-02").errors())
        .contains("DELETE");
    cluster.executeSql("GRANT DELETE ON raw.feed TO pipeline");
    loadFile(file, 2, "--load-id", "second", "--replace", "first").assertSuccess();
    assertThat(cluster.queryRows("SELECT id FROM raw.feed")).containsExactly("2");
    assertThat(loadFile(file, 3, "--replace-range", "2027-01-01", "2027-01-02").assertSuccess())
        .contains("removed 1 row");
    try (Connection pipeline = connectAs("pipeline")) {
      assertThat(queryRows(pipeline, "SELECT DISTINCT table_name FROM system.loads"))
          .containsExactly("raw.feed");
      executeSql(pipeline, "ALTER TABLE raw.feed DROP LOAD 'second'");
      for (String sql :
          List.of(
              "SELECT count(*) FROM raw.feed",
              "INSERT INTO raw.feed TABLE raw.feed",
              "TRUNCATE raw.feed",
              "DROP TABLE raw.feed",
              "ALTER TABLE raw.feed SET (retention_days = 1)",
              "ALTER TABLE raw.feed DISCARD LOST FILES",
              "CREATE INDEX ON raw.feed (id)",
              "CREATE MATERIALIZED VIEW raw.ids AS SELECT id, count(*) FROM raw.feed GROUP BY 1",
              "INSERT INTO raw.regions VALUES (9)",
              "ALTER TABLE raw.regions DROP LOAD 'absent'",
              "CREATE TABLE raw.other (id int)",
              "CREATE TEMP TABLE other (id int)",
              "CREATE SCHEMA other",
              "PURGE REMOVAL 1")) {
        assertFails(pipeline, sql, "42501");
      }
      assertThatThrownBy(() -> copyCsv(pipeline, "raw.regions", "9,a,b\n"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
    assertThat(cluster.queryRows("SELECT id FROM raw.feed")).containsExactly("3");
  }

  @Test
  void columnPrivilegeLimitsALoad() throws Exception {
    cluster.executeSql("CREATE TABLE tags (id int, tag text); GRANT INSERT (id) ON tags TO bob");
    try (Connection bob = connectAs("bob")) {
      var copy = bob.unwrap(PGConnection.class).getCopyAPI();
      assertThatThrownBy(() -> copyCsv(bob, "tags", "1,a\n"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
      copy.copyIn(
          "COPY tags (id) FROM STDIN WITH (FORMAT csv, DETECT, IGNORE_EXTRA_COLUMNS)",
          new StringReader("id,tag\n2,b\n"));
    }
    assertThat(cluster.queryRows("TABLE tags")).containsExactly("2|null");
  }

  @Test
  void sqlPreparedStatementIsCheckedAtEachExecution() throws Exception {
    cluster.executeSql("CREATE TABLE mart.pairs AS SELECT 1 AS id, 'one'::text AS name");
    try (Connection ann =
        cluster.connect(
            "broker-1", Map.of("user", "ann", "password", PASSWORD, "preferQueryMode", "simple"))) {
      executeSql(
          ann,
          "PREPARE find (int) AS SELECT name || coalesce($2, '?') FROM mart.pairs WHERE id = $1");
      assertThat(queryRows(ann, "EXECUTE find (1, '!')")).containsExactly("one!");
      assertThat(queryRows(ann, "EXECUTE find ('1', NULL)")).containsExactly("one?");
      assertFails(ann, "EXECUTE find (1)", "42601");
      assertFails(ann, "EXECUTE find (1 + 1, 'a')", "0A000");
      assertFails(ann, "PREPARE find AS SELECT 1", "42P05");
      cluster.executeSql("REVOKE ALL ON mart.pairs FROM analysts");
      assertFails(ann, "EXECUTE find (1, '!')", "42501");
      executeSql(ann, "DEALLOCATE find");
      assertFails(ann, "EXECUTE find (1, '!')", "26000");
    }
  }

  private static CommandResult loadFile(Path file, int id, String... options) throws Exception {
    Files.writeString(file, "day,id\n2027-01-01," + id + "\n");
    List<String> command =
        Lists.newArrayList(
            "load", "--url", getUrl("pipeline"), "--table", "raw.feed", file.toString());
    Collections.addAll(command, options);
    return CommandResult.runSkipline(command.toArray(String[]::new));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO work.items VALUES (2) | REVOKE INSERT ON work.items FROM writers
          INSERT INTO work.items VALUES (2) | REVOKE writers FROM writer
          SET ROLE writers; INSERT INTO work.items VALUES (2); RESET ROLE | REVOKE writers FROM writer
          TRUNCATE work.items | REVOKE TRUNCATE ON work.items FROM writers
          DROP TABLE work.items | ALTER TABLE work.items OWNER TO auditors
          CREATE TABLE work.copied AS SELECT 1 | REVOKE CREATE ON SCHEMA work FROM writers
          GRANT SELECT ON work.items TO ann | ALTER TABLE work.items OWNER TO auditors
          ALTER VIEW work.ids RENAME TO renamed | DROP VIEW work.ids; CREATE VIEW work.ids AS SELECT 2
          CREATE OR REPLACE VIEW work.later AS SELECT 1 AS id | CREATE VIEW work.later AS SELECT 2 AS id
          """)
  void commitChecksPrivilegesAgain(String change, String revocation) throws Exception {
    cluster.executeSql(
        """
        CREATE ROLE writers; CREATE USER writer PASSWORD 'secret' IN ROLE writers;
        CREATE SCHEMA work; GRANT ALL ON SCHEMA work TO writers;
        SET ROLE writers; CREATE TABLE work.items AS SELECT 1 AS id; CREATE VIEW work.ids AS SELECT 1
        """);
    try (Connection writer = connectAs("writer")) {
      executeSql(writer, "BEGIN; " + change);
      cluster.executeSql(revocation);
      assertFails(writer, "COMMIT", "42501");
      assertThat(cluster.queryRows("TABLE work.items")).containsExactly("1");
    } finally {
      cluster.executeSql("DROP SCHEMA work CASCADE; DROP ROLE writer, writers");
    }
  }

  @Test
  void grantsFollowRenamesAndDoNotPassToNamesakes() throws Exception {
    try (Connection admin = cluster.connect();
        Connection ann = connectAs("ann")) {
      executeSql(
          admin,
          """
          CREATE SCHEMA old; CREATE TABLE old.t AS SELECT 1 AS open, 2 AS closed;
          GRANT USAGE ON SCHEMA old TO ann; GRANT SELECT (open) ON old.t TO ann;
          ALTER TABLE old.t RENAME open TO moved; ALTER TABLE old.t RENAME closed TO open;
          ALTER TABLE old.t RENAME TO u; ALTER SCHEMA old RENAME TO renamed;
          CREATE TABLE renamed.t AS SELECT 3 AS moved
          """);
      assertThat(queryRows(ann, "SELECT moved FROM renamed.u")).containsExactly("1");
      assertFails(ann, "SELECT open FROM renamed.u", "42501");
      assertFails(ann, "SELECT moved FROM renamed.t", "42501");
      executeSql(admin, "CREATE ROLE temporary_role; GRANT SELECT ON renamed.u TO temporary_role");
      assertFails(admin, "DROP ROLE temporary_role", "2BP01");
      executeSql(admin, "DROP TABLE renamed.u");
      executeSql(admin, "DROP ROLE temporary_role; CREATE ROLE temporary_role");
      executeSql(
          admin,
          queryRows(
                  admin,
                  "SELECT 'RESTORE REMOVAL ' || removal_id FROM system.removals WHERE table_name = 'renamed.u'")
              .getFirst());
      assertThat(
              queryRows(
                  ann,
                  "SELECT moved, has_table_privilege('temporary_role', 'renamed.u', 'SELECT') FROM renamed.u"))
          .containsExactly("1|f");
    }
  }

  @Test
  void revokedGrantOptionTakesItsColumnGrants() throws Exception {
    try (Connection admin = cluster.connect();
        Connection ann = connectAs("ann");
        Connection bob = connectAs("bob")) {
      executeSql(
          admin,
          "CREATE TABLE delegated AS SELECT 1 AS id; GRANT SELECT ON delegated TO ann WITH GRANT OPTION");
      executeSql(ann, "GRANT SELECT (id) ON delegated TO bob");
      assertThat(queryRows(bob, "TABLE delegated")).containsExactly("1");
      assertFails(ann, "GRANT SELECT ON delegated TO PUBLIC WITH GRANT OPTION", "0LP01");
      assertFails(admin, "REVOKE SELECT ON delegated FROM ann", "2BP01");
      executeSql(admin, "REVOKE SELECT ON delegated FROM ann CASCADE");
      assertFails(bob, "TABLE delegated", "42501");
    }
  }

  @Test
  void ownerManagesItsMaterializedViewsAndTemporaryTables() throws Exception {
    cluster.executeSql(
        "CREATE USER eve PASSWORD 'secret'; CREATE SCHEMA AUTHORIZATION eve; GRANT TEMP ON DATABASE skipline TO eve");
    try (Connection eve = connectAs("eve");
        Connection bob = connectAs("bob")) {
      executeSql(
          eve,
          "CREATE TEMP TABLE staged AS SELECT 1 AS id, 'a'::text AS kind; INSERT INTO staged VALUES (2, 'a')");
      executeSql(eve, "CREATE TABLE items AS SELECT *, id / 3.0 AS ratio FROM staged");
      executeSql(
          eve, "CREATE MATERIALIZED VIEW kinds AS SELECT kind, count(*) FROM items GROUP BY 1");
      executeSql(
          eve,
          "GRANT USAGE ON SCHEMA eve TO bob; GRANT SELECT (count) ON kinds TO bob; DROP TABLE staged");
      assertThat(queryRows(bob, "SELECT count FROM eve.kinds")).containsExactly("2");
      assertFails(bob, "SELECT kind FROM eve.kinds", "42501");
      assertThat(queryRows(eve, "EXPLAIN ANALYZE TABLE kinds")).isNotEmpty();
    }
    cluster.executeSql("REASSIGN OWNED BY eve TO auditors; DROP OWNED BY eve; DROP USER eve");
    assertThat(
            cluster.queryRows("SELECT matviewowner FROM pg_matviews WHERE matviewname = 'kinds'"))
        .containsExactly("auditors");
  }

  @Test
  void roleAttributesApplyToLoginsAndSessions() throws Exception {
    cluster.executeSql(
        "CREATE ROLE readers PASSWORD 'secret'; GRANT READ TO readers; CREATE USER dan PASSWORD 'secret' IN ROLE readers; CREATE ROLE operators SUPERUSER ROLE dan");
    assertThatThrownBy(() -> connectAs("readers")).hasFieldOrPropertyWithValue("SQLState", "28P01");
    assertThat(postSql("readers", "SELECT 1").statusCode()).isEqualTo(401);
    try (Connection dan = connectAs("dan")) {
      assertThat(queryRows(dan, "SELECT count(*) FROM raw.regions")).containsExactly("4");
      assertFails(dan, "CREATE ROLE created", "42501");
      executeSql(dan, "SET ROLE operators; RESET ALL; CREATE ROLE created");
      assertThat(queryRows(dan, "SELECT current_user, session_user"))
          .containsExactly("operators|dan");
      assertFails(dan, "ALTER ROLE admin NOLOGIN", "42501");
      cluster.executeSql("REVOKE operators FROM dan");
      assertFails(dan, "DROP ROLE created", "42501");
      executeSql(dan, "DISCARD ALL");
      assertThat(queryRows(dan, "SELECT current_user")).containsExactly("dan");
    }
    try (Connection admin = cluster.connect()) {
      executeSql(admin, "SET ROLE operators; SET SESSION AUTHORIZATION dan; RESET ALL");
      assertThat(queryRows(admin, "SELECT current_user, session_user")).containsExactly("dan|dan");
      assertFails(admin, "SET ROLE operators", "42501");
      executeSql(admin, "RESET SESSION AUTHORIZATION; DROP ROLE created");
    }
  }

  @Test
  void clientsShowAndDumpTheGrants() throws Exception {
    cluster.executeSql(
        """
        CREATE SCHEMA shown AUTHORIZATION auditors; CREATE TABLE shown.t (id int, note text);
        ALTER TABLE shown.t OWNER TO auditors; GRANT USAGE ON SCHEMA shown TO ann;
        GRANT SELECT, INSERT ON shown.t TO ann WITH GRANT OPTION; GRANT SELECT (id) ON shown.t TO PUBLIC;
        ALTER DEFAULT PRIVILEGES FOR ROLE auditors IN SCHEMA shown GRANT SELECT ON TABLES TO bob;
        SET ROLE ann; GRANT SELECT ON shown.t TO analysts
        """);
    assertThat(
            runPsql(getUrl("bob"), "\\dp shown.*\n\\du\n\\dn+ shown\n\\ddp\n\\dt shown.*\n\\l\n"))
        .contains(
            "auditors=arwdDxt/auditors",
            "ann=a*r*/auditors",
            "analysts=r/ann",
            "id:\n  =r/auditors",
            "ann||{analysts}",
            "analysts|Cannot login|{}",
            "ann=U/auditors",
            "auditors|shown|table|bob=r/auditors",
            "shown|t|table|auditors");
    try (Connection bob = connectAs("bob")) {
      DatabaseMetaData metadata = bob.getMetaData();
      assertThat(readRows(metadata.getTablePrivileges(null, "shown", "t")))
          .anyMatch(row -> row.endsWith("shown|t|auditors|ann|INSERT|YES"))
          .anyMatch(row -> row.endsWith("shown|t|ann|analysts|SELECT|NO"));
      assertThat(readRows(metadata.getColumnPrivileges(null, "shown", "t", "id")))
          .anyMatch(row -> row.endsWith("shown|t|id|auditors|PUBLIC|SELECT|NO"));
    }
    String dump = dumpSchema();
    assertThat(dump).contains("GRANT SELECT(id) ON TABLE shown.t TO PUBLIC", "OWNER TO auditors");
    cluster.executeSql("DROP SCHEMA shown CASCADE");
    runPsql(cluster.getUrl(), dump);
    assertThat(dumpSchema()).isEqualTo(dump);
  }

  private static String dumpSchema() throws Exception {
    return CommandResult.run("pg_dump", "--schema-only", "--schema=shown", cluster.getUrl())
        .assertSuccess()
        .replaceAll("(?m)^\\\\(un)?restrict .*", "");
  }

  @CanIgnoreReturnValue
  private static String runPsql(String url, String input) throws Exception {
    return CommandResult.run(new ProcessBuilder("psql", "-XA", "-v", "ON_ERROR_STOP=1", url), input)
        .assertSuccess();
  }

  @Test
  void largeChangesOfAccessAreAppliedOrRefused() throws Exception {
    List<String> roles = IntStream.range(0, 700).mapToObj(index -> "bulk_" + index).toList();
    List<String> columns = IntStream.range(0, 400).mapToObj(index -> "c" + index).toList();
    String roleList = String.join(", ", roles);
    try (Connection admin = cluster.connect();
        Connection ann = connectAs("ann")) {
      executeSql(admin, "CREATE SCHEMA bulk");
      executeSql(admin, "CREATE TABLE bulk.wide (" + String.join(" int, ", columns) + " int)");
      executeSql(admin, "CREATE ROLE " + String.join("; CREATE ROLE ", roles));

      String grantAll =
          "GRANT ALL (%s) ON bulk.wide TO %s".formatted(String.join(", ", columns), roleList);
      assertFails(admin, grantAll, "54000");
      assertFails(admin, "BEGIN; " + grantAll, "54000");
      executeSql(admin, "ROLLBACK");
      assertFails(ann, "GRANT %s TO %s".formatted(roleList, roleList), "54000");

      executeSql(
          ann,
          "ALTER DEFAULT PRIVILEGES FOR ROLE %s IN SCHEMA %s REVOKE SELECT ON TABLES FROM bob"
              .formatted("ann, ".repeat(5000) + "ann", "bulk, ".repeat(5000) + "bulk"));
      executeSql(admin, "GRANT SELECT (c1, c2) ON bulk.wide TO " + roleList);
      executeSql(admin, "DROP OWNED BY " + "bulk_0, ".repeat(50_000) + "bulk_0");
      assertThat(
              TestCluster.queryRows(
                  admin,
                  "SELECT has_column_privilege('bulk_0', 'bulk.wide', 'c1', 'SELECT'), has_column_privilege('bulk_1', 'bulk.wide', 'c1', 'SELECT')"))
          .containsExactly("f|t");
      executeSql(admin, "DROP SCHEMA bulk CASCADE; DROP ROLE " + roleList);
    }
  }

  private static String getUrl(String userName) throws IOException {
    return cluster.getUrl().replaceFirst("//.*@", "//" + userName + ":" + PASSWORD + "@");
  }

  private static Connection connectAs(String userName) throws Exception {
    return cluster.connect("broker-1", Map.of("user", userName, "password", PASSWORD));
  }

  private static HttpResponse<String> postSql(String userName, String sql) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(
                  URI.create(
                      "http://127.0.0.1:"
                          + cluster.getLocalCluster().getNode("broker-1").httpPort()
                          + "/v1/query"))
              .header(
                  "Authorization",
                  "Basic "
                      + Base64.getEncoder()
                          .encodeToString((userName + ":" + PASSWORD).getBytes(UTF_8)))
              .header("Content-Type", "application/json")
              .POST(
                  HttpRequest.BodyPublishers.ofString(
                      JsonMapper.shared().writeValueAsString(Map.of("sql", sql))))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void assertFails(Connection connection, String sql, String expectedSqlState) {
    assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
        .hasMessageNotContaining(HIDDEN)
        .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
  }
}
