package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What becomes of running statements when their broker stops. */
@Timeout(300)
class BrokerShutdownTest {
  private static final String RUNNING_COUNT =
      "SELECT count(*) FROM system.queries WHERE state = 'running' AND query LIKE 'SELECT pg_sleep%'";

  @Test
  void stoppingBrokerFinishesHttpStatementsAndRefusesNewOnes() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1);
        HttpClient client = HttpClient.newHttpClient();
        ExecutorService executor = Executors.newSingleThreadExecutor();
        WireClient idle = WireClient.logIn(cluster);
        WireClient busy = WireClient.logIn(cluster)) {
      // An open transaction keeps the PostgreSQL port draining.
      assertThat(busy.runQuery("BEGIN")).isEqualTo("C:BEGIN Z:T");
      var running =
          client.sendAsync(
              buildRequest(cluster, "SELECT pg_sleep(9)"), HttpResponse.BodyHandlers.ofString());
      cluster.waitUntilResult(RUNNING_COUNT, "1");
      Future<?> stop =
          executor.submit(() -> {
            cluster
                .getLocalCluster()
                .stopNodes(List.of(cluster.getLocalCluster().getNode("broker-1")));
            return null;
          });
      assertThat(idle.readMessage()).isEqualTo("E:57P01");

      assertThat(
              client
                  .send(buildRequest(cluster, "SELECT 1"), HttpResponse.BodyHandlers.ofString())
                  .body())
          .contains("57P01");
      busy.sendMessage('X');
      assertThat(running.get().statusCode()).isEqualTo(200);
      stop.get();
    }
  }

  private static HttpRequest buildRequest(TestCluster cluster, String sql) throws IOException {
    String credentials = URI.create(cluster.getUrl()).getUserInfo();
    return HttpRequest.newBuilder(
            URI.create(
                "http://127.0.0.1:%d/v1/query"
                    .formatted(cluster.getLocalCluster().getNode("broker-1").httpPort())))
        .header(
            "Authorization",
            "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)))
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"" + sql + "\"}"))
        .build();
  }
}
