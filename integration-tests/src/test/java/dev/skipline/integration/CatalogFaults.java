package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Loads rows into the table {@code numbers}, and manipulates the catalog members' disks. */
record CatalogFaults(TestCluster cluster) implements AutoCloseable {
  static final String[] MEMBERS = {"catalog-1", "catalog-2", "catalog-3"};

  static CatalogFaults startCluster(int storageNodeCount) throws Exception {
    CatalogFaults faults = new CatalogFaults(TestCluster.start(storageNodeCount, 1));
    faults.cluster.executeSql("CREATE TABLE numbers (n integer)");
    return faults;
  }

  void loadNumber(int number) throws Exception {
    cluster.copyCsv("numbers", number + "\n");
  }

  /** Queries a new broker, which cannot remember a later version. */
  void assertSum(int expectedSum) throws Exception {
    cluster.killNodes("broker-1");
    cluster.startNodes("broker-1");
    assertThat(cluster.queryRows("SELECT sum(n) FROM numbers WHERE n % 1000000 >= 0"))
        .containsExactly(Integer.toString(expectedSum));
  }

  /** Waits until {@code member} has had no leader for 10 s, and checks that nothing is served. */
  void assertWaitsForMembers(String member) throws Exception {
    waitUntil(
        member + " waits for the other members",
        () -> new StorageFaults(cluster).readLog(member).contains("waiting to hear from"));
    assertThatThrownBy(() -> cluster.queryRows("SELECT load_version()"))
        .hasMessageContaining("no catalog leader");
  }

  CommandResult runAdmin(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("admin");
    command.add("--data-directory=" + cluster.getLocalCluster().getDirectory());
    return CommandResult.runSkipline(command.toArray(String[]::new));
  }

  /** Retries, because a restore is refused until enough storage nodes have contacted the leader. */
  void restoreCatalog(int expectedLoadVersion, String... arguments) throws Exception {
    String[] command =
        Stream.concat(Stream.of("restore"), Stream.of(arguments)).toArray(String[]::new);
    waitUntil(
        "the restore succeeds",
        () -> runAdmin(command).output().contains("load version " + expectedLoadVersion + "."));
  }

  String joinAddresses(String... nodeIds) {
    return Arrays.stream(nodeIds)
        .map(
            nodeId -> LocalCluster.HOST + ":" + cluster.getLocalCluster().getNode(nodeId).rpcPort())
        .collect(Collectors.joining(","));
  }

  /** Returns the members, the leader first. */
  List<String> listMembersByRole() throws Exception {
    String status = runAdmin("status").assertSuccess();
    List<String> members = new ArrayList<>();
    for (String member : MEMBERS) {
      boolean isLeader = status.matches("(?s).*" + joinAddresses(member) + " +\\S+ +leader.*");
      members.add(isLeader ? 0 : members.size(), member);
    }
    return members;
  }

  /** Starts the nodes without waiting until they are ready. */
  void launchNodes(String... nodeIds) throws IOException {
    for (String nodeId : nodeIds) {
      cluster.getLocalCluster().launchNode(cluster.getLocalCluster().getNode(nodeId));
    }
  }

  void waitUntilReadiness(String nodeId, int expectedStatus) throws Exception {
    waitUntil(
        "/health/ready of " + nodeId + " is " + expectedStatus,
        () -> new StorageFaults(cluster).fetchReadinessStatus(nodeId) == expectedStatus);
  }

  void emptyDisks(String... nodeIds) throws Exception {
    cluster.killNodes(nodeIds);
    for (String nodeId : nodeIds) {
      TestCluster.deleteRecursively(cluster.getDataDirectory(nodeId));
    }
  }

  /** Copies the disk of a running node, as a snapshot of its volume would. */
  void copyDisk(String nodeId) throws Exception {
    cluster.pauseNode(nodeId);
    CommandResult.run(
            "cp", "-a", cluster.getDataDirectory(nodeId).toString(), getCopy(nodeId).toString())
        .assertSuccess();
    cluster.resumeNode(nodeId);
  }

  /** Stops the node, and puts back the result of {@link #copyDisk}. */
  void rollBackDisk(String nodeId) throws Exception {
    emptyDisks(nodeId);
    Files.move(getCopy(nodeId), cluster.getDataDirectory(nodeId));
  }

  private Path getCopy(String nodeId) {
    return cluster.getDataDirectory(nodeId).resolveSibling(nodeId + "-copy");
  }

  @Override
  public void close() {
    cluster.close();
  }
}
