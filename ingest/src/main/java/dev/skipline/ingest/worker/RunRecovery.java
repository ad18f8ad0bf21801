package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.ingest.worker.WriteProtocol.BuildRequest;
import dev.skipline.ingest.worker.WriteProtocol.FetchRequest;
import dev.skipline.ingest.worker.WriteProtocol.RunId;
import dev.skipline.ingest.worker.WriteProtocol.RunLocation;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcServer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the runs of nodes that are lost while a {@link Shuffle} builds its segments. Segments
 * that were already built from them are kept. Their sources can no longer be verified, so what they
 * fetched is compared with the new runs instead. Thread-safe.
 */
public final class RunRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunRecovery.class);
  private static final int MAX_REPLACED_NODE_COUNT = 1000;

  /** The coordinators that keep the input of the runs. */
  public interface Owners {
    /** See {@link SplitUploader#relocateRuns}. */
    List<RunLocation> relocateRuns(long writeId, NodeAddress lostNode);
  }

  private record Build(BuildRequest request, Map<NodeAddress, Long> checksumsByNode) {}

  private final WriteJob job;
  private final Owners owners;
  private final Collection<RunSet> runSets;
  private final Queue<Build> builds = new ConcurrentLinkedQueue<>();
  private final Set<NodeAddress> replacedNodes = ConcurrentHashMap.newKeySet();
  private final Set<NodeAddress> irreplaceableNodes = ConcurrentHashMap.newKeySet();
  private int replacementCount;

  /** If set, it ends each remaining build. */
  private volatile @Nullable LostRunsException loss;

  RunRecovery(WriteJob job, Owners owners, Collection<RunSet> runSets) {
    this.job = job;
    this.owners = owners;
    this.runSets = runSets;
  }

  /** Returns those of {@code sources} that a call need not wait for if they stall. */
  List<NodeAddress> selectReplaceable(Collection<NodeAddress> sources) {
    return sources.stream().filter(node -> !irreplaceableNodes.contains(node)).toList();
  }

  /** Replaces the stalled nodes that have runs. Builds wait for the irreplaceable ones. */
  void replaceStalledNodes() {
    checkRunsExist();
    for (NodeAddress node : selectReplaceable(job.listStalledNodes())) {
      var _ = tryReplaceNode(node);
    }
  }

  /** Moves all runs away from {@code node}, and returns whether it has none left. */
  synchronized boolean tryReplaceNode(NodeAddress node) {
    checkRunsExist();
    List<RunId> lostIds = listRunsByNode().getOrDefault(node, List.of());
    if (lostIds.isEmpty()) {
      return true;
    }
    if (irreplaceableNodes.contains(node) || ++replacementCount > MAX_REPLACED_NODE_COUNT) {
      irreplaceableNodes.add(node);
      return false;
    }
    replacedNodes.add(node);
    try {
      var relocations =
          lostIds.stream()
              .map(RunId::writeId)
              .distinct()
              .map(id -> RpcServer.runBlocking(() -> owners.relocateRuns(id, node)))
              .toList();
      Map<RunId, RunLocation> moved = new HashMap<>();
      relocations.forEach(relocation ->
          SqlException.joinFuture(relocation).forEach(run -> moved.put(run.id(), run)));
      if (!moved.keySet().containsAll(lostIds)) {
        throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "some runs were not sorted again");
      }
      runSets.forEach(runs -> runs.relocateRuns(moved));
      return true;
    } catch (LostRunsException failure) {
      loss = failure;
      throw failure;
    } catch (SqlException failure) {
      LOGGER.warn(
          "Write {} cannot replace the sorted rows on {}: {}",
          job.getWriteId(),
          node,
          failure.getMessage());
      irreplaceableNodes.add(node);
      return false;
    }
  }

  private void checkRunsExist() {
    LostRunsException failure = loss;
    if (failure != null) {
      throw failure;
    }
  }

  private Map<NodeAddress, List<RunId>> listRunsByNode() {
    Map<NodeAddress, List<RunId>> runIdsByNode = new HashMap<>();
    for (RunSet runs : runSets) {
      runs.findRuns(Integer.MIN_VALUE, Integer.MAX_VALUE, null, null)
          .forEach((node, runIds) ->
              runIdsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).addAll(runIds));
    }
    return runIdsByNode;
  }

  void recordBuild(BuildRequest request, WriteProtocol.BuildResult result) {
    builds.add(new Build(request, result.checksumsByNode()));
  }

  /**
   * Returns whether the recorded builds fetched from replaced nodes what the new runs hold, and
   * forgets those builds.
   */
  boolean verifyBuilds(QueryContext context) {
    if (replacedNodes.isEmpty()) {
      return true;
    }
    Map<RunId, NodeAddress> nodesByRun = new HashMap<>();
    listRunsByNode().forEach((node, runIds) -> runIds.forEach(id -> nodesByRun.put(id, node)));
    AtomicBoolean isConsistent = new AtomicBoolean(true);
    TaskGroup checks = new TaskGroup(job.getMaxTaskCount());
    for (Build build = builds.poll(); build != null; build = builds.poll()) {
      Build checked = build;
      for (NodeAddress node : replacedNodes) {
        if (checked.checksumsByNode.containsKey(node)) {
          checks.startTask(
              () -> {
                if (!matchesNewRuns(checked, node, nodesByRun)) {
                  isConsistent.set(false);
                }
              },
              context);
        }
      }
    }
    checks.awaitTasks(context);
    return isConsistent.get();
  }

  private boolean matchesNewRuns(
      Build build, NodeAddress replacedNode, Map<RunId, NodeAddress> nodesByRun) {
    Map<NodeAddress, List<RunId>> newRuns =
        build.request.runIdsByNode().getOrDefault(replacedNode, List.of()).stream()
            .collect(Collectors.groupingBy(id -> requireNonNull(nodesByRun.get(id))));
    long checksum = 0;
    try {
      for (Map.Entry<NodeAddress, List<RunId>> runs : newRuns.entrySet()) {
        FetchRequest request = new FetchRequest(runs.getValue(), build.request.selection(), 0);
        checksum +=
            job.awaitCall(
                    job.getClient()
                        .getRelayRouter()
                        .call(
                            runs.getKey(),
                            WriteProtocol.CHECKSUM,
                            request,
                            WriteProtocol.WORK_TIMEOUT),
                    List.of(runs.getKey()))
                .sum();
      }
    } catch (SqlException _) {
      return false;
    }
    return Long.valueOf(checksum).equals(build.checksumsByNode.get(replacedNode));
  }
}
