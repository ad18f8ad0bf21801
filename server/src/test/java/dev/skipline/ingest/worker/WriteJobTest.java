package dev.skipline.ingest.worker;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.InProcessCluster;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Storage nodes fail between a write's uploads and its commit. */
@Execution(ExecutionMode.CONCURRENT)
class WriteJobTest {
  private final QueryContext context =
      new QueryContext(false, false, new MemoryBudget("query", 0, null));

  @TempDir Path directory;
  private InProcessCluster cluster;
  private CatalogClient client;
  private WriteJob job;
  private StoredFile file;
  private Commit commit;

  @BeforeEach
  void uploadFile() throws Exception {
    cluster = new InProcessCluster(directory, 1, 6);
    client = cluster.createClient();
    client.changeSchema(TestCatalog.createTable("calls"));
    job =
        new WriteJob(
            client, cluster.getRpcClient(), readState().tables().get("calls").schema().id(), false);
    file = job.storeFile(new byte[] {1, 2, 3});
    Part part =
        TestCatalog.createPart(Projection.BASE_ID, 0, 1, List.of(job.getWriteId()), List.of(file));
    commit =
        Commit.of(job.getWriteId(), job.getSchema(), List.of(), List.of(part))
            .withLoad("a", "digest");
  }

  @AfterEach
  void stopCluster() {
    job.close();
    cluster.close();
  }

  @Test
  void commitFailsIfEveryDiskWasEmptied() throws Exception {
    long uploadPosition = readState().position();
    for (int nodeId : file.replicas()) {
      emptyDisk(nodeId);
    }

    assertThatThrownBy(() -> job.commitWrite(commit, context))
        .hasMessageContaining("only 0 of the storage nodes");
    assertThatThrownBy(
            () -> client.commitWrite(commit.withConfirmedReplicas(part -> part, uploadPosition)))
        .hasMessageContaining("has failed or restarted");
    assertThat(readState().loadVersion()).isZero();
  }

  @Test
  void commitCopiesTheFileAgainFromItsLastReplica() throws Exception {
    emptyDisk(file.replicas().get(0));
    int deadNodeId = file.replicas().get(1);
    cluster.stopNodes("storage-" + deadNodeId);
    waitUntil("the node is down", () -> !readState().getNode(deadNodeId).isLive());

    job.commitWrite(commit, context);

    Part part =
        readState()
            .tables()
            .get("calls")
            .getParts(Projection.BASE_ID)
            .streamParts()
            .findFirst()
            .orElseThrow();
    assertThat(part.manifest().replicas())
        .hasSize(3)
        .doesNotContain(deadNodeId)
        .allMatch(nodeId -> cluster.getStore(nodeId).containsFile(file.id()));
  }

  private void emptyDisk(int nodeId) throws Exception {
    cluster.stopNodes("storage-" + nodeId);
    cluster.wipeDisk("storage-" + nodeId);
    cluster.startNodes("storage-" + nodeId);
    waitUntil("the disk is accepted", () -> readState().getNode(nodeId).isWritable());
  }

  private CatalogState readState() {
    try (CatalogLease lease = client.readState()) {
      return lease.getState();
    }
  }
}
