package dev.skipline.ingest.coordinator;

import com.google.common.base.Stopwatch;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.catalog.state.ShardConflict;
import dev.skipline.ingest.worker.WriteProtocol.GatherResult;
import dev.skipline.ingest.worker.WriteProtocol.SortedInput;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fails a waiting shard if the other shards of its load will not arrive. One thread calls it. */
final class ShardWaitCheck implements AutoCloseable {
  private final LoadExchange exchange;
  private final SortedInput input;
  private final long tableId;
  private final Stopwatch stopwatch = Stopwatch.createStarted();

  /** Gathers the shards by the name of their table instead of its ID. */
  private final GatherCalls callsByName;

  /** The writes that may be other shards of a removed load's successor; null until listed. */
  private @Nullable Set<Long> candidateWriteIds;

  ShardWaitCheck(LoadExchange exchange, SortedInput input) {
    this.exchange = exchange;
    this.input = input;
    tableId = exchange.schema().id();
    callsByName =
        exchange.createCalls(
            List.of(exchange.schema().name(), exchange.loadId(), "table name"),
            exchange.shard(),
            describeTable());
  }

  /** Returns an input without content, whose schema IDs identify the table. */
  private SortedInput describeTable() {
    return new SortedInput(
        input.writeId(),
        List.of(List.of(Long.hashCode(tableId))),
        List.of(),
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        List.of(),
        List.of(),
        true,
        null,
        false,
        false,
        false);
  }

  /** Throws if {@code state} shows that the wait cannot succeed. */
  void checkWait(CatalogState state) {
    if (stopwatch.elapsed().compareTo(GatherCalls.HEDGE_DELAY) > 0) {
      checkSameTable(state);
    }
    if (stopwatch.elapsed().compareTo(LoadExchange.COMPARISON_TIMEOUT) > 0) {
      checkNoLateRetry(state);
    }
  }

  /** Shards that began on opposite sides of a table swap wait under different keys. */
  private void checkSameTable(CatalogState state) {
    callsByName.startCalls(state);
    Future<GatherResult> result = callsByName.getResult();
    if (result.state() == Future.State.SUCCESS
        && result.resultNow().inputs().stream().map(SortedInput::schemaIds).distinct().count()
            > 1) {
      throw ShardConflict.createError(exchange.loadId(), exchange.schema().name());
    }
  }

  /**
   * A shard that a removed load had is a late retry, unless other shards bring new content. It
   * waits for the writes that are open after the timeout, except those of other such shards, which
   * identify themselves by reserving the removed load.
   */
  private void checkNoLateRetry(CatalogState state) {
    LoadRecord load = state.getLoads(tableId).get(exchange.loadId());
    if (load == null
        || !load.removed()
        || Stream.concat(Stream.of(load.digest()), load.supersededDigests().stream())
            .noneMatch(digest -> exchange.isUnchanged(digest, exchange.shard().index(), input))) {
      return;
    }
    if (candidateWriteIds == null) {
      candidateWriteIds = new HashSet<>(state.openWrites().keySet());
      for (long writeId : input.brokersByWriteId().keySet()) {
        List<Long> loadNumbers = new ArrayList<>(listReservedLoads(state, writeId));
        loadNumbers.add(load.loadNumber());
        exchange
            .catalog()
            .prepareWrite(new CatalogCommand.ReserveLoads(writeId, loadNumbers, false));
      }
    }
    candidateWriteIds.removeIf(writeId ->
        !Objects.equals(state.openWrites().get(writeId), tableId)
            || listReservedLoads(state, writeId).contains(load.loadNumber()));
    if (candidateWriteIds.isEmpty()) {
      throw LoadRecord.createRemovedContentError(load.loadId());
    }
  }

  private static List<Long> listReservedLoads(CatalogState state, long writeId) {
    PendingWrite write = state.pendingWrites().get(writeId);
    return write == null ? List.of() : write.reservedLoadNumbers();
  }

  @Override
  public void close() {
    callsByName.close();
  }
}
