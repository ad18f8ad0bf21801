package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Manipulates and inspects the directories of a cluster's storage nodes. */
record StorageFaults(TestCluster cluster) {
  String[] listNodes() {
    return cluster.listNodeIds(Role.STORAGE).toArray(String[]::new);
  }

  /** Returns the path of a node's copy of a file, or null. */
  Path findCopy(String nodeId, String fileId) throws IOException {
    Path directory = cluster.getDataDirectory(nodeId).resolve("files");
    return (Files.exists(directory) ? MoreFiles.listFiles(directory) : List.<Path>of())
        .stream()
            .filter(path -> path.getFileName().toString().startsWith(fileId + "."))
            .findFirst()
            .orElse(null);
  }

  List<String> listHolders(String fileId) throws IOException {
    List<String> holders = new ArrayList<>();
    for (String nodeId : listNodes()) {
      if (findCopy(nodeId, fileId) != null) {
        holders.add(nodeId);
      }
    }
    return holders;
  }

  void deleteAllCopies(String fileId) throws IOException {
    for (String nodeId : listHolders(fileId)) {
      Files.delete(findCopy(nodeId, fileId));
    }
  }

  void restartWithEmptyDisks(String... nodeIds) throws Exception {
    cluster.killNodes(nodeIds);
    for (String nodeId : nodeIds) {
      TestCluster.deleteRecursively(cluster.getDataDirectory(nodeId));
    }
    cluster.startNodes(nodeIds);
  }

  /** Makes the node unable to open any file or socket until the result is closed. */
  AutoCloseable exhaustDescriptors(String nodeId) throws Exception {
    ProcessHandle process =
        cluster
            .getLocalCluster()
            .findProcess(cluster.getLocalCluster().getNode(nodeId))
            .orElseThrow();
    String pidOption = "--pid=" + process.pid();
    String limit =
        CommandResult.run("prlimit", pidOption, "--nofile", "--noheadings", "--output=SOFT")
            .assertSuccess()
            .strip();
    CommandResult.run("prlimit", pidOption, "--nofile=3:").assertSuccess();
    return () ->
        assertThat(CommandResult.run("prlimit", pidOption, "--nofile=" + limit + ":").exitStatus())
            .as("%s is still running; its log:%n%s", nodeId, readLog(nodeId))
            .isZero();
  }

  String readStorageNodeId(String nodeId) throws IOException {
    return Files.readString(cluster.getDataDirectory(nodeId).resolve("identity.properties"))
        .replaceFirst("(?s).*node_id=(\\d+).*", "$1");
  }

  String readLog(String nodeId) throws IOException {
    return Files.readString(
        cluster.getLocalCluster().getLogFile(cluster.getLocalCluster().getNode(nodeId)));
  }

  int fetchReadinessStatus(String nodeId) throws IOException {
    int port = cluster.getLocalCluster().getNode(nodeId).httpPort();
    var connection =
        (HttpURLConnection)
            URI.create("http://127.0.0.1:" + port + "/health/ready").toURL().openConnection();
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }

  void runAdmin(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("admin");
    command.add("--data-directory=" + cluster.getLocalCluster().getDirectory());
    CommandResult.runSkipline(command.toArray(String[]::new)).assertSuccess();
  }

  void waitUntilHealed() throws Exception {
    cluster.waitUntilResult(
        "SELECT under_replicated_file_count + unverified_node_count FROM system.replication", "0");
  }

  /** Returns the single row of a query that bypasses the result caches. */
  String queryUncached(String sql) throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.cache = off");
      List<String> rows = TestCluster.queryRows(connection, sql);
      assertThat(rows).hasSize(1);
      return rows.getFirst();
    }
  }

  void loadRows(String table, String loadId, String csv) throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.load_id = '" + loadId + "'");
      TestCluster.copyCsv(connection, table, csv);
    }
  }

  /** Drops the unmapped pages of the stored files under {@code directory} from the page cache. */
  static void evictFiles(Path directory) throws Exception {
    // A file that compaction has deleted meanwhile fails its dd, which is ignored.
    CommandResult.run(
            "sh",
            "-c",
            "find \"$0\" -path '*/files/*' -type f -print0 | xargs -0 -I {} dd if={} iflag=nocache count=0 status=none; command -v dd",
            directory.toString())
        .assertSuccess();
  }

  static String generateCsv(int rowCount, IntFunction<Object> generateRow) {
    return IntStream.range(0, rowCount)
        .mapToObj(row -> generateRow.apply(row) + "\n")
        .collect(Collectors.joining());
  }

  static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout waiting until %s", description)
          .isNegative();
      Thread.sleep(100);
    }
  }
}
