package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import dev.skipline.integration.differential.PostgresServer;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSetMetaData;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGResultSetMetaData;

/** Further drivers and tools, and the cursors, repeatable reads and catalogs that they need. */
class DriverTest {
  /** bin/test sets the variables. */
  @ParameterizedTest
  @CsvSource({
    "SKIPLINE_DRIVER_PYTHON,test_drivers.py",
    "SKIPLINE_CONNECTORX_PYTHON,test_connectorx.py"
  })
  void passesThePythonTests(String pythonVariable, String script) throws Exception {
    ProcessBuilder python =
        new ProcessBuilder(System.getenv(pythonVariable), "src/test/python/" + script);
    python.environment().put("SKIPLINE_URL", SharedCluster.getCluster().getUrl());
    CommandResult.run(python, "").assertSuccess();
  }

  @Test
  void restoresItsOwnSchemaDump() throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    cluster.executeSql(
        """
        CREATE TABLE dumped (at timestamptz, "Key" varchar, amount numeric(8, 2))
          WITH (time_column = 'at', cluster_by = '"Key"')\
        """);
    cluster.executeSql("CREATE INDEX dumped_by_amount ON dumped (amount) INCLUDE (at)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW dumped_daily AS SELECT date_trunc('day', at), count(*) FROM dumped GROUP BY 1");
    assertThat(CommandResult.run("pg_dump", "--schema-only", cluster.getUrl()).assertSuccess())
        .contains("CREATE TABLE public.numbers", "\"Key\" character varying,", "dumped_by_amount")
        .doesNotContain("system.", "COMMENT");
    String[] command = {
      "pg_dump", "--schema-only", "--no-owner", "--table=dumped*", cluster.getUrl()
    };
    String dump = removeRestrictKeys(CommandResult.run(command).assertSuccess());
    cluster.executeSql("DROP TABLE dumped CASCADE");

    CommandResult.run(new ProcessBuilder("psql", "-v", "ON_ERROR_STOP=1", cluster.getUrl()), dump)
        .assertSuccess();

