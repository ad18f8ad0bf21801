package dev.skipline.benchmark.catalog;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.math.Quantiles;
import dev.skipline.benchmark.catalog.PlanningBroker.Shape;
import dev.skipline.benchmark.driver.Workers;
import dev.skipline.benchmark.fault.Subprocesses;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitSplitter;
import dev.skipline.catalog.state.LoadRecord;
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
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The measurements of {@link CatalogBenchmark}, each printed as it ends. */
final class CatalogRun implements AutoCloseable {
  private static final int BROKER_COUNT = 4;
  private static final int WRITER_COUNT = 8;
  private static final int MEASURED_LOAD_COUNT = 200;
  private static final int WEEK_HOURS = 7 * 24;
  private static final int QUARTER_HOURS = 92 * 24;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(10);

  private final LocalCluster cluster;
  private final List<NodeAddress> members;
  private final RpcClient rpc;
  private final SyntheticLoads loads;
  private final SyntheticLearning learning;
  private final List<CatalogClient> brokers;
  private long tableId;
  private long reservingWriteId;
  private int loadCount;
  private final AtomicInteger deletionCount = new AtomicInteger();

  CatalogRun(LocalCluster cluster, List<NodeAddress> members, RpcClient rpc, SyntheticLoads loads) {
    this.cluster = cluster;
    this.members = members;
    this.rpc = rpc;
    this.loads = loads;
    learning = new SyntheticLearning(loads.storage());
    brokers = Stream.generate(() -> new CatalogClient(rpc, members)).limit(BROKER_COUNT).toList();
  }

  /** Commits most loads concurrently, and measures the last ones alone. */
  void measureCommits(int totalLoadCount) throws IOException, InterruptedException, SQLException {
    CatalogClient client = brokers.getFirst();
    client.changeSchema(new SchemaChange.CreateTable(SyntheticLoads.SCHEMA));
    tableId = readState(client).tables().firstEntry().getValue().schema().id();
    loadCount = Math.max(0, totalLoadCount - MEASURED_LOAD_COUNT);
    Workers.runTasks(WRITER_COUNT, loadCount, this::commitLoad);
    List<Double> commitMillis = new ArrayList<>();
    List<Double> readMillis = new ArrayList<>();
    while (loadCount < totalLoadCount) {
      commitMillis.add(commitLoad(loadCount++));
      long startNanos = System.nanoTime();
      checkAllLoadsVisible(brokers.getLast());
      readMillis.add(getElapsedMillis(startNanos));
    }
    System.out.printf(
        "Up to load %d: commit %s; next read %s%n",
        loadCount, formatLatencies(commitMillis), formatLatencies(readMillis));
  }

  /** Commits learned parts for all days, then a DELETE that discards them, and then new ones. */
  void measureLearnedParts() throws IOException, InterruptedException, SQLException {
    CatalogClient client = brokers.getFirst();
    reservingWriteId = client.beginWrite(tableId).writeId();
    reserveLoads(
        readState(client).getLoads(tableId).values().stream().map(LoadRecord::loadNumber).toList());
    client.changeSchema(SyntheticLearning.createProjections(tableId));
    commitLearnedDays();
    measureDeletion();
    commitLearnedDays();
  }

  /** Keeps the leader from building learned parts of these loads, as simulated nodes cannot. */
  private void reserveLoads(List<Long> loadNumbers) {
    brokers
        .getFirst()
        .prepareWrite(new CatalogCommand.ReserveLoads(reservingWriteId, loadNumbers, false));
  }

  private void commitLearnedDays() throws IOException, InterruptedException, SQLException {
    Workers.runTasks(WRITER_COUNT, Math.ceilDiv(loadCount, 24), this::commitLearnedParts);
  }

