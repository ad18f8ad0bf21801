package dev.skipline.benchmark.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import dev.skipline.benchmark.fault.Subprocesses;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.cli.local.LocalNode;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The measurements of {@link CatalogBenchmark}, each printed as it ends. */
final class CatalogRun implements AutoCloseable {
  private static final int BROKER_COUNT = 4;
  private static final int REPORT_COUNT = 5;
  private static final int WEEK_HOURS = 7 * 24;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final LocalCluster cluster;
  private final List<NodeAddress> members;
  private final RpcClient rpc;
  private final SyntheticLoads loads;
  private final List<CatalogClient> brokers;
  private long tableId;
  private int loadCount;

  CatalogRun(LocalCluster cluster, List<NodeAddress> members, RpcClient rpc, SyntheticLoads loads) {
    this.cluster = cluster;
    this.members = members;
    this.rpc = rpc;
    this.loads = loads;
    brokers = Stream.generate(() -> new CatalogClient(rpc, members)).limit(BROKER_COUNT).toList();
  }

  void measureCommits(int totalLoadCount) throws IOException {
    CatalogClient client = brokers.getFirst();
    client.changeSchema(new SchemaChange.CreateTable(SyntheticLoads.SCHEMA));
    tableId = readState(client).tables().firstEntry().getValue().schema().id();
    for (int report = 1; loadCount < totalLoadCount; report++) {
      List<Double> commitMillis = new ArrayList<>();
      List<Double> readMillis = new ArrayList<>();
      do {
        commitMillis.add(commitLoad());
        long startNanos = System.nanoTime();
        checkAllLoadsVisible(brokers.getLast());
        readMillis.add(getElapsedMillis(startNanos));
      } while (loadCount < totalLoadCount * report / REPORT_COUNT);
      System.out.printf(
          "Up to load %d: commit %s; next read %s%n",
          loadCount, formatLatencies(commitMillis), formatLatencies(readMillis));
    }
    CatalogState state = readState(client);
    long startNanos = System.nanoTime();
    int snapshotBytes = CatalogCodec.encodeRecord(CatalogSnapshot.of(state)).length;
    System.out.printf(
        "%d chunks in %d segments; a snapshot of %d bytes is encoded in %.0f ms%n",
        state.getTable(tableId).getParts(Projection.BASE_ID).getChunkCount(),
        (long) loadCount * loads.segmentCount(),
        snapshotBytes,
        getElapsedMillis(startNanos));
  }

  /** Returns the milliseconds from sending the commit to its acknowledgement. */
  private double commitLoad() throws IOException {
    Commit commit = loads.prepareLoad(brokers.getFirst().beginWrite(tableId), loadCount++);
    long startNanos = System.nanoTime();
    brokers.getFirst().commitWrite(commit);
    return getElapsedMillis(startNanos);
  }

  void measureReads(int rate) throws IOException {
    sendReads(rate, Duration.ofSeconds(10));
    ProcessHandle leader = cluster.findProcess(findLeader()).orElseThrow();
    Duration cpuBefore = leader.info().totalCpuDuration().orElseThrow();
    long startNanos = System.nanoTime();
    List<Double> millis = sendReads(rate, Duration.ofSeconds(20));
    long cpuMillis = leader.info().totalCpuDuration().orElseThrow().minus(cpuBefore).toMillis();
    System.out.printf(
        "%d reads/s: %s; leader CPU %.1f%% of a core%n",
        rate, formatLatencies(millis), 100 * cpuMillis / getElapsedMillis(startNanos));
  }

