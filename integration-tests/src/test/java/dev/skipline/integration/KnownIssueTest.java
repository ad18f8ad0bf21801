package dev.skipline.integration;

import static dev.skipline.integration.KnownIssues.copyText;
import static dev.skipline.integration.KnownIssues.findSqlState;
import static dev.skipline.integration.KnownIssues.runSetup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import dev.skipline.backup.store.ObjectStore;
import dev.skipline.backup.store.StoreLocation;
import dev.skipline.backup.store.StoreSource;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.io.ByteArrayInputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.json.JsonMapper;

/** Reproduces open bugs. The final assertion of each test states the correct behavior. */
@Execution(ExecutionMode.SAME_THREAD)
class KnownIssueTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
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
  @ExpectedFailure("V31")
  void violatedInvariantIsNotReportedAsConflict() throws Exception {
    cluster.executeSql("CREATE TABLE invariants AS SELECT 1 AS id");
    CatalogState state = KnownIssues.readCatalogState(cluster);
    Table table = state.tables().get("invariants");
    state =
        state.applyEntry(
            new CatalogEntry("begin", 0, new CatalogCommand.BeginWrite(table.schema().id())));
    long writeId = state.findResult("begin").getValueOrThrow();
    // No retry can make a write own the files of another.
    List<Part> foreignParts = table.getParts(Projection.BASE_ID).streamParts().toList();
    Commit commit =
        Commit.of(writeId, table.schema(), List.of(), foreignParts).withLoad("foreign", "");
    var result = state.applyEntry(new CatalogEntry("commit", 0, commit)).findResult("commit");
    SqlException failure = catchThrowableOfType(SqlException.class, result::getValueOrThrow);
    runSetup(() -> assertThat(failure).hasMessageContaining("does not belong to write"));
    assertThat(failure.getState()).isNotEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  @ExpectedFailure("V34")
  void uploadHasTheChecksumThatObjectLockRequires() throws Exception {
    List<String> headerNames = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            headerNames.addAll(exchange.getRequestHeaders().keySet());
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    var access = new StoreLocation.S3Access(endpoint, "us-east-1", "key", "secret", null);
    try (ObjectStore store = StoreSource.of(new StoreLocation("s3://bucket", access)).openStore()) {
      store.putObject("object", 1, () -> new ByteArrayInputStream(new byte[1]));
    } finally {
      server.stop(0);
    }
    assertThat(headerNames)
        .anyMatch(name -> name.matches("(?i)content-md5|x-amz-trailer|x-amz-checksum-.*"));
  }

  @Test
  @ExpectedFailure("V40")
  void loadCommitsAfterTheReplicaCountIsRaised() throws Exception {
    StorageFaults faults = new StorageFaults(cluster);
    cluster.executeSql("CREATE TABLE replicated (id integer)");
    try (Connection connection = cluster.connect()) {
      runSetup(() -> faults.runAdmin("set-replicas", "2"));
      try {
        TestCluster.executeSql(connection, "BEGIN");
        TestCluster.copyCsv(connection, "replicated", "1\n");
      } finally {
        runSetup(() -> faults.runAdmin("set-replicas", "3"));
      }
      KnownIssues.assertNotRefused(connection, "COMMIT", "40001");
    }
  }

  @Test
  @ExpectedFailure("V41")
  void overwrittenRowsAreCountedOnTheLoadThatLostThem() throws Exception {
    cluster.executeSql("CREATE TABLE readings (day date) WITH (time_column = 'day')");
    new StorageFaults(cluster).loadRows("readings", "first", "2027-01-01\n2027-01-02\n");
    try (Connection connection = cluster.connect()) {
      copyText(
          connection,
          "COPY readings FROM STDIN (REPLACE_START '2027-01-02', REPLACE_END '2027-01-03')",
          "2027-01-02\n");
    }
    assertThat(
            cluster.queryRows(
                "SELECT overwritten_row_count FROM system.loads WHERE table_name = 'readings' AND load_id = 'first'"))
        .containsExactly("1");
  }

  @Test
  @ExpectedFailure("N413")
  void retryOfOneShardOfDroppedLoadIsRefused() throws Exception {
    cluster.executeSql("CREATE TABLE sharded (id integer)");
    try (Connection first = cluster.connect();
        Connection second = cluster.connect();
        var executor = Executors.newSingleThreadExecutor()) {
      copyShard(first, 0);
      copyShard(second, 1);
      var firstCommit =
          executor.submit(() -> {
            Shards.commitShard(first, "sharded");
            return null;
          });
      Shards.commitShard(second, "sharded");
      firstCommit.get();
      cluster.executeSql("ALTER TABLE sharded DROP LOAD 'shards'");

      assertThat(
              findSqlState(() -> {
                copyShard(second, 1);
                TestCluster.executeSql(second, "SET statement_timeout = '3s'");
                Shards.commitShard(second, "sharded");
              }))
          .isEqualTo("23505");
    }
  }

  private static void copyShard(Connection connection, int index) throws Exception {
    TestCluster.executeSql(connection, "BEGIN; SET skipline.load_id = 'shards'");
    copyText(connection, "COPY sharded FROM STDIN (SHARD '" + index + "/2')", index + "\n");
  }

  private static void assertNotRefused(String sql, String bugState) throws Exception {
    try (Connection connection = cluster.connect()) {
      KnownIssues.assertNotRefused(connection, sql, bugState);
    }
  }

  private static String listProjections(String sql) throws Exception {
    String plan = String.join("\n", cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
    return JsonMapper.shared().readTree(plan).get("projections").toString();
  }
}
