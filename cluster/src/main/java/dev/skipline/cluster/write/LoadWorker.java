package dev.skipline.cluster.write;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.cluster.store.FileClient;
import dev.skipline.cluster.store.FileStore;
import dev.skipline.cluster.store.LocalFile;
import dev.skipline.cluster.write.WriteProtocol.BuildRequest;
import dev.skipline.cluster.write.WriteProtocol.BuildResult;
import dev.skipline.cluster.write.WriteProtocol.Capacity;
import dev.skipline.cluster.write.WriteProtocol.FetchRequest;
import dev.skipline.cluster.write.WriteProtocol.FetchResult;
import dev.skipline.cluster.write.WriteProtocol.NodeFailure;
import dev.skipline.cluster.write.WriteProtocol.RunId;
import dev.skipline.cluster.write.WriteProtocol.Upload;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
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
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** A storage node's side of {@link WriteProtocol}, for loads and rewrites. */
public final class LoadWorker implements AutoCloseable {
  private static final int THREAD_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() * 2 / 5;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

  /** A rewrite's task is overtaken by load tasks that arrive up to this much later. */
  private static final Duration REWRITE_DELAY = Duration.ofSeconds(30);

  private static final int FETCH_RESULT_BYTES = 1 << 20;
  private static final int MAX_RETAINED_BUFFER_BYTES = 8 << 20;
  private static final ThreadLocal<BitOutput> FETCH_BUFFERS =
      ThreadLocal.withInitial(BitOutput::new);

  private final NodeAddress address;
  private final FileStore store;
  private final RpcClient client;
  private final FileClient files;
  private final Map<Long, WorkerSession> sessions = new ConcurrentHashMap<>();

  /** The extra thread keeps a single core busy while a build waits for its fetches. */
  private final WorkExecutor workers =
      new WorkExecutor("write-worker", THREAD_COUNT + 1, MEMORY_BYTES);

