package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import tools.jackson.databind.json.JsonMapper;

/** What archives hold since protocol version 5: the digests of loaded files, and revoked tokens. */
final class CompatibilityUploads {
  private CompatibilityUploads() {}

  /** Loads the files {@code firstId} and {@code firstId + 1} together, and revokes a token. */
  static void writeUploadAndLogout(TestCluster cluster, int firstId) throws Exception {
    cluster.executeSql("CREATE TABLE IF NOT EXISTS uploads (id integer)");
    loadFiles(cluster, firstId, firstId + 1).assertSuccess();
    byte[] credentials = ("admin:" + CompatibilityData.PASSWORD).getBytes(UTF_8);
    String login =
        sendPost(cluster, "token", "Basic " + Base64.getEncoder().encodeToString(credentials));
    sendPost(
        cluster, "logout", "Bearer " + JsonMapper.shared().readTree(login).get("token").asString());
  }

  /** Only the digest of each file shows that two files of different loads are both present. */
  static void assertFilesAreRecognized(TestCluster cluster) throws Exception {
    assertThat(loadFiles(cluster, 1, 2).assertSuccess()).contains("already loaded");
    assertThat(cluster.queryRows("SELECT id FROM uploads ORDER BY id"))
        .containsExactly("0", "1", "2", "3");
  }

  private static CommandResult loadFiles(TestCluster cluster, int firstId, int secondId)
      throws Exception {
    Path directory = Files.createTempDirectory(cluster.getLocalCluster().getDirectory(), "input-");
    for (int id : new int[] {firstId, secondId}) {
      Files.writeString(directory.resolve(id + ".csv"), "id\n" + id + "\n");
    }
    return CommandResult.runSkipline(
        "load", "--url=" + cluster.getUrl(), "--table=uploads", directory.toString());
  }

  private static String sendPost(TestCluster cluster, String endpoint, String authorization)
      throws Exception {
    int port = cluster.getLocalCluster().getNode("broker-1").httpPort();
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/v1/" + endpoint))
                  .header("Authorization", authorization)
                  .POST(HttpRequest.BodyPublishers.noBody())
                  .build(),
              HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode()).as(response.body()).isBetween(200, 204);
      return response.body();
    }
  }
}