  /** Deletes rows of every base part while reads arrive. */
  private void measureDeletion() throws IOException {
    CatalogClient client = brokers.getFirst();
    Commit commit = loads.prepareDeletion(client.beginWrite(tableId), readState(client));
    List<CatalogCommand> commands = CommitSplitter.splitCommit(commit);
    long byteCount =
        commands.stream()
            .mapToLong(command -> CatalogCodec.encodeRecord((Record) command).length)
            .sum();
    var reads =
        CompletableFuture.supplyAsync(
            () -> sendReads(600, Duration.ofSeconds(20)), Thread::startVirtualThread);
    double millis = timeCommit(commit);
    deletionCount.incrementAndGet();
    System.out.printf(
        "DELETE from %d parts: %d bytes in %d commands, committed in %.0f ms; reads meanwhile %s%n",
        commit.removedParts().size(),
        byteCount,
        commands.size(),
        millis,
        formatLatencies(reads.join()));
  }

  void measureSize() {
    long heapBytesBefore = measureLiveHeapBytes();
    try (CatalogClient client = new CatalogClient(rpc, members)) {
      CatalogState state = readState(client);
      long heapBytes = measureLiveHeapBytes() - heapBytesBefore;
      long startNanos = System.nanoTime();
      int snapshotBytes = CatalogCodec.encodeRecord(CatalogSnapshot.of(state)).length;
      double millis = getElapsedMillis(startNanos);
      Table table = state.getTable(tableId);
      List<Part> parts =
          table.partsByProjection().values().stream().flatMap(PartSet::streamParts).toList();
      System.out.printf(
          "%d base chunks; %d parts with %d segments take %d MiB; a snapshot of %d bytes is encoded in %.0f ms%n",
          table.getParts(Projection.BASE_ID).getChunkCount(),
          parts.size(),
          parts.stream().mapToLong(part -> part.segments().size()).sum(),
          heapBytes >> 20,
          snapshotBytes,
          millis);
    }
  }

  /** After the DELETE, a new load has a deletion vector too. */
  private double commitLoad(int hour) throws IOException {
    OpenWrite write = brokers.getFirst().beginWrite(tableId);
    boolean followsDeletion = deletionCount.get() > 0;
    if (followsDeletion) {
      reserveLoads(List.of(write.writeId()));
    }
    return timeCommit(loads.prepareLoad(write, hour, followsDeletion));
  }

  private double commitLearnedParts(int day) throws IOException {
    CatalogClient client = brokers.getFirst();
    return timeCommit(learning.prepareDay(client.beginWrite(tableId), readState(client), day));
  }

