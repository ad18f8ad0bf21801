package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.copyCsv;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;

/** Schemas, views and changes of tables, as real clients and concurrent sessions see them. */
class NamespaceClientTest {
  private TestCluster cluster;
  private Connection connection;

  @BeforeEach
  void createSchemas() throws Exception {
    cluster = SharedCluster.getCluster();
    connection = cluster.connect();
    executeSql(
        """
        CREATE SCHEMA raw; CREATE SCHEMA "Mart";
        CREATE TABLE raw.calls (day date, tower smallint, subscriber int, model varchar(3))
          WITH (time_column = 'day', cluster_by = 'tower');
        CREATE INDEX by_subscriber ON raw.calls (subscriber);
        CREATE MATERIALIZED VIEW "Mart".towers AS SELECT tower, count(*) FROM raw.calls GROUP BY 1
        """);
    copyCsv(connection, "raw.calls", "2026-01-01,1,7,a\n2026-01-02,2,8,b\n");
  }

  @AfterEach
  void dropSchemas() throws Exception {
    connection.close();
    cluster.executeSql("DROP SCHEMA IF EXISTS raw, \"Mart\" CASCADE");
  }

  @Test
  void restoresItsOwnDumpAfterChanges() throws Exception {
    executeSql(
        """
        SET search_path = raw; SET TIME ZONE 'Asia/Tokyo';
        CREATE VIEW "Mart".recent AS SELECT * FROM calls WHERE day::timestamp AT TIME ZONE 'UTC' < '2026-01-02 08:00';
        CREATE VIEW a_models (name) AS SELECT model FROM "Mart".recent;
        COMMENT ON SCHEMA raw IS 'Sources'; COMMENT ON TABLE calls IS 'It''s calls';
        COMMENT ON COLUMN calls.model IS 'Handset'; COMMENT ON VIEW a_models IS 'Models';
        COMMENT ON INDEX by_subscriber IS 'Lookups'; COMMENT ON MATERIALIZED VIEW "Mart".towers IS 'Load';
        ALTER TABLE calls RENAME tower TO cell; ALTER TABLE calls ADD tower text;
        ALTER TABLE calls RENAME TO voice; ALTER TABLE voice SET (cluster_by = 'subscriber')
        """);
    String dump = dumpSchemas();
    assertThat(dump)
        .contains("'Sources'", "'It''s calls'", "'Handset'", "'Models'", "'Lookups'", "'Load'");
    executeSql("DROP SCHEMA raw, \"Mart\" CASCADE");

    CommandResult.run(new ProcessBuilder("psql", "-v", "ON_ERROR_STOP=1", cluster.getUrl()), dump)
        .assertSuccess();

    assertThat(dumpSchemas()).isEqualTo(dump);
    copyCsv(connection, "voice", "2026-01-01,1,7,a,x\n2026-01-02,2,8,b,y\n");
    assertThat(queryRows("TABLE \"Mart\".recent")).containsExactly("2026-01-01|1|7|a");
    assertThat(queryRows("SELECT tower FROM \"Mart\".towers ORDER BY 1")).containsExactly("1", "2");
  }

