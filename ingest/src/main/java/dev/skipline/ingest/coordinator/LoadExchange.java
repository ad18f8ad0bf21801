package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.worker.WriteProtocol.GatherRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How the transactions of one load, which may be on different brokers, find each other. They meet
 * on a storage node (see {@link GatherCalls}), and learn the outcome from the catalog alone.
 *
 * @param writeId the write of this transaction
 */
record LoadExchange(
    Catalog catalog,
    RpcClient client,
    List<NodeAddress> relays,
    TableSchema schema,
    long writeId,
    String loadId,
    List<String> replacedLoadIds,
    LoadTopology.Position shard) {

  static final String SHARD_GROUP = "";

  private static final Logger LOGGER = LoggerFactory.getLogger(LoadExchange.class);

  /** Failures of one transaction, after which the others may repeat the load. */
  private static final Set<SqlState> CONNECTION_ERRORS =
      Set.of(
          SqlState.QUERY_CANCELED,
          SqlState.CLUSTER_UNAVAILABLE,
          SqlState.STATEMENT_COMPLETION_UNKNOWN);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration GATHER_TIMEOUT = Duration.ofMinutes(30);

  /** The time in which a client must send COMMIT after its AWAIT_SHARDS has returned. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(20);

  /**
   * The time in which all shards must repeat a committed load whose files they divide differently.
   */
  static final Duration COMPARISON_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration EARLIER_WRITE_TIMEOUT = Duration.ofSeconds(60);

  private List<String> createKey(String group) {
    return List.of(Long.toString(schema.id()), loadId, group);
  }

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
    long deadlineNanos = System.nanoTime() + GATHER_TIMEOUT.toNanos();
    Predicate<CatalogState> stopsWaiting =
        state -> {
          if (!state.isCommittable(writeId)) {
            throw SqlException.of(
                SqlState.CLUSTER_UNAVAILABLE, "write %d has expired or failed", writeId);
          }
          if (System.nanoTime() - deadlineNanos > 0) {
            throw SqlException.of(
                SqlState.QUERY_CANCELED,
                "not all shards and streams of load \"%s\" reached COMMIT within %d minutes",
                loadId,
                GATHER_TIMEOUT.toMinutes());
          }
          return isUnnecessary.test(state);
        };
    List<SortedInput> inputs;
    if (group.equals(SHARD_GROUP)) {
      try (ShardWaitCheck check = new ShardWaitCheck(this, input)) {
        inputs =
            callGather(
                group,
                position,
                input,
                state -> {
                  check.checkWait(state);
                  return stopsWaiting.test(state);
                },
                context);
      }
    } else {
      inputs = callGather(group, position, input, stopsWaiting, context);
    }
    if (inputs != null
        && inputs.stream().anyMatch(other -> !other.schemaIds().equals(input.schemaIds()))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE, "the table changed during load \"%s\"", loadId);
    }
    return inputs;
  }

  /**
   * Returns the inputs of all members of {@code group}, or null once {@code stopsWaiting} holds.
   */
  private @Nullable List<SortedInput> callGather(
      String group,
      LoadTopology.Position position,
      SortedInput input,
      Predicate<CatalogState> stopsWaiting,
      QueryContext context) {
    try (GatherCalls calls = createCalls(createKey(group), position, input)) {
      calls.startCalls(readState());
      while (!awaitCompletion(calls.getResult(), context)) {
        CatalogState state = readState();
        var _ = state.getTable(schema.id());
        if (stopsWaiting.test(state)) {
          return null;
        }
        calls.startCalls(state);
      }
      return context.awaitResult(calls.getResult()).inputs();
    }
  }

  GatherCalls createCalls(List<String> key, LoadTopology.Position position, SortedInput input) {
    return new GatherCalls(
        client.getRelayRouter(),
        relays,
        new GatherRequest(key, position.index(), position.count(), input, replacedLoadIds, null, 0),
        GATHER_TIMEOUT.multipliedBy(2));
  }

  /**
   * Waits for the COMMIT of all gathered {@code shards}. A client that failed before the last shard
   * arrived never sends it.
   */
  void confirmShards(List<SortedInput> shards, SortedInput input, QueryContext context) {
    List<Long> writeIds = shards.stream().map(SortedInput::writeId).toList();
    if (writeIds.size() == 1) {
      return;
    }
    long deadlineNanos = System.nanoTime() + CONFIRMATION_TIMEOUT.toNanos();
    if (callGather(
            "confirm " + writeIds,
            new LoadTopology.Position(writeIds.indexOf(writeId), writeIds.size()),
            input.withoutRuns(),
            state ->
                System.nanoTime() - deadlineNanos > 0
                    || !writeIds.stream().allMatch(state::isCommittable),
            context)
        == null) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "a shard of load \"%s\" failed, or did not send COMMIT within %d s after all shards had arrived",
          loadId,
          CONFIRMATION_TIMEOUT.toSeconds());
    }
  }

  /**
   * Returns the load's version once committed, or throws if {@code receiverWriteId} ends before.
   */
  long awaitCommit(long receiverWriteId, QueryContext context) {
    while (true) {
      CatalogState state = readState();
      CommandResult outcome = state.findOutcome(writeId);
      if (outcome != null) {
        return outcome.getValueOrThrow();
      }
      if (!state.isCommittable(writeId) || !state.openWrites().containsKey(receiverWriteId)) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE, "load \"%s\" failed on another connection", loadId);
      }
      awaitCompletion(new CompletableFuture<>(), context);
    }
  }

  /**
   * Waits until the table has no open write that began before all of {@code writeIds}. Of two loads
   * that do so, the later one sees the other's commit, which a catalog below feature level 5 has no
   * precondition for.
   */
  void awaitEarlierWrites(Set<Long> writeIds, QueryContext context) {
    long deadlineNanos = System.nanoTime() + EARLIER_WRITE_TIMEOUT.toNanos();
    while (readState().openWrites().headMap(Collections.min(writeIds)).containsValue(schema.id())) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "until finalize-upgrade, a load without an ID waits for the earlier writes of table \"%s\", and one has not ended within %d s; repeat the load, or pass --load-id",
            schema.name(),
            EARLIER_WRITE_TIMEOUT.toSeconds());
      }
      awaitCompletion(new CompletableFuture<>(), context);
    }
  }

  /** Tells {@code memberWriteIds} that they repeat the load of {@code loadVersion}. */
  void reportRepetition(List<Long> memberWriteIds, long loadVersion) {
    if (!memberWriteIds.isEmpty()) {
      catalog.prepareWrite(new CatalogCommand.SetOutcomes(memberWriteIds, loadVersion, null, ""));
    }
  }

  /**
   * Fails {@code memberWriteIds} with {@code failure} if it concerns the whole load. Otherwise they
   * fail with a retryable error when this write closes.
   */
  void reportFailure(List<Long> memberWriteIds, SqlException failure) {
    if (memberWriteIds.isEmpty() || CONNECTION_ERRORS.contains(failure.getState())) {
      return;
    }
    try {
      catalog.submitCommand(
          new CatalogCommand.SetOutcomes(
              memberWriteIds, 0, failure.getState(), failure.getMessage()));
    } catch (SqlException reportFailure) {
      failure.addSuppressed(reportFailure);
    }
  }

  /**
   * Prevents another transaction from committing this one's rows, and throws {@code failure}. If
   * the load already has an outcome, returns its version or throws its error instead.
   */
  long withdrawInput(SqlException failure) {
    CommandResult outcome = catalog.getCachedState().findOutcome(writeId);
    if (outcome == null) {
      try {
        catalog.submitCommand(
            new CatalogCommand.SetOutcomes(
                List.of(writeId), 0, failure.getState(), failure.getMessage()));
        outcome = readState().findOutcome(writeId);
      } catch (SqlException catalogFailure) {
        LOGGER.info("Cannot withdraw write {}: {}", writeId, catalogFailure.getMessage());
      }
    }
    if (outcome == null) {
      throw new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "load \"%s\" may or may not have been committed by another connection: %s"
              .formatted(loadId, failure.getMessage()),
          failure);
    }
    return outcome.getValueOrThrow();
  }

  /** Returns whether a complete load has the ID, so that a sharded load can only repeat it. */
  boolean isLoadIdTaken(CatalogState state) {
    LoadRecord load = state.getLoads(schema.id()).get(loadId);
    return load != null
        && !load.removed()
        && !Retention.isIncomplete(state.getTable(schema.id()), load);
  }

  /**
   * Returns the load if it holds the rows of this shard's {@code input}, and throws if its ID is
   * taken by others.
   */
  @Nullable LoadRecord findCommittedLoad(SortedInput input, QueryContext context) {
    CatalogState state = readState();
    Map<String, LoadRecord> loads = state.getLoads(schema.id());
    LoadRecord load = loads.get(loadId);
    if (load == null || !isLoadIdTaken(state)) {
      return null;
    }
    List<String> digests =
        shard.count() == 1
            ? LoadContent.addEquivalentDigest(
                ContentDigests.sumShards(input.digests()),
                input.listsAllRows() ? input.files() : null,
                load)
            : compareShards(load, input.withoutRuns(), context);
    return load.isRepeatedBy(
            digest -> digests.contains(LoadDigests.computeContentDigest(digest)),
            schema.lastColumnId(),
            replacedLoadIds,
            loads)
        ? load
        : null;
  }

  /**
   * Returns the content digests of the shards that repeat the ID of {@code load}, or none if some
   * do not arrive. An unchanged shard does not wait, but offers its digest to the others in the
   * background.
   */
  private List<String> compareShards(LoadRecord load, SortedInput input, QueryContext context) {
    String contentDigest = LoadDigests.computeContentDigest(load.digest());
    String group = "compare " + List.of(load.loadNumber(), shard.count(), replacedLoadIds);
    long deadlineNanos = System.nanoTime() + COMPARISON_TIMEOUT.toNanos();
    Predicate<CatalogState> hasTimedOut = _ -> System.nanoTime() - deadlineNanos > 0;
    if (isUnchanged(load.digest(), shard.index(), input)) {
      var _ =
          CompletableFuture.runAsync(
              () ->
                  callGather(
                      group,
                      shard,
                      input,
                      hasTimedOut,
                      new QueryContext(false, false, new MemoryBudget("comparison", 0, null))),
              Thread::startVirtualThread);
      return List.of(contentDigest);
    }
    while (System.nanoTime() - deadlineNanos < 0) {
      List<SortedInput> shards = callGather(group, shard, input, hasTimedOut, context);
      if (shards == null) {
        break;
      }
      List<String> digests = ContentDigests.sumShards(ContentDigests.listDigests(shards));
      // The digest of an unchanged shard may remain from an earlier repetition.
      if (digests.contains(contentDigest)
          || IntStream.range(0, shards.size())
              .noneMatch(index -> isUnchanged(load.digest(), index, shards.get(index)))) {
        return digests;
      }
    }
    return List.of();
  }

  boolean isUnchanged(String loadDigest, int shardIndex, SortedInput input) {
    List<String> digests = LoadDigests.splitShards(loadDigest);
    return digests.size() == shard.count()
        && input.digests().getFirst().variants().contains(digests.get(shardIndex));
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
