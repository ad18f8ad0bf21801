package dev.skipline.catalog.marker;

import com.google.common.base.Joiner;
import com.google.common.collect.Iterables;
import dev.skipline.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Announcement;
import dev.skipline.catalog.marker.MarkerProtocol.Transport;
import dev.skipline.catalog.marker.MarkerReader.Reply;
import dev.skipline.catalog.marker.MarkerReader.RollForward;
import dev.skipline.catalog.raft.AppliedLog;
import dev.skipline.catalog.raft.LeaderLog;
import dev.skipline.catalog.raft.MemberStatus;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.RestoreEditor;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a leader's state holds every marked entry. Raft cannot notice that most members'
 * disks were rolled back or lost; the storage nodes can. Thread-safe.
 */
public final class HistoryVerifier {
  private static final Logger LOGGER = LoggerFactory.getLogger(HistoryVerifier.class);
  private static final String CHECKING =
      "the catalog is checking the commit markers on the storage nodes";

  private final LeaderLog log;
  private final MarkerReader reader;
  private final MarkerSearch search;
  private final MarkerWriter writer;
  private final Announcements announcements;
  private final CatalogCommand.Initialize initialization;

  /** The leader's {@code --catalog} option, which a rollback of its disk does not change. */
  private final List<NodeAddress> configuredMembers;

  /** Why the last verification failed. */
  private volatile String problem = CHECKING;

  public HistoryVerifier(
      LeaderLog log,
      Transport transport,
      MarkerWriter writer,
      Announcements announcements,
      CatalogCommand.Initialize initialization,
      List<NodeAddress> configuredMembers) {
    this.configuredMembers = configuredMembers;
    this.log = log;
    this.writer = writer;
    this.announcements = announcements;
    this.initialization = initialization;
    reader = new MarkerReader(transport);
    search = new MarkerSearch(transport, announcements);
  }

  /** Returns why the leader must neither serve nor change the state, or null. */
  public @Nullable String findRefusal() {
    if (log.getMarkedPosition() == LeaderLog.UNVERIFIED) {
      return problem;
    }
    List<NodeAddress> foreignNodes = announcements.listForeignNodes(log.getState());
    return foreignNodes.isEmpty()
        ? null
        : "the catalog is empty, but storage nodes hold an earlier cluster's data; run `skipline admin restore`, or restart the nodes %s with empty directories to discard that data"
            .formatted(foreignNodes);
  }

