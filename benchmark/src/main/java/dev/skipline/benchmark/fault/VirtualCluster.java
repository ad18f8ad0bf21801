package dev.skipline.benchmark.fault;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.cli.Main;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.server.node.Role;
import dev.skipline.server.node.ServerCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Catalog members, brokers and storage nodes on virtual hosts. */
final class VirtualCluster {
  static final int SQL_PORT = 5433;

  /** A part's ID is that of its manifest. */
  private static final String LIVE_FILES = "SELECT part_id, segment_id FROM system.segments";

  private static final String LIVE_AND_RETAINED_FILES =
      LIVE_FILES + " UNION ALL SELECT file_id, file_id FROM system.retained_files";

  private static final int REPLICA_COUNT = 3;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  private final VirtualNetwork network;
  private final List<VirtualHost> hosts = new ArrayList<>();
  private final String password = UUID.randomUUID().toString();
  private final String secret = UUID.randomUUID().toString();
  private final Path outputDirectory;
  private final String namePrefix;
  private final int heapMebibytes;
  private final Multiset<Role> hostCounts = HashMultiset.create();
  private int restoreTargetCount;

  /** Describes what the cluster has yet to do, if anything. */
  @FunctionalInterface
  private interface Condition {
    Optional<String> findProblem() throws IOException, SQLException;
  }

  private long lastRestoreNanos = System.nanoTime();

  VirtualCluster(Path outputDirectory, ClusterOptions options) throws IOException {
    this(
        outputDirectory,
        new VirtualNetwork(),
        "",
        options.getHostCounts(),
        options.getHeapMebibytes());
  }

  private VirtualCluster(
      Path outputDirectory,
      VirtualNetwork network,
      String namePrefix,
      Map<Role, Integer> initialHostCounts,
      int heapMebibytes)
      throws IOException {
    this.outputDirectory = outputDirectory;
    this.network = network;
    this.namePrefix = namePrefix;
    this.heapMebibytes = heapMebibytes;
    for (Role role : Role.values()) {
      for (int index = 0; index < initialHostCounts.getOrDefault(role, 0); index++) {
        addHost(role, "zone-" + (index % 3 + 1));
      }
    }
  }

  /** Returns a new cluster on the same network that can spare a storage node. It is not started. */
  VirtualCluster createRestoreTarget() throws IOException {
    return new VirtualCluster(
        outputDirectory,
        network,
        "r" + ++restoreTargetCount + "-",
        Map.of(Role.CATALOG, 1, Role.BROKER, 1, Role.STORAGE, REPLICA_COUNT + 1),
        heapMebibytes);
  }

  private VirtualHost addHost(Role role, String zone) throws IOException {
    String name = namePrefix + role + "-" + (hostCounts.add(role, 1) + 1);
    hosts.add(new VirtualHost(role, name, zone, outputDirectory, network));
    return hosts.getLast();
  }

  VirtualNetwork getNetwork() {
    return network;
  }

  List<VirtualHost> listHosts() {
    return hosts;
  }

  List<VirtualHost> listHosts(Role role) {
    return hosts.stream().filter(host -> host.getRole() == role).toList();
  }

  List<ConnectionUrl> listUrls() {
    return listHosts(Role.BROKER).stream()
        .map(broker ->
            ConnectionUrl.parse(
                "postgresql://%s:%s@%s:%d/skipline"
                    .formatted(ServerCommand.ADMIN_USER, password, broker.getAddress(), SQL_PORT)))
        .toList();
  }

  void startHost(VirtualHost host) throws IOException {
    host.startProcess(
        getCatalogAddresses(),
        heapMebibytes,
        Map.of("SKIPLINE_SECRET", secret, "SKIPLINE_ADMIN_PASSWORD", password));
  }

  /** Starts the hosts that are down, and waits for the recovery. */
  void startAllHosts() throws IOException, InterruptedException, TimeoutException {
    for (VirtualHost host : hosts) {
      startHost(host);
    }
    awaitRecovery(List.of());
  }

  private String getCatalogAddresses() {
    return listHosts(Role.CATALOG).stream()
        .map(VirtualHost::getAddress)
        .collect(Collectors.joining(","));
  }

