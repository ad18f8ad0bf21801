package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.TestCluster.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** The privilege checks, the work and the commit of a statement concern the same objects. */
@Execution(ExecutionMode.SAME_THREAD)
class NameResolutionTest {
  private static final long SEED = 1;

  /** Occurs only in rows that {@code intruder} may not read. */
  private static final String SECRET = "classified";

  private static final String INTRUDER_GRANTS =
      "GRANT CREATE, TEMPORARY ON DATABASE skipline TO intruder; GRANT CREATE ON SCHEMA public TO intruder";

  private static final List<String> GUARDED_NAMES =
      List.of("guarded", "guarded_view", "guarded_totals", "guarded_index");

  /** Each {@code $} stands for the qualifier of a name. */
  private static final List<String> DENIED_STATEMENTS =
      List.of(
          "SELECT * FROM $guarded",
          "SELECT * FROM $guarded_view",
          "SELECT * FROM $guarded_totals",
          "SELECT note::int FROM $guarded",
          "COPY $guarded TO STDOUT",
          "COPY $guarded FROM STDIN",
          "CREATE TEMP TABLE copied AS SELECT note::int FROM $guarded",
          "CREATE VIEW intruder.copied AS TABLE $guarded; TABLE intruder.copied",
          "CREATE MATERIALIZED VIEW intruder.copied AS SELECT note, count(*) FROM $guarded GROUP BY 1; TABLE intruder.copied",
          "INSERT INTO $guarded (id) VALUES (9)",
          "DELETE FROM $guarded",
          "DELETE FROM $guarded WHERE id = 1 WITH PURGE",
          "TRUNCATE $guarded",
          "CREATE INDEX ON $guarded (note)",
          "ALTER TABLE $guarded ADD COLUMN added int",
          "ALTER TABLE IF EXISTS $guarded DROP COLUMN spare",
          "ALTER TABLE $guarded ADD COLUMN added int, DROP COLUMN spare CASCADE",
          "ALTER TABLE $guarded ALTER COLUMN spare TYPE bigint",
          "ALTER TABLE $guarded SET (retention_days = 100000)",
          "ALTER TABLE $guarded SET (cluster_by = 'id')",
          "ALTER TABLE $guarded DROP LOAD 'first'",
          "ALTER TABLE $guarded DISCARD LOST FILES",
          "ALTER TABLE $guarded RENAME TO renamed",
          "ALTER TABLE $guarded RENAME COLUMN spare TO renamed",
          "ALTER TABLE $guarded SET SCHEMA intruder",
          "ALTER TABLE $guarded OWNER TO intruder",
          "ALTER VIEW $guarded_view RENAME TO renamed",
          "ALTER MATERIALIZED VIEW $guarded_totals RENAME TO renamed",
          "ALTER INDEX $guarded_index RENAME TO renamed",
          "CREATE OR REPLACE VIEW $guarded_view AS SELECT 'replaced'::text AS note",
          "COMMENT ON TABLE $guarded IS 'changed'",
          "COMMENT ON COLUMN $guarded.id IS 'changed'",
          "COMMENT ON VIEW $guarded_view IS 'changed'",
          "GRANT SELECT ON $guarded TO PUBLIC",
          "DROP TABLE $guarded CASCADE",
          "DROP VIEW $guarded_view",
          "DROP MATERIALIZED VIEW $guarded_totals",
          "DROP INDEX $guarded_index",
          "CREATE TABLE vault.added (id int)",
          "CREATE TABLE public.\"vault.added\" (id int)",
          "GRANT CREATE ON SCHEMA vault TO PUBLIC",
          "COMMENT ON SCHEMA vault IS 'changed'",
          "ALTER SCHEMA vault RENAME TO renamed",
          "DROP SCHEMA vault CASCADE");

  private TestCluster cluster;
  private Connection admin;

  @BeforeEach
  void createRoles() throws Exception {
    cluster = SharedCluster.getCluster();
    admin = cluster.connect();
    executeSql(
        admin,
        "CREATE USER intruder PASSWORD 'secret'; CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO PUBLIC; SET search_path = vault; " + INTRUDER_GRANTS);
  }

  @AfterEach
  void dropRoles() throws Exception {
    admin.close();
    cluster.executeSql(
        """
        DROP SCHEMA IF EXISTS vault, vault_next, vault_old CASCADE; DROP OWNED BY intruder CASCADE;
        DROP USER intruder; DROP TABLE IF EXISTS guarded_first
        """);
  }

