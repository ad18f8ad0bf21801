package dev.skipline.cluster.read;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.cluster.read.ReadProtocol.Body;
import dev.skipline.cluster.read.ReadProtocol.Reply;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.cluster.store.FileService;
import dev.skipline.cluster.store.FileStore;
import dev.skipline.cluster.store.Scrubber;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.engine.scan.ScanExecutor;
import dev.skipline.engine.scan.SegmentException;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** A storage node's side of {@link ReadProtocol}. */
public final class ReadService implements AutoCloseable {
  /** Half of Linux's default limit of memory mappings per process. */
  private static final int MAX_OPEN_SEGMENTS = 30_000;

  /** An unordered row scan stops at the first chunk boundary after this many bytes. */
  private static final long ROW_PAGE_BYTES = 8 << 20;

  private static final Set<SqlState> FILE_ERRORS =
      Set.of(SqlState.DATA_CORRUPTED, SqlState.IO_ERROR, SqlState.UNDEFINED_FILE);

  private final FileStore store;
  private final Scrubber scrubber;
  private final Consumer<SegmentScan> scanListener;
  private final LoadMeter loadMeter = new LoadMeter();
  private final ScanExecutor executor =
      new ScanExecutor(Runtime.getRuntime().availableProcessors());
  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final MemoryBudget nodeMemory = new MemoryBudget("storage node", heapBytes * 2 / 5, null);

  private final Cache<FileId, Segment> segments =
      Caffeine.newBuilder()
          .maximumSize(MAX_OPEN_SEGMENTS)
          .<FileId, Segment>removalListener((_, segment, _) -> requireNonNull(segment).close())
          .build();

  private final HeldResults heldResults;

  public ReadService(
      RpcServer server,
      RpcClient client,
      FileStore store,
      Scrubber scrubber,
      Duration heldResultTimeout,
      Consumer<SegmentScan> scanListener) {
    heldResults = new HeldResults(this::createQueryBudget, heldResultTimeout);
    this.scanListener = scanListener;
    this.store = store;
    this.scrubber = scrubber;
    // Unlike invalidate(), the map's remove() is specified to be atomic with a running open.
    store.addChangeListener(segments.asMap()::remove);
    SharedCacheService.registerHandlers(server, heapBytes / 12);
    server.register(ReadProtocol.SCAN, this::startScan);
    server.registerBlocking(
        ReadProtocol.READ_MANIFESTS, request -> createReply(readManifests(request)));
    server.register(
        ReadProtocol.MERGE, request -> startMerge(client, merge -> merge.mergePartition(request)));
    server.register(
        ReadProtocol.COMBINE,
        request -> startMerge(client, merge -> merge.combinePartials(request)));
    server.registerBlocking(ReadProtocol.FETCH_PARTITION, heldResults::getPartition);
    server.registerBlocking(
        ReadProtocol.FETCH_RESULT, resultId -> createReply(heldResults.takeResult(resultId)));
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
    return new Reply(loadMeter.getLoad(), body);
  }

  private CompletableFuture<Reply> startScan(ReadProtocol.ScanRequest request) {
    request.resultGroups().forEach(group -> group.forEach(scanListener));
    MemoryBudget memory = createQueryBudget();
    CompletableFuture<ScanResult> scan =
        executor.submitScan(
            request.resultGroups(),
            request.output(),
            new ScanOptions(request.pruningEnabled(), ROW_PAGE_BYTES, memory),
            id -> segments.get(id, this::openSegment));
    CompletableFuture<Reply> reply =
        scan.whenComplete((_, _) -> memory.close())
            .handle((result, failure) -> {
              if (failure == null) {
                return createReply(heldResults.packResult(result, request.maxInlineBytes()));
              }
              SqlException error = SqlException.from(failure);
              if (error instanceof SegmentException segmentError) {
                return createReply(reportUnreadable(segmentError.getSegmentId(), error));
              }
              throw error;
            });
    var _ = reply.whenComplete((_, _) -> scan.cancel(false));
    return reply;
  }

  private MemoryBudget createQueryBudget() {
    return new MemoryBudget("query on a storage node", heapBytes * 3 / 10, nodeMemory);
  }

  private CompletableFuture<Reply> startMerge(RpcClient client, Function<NodeMerge, Body> step) {
    QueryContext context = new QueryContext(false, false, createQueryBudget());
    CompletableFuture<Reply> reply =
        RpcServer.runBlocking(
            () -> createReply(step.apply(new NodeMerge(heldResults, client, context))));
    var _ =
        reply.whenComplete((_, _) -> {
          context.cancel(new SqlException(SqlState.QUERY_CANCELED, "merge was cancelled"));
          context.getMemory().close();
        });
    return reply;
  }

  private Segment openSegment(FileId id) {
    try {
      return Segment.open(store.getPath(store.getFile(id)));
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }

  private Body readManifests(ReadProtocol.ManifestRequest request) {
    List<ReadProtocol.ManifestBlocks> manifests = new ArrayList<>();
    for (FileId id : request.manifests()) {
      try (RandomAccessFile file =
          new RandomAccessFile(store.getPath(store.getFile(id)).toFile(), "r")) {
        byte[] header =
            FileService.readRange(
                file,
                0,
                Manifest.getHeaderLength(FileService.readRange(file, 0, Manifest.PREFIX_BYTES)));
        Manifest manifest = Manifest.readHeader(header);
        Map<Integer, byte[]> columns = new HashMap<>();
        for (int columnId : request.columnIds()) {
          Manifest.Block block = manifest.findBlock(columnId);
          if (block != null) {
            byte[] bytes = FileService.readRange(file, block.offset(), block.length());
            // Verifies the block here, where a damaged copy can be reported.
            manifest.readColumn(columnId, bytes, 0);
            columns.put(columnId, bytes);
          }
        }
        manifests.add(new ReadProtocol.ManifestBlocks(header, columns));
      } catch (IOException | SqlException failure) {
        SqlException error = SqlException.from(failure);
        if (!FILE_ERRORS.contains(error.getState())) {
          throw error;
        }
        return reportUnreadable(id, error);
      }
    }
    return new ReadProtocol.Manifests(manifests);
  }

  private Body reportUnreadable(FileId file, SqlException error) {
    // An open segment fails for good once its file's attributes change, even if the content is
    // intact.
    if (error.getState() == SqlState.DATA_CORRUPTED && !store.listDamagedFiles().contains(file)) {
      segments.invalidate(file);
    }
    scrubber.suspectFile(file);
    return new ReadProtocol.Unreadable(file, error.getMessage());
  }

  @Override
  public void close() {
    executor.close();
    segments.invalidateAll();
  }
}
