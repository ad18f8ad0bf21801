package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another session commits between the statements of a transaction. */
class ConcurrentChangeTest extends SqlTestBase {
  @Test
  void addedColumnNeverTakesTheIdOfAnother() throws Exception {
    executeSql("CREATE TABLE filled (k int)");
    executeSql("BEGIN; ALTER TABLE filled ADD own int; INSERT INTO filled VALUES (1, 111)");
    executeConcurrently("ALTER TABLE filled ADD other int");
    assertFails(admin, "40001", "COMMIT");
    assertThat(queryRows("TABLE filled")).isEmpty();

    executeSql("CREATE TABLE dropped (k int)");
    executeSql("BEGIN; ALTER TABLE dropped ADD own int; ALTER TABLE dropped DROP own");
    executeConcurrently("ALTER TABLE dropped ADD other int; INSERT INTO dropped VALUES (1, 222)");
    assertFails(admin, "40001", "COMMIT");
    assertThat(queryRows("SELECT other FROM dropped")).containsExactly("222");
  }

  @Test
  void restoreDoesNotBringBackRowsDuringTheirErasure() throws Exception {
    executeSql("CREATE TABLE erased AS SELECT 1 AS k");
    executeSql("TRUNCATE erased");
    String removalId =
        queryRows("SELECT removal_id FROM system.removals WHERE table_name = 'erased'").getFirst();
    executeSql("BEGIN; DELETE FROM erased WHERE k = 1 WITH PURGE");
    try (Connection other = cluster.connect()) {
      assertFails(other, "40001", "RESTORE REMOVAL " + removalId);
    }
    executeSql("COMMIT");
    assertThat(queryRows("TABLE erased")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE archive AS SELECT * FROM moved; TRUNCATE moved",
        "CREATE TABLE copied AS SELECT * FROM moved; DROP TABLE moved; ALTER TABLE copied RENAME TO moved",
        "ALTER TABLE moved ADD w int; UPDATE moved SET w = v; ALTER TABLE moved DROP v"
      })
  void transactionDiscardsNoLoadThatFollowedItsStatements(String statements) throws Exception {
    executeSql("DROP TABLE IF EXISTS moved, archive");
    executeSql("CREATE TABLE moved AS SELECT 1 AS k, 10 AS v");
    executeSql("BEGIN; " + statements);
    executeConcurrently("INSERT INTO moved VALUES (2, 20)");
    assertFails(admin, "40001", "COMMIT");
    assertThat(queryRows("SELECT sum(v) FROM moved")).containsExactly("30");
    executeSql("BEGIN; " + statements + "; COMMIT");
  }

  @Test
  void truncateWithoutOtherChangesFollowsConcurrentLoads() throws Exception {
    executeSql("CREATE TABLE emptied AS SELECT 1 AS k");
    executeSql("BEGIN; TRUNCATE emptied");
    executeConcurrently("INSERT INTO emptied VALUES (2)");
    executeSql("COMMIT");
    assertThat(queryRows("TABLE emptied")).isEmpty();
  }

  @Test
  void firstInsertIntoEachTableSeesItsCurrentDefinition() throws Exception {
    executeSql("CREATE TABLE first_target (k int); CREATE TABLE converted (c int)");
    executeSql("CREATE TABLE swapped (k int)");
    executeSql("BEGIN; INSERT INTO first_target VALUES (1)");
    executeConcurrently("ALTER TABLE converted ALTER c TYPE text");
    executeSql("INSERT INTO converted VALUES (42)");
    executeConcurrently("ALTER TABLE swapped RENAME TO outdated; CREATE TABLE swapped (k int)");
    executeSql("INSERT INTO swapped VALUES (7); COMMIT");
    assertThat(queryRows("TABLE converted")).containsExactly("42");
    assertThat(queryRows("TABLE swapped")).containsExactly("7");
  }

  private void executeConcurrently(String sql) throws Exception {
    try (Connection other = cluster.connect()) {
      TestCluster.executeSql(other, sql);
    }
  }
}
