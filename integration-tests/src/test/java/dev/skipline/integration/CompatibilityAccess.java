package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The roles, owners and grants that archives hold since protocol version 5, and the access of older
 * users.
 */
final class CompatibilityAccess {
  private CompatibilityAccess() {}

  /** The names of the new roles and schemas begin with {@code prefix}. */
  static void writeGrants(TestCluster cluster, String prefix) throws Exception {
    cluster.executeSql(
        """
        CREATE ROLE %1$s_owner; CREATE ROLE %1$s_readers NOINHERIT; CREATE ROLE %1$s_dropped;
        CREATE USER %1$s_reader PASSWORD 'reader'; GRANT %1$s_readers TO %1$s_reader WITH ADMIN OPTION;
        CREATE SCHEMA %1$s_draft AUTHORIZATION %1$s_dropped; GRANT USAGE ON SCHEMA %1$s_draft TO PUBLIC;
        ALTER SCHEMA %1$s_draft RENAME TO %1$s_owned;
        REASSIGN OWNED BY %1$s_dropped TO %1$s_owner; DROP OWNED BY %1$s_dropped; DROP ROLE %1$s_dropped;
        ALTER DEFAULT PRIVILEGES FOR ROLE %1$s_owner GRANT DELETE ON TABLES TO %1$s_readers;
        GRANT TEMP ON DATABASE skipline TO %1$s_readers;
        SET ROLE %1$s_owner; CREATE TABLE %1$s_owned.secrets (id integer, secret text);
        GRANT SELECT (id) ON %1$s_owned.secrets TO %1$s_readers WITH GRANT OPTION;
        RESET ROLE; CREATE VIEW %1$s_owned.ids AS SELECT id FROM %1$s_owned.secrets;
        ALTER VIEW %1$s_owned.ids OWNER TO %1$s_owner
        """
            .formatted(prefix));
  }

  static void assertGrants(TestCluster cluster, String prefix) throws Exception {
    try (Connection reader =
        cluster.connect("broker-1", Map.of("user", prefix + "_reader", "password", "reader"))) {
      assertThat(
              TestCluster.queryRows(
                  reader,
                  """
                  SELECT count(id), has_column_privilege('%1$s_owned.secrets', 'secret', 'SELECT'),
                    has_table_privilege('%1$s_owned.secrets', 'DELETE'), has_database_privilege('skipline', 'TEMP'),
                    pg_has_role('%1$s_readers', 'MEMBER WITH ADMIN OPTION'), (SELECT count(*) > 0 FROM pg_default_acl),
                    (SELECT viewowner FROM pg_views WHERE schemaname = '%1$s_owned')
                  FROM %1$s_owned.secrets
                  """
                      .formatted(prefix)))
          .containsExactly("0|f|t|t|t|t|" + prefix + "_owner");
    }
  }

  /** The broker alone must check names while the catalog is at feature level 5. */
  static void assertNamesAreCheckedBeforeFinalization(TestCluster cluster) throws Exception {
    cluster.executeSql(
        """
        CREATE USER developer PASSWORD 'developer'; GRANT READ TO developer; GRANT CREATE ON SCHEMA public TO developer;
        CREATE TABLE feed AS SELECT 1 AS id; CREATE VIEW report AS SELECT 1 AS id
        """);
    try (Connection developer =
            cluster.connect("broker-1", Map.of("user", "developer", "password", "developer"));
        Connection session = cluster.connect()) {
      TestCluster.executeSql(
          developer, "CREATE TEMP TABLE own (id int); CREATE INDEX feed ON own (id)");
      assertFails(developer, "TRUNCATE feed", "42809");
      assertFails(developer, "CREATE TABLE \"later.feed\" (id int)", "0A000");
      for (String prefix : List.of("", "COMMENT ON TABLE feed IS 'staged'; ")) {
        TestCluster.executeSql(session, "BEGIN; " + prefix + "DROP VIEW report");
        cluster.executeSql("DROP VIEW report; CREATE VIEW report AS SELECT 2 AS id");
        assertFails(session, "COMMIT", "40001");
      }
    }
  }

  private static void assertFails(Connection connection, String sql, String expectedSqlState) {
    assertThatThrownBy(() -> TestCluster.executeSql(connection, sql), "%s", sql)
        .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
  }

  /** Users of each earlier kind have the same access before and after the upgrade is finalized. */
  static void assertUpgradeKeepsAccess(TestCluster cluster) throws Exception {
    cluster.executeSql(
        "CREATE USER loader LOGIN PASSWORD 'loader'; GRANT LOAD TO loader; CREATE USER nobody PASSWORD 'nobody'; CREATE TABLE feed (id integer)");
    for (String sql :
        List.of(
            "CREATE ROLE early",
            "GRANT SELECT ON events TO nobody",
            "GRANT analyst TO nobody",
            "ALTER TABLE events OWNER TO nobody",
            "ALTER USER nobody NOINHERIT",
            "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO nobody",
            "SET ROLE analyst")) {
      assertThatThrownBy(() -> cluster.executeSql(sql), "%s", sql)
          .hasMessageContaining("finalize-upgrade");
    }
    assertEarlierAccess(cluster);
    String directory = cluster.getLocalCluster().getDirectory().toString();
    StorageFaults.waitUntil(
        "the upgrade is final",
        () ->
            CommandResult.runSkipline("admin", "finalize-upgrade", "--data-directory", directory)
                    .exitStatus()
                == 0);
    assertEarlierAccess(cluster);
    cluster.executeSql("GRANT SELECT ON events TO nobody");
    assertThat(listAllowedActions(cluster, "nobody"))
        .containsExactly("SELECT count(*) FROM events", "TABLE system.loads");
  }

  private static void assertEarlierAccess(TestCluster cluster) throws Exception {
    assertThat(listAllowedActions(cluster, "analyst"))
        .containsExactly(
            "SELECT count(*) FROM events", "EXPLAIN TABLE events_hourly", "TABLE system.loads");
    assertThat(listAllowedActions(cluster, "loader")).containsExactly("TABLE system.loads", "COPY");
    assertThat(listAllowedActions(cluster, "nobody")).isEmpty();
  }

  private static List<String> listAllowedActions(TestCluster cluster, String userName)
      throws Exception {
    List<String> allowed = new ArrayList<>();
    try (Connection connection =
        cluster.connect("broker-1", Map.of("user", userName, "password", userName))) {
      for (String sql :
          List.of(
              "SELECT count(*) FROM events",
              "EXPLAIN TABLE events_hourly",
              "TABLE system.loads",
              "COPY",
              "CREATE TABLE created (id integer)",
              "DROP TABLE feed",
              "ALTER TABLE events DROP LOAD 'load-0'",
              "SET skipline.replace_load_id = 'absent'; COPY feed FROM STDIN")) {
        try {
          if (sql.equals("COPY")) {
            TestCluster.copyCsv(connection, "feed", "1\n");
          } else {
            TestCluster.executeSql(connection, sql);
          }
          allowed.add(sql);
        } catch (SQLException refusal) {
          assertThat(refusal.getSQLState()).as(sql).isEqualTo("42501");
        }
      }
    }
    return allowed;
  }
}