  /** Starts a storage node with an empty disk at a new address, and waits until it has joined. */
  VirtualHost addStorageHost(String zone)
      throws IOException, InterruptedException, TimeoutException {
    VirtualHost host = addHost(Role.STORAGE, zone);
    startHost(host);
    awaitRecovery(List.of());
    return host;
  }

  void startDraining(VirtualHost host) throws IOException, SQLException {
    runCommand("admin", "drain", findNodeId(host).orElseThrow());
  }

  /** Waits until the catalog has removed a draining node, and stops it for good. */
  void removeDrainedHost(VirtualHost host) throws InterruptedException, TimeoutException {
    waitUntil(() -> findNodeId(host).map(_ -> host + " is still draining"));
    VirtualHost.killProcesses(List.of(host));
    hosts.remove(host);
  }

  private Optional<String> findNodeId(VirtualHost host) throws SQLException {
    return executeSql(
            listUrls().getFirst(),
            "SELECT storage_node_id FROM system.nodes WHERE address LIKE '"
                + host.getAddress()
                + ":%'")
        .stream()
        .map(row -> requireNonNull(row.getFirst()))
        .findFirst();
  }

  void backUpCatalog() throws IOException {
    runCommand("admin", "backup", getBackupFile());
  }

  /** Repeats the command while the new members or the storage nodes are not ready for it. */
  void restoreCatalog(boolean usesBackup) throws InterruptedException, TimeoutException {
    waitUntil(() -> {
      runCommand(
          usesBackup
              ? new String[] {"admin", "restore", getBackupFile()}
              : new String[] {"admin", "restore"});
      return Optional.empty();
    });
    lastRestoreNanos = System.nanoTime();
  }

  /** Returns whether no catalog member's snapshot knows the incarnation of the storage nodes. */
  boolean areCatalogSnapshotsFromBeforeRestore() {
    return listHosts(Role.CATALOG).stream()
        .allMatch(member -> member.getDisk().isSnapshotOlderThan(lastRestoreNanos));
  }

  private String getBackupFile() {
    return outputDirectory.resolve("catalog-backup").toString();
  }

  String getBackupLocation() {
    return outputDirectory.resolve("backups").toString();
  }

  /** Runs a {@code skipline} command against this cluster, and returns its output. */
  String runCommand(String... arguments) throws IOException {
    Path secretFile = Files.writeString(outputDirectory.resolve("secret"), secret);
    List<String> command =
        JavaCommands.buildCommand(
            List.of("-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"), Main.class);
    Collections.addAll(command, arguments);
    Collections.addAll(
        command, "--catalog=" + getCatalogAddresses(), "--secret-file=" + secretFile);
    return Subprocesses.runProgram(command.toArray());
  }

