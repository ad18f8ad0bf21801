package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.CommandResult;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

class SqlCommandTest {
  @Test
  void printsATable() throws Exception {
    assertThat(
            runSql(
                    "",
                    "-c",
                    "SELECT id, label || chr(27) AS label FROM numbers WHERE id IN (5, 1234) ORDER BY id")
                .assertSuccess())
        .isEqualTo(
            """
               id | label
            ------+--------------
                5 | row 5\\x1B
             1234 | row 1234\\x1B
            (2 rows)
            """);
  }

  @Test
  void alignsMultibyteTextAndNulls() throws Exception {
    assertThat(
            runSql("SELECT * FROM (VALUES ('é😀', 1), (NULL, 22), ('four', 3)) v(a, b)")
                .assertSuccess())
        .isEqualTo(" a    |  b\n------+----\n é😀   |  1\n      | 22\n four |  3\n(3 rows)\n");
  }

  @Test
  void printsCsvThatASpreadsheetDoesNotEvaluate() throws Exception {
    String query = "SELECT '=1+1' a, '+353871234567' b, -1 c, '' d, NULL e, 'x,\"y' \"@f\"";
    assertThat(runSql(query, "--format=csv").assertSuccess())
        .isEqualTo("a,b,c,d,e,'@f\n'=1+1,+353871234567,-1,\"\",,\"x,\"\"y\"\n");
    assertThat(runSql(query, "--format=csv", "--no-escape-formulas").assertSuccess())
        .startsWith("a,b,c,d,e,@f\n=1+1,");
  }

  @Test
  void printsJsonWithExactNumbers() throws Exception {
    assertThat(
            runSql(
                    "SELECT 9007199254740993 a, 1.50 a, 'NaN'::real b, true c, NULL d, '\"' e",
                    "--format=json")
                .assertSuccess())
        .isEqualTo(
            "[{\"a\":9007199254740993,\"a_2\":1.50,\"b\":\"NaN\",\"c\":true,\"d\":null,\"e\":\"\\\"\"}]\n");
  }

  @Test
  void splitsAScriptAndStopsAtTheFirstError() throws Exception {
    CommandResult result =
        runSql(
            "SELECT ';' a; -- ;\n/* ; */ SELECT $$;$$ \";\"; SELECT missing; SELECT 3",
            "--format=csv");
    assertThat(result.output()).isEqualTo("a\n;\n;\n;\n");
    assertThat(result.errors()).contains("SQLSTATE 42703");
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  @Test
  void copiesFromStandardInputAndToStandardOutput() throws Exception {
    CommandResult result =
        runSql(
            "1\n2\n",
            "-c",
            "CREATE TABLE piped (id integer); COPY piped FROM STDIN; COPY (SELECT sum(id) FROM piped) TO STDOUT");
    assertThat(result.assertSuccess()).isEqualTo("3\n");
  }

  @Test
  void appliesColumnListOptionsOnlyToNamedColumns() throws Exception {
    String sql =
        """
        CREATE TABLE listed (a text, b text, "a,b" text, "*" text);
        COPY listed FROM STDIN (FORMAT csv, FORCE_NULL ("a,b"), FORCE_NOT_NULL ("*"));
        COPY (SELECT * FROM listed ORDER BY a) TO STDOUT (FORMAT csv, FORCE_QUOTE ("a,b"))
        """;
    assertThat(runSql("\"\",,\"\",\nx,x,x,x\n", "-c", sql).assertSuccess())
        .isEqualTo("\"\",,,\"\"\nx,x,\"x\",x\n");
  }

  @Test
  void marksOutputThatAFailureCutShort() throws Exception {
    for (String format : List.of("table", "csv", "json")) {
      CommandResult result = runSql(SharedCluster.LATE_FAILURE_QUERY, "--format=" + format);
      assertThat(result.exitStatus()).isEqualTo(1);
      assertThat(result.errors()).contains("division by zero");
      assertThat(result.output().length()).isGreaterThan(1_000_000);
      if (format.equals("json")) {
        assertThatThrownBy(() -> JsonMapper.shared().readTree(result.output()))
            .isInstanceOf(JacksonException.class);
      } else {
        assertThat(result.output().lines().toList().getLast()).contains("incomplete result");
      }
    }
  }

  @Test
  void failsIfScriptLeavesTransactionOpen() throws Exception {
    String script = "BEGIN; CREATE TEMP TABLE unsaved AS SELECT 1 AS id;";
    CommandResult result = runSql(script);
    assertThat(result.errors()).contains("without COMMIT");
    assertThat(result.exitStatus()).isEqualTo(1);
    runSql(script + "TABLE unsaved; COMMIT").assertSuccess();
  }

  private static CommandResult runSql(String input, String... options) throws Exception {
    ProcessBuilder command = CommandResult.buildSkiplineCommand("sql");
    Collections.addAll(command.command(), options);
    command.environment().put("SKIPLINE_URL", SharedCluster.getCluster().getUrl());
    return CommandResult.run(command, input);
  }
}
