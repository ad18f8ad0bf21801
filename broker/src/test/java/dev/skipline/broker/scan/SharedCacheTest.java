package dev.skipline.broker.scan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.broker.cache.PlanCosts;
import dev.skipline.broker.cache.PlanResults;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.read.SharedCache;
import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.Part;
import dev.skipline.worker.read.ReadProtocol;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one aggregate through brokers with separate caches, against real read services. */
class SharedCacheTest {
  @TempDir Path directory;

  private static QueryStatistics runOnNewBroker(ReadCluster cluster, PartStorage storage) {
    QueryContext context = ReadCluster.createContext();
    cluster.assertCountsByValue(
        cluster.runQuery(storage, new ResultCache(1 << 30), ScanOutput.NO_LIMIT, context));
    return context.getStatistics();
  }

  /** Waits for each store and lookup, so that a miss is a defect even on a busy machine. */
  private record SynchronousCacheStorage(ReadCluster cluster) implements PartStorage, SharedCache {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Override
    public List<PartSynopses> loadSynopses(
        List<Part> parts, Set<Integer> columnIds, QueryContext context) {
      return cluster.storage.loadSynopses(parts, columnIds, context);
    }

    @Override
    public ScanStream startScan(List<ScanTask> tasks, ScanOutput output, QueryContext context) {
      return cluster.storage.startScan(tasks, output, context);
    }

    @Override
    public SharedCache getSharedCache() {
      return this;
    }

    @Override
    public Map<String, byte[]> fetchValues(
        int partition, List<String> keys, Duration timeout, QueryContext context) {
      waitUntil(() -> cluster.router.findCacheNode(partition) != null);
      return cluster.storage.getSharedCache().fetchValues(partition, keys, TIMEOUT, context);
    }

    @Override
    public void storeValues(int partition, Map<String, byte[]> values) {
      waitUntil(() -> cluster.router.findCacheNode(partition) != null);
      cluster.storage.getSharedCache().storeValues(partition, values);
      List<String> keys = List.copyOf(values.keySet());
      waitUntil(() ->
          fetchValues(partition, keys, TIMEOUT, ReadCluster.createContext()).size() == keys.size());
    }

    @Override
    public Claim claimValue(String key, QueryContext context) {
      waitUntil(() -> cluster.router.findCacheNode(key.hashCode()) != null);
      return new RemoteSharedCache(cluster.router, TIMEOUT).claimValue(key, context);
    }

    @Override
    public Claim startClaim(String key, QueryContext context, Consumer<Boolean> hitListener) {
      waitUntil(() -> cluster.router.findCacheNode(key.hashCode()) != null);
      return new RemoteSharedCache(cluster.router, TIMEOUT).startClaim(key, context, hitListener);
    }

    private static void waitUntil(BooleanSupplier condition) {
      for (long startNanos = System.nanoTime(); !condition.getAsBoolean(); ) {
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
      }
    }
  }

