package dev.skipline.integration.client;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.TestCluster.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * What a user without privileges can learn about stored rows, loads and other users' statements.
 */
class MetadataPrivilegeTest {
  /** Occurs in a row, a load ID, a view's literal and a password, and in no name. */
  private static final String MARKER = "confidential";

  private static TestCluster cluster;

  @BeforeAll
  static void createObjects() throws Exception {
    cluster = SharedCluster.getCluster();
    try (Connection admin = cluster.connect()) {
      for (String sql :
          List.of(
              "CREATE TABLE audited (name text)",
              "CREATE MATERIALIZED VIEW audited_counts AS SELECT name, count(*) FILTER (WHERE name <> 'confidential') FROM audited GROUP BY 1",
              "CREATE VIEW marked_names AS SELECT name FROM audited WHERE name <> 'confidential'",
              "CREATE VIEW marked_constant AS SELECT 'confidential' AS value",
              "CREATE USER audit_none PASSWORD 'confidential'",
              "CREATE USER audit_reader PASSWORD 'confidential'",
              "CREATE USER audit_loader PASSWORD 'confidential'",
              "GRANT READ TO audit_reader",
              "GRANT LOAD TO audit_loader")) {
        executeSql(admin, sql);
      }
      for (String loadId : List.of("confidential-1", "confidential-2")) {
        executeSql(admin, "SET skipline.load_id = '" + loadId + "'");
        admin
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY audited FROM STDIN", new StringReader(loadId + "\n"));
      }
      executeSql(admin, "ALTER TABLE audited DROP LOAD 'confidential-1'");
    }
  }

  @Test
  void noBuiltInTableRevealsALoadOrALiteral() throws Exception {
    List<String> refusedTables = new ArrayList<>();
    try (Connection connection = connectAs("audit_none")) {
      for (String table :
          queryRows(
              connection,
              "SELECT table_schema || '.' || table_name FROM information_schema.tables WHERE table_schema <> 'public'")) {
        try {
          assertThat(queryRows(connection, "TABLE " + table))
              .as(table)
              .noneMatch(row -> row.contains(MARKER));
        } catch (SQLException refusal) {
          assertThat(refusal.getSQLState()).as(table).isEqualTo("42501");
          refusedTables.add(table);
        }
      }
    }
    assertThat(refusedTables)
        .contains(
            "system.loads",
            "system.load_files",
            "system.removals",
            "system.retained_files",
            "system.missing_files",
            "system.parts",
            "system.segments")
        .allMatch(table -> table.startsWith("system."))
        .doesNotContain("system.nodes", "system.replication");
  }

  @Test
  void statementsRevealNothingInTheirErrors() throws Exception {
    try (Connection connection = connectAs("audit_none")) {
      for (String sql :
          List.of(
              "EXPLAIN TABLE audited_counts",
              "TABLE marked_names",
              "EXPLAIN TABLE marked_constant",
              "SELECT value::int FROM marked_constant",
              "CREATE VIEW copied AS TABLE marked_constant",
              "EXPLAIN ANALYZE TABLE system.loads",
              "SELECT (SELECT min(load_id) FROM system.loads)::int",
              "ALTER TABLE audited DROP LOAD 'absent'")) {
        assertThatThrownBy(() -> executeSql(connection, sql), "%s", sql)
            .hasMessageNotContaining(MARKER)
            .hasMessageContaining("permission denied");
      }
    }
  }

  @Test
  void onlyReadersSeeTheQueryOfAView() throws Exception {
    String sql =
        "SELECT count(definition), count(pg_get_viewdef('audited_counts')), count(pg_get_viewdef('audited_counts'::regclass, true)) FROM pg_matviews WHERE matviewname = 'audited_counts'";
    Map<String, String> expectedCounts =
        Map.of("audit_none", "0|0|0", "audit_loader", "0|0|0", "audit_reader", "1|1|1");
    for (var expected : expectedCounts.entrySet()) {
      try (Connection connection = connectAs(expected.getKey())) {
        assertThat(queryRows(connection, sql)).containsExactly(expected.getValue());
      }
    }
  }

  @Test
  void onlyReadersReadAViewOrItsQuery() throws Exception {
    String sql =
        "SELECT count(definition), count(pg_get_viewdef('marked_constant')) FROM pg_views WHERE viewname = 'marked_constant'";
    try (Connection reader = connectAs("audit_reader");
        Connection loader = connectAs("audit_loader")) {
      assertThat(queryRows(reader, sql)).containsExactly("1|1");
      assertThat(queryRows(reader, "TABLE marked_names")).containsExactly("confidential-2");
      assertThat(queryRows(loader, sql)).containsExactly("0|0");
      assertThatThrownBy(() -> queryRows(loader, "TABLE marked_constant"))
          .hasMessageContaining("permission denied");
      assertThatThrownBy(() -> executeSql(reader, "DROP VIEW marked_names"))
          .hasMessageContaining("permission denied");
    }
  }

  @Test
  void readersAndLoadersSeeLoads() throws Exception {
    for (String userName : List.of("audit_reader", "audit_loader")) {
      try (Connection connection = connectAs(userName)) {
        assertThat(queryRows(connection, "SELECT load_id FROM system.loads"))
            .contains("confidential-2");
      }
    }
  }

  @Test
  void driverMetadataNeedsNoPrivilege() throws Exception {
    try (Connection connection = connectAs("audit_none")) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(readRows(metadata.getTables(null, "public", "audited%", null))).hasSize(2);
      assertThat(readRows(metadata.getColumns(null, "public", "audited%", "name"))).hasSize(2);
    }
  }

  private static Connection connectAs(String userName) throws Exception {
    return cluster.connect("broker-1", Map.of("user", userName, "password", MARKER));
  }
}
