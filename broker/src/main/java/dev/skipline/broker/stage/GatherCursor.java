package dev.skipline.broker.stage;

import com.google.common.collect.Sets;
import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.RemoteResults;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.CellReader;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.worker.read.HeldRows;
import dev.skipline.worker.read.SourceLostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a stage, one output after another. The broker copies an output before it returns its
 * first row, and copies all outputs first if they are few bytes or a loss could invalidate them. A
 * loss then costs only a retry. Outputs that do not fit on the broker are replicated on the storage
 * nodes. The query fails only if a lost output has no copy, and its replacement would change rows
 * that were returned.
 */
final class GatherCursor implements HeldRows {
  private static final int MAX_LOSS_COUNT = 12;

  // Small splits put many cores to work, and large ones make the shuffle cheaper.
  private static final int TARGET_SPLIT_COUNT = 32;
  private static final long MIN_SPLIT_BYTES = 4 << 20;
  private static final long MAX_SPLIT_BYTES = 96 << 20;

  private final StageContext context;
  private final Stage stage;
  private final List<DataType> types;
  private final FetchedOutputs fetchedOutputs;
  private final ReplicatedOutputs replicatedOutputs;
  private final Set<StageOutput> startedOutputs = Sets.newIdentityHashSet();

  /** Null while the stage may lack outputs. */
  private @Nullable Deque<StageOutput> unreadOutputs;

  private @Nullable CellReader reader;
  private BatchCursor rows = () -> null;

  GatherCursor(StageContext context, Stage stage, List<DataType> types) {
    this.context = context;
    this.stage = stage;
    this.types = types;
    fetchedOutputs = new FetchedOutputs(context);
    replicatedOutputs = new ReplicatedOutputs(context, types);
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
        openOutput(output);
        if (output.sumBytes() > 0) {
          startedOutputs.add(output);
        }
      } catch (SourceLostException loss) {
        if (++lossCount == MAX_LOSS_COUNT) {
          throw loss;
        }
        discardLostOutputs(Set.of(loss.getReport().resultId()));
      } catch (ReplicatedOutputs.OriginalLostException loss) {
        if (++lossCount == MAX_LOSS_COUNT) {
          throw loss;
        }
        discardLostOutputs(loss.blamedIds);
      }
    }
  }

  @Override
  public List<Split> takeSplits() {
    if (unreadOutputs != null) {
      discardLostOutputs(Set.of());
    }
    context.permit().runStages(stage::completeOutputs);
    List<StageOutput> outputs = stage.listOutputs();
    unreadOutputs = new ArrayDeque<>(outputs);
    unreadOutputs.removeIf(RemoteResult.class::isInstance);
    long splitBytes =
        Math.clamp(
            StageOutput.sumBytes(outputs) / TARGET_SPLIT_COUNT, MIN_SPLIT_BYTES, MAX_SPLIT_BYTES);
    List<Split> splits = new ArrayList<>();
    for (RemoteResult output : StageOutput.selectRemote(outputs)) {
      int sliceCount = (int) Math.ceilDiv(output.sumBytes(), splitBytes);
      for (int slice = 0; slice < sliceCount; slice++) {
        splits.add(
            new Split(
                output.toSource(new PageRange(0, 0, Partitioning.BUCKET_COUNT, slice, sliceCount)),
                output.sumBytes() / sliceCount));
      }
    }
    return splits;
  }

  /** Returns the outputs that have not been read. */
  private List<StageOutput> completeOutputs() {
    context.permit().runStages(stage::completeOutputs);
    List<StageOutput> unread = listUnreadOutputs();
    if (stage.listOutputs().size() - unread.size() < startedOutputs.size()) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE,
          "a storage node lost an intermediate result that cannot be computed again identically, after some rows were returned; the result exceeds the broker's free spill quota");
    }
    fetchedOutputs.retainCopies(unread);
    List<StageOutput> unfetched = List.copyOf(listUnfetchedOutputs());
    long byteCount = StageOutput.sumBytes(unfetched);
    if ((stage.mayRestart() || byteCount <= context.policy().maxGatherBytes())
        && byteCount <= fetchedOutputs.getAvailableBytes()) {
      unfetched.forEach(fetchedOutputs::fetchOutput);
    }
    if (stage.mayRestart()) {
      replicatedOutputs.replicateOutputs(listUnfetchedOutputs());
    }
    return unread;
  }

  private List<StageOutput> listUnreadOutputs() {
    return stage.listOutputs().stream().filter(output -> !startedOutputs.contains(output)).toList();
  }

  private List<RemoteResult> listUnfetchedOutputs() {
    return StageOutput.selectRemote(listUnreadOutputs()).stream()
        .filter(output -> !fetchedOutputs.hasCopy(output) && !replicatedOutputs.hasReplicas(output))
        .toList();
  }

  private void discardLostOutputs(Set<UUID> blamedIds) {
    stage.discardOutputs(
        RemoteResults.findLostResultIds(
            context.router(), listUnfetchedOutputs(), blamedIds, context.query()));
    unreadOutputs = null;
  }

  private void openOutput(StageOutput output) {
    if (output instanceof RemoteResult remote && !replicatedOutputs.hasReplicas(output)) {
      fetchedOutputs.fetchOutput(output);
      if (!fetchedOutputs.hasCopy(output)) {
        replicatedOutputs.replicateOutputs(List.of(remote));
      }
    }
    if (replicatedOutputs.hasReplicas(output)) {
      rows = replicatedOutputs.openRows(output);
      return;
    }
    reader =
        output instanceof StageOutput.OnBroker(TaskOutput local)
            ? local.openReader(context.policy().maxPageBytes())
            : fetchedOutputs.openReader(output);
    rows = reader.openRows(types, 0, 1);
  }

  private void closeReader() {
    rows.close();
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
    fetchedOutputs.close();
    replicatedOutputs.close();
    stage.close();
  }
}