  /** Returns the milliseconds from sending the commit to its acknowledgement. */
  private double timeCommit(Commit commit) {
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
        for (Shape shape : Shape.values()) {
          broker.planQuery(shape, hourCount);
          System.out.printf(
              "A new broker has planned a %s of %d hours after %.0f ms%n",
              shape, hourCount, getElapsedMillis(startNanos));
        }
      }
      System.out.printf(
          "Its catalog state and synopses take %d MiB%n",
          (measureLiveHeapBytes() - heapBytesBefore) >> 20);
      measureQueries(broker, Shape.SEARCH, WEEK_HOURS, 3000);
      measureQueries(broker, Shape.LOOKUP, WEEK_HOURS, 1000);
      measureQueries(broker, Shape.LOOKUP, loadCount, 500);
      measureQueries(broker, Shape.REPORT, QUARTER_HOURS, 500);
      measureQueries(broker, Shape.SEARCH, QUARTER_HOURS, 500);
      measureQueries(broker, Shape.SEARCH, loadCount, 200);
    }
  }

  /**
   * Warms up with as many queries as it measures. It commits a load before every fiftieth, and that
   * load's learned parts before the next.
   */
  private void measureQueries(PlanningBroker broker, Shape shape, int hourCount, int queryCount)
      throws IOException {
    List<Double> millis = new ArrayList<>();
    List<Double> afterCommitMillis = new ArrayList<>();
    List<Double> commitMillis = new ArrayList<>();
    List<Double> learnedMillis = new ArrayList<>();
    for (int query = 0; query < 2 * queryCount; query++) {
      if (query % 50 == 0) {
        commitMillis.add(commitLoad(loadCount++));
      } else if (query % 50 == 1) {
        learnedMillis.add(commitLearnedParts((loadCount - 1) / 24));
      }
      double elapsedMillis = broker.planQuery(shape, hourCount);
      if (query >= queryCount) {
        (query % 50 <= 1 ? afterCommitMillis : millis).add(elapsedMillis);
      }
    }
    System.out.printf(
        "Planning a %s of %d hours: %s; first after a commit %s; the last plan has %d chunks; load commit %s; learned commit %s%n",
        shape,
        hourCount,
        formatLatencies(millis),
        formatLatencies(afterCommitMillis),
        broker.getPlannedChunkCount(),
        formatLatencies(commitMillis),
        formatLatencies(learnedMillis));
  }

  /** Starts a real broker process, and waits for its first answer. */
  void measureBrokerStart() throws IOException, InterruptedException, SQLException {
    long startNanos = System.nanoTime();
    cluster.startNodes(cluster.listNodes(Role.BROKER));
    try (var connection = ConnectionUrl.parse(cluster.getUrl()).connect();
        var statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT load_version()")) {
      checkState(
          result.next() && result.getLong(1) == loadCount + deletionCount.get(),
          "the broker is not at load version %s",
          loadCount + deletionCount.get());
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

  /** Stops a node, and drains it so that its repair starts without the usual delay. */
  void measureRepair() throws InterruptedException {
    CatalogClient client = brokers.getFirst();
    SimulatedStorage storage = loads.storage();
    int nodeId = readState(client).nodes().lastKey();
    storage.stopNode(nodeId);
    double downMillis = waitUntil(() -> !readState(client).getNode(nodeId).isLive());
    long copyCount = storage.getCopyCount();
    client.submitCommand(new CatalogCommand.SetDraining(nodeId, true));
    double firstMillis = waitUntil(() -> storage.getCopyCount() > copyCount);
    double restMillis = waitUntil(() -> !readState(client).nodes().containsKey(nodeId));
    System.out.printf(
        "A lost node is down after %.0f ms; once drained, its first copy starts after %.0f ms, and %d copies are committed after %.0f ms%n",
        downMillis, firstMillis, storage.getCopyCount() - copyCount, firstMillis + restMillis);
  }

  /** Returns the milliseconds until {@code condition} held. */
  private static double waitUntil(BooleanSupplier condition) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (!condition.getAsBoolean()) {
      checkState(
          getElapsedMillis(startNanos) < REPAIR_TIMEOUT.toMillis(),
          "repair has not advanced in %s",
          REPAIR_TIMEOUT);
      Thread.sleep(20);
    }
    return getElapsedMillis(startNanos);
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
    checkAllLoadsVisible(brokers.getFirst());
    System.out.printf(
        "First read after a restart of all members: %.0f ms%n", getElapsedMillis(startNanos));
  }

  /** Repeats a read, because a recovery can take longer than the timeout of one. */
  private static CatalogState waitUntilReadable(CatalogClient broker) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        return readState(broker);
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE
            || System.nanoTime() - deadlineNanos > 0) {
          throw failure;
        }
        System.out.println("A read failed and is repeated: " + failure.getMessage());
      }
    }
  }

  private LocalNode findLeader() {
    NodeAddress leader =
        new CatalogConnection(rpc, members, Duration.ofMillis(100)).findLeader(TIMEOUT).leader();
    return cluster.listNodes(Role.CATALOG).get(members.indexOf(leader));
  }

  private void checkAllLoadsVisible(CatalogClient broker) {
    int minVersion = loadCount + deletionCount.get();
    long loadVersion = waitUntilReadable(broker).loadVersion();
    checkState(
        loadVersion >= minVersion, "read load version %s instead of %s", loadVersion, minVersion);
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