  VirtualHost findLeader() throws SQLException {
    String address =
        requireNonNull(
            executeSql(
                    listUrls().getFirst(),
                    "SELECT address FROM system.nodes WHERE state = 'leader'")
                .getFirst()
                .getFirst());
    return hosts.stream()
        .filter(host -> address.startsWith(host.getAddress() + ":"))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Waits until every host but {@code absentHosts} serves, and every live file has three intact
   * copies on their disks. The disks are read directly, whatever the catalog reports.
   */
  void awaitRecovery(List<VirtualHost> absentHosts) throws InterruptedException, TimeoutException {
    waitUntil(() ->
        findRecoveryProblem(hosts.stream().filter(host -> !absentHosts.contains(host)).toList()));
  }

  /** Waits until learned rollups or indexes have segments, and returns their IDs. */
  Set<String> awaitLearnedFiles() throws InterruptedException, TimeoutException {
    Set<String> fileIds = new HashSet<>();
    waitUntil(() -> {
      fileIds.addAll(
          listFileIds(
              "SELECT segment_id FROM system.segments WHERE projection_name LIKE 'learned\\_%'"));
      return fileIds.isEmpty() ? Optional.of("nothing has been learned") : Optional.empty();
    });
    return fileIds;
  }

  /** Waits until each of the three zones has an intact copy of every live or retained file. */
  void awaitZoneSpread() throws InterruptedException, TimeoutException {
    var hostsByZone = hosts.stream().collect(Collectors.groupingBy(VirtualHost::getZone));
    waitUntil(() -> {
      Set<String> fileIds = listFileIds(LIVE_AND_RETAINED_FILES);
      for (var zone : hostsByZone.entrySet()) {
        Set<String> missingIds =
            Sets.difference(fileIds, countIntactCopies(zone.getValue()).elementSet());
        if (!missingIds.isEmpty()) {
          return Optional.of(zone.getKey() + " has no intact copy of the files " + missingIds);
        }
      }
      return Optional.empty();
    });
  }

  /**
   * Waits until the disks hold only live and retained files, and after a purge of all removals only
   * live files, and until every erasure is complete. No client may be writing.
   */
  void awaitGarbageCollection() throws InterruptedException, TimeoutException {
    waitUntil(() -> findUnusedFiles(LIVE_AND_RETAINED_FILES));
    waitUntil(() -> {
      ConnectionUrl url = listUrls().getFirst();
      for (var removal : executeSql(url, "SELECT removal_id FROM system.removals")) {
        executeSql(url, "PURGE REMOVAL " + removal.getFirst());
      }
      return findUnusedFiles(LIVE_FILES);
    });
    waitUntil(() ->
        executeSql(listUrls().getFirst(), "SELECT * FROM system.erasures WHERE state <> 'complete'")
            .stream()
            .findAny()
            .map(erasure -> "an erasure is incomplete: " + erasure));
  }

  private Optional<String> findUnusedFiles(String usedFilesQuery) throws IOException, SQLException {
    Multiset<String> copies = countIntactCopies(hosts);
    copies.removeAll(listFileIds(usedFilesQuery));
    return copies.isEmpty() ? Optional.empty() : Optional.of("unused files remain: " + copies);
  }

  private void waitUntil(Condition condition) throws InterruptedException, TimeoutException {
    long deadline = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
    while (true) {
      Optional<String> problem;
      try {
        problem = condition.findProblem();
      } catch (IOException | SQLException failure) {
        problem = Optional.of(failure.toString());
      }
      if (problem.isEmpty()) {
        return;
      }
      List<VirtualHost> crashedHosts = hosts.stream().filter(VirtualHost::hasCrashed).toList();
      if (System.nanoTime() > deadline || !crashedHosts.isEmpty()) {
        throw new TimeoutException(problem.get() + "; exited: " + crashedHosts);
      }
      Thread.sleep(250);
    }
  }

  private Optional<String> findRecoveryProblem(List<VirtualHost> presentHosts)
      throws IOException, SQLException {
    List<VirtualHost> unreadyHosts = presentHosts.stream().filter(host -> !host.isReady()).toList();
    if (!unreadyHosts.isEmpty()) {
      return Optional.of("not ready: " + unreadyHosts);
    }
    for (ConnectionUrl url : listUrls()) {
      var nodes =
          executeSql(
              url,
              "SELECT DISTINCT address FROM system.nodes WHERE state IN ('up', 'leader', 'follower')");
      if (nodes.size() != presentHosts.size()) {
        return Optional.of("the catalog reports these nodes as serving: " + nodes);
      }
    }
    Set<String> fileIds = listFileIds(LIVE_AND_RETAINED_FILES);
    Multiset<String> copies = countIntactCopies(presentHosts);
    return fileIds.stream()
        .filter(id -> copies.count(id) < REPLICA_COUNT)
        .findAny()
        .map(id -> "file " + id + " has " + copies.count(id) + " intact copies");
  }

  private Set<String> listFileIds(String query) throws SQLException {
    return executeSql(listUrls().getFirst(), query).stream()
        .flatMap(List::stream)
        .map(Objects::requireNonNull)
        .collect(Collectors.toSet());
  }

  private static Multiset<String> countIntactCopies(List<VirtualHost> hosts) throws IOException {
    Multiset<String> copies = HashMultiset.create();
    for (VirtualHost host : hosts) {
      copies.addAll(
          host.getRole() == Role.STORAGE ? host.getDisk().listIntactFileIds() : List.of());
    }
    return copies;
  }

  private static List<List<@Nullable String>> executeSql(ConnectionUrl url, String sql)
      throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("socketTimeout", "30");
    try (Connection connection = url.connect(properties)) {
      return ConnectionPool.executeSql(connection, sql);
    }
  }
}