    assertThat(removeRestrictKeys(CommandResult.run(command).assertSuccess()))
        .isEqualTo(dump)
        .contains("time_column=at", "CREATE MATERIALIZED VIEW");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "restored_codes | (code char(4)) | code,character,4",
        "restored_days | (\"Start Day\" date) WITH (time_column = '\"Start Day\"') | Start Day,date"
      })
  void restoresDumpOfTable(String table, String definition, String expectedColumn)
      throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    cluster.executeSql("CREATE TABLE " + table + definition);
    String dump =
        CommandResult.run(
                "pg_dump", "--schema-only", "--no-owner", "--table=" + table, cluster.getUrl())
            .assertSuccess();
    cluster.executeSql("DROP TABLE " + table);

    CommandResult.run(new ProcessBuilder("psql", "-v", "ON_ERROR_STOP=1", cluster.getUrl()), dump)
        .assertSuccess();

    assertThat(
            cluster.queryRows(
                "SELECT concat_ws(',', column_name, data_type, character_maximum_length)"
                    + " FROM information_schema.columns WHERE table_name = '"
                    + table
                    + "'"))
        .containsExactly(expectedColumn);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--no-owner", "--inserts"})
  void restoresDumpWithRows(String option) throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    cluster.executeSql("CREATE TABLE copied (at timestamptz, note text, ratio float8)");
    cluster.executeSql(
        "INSERT INTO copied VALUES ('2027-01-02 03:04:05.6+01', E'a\\tb\\n\\\\.', 0.1), (NULL, '', 'NaN')");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW copied_notes AS SELECT note, count(*) FROM copied GROUP BY 1");
    String query = "SELECT concat_ws('|', at, note, ratio) FROM copied ORDER BY at";
    var expectedRows = cluster.queryRows(query);
    String dump =
        CommandResult.run("pg_dump", option, "--table=copied*", cluster.getUrl()).assertSuccess();
    cluster.executeSql("DROP TABLE copied CASCADE");

    CommandResult.run(new ProcessBuilder("psql", "-v", "ON_ERROR_STOP=1", cluster.getUrl()), dump)
        .assertSuccess();

    assertThat(cluster.queryRows(query)).hasSize(2).isEqualTo(expectedRows);
    assertThat(cluster.queryRows("SELECT count(*) FROM copied_notes")).containsExactly("2");
    cluster.executeSql("DROP TABLE copied CASCADE");
  }

  /** pg_dump writes a random key into each dump. */
  private static String removeRestrictKeys(String dump) {
    return dump.replaceAll("(?m)^\\\\(un)?restrict .*", "");
  }

  @Test
  void servesAsAForeignServer() throws Exception {
    URI url = URI.create(SharedCluster.getCluster().getUrl());
    try (PostgresServer postgres = new PostgresServer();
        Connection connection = postgres.connect()) {
      TestCluster.executeSql(
          connection,
          """
          CREATE EXTENSION postgres_fdw;
          CREATE SERVER skipline FOREIGN DATA WRAPPER postgres_fdw
            OPTIONS (host '%s', port '%d', dbname 'skipline', fetch_size '5000');
          CREATE USER MAPPING FOR CURRENT_USER SERVER skipline OPTIONS (user 'admin', password '%s');
          IMPORT FOREIGN SCHEMA public LIMIT TO (numbers) FROM SERVER skipline INTO public\
          """
              .formatted(url.getHost(), url.getPort(), url.getUserInfo().replace("admin:", "")));

      assertThat(TestCluster.queryRows(connection, "SELECT sum(id) FROM numbers WHERE bucket = 3"))
          .containsExactly("1999960000");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT count(label) FROM numbers JOIN generate_series(1, 199999, 2) n ON id = n"))
          .containsExactly("100000");
    }
  }

  @Test
  void keepsTheVersionOfACursorAndOfARepeatableRead() throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    cluster.executeSql("CREATE TABLE repeated (id integer)");
    cluster.copyCsv("repeated", "1\n2\n3\n");
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "BEGIN ISOLATION LEVEL REPEATABLE READ");
      assertThat(TestCluster.queryRows(connection, "SELECT max(id) FROM repeated"))
          .containsExactly("3");
      cluster.copyCsv("repeated", "4\n");
      TestCluster.executeSql(connection, "DECLARE closed CURSOR FOR TABLE repeated");
      TestCluster.executeSql(
          connection, "DECLARE held CURSOR WITH HOLD FOR TABLE repeated ORDER BY id");
      TestCluster.executeSql(connection, "MOVE 1 IN held; COMMIT");

      assertThat(TestCluster.queryRows(connection, "FETCH ALL held")).containsExactly("2", "3");
      assertThat(TestCluster.queryRows(connection, "FETCH held")).isEmpty();
      assertThatThrownBy(() -> TestCluster.queryRows(connection, "FETCH closed"))
          .hasMessageContaining("does not exist");
      assertThat(TestCluster.queryRows(connection, "SELECT max(id) FROM repeated"))
          .containsExactly("4");
    }
  }

  @Test
  void resolvesNamesOnTheSearchPath() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect()) {
      TestCluster.executeSql(connection, "SELECT set_config('search_path', 'system', false)");

      assertThat(TestCluster.queryRows(connection, "SELECT current_schema, count(*) FROM nodes"))
          .containsExactly("system|5");
      for (String sql : new String[] {"TABLE numbers", "DROP TABLE numbers"}) {
        assertThatThrownBy(() -> TestCluster.executeSql(connection, sql))
            .hasMessageContaining("does not exist");
      }
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT format('%I.%I', schemaname, relname), n_live_tup FROM pg_stat_user_tables WHERE relname = 'numbers'"))
          .containsExactly("public.numbers|200000");
    }
  }

  @Test
  void namesTheSourceOfEachResultColumn() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect();
        Statement statement = connection.createStatement()) {
      ResultSetMetaData columns =
          statement
              .executeQuery(
                  "SELECT n.name, id + 1 FROM (SELECT id, label name FROM numbers) n LIMIT 1")
              .getMetaData();

      assertThat(columns.getTableName(1)).isEqualTo("numbers");
      assertThat(((PGResultSetMetaData) columns).getBaseColumnName(1)).isEqualTo("label");
      assertThat(columns.getTableName(2)).isEmpty();
    }
  }
}
