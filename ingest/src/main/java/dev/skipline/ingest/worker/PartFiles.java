package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.FileStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Reads what a rewrite must know of a stored part beyond the catalog's record, from the storage
 * nodes that hold its files. The caller must hold a lease on the state.
 */
public final class PartFiles {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  record LoadNumbers(Set<Long> numbers) {}

  private static final RpcMethod<FileId, LoadNumbers> LIST_LOADS =
      new RpcMethod<>("write.listLoads", FileId.class, LoadNumbers.class).asBulk();

  private PartFiles() {}

  public static void registerHandlers(RpcServer server, FileStore store) {
    server.registerBlocking(LIST_LOADS, segmentId -> readLoadNumbers(store, segmentId));
  }

  private static LoadNumbers readLoadNumbers(FileStore store, FileId segmentId) throws IOException {
    try (Segment segment = store.openSegment(segmentId)) {
      return segment.readGuarded(() -> {
        LongOpenHashSet numbers = new LongOpenHashSet();
        for (int chunk = 0; chunk < segment.getChunkCount(); chunk++) {
          for (long number : StoredSource.readLoadNumbers(segment, chunk)) {
            numbers.add(number);
          }
        }
        return new LoadNumbers(Set.copyOf(numbers));
      });
    }
  }

  /**
   * Returns those of {@code candidates} that have a row in the base part {@code part}. The catalog
   * may also name the loads of its siblings.
   */
  public static Set<Long> findLoads(
      RpcClient client, CatalogState state, Part part, Collection<Long> candidates) {
    Set<Long> found = new HashSet<>();
    for (int index = 0; index < part.segments().size() && !found.containsAll(candidates); index++) {
      StoredFile segment = part.segments().get(index);
      found.addAll(callReplica(client, state, segment, LIST_LOADS, segment.id()).numbers);
    }
    found.retainAll(Set.copyOf(candidates));
    return found;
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
