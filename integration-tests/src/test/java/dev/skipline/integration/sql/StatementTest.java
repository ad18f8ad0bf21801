package dev.skipline.integration.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.integration.TestCluster;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;

/** Statements other than plain queries, and privileges. */
@Timeout(180)
class StatementTest extends SqlTestBase {
  private static Connection connectAs(String user, String password) throws Exception {
    return cluster.connect("broker-1", Map.of("user", user, "password", password));
  }

  private String copyOut(String sql) throws Exception {
    StringWriter output = new StringWriter();
    admin.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
    return output.toString();
  }

  @Test
  void createsAltersAndDropsRelations() throws Exception {
    executeSql("CREATE TABLE t (at date, n int) WITH (time_column = at, cluster_by = 'n')");
    cluster.copyCsv("t", "2999-01-01,1\n");
    executeSql(
        "CREATE TABLE IF NOT EXISTS t (other int); CREATE INDEX ON t (n); CREATE INDEX IF NOT EXISTS t_n_idx ON t (at)");
    executeSql(
        "ALTER TABLE t ADD COLUMN label text; ALTER TABLE t ADD IF NOT EXISTS label int; ALTER TABLE t SET (retention_days = 30)");
    cluster.copyCsv("t", "2999-01-02,2,new\n");
    assertThat(queryRows("SELECT n, label FROM t ORDER BY n")).containsExactly("1|null", "2|new");
    assertThat(queryRows("SELECT reloptions FROM pg_class WHERE relname = 't'"))
        .containsExactly("{time_column=at,cluster_by=n,retention_days=30}");
    assertFails(admin, "42P07", "CREATE TABLE t (n int)", "CREATE TABLE t_n_idx (n int)");
    assertFails(admin, "42701", "CREATE TABLE u (n int, n int)", "ALTER TABLE t ADD n int");
    assertFails(
        admin, "42703", "CREATE TABLE u (n int) WITH (cluster_by = 'm')", "CREATE INDEX ON t (m)");
    assertFails(
        admin,
        "22023",
        "CREATE TABLE u (n int) WITH (time_column = 'n')",
        "CREATE TABLE u (n int) WITH (retention_days = 1)",
        "ALTER TABLE t SET (time_column = 'at')");
    assertFails(admin, "42809", "DROP INDEX t", "DROP TABLE pg_class");
    assertFails(admin, "42P01", "DROP TABLE t, missing");
    executeSql("DROP INDEX t_n_idx; DROP TABLE IF EXISTS t, missing");
    assertFails(admin, "42P01", "TABLE t");
  }

  @Test
  void refusesUnsupportedClauses() throws Exception {
    executeSql("CREATE TABLE r (n int)");
    assertFails(
        admin,
        "0A000",
        "INSERT INTO r VALUES (1) RETURNING n",
        "INSERT INTO r VALUES (1) ON CONFLICT DO NOTHING",
        "DELETE FROM r RETURNING n",
        "UPDATE r SET n = 1",
        "CREATE VIEW v AS TABLE r WITH CHECK OPTION",
        "CREATE TEMP TABLE u (n int) ON COMMIT DROP",
        "CREATE TABLE u AS SELECT array_agg(n) FROM r",
        "ALTER TABLE r ADD m int NOT NULL",
        "CREATE TABLE u (n int PRIMARY KEY)",
        "CREATE TABLE u (n int DEFAULT 1)",
        "CREATE TABLE u (n int, PRIMARY KEY (n))",
        "CREATE TABLE u (n numeric)",
        "CREATE UNIQUE INDEX ON r (n)",
        "CREATE INDEX ON r (n) WHERE n > 0",
        "CREATE INDEX ON r (abs(n))",
        "ALTER TABLE r ALTER COLUMN n TYPE text",
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM r WHERE n > 0",
        "CREATE MATERIALIZED VIEW v AS SELECT n > extract(year FROM now()), count(*) FROM r GROUP BY 1",
        "CREATE MATERIALIZED VIEW v AS SELECT max(date 'today' - n) FROM r",
        "CREATE MATERIALIZED VIEW v AS SELECT array_agg(n) FROM r",
        "CREATE MATERIALIZED VIEW v AS SELECT sum(n + (SELECT 1)) FROM r",
        "CREATE MATERIALIZED VIEW v AS SELECT n FROM r GROUP BY n LIMIT 1",
        "TABLE r FOR UPDATE",
        "SELECT n FROM r TABLESAMPLE system (1)",
        "SELECT current_date, n FROM r GROUP BY ROLLUP (1, n)",
        "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM r GROUP BY ROLLUP (n)",
        "TABLE r ORDER BY n FETCH FIRST ROW WITH TIES",
        "WITH RECURSIVE v AS (TABLE w), w AS (TABLE r) TABLE v",
        "SELECT * FROM r JOIN LATERAL (SELECT n) s USING (n)",
        "SELECT (SELECT max(r.n + (SELECT 1))) FROM r",
        "COPY r TO 'rows.csv'",
        "COPY r FROM STDIN WHERE n > 0",
        "COPY r TO STDOUT (FORMAT binary, HEADER)",
        "EXPLAIN (BUFFERS) TABLE r",
        "SET CONSTRAINTS ALL DEFERRED");
  }

