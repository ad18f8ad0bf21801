package dev.skipline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.net.InetAddresses;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.server.node.CatalogNode;
import dev.skipline.worker.membership.StorageMembership;
import dev.skipline.worker.store.FileService;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Catalog members and some file-serving storage nodes in this JVM, on real sockets and disks. */
public final class InProcessCluster implements AutoCloseable {
  public static final ClusterSecret SECRET =
      new ClusterSecret("the secret of an in-process cluster");
  private static final int FIRST_PORT = 15_000;
  private static final int PORT_COUNT = 5_000;

  /**
   * Shared, because the clusters of concurrent tests bind a port only after they have picked it.
   */
  private static final AtomicInteger NEXT_PORT_INDEX = new AtomicInteger();

  /** A loopback address per process, because parallel test JVMs may pick the same free port. */
  private static final InetAddress HOST =
      InetAddresses.fromInteger(0x7f40_0000 + Math.toIntExact(ProcessHandle.current().pid()));

  private final Path directory;
  private final List<NodeAddress> members = new ArrayList<>();
  private final Map<String, NodeAddress> addresses = new HashMap<>();
  private final Map<String, AutoCloseable> runningNodes = new ConcurrentHashMap<>();
  private final Map<Integer, FileStore> stores = new ConcurrentHashMap<>();
  private final List<CatalogClient> clients = new ArrayList<>();
  private final RpcClient rpc = new RpcClient(SECRET);

  public InProcessCluster(Path directory, int storageNodeCount) throws Exception {
    this(directory, 3, storageNodeCount);
  }

  public InProcessCluster(Path directory, int memberCount, int storageNodeCount) throws Exception {
    this.directory = directory;
    String[] names =
        IntStream.rangeClosed(1, memberCount)
            .mapToObj(number -> "catalog-" + number)
            .toArray(String[]::new);
    Stream.of(names).map(this::getAddress).forEach(members::add);
    startNodes(names);
    for (int nodeId = 1; nodeId <= storageNodeCount; nodeId++) {
      startNodes("storage-" + nodeId);
    }
  }

  /**
   * Picks ports below the ephemeral range, so that no client socket takes a stopped node's port.
   */
  public synchronized NodeAddress getAddress(String name) {
    while (!addresses.containsKey(name)) {
      NodeAddress address =
          new NodeAddress(
              HOST.getHostAddress(), FIRST_PORT + NEXT_PORT_INDEX.getAndIncrement() % PORT_COUNT);
      try (var _ = new ServerSocket(address.port(), 1, HOST)) {
        addresses.put(name, address);
      } catch (IOException _) {
        // The port is in use.
      }
    }
    return addresses.get(name);
  }

  /** Returns the mutable member list that nodes are started with. */
  public List<NodeAddress> getMembers() {
    return members;
  }

  public RpcClient getRpcClient() {
    return rpc;
  }

  public FileStore getStore(int nodeId) {
    return stores.get(nodeId);
  }

  public CatalogClient createClient() {
    clients.add(new CatalogClient(rpc, members));
    return clients.getLast();
  }

  public CatalogConnection createConnection() {
    return new CatalogConnection(rpc, members, Duration.ofMillis(25));
  }

  public String findLeaderName() {
    NodeAddress leader = createConnection().findLeader(Duration.ofSeconds(30)).leader();
    return addresses.keySet().stream()
        .filter(name -> addresses.get(name).equals(leader))
        .findFirst()
        .orElseThrow();
  }

  public void startNodes(String... names) throws Exception {
    launchNodes(names).get(2, TimeUnit.MINUTES);
  }

  public CompletableFuture<Void> launchNodes(String... names) {
    List<NodeAddress> configuredMembers = List.copyOf(members);
    return CompletableFuture.allOf(
        Stream.of(names)
            .map(name ->
                CompletableFuture.runAsync(
                    () -> runNode(name, configuredMembers), Thread.ofPlatform().daemon()::start))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void runNode(String name, List<NodeAddress> configuredMembers) {
    int number = Integer.parseInt(name.substring(name.indexOf('-') + 1));
    NodeAddress address = getAddress(name);
    NodeConfig config =
        new NodeConfig(
            directory.resolve(name),
            address.host(),
            address.port(),
            address,
            configuredMembers,
            "zone-" + number % 3,
            SECRET);
    try {
      runningNodes.put(
          name,
          name.startsWith("catalog")
              ? CatalogNode.start(config, TestCatalog.ADMINISTRATOR, 3)
              : startStorage(config));
    } catch (IOException | InterruptedException failure) {
      throw new CompletionException(failure);
    }
  }

  private AutoCloseable startStorage(NodeConfig config) throws IOException {
    FileStore store = new FileStore(config.dataDirectory());
    RpcServer server = new RpcServer(SECRET);
    Scrubber scrubber = new Scrubber(store);
    FileService.registerHandlers(server, store, scrubber, new FileClient(rpc));
    StorageMembership membership = new StorageMembership(config, server, rpc, store);
    server.listen(config.bindHost(), config.bindPort());
    stores.put(membership.joinCluster(), store);
    return () -> {
      membership.close();
      server.close();
      scrubber.close();
      store.getDrive().close();
    };
  }

  public void stopNodes(String... names) {
    for (String name : names) {
      try {
        runningNodes.remove(name).close();
      } catch (Exception failure) {
        throw new IllegalStateException("cannot stop " + name, failure);
      }
    }
  }

  /** Replaces the directory {@code target} with a copy of {@code source}. */
  public void copyDisk(String source, String target) throws IOException {
    wipeDisk(target);
    try (Stream<Path> paths = Files.walk(directory.resolve(source))) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, directory.resolve(target).resolve(directory.resolve(source).relativize(path)));
      }
    }
  }

  public void wipeDisk(String name) throws IOException {
    if (Files.exists(directory.resolve(name))) {
      MoreFiles.deleteRecursively(directory.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
    while (!condition.call()) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("timeout waiting until %s", description)
          .isNegative();
      Thread.sleep(50);
    }
  }

  @Override
  public void close() {
    clients.forEach(CatalogClient::close);
    stopNodes(runningNodes.keySet().toArray(String[]::new));
    rpc.close();
  }
}