  @Test
  void restoresViewsFromAnArchive(@TempDir Path directory) throws Exception {
    executeSql(
        """
        CREATE TABLE "Mart".calls AS SELECT 1 AS tower, 5 AS charge;
        CREATE VIEW raw.joined AS SELECT model, charge
          FROM raw.calls JOIN "Mart".calls ON skipline.raw.calls.tower = "Mart".calls.tower;
        CREATE VIEW raw.nested AS
          SELECT calls.model, (SELECT calls.charge FROM "Mart".calls WHERE calls.tower = raw.calls.tower)
          FROM raw.calls UNION SELECT 'c', calls.charge FROM "Mart".calls ORDER BY 1;
        CREATE VIEW raw.shadowed AS SELECT model FROM raw.calls
          WHERE tower IN (SELECT calls.tower FROM (SELECT DISTINCT tower FROM "Mart".calls) calls);
        CREATE VIEW raw.hidden AS SELECT model, (SELECT n FROM "Mart".calls, (SELECT calls.tower AS n) s)
          FROM raw.calls;
        CREATE MATERIALIZED VIEW raw.charges AS SELECT *, count(*) FROM "Mart".calls GROUP BY 1, 2;
        ALTER TABLE raw.calls RENAME model TO handset; ALTER TABLE "Mart".calls ADD note text;
        ALTER TABLE "Mart".calls RENAME charge TO amount
        """);
    String archive = directory.resolve("dump").toString();
    CommandResult.run(
            "pg_dump",
            "--format=custom",
            "--schema=raw",
            "--schema=\"Mart\"",
            "--file=" + archive,
            cluster.getUrl())
        .assertSuccess();
    executeSql("DROP SCHEMA raw, \"Mart\" CASCADE");

    CommandResult.run("pg_restore", "--exit-on-error", "--dbname=" + cluster.getUrl(), archive)
        .assertSuccess();

    assertThat(queryRows("TABLE raw.joined")).containsExactly("a|5");
    assertThat(queryRows("SELECT concat(model, charge) FROM raw.nested"))
        .containsExactlyInAnyOrder("a5", "b", "c5");
    assertThat(queryRows("TABLE raw.shadowed")).containsExactly("a");
    assertThat(queryRows("TABLE raw.hidden")).containsExactlyInAnyOrder("a|1", "b|2");
    assertThat(queryRows("TABLE raw.charges")).containsExactly("1|5|1");
  }

  @Test
  void columnMayBeQualifiedWithItsDatabase() throws Exception {
    executeSql(
        "DELETE FROM raw.calls USING generate_series(1, 1) n WHERE \"skipline\".raw.calls.tower = n");
    assertThat(queryRows("SELECT skipline.raw.calls.* FROM raw.calls"))
        .containsExactly("2026-01-02|2|8|b");
  }

  @Test
  void indexNameEndsAtAWholeCharacter() throws Exception {
    String character = Character.toString(0x20000);
    executeSql(
        "CREATE TABLE raw.\"%s\" (id int); CREATE INDEX ON raw.\"%1$s\" (id)"
            .formatted(character.repeat(70)));
    assertThat(queryRows("SELECT indexname FROM pg_indexes WHERE schemaname = 'raw'"))
        .contains(character.repeat(63) + "_idx");
  }

  private String dumpSchemas() throws Exception {
    return CommandResult.run(
            "pg_dump",
            "--schema-only",
            "--no-owner",
            "--schema=raw",
            "--schema=\"Mart\"",
            cluster.getUrl())
        .assertSuccess()
        .replaceAll("(?m)^\\\\(un)?restrict .*", "");
  }

  @Test
  void psqlAndJdbcListViewsAndComments() throws Exception {
    executeSql(
        """
        CREATE VIEW raw.models AS SELECT model FROM raw.calls; COMMENT ON VIEW raw.models IS 'Models';
        COMMENT ON COLUMN raw.models.model IS 'Handset'; COMMENT ON SCHEMA raw IS 'Sources'
        """);
    String commands = "\\dn+\n\\dv+ raw.*\n\\d+ raw.models\n\\d raw.calls\n\\sv raw.models\n";
    assertThat(
            CommandResult.run(
                    new ProcessBuilder("psql", "-XA", "-v", "ON_ERROR_STOP=1", cluster.getUrl()),
                    commands)
                .assertSuccess())
        .contains(
            "|Sources",
            "raw|models|view",
            "|Models",
            "|Handset",
            "\"by_subscriber\" btree (subscriber)",
            "CREATE OR REPLACE VIEW raw.models AS");
    DatabaseMetaData metadata = connection.getMetaData();
    assertThat(TestCluster.readRows(metadata.getTables(null, "raw", "%", new String[] {"VIEW"})))
        .singleElement()
        .asString()
        .contains("raw|models|VIEW|Models");
    assertThat(TestCluster.readRows(metadata.getColumns(null, "raw", "models", "%")))
        .singleElement()
        .asString()
        .contains("varchar|3", "Handset");
  }

