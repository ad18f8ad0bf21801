package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.rpc.ProtocolVersion;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Restarts every node, one at a time, with a build whose messages differ. */
@Execution(ExecutionMode.SAME_THREAD)
class RollingUpgradeTest {
  private static final Path RPC_SOURCES = Path.of("../rpc/src/main/java/dev/skipline/rpc");
  private static final int NEXT_VERSION = ProtocolVersion.LATEST + 1;
  private static final String CLASS_PATH_PROPERTY = "skipline.nodeClassPath";

  @TempDir Path nextBuild;
  private TestCluster cluster;

  @Test
  void upgradesEveryNodeUnderQueriesAndLoads() throws Exception {
    compileNextBuild();
    try (TestCluster started = TestCluster.start(4, 2)) {
      cluster = started;
      cluster.executeSql("CREATE TABLE rolling (id integer)");
      CommandResult early = runNextBuild("admin", "finalize-upgrade");
      assertThat(early.exitStatus()).isNotZero();
      assertThat(early.errors()).contains("have not reported protocol version " + NEXT_VERSION);
      List<Long> pids = listPids();

      restartUnderTraffic();

      assertThat(listPids()).doesNotContainAnyElementsOf(pids);
      // Until the upgrade is final, a node may return to the previous build.
      cluster.killNodes("storage-1");
      cluster.startNodes("storage-1");
      cluster.copyCsv("rolling", "0\n");
      cluster.killNodes("storage-1");
      runNextBuild("cluster", "start").assertSuccess();
      StorageFaults.waitUntil(
          "the upgrade is final",
          () -> runNextBuild("admin", "finalize-upgrade").output().contains("is " + NEXT_VERSION));
      cluster.killNodes("storage-1");
      LocalCluster local = cluster.getLocalCluster();
      local.launchNode(local.getNode("storage-1"));
      StorageFaults.waitUntil(
          "the previous build is refused",
          () -> new StorageFaults(cluster).readLog("storage-1").contains("upgrade the older one"));
    }
  }

  @Test
  void emptyCatalogOfTheNextBuildIsRestoredFromOldStorageNodes() throws Exception {
    compileNextBuild();
    try (TestCluster started = TestCluster.startWithSingleMember(1, 1)) {
      cluster = started;
      started.executeSql("CREATE TABLE kept AS SELECT 1 AS id");
      started.killAllNodes();
      TestCluster.deleteRecursively(started.getDataDirectory("catalog-1"));
      System.setProperty(CLASS_PATH_PROPERTY, getNextClassPath());
      try {
        started.startNodes("catalog-1");
      } finally {
        System.setProperty(CLASS_PATH_PROPERTY, PackedClassPath.VALUE);
      }
      new CatalogFaults(started).launchNodes("storage-1");

      StorageFaults faults = new StorageFaults(started);
      String refusal = "upgrade the older one";
      StorageFaults.waitUntil(
          "the storage node has called the catalog",
          () ->
              faults.readLog("storage-1").contains(refusal)
                  || faults.readLog("catalog-1").contains("an earlier cluster's data"));
      assertThat(faults.readLog("storage-1").lines()).noneMatch(line -> line.contains(refusal));

      runNextBuild("admin", "restore").assertSuccess();
      started.startAllNodes();
      assertThat(started.queryRows("SELECT id FROM kept")).containsExactly("1");
    }
  }

  private String getNextClassPath() {
    return nextBuild + File.pathSeparator + PackedClassPath.VALUE;
  }

