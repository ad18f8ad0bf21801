package dev.skipline.broker.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.broker.stage.GroupExchange;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.PausableProxy;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import dev.skipline.worker.read.StealProtocol;
import dev.skipline.worker.read.StealProtocol.ChunkRange;
import dev.skipline.worker.read.StealProtocol.StealReply;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Steals from RPC servers that return one row per chunk. Node 0 is slow, releases every unstarted
 * range that it is offered, and then misbehaves.
 */
@Timeout(300)
class StealRaceTest {
  private static final int NODE_COUNT = 4;
  private static final int SEGMENT_COUNT = 12;
  private static final int CHUNKS_PER_SEGMENT = 4;

  /** Each chunk is in one task of each result group. */
  private static final int GROUP_COUNT = 2;

  private enum Fault {
    NONE,
    LATE_ANSWER,
    LOST_ANSWER,
    HELD_RESULT,
    EXPIRED_RESULT,
    FAILED_SCAN,
    PAUSE
  }

  private record Chunk(FileId segment, int index) {}

  /** Guards its own collections. */
  private record RunningScan(Set<Chunk> claimedChunks, List<ChunkRange> releasedRanges) {
    synchronized boolean tryClaimChunk(Chunk chunk) {
      if (releasedRanges.stream()
          .anyMatch(
              range -> range.segment().equals(chunk.segment) && range.containsChunk(chunk.index))) {
        return false;
      }
      claimedChunks.add(chunk);
      return true;
    }

    synchronized StealReply releaseChunks(List<StealProtocol.Offer> offers) {
      List<ChunkRange> ranges =
          offers.stream()
              .map(StealProtocol.Offer::range)
              .filter(range ->
                  IntStream.range(range.start(), range.end())
                      .noneMatch(
                          index -> claimedChunks.contains(new Chunk(range.segment(), index))))
              .toList();
      releasedRanges.addAll(ranges);
      return new StealReply(ranges, claimedChunks.size());
    }

    synchronized List<ChunkRange> listReleasedRanges() {
      return List.copyOf(releasedRanges);
    }
  }

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcClient client = new RpcClient(secret);
  private final List<StorageNodeInfo> nodes = new ArrayList<>();
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<PausableProxy> proxies = new ArrayList<>();
  private final Map<Long, RunningScan> scansById = new ConcurrentHashMap<>();
  private final Map<UUID, ReadProtocol.Body> heldResults = new ConcurrentHashMap<>();
  private final Multiset<Long> scannedChunkIds = ConcurrentHashMultiset.create();
  private volatile Fault fault = Fault.NONE;
  private int featureLevel = StealProtocol.FEATURE_LEVEL;

  @BeforeEach
  void startNodes() throws IOException {
    for (int nodeId = 0; nodeId < NODE_COUNT; nodeId++) {
      boolean isSlow = nodeId == 0;
      RpcServer server = new RpcServer(secret);
      server.registerBlocking(ReadProtocol.SCAN, request -> scanChunks(request, isSlow));
      server.registerBlocking(
          StealProtocol.STEAL_CHUNKS,
          request -> isSlow ? answerOffers(request) : new StealReply(List.of(), 0));
      server.registerBlocking(
          ReadProtocol.FETCH_RESULT,
          resultId ->
              createReply(
                  heldResults.getOrDefault(resultId, new ReadProtocol.Expired()), List.of()));
      server.registerBlocking(ReadProtocol.GET_LOAD, _ -> ReadProtocol.NodeLoad.UNKNOWN);
      server.registerBlocking(ReadProtocol.DISCARD_RESULT, _ -> Empty.INSTANCE);
      servers.add(server);
      proxies.add(new PausableProxy(server.listen("localhost", 0)));
      NodeAddress address = proxies.getLast().getAddress();
      nodes.add(new StorageNodeInfo(nodeId, address, "zone", NodeHealth.UP, false));
    }
  }

  @AfterEach
  void stopNodes() {
    client.close();
    proxies.forEach(PausableProxy::close);
    servers.forEach(RpcServer::close);
  }

  private static Reply createReply(ReadProtocol.Body body, List<ChunkRange> releasedRanges) {
    return new Reply(ReadProtocol.NodeLoad.UNKNOWN, ReadProtocol.Usage.NONE, body, releasedRanges);
  }

  private Reply scanChunks(ReadProtocol.ScanRequest request, boolean isSlow)
      throws InterruptedException {
    RunningScan running = new RunningScan(new HashSet<>(), new ArrayList<>());
    scansById.put(request.scanId(), running);
    List<List<Batch>> partials = new ArrayList<>();
    int chunkCount = 0;
    for (List<SegmentScan> scans : request.resultGroups()) {
      LongStream.Builder chunkIds = LongStream.builder();
      for (SegmentScan scan : scans) {
        for (int chunk : scan.chunks()) {
          chunkCount++;
          if (running.tryClaimChunk(new Chunk(scan.segment(), chunk))) {
            long chunkId = (long) CHUNKS_PER_SEGMENT * scan.segment().index() + chunk;
            chunkIds.add(chunkId);
            scannedChunkIds.add(chunkId);
            Thread.sleep(isSlow ? 15 : 0);
          }
        }
      }
      long[] values = chunkIds.build().toArray();
      partials.add(List.of(new Batch(values.length, List.of(LongVector.of(values)))));
    }
    ReadProtocol.Body body =
        new ReadProtocol.Scanned(new ScanResult(partials, chunkCount, ScanStatistics.ZERO));
    List<ChunkRange> ranges = running.listReleasedRanges();
    if (!ranges.isEmpty() && fault == Fault.FAILED_SCAN) {
      throw new SqlException(SqlState.IO_ERROR, "the read failed");
    }
    if (!ranges.isEmpty() && (fault == Fault.HELD_RESULT || fault == Fault.EXPIRED_RESULT)) {
      UUID resultId = UUID.randomUUID();
      heldResults.put(resultId, fault == Fault.HELD_RESULT ? body : new ReadProtocol.Expired());
      body =
          new ReadProtocol.RetainedResult(
              resultId, new long[partials.size()], false, ScanStatistics.ZERO);
    }
    return createReply(body, ranges);
  }

