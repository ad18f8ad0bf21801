package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.skipline.integration.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class HttpApiTest {
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static TestCluster cluster;
  private static String adminAuthorization;

  @BeforeAll
  static void findCluster() throws Exception {
    cluster = SharedCluster.getCluster();
    adminAuthorization = encodeBasic("admin:" + cluster.getLocalCluster().readPassword());
  }

  @Test
  void returnsTypedValuesAndPruningStatistics() throws Exception {
    HttpResponse<String> response =
        postQuery(
            """
            {"sql": "SELECT label, $2::bigint, $3::numeric, id > 0, 'NaN'::real, $4::text, to_timestamp(0) FROM numbers WHERE id = $1",
             "parameters": [7, 9007199254740993, 0.10000000000000000001, null],
             "settings": {"TimeZone": "Asia/Tokyo", "skipline.cache": false}}
            """);
    assertThat(response.body())
        .contains(
            "\"rows\":[[\"row 7\",9007199254740993,0.10000000000000000001,true,\"NaN\",null,\"1970-01-01 09:00:00+09\"]]");
    JsonNode result = parseJson(response);
    assertThat(result.at("/columns/1/type").asString()).isEqualTo("bigint");
    assertThat(result.at("/statistics/rows_total").asInt()).isEqualTo(SharedCluster.ROW_COUNT);
    assertThat(result.at("/statistics/rows_read").asInt())
        .isBetween(1, SharedCluster.ROW_COUNT / 10);
  }

  @Test
  void changeNeverReportsAnOlderVersion() throws Exception {
    cluster.executeSql("CREATE TABLE http_changes (id integer)");
    String insert =
        "{\"sql\": \"INSERT INTO http_changes VALUES (1)\", \"settings\": {\"skipline.load_id\": \"a\"}}";
    assertThat(postQuery(insert).statusCode()).isEqualTo(200);
    long seenVersion =
        parseJson(postSql("INSERT INTO http_changes VALUES (2)")).get("load_version").asLong();
    for (HttpResponse<String> response :
        List.of(
            postQuery(insert),
            postSql("TRUNCATE http_changes"),
            postSql("DROP TABLE http_changes"))) {
      assertThat(parseJson(response).get("load_version").asLong())
          .as(response.body())
          .isGreaterThanOrEqualTo(seenVersion);
    }
  }

  @Test
  void reportsTheVersionThatTheQueryRead() throws Exception {
    assertThat(
            parseJson(postSql("CREATE TABLE http_versions (id integer)")).get("command").asString())
        .isEqualTo("CREATE TABLE");
    long previousVersion = 0;
    for (int loadCount = 1; loadCount <= 2; loadCount++) {
      cluster.copyCsv("http_versions", "1\n");
      JsonNode result = parseJson(postSql("SELECT count(*), load_version() FROM http_versions"));
      assertThat(result.at("/rows/0/0").asInt()).isEqualTo(loadCount);
      long version = result.get("load_version").asLong();
      assertThat(version).isEqualTo(result.at("/rows/0/1").asLong()).isGreaterThan(previousVersion);
      previousVersion = version;
    }
  }

  @Test
  void streamsALargeResultAndFlagsTruncation() throws Exception {
    assertThat(parseJson(postSql("SELECT * FROM numbers")).get("rows").size())
        .isEqualTo(SharedCluster.ROW_COUNT);
    for (int maxRows : new int[] {2, 3}) {
      JsonNode result =
          parseJson(
              postQuery(
                  "{\"sql\": \"SELECT id FROM numbers WHERE id < 3\", \"max_rows\": "
                      + maxRows
                      + "}"));
      assertThat(result.get("rows").size()).isEqualTo(maxRows);
      assertThat(result.get("truncated").asBoolean()).isEqualTo(maxRows < 3);
    }
  }

  @Test
  void breaksTheResponseWhenAStreamFails() {
    assertThatThrownBy(() -> postSql(SharedCluster.LATE_FAILURE_QUERY))
        .isInstanceOf(IOException.class);
  }

  @Test
  void refusesBadRequests() throws Exception {
    assertError(postSql("SELECT missing"), 400, "42703");
    assertError(postSql("SELECT 1; SELECT 2"), 400, "42601");
    assertError(postSql("SELECT $1"), 400, "08P01");
    assertError(postSql("COPY numbers FROM STDIN"), 400, "0A000");
    for (String body :
        List.of(
            "",
            "null",
            "[]",
            "{}",
            "{\"sql\": \"SELECT 1\", \"other\": 1}",
            "{\"parameters\":" + "[".repeat(100_000))) {
      assertError(postQuery(body), 400, "08P01");
    }
    assertError(postQuery(" ".repeat((8 << 20) + 1)), 413, "54000");
    assertError(
        sendRequest(buildQueryRequest("{}").setHeader("Content-Type", "text/plain")), 415, "08P01");
    assertError(sendRequest(buildRequest("broker-1", "/v1/query")), 405, "08P01");
    assertError(sendRequest(buildRequest("broker-1", "/../jvm.options")), 404, "42704");
  }

  @Test
  void refusesStatementsThatNeedASession() throws Exception {
    for (String sql :
        List.of(
            "BEGIN",
            "COMMIT",
            "ROLLBACK",
            "SAVEPOINT a",
            "SET TimeZone = 'Asia/Tokyo'",
            "RESET ALL")) {
      assertError(postSql(sql), 400, "0A000");
    }
    assertThat(parseJson(postSql("SHOW TimeZone")).at("/rows/0/0").asString()).isEqualTo("UTC");
  }

  @Test
  void stopsAStatementWhenItsClientDisconnects() throws Exception {
    String body = "{\"sql\": \"" + SharedCluster.SLOW_QUERY + " WHERE 'http' <> ''\"}";
    String countQuery =
        "SELECT count(*) FROM system.queries WHERE state = 'running' AND query LIKE 'SELECT max%''http''%'";
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write((formatRequestHead("1.1", body) + body).getBytes(UTF_8));
      cluster.waitUntilResult(countQuery, "1");
    }
    await()
        .atMost(Duration.ofSeconds(5))
        .until(() -> cluster.queryRows(countQuery), List.of("0")::equals);
  }

  @Test
  void servesOldAndMalformedRequests() throws Exception {
    String body = "{\"sql\": \"SELECT * FROM numbers\"}";
    Map<String, String> expectedEndings =
        Map.of(
            formatRequestHead("1.0", body) + body,
            "}}\n",
            "GET /health/live HTTP/1.1\r\n\r\n".repeat(5) + "GET / HTTP/1.0\r\n\r\n",
            "\n",
            "no request\r\n\r\n",
            "\"08P01\"}}\n");
    for (Map.Entry<String, String> entry : expectedEndings.entrySet()) {
      try (Socket socket = openSocket()) {
        socket.getOutputStream().write(entry.getKey().getBytes(UTF_8));
        assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
            .as(entry.getKey())
            .startsWith("HTTP/1.1 ")
            .endsWith(entry.getValue());
      }
    }
    assertThat(
            sendRequest(buildQueryRequest("{\"sql\": \"SELECT 1\"}").expectContinue(true))
                .statusCode())
        .isEqualTo(200);
  }

  @Test
  void checksCredentialsAndPrivilegesOnEveryRequest() throws Exception {
    HttpRequest.Builder request = buildQueryRequest("{\"sql\": \"DROP TABLE numbers\"}");
    assertError(sendRequest(request.setHeader("Authorization", "Basic ?")), 401, "28000");
    for (String credentials : List.of("admin:", "admin:wrong", "nobody:")) {
      assertError(
          sendRequest(request.setHeader("Authorization", encodeBasic(credentials))), 401, "28P01");
    }
    cluster.executeSql("CREATE USER http_reader PASSWORD 'first:password'");
    request.setHeader("Authorization", encodeBasic("http_reader:first:password"));
    assertError(sendRequest(request), 403, "42501");
    cluster.executeSql("ALTER USER http_reader PASSWORD 'second password'");
    assertError(sendRequest(request), 401, "28P01");
  }

  @Test
  void servesHealthOpenlyAndMetricsOnlyWithCredentials() throws Exception {
    String token =
        Files.readString(cluster.getLocalCluster().getDirectory().resolve("metrics-token")).strip();
    for (String nodeId : List.of("catalog-1", "storage-1", "broker-1")) {
      assertThat(sendRequest(buildRequest(nodeId, "/health/live")).statusCode()).isEqualTo(200);
      assertThat(sendRequest(buildRequest(nodeId, "/health/ready")).statusCode()).isEqualTo(200);
      HttpRequest.Builder metrics = buildRequest(nodeId, "/metrics");
      assertError(sendRequest(metrics), 401, "28000");
      assertError(sendRequest(metrics.setHeader("Authorization", "Bearer wrong")), 401, "28000");
      assertThat(sendRequest(metrics.setHeader("Authorization", "Bearer " + token)).body())
          .contains("\nprocess_cpu_seconds_total ", "\njvm_memory_used_bytes{");
    }
    postSql("SELECT 1 / 0");
    HttpRequest.Builder brokerMetrics =
        buildRequest("broker-1", "/metrics").header("Authorization", adminAuthorization);
    // The counts of files are absent while the leader checks a node's inventory.
    String body =
        await()
            .atMost(Duration.ofMinutes(1))
            .until(
                () -> sendRequest(brokerMetrics).body(),
                text -> text.contains("\nskipline_unavailable_files "));
    assertThat(body)
        .contains(
            "skipline_errors_total{sqlstate=\"22012\"}",
            "\nskipline_sessions ",
            "\nskipline_unavailable_files 0",
            "\nskipline_node_up{")
        .containsPattern("skipline_statement_duration_seconds_count [1-9]");
  }

  @Test
  void acceptsATokenUntilThePasswordChanges() throws Exception {
    cluster.executeSql("CREATE USER token_holder PASSWORD 'first'");
    HttpRequest.Builder login =
        buildRequest("broker-1", "/v1/token").POST(HttpRequest.BodyPublishers.noBody());
    String token =
        parseJson(sendRequest(login.setHeader("Authorization", encodeBasic("token_holder:first"))))
            .get("token")
            .asString();
    Function<String, HttpRequest.Builder> query =
        bearer ->
            buildQueryRequest("{\"sql\": \"SELECT current_user\"}")
                .setHeader("Authorization", "Bearer " + bearer);

    assertThat(sendRequest(query.apply(token)).body()).contains("[[\"token_holder\"]]");
    assertError(sendRequest(login.setHeader("Authorization", "Bearer " + token)), 401, "28000");
    assertError(sendRequest(query.apply(token.replaceFirst("\\.", ".9"))), 401, "28P01");
    assertError(sendRequest(query.apply(token.replaceFirst("\\.\\d+", ".1"))), 401, "28000");
    cluster.executeSql("ALTER USER token_holder PASSWORD 'second'");
    assertError(sendRequest(query.apply(token)), 401, "28P01");
  }

  private static Socket openSocket() throws IOException {
    Socket socket =
        new Socket(
            InetAddress.getLoopbackAddress(),
            cluster.getLocalCluster().getNode("broker-1").httpPort());
    socket.setSoTimeout(20_000);
    return socket;
  }

  private static String formatRequestHead(String version, String body) {
    return "POST /v1/query HTTP/%s\r\nAuthorization: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n"
        .formatted(version, adminAuthorization, body.length());
  }

  @Test
  void refusesStringsThatAreNotText() throws Exception {
    for (String escape : List.of("\\ud83d", "\\ude01", "\\u0000")) {
      assertError(postQuery("{\"sql\": \"SELECT '" + escape + "'\"}"), 400, "22021");
      assertError(
          postQuery("{\"sql\": \"SELECT $1\", \"parameters\": [\"" + escape + "\"]}"),
          400,
          "22021");
    }
    assertThat(postQuery("{\"sql\": \"SELECT '\\ud83d\\ude01'\"}").statusCode()).isEqualTo(200);
  }

  @Test
  void showReportsNoOlderLoadVersion() throws Exception {
    long version = parseJson(postSql("SELECT 1")).get("load_version").asLong();
    assertThat(parseJson(postSql("SHOW TimeZone")).get("load_version").asLong())
        .isPositive()
        .isGreaterThanOrEqualTo(version);
  }

  @Test
  void refusedCopyIsRecordedAsFailure() throws Exception {
    String sql = "COPY /* over HTTP */ numbers FROM STDIN";
    assertError(postSql(sql), 400, "0A000");
    cluster.waitUntilResult(
        "SELECT sqlstate FROM system.queries WHERE query = '" + sql + "'", "0A000");
  }

  private static String encodeBasic(String credentials) {
    return "Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));
  }

  private static HttpRequest.Builder buildRequest(String nodeId, String path) {
    return HttpRequest.newBuilder(
        URI.create(
            "http://127.0.0.1:" + cluster.getLocalCluster().getNode(nodeId).httpPort() + path));
  }

  private static HttpRequest.Builder buildQueryRequest(String body) {
    return buildRequest("broker-1", "/v1/query")
        .header("Authorization", adminAuthorization)
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString(body));
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return CLIENT.send(
        request.timeout(Duration.ofMinutes(2)).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static HttpResponse<String> postQuery(String body)
      throws IOException, InterruptedException {
    return sendRequest(buildQueryRequest(body));
  }

  private static HttpResponse<String> postSql(String sql) throws IOException, InterruptedException {
    return postQuery(JsonMapper.shared().writeValueAsString(Map.of("sql", sql)));
  }

  private static JsonNode parseJson(HttpResponse<String> response) {
    return JsonMapper.shared().readTree(response.body());
  }

  private static void assertError(HttpResponse<String> response, int status, String sqlState) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(status);
    assertThat(parseJson(response).at("/error/sqlstate").asString()).isEqualTo(sqlState);
  }
}
