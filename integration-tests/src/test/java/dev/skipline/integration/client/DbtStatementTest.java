package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends the statements of dbt-postgres for its view, table and appending incremental models. */
class DbtStatementTest {
  private static final String SCHEMA = "\"skipline\".\"analytics\".";

  private TestCluster cluster;
  private Connection connection;

  @BeforeEach
  void createSchema() throws Exception {
    cluster = SharedCluster.getCluster();
    connection = cluster.connect();
    executeAll("BEGIN", "create schema if not exists \"analytics\"", "COMMIT");
  }

  @AfterEach
  void dropSchema() throws Exception {
    connection.close();
    cluster.executeSql("drop schema if exists \"analytics\" cascade");
  }

  @Test
  void rebuildsATableAndItsView() throws Exception {
    for (int limit : List.of(3, 5)) {
      buildModel(
          "table",
          "small",
          "select id, label from \"skipline\".\"public\".\"numbers\" where id < " + limit);
      // The view followed the old table, and was dropped with it.
      assertThat(listRelations()).containsExactly("small|table");
      buildModel(
          "view",
          "total",
          "with rows as (select * from "
              + SCHEMA
              + "\"small\") select count(*) as n from rows -- all");
      buildModel("view", "total", "select sum(id) as n from " + SCHEMA + "\"small\"");
      assertThat(cluster.queryRows("TABLE analytics.total"))
          .containsExactly(limit == 3 ? "3" : "10");
    }

    assertThat(listRelations()).containsExactly("small|table", "total|view");
    assertThat(cluster.queryRows("SELECT obj_description('analytics.total'::regclass)"))
        .containsExactly("It's documented");
    assertThat(
            cluster.queryRows(
                """
                select distinct dependent.relname, referenced.relname
                from pg_rewrite rule
                join pg_class dependent on dependent.oid = rule.ev_class
                join pg_depend dependency on dependency.objid = rule.oid
                join pg_class referenced on referenced.oid = dependency.refobjid and referenced.oid <> dependent.oid
                where dependent.relnamespace = 'analytics'::regnamespace
                """))
        .containsExactly("total|small");
  }

  @Test
  void failedRunLeavesTheOldModel() throws Exception {
    buildModel("table", "small", "select 1 as id");
    executeAll(
        "BEGIN",
        "create table " + SCHEMA + "\"small__dbt_tmp\" as (select 2 as id)",
        "alter table " + SCHEMA + "\"small\" rename to \"small__dbt_backup\"",
        "alter table " + SCHEMA + "\"small__dbt_tmp\" rename to \"small\"");
    assertThat(TestCluster.queryRows(connection, "TABLE analytics.small")).containsExactly("2");
    assertThat(cluster.queryRows("TABLE analytics.small")).containsExactly("1");

    executeAll("ROLLBACK");

    assertThat(listRelations()).containsExactly("small|table");
    assertThat(cluster.queryRows("TABLE analytics.small")).containsExactly("1");
  }

  @Test
  void transactionFailsIfItsTableWasRenamed() throws Exception {
    buildModel("table", "small", "select 1 as id");
    executeAll(
        "BEGIN", "alter table analytics.small rename to backup", "drop table analytics.backup");
    cluster.executeSql(
        "ALTER TABLE analytics.small RENAME TO kept; CREATE TABLE analytics.small (id int)");

    assertThatThrownBy(() -> executeAll("COMMIT"))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));

    assertThat(listRelations()).containsExactly("kept|table", "small|table");
  }

  @Test
  void appendsToAnIncrementalModel() throws Exception {
    String target = SCHEMA + "\"events\"";
    executeAll(
        "BEGIN",
        "create table " + target + " as (select id, label::varchar(5) from numbers where id < 3)",
        "COMMIT");

    executeAll(
        "create temporary table \"events__dbt_tmp0930\" as (select id, label from numbers where id > (select max(id) from "
            + target
            + ") and id < 12)",
        "BEGIN",
        "alter table " + target + " alter column \"label\" type text",
        "insert into "
            + target
            + " (\"id\", \"label\") (select \"id\", \"label\" from \"events__dbt_tmp0930\")",
        "COMMIT");

    assertThat(
            cluster.queryRows(
                "SELECT count(*), count(DISTINCT label), max(id) FROM analytics.events"))
        .containsExactly("12|12|11");
  }

  private void buildModel(String kind, String name, String query) throws Exception {
    String target = SCHEMA + "\"" + name + "\"";
    boolean exists = listRelations().contains(name + "|" + kind);
    executeAll(
        "BEGIN", "create %s %s\"%s__dbt_tmp\"\nas (\n%s\n);".formatted(kind, SCHEMA, name, query));
    if (exists) {
      executeAll("alter table %s rename to \"%s__dbt_backup\"".formatted(target, name));
    }
    executeAll(
        "alter table %s\"%s__dbt_tmp\" rename to \"%2$s\"".formatted(SCHEMA, name),
        "comment on %s %s is $dbt_comment_literal_block$It's documented$dbt_comment_literal_block$;"
            .formatted(kind, target),
        "COMMIT",
        "drop %s if exists %s\"%s__dbt_backup\" cascade".formatted(kind, SCHEMA, name));
  }

  private List<String> listRelations() throws Exception {
    return cluster.queryRows(
        """
        select tablename, 'table' from pg_tables where schemaname ilike 'analytics'
        union all select viewname, 'view' from pg_views where schemaname ilike 'analytics' order by 1
        """);
  }

  private void executeAll(String... statements) throws SQLException {
    for (String sql : statements) {
      TestCluster.executeSql(connection, "/* {\"app\": \"dbt\"} */\n" + sql);
    }
  }
}
