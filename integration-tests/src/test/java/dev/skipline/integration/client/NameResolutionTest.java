package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.TestCluster.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.load.LoadClient;
import dev.skipline.cli.load.LoadRequest;
import dev.skipline.integration.ExpectedFailure;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  @TempDir Path directory;
  private TestCluster cluster;
  private Connection admin;

  @BeforeEach
  void createRoles() throws Exception {
    cluster = SharedCluster.getCluster();
    admin = cluster.connect();
    executeSql(
        admin,
        "CREATE USER intruder PASSWORD 'secret'; CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO PUBLIC; SET search_path = vault; "
            + INTRUDER_GRANTS);
  }

  @AfterEach
  void dropRoles() throws Exception {
    admin.close();
    cluster.executeSql(
        """
        DROP SCHEMA IF EXISTS vault, vault_old CASCADE; DROP OWNED BY intruder CASCADE;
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
          CREATE TABLE public."$.t" (id int)              | CREATE SCHEMA $
          CREATE VIEW public."$.v" AS SELECT 1 AS id      | CREATE SCHEMA $
          ALTER TABLE plain RENAME TO "$.t"; ALTER TABLE "$.t" SET SCHEMA public | CREATE SCHEMA $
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
          DROP SCHEMA IF EXISTS vault, vault_old CASCADE; CREATE SCHEMA vault;
          CREATE TABLE plain (id int, other int); CREATE VIEW shown AS SELECT 1 AS id
          """);
      // The name of a dropped schema stays reserved.
      String unusedName = "vault_" + Long.toHexString(System.nanoTime());
      try (Connection session = cluster.connect()) {
        executeSql(
            session,
            "BEGIN; SET search_path = vault; " + prefix + definition.replace("$", unusedName));
        executeSql(admin, concurrentChange.replace("$", unusedName));
        assertFails(session, "COMMIT", "40001");
      } finally {
        executeSql(admin, "DROP SCHEMA IF EXISTS " + unusedName + " CASCADE");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE plain RENAME TO first",
        "ALTER TABLE plain RENAME TO first; CREATE TABLE plain (id int, other int)",
        "ALTER TABLE plain RENAME id TO number; ALTER TABLE plain RENAME other TO id; ALTER TABLE plain RENAME TO first",
        "ALTER SCHEMA vault RENAME TO vault_old; CREATE SCHEMA vault; ALTER TABLE vault_old.plain RENAME TO first"
      })
  void loadKeepsItsTableAndColumns(String concurrentChange) throws Exception {
    // SAVEPOINT ends a load without an ID, so the later rows form another.
    for (String separator : List.of("SET skipline.load_id = 'first'", "SAVEPOINT s")) {
      executeSql(
          admin,
          "DROP SCHEMA IF EXISTS vault, vault_old CASCADE; CREATE SCHEMA vault; CREATE TABLE plain (id int, other int)");
      try (Connection session = cluster.connect()) {
        executeSql(session, "BEGIN; SET search_path = vault; " + separator);
        executeSql(session, "INSERT INTO plain (id) VALUES (1)");
        executeSql(admin, concurrentChange);
        executeSql(session, separator);
        if (separator.startsWith("SAVEPOINT") && concurrentChange.contains("RENAME id")) {
          assertFails(session, "INSERT INTO plain (id) VALUES (2)", "40001");
          continue;
        }
        copyIn(session, "plain FROM STDIN (FORMAT csv, HEADER MATCH)", "id,other\n2,\n");
        copyIn(session, "vault.plain (id) FROM STDIN", "3\n");
        executeSql(session, "INSERT INTO plain (id) VALUES (4); COMMIT");
      }
      executeSql(admin, "SET search_path = vault, vault_old");
      assertThat(queryRows(admin, "SELECT sum(a), count(b) FROM first t (a, b)"))
          .containsExactly("10|0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM plain",
        "DELETE FROM vault.plain",
        "TRUNCATE plain",
        "ALTER TABLE plain RENAME TO second"
      })
  void otherUseOfALoadsNameFailsAfterASwap(String sql) throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int)");
    try (Connection session = cluster.connect()) {
      executeSql(session, "BEGIN; SET search_path = vault; INSERT INTO plain VALUES (1)");
      executeSql(admin, "ALTER TABLE plain RENAME TO first; CREATE TABLE plain (id int)");
      assertFails(session, sql, "40001");
    }
  }

  @Test
  void rollbackToASavepointKeepsTheNamesOfEarlierLoads() throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int)");
    try (Connection session = cluster.connect()) {
      executeSql(session, "BEGIN; SET search_path = vault; INSERT INTO plain VALUES (1)");
      executeSql(admin, "ALTER TABLE plain RENAME TO first; CREATE TABLE plain (id int)");
      executeSql(session, "SAVEPOINT s; ROLLBACK TO s; INSERT INTO plain VALUES (2); COMMIT");
    }
    assertThat(queryRows(admin, "TABLE first")).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void rollbackToASavepointReleasesTheNamesOfUndoneRenames() throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int); CREATE TABLE first (id int)");
    executeSql(
        admin,
        """
        BEGIN; INSERT INTO first VALUES (1); SAVEPOINT s;
        DROP TABLE plain; ALTER TABLE first RENAME TO plain; INSERT INTO plain VALUES (9);
        ROLLBACK TO s; INSERT INTO plain VALUES (2); COMMIT
        """);
    assertThat(queryRows(admin, "SELECT * FROM first, plain")).containsExactly("1|2");
  }

  @Test
  void discardReleasesTheNameOfATemporaryTable() throws Exception {
    try (Connection session = cluster.connect()) {
      String load = "CREATE TEMP TABLE scratch (id int); INSERT INTO scratch VALUES ";
      executeSql(session, load + "(1); DISCARD TEMP; " + load + "(2)");
      assertThat(queryRows(session, "TABLE scratch")).containsExactly("2");
    }
  }

  @Test
  void transactionFollowsItsOwnSwap() throws Exception {
    executeSql(
        admin,
        """
        CREATE TABLE plain (id int); INSERT INTO plain VALUES (1); ALTER TABLE plain RENAME TO first;
        CREATE TABLE plain (id int); INSERT INTO plain VALUES (2)
        """);
    assertThat(queryRows(admin, "SELECT * FROM first, plain")).containsExactly("1|2");
  }

  @Test
  void shardsCommitAfterColumnsHaveChanged() throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int)");
    try (Connection first = cluster.connect();
        Connection second = cluster.connect();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Connection> shards = List.of(first, second);
      for (Connection shard : shards) {
        executeSql(shard, "BEGIN; SET skipline.load_id = 'first'");
        int index = shards.indexOf(shard);
        copyIn(shard, "vault.plain FROM STDIN (SHARD '" + index + "/2')", index + "\n");
      }
      executeSql(
          admin,
          "ALTER TABLE plain RENAME id TO number; ALTER TABLE plain ADD other int; ALTER TABLE plain RENAME TO first");
      for (Future<Connection> outcome :
          threads.invokeAll(Lists.transform(shards, NameResolutionTest::prepareShardCommit))) {
        outcome.get();
      }
    }
    assertThat(queryRows(admin, "SELECT count(number) FROM first")).containsExactly("2");
  }

  @Test
  void shardsOnBothSidesOfASwapFailAtOnce() throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int)");
    try (Connection first = cluster.connect();
        Connection second = cluster.connect();
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Connection> shards = List.of(first, second);
      for (Connection shard : shards) {
        executeSql(shard, "BEGIN; SET skipline.load_id = 'first'");
        int index = shards.indexOf(shard);
        copyIn(shard, "vault.plain FROM STDIN (SHARD '" + index + "/2')", index + "\n");
        executeSql(shard, "SET statement_timeout = '3s'");
        if (index == 0) {
          executeSql(admin, "ALTER TABLE plain RENAME TO first; CREATE TABLE plain (id int)");
        }
      }
      for (Future<Connection> outcome :
          threads.invokeAll(Lists.transform(shards, NameResolutionTest::prepareShardCommit))) {
        assertThatThrownBy(outcome::get).cause().hasFieldOrPropertyWithValue("SQLState", "40001");
      }
    }
  }

  @Test
  @ExpectedFailure("V3")
  void shardAfterASwapThatDropsTheTableFailsAtOnce() throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int)");
    try (Connection first = cluster.connect();
        Connection second = cluster.connect()) {
      executeSql(first, "BEGIN; SET skipline.load_id = 'first'");
      copyIn(first, "vault.plain FROM STDIN (SHARD '0/2')", "0\n");
      executeSql(admin, "DROP TABLE plain; CREATE TABLE plain (id int)");
      executeSql(second, "BEGIN; SET skipline.load_id = 'first'");
      copyIn(second, "vault.plain FROM STDIN (SHARD '1/2')", "1\n");
      executeSql(second, "SET statement_timeout = '3s'");
      assertThatThrownBy(prepareShardCommit(first)::call).isInstanceOf(SQLException.class);
      assertThatThrownBy(prepareShardCommit(second)::call)
          .hasFieldOrPropertyWithValue("SQLState", "40001");
    }
  }

  private static Callable<Connection> prepareShardCommit(Connection shard) {
    return () -> {
      copyIn(shard, "vault.plain FROM STDIN (AWAIT_SHARDS)", "");
      executeSql(shard, "COMMIT");
      return shard;
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadClientKeepsItsTableAcrossFilesAndAttempts(boolean isRetried) throws Exception {
    executeSql(admin, "CREATE TABLE plain (id int)");
    AtomicBoolean isSwapped = new AtomicBoolean();
    List<LoadRequest.InputFile> files = new ArrayList<>();
    for (int index = 1; index <= 3; index++) {
      files.add(
          LoadRequest.InputFile.of(
              Files.writeString(directory.resolve(index + ".csv"), "id\n" + index + "\n")));
    }
    LoadClient.Listener swapper =
        new LoadClient.Listener() {
          @Override
          public void addSentBytes(long byteCount) {
            if (!isSwapped.getAndSet(true)) {
              // A new column fails the second COPY with a retryable error.
              assertThatCode(() ->
                      executeSql(
                          admin,
                          (isRetried ? "ALTER TABLE plain ADD other int; " : "")
                              + "ALTER TABLE plain RENAME TO first; CREATE TABLE plain (id int)"))
                  .doesNotThrowAnyException();
            }
          }
        };
    new LoadClient(List.of(ConnectionUrl.parse(cluster.getUrl())), Map.of(), Map.of(), swapper)
        .loadFiles(new LoadRequest("vault.plain", "first", List.of(), files, 1, 0, 1));
    assertThat(queryRows(admin, "SELECT sum(id), (SELECT count(*) FROM plain) FROM first"))
        .containsExactly("6|0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"VAULT.PLAIN", "\"vault\".\"plain\"", "skipline.vault.plain"})
  void tableOfAnotherUserCapturesNoLoad(String name) throws Exception {
    executeSql(admin, "CREATE TABLE plain (note text)");
    Path file = Files.writeString(directory.resolve("rows.csv"), "note\n" + SECRET + "\n");
    String capturingName = '"' + name.replace("\"", "\"\"") + '"';
    try (Connection intruder = connectAsIntruder()) {
      executeSql(intruder, "CREATE TABLE " + capturingName + " (note text)");
      LoadClient client = new LoadClient(List.of(ConnectionUrl.parse(cluster.getUrl())));
      LoadRequest request =
          new LoadRequest(
              name, "first", List.of(), List.of(LoadRequest.InputFile.of(file)), 1, 0, 1);
      if (name.contains("\"")) {
        assertThat(client.loadFiles(request).rowCount()).isOne();
      } else {
        assertThatThrownBy(() -> client.loadFiles(request))
            .hasMessageContaining("Write vault.plain or");
      }
      assertThat(queryRows(intruder, "TABLE " + capturingName)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          vault.plain      | ALTER TABLE plain DROP note CASCADE; GRANT SELECT ON plain TO intruder
          vault.plain      | ALTER TABLE plain DROP note CASCADE; GRANT SELECT ON plain TO intruder; DROP TABLE plain
          vault.plain      | CREATE SCHEMA vault_old; ALTER TABLE plain SET SCHEMA vault_old; GRANT SELECT ON vault_old.plain TO PUBLIC
          vault.totals     | ALTER SCHEMA vault RENAME TO vault_old; CREATE SCHEMA vault AUTHORIZATION intruder; REVOKE ALL ON SCHEMA vault_old FROM PUBLIC; GRANT SELECT ON vault_old.totals TO PUBLIC
          """)
  void grantOpensNoOlderDefinition(String relation, String concurrentChange) throws Exception {
    executeSql(
        admin,
        """
        CREATE TABLE plain AS SELECT 1 AS id, 'classified' AS note;
        CREATE MATERIALIZED VIEW totals AS SELECT note, count(*) FROM plain GROUP BY 1;
        CREATE TABLE granted AS SELECT 1 AS id, 2 AS other; GRANT SELECT ON granted TO intruder
        """);
    try (Connection intruder = connectAsIntruder()) {
      executeSql(intruder, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      executeSql(admin, "ALTER TABLE granted DROP other; " + concurrentChange);
      assertThat(queryRows(intruder, "TABLE vault.granted")).containsExactly("1|2");
      assertFails(intruder, "TABLE " + relation, "40001");
    }
  }

  @Test
  void temporaryTableBelongsToItsCreator() throws Exception {
    executeSql(
        admin,
        "CREATE TEMP TABLE outer_table AS SELECT 1 AS id; CREATE INDEX outer_index ON outer_table (id)");
    executeSql(admin, "SET ROLE intruder");
    for (String sql :
        List.of(
            "TABLE outer_table",
            "INSERT INTO outer_table VALUES (2)",
            "DELETE FROM outer_table",
            "TRUNCATE outer_table",
            "ALTER TABLE outer_table ADD other int",
            "DROP INDEX outer_index",
            "DROP TABLE outer_table")) {
      assertFails(admin, sql, "42501");
    }
    executeSql(
        admin,
        "CREATE TEMP TABLE inner_table AS SELECT 2 AS id; INSERT INTO inner_table VALUES (3)");
    assertThat(
            queryRows(
                admin,
                "SELECT has_table_privilege('outer_table', 'SELECT'), sum(id) FROM inner_table"))
        .containsExactly("f|5");
    executeSql(admin, "RESET ROLE");
    assertThat(
            queryRows(
                admin,
                "SELECT tableowner, id FROM pg_tables, inner_table WHERE tablename = 'inner_table' AND id = 2"))
        .containsExactly("intruder|2");
  }

  @Test
  void viewReadsASystemTableAsItsOwner() throws Exception {
    executeSql(
        admin,
        """
        CREATE TABLE plain AS SELECT 1 AS id; CREATE TABLE classified AS SELECT 1 AS id;
        CREATE VIEW report AS SELECT table_name FROM system.loads WHERE md5(table_name) = md5('vault.plain');
        GRANT SELECT ON report TO intruder
        """);
    try (Connection intruder = connectAsIntruder()) {
      assertThat(
              queryRows(
                  intruder, "SELECT * FROM vault.report WHERE 1 / (length(table_name) - 16) = 0"))
          .containsExactly("vault.plain");
      executeSql(intruder, "CREATE VIEW public.guarded_loads AS SELECT * FROM system.loads");
      assertFails(intruder, "TABLE public.guarded_loads", "42501");
    }
  }

  @Test
  void systemTablesOmitUncommittedChanges() throws Exception {
    executeSql(
        admin, "CREATE TABLE plain AS SELECT 1 AS id; CREATE TABLE dropped AS SELECT 1 AS id");
    String sql =
        """
        SELECT * FROM (SELECT table_name, 'load' FROM system.loads UNION ALL SELECT table_name, 'part' FROM system.parts
          UNION ALL SELECT table_name, cause FROM system.removals) t
        WHERE table_name IN ('vault.dropped', 'vault.added') ORDER BY 1, 2
        """;
    List<String> expected = queryRows(admin, sql);
    executeSql(admin, "BEGIN; DROP TABLE dropped; CREATE TABLE added AS TABLE plain; TABLE added");
    assertThat(queryRows(admin, sql)).isEqualTo(expected).contains("vault.dropped|load");
  }

  private static void copyIn(Connection connection, String clauses, String input)
      throws SQLException, IOException {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn("COPY " + clauses, new StringReader(input));
  }

  private Connection connectAsIntruder() throws Exception {
    return cluster.connect("broker-1", Map.of("user", "intruder", "password", "secret"));
  }

  private static void assertFails(Connection connection, String sql, String expectedSqlState) {
    assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
        .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
  }
}
