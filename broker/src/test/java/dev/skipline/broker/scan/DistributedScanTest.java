package dev.skipline.broker.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.dispatch.TaskScheduler;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.stage.GroupExchange;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.PausableProxy;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs scans against RPC servers that return one row per chunk and misbehave at random. */
class DistributedScanTest {
  private static final int SERVER_COUNT = 6;
  private static final int CHUNKS_PER_SEGMENT = 3;
  private static final long HELD_PAGE_BYTES = 7 << 20;
  private static final ScanOutput OUTPUT =
      new ScanOutput.Rows(List.of(), List.of(), ScanOutput.NO_LIMIT);

  private enum Behavior {
    HEALTHY,
    PAGED,
    HELD,
    DELAYED,
    MISSING_FILES,
    OVERLOADED,
    LOSES_HELD_RESULT,
    INTERNAL_ERROR,
    HUNG,
    HELD_PAGES
  }

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcClient client = new RpcClient(secret);
  private final Router router = new Router(client);
  private final Map<Integer, Behavior> behaviors = new ConcurrentHashMap<>();
  private final Map<UUID, ScanResult> heldResults = new ConcurrentHashMap<>();
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<NodeAddress> addresses = new ArrayList<>();
  private volatile Callable<?> fetchListener = () -> null;
  private QueryContext context = createContext(1 << 20);

  private static QueryContext createContext(long limitBytes) {
    return new QueryContext(true, false, new MemoryBudget("query", limitBytes, null));
  }