  @Test
  void loadCommandFillsTheGrantedColumns(@TempDir Path directory) throws Exception {
    executeSql(
        """
        CREATE TABLE raw.notes (id int, reviewer text, note text);
        CREATE USER annotator; GRANT USAGE ON SCHEMA raw TO annotator;
        GRANT INSERT (id, note) ON raw.notes TO annotator
        """);
    Path file = Files.writeString(directory.resolve("notes.csv"), "note,id\nlate,1\n");
    String url = cluster.getUrl().replaceFirst("//.*@", "//annotator:secret@");
    String[] command = {"load", "--url", url, "--table", "raw.notes", file.toString()};
    assertThat(CommandResult.runSkipline(command).errors()).contains("28P01");
    executeSql("ALTER USER annotator PASSWORD 'secret'");
    CommandResult.runSkipline(command).assertSuccess();
    Files.writeString(file, "note,id,reviewer\nlate,2,ann\n");
    assertThat(CommandResult.runSkipline(command).errors()).contains("reviewer");
    assertThat(queryRows("SELECT concat(id, reviewer, note) FROM raw.notes"))
        .containsExactly("1late");
    executeSql("DROP OWNED BY annotator; DROP USER annotator");
  }

  @Test
  void loadCommandTakesAQualifiedName(@TempDir Path directory) throws Exception {
    executeSql("ALTER TABLE raw.calls SET SCHEMA \"Mart\"");
    Path file = Files.writeString(directory.resolve("calls.csv"), "day,tower\n2026-01-03,3\n");
    String[] command = {
      "load", "--url", cluster.getUrl(), "--table", "\"Mart\".calls", file.toString()
    };
    CommandResult.runSkipline(command).assertSuccess();
    executeSql(
        "ALTER TABLE \"Mart\".calls DROP model; ALTER TABLE \"Mart\".calls ALTER subscriber TYPE bigint");

    CommandResult.runSkipline(command).assertSuccess();

    assertThat(queryRows("SELECT tower FROM \"Mart\".calls ORDER BY 1"))
        .containsExactly("1", "2", "3");
    Files.writeString(file, "day,tower\n2026-01-03,4\n");
    assertThat(
            CommandResult.runSkipline(
                    ObjectArrays.concat(
                        command,
                        new String[] {"--replace-range", "2026-01-02", "2026-01-04"},
                        String.class))
                .assertSuccess())
        .contains("removed 2 rows and added 1");
  }

  @Test
  void loadCommandTakesTheUnquotedNameOfATableWithADot(@TempDir Path directory) throws Exception {
    executeSql("CREATE TABLE \"Raw.calls\" (tower int)");
    Path file = Files.writeString(directory.resolve("calls.csv"), "tower\n3\n");

    CommandResult.runSkipline(
            "load", "--url", cluster.getUrl(), "--table", "Raw.calls", file.toString())
        .assertSuccess();

    List<String> rows = queryRows("TABLE \"Raw.calls\"");
    executeSql("DROP TABLE \"Raw.calls\"");
    assertThat(rows).containsExactly("3");
  }

  @Test
  void movedIndexCannotLandInAnotherSchemaThanItsTable() throws Exception {
    executeSql("ALTER INDEX raw.by_subscriber RENAME TO \"Mart.lookup\"");
    assertThatThrownBy(() -> executeSql("ALTER TABLE raw.calls SET SCHEMA public"))
        .hasMessageContaining("rename the index first");
  }

  @Test
  void renamedSchemaKeepsItsMaterializedViews() throws Exception {
    executeSql(
        "CREATE VIEW raw.busy AS TABLE \"Mart\".towers; ALTER SCHEMA \"Mart\" RENAME TO moved");
    List<String> rows = queryRows("TABLE moved.towers EXCEPT TABLE raw.busy");
    executeSql("ALTER SCHEMA moved RENAME TO \"Mart\"");
    assertThat(rows).isEmpty();
    assertThat(queryRows("TABLE raw.busy ORDER BY 1")).containsExactly("1|1", "2|1");
  }

  @Test
  void severalActionsDropAClusterColumnRestorably() throws Exception {
    assertThatThrownBy(() -> executeSql("ALTER TABLE raw.calls DROP model, DROP LOAD 'a'"))
        .hasMessageContaining("not supported");
    executeSql(
        "ALTER TABLE raw.calls SET (cluster_by = 'subscriber'), DROP tower CASCADE, DROP model");
    assertThat(queryRows("TABLE raw.calls ORDER BY 1"))
        .containsExactly("2026-01-01|7", "2026-01-02|8");

    restoreLastRemoval("raw.calls");
    restoreLastRemoval("raw.calls");

    assertThat(queryRows("TABLE raw.calls ORDER BY 1"))
        .containsExactly("2026-01-01|1|7|a", "2026-01-02|2|8|b");
  }

