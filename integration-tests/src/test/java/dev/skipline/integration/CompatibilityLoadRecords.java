package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.admin.BackupCommand;
import dev.skipline.cli.load.LoadCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;

/**
 * The fields that load records and erasures have since protocol version 6. Each table has one, and
 * a load that would have another outcome without it.
 */
final class CompatibilityLoadRecords {
  /** The schema of the tables in the catalog's snapshot, and that of those in the log after it. */
  static final List<String> SCHEMAS = List.of("loads_in_snapshot", "loads_in_log");

  private static final String RESENT_ROWS = "2020-01-01,1\n2020-01-01,2\n2026-01-01,3\n";
  private static final LocalDate FIRST_RETAINED_DAY = LocalDate.of(2023, 1, 1);

  private CompatibilityLoadRecords() {}

  /** The caller must wait until the erasure is complete. */
  static void writeTables(TestCluster cluster, String schema) throws Exception {
    cluster.executeSql("CREATE SCHEMA " + schema);
    for (String table : List.of("replaced", "erased", "source", "copied", "dropped", "refreshed")) {
      cluster.executeSql("CREATE TABLE %s.%s (id integer)".formatted(schema, table));
    }

    runLoad(cluster, schema + ".replaced", "1\n2\n", "--load-id=a").assertSuccess();
    cluster.executeSql("DELETE FROM %s.replaced WHERE id = 1".formatted(schema));
    runLoad(cluster, schema + ".replaced", "3\n", "--load-id=a", "--replace=a").assertSuccess();

    runLoad(cluster, schema + ".erased", "1\n", "--load-id=a").assertSuccess();
    runLoad(cluster, schema + ".erased", "2\n3\n", "--load-id=b").assertSuccess();
    cluster.executeSql("DELETE FROM %s.erased WHERE id = 2 WITH PURGE".formatted(schema));
    cluster.executeSql("ALTER TABLE %s.erased DROP LOAD 'a'".formatted(schema));

    runLoad(cluster, schema + ".source", "1\n", "--load-id=a").assertSuccess();
    // This request is a move, so its commit has preconditions.
    cluster.executeSql(
        """
        SET skipline.distribution = always; SET skipline.load_id = 'copy';
        INSERT INTO %1$s.copied SELECT * FROM %1$s.source; ALTER TABLE %1$s.source DROP LOAD 'a'
        """
            .formatted(schema));

    writeIncompleteLoad(cluster, schema + ".resent");
    writeCopyOfPurgedTable(cluster, schema);
    writeExpiredRecord(cluster, schema + ".forgotten");

    refreshTable(cluster, schema);
    runLoad(cluster, schema + ".refreshed", "2\n", "--load-id=a", "--replace=a").assertSuccess();
  }

  private static void writeCopyOfPurgedTable(TestCluster cluster, String schema) throws Exception {
    runLoad(cluster, schema + ".dropped", "1\n2\n", "--load-id=a").assertSuccess();
    runLoad(cluster, schema + ".dropped", "3\n", "--load-id=b").assertSuccess();
    cluster.executeSql("DELETE FROM %s.dropped WHERE id = 1".formatted(schema));
    cluster.executeSql(
        "CREATE TABLE %1$s.swapped AS TABLE %1$s.dropped; DROP TABLE %1$s.dropped"
            .formatted(schema));
    String query =
        "SELECT removal_id FROM system.removals WHERE table_name = '%s.dropped' AND cause = 'drop_table'"
            .formatted(schema);
    cluster.executeSql("PURGE REMOVAL " + cluster.queryRows(query).getFirst());
  }

  private static void writeExpiredRecord(TestCluster cluster, String table) throws Exception {
    cluster.executeSql("CREATE TABLE %s (day date) WITH (time_column = 'day')".formatted(table));
    runLoad(cluster, table, "2020-01-01\n", "--load-id=a").assertSuccess();
    CompatibilityCommands.expireLoadRecords(cluster, table, FIRST_RETAINED_DAY);
  }

  private static void refreshTable(TestCluster cluster, String schema) throws Exception {
    cluster.executeSql(
        """
        SET skipline.distribution = always; SET skipline.load_id = 'a'; SET skipline.replace_load_id = 'a';
        INSERT INTO %1$s.refreshed SELECT * FROM %1$s.swapped
        """
            .formatted(schema));
  }

  /** Restores a deleted row into an expired day, and renames a column. */
  private static void writeIncompleteLoad(TestCluster cluster, String table) throws Exception {
    cluster.executeSql(
        "CREATE TABLE %s (day date, number integer) WITH (time_column = 'day')".formatted(table));
    runLoad(cluster, table, RESENT_ROWS, "--load-id=a").assertSuccess();
    cluster.executeSql("DELETE FROM %s WHERE number = 1".formatted(table));
    long retentionDays = ChronoUnit.DAYS.between(FIRST_RETAINED_DAY, LocalDate.now(ZoneOffset.UTC));
    cluster.executeSql("ALTER TABLE %s SET (retention_days = %d)".formatted(table, retentionDays));
    cluster.waitUntilResult("SELECT count(*) FROM " + table, "1");
    cluster.executeSql("ALTER TABLE %s SET (retention_days = 0)".formatted(table));
    String query =
        "SELECT removal_id FROM system.removals WHERE table_name = '%s' AND cause = '%s'";
    cluster.executeSql(
        "PURGE REMOVAL " + cluster.queryRows(query.formatted(table, "retention")).getFirst());
    cluster.executeSql(
        "RESTORE REMOVAL " + cluster.queryRows(query.formatted(table, "delete")).getFirst());
    cluster.executeSql("ALTER TABLE %s RENAME number TO id".formatted(table));
  }