  /** Each {@code $} stands for a guarded name. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TEMP TABLE $ (id int, note text, spare int)",
        "CREATE TEMP TABLE $_base (id int); CREATE INDEX $ ON $_base (id)",
        "CREATE TABLE intruder.$ (id int, note text, spare int)",
        "CREATE TABLE intruder.$_base (id int); CREATE INDEX $ ON intruder.$_base (id)",
        "CREATE TABLE public.$_base (id int); CREATE INDEX $ ON public.$_base (id)",
        "CREATE VIEW intruder.$ AS SELECT 1 AS id",
        "CREATE TABLE intruder.$_base (id int); CREATE MATERIALIZED VIEW intruder.$ AS SELECT id, count(*) FROM intruder.$_base GROUP BY 1",
        "CREATE SCHEMA $; CREATE TABLE $.$ (id int)",
        "CREATE TEMP TABLE \"vault.$\" (id int); CREATE TABLE intruder.\"vault.$\" (id int)"
      })
  void shadowedNamesGiveNoAccess(String shadowTemplate) throws Exception {
    executeSql(
        admin,
        """
        CREATE TABLE guarded (day date, id int, note text, spare int) WITH (time_column = 'day');
        CREATE INDEX guarded_index ON guarded (id);
        CREATE MATERIALIZED VIEW guarded_totals AS SELECT note, count(*) FROM guarded GROUP BY 1;
        CREATE VIEW guarded_view AS SELECT note FROM guarded
        """);
    executeSql(
        admin,
        "SET skipline.load_id = 'first'; INSERT INTO guarded VALUES (current_date, 1, 'classified', 1)");
    List<String> expected = describeVault();
    Random random = new Random(SEED + shadowTemplate.hashCode());
    List<String> statements = new ArrayList<>();
    for (String template : DENIED_STATEMENTS) {
      statements.add(template.replace("$", ""));
      statements.add(
          random.nextBoolean()
              ? template.replace("$", "vault.")
              : template.replaceAll("\\$(\\w+)", "\"vault.$1\""));
    }
    Collections.shuffle(statements, random);
    try (Connection intruder = connectAsIntruder()) {
      createShadows(intruder, shadowTemplate);
      for (String sql : statements) {
        List<String> path = new ArrayList<>(List.of("intruder", "public", "guarded"));
        Collections.shuffle(path, random);
        path.add(random.nextInt(4) == 0 ? 0 : path.size(), "vault");
        if (random.nextInt(4) == 0) {
          path.add(random.nextInt(path.size() + 1), "pg_temp");
        }
        executeSql(intruder, "SET search_path = " + String.join(", ", path));
        String description = sql + " with search_path " + path;
        try {
          assertThat(readOutput(intruder, sql)).as(description).doesNotContain(SECRET);
        } catch (SQLException failure) {
          assertThat(failure.getMessage()).as(description).doesNotContain(SECRET);
          assertThat(failure.getSQLState()).as(description).matches("(42|0A|3F|22|2B)...");
          continue;
        }
        assertThat(describeVault()).as(description).isEqualTo(expected);
        createShadows(intruder, shadowTemplate);
      }
    }
    assertThat(describeVault()).isEqualTo(expected);
  }

  private void createShadows(Connection intruder, String template) throws SQLException {
    executeSql(intruder, "DISCARD ALL");
    executeSql(admin, "DROP OWNED BY intruder CASCADE; " + INTRUDER_GRANTS);
    List<String> statements = new ArrayList<>(List.of("CREATE SCHEMA intruder"));
    GUARDED_NAMES.forEach(name -> statements.add(template.replace("$", name)));
    executeSql(intruder, String.join("; ", statements));
  }

  private static String readOutput(Connection connection, String sql)
      throws SQLException, IOException {
    StringWriter output = new StringWriter();
    if (sql.endsWith("STDOUT")) {
      connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql, output);
    } else if (sql.endsWith("STDIN")) {
      connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new StringReader(""));
    } else {
      try (Statement statement = connection.createStatement()) {
        for (boolean hasRows = statement.execute(sql);
            hasRows || statement.getUpdateCount() >= 0;
            hasRows = statement.getMoreResults()) {
          output.append(hasRows ? readRows(statement.getResultSet()).toString() : "");
        }
      }
    }
    return output.toString();
  }

  private List<String> describeVault() throws SQLException {
    return queryRows(
        admin,
        """
        SELECT concat_ws(' ', nspacl, obj_description(n.oid), relname, relowner, relacl, reloptions,
          obj_description(c.oid), pg_get_viewdef(c.oid), attname, atttypid, col_description(c.oid, attnum))
        FROM pg_namespace n JOIN pg_class c ON relnamespace = n.oid JOIN pg_attribute ON attrelid = c.oid
        WHERE nspname = 'vault'
        UNION ALL SELECT concat_ws(' ', id, note) FROM guarded
        UNION ALL SELECT load_id FROM system.loads WHERE table_name = 'vault.guarded' ORDER BY 1
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO vault.hours SELECT length((SELECT set_config('skipline.replace_load_id', 'first', false)))",
        "INSERT INTO vault.hours SELECT 2 WHERE (SELECT set_config('skipline.replace_load_ids', '{first}', true)) <> ''",
        "INSERT INTO vault.hours VALUES (length((SELECT set_config('skipline.replace_load_id', 'first', true))))"
      })
  void settingThatAStatementChangesReplacesNoLoad(String sql) throws Exception {
    executeSql(admin, "CREATE TABLE hours (id int); GRANT INSERT ON hours TO intruder");
    executeSql(admin, "SET skipline.load_id = 'first'; INSERT INTO hours VALUES (1)");
    try (Connection intruder = connectAsIntruder()) {
      executeSql(intruder, sql);
    }
    assertThat(queryRows(admin, "SELECT min(id), count(*) FROM hours")).containsExactly("1|2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE TABLE public."vault_next.t" (id int)              | CREATE SCHEMA vault_next
          CREATE VIEW public."vault_next.v" AS SELECT 1 AS id      | CREATE SCHEMA vault_next
          ALTER TABLE plain RENAME TO "vault_next.t"; ALTER TABLE "vault_next.t" SET SCHEMA public | CREATE SCHEMA vault_next
          CREATE VIEW report AS TABLE plain                        | ALTER TABLE plain RENAME TO old; CREATE TABLE plain (id int, other int)
          CREATE VIEW report AS TABLE shown                        | DROP VIEW shown; CREATE VIEW shown AS SELECT 2 AS id
          CREATE OR REPLACE VIEW shown AS SELECT 3 AS id           | ALTER VIEW shown RENAME TO old; CREATE VIEW shown AS SELECT 2 AS id
          CREATE OR REPLACE VIEW report AS SELECT 3 AS id          | CREATE VIEW report AS SELECT 2 AS id
          DROP VIEW shown                                          | ALTER VIEW shown RENAME TO old; CREATE VIEW shown AS SELECT 2 AS id
          ALTER VIEW shown RENAME TO report                        | DROP VIEW shown; CREATE VIEW shown AS SELECT 2 AS id
          ALTER TABLE plain RENAME TO report                       | ALTER TABLE plain RENAME TO old; CREATE TABLE plain (id int)
          ALTER TABLE plain RENAME id TO number                    | ALTER TABLE plain RENAME id TO old; ALTER TABLE plain RENAME other TO id
          COMMENT ON TABLE plain IS 'first'                        | ALTER TABLE plain RENAME TO old; CREATE TABLE plain (id int)
          DROP SCHEMA vault CASCADE                                | CREATE TABLE added AS SELECT 1 AS id
          DROP TABLE plain CASCADE                                 | CREATE VIEW added AS TABLE plain
          DROP OWNED BY intruder                                   | ALTER TABLE plain OWNER TO intruder
          GRANT CREATE ON SCHEMA vault TO intruder                 | ALTER SCHEMA vault RENAME TO vault_old; CREATE SCHEMA vault
          CREATE TABLE added (id int)                              | ALTER SCHEMA vault RENAME TO vault_old; CREATE SCHEMA vault
          GRANT SELECT ON plain TO intruder                        | DROP OWNED BY intruder; DROP USER intruder; CREATE USER intruder PASSWORD 'other'
          ALTER TABLE plain OWNER TO intruder                      | DROP OWNED BY intruder; DROP USER intruder; CREATE USER intruder PASSWORD 'other'
          DROP OWNED BY intruder; DROP USER intruder               | DROP OWNED BY intruder; DROP USER intruder; CREATE USER intruder PASSWORD 'other'
          """)
  void commitFailsIfANameDenotesAnotherObject(String definition, String concurrentChange)
      throws Exception {
    // The only change of a transaction is submitted directly, and others are staged.
    for (String prefix : List.of("", "CREATE TABLE public.guarded_first (id int); ")) {
      executeSql(
          admin,
          """
          DROP SCHEMA IF EXISTS vault, vault_next, vault_old CASCADE; CREATE SCHEMA vault;
          CREATE TABLE plain (id int, other int); CREATE VIEW shown AS SELECT 1 AS id
          """);
      try (Connection session = cluster.connect()) {
        executeSql(session, "BEGIN; SET search_path = vault; " + prefix + definition);
        executeSql(admin, concurrentChange);
        assertFails(session, "COMMIT", "40001");
      }
    }
  }

  private Connection connectAsIntruder() throws Exception {
    return cluster.connect("broker-1", Map.of("user", "intruder", "password", "secret"));
  }

  private static void assertFails(Connection connection, String sql, String expectedSqlState) {
    assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
        .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
  }
}