  @Test
  void viewRefusesARegclassLiteralThatCouldChangeItsMeaning() throws Exception {
    String definition = "CREATE VIEW raw.names AS SELECT relname FROM pg_class WHERE ";
    for (String condition : List.of("oid = 'raw.calls'::regclass", "oid::regclass = 'raw.calls'")) {
      assertThatThrownBy(() -> executeSql(definition + condition))
          .hasMessageContaining("use to_regclass");
    }
    executeSql(definition + "oid IN (to_regclass('raw.calls'), 'pg_class'::regclass)");
    assertThat(queryRows("TABLE raw.names ORDER BY 1")).containsExactly("calls", "pg_class");
  }

  @Test
  void runningLoadCommitsAcrossChanges() throws Exception {
    connection.setAutoCommit(false);
    copyCsv(connection, "raw.calls", "2026-01-01,1,9,c\n");
    cluster.executeSql(
        """
        ALTER TABLE raw.calls DROP model; ALTER TABLE raw.calls ALTER subscriber TYPE bigint;
        ALTER TABLE raw.calls RENAME tower TO cell; ALTER TABLE raw.calls SET (cluster_by = 'subscriber, cell');
        ALTER TABLE raw.calls RENAME TO voice; CREATE TABLE raw.calls (day date)
        """);
    connection.setAutoCommit(true);

    restoreLastRemoval("raw.voice");
    assertThat(queryRows("SELECT * FROM raw.voice WHERE subscriber = 9"))
        .containsExactly("2026-01-01|1|9|c");
    assertThat(queryRows("TABLE \"Mart\".towers ORDER BY 1")).containsExactly("1|2", "2|1");
    assertThat(queryRows("TABLE raw.calls")).isEmpty();
  }

  @Test
  void newClusterColumnsSortOldRowsAndRebuildIndexes() throws Exception {
    String partQuery =
        "SELECT part_id FROM system.parts WHERE table_name = 'raw.calls' AND projection_name IS NULL";
    List<String> partIds = queryRows(partQuery);
    executeSql("ALTER TABLE raw.calls SET (cluster_by = 'model')");
    String lookup = "SELECT * FROM raw.calls WHERE subscriber = 8";
    assertThat(queryRows(lookup)).containsExactly("2026-01-02|2|8|b");

    cluster.waitUntilResult(
        "SELECT indisvalid::int FROM pg_index WHERE indexrelid = 'raw.by_subscriber'::regclass",
        "1");
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = 'raw.calls'", "0");

    assertThat(queryRows(partQuery)).hasSameSizeAs(partIds).doesNotContainAnyElementsOf(partIds);
    assertThat(queryRows(lookup)).containsExactly("2026-01-02|2|8|b");
    assertThat(queryRows("EXPLAIN " + lookup)).anyMatch(line -> line.contains("raw.by_subscriber"));
  }

  @Test
  void droppedSchemaReturnsWithItsTable() throws Exception {
    executeSql("COMMENT ON TABLE raw.calls IS 'Calls'; ALTER TABLE raw.calls DROP model");
    executeSql("DROP SCHEMA raw, \"Mart\" CASCADE");

    restoreLastRemoval("raw.calls");
    restoreLastRemoval("raw.calls");

    assertThat(
            queryRows(
                "SELECT model, obj_description('raw.calls'::regclass) FROM raw.calls ORDER BY 1"))
        .containsExactly("a|Calls", "b|Calls");
    assertThat(queryRows("TABLE \"Mart\".towers")).hasSize(2);
  }

