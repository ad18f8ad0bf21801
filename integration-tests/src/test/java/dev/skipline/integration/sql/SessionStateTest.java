package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.CommandResult;
import org.junit.jupiter.api.Test;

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
}
