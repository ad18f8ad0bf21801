package dev.skipline.integration;

import static dev.skipline.integration.KnownIssues.copyText;
import static dev.skipline.integration.KnownIssues.findSqlState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.ConflictPair.Change;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Conflicts at feature level 5, where only brokers can apply the whole rule. */
final class CompatibilityConflicts {
  private CompatibilityConflicts() {}

  static void assertConflictsAreDetected(TestCluster cluster) throws Exception {
    long seed = 0;
    for (List<Change> pair :
        List.of(
            List.of(Change.CORRECT_LOAD, Change.ERASE),
            List.of(Change.MOVE_BY_DROP_LOAD, Change.MOVE_BY_DROP_LOAD),
            List.of(Change.MOVE_BY_TRUNCATE, Change.COPY),
            List.of(Change.OVERWRITE, Change.RESTORE_EXPIRED),
            List.of(Change.RESTORE_AND_ERASE, Change.RESTORE_EXPIRED))) {
      assertThat(new ConflictPair(cluster, pair.get(0), pair.get(1), seed++).listViolations())
          .isEmpty();
    }
    assertDeletionIsNotForgotten(cluster);
  }

  /** At this level a record cannot show a superseded deletion, and a large query has no entry. */
  private static void assertDeletionIsNotForgotten(TestCluster cluster) throws Exception {
    String rows = "2026-01-01,1\n2026-01-01,2\n";
    cluster.executeSql("CREATE TABLE staged (day date, id integer)");
    cluster.copyCsv("staged", rows);
    cluster.executeSql("CREATE TABLE unlisted (day date, id integer) WITH (time_column = 'day')");
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(
          connection,
          "SET skipline.distribution = always; SET skipline.load_id = 'a'; INSERT INTO unlisted TABLE staged");
      cluster.executeSql("DELETE FROM unlisted WHERE id = 1 WITH PURGE");
      cluster.executeSql("ALTER TABLE unlisted DROP LOAD 'a'");
      String overwrite =
          "COPY unlisted FROM STDIN (FORMAT csv, REPLACE_START '2026-01-01', REPLACE_END '2026-02-01')";
      String overwriteState = findSqlState(() -> copyText(connection, overwrite, rows));
      copyText(connection, overwrite, "2026-01-02,3\n");

      TestCluster.executeSql(connection, "SET skipline.load_id = 'a'");
      copyText(connection, "COPY staged FROM STDIN (FORMAT csv)", "2026-01-03,4\n");
      cluster.executeSql("DELETE FROM staged WHERE id = 4");
      List<String> states = new ArrayList<>(Collections.singletonList(overwriteState));
      for (String loadId : List.of("a", "b")) {
        TestCluster.executeSql(
            connection,
            "SET skipline.load_id = '" + loadId + "'; SET skipline.replace_load_id = 'a'");
        states.add(
            findSqlState(() ->
                copyText(connection, "COPY staged FROM STDIN (FORMAT csv)", "2026-01-03,5\n")));
      }
      assertThat(states).containsExactly("55000", "0A000", null);
    }
  }
}
