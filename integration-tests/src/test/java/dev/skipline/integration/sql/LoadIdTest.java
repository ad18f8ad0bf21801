package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Retries, replacements and failures of loads, and statements that change several objects. */
class LoadIdTest extends SqlTestBase {
  @Test
  void lateRetryDoesNotUndoReplacementOrRemoval() throws Exception {
    executeSql("CREATE TABLE retried (n int)");
    copyLoad("retried", "x", "", "1\n");
    copyLoad("retried", "x", "x", "2\n");
    copyLoad("retried", "x", "x", "3\n");
    assertRefused("23505", () -> copyLoad("retried", "x", "x", "2\n"));
    copyLoad("retried", "x", "x", "3\n");
    assertThat(queryRows("TABLE retried")).containsExactly("3");

    executeSql("ALTER TABLE retried DROP LOAD 'x'");
    for (String content : List.of("1\n", "2\n", "3\n")) {
      assertRefused("23505", () -> copyLoad("retried", "x", "", content));
    }
    copyLoad("retried", "x", "", "4\n");
    copyLoad("retried", "y", "x", "2\n");
    assertThat(queryRows("TABLE retried")).containsExactly("2");
  }

  @Test
  void replacesSeveralLoadsOrNone() throws Exception {
    executeSql("CREATE TABLE hours (n int)");
    copyLoad("hours", "h1", "", "1\n");
    copyLoad("hours", "h, \"2\"", "", "2\n");
    copyLoad("hours", "h3", "", "3\n");
    copyLoad("hours", "h4", "", "4\n");
    long version = Long.parseLong(queryRows("SELECT load_version()").getFirst());
    executeSql("SET skipline.replace_load_ids = '{h1,unknown}'");
    assertRefused("42704", () -> copyLoad("hours", "day", "", "10\n"));
    for (int attempt = 0; attempt < 2; attempt++) {
      executeSql("SET skipline.replace_load_ids = '{h1,\"h, \\\"2\\\"\"}'");
      copyLoad("hours", "day", "h3", "10\n");
      assertThat(queryRows("SELECT load_version(), sum(n) FROM hours"))
          .containsExactly((version + 1) + "|14");
    }
    assertFails(admin, "22023", "SET skipline.replace_load_ids = '{a,NULL}'");
    assertFails(admin, "22P02", "SET skipline.replace_load_ids = 'a', 'b'");
  }

  @Test
  void failedLoadUsesUpItsSettings() throws Exception {
    executeSql("CREATE TABLE failed (n int)");
    copyLoad("failed", "kept", "", "1\n");
    assertRefused("22P02", () -> copyLoad("failed", "bad", "kept", "x\n"));
    executeSql("SET skipline.load_id = 'bad'");
    assertOnlyUnrelatedLoadSucceeds("2\n");
    assertRefused("42P01", () -> copyLoad("missing", "bad", "kept", "0\n"));
    assertOnlyUnrelatedLoadSucceeds("3\n");
    executeSql("SET skipline.replace_load_id = 'kept'");
    assertFails(admin, "42601", "COPY failed FROM STDIN WITH (FORMAT csv,,)");
    assertOnlyUnrelatedLoadSucceeds("5\n");

    // With autocommit off, the rollback also undoes the SET statements.
    executeSql("BEGIN");
    assertRefused("22P02", () -> copyLoad("failed", "bad", "kept", "x\n"));
    executeSql("ROLLBACK");
    assertOnlyUnrelatedLoadSucceeds("6\n");

    for (String end : List.of("ROLLBACK", "ROLLBACK TO first; COMMIT")) {
      executeSql("SET skipline.load_id = 'bad'; SET skipline.replace_load_id = 'kept'");
      executeSql("BEGIN; SAVEPOINT first");
      TestCluster.copyCsv(admin, "failed", "0\n");
      executeSql(end);
      assertOnlyUnrelatedLoadSucceeds("4\n");
    }
    assertThat(queryRows("TABLE failed ORDER BY n"))
        .containsExactly("1", "2", "3", "4", "4", "5", "6");
    assertThat(queryRows("SELECT 1 FROM system.loads WHERE load_id = 'bad'")).isEmpty();
  }

