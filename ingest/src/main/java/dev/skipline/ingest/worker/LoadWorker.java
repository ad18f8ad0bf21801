package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.maintenance.DrainProtocol;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.ingest.worker.WriteProtocol.BuildRequest;
import dev.skipline.ingest.worker.WriteProtocol.BuildResult;
import dev.skipline.ingest.worker.WriteProtocol.Capacity;
import dev.skipline.ingest.worker.WriteProtocol.FetchRequest;
import dev.skipline.ingest.worker.WriteProtocol.FetchResult;
import dev.skipline.ingest.worker.WriteProtocol.NodeFailure;
import dev.skipline.ingest.worker.WriteProtocol.RunId;
import dev.skipline.ingest.worker.WriteProtocol.Upload;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.ResponseWindow;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A storage node's side of {@link WriteProtocol}, for loads and rewrites. */
public final class LoadWorker implements AutoCloseable {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() * 2 / 5;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

  /** A rewrite's task is overtaken by load tasks that arrive up to this much later. */
  private static final Duration REWRITE_DELAY = Duration.ofSeconds(30);

  private static final int FETCH_RESULT_BYTES = 1 << 20;
  private static final int MAX_RETAINED_BUFFER_BYTES = 2 << 20;
  private static final ThreadLocal<BitOutput> FETCH_BUFFERS =
      ThreadLocal.withInitial(BitOutput::new);

  private final NodeAddress address;
  private final FileStore store;
  private final RpcClient client;
  private final FileClient files;
  private final Map<Long, WorkerSession> sessions = new ConcurrentHashMap<>();

  /** The closed sessions that still have files. */
  private final Set<WorkerSession> undeletedSessions = ConcurrentHashMap.newKeySet();

  /** The extra thread keeps a single core busy while a build waits for its fetches. */
  private final WorkExecutor workers;

  /**
   * Has its own threads and memory, and the normal CPU priority, because the {@code workers} of all
   * other nodes wait for the fetches from this one.
   */
  private final WorkExecutor fetchers =
      new WorkExecutor("write-fetcher", THREAD_COUNT, MEMORY_BYTES / 4, null, false);

  /** No build is chosen before its sample, so samples run at the normal priority too. */
  private final WorkExecutor samplers =
      new WorkExecutor("sampler", 1, SegmentSampler.MEMORY_BYTES, null, false);

  private final ResponseWindow unsentFetches = new ResponseWindow(MEMORY_BYTES / 4);

