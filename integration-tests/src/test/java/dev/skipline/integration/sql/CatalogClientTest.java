package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.CommandResult;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Reads the catalog with real clients. */
class CatalogClientTest extends SqlTestBase {
  @BeforeAll
  static void createRelations() throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE calls (start_time timestamptz, tower int, subscriber bigint,
          charge numeric(8, 2), model varchar(20))
          WITH (time_column = 'start_time', cluster_by = 'tower');
        CREATE TABLE "Tower List" ("ID" int);
        CREATE INDEX by_subscriber ON calls (subscriber) INCLUDE (charge);
        CREATE MATERIALIZED VIEW hourly AS
          SELECT date_trunc('hour', start_time) AS hour, count(*) FROM calls GROUP BY 1;
        CREATE USER ann PASSWORD 'secret'
        """);
    cluster.copyCsv("calls", "2027-01-01 09:02Z,1,7,1.5,a\n2027-01-03 09:00Z,2,8,2.25,b\n");
  }

  private static String runPsql(String command) throws Exception {
    return CommandResult.run(
            "psql", "--no-psqlrc", "--no-align", "--command", command, cluster.getUrl())
        .assertSuccess();
  }

  private static List<String> readColumns(ResultSet result, String... names) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringJoiner row = new StringJoiner("|");
      for (String name : names) {
        row.add(result.getString(name));
      }
      rows.add(row.toString());
    }
    return rows;
  }

  @Test
  void psqlListsObjects() throws Exception {
    assertThat(runPsql("\\d"))
        .contains("public|calls|table", "public|hourly|materialized view")
        .doesNotContain("pg_class");
    assertThat(runPsql("\\dt+"))
        .contains("public|Tower List|table", "0 bytes")
        .doesNotContain("hourly");
    assertThat(runPsql("\\di+")).contains("public|by_subscriber|index|pg_database_owner|calls");
    assertThat(runPsql("\\dm")).contains("hourly").doesNotContain("calls");
    assertThat(runPsql("\\dv system.*")).contains("system|queries|view");
    assertThat(runPsql("\\l+")).contains("skipline|pg_database_owner|UTF8");
    assertThat(runPsql("\\du+")).contains("ann|", "Superuser");
    assertThat(runPsql("\\dn+")).contains("public|", "system|");
    assertThat(runPsql("\\df")).contains("(0 rows)");
  }

  @Test
  void psqlDescribesRelations() throws Exception {
    assertThat(runPsql("\\d calls"))
        .contains(
            "start_time|timestamp with time zone",
            "charge|numeric(8,2)",
            "model|character varying(20)",
            "\"by_subscriber\" btree (subscriber) INCLUDE (charge)");
    assertThat(runPsql("\\d+ calls")).contains("Options: time_column=start_time, cluster_by=tower");
    assertThat(runPsql("\\d \"Tower List\"")).contains("ID|integer");
    assertThat(runPsql("\\d+ by_subscriber"))
        .contains("subscriber|bigint|yes", "charge|numeric(8,2)|no", "for table \"public.calls\"");
    assertThat(runPsql("\\d+ hourly")).contains("count|bigint", "FROM calls GROUP BY 1");
    assertThat(runPsql("\\d system.queries")).contains("rows_read|bigint");
  }

  @Test
  void jdbcReadsMetadata() throws Exception {
    DatabaseMetaData metadata = admin.getMetaData();
    assertThat(readColumns(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("skipline");
    assertThat(readColumns(metadata.getSchemas(), "TABLE_SCHEM"))
        .containsExactly("information_schema", "pg_catalog", "public", "system");
    assertThat(
            readColumns(metadata.getTables(null, "public", "%", null), "TABLE_NAME", "TABLE_TYPE"))
        .containsExactly(
            "by_subscriber|INDEX", "hourly|MATERIALIZED VIEW", "Tower List|TABLE", "calls|TABLE");
    assertThat(
            readColumns(
                metadata.getColumns("skipline", "public", "calls", "%e%"),
                "COLUMN_NAME",
                "TYPE_NAME",
                "COLUMN_SIZE",
                "ORDINAL_POSITION"))
        .containsExactly(
            "start_time|timestamptz|35|1",
            "tower|int4|10|2",
            "subscriber|int8|19|3",
            "charge|numeric|8|4",
            "model|varchar|20|5");
    assertThat(
            readColumns(
                metadata.getIndexInfo(null, "public", "calls", false, true),
                "INDEX_NAME",
                "COLUMN_NAME",
                "ASC_OR_DESC"))
        .startsWith("by_subscriber|subscriber|A");
    assertThat(readColumns(metadata.getTypeInfo(), "TYPE_NAME")).contains("int8", "timestamptz");
    for (ResultSet empty :
        List.of(
            metadata.getPrimaryKeys(null, null, "calls"),
            metadata.getImportedKeys(null, null, "calls"),
            metadata.getExportedKeys(null, null, "calls"),
            metadata.getBestRowIdentifier(null, null, "calls", 0, true),
            metadata.getProcedures(null, null, "%"),
            metadata.getFunctions(null, null, "%"),
            metadata.getUDTs(null, null, "%", null))) {
      assertThat(empty.next()).isFalse();
    }
    assertThat(metadata.getMaxColumnNameLength()).isPositive();
    assertThat(metadata.getSQLKeywords()).contains("ilike");
    assertThat(metadata.getDefaultTransactionIsolation())
        .isEqualTo(admin.getTransactionIsolation());
    assertThat(admin.getSchema()).isEqualTo("public");
  }

  @Test
  void sqlAlchemyReflectsTablesForPandas() throws Exception {
    ProcessBuilder python = new ProcessBuilder("python3", "src/test/python/test_sqlalchemy.py");
    python.environment().put("SKIPLINE_URL", cluster.getUrl());
    CommandResult.run(python, "").assertSuccess();
  }

  @Test
  void grafanaQueryShapesRunAndPrune() throws Exception {
    assertThat(queryRows("SELECT current_setting('server_version_num')::int / 100"))
        .containsExactly("1500");
    assertThat(queryRows("SELECT extversion FROM pg_extension WHERE extname = 'timescaledb'"))
        .isEmpty();
    assertThat(
            queryRows(
                """
                SELECT quote_ident(table_name) AS "table" FROM information_schema.tables
                WHERE quote_ident(table_schema) IN (
                  SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END
                  FROM generate_series(
                      array_lower(string_to_array(current_setting('search_path'), ','), 1),
                      array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS i,
                    string_to_array(current_setting('search_path'), ',') s)
                """))
        .containsExactlyInAnyOrder("calls", "\"Tower List\"");
    assertThat(
            queryRows(
                "SELECT quote_ident(column_name), data_type FROM information_schema.columns WHERE table_name = (parse_ident('public.\"Tower List\"'))[2]"))
        .containsExactly("\"ID\"|integer");
    String panel =
        """
        SELECT floor(extract(epoch from start_time) / 300) * 300 AS "time", sum(charge) FROM calls
        WHERE start_time BETWEEN '2027-01-01T00:00:00.5Z' AND '2027-01-02T00:00:00Z'
        GROUP BY 1 ORDER BY 1
        """;
    assertThat(explainAnalyze(panel).required("rows_read").asInt()).isEqualTo(1);
    assertThat(queryRows(panel)).containsExactly("1798794000|1.50");
  }
}
