package dev.skipline.worker.read;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.WorkloadGroup;
import dev.skipline.engine.plan.ChunkClaims;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.scan.ScanExecutor;
import dev.skipline.engine.scan.SegmentException;
import dev.skipline.engine.scan.SettledGroupsCache;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeTask;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.read.ReadProtocol.Body;
import dev.skipline.worker.read.ReadProtocol.Reply;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A storage node's side of {@link ReadProtocol} and {@link ExchangeProtocol}. */
public final class ReadService implements AutoCloseable {
  /** An unordered row scan stops at the first chunk boundary after this many bytes. */
  private static final long ROW_PAGE_BYTES = 8 << 20;

  private final LocalReader files;
  private final Consumer<SegmentScan> scanListener;
  private final LoadMeter loadMeter;
  private final ScanWarmUp warmUp;
  private final ScanExecutor executor = new ScanExecutor(CpuScheduler.getShared());

  private final RetainedResults heldResults;
  private final ExchangeTasks exchangeTasks;
  private final ArrayCache arrayCache;
  private final SettledGroupsCache settledGroups;
  private final ArrayRelay arrayRelay;
  private final StealService stealService;

  /** Creates a service that keeps no samples for a warm-up. */
  public ReadService(
      RpcServer server,
      RpcClient client,
      FileStore store,
      Scrubber scrubber,
      SpillSpace spillSpace,
      Duration heldResultTimeout,
      Consumer<SegmentScan> scanListener) {
    this(
        server,
        client,
        store,
        scrubber,
        spillSpace,
        heldResultTimeout,
        new ScanWarmUp(store.getTemporaryDirectory(), Duration.ZERO),
        scanListener);
  }

  public ReadService(
      RpcServer server,
      RpcClient client,
      FileStore store,
      Scrubber scrubber,
      SpillSpace spillSpace,
      Duration heldResultTimeout,
      ScanWarmUp warmUp,
      Consumer<SegmentScan> scanListener) {
    this.warmUp = warmUp;

    heldResults = new RetainedResults(heldResultTimeout, spillSpace);
    exchangeTasks = new ExchangeTasks(client, heldResults, spillSpace);
    arrayCache = new ArrayCache(server.getNodePool());
    settledGroups = new SettledGroupsCache(server.getNodePool());
    arrayRelay = new ArrayRelay(server, client, arrayCache);
    stealService = new StealService(server);
    this.scanListener = scanListener;
    loadMeter = new LoadMeter(server, executor, warmUp);
    server.register(
        ReadProtocol.GET_LOAD, _ -> CompletableFuture.completedFuture(loadMeter.getLoad()));
    ErasureService.registerHandlers(server, store, heldResults, warmUp);
    files = new LocalReader(store, scrubber);
    SharedCacheService.registerHandlers(server, Runtime.getRuntime().maxMemory() / 12);
    server.registerTask(ReadProtocol.SCAN, this::startSampledScan);
    server.registerTask(
        ReadProtocol.READ_MANIFESTS,
        (request, task) -> runTask(task, () -> files.readManifests(request)));
    server.registerTask(
        ReadProtocol.READ_DELETION_VECTORS,
        (request, task) -> runTask(task, () -> files.readDeletionVectors(request)));
    server.registerTask(
        ExchangeProtocol.RUN_FRAGMENT,
        (request, task) -> runTask(task, () -> runFragment(request, task)));
    server.registerTask(
        ExchangeProtocol.COMBINE,
        (request, task) -> runTask(task, () -> exchangeTasks.combinePartials(request, task)));
    server.registerPull(ExchangeProtocol.PULL_PAGE, heldResults::pullPage);
    server.registerPull(
        ReadProtocol.FETCH_RESULT, resultId -> heldResults.takeResult(resultId, this::createReply));
    server.register(
        ReadProtocol.RENEW_RESULT,
        resultId ->
            CompletableFuture.completedFuture(
                new ReadProtocol.Renewal(heldResults.renewResult(resultId))));
    server.register(
        ReadProtocol.DISCARD_RESULT,
        resultId -> {
          heldResults.discardResult(resultId);
          return CompletableFuture.completedFuture(Empty.INSTANCE);
        });
  }

  private Reply createReply(Body body) {
    return new Reply(loadMeter.getLoad(), ReadProtocol.Usage.NONE, body);
  }

  private Reply createReply(NodeTask task, Body body) {
    CpuScheduler.chargeCurrentSlice();

    return new Reply(loadMeter.getLoad(), ReadProtocol.Usage.of(task.getAccount()), body);
  }

  private CompletableFuture<Reply> startSampledScan(
      ReadProtocol.ScanRequest request, NodeTask task) {
    boolean isSampled = warmUp.recordScan(request, task.getMemory().getReservedBytes());
    if (task.getAccount().getGroup().equals(WorkloadGroup.BACKGROUND)) {
      return startScan(request, task);
    }
    request.resultGroups().forEach(group -> group.forEach(scanListener));
    CompletableFuture<Reply> reply = startScan(request, task);
    if (isSampled) {
      var _ = reply.thenAccept(result -> warmUp.addSample(request, result.usage().cpuNanos()));
    }
    return reply;
  }

