package dev.skipline.worker.store;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A data directory does not change once its drive is closed. */
@Timeout(120)
class DriveCloseTest {
  private static final ClusterSecret SECRET = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private static final int NODE_ID = 1;

  private final RpcServer server = new RpcServer(SECRET);
  private final RpcClient client = new RpcClient(SECRET);
  private final NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));

  @TempDir Path directory;
  private FileStore store;
  private Scrubber scrubber;

  @BeforeEach
  void serveFiles() throws IOException {
    store = new FileStore(directory);
    store.setNodeId(NODE_ID);
    scrubber = new Scrubber(store);
    FileService.registerHandlers(server, store, scrubber, new FileClient(client));
  }

  @AfterEach
  void closeServices() {
    client.close();
    server.close();
    scrubber.close();
  }

  @Test
  void closeWaitsForRunningUpload() throws Exception {
    try (WatchService watcher = directory.getFileSystem().newWatchService()) {
      store.getTemporaryDirectory().register(watcher, ENTRY_CREATE);
      CompletableFuture<Empty> upload = uploadFile(new FileId(1, 0), 32 << 20);
      watcher.take();
      store.getDrive().close();

      List<Path> pathsAtClose = listPaths();
      upload.exceptionally(_ -> Empty.INSTANCE).join();
      assertThat(listPaths()).isEqualTo(pathsAtClose);
    }
  }

  @Test
  void refusesWritesAfterClose() throws Exception {
    FileId storedId = new FileId(1, 0);
    uploadFile(storedId, 100).join();
    Files.delete(store.getTemporaryDirectory());
    store.getDrive().close();
    List<Path> pathsAtClose = listPaths();

    assertThatThrownBy(uploadFile(new FileId(2, 0), 100)::join)
        .hasMessageContaining("shutting down");
    assertThatThrownBy(() -> store.deleteFile(storedId)).hasMessageContaining("shutting down");
    // The probe of an open drive would recreate the temporary directory.
    store.getDrive().probeDrive();
    assertThat(listPaths()).isEqualTo(pathsAtClose);
  }

  private CompletableFuture<Empty> uploadFile(FileId id, int byteCount) {
    byte[] content = new byte[byteCount];
    var request =
        new FileProtocol.WriteRequest(
            NODE_ID, UUID.randomUUID(), LocalFile.of(id, content), 0, content, false);
    return client.call(address, FileProtocol.WRITE, request, Duration.ofMinutes(1));
  }

  private List<Path> listPaths() throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted().toList();
    }
  }
}