  @Test
  void retryNeedsBothReplacementSettings() throws Exception {
    executeSql("CREATE TABLE partial_retry (n int)");
    copyLoad("partial_retry", "x", "", "1\n");
    copyLoad("partial_retry", "y", "", "2\n");
    executeSql("SET skipline.replace_load_ids = '{y}'");
    assertRefused("22P02", () -> copyLoad("partial_retry", "z", "x", "bad\n"));
    assertRefused("55000", () -> copyLoad("partial_retry", "z", "x", "3\n"));
    executeSql("SET skipline.replace_load_ids = '{y}'");
    copyLoad("partial_retry", "z", "x", "3\n");
    assertThat(queryRows("TABLE partial_retry")).containsExactly("3");
  }

  @Test
  void retryAfterAnotherLoadNeedsItsReplacement() throws Exception {
    executeSql("CREATE TABLE later_retry (n int)");
    copyLoad("later_retry", "x", "", "1\n");
    assertRefused("22P02", () -> copyLoad("later_retry", "a", "x", "bad\n"));
    for (String end : List.of("ROLLBACK", "COMMIT")) {
      executeSql("BEGIN");
      copyLoad("later_retry", "b", "", "2\n");
      executeSql(end + "; SET skipline.load_id = 'a'");
      assertRefused("55000", () -> TestCluster.copyCsv(admin, "later_retry", "1\n"));
    }
    copyLoad("later_retry", "a", "x", "1\n");
    assertThat(queryRows("TABLE later_retry ORDER BY n")).containsExactly("1", "2");
  }

  @Test
  void undoneResetDoesNotAllowLoadWithoutId() throws Exception {
    executeSql("CREATE TABLE undone_reset (n int)");
    assertRefused("22P02", () -> copyLoad("undone_reset", "x", "", "bad\n"));
    for (String sql :
        List.of(
            "BEGIN; RESET skipline.load_id; ROLLBACK",
            "BEGIN; RESET ALL; ROLLBACK",
            "BEGIN; SAVEPOINT s; RESET skipline.load_id; ROLLBACK TO s; COMMIT",
            "BEGIN; SET LOCAL skipline.load_id = ''; COMMIT")) {
      executeSql(sql);
      assertRefused("55000", () -> TestCluster.copyCsv(admin, "undone_reset", "1\n"));
    }
    executeSql("BEGIN; RESET skipline.load_id; COMMIT");
    TestCluster.copyCsv(admin, "undone_reset", "1\n");
    assertThat(queryRows("TABLE undone_reset")).containsExactly("1");
  }

  @Test
  void endOfDataMarkerAloneReplacesNoLoad() throws Exception {
    executeSql("CREATE TABLE marker_only (n text)");
    copyLoad("marker_only", "x", "", "1\n");
    for (String input : new String[] {"\\.\n", "\\."}) {
      assertRefused("22P04", () -> copyLoad("marker_only", "y", "x", input));
    }
    executeSql("RESET skipline.load_id");
    assertThat(queryRows("TABLE marker_only")).containsExactly("1");
  }

  private void assertOnlyUnrelatedLoadSucceeds(String csv) throws Exception {
    assertRefused("55000", () -> TestCluster.copyCsv(admin, "failed", csv));
    executeSql("RESET skipline.load_id");
    TestCluster.copyCsv(admin, "failed", csv);
  }

  @Test
  void resetDoesNotReviveLoadSettingsOfTheConnection() throws Exception {
    executeSql("CREATE TABLE pooled (n int)");
    try (Connection connection =
        cluster.connect("broker-1", Map.of("options", "-c skipline.load_id=once"))) {
      TestCluster.copyCsv(connection, "pooled", "1\n");
      TestCluster.executeSql(connection, "RESET ALL");
      TestCluster.copyCsv(connection, "pooled", "1\n");
    }
    assertThat(queryRows("TABLE pooled")).containsExactly("1", "1");
  }

