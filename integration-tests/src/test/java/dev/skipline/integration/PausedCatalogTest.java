package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static dev.skipline.integration.TestCluster.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.StringReader;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Base64;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Requests that wait for a catalog that does not answer. */
class PausedCatalogTest {
  private static CatalogFaults faults;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    faults = CatalogFaults.startCluster(1);
    cluster = faults.cluster();
  }

  @AfterAll
  static void stopCluster() {
    faults.close();
  }

  @AfterEach
  void resumeNodes() throws Exception {
    cluster.resumeNode("storage-1");
    for (String member : MEMBERS) {
      cluster.resumeNode(member);
    }
    waitUntil(
        "a load commits",
        () -> {
          try {
            faults.loadNumber(0);
            return true;
          } catch (SQLException _) {
            return false;
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationEndsCatalogReadOfCommit(boolean isShard) throws Exception {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        Connection connection = cluster.connect()) {
      PGConnection driver = connection.unwrap(PGConnection.class);
      executeSql(connection, "BEGIN; SET skipline.load_id = 'sharded'");
      String options = isShard ? "SHARD '0/2'" : "STREAM '0/2', STREAM_GROUP 'x'";
      driver
          .getCopyAPI()
          .copyIn("COPY numbers FROM STDIN (" + options + ")", new StringReader("1\n"));
      // It polls the catalog while it waits: a shard in AWAIT_SHARDS, and a stream in COMMIT.
      Future<Throwable> failure =
          executor.submit(() ->
              catchThrowable(() -> {
                if (isShard) {
                  Shards.awaitShards(connection, "numbers");
                }
                executeSql(connection, "COMMIT");
              }));
      cluster.waitUntilResult(
          isShard
              ? Shards.COUNT_WAITING_SQL
              : "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = 'COMMIT'",
          "1");
      pauseMembers();
      Thread.sleep(300);
      driver.cancelQuery();
      assertThat(failure.get()).hasFieldOrPropertyWithValue("SQLState", "57014");
    }
    resumeNodes();
    assertThat(cluster.queryRows("SELECT sum(n) FROM numbers")).containsExactly("0");
  }

  @Test
  void timeoutEndsSubmittedChangeWithUnknownOutcome() throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET statement_timeout = 8000");
      // The only holder cannot store the commit marker.
      cluster.pauseNode("storage-1");
      assertThatThrownBy(() -> executeSql(connection, "CREATE TABLE delayed (n int)"))
          .hasFieldOrPropertyWithValue("SQLState", "40003")
          .hasMessageContaining("statement timeout");
    }
  }

  @Test
  void scrapeWithPasswordReportsOnlyTheCatalog() throws Exception {
    String credentials = URI.create(cluster.getUrl()).getUserInfo();
    pauseMembers();
    HttpResponse<String> response = fetchMetrics(credentials);
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body().lines().filter(line -> !line.startsWith("#")))
        .containsExactly("skipline_catalog_up 0.0");
    assertThat(fetchMetrics(credentials + "x").statusCode()).isEqualTo(401);
  }

  private static HttpResponse<String> fetchMetrics(String credentials) throws Exception {
    int port = cluster.getLocalCluster().getNode("broker-1").httpPort();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/metrics"))
              .header(
                  "Authorization",
                  "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private static void pauseMembers() throws Exception {
    for (String member : MEMBERS) {
      cluster.pauseNode(member);
    }
  }
}
