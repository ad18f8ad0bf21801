package dev.skipline.broker.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.Part;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs queries against real read services while nodes, cache owners and clients fail or stall. */
class ReadFailureTest {
  /** Enough groups per part for a distributed merge. */
  private static final int LARGE_PART_ROWS = 1_000_000;

  /** Less than the 15 s after which a silent connection is closed. */
  private static final Duration MAX_STALL = Duration.ofSeconds(12);

  @TempDir Path directory;

  private static ScanStream holdPartialsOnNodes(ReadCluster cluster) {
    return holdPartialsOnNodes(cluster, ReadCluster.createContext());
  }

  private static ScanStream holdPartialsOnNodes(ReadCluster cluster, QueryContext context) {
    ScanStream scan = cluster.scanAllParts(ReadCluster.countByValue(), context);
    scan.allowRemoteMerge(ReadCluster.countByValue());
    assertThat(scan.readPartial()).isNull();
    assertThat(scan.hasRemotePartials()).isTrue();
    return scan;
  }

  private static List<Batch> mergePartials(ScanStream scan) {
    return mergePartials(scan, GroupSelection.ALL);
  }

  private static List<Batch> mergePartials(ScanStream scan, GroupSelection selection) {
    try (BatchCursor groups =
        scan.mergeRemotely(new GroupQuery(ReadCluster.countByValue(), selection), List.of())) {
      return Stream.generate(groups::readBatch).takeWhile(Objects::nonNull).toList();
    }
  }