  private final ExecutorService transfers = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService cleaner =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("write-cleaner").daemon().factory());

  private volatile boolean isStopping;

  /** Registers the handlers with {@code server}, which listens at {@code address}. */
  public LoadWorker(NodeAddress address, FileStore store, RpcClient client, RpcServer server) {
    this.address = address;
    this.store = store;
    this.client = client;
    files = new FileClient(client);
    workers =
        new WorkExecutor(
            "write-worker", THREAD_COUNT + 1, MEMORY_BYTES, server.getNodePool(), true);

    client.getRelayRouter().serveRelays(server);
    server.registerBlocking(WriteProtocol.RENEW, this::renewSession);
    server.registerBlocking(WriteProtocol.CLOSE, session -> closeSession(session.writeId()));
    server.registerBlocking(
        DrainProtocol.LIST_SESSIONS,
        _ -> new DrainProtocol.SessionList(List.copyOf(sessions.keySet())));
    server.registerBlocking(WriteProtocol.UPLOAD, this::storeUpload);
    server.register(
        WriteProtocol.SORT,
        request ->
            workers.submitTask(
                request.source() instanceof WriteProtocol.InputRows
                        || request.source() instanceof WriteProtocol.QueryRows
                    ? Duration.ZERO
                    : REWRITE_DELAY,
                SplitSorter.estimateMemoryBytes(request),
                bindTask(
                    request.writeId(),
                    session ->
                        new SplitSorter(address, session, store, client, request).sortSplit())));
    server.register(WriteProtocol.BUILD, this::startBuild);
    server.registerBlocking(WriteProtocol.CHECKSUM, this::computeChecksum);
    server.register(
        SegmentSampler.SAMPLE,
        request ->
            samplers.submitTask(
                Duration.ZERO,
                SegmentSampler.MEMORY_BYTES,
                () -> SegmentSampler.sampleSegment(store, request)));

    server.registerWithEnd(WriteProtocol.FETCH, this::startFetch);
    new InputGatherer().registerHandlers(server);
    var _ =
        cleaner.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(this::closeExpiredSessions), 1, 1, TimeUnit.SECONDS);
  }

  private Capacity renewSession(WriteProtocol.Session request) throws IOException {
    long writeId = request.writeId();

    if (isStopping && !sessions.containsKey(writeId)) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the node is shutting down");
    }
    try (var _ = store.getDrive().getWriteGate().acquirePermit()) {
      sessions
          .computeIfAbsent(writeId, _ -> new WorkerSession(store.getTemporaryDirectory(), request))
          .renew(request);
    }
    if (request.isDeferrable()) {
      getSession(writeId).checkDiskSpace();
    }
    return new Capacity(THREAD_COUNT, MEMORY_BYTES, store.getUsableBytes());
  }

  private WorkerSession getSession(long writeId) {
    WorkerSession session = sessions.get(writeId);
    if (session == null) {
      throw WorkerSession.createMissingError();
    }
    return session;
  }

  private Empty closeSession(long writeId) {
    WorkerSession session = sessions.remove(writeId);
    if (session != null) {
      deleteSession(session);
    }
    return Empty.INSTANCE;
  }

  private void deleteSession(WorkerSession session) {
    store
        .getDrive()
        .getWriteGate()
        .runIfOpen(() -> {
          if (session.tryClose()) {
            undeletedSessions.remove(session);
          } else {
            undeletedSessions.add(session);
          }
        });
  }

  private void closeExpiredSessions() {
    undeletedSessions.forEach(this::deleteSession);
    sessions.forEach((writeId, session) -> {
      if (session.isExpired()) {
        closeSession(writeId);
      }
    });
  }

  private Empty storeUpload(Upload upload) throws IOException {
    store.checkSpace(upload.bytes().remaining());
    WorkerSession session = getSession(upload.writeId());
    session.addDiskBytes(upload.bytes().remaining());
    try (FileChannel channel =
        FileChannel.open(
            session.resolvePath("split", upload.splitId()),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      for (ByteBuffer bytes = upload.bytes().slice(); bytes.hasRemaining(); ) {
        channel.write(bytes, upload.offset() + bytes.position());
      }
    }
    session.addUpload(upload);
    return Empty.INSTANCE;
  }

  private <T> Callable<T> bindTask(long writeId, WorkerSession.Task<T> task) {
    return () -> {
      WorkerSession session = getSession(writeId);
      session.checkDiskSpace();
      return session.runTask(task);
    };
  }

  private CompletableFuture<FetchResult> startFetch(
      FetchRequest request, CompletionStage<?> callEnd) {
    // The buffer, the slice and its encoded message.
    return fetchers.submitTask(
        Duration.ZERO,
        3L * Run.MAX_SLICE_BYTES,
        () -> {
          FetchResult result = copySlices(request);
          long byteCount = result.slices().stream().mapToLong(slice -> slice.bytes().length).sum();
          // The slices and their encoded message stay until it has been sent.
          unsentFetches.reserveBytes(2 * byteCount, callEnd);
          return result;
        });
  }

  private FetchResult copySlices(FetchRequest request) throws IOException {
    BitOutput output = FETCH_BUFFERS.get();
    List<ShuffledRows> slices = new ArrayList<>();
    boolean isRunFinished = true;
    for (long byteCount = 0;
        isRunFinished
            && slices.size() < request.runIds().size()
            && byteCount < FETCH_RESULT_BYTES; ) {
      RunId id = request.runIds().get(slices.size());
      int skippedCount = slices.isEmpty() ? request.skippedRowCount() : 0;
      Run.Slice slice =
          getSession(id.writeId())
              .runTask(session ->
                  session.getRun(id.index()).copyRows(request.selection(), skippedCount, output));
      slices.add(slice.rows());
      isRunFinished = slice.isLast();
      byteCount += slices.getLast().bytes().length;
    }
    if (output.getBytes().length > MAX_RETAINED_BUFFER_BYTES) {
      FETCH_BUFFERS.remove();
    }
    return new FetchResult(slices, isRunFinished);
  }

  /** A canceled build stops waiting for its fetches, so a stalled source holds no thread. */
  private CompletableFuture<BuildResult> startBuild(BuildRequest request) {
    Cancellation cancellation = new Cancellation();
    CompletableFuture<BuildResult> reply =
        workers
            .submitTask(
                request.isNewLoad() ? Duration.ZERO : REWRITE_DELAY,
                SegmentBuilder.estimateMemoryBytes(request),
                bindTask(
                    request.writeId(), session -> buildSegments(session, request, cancellation)))
            .thenApplyAsync(result -> replicateSegments(request, result), transfers);
    var _ =
        reply.whenComplete((_, _) ->
            cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the build has ended")));
    return reply;
  }

  private BuildResult buildSegments(
      WorkerSession session, BuildRequest request, Cancellation cancellation) throws IOException {
    cancellation.throwIfCanceled();
    Map<RunId, List<ShuffledRows>> slicesByRun = Collections.synchronizedMap(new TreeMap<>());
    List<NodeAddress> peers = listPeers(request);
    Map<NodeAddress, CompletableFuture<Long>> fetches = new HashMap<>();
    request
        .runIdsByNode()
        .forEach((node, runIds) ->
            fetches.put(
                node,
                CompletableFuture.supplyAsync(
                    () ->
                        fetchFromNode(
                            node,
                            new FetchRequest(runIds, request.selection(), 0),
                            peers,
                            slicesByRun),
                    transfers)));
    Map<NodeAddress, Long> checksums = new HashMap<>();
    for (Map.Entry<NodeAddress, CompletableFuture<Long>> fetch : fetches.entrySet()) {
      try {
        checksums.put(fetch.getKey(), cancellation.awaitResult(fetch.getValue()));
      } catch (SqlException failure) {
        cancellation.throwIfCanceled();
        var lostSource = new WriteProtocol.LostSource(fetch.getKey(), failure.getMessage());
        return new BuildResult(0, List.of(), List.of(), Map.of(), lostSource);
      }
    }
    // The slices are in input order.
    List<ShuffledRows> slices =
        slicesByRun.values().stream()
            .flatMap(List::stream)
            .filter(slice -> slice.rowCount() > 0)
            .toList();
    return new BuildResult(
        slices.stream().mapToLong(ShuffledRows::rowCount).sum(),
        slices.isEmpty() ? List.of() : new SegmentBuilder(session, request, slices).buildSegments(),
        List.of(),
        checksums,
        null);
  }

  private WriteProtocol.SliceChecksum computeChecksum(FetchRequest request) {
    return new WriteProtocol.SliceChecksum(
        fetchFromNode(address, request, List.of(), new HashMap<>()));
  }

  /** Adds the selected rows to {@code slicesByRun}, and returns the sum of their checksums. */
  private long fetchFromNode(
      NodeAddress node,
      FetchRequest request,
      List<NodeAddress> peers,
      Map<RunId, List<ShuffledRows>> slicesByRun) {
    List<RunId> runIds = request.runIds();
    long checksum = 0;
    int skippedCount = 0;
    for (int index = 0; index < runIds.size(); ) {
      FetchRequest fetch =
          new FetchRequest(runIds.subList(index, runIds.size()), request.selection(), skippedCount);
      FetchResult result =
          node.equals(address)
              ? startFetch(fetch, CompletableFuture.completedStage(Empty.INSTANCE)).join()
              : WriteProtocol.readRuns(client, node, peers, WriteProtocol.FETCH, fetch);
      for (ShuffledRows slice : result.slices()) {
        slicesByRun.computeIfAbsent(runIds.get(index++), _ -> new ArrayList<>()).add(slice);
        checksum += slice.computeChecksum();
      }
      skippedCount = 0;
      if (!result.isLastRunFinished()) {
        skippedCount =
            requireNonNull(slicesByRun.get(runIds.get(--index))).stream()
                .mapToInt(ShuffledRows::rowCount)
                .sum();
      }
    }
    return checksum;
  }

  /** Returns the other nodes that {@code request} names, which can relay calls to each other. */
  private List<NodeAddress> listPeers(BuildRequest request) {
    return Streams.concat(
            request.brokerRelays().stream(),
            request.runIdsByNode().keySet().stream(),
            request.replicas().stream().map(StorageNodeInfo::address))
        .filter(peer -> !peer.equals(address))
        .distinct()
        .toList();
  }

  /** This node is one of the replicas. It takes the temporary files once the others have copies. */
  private BuildResult replicateSegments(BuildRequest request, BuildResult result) {
    WorkerSession session = getSession(request.writeId());
    Function<FileId, Path> getPath = id -> session.resolvePath("segment", id.index());
    List<LocalFile> segments = new ArrayList<>();
    try {
      for (WriteProtocol.BuiltSegment segment : result.segments()) {
        segments.add(LocalFile.of(segment.file(), getPath.apply(segment.file().id())));
      }
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
    // The other replicas send this node about as much as it sends them.
    session.addDiskBytes(
        request.replicas().size() * segments.stream().mapToLong(LocalFile::byteCount).sum());
    List<StorageNodeInfo> local =
        request.replicas().stream().filter(node -> store.belongsToNode(node.id())).toList();
    List<StorageNodeInfo> remote =
        request.replicas().stream().filter(node -> !local.contains(node)).toList();
    List<NodeFailure> failures =
        ReplicaWriter.storeFiles(
            segments,
            remote,
            ReplicaWriter.retryOnRoutes(
                client,
                listPeers(request),
                (node, file) -> files.uploadFile(node, file, getPath.apply(file.id()))));
    if (failures.isEmpty()) {
      failures =
          ReplicaWriter.storeFiles(
              segments, local, (_, file) -> store.publishFile(getPath.apply(file.id()), file));
    }
    return new BuildResult(
        result.fetchedRowCount(),
        result.segments(),
        failures,
        result.checksumsByNode(),
        result.lostSource());
  }

  /** Refuses new writes and gives open ones time to end. */
  public void drainWrites() {
    isStopping = true;
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (!sessions.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
  }

  /** Close the RPC server first, so that no caller receives the error of an interrupted task. */
  @Override
  public void close() {
    cleaner.shutdownNow();
    workers.close();
    fetchers.close();
    samplers.close();
    transfers.shutdownNow();
    sessions.keySet().forEach(this::closeSession);
  }
}
