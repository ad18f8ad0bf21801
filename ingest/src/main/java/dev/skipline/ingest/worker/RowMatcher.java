package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.scan.RowFinder;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.rpc.NodeTask;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.Segment;
import dev.skipline.storage.synopsis.Pruner;
import dev.skipline.storage.synopsis.Synopses;
import dev.skipline.worker.store.FileStore;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible rows that a selector chooses, on the storage nodes that hold them. The caller
 * must hold a lease on the state.
 */
public final class RowMatcher {
  /** The feature level of {@link MatchRequest#ofRows}. */
  public static final int SELECTION_LEVEL = 6;

  private static final int TASKS_PER_NODE = 2;

  /** The values that one search returns. */
  private static final long MAX_VALUE_BYTES = 8 << 20;

  /** A boxed entry of a map. */
  private static final int ENTRY_BYTES = 96;

  record PruneRequest(FileId manifest, Filter filter) {}

  /** By segment index, the chunks that may match. */
  record Candidates(Map<Integer, int[]> chunksBySegment) {}

  /**
   * The search of one segment.
   *
   * @param chunks null for all
   * @param columns those whose values to return
   * @param selectedRows unless null, the rows that count as passing the filter
   */
  public record MatchRequest(
      FileId segment,
      int @Nullable [] chunks,
      DeletedRows deletedRows,
      RowSelector selector,
      List<Column> columns,
      @Nullable DeletedRows selectedRows) {
    /** Returns the request for the values of {@code rows}. */
    public static MatchRequest ofRows(FileId segment, DeletedRows rows, List<Column> columns) {
      return new MatchRequest(
          segment,
          null,
          DeletedRows.NONE,
          RowSelector.ofFilter(Filter.allOf(List.of())),
          columns,
          rows);
    }
  }

  /**
   * The selected rows of a segment.
   *
   * @param rowCountsByLoad by load number
   * @param values the requested columns of the rows, in order; null if they are too large
   */
  public record Matches(
      DeletedRows rows, Map<Long, Long> rowCountsByLoad, @Nullable List<Batch> values) {
    /** Returns the approximate heap size. */
    public long estimateBytes() {
      return rows.bitmap().length
          + ENTRY_BYTES * (1L + rowCountsByLoad.size())
          + (values == null ? 0 : Batch.sumBytes(values));
    }
  }

  private static final RpcMethod<PruneRequest, Candidates> PRUNE =
      new RpcMethod<>("write.prune", PruneRequest.class, Candidates.class).asBulk();
  private static final RpcMethod<MatchRequest, Matches> MATCH =
      new RpcMethod<>("write.match", MatchRequest.class, Matches.class).asBulk();

  private final StatementTasks calls;
  private final CatalogState state;
  private final QueryContext context;

  public RowMatcher(WriteJob job, CatalogState state, QueryContext context) {
    calls = new StatementTasks(job, state, context);
    this.state = state;
    this.context = context;
  }

  /** Returns the searches of those segments of {@code part} that its manifest does not rule out. */
  public Map<StoredFile, MatchRequest> planSearch(
      Part part, DeletionVector vector, RowSelector selector, List<Column> columns) {
    Map<StoredFile, MatchRequest> requests = new HashMap<>();
    calls
        .callReplica(
            part.manifest(), PRUNE, new PruneRequest(part.manifest().id(), selector.filter()))
        .chunksBySegment
        .forEach((index, chunks) -> {
          StoredFile segment = part.segments().get(index);
          requests.put(
              segment,
              new MatchRequest(
                  segment.id(), chunks, vector.getRows(part, index), selector, columns, null));
        });
    return requests;
  }

  /** Returns the segments that have selected rows, and charges them to {@code memory}. */
  public Map<FileId, Matches> findMatches(
      Map<StoredFile, MatchRequest> requests, MemoryBudget memory) {
    Map<FileId, Matches> matchesBySegment = new ConcurrentHashMap<>();
    AtomicLong valueBytes = new AtomicLong();
    TaskGroup tasks = new TaskGroup(TASKS_PER_NODE * Math.max(1, state.nodes().size()));
    requests.forEach((segment, request) ->
        tasks.startTask(
            () -> {
              Matches matches = calls.callReplica(segment, MATCH, request);
              if (matches.values != null
                  && valueBytes.addAndGet(Batch.sumBytes(matches.values)) > MAX_VALUE_BYTES) {
                matches = new Matches(matches.rows, matches.rowCountsByLoad, null);
              }
              if (!matches.rows.isEmpty()) {
                memory.reserveBytes(matches.estimateBytes());
                matchesBySegment.put(segment.id(), matches);
              }
            },
            context));
    tasks.awaitTasks(context);
    return matchesBySegment;
  }

