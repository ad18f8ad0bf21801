package dev.skipline.ingest.coordinator;

import com.google.common.base.Splitter;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How the transactions of one load, which may be on different brokers, find each other. They meet
 * on a storage node (see {@link GatherCalls}), and learn the outcome from the catalog alone.
 */
record LoadExchange(
    CatalogClient catalog,
    RpcClient client,
    List<NodeAddress> relays,
    TableSchema schema,
    String loadId,
    List<String> replacedLoadIds,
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
    List<String> key = List.of(Long.toString(schema.id()), loadId, group);
    long deadlineNanos = System.nanoTime() + GATHER_TIMEOUT.toNanos();
    try (GatherCalls calls =
        new GatherCalls(
            client.getRelayRouter(),
            relays,
            new GatherRequest(key, position.index(), position.count(), input, replacedLoadIds),
            GATHER_TIMEOUT.multipliedBy(2))) {
      calls.startCalls(readState());
      while (!awaitCompletion(calls.getResult(), context)) {
        CatalogState state = readState();
        if (isUnnecessary.test(state)) {
          return null;
        }
        calls.startCalls(state);
        if (System.nanoTime() - deadlineNanos > 0) {
          throw SqlException.of(
              SqlState.QUERY_CANCELED,
              "not all shards and streams of load \"%s\" reached COMMIT within %d minutes",
              loadId,
              GATHER_TIMEOUT.toMinutes());
        }
      }
      List<SortedInput> inputs = context.awaitResult(calls.getResult()).inputs();
      if (inputs.stream().anyMatch(other -> !other.schemaIds().equals(input.schemaIds()))) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE, "the table changed during load \"%s\"", loadId);
      }
      return inputs;
    }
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
    Map<String, LoadRecord> loads = state.getLoads(schema.id());
    LoadRecord load = loads.get(loadId);
    if (load == null || load.removed()) {
      return null;
    }
    Predicate<String> holdsShard =
        digest -> {
          List<String> digests = Splitter.on(DIGEST_SEPARATOR).splitToList(digest);
          return digests.size() == shard.count() && digests.get(shard.index()).equals(shardDigest);
        };
    return load.isRepeatedBy(holdsShard, schema.lastColumnId(), replacedLoadIds, loads)
        ? load
        : null;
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
