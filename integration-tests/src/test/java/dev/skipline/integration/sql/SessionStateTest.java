package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SessionStateTest extends SqlTestBase {
  @Test
  void volatileFilterRunsOnlyForRowsWithinLimit() throws Exception {
    String sql =
        "SELECT n FROM generate_series(1, 9) n WHERE n > 2 AND set_config('application_name', 'row ' || n, false) <> 'row 4' LIMIT 2";
    assertThat(queryRows(sql)).containsExactly("3", "5");
    assertThat(queryRows("SHOW application_name")).containsExactly("row 5");
  }

  @Test
  void sqlCommandUsesDefaultTimeZoneOfUser() throws Exception {
    String user = cluster.queryRows("SELECT current_user").getFirst();
    cluster.executeSql("ALTER USER " + user + " SET TimeZone = 'Asia/Tokyo'");
    try {
      CommandResult psql =
          CommandResult.run(
              "psql", "--no-psqlrc", "--csv", "--command=SHOW TimeZone", cluster.getUrl());
      CommandResult skipline =
          CommandResult.runSkipline(
              "sql", "--url", cluster.getUrl(), "--format", "csv", "-c", "SHOW TimeZone");
      assertThat(skipline.assertSuccess()).isEqualTo(psql.assertSuccess());
    } finally {
      cluster.executeSql("ALTER USER " + user + " RESET TimeZone");
    }
  }

  @Test
  void blockKeepsItsIsolationLevel() throws Exception {
    for (String sql :
        List.of(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; RESET ALL",
            "SET default_transaction_isolation = 'repeatable read'; BEGIN; RESET default_transaction_isolation")) {
      executeSql(sql);
      assertThat(queryRows("SHOW transaction_isolation"))
          .as(sql)
          .containsExactly("repeatable read");
      executeSql("COMMIT");
      assertThat(queryRows("SHOW transaction_isolation")).as(sql).containsExactly("read committed");
    }
  }

  @Test
  void loadCommandIgnoresDefaultIsolationLevel(@TempDir Path directory) throws Exception {
    executeSql("CREATE TABLE isolated (n int)");
    Path file = Files.writeString(directory.resolve("rows.csv"), "n\n1\n");
    String user = queryRows("SELECT current_user").getFirst();
    executeSql("ALTER USER " + user + " SET default_transaction_isolation = 'repeatable read'");
    try {
      CommandResult.runSkipline(
              "load", "--url", cluster.getUrl(), "--table", "isolated", file.toString())
          .assertSuccess();
    } finally {
      executeSql("ALTER USER " + user + " RESET default_transaction_isolation");
    }
    assertThat(queryRows("TABLE isolated")).containsExactly("1");
  }
}
