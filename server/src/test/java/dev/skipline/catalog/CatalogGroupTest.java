package dev.skipline.catalog;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import dev.skipline.core.schema.SchemaChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogGroupTest {
  private static final String[] MEMBERS = {"catalog-1", "catalog-2", "catalog-3"};

  @TempDir Path directory;

  @Test
  void everyClientReadsEveryAcknowledgedCommitAcrossFailovers() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      CatalogClient writer = cluster.createClient();
      CatalogClient reader = cluster.createClient();
      for (int round = 0; round < 3; round++) {
        String leader = cluster.findLeaderName();
        CompletableFuture<Void> stop = CompletableFuture.runAsync(() -> cluster.stopNodes(leader));
        for (int index = 0; index < 20; index++) {
          String name = "table_" + round + "_" + index;
          writer.changeSchema(TestCatalog.createTable(name));
          assertThat(readTableNames(reader)).contains(name);
        }
        stop.join();
        cluster.startNodes(leader);
      }
    }
  }

  /** Without storage nodes there are no commit markers, so only the recovery floor protects. */
  @Test
  void rolledBackMemberDoesNotFormQuorumWithLaggingMember() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      CatalogClient client = cluster.createClient();
      client.changeSchema(TestCatalog.createTable("before"));
      cluster.stopNodes("catalog-1");
      cluster.copyDisk("catalog-1", "copy");
      cluster.startNodes("catalog-1");
      cluster.stopNodes("catalog-2");
      client.changeSchema(TestCatalog.createTable("acknowledged"));
      cluster.stopNodes("catalog-1", "catalog-3");
      cluster.copyDisk("copy", "catalog-1");

      CompletableFuture<Void> started = cluster.launchNodes("catalog-1", "catalog-2");
      assertThatThrownBy(() -> cluster.createConnection().findLeader(Duration.ofSeconds(3)))
          .hasMessageContaining("no catalog leader");

      cluster.startNodes("catalog-3");
      started.join();
      assertThat(readTableNames(cluster.createClient())).containsExactly("acknowledged", "before");
    }
  }

  @Test
  void wipedCorruptAndReplacedMembersCatchUpFromSnapshot() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      CatalogClient client = cluster.createClient();
      client.changeSchema(TestCatalog.createTable("calls"));
      // Enough entries and bytes for a snapshot, and for a purge of the first log segment.
      var change = new SchemaChange.AlterUser("admin", null, "v".repeat(4000), Set.of(), Set.of());
      try (ExecutorService writers = Executors.newFixedThreadPool(64)) {
        IntStream.range(0, 2500).forEach(_ -> writers.execute(() -> client.changeSchema(change)));
      }
      waitUntil(
          "every member has purged its log",
          () -> {
            client.changeSchema(change);
            return findFiles("", "log_0-").isEmpty();
          });

      cluster.stopNodes("catalog-1");
      cluster.wipeDisk("catalog-1");
      corruptSnapshots(cluster.findLeaderName());
      cluster.startNodes("catalog-1");

      cluster.stopNodes("catalog-2");
      corruptSnapshots("catalog-2");
      cluster.startNodes("catalog-2");
      assertThat(findFiles("catalog-2", "raft-corrupt-")).hasSize(1);

      cluster.stopNodes("catalog-3");
      cluster.getMembers().set(2, cluster.getAddress("catalog-4"));
      cluster.startNodes("catalog-4");
      cluster
          .createConnection()
          .callLeader(
              CatalogProtocol.SET_MEMBERS,
              new CatalogProtocol.Membership(cluster.getMembers()),
              Duration.ofMinutes(1));
      cluster.stopNodes("catalog-1");

      client.changeSchema(TestCatalog.createTable("towers"));
      assertThat(readTableNames(cluster.createClient())).containsExactly("calls", "towers");
    }
  }

  @Test
  void findsTheLeaderThroughAFollower() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      String follower = cluster.findLeaderName().equals("catalog-1") ? "catalog-2" : "catalog-1";
      var connection =
          new CatalogConnection(
              cluster.getRpcClient(), List.of(cluster.getAddress(follower)), Duration.ofMillis(25));
      assertThat(connection.findLeader(Duration.ofSeconds(30)).leader()).isIn(cluster.getMembers());
    }
  }

  @Test
  void rollsForwardFromMarkersAfterAllMembersAreRolledBack() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3)) {
      cluster.stopNodes(MEMBERS);
      for (String member : MEMBERS) {
        cluster.copyDisk(member, member + "-copy");
      }
      cluster.startNodes(MEMBERS);
      cluster.createClient().changeSchema(TestCatalog.createTable("acknowledged"));
      cluster.stopNodes(MEMBERS);
      for (String member : MEMBERS) {
        cluster.copyDisk(member + "-copy", member);
      }
      cluster.startNodes(MEMBERS);

      assertThat(readTableNames(cluster.createClient())).containsExactly("acknowledged");
    }
  }

  @Test
  void restartsAfterTornAppendsOnAllMembersAndAfterTwoWipes() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 3)) {
      cluster.createClient().changeSchema(TestCatalog.createTable("acknowledged"));
      cluster.stopNodes(MEMBERS);
      assertThat(findFiles("", "log_inprogress")).hasSize(3);
      for (Path segment : findFiles("", "log_inprogress")) {
        Files.write(
            segment, Arrays.copyOf(new byte[] {100, 8, 1, 16, 9}, 4096), StandardOpenOption.APPEND);
      }
      cluster.startNodes(MEMBERS);
      assertThat(readTableNames(cluster.createClient())).containsExactly("acknowledged");

      String leader = cluster.findLeaderName();
      String follower = MEMBERS[leader.equals(MEMBERS[0]) ? 1 : 0];
      cluster.createClient().changeSchema(TestCatalog.createTable("later"));
      cluster.stopNodes(follower, leader);
      cluster.wipeDisk(leader);
      cluster.wipeDisk(follower);
      cluster.startNodes(leader, follower);
      assertThat(readTableNames(cluster.createClient())).containsExactly("acknowledged", "later");
    }
  }

  private void corruptSnapshots(String node) throws IOException {
    for (Path snapshot : findFiles(node, "snapshot.")) {
      Files.write(snapshot, new byte[100]);
    }
  }

  private List<Path> findFiles(String node, String prefix) throws IOException {
    return Streams.stream(MoreFiles.fileTraverser().breadthFirst(directory.resolve(node)))
        .filter(path ->
            path.getFileName().toString().startsWith(prefix) && !path.toString().endsWith(".md5"))
        .toList();
  }

  private static Set<String> readTableNames(CatalogClient client) {
    try (CatalogLease lease = client.readState()) {
      return lease.getState().tables().keySet();
    }
  }
}