  /** The next build renames a field of every task's header, and adds a hint to it. */
  private void compileNextBuild() throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", PackedClassPath.VALUE, "-d", nextBuild + ""));
    arguments.add(
        patchSource(
            "ProtocolVersion.java",
            "LATEST = " + ProtocolVersion.LATEST,
            "LATEST = " + NEXT_VERSION));
    arguments.add(
        patchSource(
            "Frame.java",
            "record TaskHeader(TaskContext context, long requestBytes) {",
            """
            record TaskHeader(
                TaskContext context, long size, @dev.skipline.core.codec.Tag(1999) String note) {
              TaskHeader(TaskContext context, long size) { this(context, size, "note"); }
              long requestBytes() { return size; }
            """,
            "return requestBytes >",
            "return size >"));
    assertThat(
            ToolProvider.findFirst("javac")
                .orElseThrow()
                .run(System.out, System.err, arguments.toArray(String[]::new)))
        .isZero();
  }

  private String patchSource(String fileName, String... replacementPairs) throws IOException {
    String source = Files.readString(RPC_SOURCES.resolve(fileName));
    for (int i = 0; i < replacementPairs.length; i += 2) {
      assertThat(source).contains(replacementPairs[i]);
      source = source.replace(replacementPairs[i], replacementPairs[i + 1]);
    }
    return Files.writeString(nextBuild.resolve(fileName), source).toString();
  }

  private CommandResult runNextBuild(String... arguments) throws Exception {
    ProcessBuilder builder = CommandResult.buildSkiplineCommand(arguments);
    List<String> command = builder.command();
    command.set(command.indexOf("-cp") + 1, getNextClassPath());
    Collections.addAll(command, "--data-directory=" + cluster.getLocalCluster().getDirectory());
    return CommandResult.run(builder, "");
  }

  private List<Long> listPids() throws IOException {
    List<Long> pids = new ArrayList<>();
    for (var node : cluster.getLocalCluster().listNodes()) {
      pids.add(cluster.getLocalCluster().findProcess(node).orElseThrow().pid());
    }
    return pids;
  }

  private void restartUnderTraffic() throws Exception {
    AtomicBoolean isRestarting = new AtomicBoolean(true);
    AtomicInteger acknowledgedCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      Future<Integer> loads =
          executor.submit(() ->
              runWithFailover(
                  isRestarting, connection -> loadNextRow(connection, acknowledgedCount)));
      Future<Integer> queries =
          executor.submit(() ->
              runWithFailover(
                  isRestarting, connection -> checkRows(connection, acknowledgedCount.get())));
      try {
        runNextBuild("cluster", "restart").assertSuccess();
      } finally {
        isRestarting.set(false);
      }
      assertThat(loads.get()).isGreaterThan(5);
      assertThat(queries.get()).isGreaterThan(20);
    }
  }

  private interface ClientAction {
    void run(Connection connection) throws IOException, SQLException;
  }

  /**
   * Repeats {@code action} and returns how often it succeeded. The only failure allowed is the end
   * of the connection, once for each broker's restart.
   */
  private int runWithFailover(AtomicBoolean isRunning, ClientAction action) throws Exception {
    int successCount = 0;
    for (String brokerId : List.of("broker-1", "broker-2", "broker-1")) {
      try (Connection connection = cluster.connect(brokerId)) {
        while (isRunning.get()) {
          action.run(connection);
          successCount++;
          Thread.sleep(50);
        }
        return successCount;
      } catch (SQLException failure) {
        if (!Set.of("57P01", "08006").contains(failure.getSQLState())) {
          throw failure;
        }
      }
    }
    throw new AssertionError("more connections ended than brokers restarted");
  }

  private static void loadNextRow(Connection connection, AtomicInteger acknowledgedCount)
      throws IOException, SQLException {
    int id = acknowledgedCount.get() + 1;
    TestCluster.executeSql(connection, "SET skipline.load_id = 'row-" + id + "'");
    TestCluster.copyCsv(connection, "rolling", id + "\n");
    acknowledgedCount.set(id);
  }

  private static void checkRows(Connection connection, int acknowledgedCount) throws SQLException {
    TestCluster.executeSql(connection, "SET skipline.pruning = off");
    List<String> rows = TestCluster.queryRows(connection, "SELECT id FROM rolling ORDER BY id");
    assertThat(rows)
        .hasSizeGreaterThanOrEqualTo(acknowledgedCount)
        .isEqualTo(IntStream.rangeClosed(1, rows.size()).mapToObj(Integer::toString).toList());
  }
}