  @Test
  void repeatsScansOfNodesLostBeforeAndDuringMerge() throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 24, LARGE_PART_ROWS, ReadProtocol.HELD_RESULT_TIMEOUT);
        ScanStream scan = holdPartialsOnNodes(cluster)) {

      List<Integer> busiestNodeIds = cluster.listNodeIdsByScanCount();
      int initialScanCount = cluster.getScanCount();
      cluster.disconnectNode(busiestNodeIds.get(0));
      Thread secondFailure =
          Thread.ofPlatform().start(() -> cluster.disconnectNode(busiestNodeIds.get(1)));
      cluster.assertCountsByValue(mergePartials(scan));
      secondFailure.join();
      assertThat(cluster.getScanCount()).isGreaterThan(initialScanCount);
    }
  }

  @Test
  void repeatsScansOfPausedNodes() throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 24, LARGE_PART_ROWS, ReadProtocol.HELD_RESULT_TIMEOUT);
        ScanStream scan = holdPartialsOnNodes(cluster)) {
      int initialScanCount = cluster.getScanCount();
      cluster.listNodeIdsByScanCount().subList(0, 2).forEach(cluster::pauseNode);
      cluster.assertCountsByValue(mergePartials(scan));
      assertThat(cluster.getScanCount()).isGreaterThan(initialScanCount);
    }
  }

  /** The broker cannot detect this loss if only the link between two storage nodes has failed. */
  @Test
  void mergingNodeReportsSilentSourceAsLost() throws Exception {
    try (ReadCluster cluster = new ReadCluster(directory, 1, 1, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      cluster.pauseNode(0);
      var source =
          new ExchangeProtocol.Source(
              requireNonNull(cluster.router.findNode(0)).getAddress(),
              UUID.randomUUID(),
              PageRange.ofBuckets(0, 1));
      long startNanos = System.nanoTime();
      ReadProtocol.Reply reply = startCombine(cluster, 1, source, MAX_STALL).get();
      assertThat(reply.body()).isEqualTo(new ReadProtocol.SourceLost(source.resultId(), false));
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(ReadProtocol.MAX_SOURCE_SILENCE);
    }
  }

  @Test
  void mergingNodeWaitsForSlowHandshake() throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 24, LARGE_PART_ROWS, ReadProtocol.HELD_RESULT_TIMEOUT);
        ScanStream scan = holdPartialsOnNodes(cluster)) {
      RemoteResult source = ((DistributedScan) scan).getRemoteResults().listResults().getFirst();
      int mergingNodeId = (source.node().getId() + 1) % ReadCluster.SERVER_COUNT;
      cluster.pauseNode(source.node().getId());
      var reply =
          startCombine(
              cluster,
              mergingNodeId,
              source.toSource(PageRange.ofBuckets(0, 1)),
              Duration.ofMinutes(1));
      Thread.sleep(ReadProtocol.MAX_SOURCE_SILENCE.plusSeconds(1));
      cluster.resumeNode(source.node().getId());
      assertThat(reply.get().body()).isInstanceOf(ReadProtocol.RetainedResult.class);
    }
  }

  private static CompletableFuture<ReadProtocol.Reply> startCombine(
      ReadCluster cluster, int nodeId, ExchangeProtocol.Source source, Duration timeout) {
    return cluster.client.callTask(
        requireNonNull(cluster.router.findNode(nodeId)).getAddress(),
        TaskRequest.encode(
            ExchangeProtocol.COMBINE,
            new ExchangeProtocol.CombineTask(ReadCluster.countByValue(), List.of(source))),
        new TaskContext(
            1, WorkloadGroup.DEFAULT, TaskContext.NO_DEADLINE, SemanticsVersion.CURRENT),
        timeout);
  }

  /** The only candidate for the merge is its source, so no node reports the loss. */
  @Test
  void combinerStopsWaitingForPausedNode() throws Exception {
    try (ReadCluster cluster = new ReadCluster(directory, 1, 1, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      cluster.pauseNode(0);
      RemoteResult result =
          new RemoteResult(
              requireNonNull(cluster.router.findNode(0)),
              new ReadProtocol.RetainedResult(
                  UUID.randomUUID(), new long[] {1}, false, ScanStatistics.ZERO),
              List.of(new ScanTask(1, cluster.parts.getFirst(), 0, new int[1], Filter.ALL, 1, 0)));
      var combiner =
          new CombineTree(
              cluster.router,
              ReadCluster.countByValue(),
              List.of(result),
              ReadCluster.createContext());
      assertThat(CompletableFuture.supplyAsync(() -> combiner.combinePartials() == null))
          .succeedsWithin(MAX_STALL)
          .isEqualTo(true);
    }
  }

  @Test
  void mergesAfterEveryNodeHasLostItsPartials() throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 24, LARGE_PART_ROWS, ReadProtocol.HELD_RESULT_TIMEOUT);
        ScanStream scan = holdPartialsOnNodes(cluster)) {
      discardPartials(cluster, scan);
      cluster.assertCountsByValue(mergePartials(scan));
    }
  }

  private static void discardPartials(ReadCluster cluster, ScanStream scan) {
    for (RemoteResult result : ((DistributedScan) scan).getRemoteResults().listResults()) {
      cluster.client.callBlocking(
          result.node().getAddress(),
          ReadProtocol.DISCARD_RESULT,
          result.held().resultId(),
          Duration.ofSeconds(30));
    }
  }

  @Test
  void keepsPartialsOnNodesAfterManyLossesIfTheyExceedBrokerMemory() throws Exception {

    try (ReadCluster cluster =
            new ReadCluster(directory, 24, LARGE_PART_ROWS, ReadProtocol.HELD_RESULT_TIMEOUT);
        ScanStream scan = holdPartialsOnNodes(cluster, createSmallContext())) {
      discardPartials(cluster, scan);
      assertFirstGroupsMerge(scan);
    }
  }

  @Test
  void repeatsPartitionsOfNodeThatReachesNoSource() throws Exception {
    QueryContext context = createSmallContext();
    try (ReadCluster cluster = createLargeCluster(Set.of(0));
        ScanStream scan = holdPartialsOnNodes(cluster, context)) {
      long rowsRead = context.getStatistics().getCount(QueryStatistics.Counter.ROWS_READ);
      // The merge has more tasks than there are nodes, and each healthy node gets one, unless the
      // scan made it seem slow. Listing the nodes probes a slow one, which lets it recover.
      while (cluster.router.listHealthyNodeIds().size() < ReadCluster.SERVER_COUNT
          || cluster.router.findNode(0).isSlow()) {
        Thread.sleep(10);
      }
      assertFirstGroupsMerge(scan);
      assertThat(context.getStatistics().getCount(QueryStatistics.Counter.MERGE_PARTITIONS))
          .isGreaterThan(ReadCluster.SERVER_COUNT);
      assertThat(context.getStatistics().getCount(QueryStatistics.Counter.ROWS_READ))
          .isEqualTo(rowsRead);
      assertThat(context.getStatistics().getCount(QueryStatistics.Counter.RETRIES)).isPositive();
    }
  }

  @Test
  void replacesSourcesThatOnlyBrokerReaches() throws Exception {
    try (ReadCluster cluster = createLargeCluster(Set.of(0, 3));
        ScanStream scan = holdPartialsOnNodes(cluster, createSmallContext())) {
      cluster.listNodeIdsByScanCount().subList(0, 2).forEach(cluster::refuseConnections);
      assertFirstGroupsMerge(scan);
    }
  }

  @Test
  void brokerMergesOneTaskAtATimeIfNoNodeReachesAnother() throws Exception {
    QueryContext context = new QueryContext(true, true, new MemoryBudget("query", 96 << 20, null));
    try (ReadCluster cluster = createLargeCluster(Set.of(0, 1, 2, 3, 4, 5));
        ScanStream scan = holdPartialsOnNodes(cluster, context)) {
      List<Batch> groups = mergePartials(scan);
      assertThat(ReadCluster.streamColumn(groups, 0).sorted().toArray())
          .isEqualTo(LongStream.range(0, LARGE_PART_ROWS).toArray());
      assertThat(ReadCluster.streamColumn(groups, 1).distinct()).containsExactly(24L);
    }
  }

  private ReadCluster createLargeCluster(Set<Integer> isolatedNodeIds) throws IOException {
    return new ReadCluster(
        directory,
        ReadCluster.SERVER_COUNT,
        isolatedNodeIds,
        List.of(ReadCluster.VALUE),
        24,
        1,
        _ -> ReadCluster.generateCycle(LARGE_PART_ROWS, LARGE_PART_ROWS),
        ReadProtocol.HELD_RESULT_TIMEOUT);
  }

  /** Has too little memory for a merge through the broker. */
  private static QueryContext createSmallContext() {
    return new QueryContext(true, true, new MemoryBudget("query", 16 << 20, null));
  }

  private static void assertFirstGroupsMerge(ScanStream scan) {
    List<Batch> groups =
        mergePartials(
            scan, new GroupSelection(List.of(), List.of(new SortKey(0, false, false)), 3));
    assertThat(ReadCluster.streamColumn(groups, 0).sorted()).startsWith(0L, 1L, 2L);
    assertThat(ReadCluster.streamColumn(groups, 1)).containsOnly(24L);
  }

  @Test
  void keepsRetainedPartialsWhileQueryRuns() throws Exception {
    Duration timeout = Duration.ofSeconds(3);
    try (ReadCluster cluster = new ReadCluster(directory, 24, LARGE_PART_ROWS, timeout);
        ScanStream scan = holdPartialsOnNodes(cluster)) {
      Thread.sleep(timeout.plusSeconds(1));
      cluster.assertCountsByValue(mergePartials(scan));
    }
  }

  @Test
  void exportsEachRowOnceToSlowClient() throws Exception {
    int rowsPerPart = 1_200_000;
    Duration timeout = Duration.ofMillis(500);
    QueryContext context = ReadCluster.createContext();
    try (ReadCluster cluster = new ReadCluster(directory, 12, rowsPerPart, timeout);
        ScanStream scan =
            cluster.scanAllParts(
                new ScanOutput.Rows(
                    List.of(ReadCluster.VALUE.toReference()), List.of(), ScanOutput.NO_LIMIT),
                context)) {
      int[] counts = new int[rowsPerPart];
      int batchCount = 0;
      for (var partial = scan.readPartial(); partial != null; partial = scan.readPartial()) {
        ReadCluster.streamColumn(List.of(partial.batch()), 0)
            .forEach(value -> counts[(int) value]++);
        if (batchCount++ == 0) {
          Thread.sleep(timeout.multipliedBy(4));
          cluster.disconnectNode(cluster.listNodeIdsByScanCount().getFirst());
        }
      }
      assertThat(Arrays.stream(counts).distinct().toArray()).containsExactly(12);
      assertThat(context.getStatistics().getCount(QueryStatistics.Counter.RETRIES)).isPositive();
    }
  }

  @Test
  void reopensSegmentsWhoseModificationTimeChanged() throws IOException {
    try (ReadCluster cluster =
        new ReadCluster(directory, 6, 1000, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      for (int round = 0; round < 10; round++) {
        cluster.assertCountsByValue(
            cluster.runQuery(
                cluster.storage, new ResultCache(1 << 24), 1000, ReadCluster.createContext()));
        for (FileStore store : cluster.stores) {
          for (LocalFile file : store.listFiles()) {
            Files.setLastModifiedTime(
                store.getPath(file), FileTime.from(Instant.ofEpochSecond(round)));
          }
        }
      }
    }
  }

  @Test
  void answersWaitersWhenCacheOwnerIsCancelled() throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 12, 1000, ReadProtocol.HELD_RESULT_TIMEOUT);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      ResultCache cache = new ResultCache(1 << 24);
      QueryContext ownerContext = ReadCluster.createContext();
      StallingStorage stalling = new StallingStorage(cluster.storage, new CountDownLatch(1));
      Future<List<Batch>> owner =
          threads.submit(() -> cluster.runQuery(stalling, cache, 1000, ownerContext));
      stalling.stalled().await();
      // The first waits for the owner's final result, and the others for its partial results.
      List<Future<List<Batch>>> waiters =
          LongStream.of(1000, 1001, 1002)
              .mapToObj(limit ->
                  threads.submit(() ->
                      cluster.runQuery(cluster.storage, cache, limit, ReadCluster.createContext())))
              .toList();
      Thread.sleep(500);
      boolean allWaited = waiters.stream().noneMatch(Future::isDone);
      ownerContext.cancel(new SqlException(SqlState.QUERY_CANCELED, "owner cancelled"));
      assertThat(allWaited).isTrue();
      assertThatThrownBy(owner::get).hasMessageContaining("owner cancelled");
      for (Future<List<Batch>> waiter : waiters) {
        cluster.assertCountsByValue(waiter.get());
      }
      cluster.assertCountsByValue(
          cluster.runQuery(cluster.storage, cache, 1003, ReadCluster.createContext()));
    }
  }

  /** Its scans return one partial and then block until their query is cancelled. */
  private record StallingStorage(PartStorage delegate, CountDownLatch stalled)
      implements PartStorage {
    @Override
    public List<PartSynopses> loadSynopses(
        List<Part> parts, Set<Integer> columnIds, QueryContext context) {
      return delegate.loadSynopses(parts, columnIds, context);
    }

    @Override
    public ScanStream startScan(List<ScanTask> tasks, ScanOutput output, QueryContext context) {
      ScanStream scan = delegate.startScan(tasks, output, context);
      return new ScanStream() {
        private int readCount;

        @Override
        public Partial readPartial() {
          if (readCount++ == 0) {
            return scan.readPartial();
          }
          stalled.countDown();
          return context.awaitResult(new CompletableFuture<>());
        }

        @Override
        public void close() {
          scan.close();
        }
      };
    }
  }
}
