package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.SourceSummary;
import java.sql.Connection;
import java.time.LocalDate;

/** What the latest archive adds: copies with changed times or expired days, and released parts. */
final class CompatibilityCopies {
  static final String ARCHIVE_NAME = "protocol-6-copies.tar.zst";

  private CompatibilityCopies() {}

  /** Follows {@link CompatibilityLoadRecords#writeTables}. */
  static void writeTables(TestCluster cluster, String schema) throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE %1$s.unshifted (day date) WITH (time_column = 'day');
        INSERT INTO %1$s.unshifted VALUES ('2026-01-05')
        """
            .formatted(schema));
    cluster.executeSql(
        """
        CREATE TABLE %1$s.shifted WITH (time_column = 'day') AS
        SELECT day - 3 AS day FROM %1$s.unshifted UNION ALL TABLE %1$s.forgotten
        """
            .formatted(schema));
  }

  /** Returns a connection whose snapshot keeps a replaced part in the catalog until it closes. */
  static Connection releasePart(TestCluster cluster) throws Exception {
    String table = CompatibilityLoadRecords.SCHEMAS.getFirst() + ".released";
    cluster.executeSql("CREATE TABLE %s AS VALUES (1), (2)".formatted(table));
    Connection reader = cluster.connect();
    TestCluster.executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE " + table);
    cluster.executeSql("DELETE FROM %s WHERE column1 = 1".formatted(table));
    return reader;
  }

  static void assertTables(TestCluster cluster) throws Exception {
    assertThat(
            cluster.queryRows("TABLE " + CompatibilityLoadRecords.SCHEMAS.getFirst() + ".released"))
        .containsExactly("2");
    CatalogState state = KnownIssues.readCatalogState(cluster);
    int expiredDay = (int) LocalDate.of(2020, 1, 1).toEpochDay();
    for (String schema : CompatibilityLoadRecords.SCHEMAS) {
      long tableId = state.tables().get(schema + ".shifted").schema().id();
      SourceSummary summary = state.getLoads(tableId).firstEntry().getValue().findSourceSummary();
      assertThat(summary.changesTimes()).isTrue();
      assertThat(summary.expiredDays()).containsExactly(expiredDay, expiredDay);
    }
  }
}