  @Test
  void readsMaterializedViewAsDefinedAtCreation() throws Exception {
    executeSql("CREATE TABLE events (at timestamptz, n int) WITH (time_column = 'at')");
    cluster.copyCsv(
        "events", "2027-01-01 14:00Z,1\n2027-01-01 16:00Z,2\n2027-01-01 17:00Z,4\n".repeat(10_000));
    executeSql(
        "SET TIME ZONE 'Asia/Tokyo'; CREATE MATERIALIZED VIEW daily AS SELECT at::date AS day, sum(n) + 1 AS total FROM events GROUP BY day; ALTER TABLE events ADD day int; SET TIME ZONE 'UTC'; SET skipline.cache = off");
    assertThat(queryRows("SELECT day, total FROM daily ORDER BY 1"))
        .containsExactly("2027-01-01|10001", "2027-01-02|60001");
    assertThat(explainAnalyze("TABLE daily").get("projections")).hasToString("[\"daily\"]");
  }

  @Test
  void replacesAndRemovesLoads() throws Exception {
    executeSql("CREATE TABLE loaded (n int); SET skipline.load_id = 'first'");
    TestCluster.copyCsv(admin, "loaded", "1\n");
    TestCluster.copyCsv(admin, "loaded", "2\n");
    executeSql("BEGIN; SET skipline.load_id = 'fixed'; SET skipline.replace_load_id = 'first'");
    TestCluster.copyCsv(admin, "loaded", "3\n");
    TestCluster.copyCsv(admin, "loaded", "4\n");
    cluster.copyCsv("loaded", "5\n");
    assertThat(queryRows("TABLE loaded ORDER BY n")).containsExactly("2", "3", "4", "5");
    assertThat(cluster.queryRows("TABLE loaded ORDER BY n")).containsExactly("1", "2", "5");
    executeSql("COMMIT");
    assertThat(queryRows("TABLE loaded ORDER BY n")).containsExactly("2", "3", "4", "5");
    long version = Long.parseLong(queryRows("SELECT load_version()").getFirst());
    executeSql("ALTER TABLE loaded DROP LOAD 'fixed'");
    executeSql("ALTER TABLE loaded DROP LOAD 'fixed'"); // As after a lost reply.
    assertThat(queryRows("SELECT load_version(), sum(n) FROM loaded"))
        .containsExactly((version + 1) + "|7");
  }

  @Test
  void explainsWithAndWithoutRunning() throws Exception {
    executeSql("CREATE TABLE explained (n int)");
    cluster.copyCsv("explained", "0\n1\n");
    cluster.copyCsv("explained", "5\n6\n");
    assertThat(queryRows("EXPLAIN SELECT 1 / n FROM explained"))
        .startsWith("Storage scan of explained");
    JsonNode figures = explainAnalyze("SELECT n FROM explained WHERE n > 5");
    assertThat(
            Stream.of("chunks_total", "chunks_read", "rows_total", "rows_read", "rows_returned")
                .map(name -> figures.required(name).asInt()))
        .containsExactly(2, 1, 4, 2, 1);
    assertThat(figures.propertyNames())
        .contains("bytes_read", "nodes_contacted", "planning_ms", "plan");
  }