  /** Separate from {@code workers}, whose tasks wait for fetches on other nodes. */
  private final WorkExecutor fetchers = new WorkExecutor("write-fetcher", THREAD_COUNT, 0);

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
    client.getRelayRouter().serveRelays(server);
    server.registerBlocking(WriteProtocol.RENEW, session -> renewSession(session.writeId()));
    server.registerBlocking(WriteProtocol.CLOSE, session -> closeSession(session.writeId()));
    server.registerBlocking(WriteProtocol.UPLOAD, this::storeUpload);
    server.register(
        WriteProtocol.SORT,
        request ->
            workers.submitTask(
                request.source() instanceof WriteProtocol.InputRows ? Duration.ZERO : REWRITE_DELAY,
                PieceSorter.estimateMemoryBytes(request),
                bindTask(
                    request.writeId(),
                    session -> new PieceSorter(address, session, store, request).sortPiece())));
    server.register(
        WriteProtocol.BUILD,
        request ->
            workers
                .submitTask(
                    request.isNewLoad() ? Duration.ZERO : REWRITE_DELAY,
                    2 * request.weight(),
                    bindTask(request.writeId(), session -> buildSegments(session, request)))
                .thenApplyAsync(result -> replicateSegments(request, result), transfers));
    server.register(WriteProtocol.FETCH, this::startFetch);
    server.register(WriteProtocol.GATHER, new InputGatherer()::addMember);
    server.register(
        WriteProtocol.VERIFY,
        request -> fetchers.submitTask(Duration.ZERO, 0, () -> verifyRuns(request.runIds())));
    var _ = cleaner.scheduleWithFixedDelay(this::closeExpiredSessions, 5, 5, TimeUnit.SECONDS);
  }

  private Capacity renewSession(long writeId) {
    if (isStopping && !sessions.containsKey(writeId)) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the node is shutting down");
    }
    sessions
        .computeIfAbsent(writeId, _ -> new WorkerSession(store.getTemporaryDirectory(), writeId))
        .renew();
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
      session.close();
    }
    return Empty.INSTANCE;
  }

  private void closeExpiredSessions() {
    sessions.forEach((writeId, session) -> {
      if (session.isExpired()) {
        closeSession(writeId);
      }
    });
  }

  private Empty storeUpload(Upload upload) throws IOException {
    store.checkSpace(upload.bytes().remaining());
    WorkerSession session = getSession(upload.writeId());
    try (FileChannel channel =
        FileChannel.open(
            session.resolvePath("piece", upload.pieceId()),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      for (ByteBuffer bytes = upload.bytes().slice(); bytes.hasRemaining(); ) {
        channel.write(bytes, upload.offset() + bytes.position());
      }
    }
    session.addUpload(upload.pieceId(), CheckedRange.of(upload.offset(), upload.bytes()));
    return Empty.INSTANCE;
  }

  private <T> Callable<T> bindTask(long writeId, WorkerSession.Task<T> task) {
    return () -> getSession(writeId).runTask(task);
  }

  private Empty verifyRuns(List<RunId> runIds) throws IOException {
    for (RunId id : runIds) {
      getSession(id.writeId())
          .runTask(session -> {
            session.verifyRun(id.index());
            return Empty.INSTANCE;
          });
    }
    return Empty.INSTANCE;
  }

  private CompletableFuture<FetchResult> startFetch(FetchRequest request) {
    return fetchers.submitTask(Duration.ZERO, 0, () -> copySlices(request));
  }

  private FetchResult copySlices(FetchRequest request) throws IOException {
    BitOutput output = FETCH_BUFFERS.get();
    List<PackedRows> slices = new ArrayList<>();
    for (long byteCount = 0;
        slices.size() < request.runIds().size() && byteCount < FETCH_RESULT_BYTES; ) {
      RunId id = request.runIds().get(slices.size());
      slices.add(
          getSession(id.writeId())
              .runTask(
                  session -> session.getRun(id.index()).copyRows(request.selection(), output)));
      byteCount += slices.getLast().bytes().length;
    }
    if (output.getBytes().length > MAX_RETAINED_BUFFER_BYTES) {
      FETCH_BUFFERS.remove();
    }
    return new FetchResult(slices);
  }

  private BuildResult buildSegments(WorkerSession session, BuildRequest request)
      throws IOException {
    List<PackedRows> slices = fetchSlices(request);
    return new BuildResult(
        slices.stream().mapToLong(PackedRows::rowCount).sum(),
        slices.isEmpty() ? List.of() : new SegmentBuilder(session, request, slices).buildSegments(),
        List.of());
  }

  /**
   * Returns the selected rows of all runs in input order, or throws UNDEFINED_FILE, which tells the
   * coordinator that no other builder would succeed.
   */
  private List<PackedRows> fetchSlices(BuildRequest request) {
    Map<RunId, PackedRows> slicesByRun = Collections.synchronizedMap(new TreeMap<>());
    List<NodeAddress> peers = listPeers(request);
    Map<NodeAddress, CompletableFuture<Void>> fetches = new HashMap<>();
    request
        .runIdsByNode()
        .forEach((node, runIds) ->
            fetches.put(
                node,
                CompletableFuture.runAsync(
                    () -> fetchFromNode(request, node, runIds, peers, slicesByRun), transfers)));
    fetches.forEach((node, fetch) -> {
      try {
        fetch.join();
      } catch (CompletionException failure) {
        throw SqlException.of(
            SqlState.UNDEFINED_FILE,
            "cannot fetch sorted rows from %s: %s",
            node,
            SqlException.from(failure).getMessage());
      }
    });
    return slicesByRun.values().stream().filter(slice -> slice.rowCount() > 0).toList();
  }

  private void fetchFromNode(
      BuildRequest request,
      NodeAddress node,
      List<RunId> runIds,
      List<NodeAddress> peers,
      Map<RunId, PackedRows> slicesByRun) {
    for (int index = 0; index < runIds.size(); ) {
      FetchRequest fetch =
          new FetchRequest(runIds.subList(index, runIds.size()), request.selection());
      FetchResult result =
          node.equals(address)
              ? startFetch(fetch).join()
              : WriteProtocol.readRuns(client, node, peers, WriteProtocol.FETCH, fetch);
      for (PackedRows slice : result.slices()) {
        slicesByRun.put(runIds.get(index++), slice);
      }
    }
  }

  /** Returns the other nodes that {@code request} names, which can relay calls to each other. */
  private List<NodeAddress> listPeers(BuildRequest request) {
    return Stream.concat(
            request.runIdsByNode().keySet().stream(),
            request.replicas().stream().map(StorageNodeInfo::address))
        .filter(peer -> !peer.equals(address))
        .distinct()
        .toList();
  }

  /** This node is one of the replicas. It takes the temporary files once the others have copies. */
  private BuildResult replicateSegments(BuildRequest request, BuildResult result) {
    WorkerSession session = getSession(request.writeId());
    Function<LocalFile, Path> getPath = file -> session.resolvePath("segment", file.id().index());
    List<LocalFile> segments =
        result.segments().stream().map(segment -> LocalFile.of(segment.file())).toList();
    List<StorageNodeInfo> local =
        request.replicas().stream().filter(node -> node.address().equals(address)).toList();
    List<StorageNodeInfo> remote =
        request.replicas().stream().filter(node -> !local.contains(node)).toList();
    List<NodeFailure> failures =
        ReplicaWriter.storeFiles(
            segments,
            remote,
            ReplicaWriter.retryOnRoutes(
                client,
                listPeers(request),
                (node, file) -> files.uploadFile(node, file, getPath.apply(file))));
    if (failures.isEmpty()) {
      failures =
          ReplicaWriter.storeFiles(
              segments, local, (_, file) -> store.publishFile(getPath.apply(file), file));
    }
    return new BuildResult(result.fetchedRowCount(), result.segments(), failures);
  }

  /** Refuses new writes and gives open ones time to end. Call it before closing the RPC server. */
  @Override
  public void close() {
    isStopping = true;
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (!sessions.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    cleaner.shutdownNow();
    workers.close();
    fetchers.close();
    transfers.shutdownNow();
    sessions.keySet().forEach(this::closeSession);
  }
}
