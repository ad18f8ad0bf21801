package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.sql.SQLException;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Commits and metrics while the catalog leader is stalled, replaced or absent. */
class CatalogLeadershipTest {
  /** The default of Prometheus. */
  private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(10);

  private static CatalogFaults faults;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(1, 2);
    faults = new CatalogFaults(cluster);
    cluster.executeSql("CREATE TABLE numbers (n integer)");
  }

  @BeforeEach
  void startAllNodes() throws Exception {
    cluster.startAllNodes();
  }

  @AfterAll
  static void stopCluster() {
    faults.close();
  }

  @Test
  void replacesALeaderWhoseDiskHangs() throws Exception {
    SyncFaults syncFaults = new SyncFaults(cluster);
    syncFaults.restartWithLibrary(MEMBERS);
    waitUntilLoadCommits();
    String leader = faults.listMembersByRole().getFirst();
    syncFaults.beginStall(leader);
    try {
      waitUntilLoadCommits();
      assertThat(faults.listMembersByRole().getFirst()).isNotEqualTo(leader);
    } finally {
      syncFaults.endStall(leader);
    }
    faults.waitUntilReadiness(leader, 200);
  }

  @Test
  void reportsADeadBrokerAcrossAFailover() throws Exception {
    String gauge = "skipline_node_up\\{address=\"" + faults.joinAddresses("broker-2") + "\".*} ";
    waitUntilMetric(gauge + "1.0");
    cluster.killNodes("broker-2");
    waitUntilMetric(gauge + "0.0");
    cluster.killNodes(faults.listMembersByRole().getFirst());
    waitUntilMetric(gauge + "0.0");
  }

  @Test
  void reportsALostCatalogWithinTheScrapeTimeout() throws Exception {
    waitUntilMetric("skipline_catalog_up 1.0");
    cluster.killNodes(MEMBERS);
    waitUntilMetric("skipline_catalog_up 0.0");
  }

  private static void waitUntilMetric(String lineRegex) throws Exception {
    var local = cluster.getLocalCluster();
    String token = Files.readString(local.getDirectory().resolve("metrics-token")).strip();
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + local.getNode("broker-1").httpPort() + "/metrics"))
            .header("Authorization", "Bearer " + token)
            .timeout(SCRAPE_TIMEOUT)
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      waitUntil(
          "/metrics has a line " + lineRegex,
          () -> {
            try {
              return client
                  .send(request, HttpResponse.BodyHandlers.ofString())
                  .body()
                  .lines()
                  .anyMatch(Pattern.compile(lineRegex).asMatchPredicate());
            } catch (HttpTimeoutException _) {
              return false;
            }
          });
    }
  }

  private static void waitUntilLoadCommits() throws Exception {
    waitUntil(
        "a load commits",
        () -> {
          try {
            faults.loadNumber(1);
            return true;
          } catch (SQLException _) {
            return false;
          }
        });
  }
}