  @Test
  void temporaryTableHidesANameButNotFromViews() throws Exception {
    executeSql(
        """
        SET search_path = raw; CREATE VIEW models AS SELECT model FROM calls;
        CREATE TEMP TABLE cohort AS SELECT 1 AS id, 2 AS extra; ALTER TABLE cohort RENAME TO calls;
        ALTER TABLE calls DROP extra; ALTER TABLE calls RENAME id TO model; ALTER TABLE calls ALTER model TYPE bigint
        """);
    assertThat(queryRows("SELECT model FROM calls")).containsExactly("1");
    assertThat(queryRows("TABLE models ORDER BY 1")).containsExactly("a", "b");
    for (String sql :
        List.of(
            "CREATE VIEW leaked AS TABLE calls",
            "CREATE VIEW pg_temp.leaked AS SELECT 1",
            "COMMENT ON TABLE calls IS 'Mine'",
            "ALTER TABLE calls SET SCHEMA public",
            "ALTER TABLE raw.calls SET SCHEMA pg_temp")) {
      assertThatThrownBy(() -> executeSql(sql), "%s", sql).hasMessageContaining("not supported");
    }
    executeSql("DROP TABLE calls CASCADE");
    assertThat(queryRows("TABLE calls")).hasSize(2);
  }

  @Test
  void cachedPlanResultDoesNotOutliveASwapOfNames() throws Exception {
    executeSql(
        "SET search_path = raw; SET skipline.distribution = always; CREATE TABLE spare AS TABLE calls WITH NO DATA");
    String sql =
        "SELECT source, count(DISTINCT tower) FROM (SELECT 1 AS source, tower FROM calls UNION ALL SELECT 2, tower FROM spare) both_tables GROUP BY 1";
    assertThat(queryRows(sql)).containsExactly("1|2");

    executeSql(
        "ALTER TABLE calls RENAME TO other; ALTER TABLE spare RENAME TO calls; ALTER TABLE other RENAME TO spare");

    assertThat(queryRows(sql)).containsExactly("2|2");
  }

  @Test
  void overwriteKeepsTheValuesOfADroppedColumn() throws Exception {
    executeSql(
        "CREATE TABLE raw.rated (at timestamp, note text, charge int) WITH (time_column = 'at')");
    copyCsv(connection, "raw.rated", "2026-01-01 01:00,kept,1\n2026-01-01 13:00,old,2\n");
    executeSql("ALTER TABLE raw.rated DROP note; ALTER TABLE raw.rated RENAME at TO start");
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY raw.rated FROM STDIN WITH (FORMAT csv, REPLACE_START '2026-01-01 12:00', REPLACE_END '2026-01-02')",
            new StringReader("2026-01-01 14:00,3\n"));
    String sql = "SELECT note, charge FROM raw.rated ORDER BY start";

    executeSql(
        "RESTORE REMOVAL "
            + queryRows(
                    "SELECT removal_id FROM system.removals WHERE table_name = 'raw.rated' AND column_name = 'note'")
                .getFirst());
    assertThat(queryRows(sql)).containsExactly("kept|1", "null|3");
    restoreLastRemoval("raw.rated");
    assertThat(queryRows(sql)).containsExactly("kept|1", "old|2");
  }

  @Test
  void preparedStatementFollowsTheName() throws Exception {
    executeSql("CREATE VIEW raw.chosen AS SELECT subscriber FROM raw.calls WHERE tower = 1");
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT * FROM raw.chosen WHERE subscriber > ?")) {
      statement.unwrap(PGStatement.class).setPrepareThreshold(-1);
      statement.setInt(1, 0);
      assertThat(TestCluster.readRows(statement.executeQuery())).containsExactly("7");
      cluster.executeSql(
          "CREATE OR REPLACE VIEW raw.chosen AS SELECT subscriber FROM raw.calls WHERE tower = 2");
      assertThat(TestCluster.readRows(statement.executeQuery())).containsExactly("8");
      cluster.executeSql(
          "DROP VIEW raw.chosen; ALTER TABLE raw.calls ALTER subscriber TYPE bigint; CREATE VIEW raw.chosen AS SELECT subscriber * 1000000000 AS subscriber, model FROM raw.calls WHERE tower = 2");
      assertThat(TestCluster.readRows(statement.executeQuery())).containsExactly("8000000000|b");
    }
  }

  private void restoreLastRemoval(String table) throws SQLException {
    executeSql(
        "RESTORE REMOVAL "
            + queryRows(
                    "SELECT max(removal_id) FROM system.removals WHERE table_name = '"
                        + table
                        + "'")
                .getFirst());
  }

  private void executeSql(String sql) throws SQLException {
    TestCluster.executeSql(connection, sql);
  }

  private List<String> queryRows(String sql) throws SQLException {
    return TestCluster.queryRows(connection, sql);
  }
}
