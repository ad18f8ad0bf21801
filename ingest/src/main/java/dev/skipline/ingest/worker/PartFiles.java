package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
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
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Reads what a rewrite must know of a stored part beyond the catalog's record, from the storage
 * nodes that hold its files. The caller must hold a lease on the state.
 */
public final class PartFiles {
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  record VisibleRows(FileId segment, DeletedRows deletedRows) {}

  record LoadNumbers(Set<Long> numbers) {}

  private static final RpcMethod<FileId, LoadNumbers> LIST_LOADS =
      new RpcMethod<>("write.listLoads", FileId.class, LoadNumbers.class).asBulk();

  private static final RpcMethod<VisibleRows, LoadNumbers> LIST_VISIBLE_LOADS =
      new RpcMethod<>("write.listVisibleLoads", VisibleRows.class, LoadNumbers.class).asBulk();
  private static final RpcMethod<FileId, DeletionVector> READ_DELETION_VECTOR =
      new RpcMethod<>("write.readDeletionVector", FileId.class, DeletionVector.class).asBulk();

  private PartFiles() {}

  public static void registerHandlers(RpcServer server, FileStore store) {
    server.registerBlocking(
        LIST_LOADS, segmentId -> readLoadNumbers(store, segmentId, DeletedRows.NONE));
    server.registerBlocking(
        LIST_VISIBLE_LOADS, rows -> readLoadNumbers(store, rows.segment, rows.deletedRows));
    server.registerBlocking(
        READ_DELETION_VECTOR,
        id -> DeletionVector.decodeFile(Files.readAllBytes(store.checkIdentity(id))));
    RowMatcher.registerHandlers(server, store);
    LoadMeasurer.registerHandlers(server, store);
  }

  private static LoadNumbers readLoadNumbers(
      FileStore store, FileId segmentId, DeletedRows deletedRows) throws IOException {
    try (Segment segment = store.openSegment(segmentId)) {
      return segment.readGuarded(() -> {
        LongOpenHashSet numbers = new LongOpenHashSet();
        for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
          long[] values = StoredSource.readLoadNumbers(segment, chunk);
          for (int row : deletedRows.listRemainingRows(chunk, segment.getRowCount(chunk))) {
            numbers.add(values[row]);
          }
        }
        return new LoadNumbers(Set.copyOf(numbers));
      });
    }
  }

  public static DeletionVector fetchDeletionVector(WriteJob job, CatalogState state, Part part) {
    Part.Deletions deletions = part.deletions();
    return deletions == null
        ? DeletionVector.EMPTY
        : callReplica(job, state, deletions.file(), READ_DELETION_VECTOR, deletions.file().id());
  }

  /**
   * Returns those of {@code candidates} that have a visible row in the base part {@code part}. The
   * catalog may also name the loads of its siblings.
   */
  public static Set<Long> findLoads(
      WriteJob job, CatalogState state, Part part, Collection<Long> candidates) {
    Set<Long> found = new HashSet<>();
    if (part.segments().isEmpty()) {
      return found;
    }
    DeletionVector vector = fetchDeletionVector(job, state, part);
    for (int index = 0; index < part.segments().size() && !found.containsAll(candidates); index++) {
      StoredFile segment = part.segments().get(index);
      DeletedRows deletedRows = vector.getRows(part, index);
      LoadNumbers loads =
          deletedRows.isEmpty()
              ? callReplica(job, state, segment, LIST_LOADS, segment.id())
              : callReplica(
                  job,
                  state,
                  segment,
                  LIST_VISIBLE_LOADS,
                  new VisibleRows(segment.id(), deletedRows));
      found.addAll(loads.numbers);
    }
    found.retainAll(Set.copyOf(candidates));
    return found;
  }

  static <Q, R> R callReplica(
      WriteJob job, CatalogState state, StoredFile file, RpcMethod<Q, R> method, Q request) {
    return callReplica(
        job,
        state,
        file,
        node ->
            job.awaitCall(
                job.getClient().call(node.address(), method, request, TIMEOUT),
                List.of(node.address())));
  }

  /** Like {@link #tryReplicas}, with the replicas and attempts of {@link WriteJob#readFile}. */
  static <R> R callReplica(
      WriteJob job, CatalogState state, StoredFile file, Function<StorageNodeInfo, R> callNode) {
    return job.readFile(file, state, replicas -> tryReplicas(file, replicas, callNode));
  }

  /** Returns the response of the first of {@code replicas} that gives one. */
  static <R> R tryReplicas(
      StoredFile file, List<StorageNodeInfo> replicas, Function<StorageNodeInfo, R> callNode) {
    String reason = "its replicas are down";
    SqlException refusal = null;
    for (StorageNodeInfo node : replicas) {
      try {
        return callNode.apply(node);
      } catch (SqlException failure) {
        Cancellation.checkCurrent();
        if (failure.getState().isValueError()
            || failure.getState() == SqlState.OUT_OF_MEMORY
            || failure.getState() == SqlState.QUERY_CANCELED) {
          throw failure;
        }
        if (failure.getState() == SqlState.INSUFFICIENT_RESOURCES) {
          refusal = failure;
        }
        reason = failure.getMessage();
      }
    }
    if (refusal != null) {
      throw refusal;
    }
    throw new UnreadableFileException(
        SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE, "cannot read file %s: %s", file.id(), reason));
  }
}
