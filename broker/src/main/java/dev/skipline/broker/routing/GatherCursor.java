package dev.skipline.broker.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.CellReader;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.worker.read.InputReader;
import dev.skipline.worker.read.SourceLostException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stage, one output after another. A small result is fetched whole before its first
 * row is returned, and so is each output of a large one if it fits memory. A loss then costs only a
 * retry, unless it would change rows that were returned; then the query fails.
 */
final class GatherCursor implements BatchCursor {
  private static final int BUFFER_MEMORY_DIVISOR = 4;
  private static final int MAX_LOSS_COUNT = 12;

  private final StageContext context;
  private final Stage stage;
  private final List<DataType> types;
  private final MemoryReservation memory;
  private final IdentityHashMap<StageOutput, Deque<PackedRows>> fetchedCells =
      new IdentityHashMap<>();
  private final Set<StageOutput> startedOutputs = Sets.newIdentityHashSet();

  /** Null while the stage may lack outputs. */
  private @Nullable Deque<StageOutput> unreadOutputs;

  private @Nullable CellReader reader;
  private BatchCursor rows = () -> null;

  GatherCursor(StageContext context, Stage stage, List<DataType> types) {
    this.context = context;
    this.stage = stage;
    this.types = types;
    memory = new MemoryReservation(context.query().getMemory());
  }

  @Override
  public @Nullable Batch readBatch() {
    for (int lossCount = 0; ; ) {
      Batch batch = rows.readBatch();
      if (batch != null) {
        return batch;
      }
      closeReader();
      try {
        if (unreadOutputs == null) {
          unreadOutputs = new ArrayDeque<>(completeOutputs());
        }
        StageOutput output = unreadOutputs.pollFirst();
        if (output == null) {
          return null;
        }
        reader = openOutput(output);
        rows = reader.openRows(types, 0, 1);
        if (output.sumBytes() > 0) {
          startedOutputs.add(output);
        }
      } catch (SourceLostException loss) {
        if (++lossCount == MAX_LOSS_COUNT) {
          throw loss;
        }
        discardLostOutputs(loss);
      }
    }
  }

  /** Returns the outputs that have not been read. */
  private List<StageOutput> completeOutputs() {
    Router router = context.router();
    // One permit for all stages, so that none is refused after others have done their work.
    try (var _ =
        router.getAdmission().acquirePermit(context.query(), router.estimateWideGroupingCost())) {
      stage.completeOutputs();
    }
    List<StageOutput> unread = listUnreadOutputs();
    if (stage.listOutputs().size() - unread.size() < startedOutputs.size()) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE,
          "a storage node lost an intermediate result that cannot be computed again identically, after some rows were returned");
    }
    if (StageOutput.sumBytes(unread)
        <= Math.min(context.policy().maxGatherBytes(), getMaxFetchBytes())) {
      StageOutput.selectRemote(unread).forEach(this::fetchCells);
    }
    return unread;
  }

  private List<StageOutput> listUnreadOutputs() {
    return stage.listOutputs().stream().filter(output -> !startedOutputs.contains(output)).toList();
  }

  private void discardLostOutputs(SourceLostException loss) {
    List<RemoteResult> needed =
        StageOutput.selectRemote(listUnreadOutputs()).stream()
            .filter(output -> !fetchedCells.containsKey(output))
            .toList();
    stage.discardOutputs(
        RemoteResults.findLostResultIds(
            context.router(), needed, Set.of(loss.getReport().resultId()), context.query()));
    unreadOutputs = null;
  }

  private long getMaxFetchBytes() {
    return context.query().getMemory().getUnreservedBytes() / BUFFER_MEMORY_DIVISOR;
  }

  private InputReader openRemote(StageOutput output) {
    return context.openReader(StageContext.createInput(List.of(output), PageRange.ALL, null, 0));
  }

  private void fetchCells(StageOutput output) {
    if (!fetchedCells.containsKey(output)) {
      Deque<PackedRows> cells = new ArrayDeque<>();
      try (InputReader remote = openRemote(output)) {
        for (PackedRows cell = remote.readCell(1); cell != null; cell = remote.readCell(1)) {
          memory.addBytes(cell.getByteCount());
          cells.add(cell);
        }
      } catch (SourceLostException loss) {
        memory.addBytes(-PackedRows.sumBytes(List.copyOf(cells)));
        throw loss;
      }
      fetchedCells.put(output, cells);
    }
  }

  private CellReader openOutput(StageOutput output) {
    if (output instanceof StageOutput.OnBroker(TaskOutput local)) {
      return local.openReader(context.policy().maxPageBytes());
    }
    if (!fetchedCells.containsKey(output) && output.sumBytes() > getMaxFetchBytes()) {
      return openRemote(output);
    }
    fetchCells(output);
    Deque<PackedRows> cells = requireNonNull(fetchedCells.remove(output));
    return _ -> {
      PackedRows cell = cells.pollFirst();
      memory.addBytes(cell == null ? 0 : -cell.getByteCount());
      return cell;
    };
  }

  private void closeReader() {
    rows = () -> null;
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  @Override
  public void close() {
    closeReader();
    unreadOutputs = new ArrayDeque<>();
    fetchedCells.clear();
    memory.close();
    stage.close();
  }
}