  private CompletableFuture<Reply> startScan(ReadProtocol.ScanRequest request, NodeTask task) {
    if (request.arrays().isEmpty()) {
      return submitScan(request, task);
    }
    if (!arrayRelay.needsWait(request.arrays())) {
      return startScan(
          request, arrayCache.acquireArrays(request.arrays(), Map.of(), task.getMemory()), task);
    }
    return RpcServer.runBlocking(() -> {
      CompletableFuture<Reply> reply =
          startScan(
              request,
              arrayRelay.acquireArrays(request.arrays(), task.getCancellation(), task.getMemory()),
              task);
      try {
        return task.getCancellation().awaitResult(reply);
      } finally {
        reply.cancel(false);
      }
    });
  }

  private CompletableFuture<Reply> startScan(
      ReadProtocol.ScanRequest request, ArrayCache.Lease lease, NodeTask task) {
    CompletableFuture<Reply> reply;
    try {
      reply =
          lease.getMissingDigests().isEmpty()
              ? submitScan(request.resolveArrays(lease.getArrays()), task)
              : CompletableFuture.completedFuture(
                  createReply(new ReadProtocol.MissingArrays(lease.getMissingDigests())));
    } catch (RuntimeException | Error failure) {
      lease.close();
      throw failure;
    }
    var _ = reply.whenComplete((_, _) -> lease.close());
    return reply;
  }

  private CompletableFuture<Reply> submitScan(ReadProtocol.ScanRequest request, NodeTask task) {
    return stealService.runScan(request, claims -> submitScan(request, claims, task));
  }

  private CompletableFuture<Reply> submitScan(
      ReadProtocol.ScanRequest request, ChunkClaims claims, NodeTask task) {
    // A page of rows may end long before its chunks do.
    if (request.fragment() != null || !request.output().isPaged()) {
      task.getAccount()
          .getProgress()
          .expectSteps(request.resultGroups().stream().mapToInt(SlicedScan::countChunks).sum());
    }
    if (request.fragment() != null) {
      return runScanFragment(request, request.fragment(), claims, task);
    }
    MemoryBudget memory =
        request.allowsSpill()
            ? new MemoryBudget("scan", Long.MAX_VALUE, task.getMemory())
            : task.getMemory();
    CompletableFuture<ScanResult> scan =
        submitChunks(request, request.resultGroups(), ROW_PAGE_BYTES, memory, claims, task);
    CompletableFuture<Reply> reply =
        scan.thenApply(result ->
                createReply(
                    task,
                    heldResults.packResult(
                        result, request.output(), request.maxInlineBytes(), task)))
            .exceptionallyCompose(failure -> {
              SqlException error = SqlException.from(failure);
              if (error.getState() == SqlState.OUT_OF_MEMORY && request.allowsSpill()) {
                memory.close();
                return runScanFragment(
                    request,
                    ExchangeTasks.createSpillFragment((ScanOutput.Groups) request.output()),
                    claims,
                    task);
              }
              return CompletableFuture.completedFuture(createReply(reportFailure(error)));
            });
    var _ = reply.whenComplete((_, _) -> scan.cancel(false));
    return reply;
  }

  private CompletableFuture<ScanResult> submitChunks(
      ReadProtocol.ScanRequest request,
      List<List<SegmentScan>> resultGroups,
      long maxResultBytes,
      MemoryBudget memory,
      ChunkClaims claims,
      NodeTask task) {
    return executor.submitScan(
        resultGroups,
        request.output(),
        new ScanOptions(
            request.pruningEnabled(),
            maxResultBytes,
            memory,
            task.getAccount(),
            request.compactsText(),
            request.featureLevel(),
            claims),
        files::getSegment);
  }

  private CompletableFuture<Reply> runScanFragment(
      ReadProtocol.ScanRequest request,
      ExchangeProtocol.ScanFragment fragment,
      ChunkClaims claims,
      NodeTask task) {
    List<SegmentScan> scans = request.resultGroups().stream().flatMap(List::stream).toList();
    SlicedScan.Scanner scanner =
        (slice, maxResultBytes, memory) ->
            submitChunks(request, List.of(slice), maxResultBytes, memory, claims, task);
    return runTask(
        task,
        () -> {
          try {
            return exchangeTasks.runScanFragment(scans, request.output(), fragment, scanner, task);
          } catch (SqlException failure) {
            return reportFailure(failure);
          }
        });
  }

  private Body runFragment(ExchangeProtocol.FragmentTask request, NodeTask task) {
    try {
      return exchangeTasks.runFragment(
          request,
          task,
          (keyed, memory) ->
              executor.openKeyedScan(
                  keyed, settledGroups, memory, task.getAccount(), files::getSegment));
    } catch (SqlException failure) {
      return reportFailure(failure);
    }
  }

  /** Throws {@code failure} unless a segment is at fault. */
  private Body reportFailure(SqlException failure) {
    if (failure instanceof SegmentException segmentError) {
      return files.reportUnreadable(segmentError.getSegmentId(), failure);
    }
    throw failure;
  }

  /** Runs {@code work} on a thread of its own, with the cancellation and memory of {@code task}. */
  private CompletableFuture<Reply> runTask(NodeTask task, Supplier<Body> work) {
    return RpcServer.runBlocking(() -> createReply(task, task.callScheduled(work)));
  }

  @Override
  public void close() {
    executor.close();
    arrayCache.close();
    settledGroups.close();
    files.close();
  }
}