  static void registerHandlers(RpcServer server, FileStore store) {
    server.registerTask(
        PRUNE,
        (request, task) ->
            RpcServer.runBlocking(() -> {
              Path path = store.checkIdentity(request.manifest);
              task.getMemory().reserveBytes(Files.size(path));
              byte[] file = Files.readAllBytes(path);
              return task.callScheduled(() -> pruneChunks(file, request.filter));
            }));
    server.registerTask(
        MATCH,
        (request, task) ->
            RpcServer.runBlocking(() -> {
              try (Segment segment = store.openSegment(request.segment)) {
                return task.callScheduled(
                    () -> segment.readGuarded(() -> matchRows(segment, request, task)));
              }
            }));
  }

  private static Candidates pruneChunks(byte[] file, Filter filter) {
    Manifest manifest = Manifest.readHeader(file);
    Map<Integer, Synopses> columns = new HashMap<>();
    Map<Integer, int[]> chunksBySegment = new HashMap<>();
    for (int segment = 0; segment < manifest.getSegmentCount(); segment++) {
      int[] chunks =
          Pruner.pruneUnits(
                  filter,
                  id -> columns.computeIfAbsent(id, _ -> manifest.readColumn(id, file).chunks()),
                  manifest.getFirstChunk(segment),
                  manifest.getFirstChunk(segment + 1))
              .stream()
              .flatMapToInt(group -> Arrays.stream(group.units()))
              .sorted()
              .toArray();
      if (chunks.length > 0) {
        chunksBySegment.put(segment, chunks);
      }
    }
    return new Candidates(chunksBySegment);
  }

  private static Matches matchRows(Segment segment, MatchRequest request, NodeTask task) {
    DeletedRows.Builder matches = new DeletedRows.Builder();
    Long2LongOpenHashMap rowCountsByLoad = new Long2LongOpenHashMap();
    List<Batch> values = new ArrayList<>();
    long valueBytes = 0;
    // The charge lasts until the encoded response replaces it.
    MemoryReservation resultMemory = new MemoryReservation(task.getMemory());
    int[] chunks =
        request.chunks != null
            ? request.chunks
            : IntStream.range(0, segment.getChunkCount()).toArray();
    try (RowFinder finder =
        new RowFinder(request.selector.filter(), task.getMemory(), task.getCancellation())) {
      for (int chunk : chunks) {
        ScanStatistics before = finder.getStatistics();
        int[] candidates =
            request.selectedRows != null
                ? request.selectedRows.listRows(chunk)
                : finder.findRows(segment, chunk, request.deletedRows);
        ScanStatistics after = finder.getStatistics();
        // Keys or load numbers are read even where the synopses decide the filter.
        long readRowCount = Math.max(after.rowsRead() - before.rowsRead(), candidates.length);
        task.getAccount()
            .addScanReads(
                Long.signum(readRowCount), readRowCount, after.bytesRead() - before.bytesRead());
        int[] rows =
            request.selector.selectRows(
                candidates, columns -> readRows(segment, chunk, candidates, columns));
        if (rows.length == 0) {
          continue;
        }
        long[] numbers =
            ((LongVector) readRows(segment, chunk, rows, List.of(Column.LOAD_NUMBER)).getColumn(0))
                .values();
        for (int index = 0; index < rows.length; index++) {
          matches.addRow(chunk, rows[index]);
          rowCountsByLoad.addTo(numbers[index], 1);
        }
        if (valueBytes <= MAX_VALUE_BYTES) {
          values.add(readRows(segment, chunk, rows, request.columns));
          valueBytes += values.getLast().estimateCopyBytes(0, rows.length);
        }
        if (valueBytes > MAX_VALUE_BYTES) {
          values.clear();
        }
        resultMemory.setBytes(matches.estimateBytes() + (values.isEmpty() ? 0 : valueBytes));
      }
    }
    return new Matches(
        matches.build(),
        Map.copyOf(rowCountsByLoad),
        valueBytes <= MAX_VALUE_BYTES ? values : null);
  }

  private static Batch readRows(Segment segment, int chunk, int[] rows, List<Column> columns) {
    return new Batch(
        rows.length,
        columns.stream()
            .map(column ->
                segment.openColumn(chunk, column.id(), column.type()).readVector(rows, rows.length))
            .toList());
  }
}