  @BeforeEach
  void startNodes() {
    for (int i = 0; i < SERVER_COUNT; i++) {
      int nodeId = i;
      RpcServer server = new RpcServer(secret);
      server.registerBlocking(
          ReadProtocol.SCAN,
          request ->
              createReply(answerScan(behaviors.getOrDefault(nodeId, Behavior.HEALTHY), request)));
      server.registerBlocking(
          ReadProtocol.FETCH_RESULT,
          resultId -> {
            fetchListener.call();
            if (!heldResults.containsKey(resultId)) {
              throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "connection closed");
            }
            return createReply(new ReadProtocol.Scanned(heldResults.remove(resultId)));
          });
      server.registerBlocking(ReadProtocol.GET_LOAD, _ -> ReadProtocol.NodeLoad.UNKNOWN);
      server.registerBlocking(ReadProtocol.DISCARD_RESULT, _ -> Empty.INSTANCE);
      servers.add(server);
      addresses.add(new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0)));
    }
    publishNodes();
  }

  private void publishNodes() {
    router.updateNodes(
        IntStream.range(0, SERVER_COUNT)
            .mapToObj(
                id -> new StorageNodeInfo(id, addresses.get(id), "zone", NodeHealth.UP, false))
            .toList());
  }

  @AfterEach
  void stopNodes() {
    client.close();
    servers.forEach(RpcServer::close);
  }

  private static Reply createReply(ReadProtocol.Body body) {
    return new Reply(ReadProtocol.NodeLoad.UNKNOWN, ReadProtocol.Usage.NONE, body);
  }

  private ReadProtocol.Body answerScan(Behavior behavior, ReadProtocol.ScanRequest request)
      throws Exception {
    List<SegmentScan> scans = request.resultGroups().getFirst();
    long[] chunkIds =
        scans.stream()
            .flatMapToLong(scan ->
                Arrays.stream(scan.chunks())
                    .mapToLong(chunk -> (long) CHUNKS_PER_SEGMENT * scan.segment().index() + chunk))
            .limit(
                behavior == Behavior.PAGED || behavior == Behavior.HELD_PAGES ? 2 : Long.MAX_VALUE)
            .toArray();
    long heldBytes = behavior == Behavior.HELD_PAGES ? HELD_PAGE_BYTES : 1000;
    int rowBytes = (int) heldBytes / chunkIds.length;
    Vector padding =
        new TextVector(
            chunkIds.length,
            new byte[(int) heldBytes],
            IntStream.range(0, chunkIds.length).map(row -> row * rowBytes).toArray(),
            IntStream.rangeClosed(1, chunkIds.length).map(row -> row * rowBytes).toArray(),
            null);
    ScanResult result =
        new ScanResult(
            List.of(List.of(new Batch(chunkIds.length, List.of(LongVector.of(chunkIds), padding)))),
            chunkIds.length,
            ScanStatistics.ZERO);
    ReadProtocol.RetainedResult held =
        new ReadProtocol.RetainedResult(
            UUID.randomUUID(), new long[] {heldBytes}, false, ScanStatistics.ZERO);
    if (behavior == Behavior.DELAYED) {
      Thread.sleep(48);
    }
    if (behavior == Behavior.HELD || behavior == Behavior.HELD_PAGES) {
      heldResults.put(held.resultId(), result);
    }
    return switch (behavior) {
      case HEALTHY, PAGED, DELAYED -> new ReadProtocol.Scanned(result);
      case HELD, HELD_PAGES, LOSES_HELD_RESULT -> held;
      case MISSING_FILES ->
          new ReadProtocol.Unreadable(scans.getLast().segment(), "file is missing");
      case INTERNAL_ERROR -> throw new IllegalStateException("injected failure");
      case HUNG -> new CompletableFuture<ReadProtocol.Body>().get();
      case OVERLOADED -> throw new SqlException(SqlState.INSUFFICIENT_RESOURCES, "queue is full");
    };
  }

  private List<Object> scanSegments(List<List<Integer>> replicaSets) {
    List<StoredFile> segments =
        IntStream.range(0, replicaSets.size())
            .mapToObj(i -> new StoredFile(new FileId(1, i), 1, 0, replicaSets.get(i)))
            .toList();
    Part part = new Part(0, 0, 0, 0, 1, 1, List.of(1L), segments.getFirst(), segments);
    List<ScanTask> tasks =
        IntStream.range(0, segments.size())
            .mapToObj(i ->
                new ScanTask(
                    1, part, i, IntStream.range(0, CHUNKS_PER_SEGMENT).toArray(), Filter.ALL, 1, 0))
            .toList();
    List<Object> chunkIds = new ArrayList<>();
    try (ScanStream stream =
        new DistributedScan(router, new GroupExchange(router), tasks, OUTPUT, null, context)) {
      for (var partial = stream.readPartial(); partial != null; partial = stream.readPartial()) {
        chunkIds.addAll(Vectors.boxValues(partial.batch().getColumn(0)));
      }
    }
    return chunkIds;
  }

  private void assertEachChunkIsReadOnce(List<List<Integer>> replicaSets) {
    assertThat(scanSegments(replicaSets))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, (long) CHUNKS_PER_SEGMENT * replicaSets.size()).boxed().toList());
  }

  @Test
  void readsEachChunkOnceAcrossRetriesAndHedges() {
    Random random = new Random(7);
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, SERVER_COUNT).boxed().toList());
    for (int round = 0; round < 150; round++) {
      // At most two nodes fail, so every segment keeps a working replica.
      for (int i = 0; i < SERVER_COUNT; i++) {
        behaviors.put(nodeIds.get(i), Behavior.values()[random.nextInt(i < 2 ? 7 : 4)]);
      }
      List<List<Integer>> replicaSets = new ArrayList<>();
      for (int segment = 0; segment < 12; segment++) {
        Collections.shuffle(nodeIds, random);
        replicaSets.add(List.copyOf(nodeIds.subList(0, 3)));
      }
      assertEachChunkIsReadOnce(replicaSets);
    }
    assertThat(context.getStatistics().getCount(QueryStatistics.Counter.RETRIES)).isPositive();
  }

  /** A fetch takes twice the bytes of its page, so the limit leaves none for a second page. */
  @Test
  void rowStreamIsChargedForOnePageAtATime() {
    context = createContext(3 * HELD_PAGE_BYTES - (1 << 20));
    behaviors.putAll(Map.of(0, Behavior.HELD_PAGES, 1, Behavior.HELD_PAGES));
    assertEachChunkIsReadOnce(List.of(List.of(0)));
    assertEachChunkIsReadOnce(List.of(List.of(0), List.of(1)));
  }

  /** Without a hedge, the fetch would end only when its connection times out. */
  @Test
  void hedgeReplacesFetchFromPausedNode() throws Exception {
    context = createContext(3 * HELD_PAGE_BYTES - (1 << 20));
    behaviors.putAll(Map.of(0, Behavior.HELD_PAGES, 1, Behavior.HELD_PAGES));
    try (PausableProxy proxy = new PausableProxy(addresses.getFirst().port())) {
      addresses.set(0, proxy.getAddress());
      publishNodes();
      preferFirstNode();
      fetchListener = Executors.callable(proxy::pauseTraffic);
      assertEachChunkIsReadOnce(List.of(List.of(0, 1)));
      assertThat(Duration.ofNanos(client.getBulkSilenceNanos(proxy.getAddress())))
          .isLessThan(Duration.ofSeconds(15));
    }
  }

  @Test
  void hedgesAroundSilentNode() throws IOException {
    try (ServerSocket silentNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      behaviors.put(1, Behavior.MISSING_FILES);
      addresses.set(0, new NodeAddress("127.0.0.1", silentNode.getLocalPort()));
      publishNodes();
      long startNanos = System.nanoTime();
      assertEachChunkIsReadOnce(
          List.of(List.of(0, 1, 2), List.of(3, 0, 1), List.of(1, 4, 0), List.of(0, 5, 1)));
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(8));
    }
  }

  @Test
  void retriesOverloadedReplicaWhileOthersAreSilent() throws IOException {
    try (ServerSocket silentNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      behaviors.put(1, Behavior.OVERLOADED);
      addresses.set(0, new NodeAddress("127.0.0.1", silentNode.getLocalPort()));
      publishNodes();
      CompletableFuture.delayedExecutor(1500, TimeUnit.MILLISECONDS).execute(behaviors::clear);
      long startNanos = System.nanoTime();
      assertEachChunkIsReadOnce(List.of(List.of(0, 1)));
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(8));
    }
  }

  @Test
  void failsWithoutARequestWhenEveryReplicaIsLost() throws Exception {
    try (ServerSocket silentNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      NodeAddress address = new NodeAddress("127.0.0.1", silentNode.getLocalPort());
      router.updateNodes(List.of(new StorageNodeInfo(0, address, "zone", NodeHealth.DOWN, false)));
      while (!router.findNode(0).isLost()) {
        Thread.sleep(5);
      }
      assertThatThrownBy(() -> scanSegments(List.of(List.of(0))))
          .hasMessageContaining("no replica of file 1-0");
      assertThat(context.getStatistics().getContactedNodeCount()).isZero();
    }
  }

  /** The catalog considers the nodes up, as when only this broker is cut off from them. */
  @Test
  @Timeout(90)
  void failsWhenEveryReplicaIsSilent() throws Exception {
    List<ServerSocket> silentNodes = new ArrayList<>();
    try {
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        silentNodes.add(new ServerSocket(0, 64, InetAddress.getLoopbackAddress()));
        addresses.set(nodeId, new NodeAddress("127.0.0.1", silentNodes.getLast().getLocalPort()));
        publishNodes();
        // The connections then time out one after another.
        Thread.sleep(1000);
      }
      assertThatThrownBy(() -> scanSegments(List.of(List.of(0, 1, 2))))
          .hasMessageContaining("no replica of file 1-0");
    } finally {
      for (ServerSocket socket : silentNodes) {
        socket.close();
      }
    }
  }

  @Test
  void readsLostReplicaThatAnswersAgain() {
    client.callBlocking(
        addresses.getFirst(), ReadProtocol.GET_LOAD, Empty.INSTANCE, Duration.ofSeconds(30));
    assertEachChunkIsReadOnce(List.of(List.of(0)));
    router.findNode(0).setDown(true);
    router.findNode(0).markUnreachable();
    assertEachChunkIsReadOnce(List.of(List.of(0)));
  }

  @Test
  void readsWhicheverLostReplicaAnswersFirst() throws IOException {
    try (ServerSocket silentNode = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      addresses.set(1, new NodeAddress("127.0.0.1", silentNode.getLocalPort()));
      publishNodes();
      assertEachChunkIsReadOnce(List.of(List.of(0)));
      for (List<Integer> replicas : List.of(List.of(0, 1), List.of(1, 0))) {
        for (int nodeId : replicas) {
          router.findNode(nodeId).setDown(true);
          router.findNode(nodeId).markUnreachable();
        }
        assertEachChunkIsReadOnce(List.of(replicas));
      }
    }
  }

  /** The node answers pings, and a new router has no hedge budget. */
  @Test
  @Timeout(60)
  void repeatsHungRequestOnAnotherReplica() {
    behaviors.put(0, Behavior.HUNG);
    preferFirstNode();
    assertEachChunkIsReadOnce(List.of(List.of(0, 1)));
  }

  @Test
  @Timeout(60)
  void repeatsHungStageTaskOnAnotherNode() {
    for (int index = 0; index < SERVER_COUNT; index++) {
      boolean isHung = index == 0;
      servers
          .get(index)
          .registerTask(
              ExchangeProtocol.COMBINE,
              (_, _) ->
                  isHung
                      ? new CompletableFuture<>()
                      : CompletableFuture.completedFuture(
                          createReply(
                              new ReadProtocol.Scanned(
                                  new ScanResult(List.of(), 0, ScanStatistics.ZERO)))));
    }
    preferFirstNode();
    TaskScheduler.Work work =
        new TaskScheduler.Work() {
          @Override
          public TaskRequest<Reply> createRequest(int task) {
            return TaskRequest.encode(
                ExchangeProtocol.COMBINE, new ExchangeProtocol.CombineTask(OUTPUT, List.of()));
          }

          @Override
          public List<Integer> listPreferredNodeIds(int task) {
            return List.of(0);
          }

          @Override
          public boolean acceptResult(int task, RoutedNode node, ReadProtocol.Body body) {
            return true;
          }
        };
    try (var scheduler =
        new TaskScheduler(router, context, work, List.of(0), List.of(), new HashSet<>())) {
      assertThat(scheduler.runTasks()).isTrue();
    }
  }

  private void preferFirstNode() {
    client.callBlocking(
        addresses.getFirst(), ReadProtocol.GET_LOAD, Empty.INSTANCE, Duration.ofSeconds(30));
    router.findNode(1).setDown(true);
  }

  @Test
  void internalErrorFailsQueryOnlyIfEveryReplicaRaisesIt() {
    behaviors.put(0, Behavior.INTERNAL_ERROR);
    preferFirstNode();
    assertEachChunkIsReadOnce(List.of(List.of(0, 1)));
    behaviors.put(1, Behavior.INTERNAL_ERROR);
    assertThatThrownBy(() -> scanSegments(List.of(List.of(0, 1))))
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).isEqualTo(SqlState.INTERNAL_ERROR));
  }

  @Test
  void failsWhenNoReplicaIsReadable() {
    behaviors.put(0, Behavior.MISSING_FILES);
    behaviors.put(1, Behavior.LOSES_HELD_RESULT);
    servers.get(2).close();
    assertThatThrownBy(() -> scanSegments(List.of(List.of(3, 4, 5), List.of(0, 1, 2))))
        .hasMessageContaining("no replica of file 1-1");
  }
}
