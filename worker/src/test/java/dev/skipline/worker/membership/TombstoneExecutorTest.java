package dev.skipline.worker.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import dev.skipline.catalog.CatalogProtocol.FileLocations;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.store.FileService;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TombstoneExecutorTest {
  private static final ClusterSecret SECRET =
      new ClusterSecret("the secret of the tombstone test's nodes");
  private static final byte[] CONTENT = new byte[10_000];
  private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);
  private static final List<LocalFile> FILES =
      IntStream.range(0, 24)
          .mapToObj(index -> LocalFile.of(new FileId(1, index), CONTENT))
          .toList();

  @TempDir Path directory;

  /** Replica {@code index % 4} of each file is damaged, and no node has noticed. */
  @Test
  void copyIsKeptIfAnyRemainingReplicaIsDamaged() throws IOException {
    try (Closer closer = Closer.create();
        RpcClient client = new RpcClient(SECRET)) {
      Map<Integer, StorageNodeInfo> nodes = new HashMap<>();
      for (int nodeId : REPLICA_IDS) {
        FileStore store = createStore(nodeId);
        for (int index = nodeId; index < FILES.size(); index += 4) {
          Path path = store.getPath(FILES.get(index));
          FileTime time = Files.getLastModifiedTime(path);
          Files.write(path, new byte[] {1}, StandardOpenOption.WRITE);
          Files.setLastModifiedTime(path, time);
        }
        RpcServer server = new RpcServer(SECRET);
        Scrubber scrubber = new Scrubber(store);
        closer.register(server::close);
        closer.register(scrubber::close);
        FileService.registerHandlers(server, store, scrubber, new FileClient(client));
        NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
        nodes.put(nodeId, new StorageNodeInfo(nodeId, address, "zone", NodeHealth.UP, false));
      }
      List<StoredFile> records =
          FILES.stream()
              .map(
                  file -> new StoredFile(file.id(), file.byteCount(), file.checksum(), REPLICA_IDS))
              .toList();
      FileStore store = createStore(4);

      new TombstoneExecutor(
              store, new FileClient(client), _ -> new FileLocations(1, 3, records, nodes))
          .executeTombstones(
              4, List.of(new Tombstone(1, FILES.stream().map(LocalFile::id).toList())));

      assertThat(store.listFiles())
          .hasSameElementsAs(FILES.stream().filter(file -> file.id().index() % 4 != 0).toList());
    }
  }

  private FileStore createStore(int nodeId) throws IOException {
    FileStore store = new FileStore(Files.createDirectory(directory.resolve("node-" + nodeId)));
    store.setNodeId(nodeId);
    for (LocalFile file : FILES) {
      store.publishFile(
          Files.write(store.getTemporaryDirectory().resolve("upload"), CONTENT), file);
    }
    return store;
  }
}
