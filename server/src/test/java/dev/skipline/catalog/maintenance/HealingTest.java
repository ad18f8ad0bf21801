package dev.skipline.catalog.maintenance;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.InProcessCluster;
import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.ReplicationStatus;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.PartReference;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The tests mostly wait for lease and repair delays, so they run concurrently. */
@Execution(ExecutionMode.CONCURRENT)
class HealingTest {
  private static final int FILE_BYTES = 32 << 10;

  @TempDir Path directory;
  private InProcessCluster cluster;
  private CatalogClient client;
  private long tableId;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new InProcessCluster(directory, 6);
    client = cluster.createClient();
    client.changeSchema(TestCatalog.createTable("calls"));
    tableId = readState().tables().get("calls").schema().id();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void rebuildsWipedRolledBackAndCorruptReplicas() throws Exception {
    commitLoad(30);
    cluster.stopNodes("storage-1");
    cluster.copyDisk("storage-1", "copy");
    cluster.startNodes("storage-1");
    Part part = commitLoad(30);

    cluster.stopNodes("storage-1", "storage-2");
    cluster.copyDisk("copy", "storage-1");
    Files.writeString(directory.resolve("storage-1/identity.properties"), "corrupt");
    cluster.wipeDisk("storage-2");
    cluster.startNodes("storage-1", "storage-2");
    waitUntil("both nodes are rebuilt", this::areAllReplicasIntact);

    StoredFile file = PartReference.of(part).findPart(readState().getTable(tableId)).manifest();
    Files.write(getPath(file, file.replicas().get(0)), new byte[FILE_BYTES]);
    Files.delete(getPath(file, file.replicas().get(1)));
    waitUntil("the scrub finds and repairs both copies", this::areAllReplicasIntact);
    assertThat(readState().nodes()).hasSize(6);
  }

  @Test
  void newLeaderNeverReportsUncheckedFilesAsAvailable() throws Exception {
    commitLoad(5);
    IntStream.rangeClosed(1, 6).forEach(nodeId -> cluster.stopNodes("storage-" + nodeId));
    cluster.stopNodes(cluster.findLeaderName());

    waitUntil(
        "the files are unavailable",
        () -> {
          ReplicationStatus status = client.fetchClusterHealth().replication();
          Long unavailableCount = status.filterKnownCount(status.unavailableFileCount());
          assertThat(Arrays.asList(status.filterKnownCount(status.fileCount()), unavailableCount))
              .doesNotContain(0L);
          return unavailableCount != null;
        });
  }

  @Test
  void replacesDeadNodeOnlyAfterTheRepairDelay() throws Exception {
    commitLoad(60);
    cluster.stopNodes("storage-1");
    waitUntil(
        "the node is down",
        () -> client.fetchClusterHealth().replication().underReplicatedFileCount() > 0);
    long storedBytes = readState().getNodeFiles(1).storedBytes();
    Thread.sleep(Duration.ofSeconds(5));
    assertThat(readState().getNodeFiles(1).storedBytes()).isPositive().isEqualTo(storedBytes);

    waitUntil("its replicas are replaced", () -> readState().getNodeFiles(1).storedBytes() == 0);
    assertThat(areAllReplicasIntact()).isTrue();

    cluster.startNodes("storage-1");
    waitUntil(
        "it has its share again",
        () -> readState().getNodeFiles(1).storedBytes() >= 27 * FILE_BYTES);
    assertThat(areAllReplicasIntact()).isTrue();
  }

  @Test
  void collectsAbandonedFilesButKeepsLeasedAndOpenOnes() throws Exception {
    StoredFile leased = commitLoad(1).manifest();
    StoredFile open = uploadFiles(client.beginWrite(tableId), 1).getFirst();
    OpenWrite abortedWrite = client.beginWrite(tableId);
    StoredFile aborted = uploadFiles(abortedWrite, 1).getFirst();
    client.abortWrite(abortedWrite.writeId());
    CatalogClient crashedClient = cluster.createClient();
    StoredFile abandoned = uploadFiles(crashedClient.beginWrite(tableId), 1).getFirst();
    crashedClient.close();
    waitUntil(
        "closed writes are collected", () -> countCopies(aborted) + countCopies(abandoned) == 0);

    try (var _ = client.readState()) {
      client.changeSchema(new SchemaChange.SetGracePeriod(0));
      client.changeSchema(new SchemaChange.DropTable(tableId));
      Thread.sleep(Duration.ofSeconds(3));
      assertThat(countCopies(leased)).isEqualTo(3);
    }
    waitUntil("the dropped table is collected", () -> countCopies(leased) == 0);
    assertThat(countCopies(open)).isEqualTo(3);
  }

  @Test
  void drainsNodeAndFillsNewOne() throws Exception {
    commitLoad(90);
    cluster.startNodes("storage-7");
    client.submitCommand(new CatalogCommand.SetDraining(1, true));

    waitUntil("the drained node is removed", () -> !readState().nodes().containsKey(1));
    waitUntil(
        "its zone is level",
        () -> Math.abs(readState().getNodeFiles(7).storedBytes() / FILE_BYTES - 45) <= 4);
    assertThat(areAllReplicasIntact()).isTrue();
  }

  private CatalogState readState() {
    try (CatalogLease lease = client.readState()) {
      return lease.getState();
    }
  }

  private Part commitLoad(int fileCount) {
    OpenWrite write = client.beginWrite(tableId);
    Part part =
        TestCatalog.createPart(
            Projection.BASE_ID,
            (int) write.writeId(),
            1,
            List.of(write.writeId()),
            uploadFiles(write, fileCount));
    client.commitWrite(
        Commit.of(write.writeId(), write.schema(), List.of(), List.of(part))
            .withLoad("load-" + write.writeId(), "digest"));
    return part;
  }

  private List<StoredFile> uploadFiles(OpenWrite write, int fileCount) {
    Placement placement = new Placement(write.placement(), write.writeId());
    List<StoredFile> files = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      FileId id = new FileId(write.writeId(), index);
      LocalFile file = LocalFile.of(id, createContent(id));
      List<StorageNodeInfo> replicas = placement.chooseReplicas(FILE_BYTES, Set.of());
      replicas.forEach(
          node -> new FileClient(cluster.getRpcClient()).uploadFile(node, file, createContent(id)));
      files.add(
          new StoredFile(
              id,
              FILE_BYTES,
              file.checksum(),
              replicas.stream().map(StorageNodeInfo::id).toList()));
    }
    return files;
  }

  private static byte[] createContent(FileId id) {
    byte[] content = new byte[FILE_BYTES];
    new SplittableRandom(id.writeId() << 32 | id.index()).nextBytes(content);
    return content;
  }

  private Path getPath(StoredFile file, int nodeId) {
    return cluster.getStore(nodeId).getPath(LocalFile.of(file.id(), createContent(file.id())));
  }

  private long countCopies(StoredFile file) {
    return file.replicas().stream()
        .filter(nodeId -> {
          try {
            return Arrays.equals(
                Files.readAllBytes(getPath(file, nodeId)), createContent(file.id()));
          } catch (IOException _) {
            return false;
          }
        })
        .count();
  }

  private boolean areAllReplicasIntact() {
    try (CatalogLease lease = client.readState()) {
      List<LiveFile> files = new ArrayList<>();
      LiveFile.forEachFile(lease.getState(), files::add);
      return !files.isEmpty() && files.stream().allMatch(file -> countCopies(file.file()) == 3);
    }
  }
}
