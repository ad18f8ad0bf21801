package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.LongVector;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Reads what a rewrite must know of a stored part beyond the catalog's record, from the storage
 * nodes that hold its files. The caller must hold a lease on the state.
 */
public final class PartFiles {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  record LoadsRequest(FileId segment, DeletedRows deletedRows) {}

  record LoadNumbers(Set<Long> numbers) {}

  record SubsetRequest(FileId manifest, List<Integer> segments, List<Column> columns) {}

  record Subset(byte[] manifest) {}

  private static final RpcMethod<LoadsRequest, LoadNumbers> LIST_LOADS =
      new RpcMethod<>("write.listLoads", LoadsRequest.class, LoadNumbers.class).asBulk();
  private static final RpcMethod<FileId, DeletionVector> READ_DELETION_VECTOR =
      new RpcMethod<>("write.readDeletionVector", FileId.class, DeletionVector.class).asBulk();
  private static final RpcMethod<SubsetRequest, Subset> SELECT_SEGMENTS =
      new RpcMethod<>("write.selectSegments", SubsetRequest.class, Subset.class).asBulk();

  private PartFiles() {}

  public static void registerHandlers(RpcServer server, FileStore store) {
    server.registerBlocking(LIST_LOADS, request -> readLoadNumbers(store, request));
    server.registerBlocking(
        READ_DELETION_VECTOR,
        id -> DeletionVector.decodeFile(Files.readAllBytes(store.checkIdentity(id))));
    server.registerBlocking(
        SELECT_SEGMENTS,
        request ->
            new Subset(
                Manifest.selectSegments(
                    Files.readAllBytes(store.checkIdentity(request.manifest)),
                    request.segments,
                    request.columns)));
    RowMatcher.registerHandlers(server, store);
  }

  private static LoadNumbers readLoadNumbers(FileStore store, LoadsRequest request)
      throws IOException {
    try (Segment segment = store.openSegment(request.segment)) {
      return segment.readGuarded(() -> {
        LongOpenHashSet numbers = new LongOpenHashSet();
        for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
          long[] values = StoredSource.readLoadNumbers(segment, chunk);
          for (int row : request.deletedRows.listRemainingRows(chunk, segment.getRowCount(chunk))) {
            numbers.add(values[row]);
          }
        }
        return new LoadNumbers(Set.copyOf(numbers));
      });
    }
  }

  public static DeletionVector fetchDeletionVector(
      RpcClient client, CatalogState state, Part part) {
    Part.Deletions deletions = part.deletions();
    return deletions == null
        ? DeletionVector.EMPTY
        : callReplica(client, state, deletions.file(), READ_DELETION_VECTOR, deletions.file().id());
  }

  /**
   * Returns those of {@code candidates} that have a visible row in the base part {@code part}. The
   * catalog may also name the loads of its siblings.
   */
  public static Set<Long> findLoads(
      RpcClient client, CatalogState state, Part part, Collection<Long> candidates) {
    Set<Long> found = new HashSet<>();
    if (part.segments().isEmpty()) {
      return found;
    }
    DeletionVector vector = fetchDeletionVector(client, state, part);
    for (int index = 0; index < part.segments().size() && !found.containsAll(candidates); index++) {
      StoredFile segment = part.segments().get(index);
      found.addAll(
          callReplica(
                  client,
                  state,
                  segment,
                  LIST_LOADS,
                  new LoadsRequest(segment.id(), vector.getRows(part, index)))
              .numbers);
    }
    found.retainAll(Set.copyOf(candidates));
    return found;
  }

  /**
   * Returns a part of some segments of the base part {@code part}, which have no hidden row. Its
   * new manifest has nothing of the others.
   */
  public static Part keepSegments(
      WriteJob job, CatalogState state, Part part, List<Integer> indexes) {
    TableSchema schema = state.getTable(job.getSchema().id()).schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    columns.addFirst(Column.LOAD_NUMBER);
    byte[] file =
        callReplica(
                job.getClient(),
                state,
                part.manifest(),
                SELECT_SEGMENTS,
                new SubsetRequest(part.manifest().id(), indexes, columns))
            .manifest;
    Manifest manifest = Manifest.readHeader(file);
    long[] times = {part.minTime(), part.maxTime()};
    if (part.day() != Part.NO_DAY) {
      times =
          ((LongVector)
                  requireNonNull(
                      manifest
                          .readColumn(requireNonNull(schema.timeColumnId()), file)
                          .part()
                          .getExtremes(0)))
              .values();
    }
    return new Part(
        Projection.BASE_ID,
        part.day(),
        times[0],
        times[1],
        IntStream.range(0, manifest.getChunkCount()).mapToLong(manifest::getRowCount).sum(),
        manifest.getChunkCount(),
        part.loadNumbers(),
        job.storeFile(file),
        indexes.stream().map(part.segments()::get).toList());
  }

  /** Returns the response of the first replica of {@code file} that gives one. */
  static <Q, R> R callReplica(
      RpcClient client, CatalogState state, StoredFile file, RpcMethod<Q, R> method, Q request) {
    String reason = "its replicas are down";
    for (int nodeId : file.replicas()) {
      StorageNodeInfo node = state.getNode(nodeId);
      try {
        if (node.isLive()) {
          return client.callBlocking(node.address(), method, request, TIMEOUT);
        }
      } catch (SqlException failure) {
        if (failure.getState().isValueError()) {
          throw failure;
        }
        reason = failure.getMessage();
      }
    }
    throw SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE, "cannot read file %s: %s", file.id(), reason);
  }
}
