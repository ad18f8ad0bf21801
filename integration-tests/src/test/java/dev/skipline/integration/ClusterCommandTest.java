package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the {@code cluster} commands as separate processes. Each test leaves all nodes running. */
class ClusterCommandTest {
  private static TestCluster cluster;
  private static Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.configure(4, 2, List.of(), List.of());
    directory = cluster.getLocalCluster().getDirectory();
    assertThat(runClusterCommand("start").assertSuccess()).contains("9 nodes are ready");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void startsOnlyStoppedNodesAndIgnoresAStalePid() throws Exception {
    Map<String, JsonNode> before = readStatuses();
    assertThat(before.get("storage-1").get("role").asString()).isEqualTo("storage");
    assertThat(Path.of(before.get("storage-1").get("data_directory").asString())).isDirectory();
    cluster.killNodes("storage-1");
    Files.writeString(
        directory.resolve("run/storage-1.pid"), before.get("storage-2").get("pid").toString());
    assertThat(readStatuses().get("storage-1").get("state").asString()).isEqualTo("stopped");

    runClusterCommand("start").assertSuccess();
    Map<String, JsonNode> after = readStatuses();
    assertThat(after.get("storage-1").get("state").asString()).isEqualTo("running");
    assertThat(after.remove("storage-1").get("pid"))
        .isNotEqualTo(before.remove("storage-1").get("pid"));
    assertThat(after).isEqualTo(before);
  }

  @Test
  void keepsDataAndUrlAcrossStopAndStart() throws Exception {
    String url = runClusterCommand("url").assertSuccess().strip();
    cluster.executeSql("CREATE TABLE kept (id integer)");
    cluster.copyCsv("kept", "7\n");
    runClusterCommand("stop").assertSuccess();
    assertThat(readStatuses().values()).allMatch(node -> node.get("pid").isNull());
    runClusterCommand("start").assertSuccess();
    assertThat(
            CommandResult.runSkipline(
                    "sql", "--url", url, "--format=csv", "-c", "SELECT id FROM kept")
                .assertSuccess())
        .isEqualTo("id\n7\n");
  }

  @Test
  void keepsSecretsOutOfCommandLinesAndLogs() throws Exception {
    LocalCluster localCluster = cluster.getLocalCluster();
    for (String name : List.of("password", "secret", "metrics-token")) {
      Path file = directory.resolve(name);
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
          .isEqualTo("rw-------");
      String secret = Files.readString(file).strip();
      for (LocalNode node : localCluster.listNodes()) {
        long pid = localCluster.findProcess(node).orElseThrow().pid();
        assertThat(Files.readString(Path.of("/proc/" + pid + "/cmdline"))).doesNotContain(secret);
        assertThat(Files.readString(localCluster.getLogFile(node))).doesNotContain(secret);
      }
    }
  }

  @Test
  void refusesInvalidOptionsWithoutChangingTheCluster() throws Exception {
    String layout = Files.readString(directory.resolve("cluster.json"));
    assertThat(runClusterCommand("start", "--storage-nodes=3").errors()).contains("cannot shrink");
    assertThat(runClusterCommand("start", "--jvm-option=Xmx1g").errors())
        .contains("must have the form");
    try (ServerSocket occupied = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(runClusterCommand("start", "--port=" + occupied.getLocalPort()).errors())
          .contains("is in use");
    }
    assertThat(directory.resolve("cluster.json")).hasContent(layout);
  }

  private static Map<String, JsonNode> readStatuses() throws Exception {
    Map<String, JsonNode> statuses = new HashMap<>();
    for (JsonNode node :
        JsonMapper.shared()
            .readTree(runClusterCommand("status", "--json").assertSuccess())
            .get("nodes")) {
      statuses.put(node.get("id").asString(), node);
    }
    return statuses;
  }

  private static CommandResult runClusterCommand(String name, String... options) throws Exception {
    ProcessBuilder command =
        CommandResult.buildSkiplineCommand("cluster", name, "--data-directory=" + directory);
    Collections.addAll(command.command(), options);
    return CommandResult.run(command, "");
  }
}