  public void checkVerified() {
    String refusal = findRefusal();
    if (refusal != null) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, refusal);
    }
  }

  /**
   * Throws unless the members may change to {@code members}. A single member's disk from before the
   * change would be a quorum, so its option must already show that the disk may be outdated.
   */
  public void checkMemberChange(List<NodeAddress> members) {
    checkVerified();
    List<NodeAddress> voters = log.getVoterSets().getFirst();
    List<NodeAddress> added = members.stream().filter(member -> !voters.contains(member)).toList();
    if (voters.size() == 1 && !added.isEmpty() && Collections.disjoint(added, configuredMembers)) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the --catalog option of the only member lists none of %s, so an old copy of its disk could serve without them; start them, restart %s with --catalog %s, and repeat the command",
          added,
          voters.getFirst(),
          Joiner.on(',').join(Iterables.concat(voters, added)));
    }
  }

  /** Returns the log that clients may see, or throws CLUSTER_UNAVAILABLE. */
  public AppliedLog getServedLog() {
    checkVerified();
    if (writer.findServedLog() == null) {
      writer.advanceMarkers();
    }
    AppliedLog served = writer.findServedLog();
    if (served == null) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the catalog is writing commit markers to the storage nodes %s",
          log.getState().recovery().holderSets());
    }
    return served;
  }

  /** Makes one attempt to initialize a new cluster or to recover an old state, unless verified. */
  public synchronized void verifyHistory() {
    if (log.getState().clusterId().isEmpty()) {
      log.commitCommand(initialization);
    }
    installState(createRestore(0).planStateForLateNodes(log.getVoterSets()));
    if (hasAnnouncedNewerMarkers()) {
      log.setMarkedPosition(LeaderLog.UNVERIFIED);
    }
    if (log.getMarkedPosition() == LeaderLog.UNVERIFIED) {
      String failure = recoverHistory();
      if (failure != null && !failure.equals(problem)) {
        LOGGER.warn("Not serving: {}", failure);
      }
      problem = failure == null ? CHECKING : failure;
    }
    if (log.getMarkedPosition() != LeaderLog.UNVERIFIED) {
      recordForeignNodes();
    }
  }

  /** Makes the refusal of an empty catalog outlast elections, restarts and those nodes' silence. */
  private void recordForeignNodes() {
    CatalogState state = log.getState();
    List<NodeAddress> foreignNodes = announcements.listForeignNodes(state);
    if (!foreignNodes.equals(state.recovery().foreignNodes())) {
      log.commitCommand(
          new CatalogCommand.SetRecoveryInfo(state.recovery().withForeignNodes(foreignNodes)));
      LOGGER.warn("The storage nodes that hold an earlier cluster's data are now {}", foreignNodes);
    }
  }

  private boolean hasAnnouncedNewerMarkers() {
    List<Announcement> announced = announcements.listAnnouncements();
    CatalogState state = log.getState();
    return announced.stream()
        .anyMatch(node ->
            state.getLineage().getIncarnationId().equals(node.incarnationId())
                && node.coverage().hasMarkers()
                && node.coverage().head().supersedes(state));
  }

  /** Returns why the history is still unverified, or null. */
  private @Nullable String recoverHistory() {
    CatalogState current = log.getState();
    MarkerSearch.Result result =
        search.findNewestState(current, current.getLineage().getIncarnationId());
    List<Reply> replies = result.replies();
    RollForward found = result.found();
    // Promises stop the previous epoch's writes, so none is requested for an attempt that must
    // fail.
    String failure = findProblem(found, replies);
    if (failure != null) {
      String incarnationId = announcements.findIncarnationId(current.clusterId());
      return incarnationId == null || current.getLineage().descendsFrom(incarnationId)
          ? failure
          : "the storage nodes have joined the restored catalog %s, which the members' disks do not know; if that catalog is not running, run `skipline admin restore`"
              .formatted(incarnationId);
    }
    long epoch = found.state().recovery().epoch();
    if (!MarkerHolders.getHolderSets(found.state()).isEmpty()) {
      long newEpoch = MarkerReader.chooseEpoch(found.state(), replies);
      replies =
          reader.collectPromises(replies.stream().map(Reply::source).toList(), newEpoch).stream()
              .filter(reply -> reply.coverage().promisedEpoch() == newEpoch)
              .toList();
      found = reader.rollForward(found.state(), replies);
      failure = findProblem(found, replies);
      epoch = newEpoch;
    }
    if (failure == null) {
      beginEpoch(current, found.state(), epoch);
    }
    return failure;
  }

  private void beginEpoch(CatalogState current, CatalogState recovered, long epoch) {
    writer.reset();
    if (!MarkerHead.of(recovered).equals(MarkerHead.of(current))) {
      LOGGER.warn(
          "Rolling the catalog forward from position {} to {}",
          current.position(),
          recovered.position());
      log.replaceState(CatalogSnapshot.of(recovered));
    }
    log.commitCommand(
        new CatalogCommand.SetRecoveryInfo(
            recovered
                .recovery()
                .withEpoch(epoch)
                .withHolderSets(MarkerHolders.getHolderSets(recovered))
                .withMemberSets(log.getVoterSets())));
    log.setMarkedPosition(0);
    writer.advanceMarkers();
  }

  private @Nullable String findProblem(RollForward found, List<Reply> replies) {
    if (found.problem() != null) {
      return found.problem();
    }
    ReadQuorum quorum = new ReadQuorum(found.state(), replies);
    String failure = quorum.findMissingHolders(log.isStoredOnAllMembers());
    if (failure != null) {
      return failure;
    }
    failure = findOtherQuorum(found.state());
    if (failure != null && MarkerHead.of(found.state()).supersedes(log.getState())) {
      log.reportSuccessors(found.state().recovery().memberSets());
    }
    if (failure == null) {
      failure = findGreaterLog(found.state(), quorum);
    }
    if (failure == null) {
      failure = quorum.findNewerMemberList();
    }
    if (failure == null) {
      failure = findHiddenMemberChange(found.state(), quorum, replies);
    }
    return failure != null ? failure : quorum.findMissingMemberLists();
  }

  /**
   * Describes a running member outside this log whose own log is greater, or returns null. The
   * markers replace that log only if every holder has answered and they name its members. A catalog
   * without storage nodes is exempt, since it is less than any log and may await a restore.
   */
  private @Nullable String findGreaterLog(CatalogState state, ReadQuorum quorum) {
    if (state.nodes().isEmpty()) {
      return null;
    }
    List<Integer> absentIds = quorum.listAbsentHolders();
    Set<Set<NodeAddress>> markedSets = MarkerWriter.toSets(state.recovery().memberSets());
    for (var greater : log.findGreaterLogs().entrySet()) {
      if (!absentIds.isEmpty() || !markedSets.contains(Set.copyOf(greater.getValue()))) {
        return "the running catalog member %1$s has a later log with the members %2$s, but this member's log names %3$s; if %1$s was removed, stop it. Otherwise keep its directory, stop all members with old disks, and start the current ones among them with new, empty directories and the current members as --catalog"
            .formatted(greater.getKey(), greater.getValue(), log.getVoterSets());
      }
    }
    return absentIds.isEmpty() || log.isDiscoveryComplete() ? null : CHECKING;
  }

  /**
   * Describes absent holders if a storage node, or a single member's option, lists members that
   * this log lacks, or returns null. The log's voters may all be removed members and an old disk,
   * and after two storage disks were rolled back, any one holder may have the only marker of the
   * change.
   */
  private @Nullable String findHiddenMemberChange(
      CatalogState state, ReadQuorum quorum, List<Reply> replies) {
    List<Integer> absentIds = quorum.listAbsentHolders();
    if (absentIds.isEmpty()) {
      return null;
    }
    Set<NodeAddress> listedMembers = new LinkedHashSet<>();
    replies.stream()
        .map(reply -> reply.coverage().catalogMembers())
        .filter(Objects::nonNull)
        .forEach(listedMembers::addAll);
    if (log.getVoterSets().getFirst().size() == 1) {
      listedMembers.addAll(configuredMembers);
    }
    List<NodeAddress> nonVoters = log.listNonVoters(List.copyOf(listedMembers));
    return nonVoters.isEmpty()
        ? null
        : "running nodes list the catalog members %s, but this member's log names %s and may be outdated; start the storage nodes %s, or restart the running nodes with the current members as --catalog"
            .formatted(
                nonVoters, log.getVoterSets(), CatalogRestore.describeNodes(state, absentIds));
  }

  /** Describes members of {@code state} that could be serving without this log, or returns null. */
  private @Nullable String findOtherQuorum(CatalogState state) {
    List<List<NodeAddress>> memberSets = state.recovery().memberSets();
    Set<Set<NodeAddress>> voterSets = MarkerWriter.toSets(log.getVoterSets());
    boolean isSucceeded = Collections.disjoint(voterSets, MarkerWriter.toSets(memberSets));
    for (List<NodeAddress> members : memberSets) {
      if (!voterSets.contains(Set.copyOf(members)) && canFormOtherQuorum(members, isSucceeded)) {
        return "the commit markers name the catalog members %s, but this member's log names %s; start it with those members as --catalog. If all members have old disks, start those members with empty directories and run `skipline admin restore`"
            .formatted(members, log.getVoterSets());
      }
    }
    return null;
  }

  /**
   * If {@code members} have succeeded this log's members, a majority of them must follow this log.
   * A log keeps its ID through changes of members, so one that votes only by its own entries does
   * not count.
   */
  private boolean canFormOtherQuorum(List<NodeAddress> members, boolean isSucceeded) {
    Map<NodeAddress, MemberStatus> statuses = log.fetchStatusesInLog(members);
    if (!isSucceeded) {
      return statuses.size() < (members.size() + 1) / 2;
    }
    List<NodeAddress> voters = log.getVoterSets().stream().flatMap(List::stream).toList();
    long followerCount =
        statuses.entrySet().stream()
            .filter(member ->
                voters.contains(member.getKey())
                    || !member.getValue().hasStoredVoter(member.getKey()))
            .count();
    return followerCount <= members.size() / 2;
  }

  /**
   * Begins a new incarnation, unless the catalog is working. The result is served once the storage
   * nodes have joined it and {@link #verifyHistory} has succeeded.
   */
  public synchronized void restoreCatalog(RestoreRequest request, String nonce) {
    verifyHistory();
    CatalogRestore restore = createRestore(0);
    boolean isWorking = findRefusal() == null && !writer.areAllHoldersDown();
    installState(restore.planState(request, isWorking, nonce, log.getVoterSets()));
  }

  /**
   * Begins an incarnation that records {@code importedId}, if the restore of a backup needs one. It
   * is a restore without data loss, and is served like one.
   */
  public synchronized void recordImportedId(long importedId, String nonce) {
    checkVerified();
    CatalogRestore restore = createRestore(importedId);
    CatalogState state = restore.current();
    if (!RestoreEditor.needsIncarnation(state, importedId)) {
      return;
    }
    // A restore calls only announced nodes, and those of a working catalog do not announce.
    for (Reply reply : search.findNewestState(state, state.getIncarnationId()).replies()) {
      announcements.recordAnnouncement(
          new Announcement(
              reply.source().address(),
              state.getIncarnationId(),
              state.clusterId(),
              reply.source().target().nodeId(),
              reply.coverage()));
    }
    var request = new RestoreRequest(CatalogCodec.encodeRecord(CatalogSnapshot.of(state)), false);
    installState(restore.planState(request, false, nonce, log.getVoterSets()));
  }

  private CatalogRestore createRestore(long importedId) {
    return new CatalogRestore(
        reader, log.getState(), announcements, this::findOtherQuorum, importedId);
  }

  private void installState(@Nullable CatalogState restored) {
    if (restored != null) {
      LOGGER.warn(
          "Restoring load version {} as catalog incarnation {}",
          restored.loadVersion(),
          restored.getIncarnationId());
      log.setMarkedPosition(LeaderLog.UNVERIFIED);
      writer.reset();
      log.replaceState(CatalogSnapshot.of(restored));
    }
  }
}