  /** Changes the tables, so it can run only once. */
  static void assertLoadsAreCompared(TestCluster cluster) throws Exception {
    for (String schema : SCHEMAS) {
      assertSupersededDeletionIsKnown(cluster, schema + ".replaced");
      assertMappingIsKnown(cluster, schema + ".resent");

      // Erasure.isInLoadRecords shows that the erasure has seen all rows of the dropped load.
      runLoad(cluster, schema + ".erased", "1\n", "--load-id=c", "--replace=b").assertSuccess();
      assertThat(cluster.queryRows("TABLE " + schema + ".erased")).containsExactly("1");

      // LoadedFiles.sourceTableIds refuses the first file, and its coverage admits the second.
      assertThat(runLoad(cluster, schema + ".copied", "1\n").errors())
          .contains("a table that was read by", "23505");
      runLoad(cluster, schema + ".copied", "2\n").assertSuccess();
      assertThat(cluster.queryRows("TABLE " + schema + ".copied ORDER BY id"))
          .containsExactly("1", "2");

      assertSourcesAreKnown(cluster, schema + ".swapped");
      assertThat(runLoad(cluster, schema + ".forgotten", "2020-01-01\n", "--load-id=b").errors())
          .contains("records have expired", "55000");
      // LoadedFiles.supersededCopies has the deleted file of the query's source.
      assertThat(
              runLoad(cluster, schema + ".refreshed", "1\n2\n", "--load-id=b", "--replace=a")
                  .errors())
          .contains("would bring back", "55000");
      assertThatThrownBy(() -> refreshTable(cluster, schema))
          .hasMessageContaining("was removed or replaced");
    }
  }

  /** Depends on {@code LoadedFiles.sourceSummary}. */
  private static void assertSourcesAreKnown(TestCluster cluster, String table) throws Exception {
    assertThat(runLoad(cluster, table, "1\n2\n", "--load-id=c", "--replace=c").errors())
        .contains("would bring back", "55000");
    assertThat(runLoad(cluster, table, "3\n", "--load-id=b").errors())
        .contains("was used in a table", "23505");
    assertThat(cluster.queryRows("TABLE " + table)).containsExactlyInAnyOrder("2", "3");
  }

  /** Restores tables from the archive's backup. */
  static void assertBackupHasLoadRecords(TestCluster cluster) throws Exception {
    Path directory = cluster.getLocalCluster().getDirectory();
    String schema = SCHEMAS.getLast();
    for (String table : List.of(schema + ".replaced", schema + ".resent", schema + ".swapped")) {
      CommandResult.runInProcess(
              new BackupCommand(),
              "restore",
              directory.resolve(CompatibilityBackups.DIRECTORY_NAME).toString(),
              "--data-directory=" + directory,
              "--table=" + table,
              "--as=" + table + "_restored")
          .assertSuccess();
    }
    assertSupersededDeletionIsKnown(cluster, schema + ".replaced_restored");
    assertMappingIsKnown(cluster, schema + ".resent_restored");
    assertSourcesAreKnown(cluster, schema + ".swapped_restored");
  }

  /** Depends on {@code OverwriteHistory.supersedesDeletedRows}. */
  private static void assertSupersededDeletionIsKnown(TestCluster cluster, String table)
      throws Exception {
    assertThat(runLoad(cluster, table, "1\n2\n", "--load-id=b", "--replace=a").errors())
        .contains("would bring back", "55000");
    assertThat(cluster.queryRows("TABLE " + table)).containsExactly("3");
  }

  /** Depends on {@code LoadedFiles.mappingDigest}, and on the restore's record of the day. */
  private static void assertMappingIsKnown(TestCluster cluster, String table) throws Exception {
    String query = "SELECT id FROM " + table + " ORDER BY id";
    assertThat(cluster.queryRows(query)).containsExactly("1", "3");
    runLoad(cluster, table, RESENT_ROWS, "--load-id=a").assertSuccess();
    assertThat(cluster.queryRows(query)).containsExactly("1", "2", "3");
  }

  private static CommandResult runLoad(
      TestCluster cluster, String table, String csv, String... options) throws IOException {
    Path file = Files.writeString(cluster.getLocalCluster().getDirectory().resolve("a.csv"), csv);
    return CommandResult.runInProcess(
        new LoadCommand(),
        Stream.concat(
                Stream.of(options),
                Stream.of(
                    "--url=" + cluster.getUrl(),
                    "--table=" + table,
                    "--header=false",
                    file.toString()))
            .toArray(String[]::new));
  }
}
