package dev.skipline.catalog.marker;

import static java.nio.file.StandardWatchEventKinds.ENTRY_CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.marker.MarkerProtocol.Coverage;
import dev.skipline.catalog.marker.MarkerProtocol.Marker;
import dev.skipline.catalog.marker.MarkerProtocol.PromiseRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.WriteRequest;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.nio.file.WatchService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MarkerServiceTest {
  private static final ClusterSecret SECRET = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private static final Target TARGET = new Target("cluster", 1);
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(1);

  private final RpcServer server = new RpcServer(SECRET);
  private final RpcClient client = new RpcClient(SECRET);
  private final NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));

  @TempDir Path directory;
  private MarkerService service;

  @BeforeEach
  void createService() throws IOException {
    var catalog = new CatalogConnection(client, List.of(address), Duration.ofSeconds(1));
    service = new MarkerService(directory, server, client, catalog, "cluster", TARGET.nodeId());
  }

  @AfterEach
  void closeConnections() {
    client.close();
    server.close();
  }

  @Test
  void closeWaitsForMarkerWriteOfRpcHandler() throws Exception {
    Path markers = directory.resolve("markers");
    try (WatchService watcher = markers.getFileSystem().newWatchService()) {
      markers.register(watcher, ENTRY_CREATE);
      var _ = writeSnapshot(32 << 20);
      // The first event is the creation of the temporary file.
      watcher.take();
      service.close();
      assertThat(markers.toFile().list()).containsExactly("cluster_0_1_1_0");
    }
  }

  @Test
  void refusesWritesAfterClose() {
    service.close();

    assertThatThrownBy(writeSnapshot(100)::join).hasMessageContaining("shutting down");
    assertThatThrownBy(() ->
            client.callBlocking(
                address, MarkerProtocol.PROMISE, new PromiseRequest(TARGET, 2), CALL_TIMEOUT))
        .hasMessageContaining("shutting down");
    assertThat(directory.resolve("markers")).isEmptyDirectory();
  }

  private CompletableFuture<Coverage> writeSnapshot(int byteCount) {
    Marker marker = new Marker("cluster", 0, new MarkerHead(1, 1, 0), new byte[byteCount]);
    return client.call(
        address,
        MarkerProtocol.WRITE,
        new WriteRequest(TARGET, MarkerHead.NONE, marker),
        CALL_TIMEOUT);
  }
}