  @Test
  void copiesTextAndCsvToClient() throws Exception {
    String copy = "COPY (VALUES (1, E'a\\t\"b\",\\n\\\\'), (2, ''), (NULL, '\\.')) TO STDOUT ";
    assertThat(copyOut(copy)).isEqualTo("1\ta\\t\"b\",\\n\\\\\n2\t\n\\N\t\\\\.\n");
    assertThat(copyOut(copy + "CSV HEADER"))
        .isEqualTo("column1,column2\n1,\"a\t\"\"b\"\",\n\\\"\n2,\"\"\n,\"\\.\"\n");
    assertThat(copyOut(copy + "(FORMAT csv, DELIMITER ';', NULL 'NA', FORCE_QUOTE (column1))"))
        .endsWith("\"2\";\nNA;\"\\.\"\n");
  }

  @Test
  void enforcesPrivilegesOnOpenSessions() throws Exception {
    executeSql(
        "CREATE TABLE private (n int); CREATE MATERIALIZED VIEW summary AS SELECT sum(n) FROM private; CREATE USER ann PASSWORD 'first'");
    try (Connection ann = connectAs("ann", "first")) {
      assertFails(
          ann,
          "42501",
          "TABLE private",
          "TABLE summary",
          "EXPLAIN TABLE private",
          "COPY private TO STDOUT",
          "SELECT (SELECT max(n) FROM private)",
          "WITH w AS MATERIALIZED (TABLE private) TABLE w",
          "COPY private FROM STDIN");
      executeSql("GRANT READ, LOAD TO ann");
      TestCluster.copyCsv(ann, "private", "1\n");
      assertThat(TestCluster.queryRows(ann, "TABLE summary")).containsExactly("1");
      assertThat(TestCluster.queryRows(ann, "SELECT DISTINCT user_name FROM system.queries"))
          .containsExactly("ann");
      assertFails(
          ann,
          "42501",
          "DROP TABLE private",
          "CREATE INDEX ON private (n)",
          "ALTER TABLE private DROP LOAD 'x'",
          "GRANT ADMIN TO ann",
          "CREATE USER bob PASSWORD 'x'",
          "ALTER USER " + queryRows("SELECT current_user").getFirst() + " PASSWORD 'x'",
          "SELECT pg_cancel_backend(" + queryRows("SELECT pg_backend_pid()").getFirst() + ")",
          "SET skipline.replace_load_id = 'x'; COPY private FROM STDIN");
      TestCluster.executeSql(ann, "ALTER USER ann PASSWORD 'second'");
      assertThatThrownBy(() -> connectAs("ann", "first"))
          .hasMessageContaining("authentication failed");
      connectAs("ann", "second").close();
      executeSql("REVOKE READ FROM ann");
      assertFails(ann, "42501", "TABLE private");
      executeSql("DROP USER ann");
      assertFails(ann, "28000", "SELECT 1");
    }
  }

  @Test
  void sessionsOfDroppedUserGainNothingFromNewUserWithSameName() throws Exception {
    executeSql(
        "CREATE TABLE guarded (n int); CREATE USER kim PASSWORD 'old'; GRANT READ, LOAD TO kim");
    try (Connection reading = connectAs("kim", "old");
        Connection loading = connectAs("kim", "old");
        Connection altering = connectAs("kim", "old")) {
      String processId = TestCluster.queryRows(reading, "SELECT pg_backend_pid()").getFirst();
      TestCluster.executeSql(loading, "BEGIN");
      TestCluster.copyCsv(loading, "guarded", "1\n");
      TestCluster.executeSql(altering, "BEGIN; ALTER USER kim PASSWORD 'pending'");
      assertThat(queryOverHttp("kim:old")).isEqualTo(200);

      executeSql("DROP USER kim; CREATE USER kim PASSWORD 'new'; GRANT READ, LOAD TO kim");

      assertFails(
          reading,
          "28000",
          "TABLE guarded",
          "TABLE system.queries",
          "COPY guarded FROM STDIN",
          "ALTER USER kim PASSWORD 'x'");
      assertFails(loading, "28000", "COMMIT");
      assertFails(altering, "28000", "COMMIT");
      assertThat(queryOverHttp("kim:old")).isEqualTo(401);
      assertThat(queryOverHttp("kim:new")).isEqualTo(200);
      try (Connection successor = connectAs("kim", "new")) {
        assertThat(TestCluster.queryRows(successor, "TABLE guarded")).isEmpty();
        assertThat(
                TestCluster.queryRows(
                    successor, "SELECT query FROM system.queries WHERE pid = " + processId))
            .isEmpty();
        assertFails(successor, "42501", "SELECT pg_cancel_backend(" + processId + ")");
      }
    }
  }

