package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.integration.CommandResult;
import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Brokers that listen on every interface: the second by default, the third behind a TLS proxy. */
class ExposedBrokerTest {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static TestCluster cluster;
  private static LocalCluster nodes;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            1,
            3,
            List.of(),
            List.of(
                "broker:--advertised-host=127.0.0.1",
                "broker-2:--bind-host=0.0.0.0",
                "broker-3:--bind-host=0.0.0.0",
                "broker-3:--tls-terminated-by-proxy"));
    nodes = cluster.getLocalCluster();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void requiresTlsWithACertificateThatSurvivesARestart() throws Exception {
    Path certificateFile = cluster.getDataDirectory("broker-2").resolve("tls-certificate.pem");
    String certificate = Files.readString(certificateFile);
    cluster.killNodes("broker-2");
    cluster.startNodes("broker-2");
    assertThat(certificateFile).hasContent(certificate);

    String url =
        nodes.getUrl(nodes.getNode("broker-2"))
            + "?sslmode=verify-full&sslrootcert="
            + certificateFile;
    assertThat(CommandResult.run("psql", "-XAt", url, "-c", "SELECT 1").assertSuccess())
        .isEqualTo("1\n");
    JdbcTest.assertSqlState(
        "28000", () -> cluster.connect("broker-2", Map.of("sslmode", "disable")));
    assertThatThrownBy(() -> postQuery("broker-2", "admin", nodes.readPassword()))
        .isInstanceOf(IOException.class);
  }

  @Test
  void servesPlainTextBehindAProxy() throws Exception {
    cluster.connect("broker-3", Map.of("sslmode", "disable")).close();
    assertThat(postQuery("broker-3", "admin", nodes.readPassword()).statusCode()).isEqualTo(200);
  }

  @Test
  void logsAndThrottlesFailedLoginsOfBothPorts() throws Exception {
    cluster.executeSql("CREATE USER forgetful PASSWORD 'right'");
    long startNanos = System.nanoTime();
    List<Integer> statuses = new ArrayList<>();
    for (int attempt = 0; attempt < 40; attempt++) {
      statuses.add(postQuery("broker-1", "forgetful", "wrong").statusCode());
    }
    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    assertThat(statuses.stream().filter(status -> status == 401).count())
        .isBetween(10L, 11 + elapsedSeconds / 5);
    assertThat(statuses).containsOnly(401, 429);
    assertThat(nodes.getLogFile(nodes.getNode("broker-1")))
        .content()
        .contains("Authentication failed for user \"forgetful\" from 127.0.0.1");

    String url = "postgresql://forgetful:wrong@127.0.0.1:" + nodes.getNode("broker-1").sqlPort();
    List<String> errors = new ArrayList<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      errors.add(CommandResult.run("psql", "-Xw", url, "-c", "SELECT 1").errors());
    }
    assertThat(errors).anyMatch(error -> error.contains("too many failed logins"));

    cluster.connect("broker-1").close();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> postQuery("broker-1", "forgetful", "right").statusCode() == 200);
  }

  @Test
  void throttlesAnAddressThatTriesManyUsersExceptForItsKnownUsers() throws Exception {
    cluster.connect("broker-3").close();
    List<Integer> statuses = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      statuses.add(postQuery("broker-3", "user\n" + index, "wrong").statusCode());
    }
    assertThat(statuses).contains(429);
    cluster.connect("broker-3").close();
    assertThat(Files.readAllLines(nodes.getLogFile(nodes.getNode("broker-3"))))
        .anyMatch(line -> line.contains("user \"user\\n0\" from"));
  }

  @Test
  void refusesCostlyAndMalformedVerifiers() throws Exception {
    String keys = "$" + "A".repeat(43) + "=:" + "A".repeat(43) + "='";
    for (String parameters : List.of("999999999:c2FsdA==", "0:c2FsdA==", "4096:=")) {
      JdbcTest.assertSqlState(
          "22023",
          () ->
              cluster.executeSql("CREATE USER slow PASSWORD 'SCRAM-SHA-256$" + parameters + keys));
    }
    cluster.executeSql("CREATE USER slow PASSWORD 'SCRAM-SHA-256$100000:c2FsdA==" + keys);
  }

  @Test
  void answersQueriesWith503WhileStarting() throws Exception {
    try (TestCluster withoutCatalog = TestCluster.configure(1, 1, List.of(), List.of())) {
      LocalCluster localCluster = withoutCatalog.getLocalCluster();
      localCluster.launchNode(localCluster.getNode("broker-1"));
      int status =
          await()
              .atMost(Duration.ofMinutes(1))
              .ignoreExceptions()
              .until(
                  () -> postQuery(localCluster.getNode("broker-1").httpPort(), "admin", "unused"),
                  _ -> true)
              .statusCode();
      assertThat(status).isEqualTo(503);
    }
  }

  private static HttpResponse<String> postQuery(String brokerId, String user, String password)
      throws IOException, InterruptedException {
    return postQuery(nodes.getNode(brokerId).httpPort(), user, password);
  }

  private static HttpResponse<String> postQuery(int port, String user, String password)
      throws IOException, InterruptedException {
    return CLIENT.send(
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/query"))
            .header(
                "Authorization",
                "Basic "
                    + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8)))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"sql\": \"SELECT 1\"}"))
            .build(),
        HttpResponse.BodyHandlers.ofString());
  }
}
