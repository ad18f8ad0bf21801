package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit.LoadRows;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Measures the rows of each load in base parts, which the catalog describes only as a whole. */
public final class LoadMeasurer {
  private static final int TASKS_PER_NODE = 2;

  record Request(FileId segment, DeletedRows deletedRows, Column timeColumn) {}

  record Response(Map<Long, LoadRows> rowsByLoad) {}

  private static final RpcMethod<Request, Response> MEASURE =
      new RpcMethod<>("write.measureLoads", Request.class, Response.class).asBulk();

  private LoadMeasurer() {}

  static void registerHandlers(RpcServer server, FileStore store) {
    server.registerBlocking(MEASURE, request -> measureSegment(store, request));
  }

  private static Response measureSegment(FileStore store, Request request) throws IOException {
    try (Segment segment = store.openSegment(request.segment)) {
      return segment.readGuarded(() -> {
        Map<Long, LoadRows> rowsByLoad = new HashMap<>();
        for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
          long[] numbers = StoredSource.readLoadNumbers(segment, chunk);
          long[] times = StoredSource.readLongs(segment, chunk, request.timeColumn);
          int[] rows = request.deletedRows.listRemainingRows(chunk, segment.getRowCount(chunk));
          for (int start = 0, end = 0; start < rows.length; start = end) {
            long number = numbers[rows[start]];
            long maxTime = Long.MIN_VALUE;
            for (; end < rows.length && numbers[rows[end]] == number; end++) {
              maxTime = Math.max(maxTime, times[rows[end]]);
            }
            rowsByLoad.merge(number, new LoadRows(end - start, maxTime), LoadRows::merge);
          }
        }
        return new Response(rowsByLoad);
      });
    }
  }

  /**
   * Returns the visible rows of {@code parts} by load number, or null below {@link
   * LoadRecord#FEATURE_LEVEL}. It reads only the parts of several loads, whose rows must have
   * times. The caller must hold a lease on {@code state}.
   */
  public static @Nullable Map<Long, LoadRows> measureLoads(
      WriteJob job, CatalogState state, List<Part> parts, QueryContext context) {
    if (state.featureLevel() < LoadRecord.FEATURE_LEVEL) {
      return null;
    }
    TableSchema schema = state.getTable(job.getSchema().id()).schema();
    Column timeColumn = schema.getColumn(requireNonNull(schema.timeColumnId()));
    Map<Long, LoadRows> rowsByLoad = new ConcurrentHashMap<>();
    TaskGroup tasks = new TaskGroup(TASKS_PER_NODE * Math.max(1, state.nodes().size()));
    for (Part part : parts) {
      if (part.loadNumbers().size() == 1) {
        rowsByLoad.merge(
            part.loadNumbers().getFirst(),
            new LoadRows(part.rowCount(), part.maxTime()),
            LoadRows::merge);
        continue;
      }
      DeletionVector vector = PartFiles.fetchDeletionVector(job, state, part);
      for (int index = 0; index < part.segments().size(); index++) {
        StoredFile segment = part.segments().get(index);
        Request request = new Request(segment.id(), vector.getRows(part, index), timeColumn);
        tasks.startTask(
            () ->
                PartFiles.callReplica(job, state, segment, MEASURE, request)
                    .rowsByLoad
                    .forEach((number, rows) -> rowsByLoad.merge(number, rows, LoadRows::merge)),
            context);
      }
    }
    tasks.awaitTasks(context);
    return Map.copyOf(rowsByLoad);
  }
}
