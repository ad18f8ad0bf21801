package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.Connection;
import java.util.List;
import org.postgresql.PGConnection;

/**
 * What archives hold since protocol version 5: schemas with views, comments, changed columns,
 * inserted and deleted rows, workload groups, and the removals of DELETE, TRUNCATE, DROP COLUMN and
 * a range overwrite.
 */
final class CompatibilityChanges {
  /** The schema whose changes are in the catalog's snapshot. */
  static final String SNAPSHOT_SCHEMA = "in_snapshot";

  /** The schema whose changes are in the log after the snapshot. */
  static final String LOG_SCHEMA = "in_log";

  private static final List<String> SCHEMAS = List.of(SNAPSHOT_SCHEMA, LOG_SCHEMA);
  private static final String ORDERS_QUERY = "TABLE orders ORDER BY id";

  private CompatibilityChanges() {}

  static void writeSchema(TestCluster cluster, String schema) throws Exception {
    cluster.executeSql("CREATE SCHEMA " + schema);
    try (Connection connection = connectToSchema(cluster, schema)) {
      // This request commits as one transaction.
      TestCluster.executeSql(
          connection,
          """
          CREATE TABLE drafts (id integer NOT NULL, sold timestamp, shop smallint, price numeric(6, 2), note text)
            WITH (time_column = 'sold', cluster_by = 'shop');
          INSERT INTO drafts VALUES (1, '2027-01-05 01:00', 10, 1.50, 'kept'), (2, '2027-01-05 13:00', 20, 2.50, 'old');
          CREATE TABLE staged AS SELECT id FROM drafts UNION ALL SELECT 7;
          DELETE FROM staged WHERE id = 7
          """);
      for (String sql :
          List.of(
              "CREATE INDEX orders_by_id ON drafts (id)",
              "CREATE MATERIALIZED VIEW shops AS SELECT shop, count(*) FROM drafts GROUP BY 1",
              "CREATE TABLE durations AS SELECT id * 10 AS seconds FROM drafts",
              "CREATE MATERIALIZED VIEW minutes AS SELECT sum(seconds / 60.0) FROM durations",
              "SET TIME ZONE 'Asia/Tokyo'",
              "CREATE VIEW early (number, site) AS SELECT id, shop FROM drafts WHERE sold AT TIME ZONE 'UTC' < '2027-01-05 12:00'",
              "CREATE VIEW dropped AS SELECT 1",
              "DROP VIEW dropped",
              "CREATE SCHEMA dropped",
              "DROP SCHEMA dropped",
              "COMMENT ON SCHEMA " + schema + " IS 'Sales'",
              "COMMENT ON TABLE drafts IS 'Orders'",
              "COMMENT ON COLUMN drafts.price IS 'Net'",
              "ALTER TABLE drafts RENAME TO orders",
              "ALTER TABLE orders RENAME shop TO store",
              "ALTER TABLE orders DROP note",
              "ALTER TABLE orders ALTER price TYPE numeric(12, 2)",
              "ALTER TABLE orders SET (cluster_by = 'price')",
              "TRUNCATE staged")) {
        TestCluster.executeSql(connection, sql);
      }
      TestCluster.executeSql(connection, formatRestore(cluster, schema, "drop_column"));
      TestCluster.executeSql(connection, "ALTER TABLE orders DROP note");
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY orders FROM STDIN WITH (FORMAT csv, REPLACE_START '2027-01-05 12:00', REPLACE_END '2027-01-06')",
              new StringReader("3,2027-01-05 14:00,30,1234567890.25\n4,2027-01-05 15:00,30,1\n"));
      TestCluster.executeSql(connection, "DELETE FROM orders WHERE id = 4");
    }
    cluster.waitUntilResult("SELECT count(*) FROM pg_index WHERE NOT indisvalid", "0");
    cluster.executeSql(
        "CREATE WORKLOAD GROUP %s WITH (max_rows_read = 9000000000, max_rows_returned = 10)"
            .formatted(schema));
    writeErasure(cluster, schema);
    CompatibilityAccess.writeGrants(cluster, schema);
    CompatibilityLearning.writeLearnedProjections(cluster, schema);
  }

  /** Writes a complete erasure, with the commands of all its phases. */
  private static void writeErasure(TestCluster cluster, String schema) throws Exception {
    cluster.executeSql(
        "CREATE TABLE %s.erased AS SELECT generate_series(1, 3) AS id".formatted(schema));
    cluster.executeSql("DELETE FROM %s.erased WHERE id = 2 WITH PURGE".formatted(schema));
    cluster.waitUntilResult("SELECT bool_and(state = 'complete') FROM system.erasures", "t");
  }

  static void assertSchemas(TestCluster cluster) throws Exception {
    CompatibilityLearning.assertLearnedProjections(cluster, SCHEMAS);
    for (String schema : SCHEMAS) {
      CompatibilityAccess.assertGrants(cluster, schema);
      assertThat(
              cluster.queryRows(
                  "SELECT max_rows_read, max_rows_returned FROM system.workload_groups WHERE name = '%s'"
                      .formatted(schema)))
          .containsExactly("9000000000|10");
      assertThat(
              cluster.queryRows(
                  "SELECT state, id FROM system.erasures, %1$s.erased WHERE table_name = '%1$s.erased' ORDER BY id"
                      .formatted(schema)))
          .containsExactly("complete|1", "complete|3");
      assertThat(
              cluster.queryRows(
                  "SELECT row_count FROM system.removals WHERE table_name = '%s.orders' AND cause = 'delete'"
                      .formatted(schema)))
          .containsExactly("1");
      try (Connection connection = connectToSchema(cluster, schema)) {
        assertThat(TestCluster.queryRows(connection, ORDERS_QUERY))
            .containsExactly(
                "1|2027-01-05 01:00:00|10|1.50", "3|2027-01-05 14:00:00|30|1234567890.25");
        assertThat(TestCluster.queryRows(connection, "SELECT price FROM orders WHERE id = 1"))
            .containsExactly("1.50");
        assertThat(TestCluster.queryRows(connection, "SELECT number, site FROM early"))
            .containsExactly("1|10");
        assertThat(TestCluster.queryRows(connection, "SELECT shop, count FROM shops ORDER BY 1"))
            .containsExactly("10|1", "30|1");
        assertThat(TestCluster.queryRows(connection, "TABLE minutes"))
            .containsExactly("0.50000000000000000000");
        assertThat(TestCluster.queryRows(connection, "TABLE staged")).isEmpty();
        assertThat(
                TestCluster.queryRows(
                    connection,
                    """
                    SELECT obj_description(relnamespace, 'pg_namespace'), obj_description(oid, 'pg_class'),
                      col_description(oid, 4), reloptions::text
                    FROM pg_class WHERE oid = 'orders'::regclass
                    """))
            .containsExactly("Sales|Orders|Net|{time_column=sold,cluster_by=price}");
        assertThatThrownBy(
                () -> TestCluster.executeSql(connection, "INSERT INTO orders (id) VALUES (NULL)"))
            .hasFieldOrPropertyWithValue("SQLState", "23502");
      }
    }
  }

  static void assertRemovalsAreRestorable(TestCluster cluster) throws Exception {
    for (String schema : SCHEMAS) {
      for (String cause : List.of("truncate", "overwrite", "drop_column")) {
        cluster.executeSql(formatRestore(cluster, schema, cause));
      }
      try (Connection connection = connectToSchema(cluster, schema)) {
        assertThat(TestCluster.queryRows(connection, ORDERS_QUERY))
            .containsExactly(
                "1|2027-01-05 01:00:00|10|1.50|kept", "2|2027-01-05 13:00:00|20|2.50|old");
        assertThat(TestCluster.queryRows(connection, "TABLE staged ORDER BY 1"))
            .containsExactly("1", "2");
      }
    }
  }

  private static String formatRestore(TestCluster cluster, String schema, String cause)
      throws Exception {
    return cluster
        .queryRows(
            "SELECT 'RESTORE REMOVAL ' || removal_id FROM system.removals WHERE starts_with(table_name, '%s.') AND cause = '%s'"
                .formatted(schema, cause))
        .getFirst();
  }

  private static Connection connectToSchema(TestCluster cluster, String schema) throws Exception {
    Connection connection = cluster.connect();
    TestCluster.executeSql(connection, "SET TIME ZONE 'UTC'; SET search_path = " + schema);
    return connection;
  }
}
