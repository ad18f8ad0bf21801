package dev.skipline.broker.stage;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.RemoteResults;
import dev.skipline.broker.dispatch.StageOutput;
import dev.skipline.broker.dispatch.TaskScheduler;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.exchange.FragmentRunner;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.InputReader;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.SourceLostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies, on other storage nodes, of the outputs for which the broker has no space. Each has the
 * same rows in the same order, so a read can continue on any of them. Not thread-safe.
 */
final class ReplicatedOutputs implements AutoCloseable {
  /** Includes the original. Queries continue after the loss of any two nodes. */
  private static final int REPLICA_COUNT = 3;

  private static final int MAX_PREFERRED_NODE_COUNT = 3;

  private final StageContext context;
  private final List<DataType> types;
  private final RemoteResults copies;
  private final IdentityHashMap<StageOutput, List<RemoteResult>> replicasByOutput =
      new IdentityHashMap<>();
  private boolean hasFailed;

  ReplicatedOutputs(StageContext context, List<DataType> types) {
    this.context = context;
    this.types = types;
    copies = new RemoteResults(context.router());
  }

  /** An output seems to be lost before it has its replicas. */
  static final class OriginalLostException extends SqlException {
    /** The outputs known to be unreachable. */
    final transient Set<UUID> blamedIds;

    OriginalLostException(Set<UUID> blamedIds) {
      super(SqlState.CLUSTER_UNAVAILABLE, "a storage node lost a result during its replication");
      this.blamedIds = blamedIds;
    }
  }

  /**
   * Replicates all {@code outputs}, or none if the nodes lack the space or it throws {@link
   * OriginalLostException}.
   */
  void replicateOutputs(List<RemoteResult> outputs) {
    List<List<RemoteResult>> replicaSets = new ArrayList<>();
    for (RemoteResult output : outputs) {
      if (!hasFailed && !hasReplicas(output)) {
        replicaSets.add(new ArrayList<>(List.of(output)));
      }
    }
    try {
      addReplicas(replicaSets);
      replicaSets.removeIf(replicas -> replicas.size() == 1);
      replicaSets.forEach(replicas -> replicasByOutput.put(replicas.getFirst(), replicas));
    } catch (SqlException failure) {
      replicaSets.forEach(this::discardCopies);
      if (failure instanceof OriginalLostException) {
        throw failure;
      }
      context.query().checkCancellation();
      hasFailed = true;
    }
  }

  /** Runs rounds of copy tasks until one adds no replica. */
  private void addReplicas(List<List<RemoteResult>> replicaSets) {
    for (boolean hasAddedReplica = !replicaSets.isEmpty(); hasAddedReplica; ) {
      CopyTasks work = new CopyTasks(replicaSets);
      List<Integer> tasks =
          IntStream.range(0, replicaSets.size())
              .filter(task -> !work.listPreferredNodeIds(task).isEmpty())
              .boxed()
              .toList();
      List<RemoteResult> sources = replicaSets.stream().map(List::getFirst).toList();
      try (TaskScheduler scheduler =
          new TaskScheduler(
              context.router(), context.query(), work, tasks, sources, new HashSet<>())) {
        if (!scheduler.runTasks()) {
          throw new OriginalLostException(scheduler.getBlamedResultIds());
        }
      }
      hasAddedReplica = work.hasAddedReplica;
    }
  }

  /** Returns some live nodes for a further replica, in a new zone if there is one. */
  private List<Integer> chooseTargetNodeIds(List<RemoteResult> replicas) {
    if (replicas.size() == REPLICA_COUNT) {
      return List.of();
    }
    Map<Integer, String> zones = context.router().getZonesByNodeId();
    List<Integer> nodeIds = new ArrayList<>(zones.keySet());
    nodeIds.removeIf(nodeId -> {
      RoutedNode node = context.router().findNode(nodeId);
      return node == null || node.isDown() || holdsReplica(node, replicas);
    });
    Collections.shuffle(nodeIds);
    List<String> usedZones =
        replicas.stream().map(replica -> zones.getOrDefault(replica.node().getId(), "")).toList();
    List<Integer> newZoneNodeIds =
        nodeIds.stream().filter(nodeId -> !usedZones.contains(zones.get(nodeId))).toList();
    return (newZoneNodeIds.isEmpty() ? nodeIds : newZoneNodeIds)
        .stream().limit(MAX_PREFERRED_NODE_COUNT).toList();
  }

  private static boolean holdsReplica(RoutedNode node, List<RemoteResult> replicas) {
    return replicas.stream().anyMatch(replica -> replica.node().getId() == node.getId());
  }

  private void discardCopies(List<RemoteResult> replicas) {
    copies.discardResults(replicas.subList(1, replicas.size()));
  }

