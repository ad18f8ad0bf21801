package dev.skipline.catalog.marker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import dev.skipline.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Announcement;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerReader.Reply;
import dev.skipline.catalog.marker.MarkerReader.RollForward;
import dev.skipline.catalog.marker.MarkerReader.Source;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.IncarnationStart;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.RecoveryInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Computes the state of one restore. It calls only storage nodes that have announced themselves, so
 * a backup restored into a second catalog never touches the nodes of the first.
 *
 * @param current the state that the restore would replace
 * @param findOtherQuorum describes members of a state that may still be serving it
 * @param importedId see {@link IncarnationStart}; 0 to keep that of the earlier incarnations
 */
record CatalogRestore(
    MarkerReader reader,
    CatalogState current,
    Announcements announcements,
    Function<CatalogState, @Nullable String> findOtherQuorum,
    long importedId) {
  /** The epochs of one incarnation, so that no marker of an earlier one can be the newest. */
  private static final long EPOCHS_PER_INCARNATION = 1_000_000_000L;

  /**
   * A position in the last generation that a release without incarnations is assumed to have begun.
   * Each of its forced restores began one, which only the markers of that history show.
   */
  private static final long LAST_UNRECORDED_POSITION = 9_000_000_000_000L;

  /**
   * Returns the first state of the new incarnation, or null if the current state is to be kept.
   *
   * @param isWorking whether the current state is verified and can be changed
   * @param nonce makes the ID of the new incarnation unique
   */
  @Nullable CatalogState planState(
      RestoreRequest request, boolean isWorking, String nonce, List<List<NodeAddress>> voterSets) {
    byte[] content = request.backup();
    CatalogState backup =
        content == null
            ? null
            : CatalogCodec.decodeRecord(CatalogSnapshot.class, content).toState();
    String clusterId = backup != null ? backup.clusterId() : chooseClusterId();
    boolean isSameCluster = clusterId.equals(current.clusterId());
    if (!isSameCluster && !current.isUnused()) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot restore cluster %s: the catalog holds tables of cluster %s",
          clusterId,
          current.clusterId());
    }
    if (isSameCluster && isWorking && (backup != null || !current.nodes().isEmpty())) {
      return null;
    }
    String nodeIncarnationId = announcements.findIncarnationId(clusterId);
    String otherClusterId = announcements.findOtherClusterId(current);
    if (backup != null && nodeIncarnationId == null && otherClusterId != null) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "cannot restore the backup of cluster %s: the storage nodes belong to cluster %s",
          clusterId,
          otherClusterId);
    }
    if (backup != null
        && nodeIncarnationId == null
        && request.acceptDataLoss()
        && !isSameCluster
        && !current.recovery().foreignNodes().isEmpty()) {
      throw SqlException.of(
          SqlState.IO_ERROR,
          "cannot check that the backup is of this cluster: start one of the storage nodes %s, or empty the catalog again if all are lost",
          current.recovery().foreignNodes());
    }
    List<Source> sources = listSources(id -> id.equals(nodeIncarnationId));
    List<Reply> replies = reader.collectPromises(sources, 0);
    RollForward found = reader.rollForward(CatalogState.EMPTY, replies);
    for (CatalogState base : new CatalogState[] {backup, isSameCluster ? current : null}) {
      if (base != null && isUsableBase(base, found.state(), nodeIncarnationId)) {
        found = reader.rollForward(base, replies);
      }
    }
    if (found.state().nodes().isEmpty() && backup == null) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "found no readable commit markers; start all storage nodes, or name a backup");
    }
    Lineage lineage = found.state().getLineage();
    sources = listSources(id -> id.equals(nodeIncarnationId) || lineage.descendsFrom(id));
    replies = reader.collectPromises(sources, 0);
    checkComplete(request, found, replies);
    // The promises stop a surviving leader of the old incarnation.
    long epoch = MarkerReader.chooseEpoch(found.state(), replies);
    replies = reader.collectPromises(sources, epoch);
    found = reader.rollForward(found.state(), replies);
    boolean isComplete = checkComplete(request, found, replies);
    // The names of unreadable markers still show their positions.
    long markerPosition =
        replies.stream().mapToLong(reply -> reply.coverage().head().position()).max().orElse(0);
    return beginIncarnation(
        found.state(), isComplete, replies, markerPosition, nodeIncarnationId, nonce, voterSets);
  }

  /**
   * Continues a restore that no storage node took part in, if the first nodes to arrive are of an
   * incarnation or generation that its backup did not know; otherwise returns null. Without
   * holders, the current state has acknowledged no change.
   */
  @Nullable CatalogState planStateForLateNodes(List<List<NodeAddress>> voterSets) {
    if (current.recovery().restoreIds().isEmpty() || !current.recovery().holderSets().isEmpty()) {
      return null;
    }
    String nodeIncarnationId = announcements.findIncarnationId(current.clusterId());
    long usedPosition = findAbandonedPosition();
    if (nodeIncarnationId == null
        || (usedPosition == 0 && current.getLineage().descendsFrom(nodeIncarnationId))) {
      return null;
    }
    String nonce =
        UUID.nameUUIDFromBytes((current.getIncarnationId() + nodeIncarnationId).getBytes(UTF_8))
            .toString();
    return beginIncarnation(
        current, false, List.of(), usedPosition, nodeIncarnationId, nonce, voterSets);
  }

  /**
   * Returns the position of the newest announced marker if it precedes the current incarnation but
   * reaches its positions; otherwise 0. Earlier releases began generations without incarnations, so
   * nodes with neither markers nor an earlier restore may have taken part in any of those.
   */
  private long findAbandonedPosition() {
    IncarnationStart start = IncarnationStart.parseId(current.getIncarnationId());
    Lineage lineage = current.getLineage();
    List<Announcement> nodes =
        announcements.listAnnouncements().stream()
            .filter(
                node -> node.incarnationId() != null && lineage.descendsFrom(node.incarnationId()))
            .toList();
    if (!nodes.isEmpty()
        && current.recovery().restoreIds().size() == 1
        && nodes.stream().noneMatch(node -> node.coverage().hasMarkers())) {
      return LAST_UNRECORDED_POSITION;
    }
    return nodes.stream()
        .map(node -> node.coverage().head())
        .max(Comparator.naturalOrder())
        .filter(head -> head.epoch() < start.epoch() && head.position() >= start.position())
        .map(MarkerHead::position)
        .orElse(0L);
  }

  /**
   * Returns the successor of {@code restored} that nodes of {@code nodeIncarnationId} can join.
   * Unless {@code isComplete}, it skips every ID that a lost commit may have used, and has no
   * holders until the leader chooses them among the live nodes.
   */
  private CatalogState beginIncarnation(
      CatalogState restored,
      boolean isComplete,
      List<Reply> replies,
      long markerPosition,
      @Nullable String nodeIncarnationId,
      String nonce,
      List<List<NodeAddress>> voterSets) {
    List<String> restoreIds = new ArrayList<>(restored.recovery().restoreIds());
    if (nodeIncarnationId != null && !restored.getLineage().descendsFrom(nodeIncarnationId)) {
      restoreIds.add(nodeIncarnationId);
    }
    long usedEpoch = MarkerReader.chooseEpoch(restored, replies);
    boolean precedesIncarnations = restored.recovery().memberSets().isEmpty();
    long usedPosition =
        Math.max(markerPosition, precedesIncarnations ? LAST_UNRECORDED_POSITION : 0);
    long maxImportedId = importedId;
    for (String restoreId : restoreIds) {
      IncarnationStart start = IncarnationStart.parseId(restoreId);
      usedEpoch = Math.max(usedEpoch, start.epoch());
      usedPosition = Math.max(usedPosition, start.position());
      maxImportedId = Math.max(maxImportedId, start.importedId());
    }
    long epoch = (usedEpoch / EPOCHS_PER_INCARNATION + 1) * EPOCHS_PER_INCARNATION;
    CatalogState state = restored;
    if (!isComplete) {
      state = markAbsentNodesDown(restored, replies, nonce);
      do {
        state = state.beginNewGeneration();
      } while (state.position() <= Math.max(usedPosition, maxImportedId));
    }
    restoreIds.add(
        new IncarnationStart(epoch, state.position() + 1, maxImportedId).formatId(nonce));
    RecoveryInfo recovery =
        new RecoveryInfo(
            state.recovery().position(),
            List.copyOf(restoreIds),
            state.clusterId().equals(current.clusterId())
                ? current.recovery().replacedClusterId()
                : current.clusterId(),
            epoch,
            isComplete ? MarkerHolders.getHolderSets(restored) : List.of(),
            voterSets,
            List.of());
    return state.applyEntry(
        new CatalogEntry(nonce, 0, new CatalogCommand.SetRecoveryInfo(recovery)));
  }

  private String chooseClusterId() {
    String otherId = current.isUnused() ? announcements.findOtherClusterId(current) : null;
    return otherId != null ? otherId : current.clusterId();
  }

  /** A state of another history is used only if the markers give none. */
  private boolean isUsableBase(
      CatalogState base, CatalogState best, @Nullable String nodeIncarnationId) {
    boolean isOfSameHistory =
        nodeIncarnationId == null
            || base.getLineage().getIncarnationId().equals(nodeIncarnationId)
            || (base.position() == current.position()
                && current.getLineage().equals(base.getLineage())
                && current.getLineage().descendsFrom(nodeIncarnationId));
    return best.position() == 0 || (isOfSameHistory && !MarkerHead.of(best).supersedes(base));
  }

  private List<Source> listSources(Predicate<String> acceptsIncarnation) {
    List<Source> sources = new ArrayList<>();
    for (Announcement node : announcements.listAnnouncements()) {
      String incarnationId = node.incarnationId();
      Integer nodeId = node.nodeId();
      if (incarnationId != null && nodeId != null && acceptsIncarnation.test(incarnationId)) {
        sources.add(new Source(node.address(), new Target(incarnationId, nodeId)));
      }
    }
    return sources;
  }

  /** Throws if a marked entry may be missing, unless the request accepts that. */
  private boolean checkComplete(RestoreRequest request, RollForward found, List<Reply> replies) {
    String problem =
        found.problem() != null ? found.problem() : findMissingNodes(found.state(), replies);
    if (problem == null) {
      problem = new ReadQuorum(found.state(), replies).findNewerMemberList();
    }
    if (problem == null && found.state().clusterId().equals(current.clusterId())) {
      // This catalog was not lost, so it may be a member's old disk beside a working group.
      problem = findOtherQuorum.apply(found.state());
    }
    if (problem != null && !request.acceptDataLoss()) {
      throw new SqlException(SqlState.IO_ERROR, "cannot restore without data loss: " + problem);
    }
    return problem == null;
  }

  /**
   * Requires every holder, since one alone may know of its set's successor; nearly all nodes for a
   * small set, or if an emptied holder may have been that one; and a majority of the nodes that are
   * not empty, so that the few nodes of a trial restore cannot pass for the cluster.
   */
  private @Nullable String findMissingNodes(CatalogState state, List<Reply> replies) {
    Set<Integer> answeredIds = MarkerReader.collectNodeIds(replies, false);
    for (Announcement node : announcements.listAnnouncements()) {
      if (node.clusterId() == null
          || (node.clusterId().equals(current.clusterId())
              && !current.clusterId().equals(state.clusterId()))) {
        // An empty disk, which may have joined the empty catalog, replaces the node at its address.
        state.nodes().values().stream()
            .filter(known -> known.address().equals(node.address()))
            .forEach(known -> answeredIds.add(known.id()));
      }
    }
    Set<Integer> intactIds = MarkerReader.collectNodeIds(replies, true);
    for (List<Integer> holders : MarkerHolders.getHolderSets(state)) {
      List<Integer> missing =
          holders.stream()
              .filter(id -> state.nodes().containsKey(id) && !answeredIds.contains(id))
              .toList();
      if (!missing.isEmpty()) {
        return "start the storage nodes %s, which may hold newer commit markers"
            .formatted(describeNodes(state, missing));
      }
      List<Integer> empty = holders.stream().filter(id -> !intactIds.contains(id)).toList();
      if ((holders.size() < MarkerHolders.COPY_COUNT
              && !MarkerHolders.areNearlyAllPresent(state, answeredIds::contains))
          || (!empty.isEmpty()
              && MarkerHolders.canHideEntry(state, holders, answeredIds, intactIds))) {
        return "start the other storage nodes, which may have replaced the marker holders %s"
            .formatted(describeNodes(state, holders));
      }
      if (empty.size() >= MarkerHolders.getWriteQuorum(holders)) {
        return "the storage nodes %s have lost their commit markers"
            .formatted(describeNodes(state, empty));
      }
    }
    Set<Integer> absentIds = new HashSet<>(state.nodes().keySet());
    absentIds.removeAll(answeredIds);
    String incarnationId = announcements.findIncarnationId(state.clusterId());
    long ownCount =
        replies.stream()
            .filter(reply -> reply.source().target().incarnationId().equals(incarnationId))
            .count();
    long otherCount = absentIds.size() + replies.size() - ownCount;
    return ownCount > otherCount && !state.nodes().isEmpty()
        ? null
        : "only %d of the %d storage nodes have contacted this catalog as nodes of incarnation %s"
            .formatted(ownCount, state.nodes().size(), incarnationId);
  }

  private static CatalogState markAbsentNodesDown(
      CatalogState state, List<Reply> replies, String nonce) {
    Set<Integer> answeredIds = MarkerReader.collectNodeIds(replies, false);
    Map<Integer, NodeHealth> health =
        Maps.toMap(
            state.nodes().keySet(),
            id -> answeredIds.contains(id) ? NodeHealth.UP : NodeHealth.DOWN);
    return state.applyEntry(
        new CatalogEntry(nonce + "-health", 0, new CatalogCommand.SetNodeHealth(health)));
  }

  static List<String> describeNodes(CatalogState state, List<Integer> nodeIds) {
    return nodeIds.stream()
        .filter(state.nodes()::containsKey)
        .map(nodeId -> nodeId + " at " + state.getNode(nodeId).address())
        .toList();
  }
}
