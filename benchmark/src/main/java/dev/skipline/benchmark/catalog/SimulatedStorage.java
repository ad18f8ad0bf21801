package dev.skipline.benchmark.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.NodeMetrics;
import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.marker.MarkerService;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.core.error.SqlException;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.membership.StorageMembership;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadService;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Storage nodes that exist only for the catalog. Each has its own port, registers and sends
 * heartbeats. Its inventory lists segments that no disk holds. Its commit markers are real, as are
 * the manifests and deletion vectors, which all nodes read from one directory.
 */
final class SimulatedStorage implements AutoCloseable {
  private static final int ZONE_COUNT = 3;

  /** A client for each of 1,000 nodes would exceed a limit of 20,000 file descriptors. */
  private static final int NODES_PER_CLIENT = 4;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Map<Integer, Set<FileId>> filesByNode = new ConcurrentHashMap<>();
  private final Map<Integer, RpcClient> clients = new ConcurrentHashMap<>();
  private final Map<Integer, Runnable> stoppers = new ConcurrentHashMap<>();
  private final AtomicLong copyCount = new AtomicLong();
  private final Queue<Thread> senders = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> closers = new ConcurrentLinkedQueue<>();

  private final Path directory;
  private final FileStore manifests;
  private final Scrubber scrubber;
  private @Nullable Placement sharedPlacement;

  SimulatedStorage(Path directory) throws IOException {
    this.directory = directory;
    manifests = new FileStore(directory.resolve("manifests"));
    scrubber = new Scrubber(manifests);
    closers.add(scrubber::close);
  }

  void startNode(int index, List<NodeAddress> members, ClusterSecret secret) throws IOException {
    RpcServer server = new RpcServer(secret);
    RpcClient rpc = clients.computeIfAbsent(index / NODES_PER_CLIENT, _ -> new RpcClient(secret));
    CatalogConnection catalog =
        new CatalogConnection(rpc, members, StorageMembership.RETRY_INTERVAL);
    MarkerService markers =
        new MarkerService(
            directory.resolve("simulated-" + index), server, rpc, catalog, null, null);
    server.registerBlocking(
        FileProtocol.GET_INVENTORY,
        nodeId ->
            new FileProtocol.Inventory(
                nodeId, List.copyOf(getFiles(nodeId)), List.of(), List.of()));
    closers.add(
        new ReadService(
                server,
                rpc,
                manifests,
                scrubber,
                SpillSpace.NONE,
                ReadProtocol.HELD_RESULT_TIMEOUT,
                _ -> {})
            ::close);
    server.registerBlocking(
        FileProtocol.COPY,
        request -> {
          getFiles(request.target().id()).add(request.id());
          copyCount.incrementAndGet();
          return Empty.INSTANCE;
        });
    NodeAddress address = new NodeAddress(LocalCluster.HOST, server.listen(LocalCluster.HOST, 0));
    // Unlike a search for the leader, this waits until the catalog is initialized.
    catalog.callLeader(CatalogProtocol.GET_HEALTH, Empty.INSTANCE, TIMEOUT);
    markers.joinIncarnation(catalog.findLeader(TIMEOUT).update().lineage());
    int nodeId =
        (int)
            catalog.submitCommand(
                new CatalogCommand.RegisterNode(null, address, "zone-" + index % ZONE_COUNT),
                TIMEOUT);
    LongFunction<CatalogProtocol.Heartbeat> createHeartbeat =
        deletedPosition ->
            new CatalogProtocol.Heartbeat(
                markers.getIncarnationId(),
                nodeId,
                address,
                deletedPosition,
                0,
                new NodeMetrics(0, 0, 1, Long.MAX_VALUE, 0, 0, 0),
                Map.of());
    Thread sender = Thread.startVirtualThread(() -> sendHeartbeats(catalog, createHeartbeat));
    stoppers.put(
        nodeId,
        () -> {
          sender.interrupt();
          server.close();
        });
    senders.add(sender);
    closers.add(server::close);
  }

  void stopNode(int nodeId) {
    requireNonNull(stoppers.remove(nodeId)).run();
  }

  long getCopyCount() {
    return copyCount.get();
  }

  /** Returns one placement for all writes, since creating it takes longer than a commit. */
  synchronized Placement getPlacement(OpenWrite write) {
    if (sharedPlacement == null) {
      sharedPlacement = new Placement(write.placement(), write.writeId());
    }
    return sharedPlacement;
  }

  StoredFile placeFile(LocalFile file, Placement placement) {
    return placeFile(file, placement.chooseReplicas(file.byteCount(), Set.of()));
  }

  StoredFile placeFile(LocalFile file, List<StorageNodeInfo> nodes) {
    List<Integer> replicas = nodes.stream().map(StorageNodeInfo::id).toList();
    replicas.forEach(nodeId -> getFiles(nodeId).add(file.id()));
    return new StoredFile(file.id(), file.byteCount(), file.checksum(), replicas);
  }

  LocalFile writeFile(FileId id, byte[] content) throws IOException {
    LocalFile file = LocalFile.of(id, content);
    manifests.publishFile(
        Files.write(manifests.getTemporaryDirectory().resolve(id.toString()), content), file);
    return file;
  }

  private Set<FileId> getFiles(int nodeId) {
    return filesByNode.computeIfAbsent(nodeId, _ -> ConcurrentHashMap.newKeySet());
  }

  private void sendHeartbeats(
      CatalogConnection catalog, LongFunction<CatalogProtocol.Heartbeat> createHeartbeat) {
    long deletedPosition = 0;
    while (!Thread.currentThread().isInterrupted()) {
      try {
        catalog.connectToAllMembers();
        CatalogProtocol.Heartbeat heartbeat = createHeartbeat.apply(deletedPosition);
        for (Tombstone tombstone :
            catalog.callLeader(CatalogProtocol.HEARTBEAT, heartbeat, TIMEOUT).tombstones()) {
          tombstone.files().forEach(getFiles(heartbeat.nodeId())::remove);
          deletedPosition = tombstone.position();
        }
      } catch (SqlException _) {
        // The report counts the nodes that the leader has marked as down.
      }
      LockSupport.parkNanos(CatalogProtocol.HEARTBEAT_INTERVAL.toNanos());
    }
  }

  @Override
  public void close() {
    senders.forEach(Thread::interrupt);
    senders.forEach(Uninterruptibles::joinUninterruptibly);
    closers.forEach(Runnable::run);
    clients.values().forEach(RpcClient::close);
  }
}