  private StealReply answerOffers(StealProtocol.StealRequest request) throws InterruptedException {
    RunningScan running = scansById.get(request.scanId());
    StealReply reply =
        running == null ? new StealReply(List.of(), 0) : running.releaseChunks(request.offers());
    switch (fault) {
      case LATE_ANSWER -> Thread.sleep(200);
      case LOST_ANSWER -> throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "connection closed");
      case PAUSE -> pauseSlowNode();
      case NONE, HELD_RESULT, EXPIRED_RESULT, FAILED_SCAN -> {}
    }
    return reply;
  }

  /** Withholds the answer until the request is hedged. The hedges are still running then. */
  private void pauseSlowNode() {
    proxies.forEach(PausableProxy::pauseTraffic);
    Thread.startVirtualThread(() -> {
      for (PausableProxy proxy : proxies) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofMillis(proxy.equals(proxies.getFirst()) ? 400 : 20));
        proxy.resumeTraffic();
      }
    });
  }

  /** Asserts that each result group has every chunk once. */
  private QueryContext scanAllChunks(Random random) {
    // A router that knows the slow node would avoid it.
    Router router = new Router(client);
    router.updateNodes(nodes);
    router.setFeatureLevel(featureLevel);
    List<Integer> nodeIds = new ArrayList<>(IntStream.range(0, NODE_COUNT).boxed().toList());
    List<StoredFile> segments = new ArrayList<>();
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      Collections.shuffle(nodeIds, random);
      // The slow node is the first choice for a third of the segments.
      segments.add(
          new StoredFile(
              new FileId(1, index),
              1,
              0,
              index % 3 == 0 ? List.of(0, 1, 2, 3) : List.copyOf(nodeIds.subList(0, 3))));
    }
    Part part = new Part(0, 0, 0, 0, 1, 1, List.of(1L), segments.getFirst(), segments);
    int[] chunks = IntStream.range(0, CHUNKS_PER_SEGMENT).toArray();
    List<ScanTask> tasks = new ArrayList<>();
    List<List<Long>> chunkIdsByGroup = new ArrayList<>();
    for (int group = 0; group < GROUP_COUNT; group++) {
      chunkIdsByGroup.add(new ArrayList<>());
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        tasks.add(new ScanTask(1, part, index, chunks, Filter.ALL, 1L << 32, group));
      }
    }
    QueryContext context = ReadCluster.createContext();
    try (ScanStream stream =
        new DistributedScan(
            router, new GroupExchange(router), tasks, ReadCluster.countByValue(), null, context)) {
      for (var partial = stream.readPartial(); partial != null; partial = stream.readPartial()) {
        ReadCluster.streamColumn(List.of(partial.batch()), 0)
            .forEach(chunkIdsByGroup.get(partial.resultGroup())::add);
      }
    }
    for (List<Long> chunkIds : chunkIdsByGroup) {
      assertThat(chunkIds)
          .as("the chunks with fault %s", fault)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, SEGMENT_COUNT * CHUNKS_PER_SEGMENT).boxed().toList());
    }
    return context;
  }

  @Test
  void eachChunkCountsOnceWhateverFollowsARelease() {
    Random random = new Random(3);
    for (Fault injected : Fault.values()) {
      fault = injected;
      for (int releaseCount = 0; releaseCount < 3; ) {
        scansById.clear();
        scanAllChunks(random);
        if (scansById.values().stream().anyMatch(scan -> !scan.listReleasedRanges().isEmpty())) {
          releaseCount++;
        }
      }
    }
  }

  @Test
  void stolenChunksAreScannedOnceInFewRequests() {
    Random random = new Random(4);
    QueryContext context;
    do {
      scannedChunkIds.clear();
      context = scanAllChunks(random);
    } while (context.getStatistics().getCount(Counter.STEALS) == 0
        || context.getStatistics().getCount(Counter.HEDGES) > 0);
    assertThat(scannedChunkIds).hasSize(GROUP_COUNT * SEGMENT_COUNT * CHUNKS_PER_SEGMENT);
    assertThat(context.getStatistics().getCount(Counter.STEALS))
        .isLessThanOrEqualTo(RoutingPolicy.MIN_STEAL_REQUESTS);
  }

  @Test
  void stealsNothingUntilAllNodesAreUpgraded() {
    featureLevel--;
    scanAllChunks(new Random(5));
    assertThat(scansById).containsOnlyKeys(0L);
  }
}
