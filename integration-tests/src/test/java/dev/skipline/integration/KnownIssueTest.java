package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;
import tools.jackson.databind.json.JsonMapper;

/** Reproduces open bugs. The final assertion of each test states the correct behavior. */
@Execution(ExecutionMode.SAME_THREAD)
class KnownIssueTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
    cluster.executeSql("CREATE TABLE padded (c char(4), n char(4), v varchar)");
    cluster.copyCsv("padded", "a,,\"a \"\n");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @ExpectedFailure("D32")
  void shardOfSilentCopyClientDoesNotJoinTheRerun(@TempDir Path directory) throws Exception {
    cluster.executeSql("CREATE TABLE rerun (n int)");
    String beginSql = "BEGIN; SET skipline.load_id = 'a'";
    Process staleClient =
        new ProcessBuilder(
                "psql",
                "--no-psqlrc",
                "--command=" + beginSql,
                "--command=COPY rerun FROM STDIN (SHARD '1/2')",
                "--command=COMMIT",
                cluster.getUrl())
            .redirectInput(Files.writeString(directory.resolve("stale.txt"), "1\n", UTF_8).toFile())
            .start();
    try (Connection connection = cluster.connect()) {
      cluster.waitUntilResult(
          "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = 'COMMIT'", "1");
      // The kernel still answers keepalive probes, as a proxy does for a dead client.
      CommandResult.run("bash", "-c", "kill -STOP " + staleClient.pid()).assertSuccess();
      // The rerun assigns the row to shard 0, and its shard 1 never starts.
      executeSql(connection, beginSql + "; SET statement_timeout = '60s'");
      copyBytes(connection, "COPY rerun FROM STDIN (SHARD '0/2')", "1\n".getBytes(UTF_8));
      String sqlState = commitTransaction(connection);
      assertThat(cluster.queryRows("TABLE rerun")).as("rows after SQLSTATE %s", sqlState).isEmpty();
    } finally {
      staleClient.destroyForcibly().waitFor();
    }
  }

  @Test
  @ExpectedFailure("B7")
  void viewAnswersSumOfFloatingPointKey() throws Exception {
    cluster.executeSql("CREATE TABLE gains (gain float8)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW gain_counts AS SELECT gain, count(*) FROM gains GROUP BY 1");
    cluster.copyCsv("gains", "0.5\n1.5\n".repeat(25_000));
    String countProjections = listProjections("SELECT gain, count(*) FROM gains GROUP BY 1");
    assertThat(listProjections("SELECT sum(gain) FROM gains")).isEqualTo(countProjections);
  }

  @Test
  @ExpectedFailure("D18")
  void killedProducerCommitsNoRows() throws Exception {
    cluster.executeSql("CREATE TABLE piped (n int)");
    ProcessBuilder pipeline =
        new ProcessBuilder("bash", "-c", "(echo 1; kill -KILL $BASHPID; echo 2) | \"$@\"", "bash");
    pipeline
        .command()
        .addAll(
            CommandResult.buildSkiplineCommand(
                    "sql", "--url", cluster.getUrl(), "-c", "COPY piped FROM STDIN")
                .command());
    CommandResult result = CommandResult.run(pipeline, "");
    assertThat(cluster.queryRows("TABLE piped")).as("rows after %s", result).isEmpty();
  }

  @Test
  @ExpectedFailure("D30")
  void damagedParquetFileWithoutChecksumsLoadsNoWrongValue(@TempDir Path directory)
      throws Exception {
    cluster.executeSql("CREATE TABLE damaged (n int)");
    // From pyarrow: one row with n = 1000, whose plain encoding starts at offset 23.
    byte[] bytes =
        Base64.getMimeDecoder()
            .decode(
                """
                UEFSMRUAFQgVCCwVAhUAFQYVBhwAAADoAwAAFQQZLDUAGAZzY2hlbWEVAgAVAiUAGAFuABYCGRwZ
                HCYAHBUCGSUGABkYAW4VABYCFi4WLiYISRwVABUAFQIAAAAWLhYCJggWLgAoIHBhcnF1ZXQtY3Bw
                LWFycm93IHZlcnNpb24gMjUuMC4wGRwcAAAAcgAAAFBBUjE=
                """);
    bytes[23] ^= 1;
    Path file = Files.write(directory.resolve("damaged.parquet"), bytes);
    CommandResult result =
        CommandResult.runSkipline(
            "load", "--url", cluster.getUrl(), "--table", "damaged", file.toString());
    assertThat(cluster.queryRows("TABLE damaged")).as("rows after %s", result).isSubsetOf("1000");
  }

  @Test
  @ExpectedFailure("N232")
  void nameInListMakesTrailingSpacesCount() throws Exception {
    assertThat(
            cluster.queryRows(
                "SELECT count(*) FILTER (WHERE c IN (current_user, 'a ')) FROM padded"))
        .containsExactly("0");
  }

  @Test
  @ExpectedFailure("N232")
  void arrayRemoveIgnoresCharPadding() throws Exception {
    assertThat(cluster.queryRows("SELECT cardinality(array_remove(ARRAY[c], 'a ')) FROM padded"))
        .containsExactly("0");
  }

  @Test
  @ExpectedFailure("N232")
  void stringAggTrimsCharConditional() throws Exception {
    assertThat(cluster.queryRows("SELECT length(string_agg(coalesce(n, v), ',')) FROM padded"))
        .containsExactly("1");
  }

  private static void copyBytes(Connection connection, String sql, byte[] input) throws Exception {
    connection.unwrap(PGConnection.class).getCopyAPI().copyIn(sql, new ByteArrayInputStream(input));
  }

  /** Returns the SQLSTATE of COMMIT. */
  private static String commitTransaction(Connection connection) {
    try {
      executeSql(connection, "COMMIT");
      return "00000";
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }

  private static String listProjections(String sql) throws Exception {
    String plan = String.join("\n", cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
    return JsonMapper.shared().readTree(plan).get("projections").toString();
  }
}