  @Test
  void secondBrokerReadsNoRowAndSurvivesLossOfCacheNode() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 6, 1, 300_000, 100, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      PartStorage storage = new SynchronousCacheStorage(cluster);
      assertThat(runOnNewBroker(cluster, storage).getCount(QueryStatistics.Counter.ROWS_READ))
          .isEqualTo(1_800_000);
      QueryStatistics second = runOnNewBroker(cluster, storage);
      assertThat(second.getCount(QueryStatistics.Counter.ROWS_READ)).isZero();
      assertThat(second.getCount(QueryStatistics.Counter.SHARED_CACHE_HITS)).isEqualTo(6);
      long rescannedRows = 0;
      for (int nodeId = 0; nodeId < ReadCluster.SERVER_COUNT; nodeId++) {
        try (var _ = cluster.silenceNode(nodeId)) {
          rescannedRows +=
              runOnNewBroker(cluster, cluster.storage).getCount(QueryStatistics.Counter.ROWS_READ);
        }
      }
      assertThat(rescannedRows).isPositive();
    }
  }

  /** Returns the rows of a plan over all parts, as a broker with empty caches reads them. */
  private static List<Object> readPlan(
      ReadCluster cluster, QueryContext context, ResultCache cache, Supplier<BatchCursor> source) {
    Plan plan =
        new Plan.RemoteScan(
            "numbers", Expression.TRUE, ReadCluster.countByValue(), GroupSelection.ALL, List.of());
    var results =
        new PlanResults(
            _ -> cluster.getTable(),
            new SynchronousCacheStorage(cluster),
            cache,
            new PlanCosts(),
            context);
    try (BatchCursor cursor = results.readThrough(plan, false, source)) {
      return Vectors.boxValues(requireNonNull(cursor.readBatch()).getColumn(0));
    }
  }

  private static BatchCursor createResult(long value) {
    return BatchCursor.of(List.of(new Batch(1, List.of(LongVector.of(new long[] {value})))));
  }

  @Test
  void identicalPlansOfAllBrokersRunOnceEvenIfTheirOwnerIsCanceled() throws Exception {
    try (ReadCluster cluster =
            new ReadCluster(directory, 4, 1, 300_000, 100, ReadProtocol.HELD_RESULT_TIMEOUT);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      List<ResultCache> caches = Stream.generate(() -> new ResultCache(1 << 24)).limit(3).toList();
      QueryContext owner = ReadCluster.createContext();
      CompletableFuture<Boolean> ownerStart = new CompletableFuture<>();
      Future<?> canceled =
          threads.submit(() ->
              readPlan(
                  cluster,
                  owner,
                  caches.getFirst(),
                  () -> {
                    ownerStart.complete(true);
                    return owner.awaitResult(new CompletableFuture<>());
                  }));
      ownerStart.join();
      AtomicInteger runCount = new AtomicInteger();
      List<Future<List<Object>>> results = new ArrayList<>();
      for (int query = 0; query < 9; query++) {
        ResultCache cache = caches.get(query % caches.size());
        results.add(
            threads.submit(() ->
                readPlan(
                    cluster,
                    ReadCluster.createContext(),
                    cache,
                    () -> createResult(runCount.incrementAndGet()))));
      }
      Thread.sleep(ReadProtocol.CLAIM_WAIT.multipliedBy(3));
      owner.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled"));

      assertThatThrownBy(canceled::get).hasMessageContaining("canceled");
      for (Future<List<Object>> result : results) {
        assertThat(result.get()).containsExactly(1L);
      }
      assertThat(runCount).hasValue(1);

      cluster.parts.removeLast();
      cluster.parts.add(cluster.parts.getFirst());
      assertThat(
              readPlan(
                  cluster, ReadCluster.createContext(), caches.getLast(), () -> createResult(2)))
          .containsExactly(2L);
    }
  }

  @Test
  void unawaitedClaimSharesItsValueAndReportsHits() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 10, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      SharedCache cache = new SynchronousCacheStorage(cluster);
      CompletableFuture<Boolean> isFirstHit = new CompletableFuture<>();
      try (var claim = cache.startClaim("key", ReadCluster.createContext(), isFirstHit::complete)) {
        assertThat(isFirstHit.join()).isFalse();
        claim.storeValue(new byte[] {7});
      }
      SynchronousCacheStorage.waitUntil(() -> {
        try (var claim = cache.claimValue("key", ReadCluster.createContext())) {
          return claim.findValue() != null;
        }
      });
      CompletableFuture<Boolean> isSecondHit = new CompletableFuture<>();
      cache.startClaim("key", ReadCluster.createContext(), isSecondHit::complete).close();
      assertThat(isSecondHit.join()).isTrue();
    }
  }

  @Test
  void claimOfDeadBrokerExpires() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 10, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      SynchronousCacheStorage.waitUntil(() -> cluster.router.findCacheNode(0) != null);
      NodeAddress address = requireNonNull(cluster.router.findCacheNode(0)).getAddress();
      LongPredicate isClaimed =
          claimId ->
              cluster
                  .client
                  .callTask(
                      address,
                      TaskRequest.encode(
                          ReadProtocol.FETCH_CACHED,
                          new ReadProtocol.CacheKeys(List.of("key"), claimId, false)),
                      ReadCluster.createContext().createTaskContext(),
                      SynchronousCacheStorage.TIMEOUT)
                  .join()
                  .isClaimed();
      SynchronousCacheStorage.waitUntil(() -> !isClaimed.test(1) && isClaimed.test(2));
      SynchronousCacheStorage.waitUntil(() -> !isClaimed.test(2));
    }
  }

  @Test
  void cacheNodeIsUsedAgainAfterFailedProbe() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 10, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      for (int nodeId = 0; nodeId < ReadCluster.SERVER_COUNT; nodeId++) {
        RoutedNode node = requireNonNull(cluster.router.findNode(nodeId));
        cluster.pauseNode(nodeId);
        node.startProbe().join();
        cluster.resumeNode(nodeId);
        assertThat(node.isReachable()).isFalse();
      }
      SynchronousCacheStorage.waitUntil(() -> cluster.router.findCacheNode(0) != null);
    }
  }

  @Test
  void combinesRepetitivePartialsOnStorageNodes() throws Exception {
    try (ReadCluster cluster =
        new ReadCluster(directory, 1, 12, 3_000_000, 3_000_000, ReadProtocol.HELD_RESULT_TIMEOUT)) {
      // A node that got three segments would hold too large a partial for a tree exchange.
      cluster.keepFirstReplicas();
      QueryContext context = ReadCluster.createContext();
      try (ScanStream scan = cluster.scanAllParts(ReadCluster.countByValue(), context);
          PartialMerger merger =
              new PartialMerger(ReadCluster.countByValue(), context.getMemory())) {
        scan.allowRemoteMerge(ReadCluster.countByValue());
        for (var partial = scan.readPartial(); partial != null; partial = scan.readPartial()) {
          merger.addPartial(partial.batch());
        }
        assertThat(scan.hasRemotePartials()).isFalse();
        assertThat(context.getStatistics().getCount(QueryStatistics.Counter.COMBINED_PARTIALS))
            .isGreaterThan(1);
        cluster.assertCountsByValue(merger.buildFinalBatches(() -> {}));
      }
    }
  }
}