  /** One round, in which each task adds a replica to the set with its index. */
  private final class CopyTasks implements TaskScheduler.Work {
    private final List<List<RemoteResult>> replicaSets;
    private final List<List<Integer>> targetNodeIds;
    private final ExchangeProtocol.EncodedFragment fragment;
    private long progressNanos = System.nanoTime();
    private boolean hasAddedReplica;

    CopyTasks(List<List<RemoteResult>> replicaSets) {
      this.replicaSets = replicaSets;
      targetNodeIds =
          replicaSets.stream().map(ReplicatedOutputs.this::chooseTargetNodeIds).toList();
      List<ColumnReference> columns = new ArrayList<>();
      types.forEach(type -> columns.add(new ColumnReference(columns.size(), type)));
      fragment =
          ExchangeProtocol.EncodedFragment.encode(
              Fragment.of(Fragment.createInput(0, columns), new Partitioning.Single()));
    }

    @Override
    public TaskRequest<ReadProtocol.Reply> createRequest(int task) {
      List<StageOutput> source = List.of(replicaSets.get(task).getFirst());
      ExchangePolicy policy = context.policy();
      return TaskRequest.encode(
          ExchangeProtocol.RUN_FRAGMENT,
          new ExchangeProtocol.FragmentTask(
              fragment,
              List.of(StageContext.createInput(source, PageRange.ofBuckets(0, 1), null, 0)),
              new FragmentRunner.Runs(new int[] {0, 1}, 0),
              new ExchangeProtocol.TaskLimits(
                  0, policy.maxOutputMemoryBytes(), policy.maxPageBytes())));
    }

    @Override
    public List<Integer> listPreferredNodeIds(int task) {
      return targetNodeIds.get(task);
    }

    /** A task whose other nodes stay unreachable ends on one that has a replica. */
    @Override
    public boolean allowsNode(int task, RoutedNode node) {
      return !holdsReplica(node, replicaSets.get(task))
          || System.nanoTime() - progressNanos > RoutingPolicy.MIN_STALL_NANOS;
    }

    @Override
    public boolean acceptResult(int task, RoutedNode node, ReadProtocol.Body body) {
      if (body instanceof ReadProtocol.RetainedResult held) {
        if (holdsReplica(node, replicaSets.get(task))) {
          context.router().discardResult(node.getAddress(), held.resultId());
        } else {
          RemoteResult copy = new RemoteResult(node, held, List.of());
          copies.addResult(copy);
          copy.recordOutput(context.query().getStatistics());
          replicaSets.get(task).add(copy);
          progressNanos = System.nanoTime();
          hasAddedReplica = true;
        }
      }
      return true;
    }
  }

  boolean hasReplicas(StageOutput output) {
    return replicasByOutput.containsKey(output);
  }

  /** Returns the rows of an output that has replicas. Closing the cursor discards its copies. */
  BatchCursor openRows(StageOutput output) {
    return new FailoverCursor(requireNonNull(replicasByOutput.remove(output)));
  }

  /** Continues on the next replica after a loss, and fails once each has failed twice in a row. */
  private final class FailoverCursor implements BatchCursor {
    private final List<RemoteResult> replicas;
    private int replicaIndex = -1;
    private @Nullable InputReader reader;
    private BatchCursor rows = () -> null;
    private long returnedRowCount;
    private long readRowCount;

    FailoverCursor(List<RemoteResult> replicas) {
      this.replicas = replicas;
    }

    @Override
    public @Nullable Batch readBatch() {
      for (int lossCount = 0; ; ) {
        try {
          if (reader == null) {
            openNextReplica();
          }
          Batch batch = rows.readBatch();
          if (batch == null) {
            return null;
          }
          readRowCount += batch.rowCount();
          if (readRowCount > returnedRowCount) {
            int newRowCount = (int) (readRowCount - returnedRowCount);
            returnedRowCount = readRowCount;
            return batch.sliceRows(batch.rowCount() - newRowCount, newRowCount);
          }
        } catch (SourceLostException loss) {
          closeReader();
          if (++lossCount == 2 * replicas.size()) {
            throw loss;
          }
        }
        context.query().checkCancellation();
      }
    }

    private void openNextReplica() {
      replicaIndex = (replicaIndex + 1) % replicas.size();
      readRowCount = 0;
      reader =
          context.openReader(
              StageContext.createInput(
                  List.of(replicas.get(replicaIndex)), PageRange.ALL, null, 0));
      rows = reader.openRows(types, 0, 1);
    }

    private void closeReader() {
      if (reader != null) {
        reader.close();
        reader = null;
      }
    }

    @Override
    public void close() {
      closeReader();
      discardCopies(replicas);
    }
  }

  @Override
  public void close() {
    replicasByOutput.clear();
    copies.close();
  }
}