  @Test
  void copyIntoColumnAddedDuringTheTransactionMustBeRepeated() throws Exception {
    executeSql("CREATE TABLE widened (a int); SET skipline.load_id = 'wide'");
    executeSql("BEGIN");
    TestCluster.copyCsv(admin, "widened (a)", "1\n");
    cluster.executeSql("ALTER TABLE widened ADD COLUMN b int");
    TestCluster.copyCsv(admin, "widened (a)", "2\n");
    assertRefused("40001", () -> TestCluster.copyCsv(admin, "widened (a, b)", "3,4\n"));
    executeSql("ROLLBACK");
    // Without its ID, the repeated load would not be safe to retry.
    assertRefused("55000", () -> TestCluster.copyCsv(admin, "widened (a, b)", "3,4\n"));
    copyLoad("widened (a, b)", "wide", "", "3,4\n");
    assertThat(queryRows("TABLE widened")).containsExactly("3|4");
  }

  @Test
  void replacementReloadsTheSameFilesAfterAddColumn(@TempDir Path directory) throws Exception {
    executeSql("CREATE TABLE reloaded (a int)");
    List<String> command =
        new ArrayList<>(
            List.of(
                "load",
                "--url",
                cluster.getUrl(),
                "--table",
                "reloaded",
                "--load-id",
                "x",
                "--ignore-extra-columns"));
    for (int index = 1; index <= 2; index++) {
      command.add(
          Files.writeString(directory.resolve(index + ".csv"), "a,b\n" + index + ",5\n")
              .toString());
    }
    CommandResult.runSkipline(command.toArray(String[]::new)).assertSuccess();
    executeSql("ALTER TABLE reloaded ADD COLUMN b int");
    CommandResult.runSkipline(command.toArray(String[]::new)).assertSuccess();
    assertThat(queryRows("TABLE reloaded ORDER BY a")).containsExactly("1|null", "2|null");

    long version = Long.parseLong(queryRows("SELECT load_version()").getFirst());
    command.addAll(List.of("--replace", "x"));
    for (int attempt = 0; attempt < 2; attempt++) {
      CommandResult.runSkipline(command.toArray(String[]::new)).assertSuccess();
      assertThat(queryRows("SELECT load_version(), sum(a), sum(b) FROM reloaded"))
          .containsExactly((version + 1) + "|3|10");
    }
  }

  @Test
  void statementWithSeveralObjectsIsOneCommit() throws Exception {
    executeSql("CREATE TABLE one (n int); CREATE TABLE two (n int); CREATE TABLE three (n int)");
    cluster.copyCsv("one", "1\n");
    cluster.copyCsv("two", "2\n");
    executeSql("BEGIN; DROP TABLE one, three");
    cluster.executeSql("DROP TABLE three");
    assertFails(admin, "42P01", "COMMIT");
    long version = Long.parseLong(queryRows("SELECT load_version() FROM one").getFirst());
    executeSql("DROP TABLE one, two");
    assertThat(queryRows("SELECT load_version()")).containsExactly(String.valueOf(version + 1));

    executeSql("CREATE USER early PASSWORD 'secret'");
    String administrator = queryRows("SELECT current_user").getFirst();
    assertFails(admin, "42501", "DROP USER early, " + administrator);
    executeSql("DROP USER early");
  }

  private void copyLoad(String table, String loadId, String replacedId, String csv)
      throws Exception {
    executeSql(
        "SET skipline.load_id = '%s'; SET skipline.replace_load_id = '%s'"
            .formatted(loadId, replacedId));
    TestCluster.copyCsv(admin, table, csv);
  }

  private static void assertRefused(String sqlState, ThrowingCallable load) {
    assertThatThrownBy(load)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo(sqlState));
  }
}