  /** Sends reads in an open loop, and returns their latencies from the scheduled times. */
  private List<Double> sendReads(int rate, Duration duration) {
    List<CompletableFuture<Double>> reads = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < rate * duration.toSeconds(); index++) {
      long scheduledNanos = startNanos + TimeUnit.SECONDS.toNanos(index) / rate;
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      CatalogClient broker = brokers.get(index % BROKER_COUNT);
      reads.add(
          CompletableFuture.supplyAsync(
              () -> {
                checkAllLoadsVisible(broker);
                return getElapsedMillis(scheduledNanos);
              },
              Thread::startVirtualThread));
    }
    return reads.stream().map(CompletableFuture::join).toList();
  }

  void measurePlanning() throws IOException {
    long heapBytesBefore = measureLiveHeapBytes();
    long startNanos = System.nanoTime();
    try (PlanningBroker broker = new PlanningBroker(cluster.getCatalogAccess())) {
      for (int hourCount : List.of(WEEK_HOURS, loadCount)) {
        broker.planSearch(hourCount);
        System.out.printf(
            "A new broker has planned %d hours after %.0f ms%n",
            hourCount, getElapsedMillis(startNanos));
      }
      System.out.printf(
          "Its catalog state and synopses take %d MiB%n",
          (measureLiveHeapBytes() - heapBytesBefore) >> 20);
      measureSearches(broker, WEEK_HOURS, 10_000);
      measureSearches(broker, loadCount, 500);
    }
  }

  /** Warms up with as many queries as it measures, and commits a load before every fiftieth. */
  private void measureSearches(PlanningBroker broker, int hourCount, int queryCount)
      throws IOException {
    List<Double> millis = new ArrayList<>();
    List<Double> afterCommitMillis = new ArrayList<>();
    for (int query = 0; query < 2 * queryCount; query++) {
      boolean followsCommit = query % 50 == 0;
      if (followsCommit) {
        commitLoad();
      }
      double elapsedMillis = broker.planSearch(hourCount);
      if (query >= queryCount) {
        (followsCommit ? afterCommitMillis : millis).add(elapsedMillis);
      }
    }
    System.out.printf(
        "Planning %d hours: %s; first after a commit %s; the last plan has %d chunks%n",
        hourCount,
        formatLatencies(millis),
        formatLatencies(afterCommitMillis),
        broker.getPlannedChunkCount());
  }

  /** Starts a real broker process, and waits for its first answer. */
  void measureBrokerStart() throws IOException, InterruptedException, SQLException {
    long startNanos = System.nanoTime();
    cluster.startNodes(cluster.listNodes(Role.BROKER));
    try (var connection = ConnectionUrl.parse(cluster.getUrl()).connect();
        var statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT load_version()")) {
      checkState(
          result.next() && result.getLong(1) == loadCount,
          "the broker is not at load version %s",
          loadCount);
    }
    System.out.printf(
        "A new broker process answered after %.0f ms%n", getElapsedMillis(startNanos));
    cluster.killNodes(cluster.listNodes(Role.BROKER));
  }

  private static long measureLiveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  void measureFailovers(int failoverCount) throws IOException, InterruptedException {
    for (String signal : List.of("KILL", "STOP")) {
      List<Long> stallMillis = new ArrayList<>();
      for (int round = 0; round < failoverCount; round++) {
        long pid = cluster.findProcess(findLeader()).orElseThrow().pid();
        sendSignal(signal, pid);
        stallMillis.add(Math.round(Collections.max(sendReads(600, Duration.ofSeconds(3)))));
        if (signal.equals("STOP")) {
          sendSignal("CONT", pid);
        }
        cluster.startNodes(cluster.listNodes(Role.CATALOG));
        sendReads(600, Duration.ofSeconds(3));
      }
      System.out.printf("Longest read after SIG%s of the leader: %s ms%n", signal, stallMillis);
    }
    System.out.printf(
        "Storage nodes marked down: %d%n",
        readState(brokers.getFirst()).nodes().values().stream()
            .filter(node -> !node.isLive())
            .count());
  }

  void measureRecovery() throws IOException, InterruptedException {
    LocalNode leader = findLeader();
    List<LocalNode> catalogs = cluster.listNodes(Role.CATALOG);
    LocalNode follower =
        catalogs.stream().filter(node -> !node.equals(leader)).findFirst().orElseThrow();
    cluster.killNodes(List.of(follower));
    MoreFiles.deleteRecursively(
        cluster.getDataDirectory(follower), RecursiveDeleteOption.ALLOW_INSECURE);
    long startNanos = System.nanoTime();
    cluster.startNodes(catalogs);
    System.out.printf(
        "A member with an empty disk caught up in %.0f ms%n", getElapsedMillis(startNanos));

    cluster.killNodes(catalogs);
    startNanos = System.nanoTime();
    cluster.startNodes(catalogs);
    waitUntilReadable(brokers.getFirst());
    checkAllLoadsVisible(brokers.getFirst());
    System.out.printf(
        "First read after a restart of all members: %.0f ms%n", getElapsedMillis(startNanos));
  }

  /** Repeats a read, because a recovery can take longer than the timeout of one. */
  private static void waitUntilReadable(CatalogClient broker) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        readState(broker);
        return;
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
        System.out.println("A read failed during the recovery: " + failure.getMessage());
      }
    }
  }

  private LocalNode findLeader() {
    NodeAddress leader =
        new CatalogConnection(rpc, members, Duration.ofMillis(100)).findLeader(TIMEOUT).leader();
    return cluster.listNodes(Role.CATALOG).get(members.indexOf(leader));
  }

  private void checkAllLoadsVisible(CatalogClient broker) {
    long loadVersion = readState(broker).loadVersion();
    checkState(
        loadVersion == loadCount, "read load version %s instead of %s", loadVersion, loadCount);
  }

  private static CatalogState readState(CatalogClient client) {
    try (CatalogLease lease = client.readState()) {
      return lease.getState();
    }
  }

  private static void sendSignal(String signal, long pid) throws IOException {
    Subprocesses.runProgram("sh", "-c", "kill -" + signal + " " + pid);
  }

  @Override
  public void close() {
    brokers.forEach(CatalogClient::close);
  }

  static double getElapsedMillis(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static String formatLatencies(Collection<Double> millis) {
    Map<Integer, Double> percentiles = Quantiles.percentiles().indexes(50, 99, 100).compute(millis);
    return "p50 %.2f ms, p99 %.2f ms, max %.0f ms"
        .formatted(percentiles.get(50), percentiles.get(99), percentiles.get(100));
  }
}