  /** Returns the HTTP status of a query with the Basic {@code credentials}. */
  private static int queryOverHttp(String credentials) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://%s:%d/v1/query"
                        .formatted(
                            LocalCluster.HOST,
                            cluster.getLocalCluster().getNode("broker-1").httpPort())))
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"TABLE guarded\"}"))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  @Test
  void logsStatementsAndParametersWithoutPasswords() throws Exception {
    executeSql("CREATE USER logged PASSWORD 'not-in-the-log'");
    assertFails(admin, "42704", "ALTER USER missing PASSWORD $$not-in-the-log$$");
    try (PreparedStatement statement = admin.prepareStatement("SELECT ?")) {
      statement.setString(1, "logged-parameter");
      statement.execute();
    }
    assertThat(queryRows("SELECT sqlstate, query FROM system.queries"))
        .contains(
            "00000|CREATE USER logged PASSWORD '<redacted>'",
            "42704|ALTER USER missing PASSWORD '<redacted>'");
    Path log = cluster.getDataDirectory("broker-1").resolve("query-log/queries.jsonl");
    while (!Files.readString(log, StandardCharsets.ISO_8859_1).contains("logged-parameter")) {
      Thread.sleep(50);
    }
    assertThat(log).content().contains("CREATE USER logged").doesNotContain("not-in-the-log");
  }

  @Test
  void cancelsAnotherSession() throws Exception {
    try (Connection other = cluster.connect();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> failure =
          executor.submit(() -> assertFails(other, "57014", "SELECT pg_sleep(170)"));
      while (queryRows(
              "SELECT pg_cancel_backend(pid) FROM system.queries WHERE state = 'running' AND query = 'SELECT pg_sleep(170)'")
          .isEmpty()) {
        Thread.sleep(20);
      }
      failure.get();
      assertThat(TestCluster.queryRows(other, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void refusesResultsBeyondMemoryLimit() throws Exception {
    String rows = " FROM generate_series(1, 2000000000) n";
    for (String sql :
        List.of(
            "SELECT array_agg(n)" + rows,
            "SELECT array_agg(n) OVER (ORDER BY n) FROM generate_series(1, 200000) n",
            "SELECT count(*) FROM generate_series(1, 1000000) n WHERE EXISTS (SELECT 1 WHERE false) OR n = ANY (ARRAY(SELECT generate_series(n, n + 99999)))")) {
      assertThatThrownBy(() -> executeSql(sql), "%s", sql)
          .hasMessageContaining("query memory limit");
    }
    assertThat(queryRows("SELECT n FROM generate_series(1, 1000000) n ORDER BY n OFFSET 999999"))
        .containsExactly("1000000");
  }

  @Test
  void joinsLargeTablesAndPrunesBySmallInput() throws Exception {
    executeSql("CREATE TABLE large (id int, a int, b int, c int, d int) WITH (cluster_by = 'id')");
    cluster.copyCsv(
        "large (id)",
        IntStream.range(0, 1_100_000).mapToObj(id -> id + "\n").collect(Collectors.joining()));
    assertThat(queryRows("SELECT count(*), max(y.id) FROM large x JOIN large y USING (id)"))
        .containsExactly("1100000|1099999");
    assertThat(
            queryRows(
                "SELECT count(*) FROM large WHERE id IN (SELECT 2 * id FROM large WHERE id < 1000000)"))
        .containsExactly("550000");
    JsonNode figures =
        explainAnalyze("SELECT * FROM large x JOIN large y ON y.id = x.id + 500000 WHERE x.id < 3");
    assertThat(figures.required("rows_returned").asInt()).isEqualTo(3);
    assertThat(
            explainAnalyze("SELECT * FROM large JOIN (VALUES (7), (900000)) v(id) USING (id)")
                .required("rows_read")
                .asInt())
        .isBetween(2, 11_000);
  }
}
