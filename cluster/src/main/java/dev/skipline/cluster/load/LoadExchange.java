package dev.skipline.cluster.load;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.LoadRecord;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.write.WriteProtocol;
import dev.skipline.cluster.write.WriteProtocol.GatherRequest;
import dev.skipline.cluster.write.WriteProtocol.GatherResult;
import dev.skipline.cluster.write.WriteProtocol.SortedInput;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How the transactions of one load, which may be on different brokers, find each other. They meet
 * on a storage node that is chosen by hashing, and learn the outcome from the catalog alone.
 */
record LoadExchange(
    CatalogClient catalog,
    RpcClient client,
    List<NodeAddress> relays,
    long tableId,
    String loadId,
    @Nullable String replacedLoadId,
    LoadTopology.Position shard) {
  /** Separates the shards' digests in the load's, so that a shard can recognize its own retry. */
  static final String DIGEST_SEPARATOR = ",";

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration GATHER_TIMEOUT = Duration.ofMinutes(30);

  /**
   * Waits for all members of {@code group} and returns their inputs in order, or null as soon as
   * {@code isUnnecessary} holds. Only member 0 receives the others' runs.
   */
  @Nullable List<SortedInput> gatherInputs(
      String group,
      LoadTopology.Position position,
      SortedInput input,
      Predicate<CatalogState> isUnnecessary,
      QueryContext context) {
    List<String> key =
        List.of(
            tableId + "/" + position.count(),
            loadId,
            Objects.requireNonNullElse(replacedLoadId, ""),
            group);
    NodeAddress node = chooseNode(readState(), key);
    // The call cannot be repeated, since the others may have been answered, so its route is tested.
    var _ = client.getRelayRouter().findRoute(node, WriteProtocol.GATHER.trafficClass(), relays);
    long deadlineNanos = System.nanoTime() + GATHER_TIMEOUT.toNanos();
    CompletableFuture<GatherResult> call =
        client
            .getRelayRouter()
            .call(
                node,
                WriteProtocol.GATHER,
                new GatherRequest(key, position.index(), position.count(), input),
                GATHER_TIMEOUT.multipliedBy(2));
    try {
      while (!awaitCompletion(call, context)) {
        CatalogState state = readState();
        if (isUnnecessary.test(state)) {
          return null;
        }
        if (!chooseNode(state, key).equals(node)) {
          throw SqlException.of(
              SqlState.CLUSTER_UNAVAILABLE,
              "the storage nodes changed while load \"%s\" waited for its other connections",
              loadId);
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw SqlException.of(
              SqlState.QUERY_CANCELED,
              "not all shards and streams of load \"%s\" reached COMMIT within %d minutes",
              loadId,
              GATHER_TIMEOUT.toMinutes());
        }
      }
      List<SortedInput> inputs = context.awaitResult(call).inputs();
      if (inputs.stream().anyMatch(other -> !other.schemaIds().equals(input.schemaIds()))) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE, "the table changed during load \"%s\"", loadId);
      }
      return inputs;
    } finally {
      call.cancel(false);
    }
  }

  private static NodeAddress chooseNode(CatalogState state, List<String> key) {
    return state.nodes().values().stream()
        .filter(StorageNodeInfo::isWritable)
        .max(
            Comparator.comparingInt(
                node -> Hashing.murmur3_32_fixed(key.hashCode()).hashInt(node.id()).asInt()))
        .orElseThrow(
            () -> new SqlException(SqlState.CLUSTER_UNAVAILABLE, "no storage node accepts files"))
        .address();
  }

  /** Returns the load's version once committed, or throws if write {@code writeId} ends before. */
  long awaitCommit(long writeId, String shardDigest, QueryContext context) {
    while (true) {
      CatalogState state = readState();
      LoadRecord load = findCommittedLoad(state, shardDigest);
      if (load != null) {
        return load.loadVersion();
      }
      if (state.isWriteClosed(writeId)) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE, "load \"%s\" failed on another connection", loadId);
      }
      awaitCompletion(new CompletableFuture<>(), context);
    }
  }

  /** Returns the load if it holds this shard's rows, and throws if its ID is taken by others. */
  @Nullable LoadRecord findCommittedLoad(CatalogState state, String shardDigest) {
    Map<String, LoadRecord> loads = state.getLoads(tableId);
    LoadRecord load = loads.get(loadId);
    if (load == null || load.removed()) {
      return null;
    }
    List<String> digests = Splitter.on(DIGEST_SEPARATOR).splitToList(load.digest());
    boolean hasSameContent =
        digests.size() == shard.count() && digests.get(shard.index()).equals(shardDigest);
    if (loadId.equals(replacedLoadId)) {
      return hasSameContent ? load : null;
    }
    if (!hasSameContent) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load ID \"%s\" was already used with different content",
          loadId);
    }
    // A repeated load must not report success for a replacement that its first run did not make.
    LoadRecord replaced = replacedLoadId == null ? null : loads.get(replacedLoadId);
    if (replacedLoadId != null && (replaced == null || !replaced.removed())) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load \"%s\" was already committed without replacing load \"%s\"",
          loadId,
          replacedLoadId);
    }
    return load;
  }

  CatalogState readState() {
    try (CatalogLease lease = catalog.readState()) {
      return lease.getState();
    }
  }

  /** Returns whether {@code future} completes within {@link #POLL_INTERVAL}. */
  private static boolean awaitCompletion(CompletableFuture<?> future, QueryContext context) {
    return context.awaitResult(
        future
            .handle((_, _) -> true)
            .completeOnTimeout(false, POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
  }
}
