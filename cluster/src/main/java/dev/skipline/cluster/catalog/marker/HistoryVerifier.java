package dev.skipline.cluster.catalog.marker;

import dev.skipline.cluster.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.cluster.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.cluster.catalog.marker.MarkerReader.RollForward;
import dev.skipline.cluster.catalog.raft.LeaderTerm;
import dev.skipline.cluster.catalog.state.CatalogCodec;
import dev.skipline.cluster.catalog.state.CatalogCommand;
import dev.skipline.cluster.catalog.state.CatalogSnapshot;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leader's state holds every acknowledged commit. Raft cannot notice that most
 * members' disks were rolled back or lost; the storage nodes can.
 */
public final class HistoryVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryVerifier.class);

  private final LeaderTerm term;
  private final MarkerReader markers;
  private final CatalogCommand.Initialize initialization;

  /** The cluster IDs of storage nodes that were refused because they differ from the catalog's. */
  private final Map<NodeAddress, String> foreignNodes = new ConcurrentHashMap<>();

  /** Why the history is not verified, or null once it is. */
  private volatile @Nullable String problem;

  public HistoryVerifier(LeaderTerm term, RpcClient rpc, CatalogCommand.Initialize initialization) {
    this.term = term;
    this.initialization = initialization;
    markers = new MarkerReader(rpc);
    problem =
        term.isHistoryVerified()
            ? null
            : "the catalog is checking the commit markers on the storage nodes";
  }

  /** Returns why the state must not be served, or null. */
  public @Nullable String findRefusal() {
    if (!foreignNodes.isEmpty() && term.getState().nodes().isEmpty()) {
      return "the catalog is empty, but storage nodes hold an earlier cluster's data; run `skipline admin restore`";
    }
    return problem;
  }

  public void checkClusterId(Heartbeat heartbeat) {
    String clusterId = term.getState().clusterId();
    if (!heartbeat.clusterId().equals(clusterId)) {
      foreignNodes.put(heartbeat.address(), heartbeat.clusterId());
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "storage node %s belongs to cluster %s, but the catalog to cluster %s",
          heartbeat.address(),
          heartbeat.clusterId(),
          clusterId);
    }
  }

  /**
   * Makes one attempt to initialize a new cluster or to roll an old state forward, unless verified.
   */
  public synchronized void verifyHistory() {
    if (problem != null) {
      if (term.getState().clusterId().isEmpty()) {
        term.commitCommand(initialization);
      }
      RollForward result = markers.rollForward(term.getState());
      if (result.problem() == null) {
        installState(result.state());
      }
      problem = result.problem();
    }
    if (problem == null) {
      term.markHistoryVerified();
    }
  }

  /** Replaces an empty or unverifiable catalog, and returns the load version. Idempotent. */
  public synchronized long restoreCatalog(RestoreRequest request) {
    CatalogState current = term.getState();
    byte[] backup = request.backup();
    CatalogState base =
        backup == null
            ? recoverForeignState(current)
            : CatalogCodec.decodeRecord(CatalogSnapshot.class, backup).toState();
    if (base.clusterId().equals(current.clusterId())) {
      if (problem == null) {
        return current.loadVersion();
      }
      base = current.position() > base.position() ? current : base;
    } else if (!current.tables().isEmpty()) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot restore cluster %s: the catalog holds tables of cluster %s",
          base.clusterId(),
          current.clusterId());
    }
    RollForward result = markers.rollForward(base);
    if (result.problem() != null && !request.acceptDataLoss()) {
      throw new SqlException(
          SqlState.IO_ERROR, "cannot restore without data loss: " + result.problem());
    }
    installState(result.problem() == null ? result.state() : result.state().beginNewGeneration());
    problem = null;
    foreignNodes.clear();
    return term.getState().loadVersion();
  }

  /**
   * Returns the newest state in the refused nodes' markers, or {@code current} if none was refused.
   */
  private CatalogState recoverForeignState(CatalogState current) {
    Set<String> clusterIds = Set.copyOf(foreignNodes.values());
    if (clusterIds.isEmpty() && !current.nodes().isEmpty()) {
      return current;
    }
    CatalogState state =
        clusterIds.size() != 1
            ? CatalogState.EMPTY
            : markers
                .rollForward(
                    CatalogState.EMPTY,
                    clusterIds.iterator().next(),
                    List.copyOf(foreignNodes.keySet()))
                .state();
    if (state.position() == 0) {
      throw SqlException.of(
          SqlState.IO_ERROR,
          "found no commit markers of a single cluster on the storage nodes %s; start all of them, or name a backup",
          foreignNodes.keySet());
    }
    return state;
  }

  private void installState(CatalogState state) {
    CatalogState current = term.getState();
    if (state.position() > current.position() || !state.clusterId().equals(current.clusterId())) {
      LOGGER.warn(
          "Rolling the catalog forward from position {} to {}",
          current.position(),
          state.position());
      term.replaceState(CatalogSnapshot.of(state));
    }
  }
}
