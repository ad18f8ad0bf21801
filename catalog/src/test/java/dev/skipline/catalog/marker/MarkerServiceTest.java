package dev.skipline.catalog.marker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.CatalogConnection;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class MarkerServiceTest {
  @TempDir Path directory;

  @Test
  void closeWaitsForRunningAnnouncement() throws Exception {
    ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
    try (RpcServer server = new RpcServer(secret);
        RpcClient client = new RpcClient(secret)) {
      NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
      var catalog = new CatalogConnection(client, List.of(address), Duration.ofSeconds(1));
      CountDownLatch started = new CountDownLatch(1);
      AtomicBoolean hasFinished = new AtomicBoolean();
      try (var service = new MarkerService(directory, server, client, catalog, null, null)) {
        // Runs in the announcer, and outlasts the interruption as a disk write does.
        client.setIncarnationSource(() -> {
          started.countDown();
          try {
            new CountDownLatch(1).await();
          } catch (InterruptedException _) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            hasFinished.set(true);
          }
          return "";
        });
        service.startAnnouncements(address);
        started.await();
      }
      assertThat(hasFinished).isTrue();
    }
  }
}
