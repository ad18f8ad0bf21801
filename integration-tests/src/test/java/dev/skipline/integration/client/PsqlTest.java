package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.CommandResult;
import org.junit.jupiter.api.Test;

class PsqlTest {
  @Test
  void loadsQueriesAndExports() throws Exception {
    String script =
        """
        CREATE TABLE psql_calls (start_time timestamptz, charge numeric(8,2), note text);
        COPY psql_calls FROM STDIN WITH (FORMAT csv);
        2027-01-08 09:30:00+00,1.5,"a,b"
        2027-07-08 09:30:00+00,,
        \\.
        SET TIME ZONE 'Europe/Dublin';
        SELECT * FROM psql_calls ORDER BY 1;
        \\copy (SELECT note, charge FROM psql_calls ORDER BY 1) TO STDOUT CSV HEADER
        """;
    assertThat(runPsql(script).assertSuccess())
        .isEqualTo(
            """
            CREATE TABLE
            COPY 2
            SET
            start_time|charge|note
            2027-01-08 09:30:00+00|1.50|a,b
            2027-07-08 10:30:00+01||
            (2 rows)
            note,charge
            "a,b",1.50
            ,
            """);
  }

  @Test
  void printsNoRowsOfAFailedQuery() throws Exception {
    CommandResult result = runPsql(SharedCluster.LATE_FAILURE_QUERY);
    assertThat(result.exitStatus()).isEqualTo(3);
    assertThat(result.output()).isEmpty();
    assertThat(result.errors()).contains("division by zero");
  }

  private static CommandResult runPsql(String script) throws Exception {
    String url = SharedCluster.getCluster().getUrl();
    return CommandResult.run(
        new ProcessBuilder("psql", "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1", url),
        script);
  }
}
