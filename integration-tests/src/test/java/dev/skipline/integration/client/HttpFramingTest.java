package dev.skipline.integration.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.skipline.integration.TestCluster;
import java.net.InetAddress;
import java.net.Socket;
import java.util.Base64;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Every large response must let its client tell a complete body from a truncated one. */
class HttpFramingTest {
  private static final String FINAL_CHUNK = "\r\n0\r\n\r\n";

  private record Response(String header, String body) {}

  @ParameterizedTest
  @CsvSource({"1.0, csv, false", "1.0, json, false", "1.0, csv, true", "0.9, csv, false"})
  void lateFailureWithoutChunksHasAnErrorStatus(String version, String format, boolean hasTrailer)
      throws Exception {
    Response response = postQuery(version, SharedCluster.LATE_FAILURE_QUERY, format, hasTrailer);
    assertThat(response.header).startsWith("http/1.1 400 ");
    assertThat(response.body).startsWith("{\"error\":").contains("22012");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void largeResultWithoutChunksHasItsLength(String format) throws Exception {
    Response response = postQuery("1.0", "SELECT label FROM numbers ORDER BY id", format, false);
    assertThat(response.header)
        .startsWith("http/1.1 200 ")
        .contains("\r\ncontent-length: " + response.body.length() + "\r\n")
        .doesNotContain("transfer-encoding");
    assertThat(Splitter.on("row ").splitToStream(response.body).count())
        .isEqualTo(SharedCluster.ROW_COUNT + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void onlyACompleteResultHasTheFinalChunk(String format) throws Exception {
    assertThat(postQuery("1.1", "TABLE numbers", format, false).body).endsWith(FINAL_CHUNK);
    Response failed = postQuery("1.1", SharedCluster.LATE_FAILURE_QUERY, format, false);
    assertThat(failed.header).contains("transfer-encoding: chunked");
    assertThat(failed.body).doesNotEndWith(FINAL_CHUNK);
  }

  /** Returns the header in lower case, and the body as it was sent. */
  private static Response postQuery(String version, String sql, String format, boolean hasTrailer)
      throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    String credentials = "admin:" + cluster.getLocalCluster().readPassword();
    String body =
        JsonMapper.shared()
            .writeValueAsString(Map.of("sql", sql, "format", format, "error_trailer", hasTrailer));
    String request =
        "POST /v1/query HTTP/%s\r\nAuthorization: Basic %s\r\nConnection: close\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(
                version,
                Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)),
                body.length(),
                body);
    int port = cluster.getLocalCluster().getNode("broker-1").httpPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(request.getBytes(UTF_8));
      String[] parts =
          new String(socket.getInputStream().readAllBytes(), UTF_8).split("(?<=\r\n)\r\n", 2);
      return new Response(parts[0].toLowerCase(Locale.ROOT), parts[1]);
    }
  }
}
