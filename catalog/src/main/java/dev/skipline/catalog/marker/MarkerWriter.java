package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.skipline.catalog.marker.MarkerProtocol.Coverage;
import dev.skipline.catalog.marker.MarkerProtocol.EntryBatch;
import dev.skipline.catalog.marker.MarkerProtocol.Marker;
import dev.skipline.catalog.marker.MarkerProtocol.PromiseRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.Transport;
import dev.skipline.catalog.marker.MarkerProtocol.WriteRequest;
import dev.skipline.catalog.raft.AppliedLog;
import dev.skipline.catalog.raft.LeaderLog;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.catalog.state.IncarnationStart;
import dev.skipline.catalog.state.RecoveryInfo;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ships a verified leader's entries to the marker holders, and decides which state clients may see.
 * Thread-safe.
 */
public final class MarkerWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerWriter.class);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_MILLIS = 200;
  private static final int ENTRIES_PER_SNAPSHOT = 2048;

  /** The calls of {@link #maintainMarkers} after which idle holders are asked about damage. */
  private static final int MAINTENANCE_CALLS_PER_POLL = 40;

  /** One registration of a holder: a restarted node's disk may be empty. Guarded by the writer. */
  private static final class Holder {
    final Target target;
    final NodeAddress address;
    final long registrationPosition;
    @Nullable Coverage coverage;
    boolean isExtending;
    boolean hasFailed;
    boolean needsPoll;
    long compactedInterval;

    Holder(Target target, NodeAddress address, long registrationPosition) {
      this.target = target;
      this.address = address;
      this.registrationPosition = registrationPosition;
    }
  }

  private final LeaderLog log;
  private final Transport transport;
  private final Executor executor;
  private final MemberListWriter memberLists;

  // Guarded by this.
  private final Map<Integer, Holder> holders = new TreeMap<>();
  private final NavigableMap<Long, AppliedLog> unservedLogs = new TreeMap<>();
  private long maintenanceCount;

  private volatile @Nullable AppliedLog servedLog;

  /** Held while the recovery information is changed; taken before the writer's own lock. */
  private final Object changeLock = new Object();

  private volatile @Nullable List<NodeAddress> intendedMembers;

  /** {@code executor} encodes markers and handles replies. */
  public MarkerWriter(LeaderLog log, Transport transport, Executor executor) {
    this.log = log;
    this.transport = transport;
    this.executor = executor;
    memberLists = new MemberListWriter(log, transport, executor);
  }

  /**
   * Returns the newest log whose changes to rows, schemas and users are all marked. It is null
   * until that is known of a log with everything that earlier leaders may have served.
   */
  public @Nullable AppliedLog findServedLog() {
    return servedLog;
  }

  /** Forgets everything, because a recovery may replace the history. */
  synchronized void reset() {
    holders.clear();
    unservedLogs.clear();
    servedLog = null;
    memberLists.reset();
  }

  /** Returns whether the request may be acknowledged. */
  synchronized boolean isMarked(CommandResult result) {
    AppliedLog served = servedLog;
    return served != null
        && log.getMarkedPosition() >= result.position()
        && served.state().findResult(result.requestId()) != null;
  }

  public synchronized void awaitMarked(CommandResult result) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + WRITE_TIMEOUT.toNanos();
    advanceMarkers();
    while (!isMarked(result)) {
      // It throws once the term has ended.
      CatalogState state = log.getState();
      if (System.nanoTime() - deadlineNanos > 0) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE,
            "too few of the storage nodes %s stored the commit marker of position %d",
            state.recovery().holderSets(),
            result.position());
      }
      wait(POLL_MILLIS);
    }
  }

  /** Returns whether no entry can be marked until a storage node returns. */
  public boolean isBlockedByDownHolders() {
    return areAllHoldersDown() && !MarkerHolders.areNearlyAllLive(log.getState());
  }

  /** Returns whether one of the holder sets has no live node. */
  public boolean areAllHoldersDown() {
    CatalogState state = log.getState();
    return state.recovery().holderSets().stream()
        .anyMatch(set -> set.stream().noneMatch(nodeId -> MarkerHolders.isLive(state, nodeId)));
  }

  /** Returns whether marking an entry needs a holder that {@code matchesNodeId} accepts. */
  public boolean dependsOnHolder(Predicate<Integer> matchesNodeId) {
    List<List<Integer>> sets = log.getState().recovery().holderSets();
    return !sets.isEmpty()
        && sets.getLast().stream().filter(matchesNodeId.negate()).count()
            < MarkerHolders.getWriteQuorum(sets.getLast());
  }

  /** Retries failed writes, and takes the next step of a change of holders or members. */
  public void maintainMarkers() {
    synchronized (changeLock) {
      RecoveryInfo changed = planHolderChange();
      if (changed != null) {
        log.commitCommand(new CatalogCommand.SetRecoveryInfo(changed));
      } else if (log.getMarkedPosition() != LeaderLog.UNVERIFIED && !areMembersRecorded()) {
        recordMembers();
      }
    }
    advanceMarkers();
    memberLists.startWrites();
  }

  /** Announces {@code members}, and waits until that is marked and on the live storage nodes. */
  public void publishMembers(List<NodeAddress> members) throws InterruptedException {
    CommandResult result = announceMembers(members);
    awaitMarked(result);
    memberLists.awaitStored(result.position());
  }

  /** Returns whether the live storage nodes have the member list of {@code position}. */
  boolean isMemberListStored(long position) {
    return memberLists.listPendingNodes(position).isEmpty();
  }

  /** Records {@code members} beside the current ones, until {@link #endMemberChange}. */
  CommandResult announceMembers(List<NodeAddress> members) {
    synchronized (changeLock) {
      intendedMembers = members;
      return recordMembers();
    }
  }

  public void endMemberChange() {
    intendedMembers = null;
  }

  private boolean areMembersRecorded() {
    List<List<NodeAddress>> recorded = log.getState().recovery().memberSets();
    List<List<NodeAddress>> current = listMemberSets();
    return recorded.size() == current.size() && toSets(recorded).equals(toSets(current));
  }

  private CommandResult recordMembers() {
    RecoveryInfo recovery = log.getState().recovery().withMemberSets(listMemberSets());
    log.commitCommand(new CatalogCommand.SetRecoveryInfo(recovery));
    CatalogState state = log.getState();
    return requireNonNull(state.findResult(state.getRequestId(state.position())));
  }

  private List<List<NodeAddress>> listMemberSets() {
    List<NodeAddress> intended = intendedMembers;
    List<List<NodeAddress>> sets = log.getVoterSets();
    return intended == null || toSets(sets).contains(Set.copyOf(intended))
        ? sets
        : Stream.concat(sets.stream(), Stream.of(intended)).toList();
  }

  static Set<Set<NodeAddress>> toSets(List<List<NodeAddress>> memberSets) {
    return memberSets.stream().map(Set::copyOf).collect(Collectors.toSet());
  }

  private synchronized @Nullable RecoveryInfo planHolderChange() {
    boolean isPollDue = ++maintenanceCount % MAINTENANCE_CALLS_PER_POLL == 0;
    for (Holder holder : holders.values()) {
      holder.hasFailed = false;
      holder.needsPoll |= isPollDue;
    }
    advanceMarkers();
    if (log.getMarkedPosition() == LeaderLog.UNVERIFIED) {
      return null;
    }
    CatalogState state = log.getState();
    RecoveryInfo recovery = state.recovery();
    List<Integer> selected = MarkerHolders.selectHolders(state);
    List<List<Integer>> sets = new ArrayList<>(recovery.holderSets());
    if (!selected.isEmpty() && (sets.isEmpty() || !sets.getLast().equals(selected))) {
      sets.remove(selected);
      sets.add(selected);
      return recovery.withHolderSets(List.copyOf(sets));
    }
    boolean canComplete =
        sets.size() > 1
            && getStoredPosition(
                    state, sets.getLast(), MarkerHolders.getWriteQuorum(sets.getLast()))
                >= recovery.position()
            && sets.stream().allMatch(set -> canRetire(state, set));
    return canComplete ? recovery.withHolderSets(List.of(sets.getLast())) : null;
  }

  /**
   * Returns whether a recovery that reads {@code set} learns of its successor. If most of the set
   * is down, all its live holders and all catalog members must know instead. A set may have no live
   * holder only if nearly all nodes are live.
   */
  private boolean canRetire(CatalogState state, List<Integer> set) {
    long position = state.recovery().position();
    List<Integer> live = set.stream().filter(id -> MarkerHolders.isLive(state, id)).toList();
    boolean isKnownToLiveNodes =
        live.isEmpty()
            ? MarkerHolders.areNearlyAllLive(state)
            : getStoredPosition(state, live, live.size()) >= position;
    return getStoredPosition(state, set, MarkerHolders.getChangeQuorum(set)) >= position
        || (isKnownToLiveNodes && log.isStoredOnAllMembers());
  }

  /** Starts a write to each idle holder that lags, and updates the marked position. */
  public synchronized void advanceMarkers() {
    AppliedLog applied = log.getAppliedLog();
    if (log.getMarkedPosition() == LeaderLog.UNVERIFIED) {
      return;
    }
    CatalogState state = applied.state();
    updateHolders(state);
    for (Holder holder : holders.values()) {
      if (holder.coverage != null && holder.coverage.supersedes(state)) {
        LOGGER.warn("Storage node {} has newer commit markers", holder.target.nodeId());
        log.setMarkedPosition(LeaderLog.UNVERIFIED);
        return;
      }
    }
    log.advanceMarkedPosition(computeMarkedPosition(state));
    updateServedLog(applied);
    notifyAll();
    Supplier<Marker> snapshot =
        Suppliers.memoize(() -> createMarker(state, 0, CatalogSnapshot.of(state)));
    for (Holder holder : holders.values()) {
      if (!holder.hasFailed) {
        startWrites(holder, applied, snapshot);
      }
    }
  }

  private void updateHolders(CatalogState state) {
    List<StorageNodeInfo> nodes =
        state.recovery().holderSets().stream()
            .flatMap(List::stream)
            .filter(state.nodes()::containsKey)
            .map(state::getNode)
            .toList();
    holders.keySet().retainAll(nodes.stream().map(StorageNodeInfo::id).toList());
    for (StorageNodeInfo node : nodes) {
      long registrationPosition = state.getNodeFiles(node.id()).registrationPosition();
      Holder known = holders.get(node.id());
      if (known == null
          || known.registrationPosition != registrationPosition
          || !known.address.equals(node.address())) {
        Target target = new Target(state.getLineage().getIncarnationId(), node.id());
        holders.put(node.id(), new Holder(target, node.address(), registrationPosition));
      }
    }
  }

  private long computeMarkedPosition(CatalogState state) {
    List<List<Integer>> sets = state.recovery().holderSets();
    int holderCount = sets.isEmpty() ? 0 : sets.getLast().size();
    if (holderCount < MarkerHolders.COPY_COUNT
        && holderCount < MarkerHolders.selectHolders(state).size()) {
      return 0; // More holders are about to be added.
    }
    if (sets.isEmpty()) {
      // After a restore without storage nodes, only the restored state is served.
      return state.nodes().isEmpty()
          ? state.position()
          : IncarnationStart.parseId(state.getIncarnationId()).position();
    }
    long position =
        getStoredPosition(state, sets.getLast(), MarkerHolders.getWriteQuorum(sets.getLast()));
    for (List<Integer> set : sets) {
      position =
          Math.min(position, getStoredPosition(state, set, MarkerHolders.getChangeQuorum(set)));
    }
    return position;
  }

  /** Returns the highest position of the current epoch that {@code count} nodes of a set store. */
  private long getStoredPosition(CatalogState state, List<Integer> set, int count) {
    return set.stream()
        .map(holders::get)
        .map(holder -> holder == null ? null : holder.coverage)
        .map(coverage ->
            coverage != null
                    && !coverage.isDamaged()
                    && coverage.head().epoch() == state.recovery().epoch()
                ? coverage.head().position()
                : 0)
        .sorted(Comparator.reverseOrder())
        .toList()
        .get(count - 1);
  }

  private void updateServedLog(AppliedLog applied) {
    AppliedLog served = servedLog;
    long safePosition =
        Math.max(log.getMarkedPosition(), served == null ? 0 : served.state().position());
    List<CatalogEntry> unmarked = applied.findEntriesAfter(safePosition);
    if (unmarked != null && unmarked.stream().allMatch(MarkerWriter::isInvisibleToClients)) {
      safePosition = applied.state().position();
    }
    unservedLogs.put(applied.state().position(), applied);
    Map.Entry<Long, AppliedLog> newest = unservedLogs.floorEntry(safePosition);
    if (newest != null) {
      servedLog = newest.getValue();
      unservedLogs.headMap(newest.getKey(), true).clear();
    }
  }

  /** Serving these before they are marked keeps queries running while the holders are down. */
  private static boolean isInvisibleToClients(CatalogEntry entry) {
    return switch (entry.command()) {
      case CatalogCommand.SetNodeHealth _,
          CatalogCommand.SetRecoveryInfo _,
          CatalogCommand.RegisterNode _,
          CatalogCommand.RemoveNode _,
          CatalogCommand.RecordBroker _,
          CatalogCommand.BeginWrite _,
          CatalogCommand.BeginStagedWrite _,
          CatalogCommand.AbortWrite _,
          CatalogCommand.AgeRemovals _,
          CatalogCommand.ChangeReplicas _,
          CatalogCommand.TombstoneOrphans _,
          CatalogCommand.ClearTombstones _ ->
          true;
      default -> false;
    };
  }

  private void startWrites(Holder holder, AppliedLog applied, Supplier<Marker> snapshot) {
    Coverage coverage = holder.coverage;
    if (!holder.isExtending
        && (holder.needsPoll || coverage == null || !coverage.hasIntactCopyOf(applied.state()))) {
      holder.isExtending = true;
      holder.needsPoll = false;
      startCall(
          () -> extendMarkers(holder, coverage, applied, snapshot),
          stored -> {
            holder.isExtending = false;
            holder.hasFailed = stored == null || stored.isDamaged();
            holder.coverage = stored == null ? coverage : stored;
          });
    }
    long interval = applied.state().position() / ENTRIES_PER_SNAPSHOT;
    if (coverage != null
        && coverage.hasMarkers()
        && interval > coverage.snapshotPosition() / ENTRIES_PER_SNAPSHOT
        && interval > holder.compactedInterval) {
      // One attempt per interval: on a full disk the batches continue without it.
      holder.compactedInterval = interval;
      startCall(() -> writeSnapshot(holder, snapshot), _ -> {});
    }
  }

  private CompletableFuture<Coverage> extendMarkers(
      Holder holder, @Nullable Coverage coverage, AppliedLog applied, Supplier<Marker> snapshot) {
    if (coverage == null || coverage.hasIntactCopyOf(applied.state())) {
      var request = new PromiseRequest(holder.target, 0);
      return transport.call(holder.address, MarkerProtocol.PROMISE, request, WRITE_TIMEOUT);
    }
    MarkerHead base = coverage.head();
    List<CatalogEntry> entries =
        base.isInHistoryOf(applied.state()) ? applied.findEntriesAfter(base.position()) : null;
    if (entries == null || coverage.isDamaged()) {
      return writeSnapshot(holder, snapshot);
    }
    Marker batch = createMarker(applied.state(), base.position(), new EntryBatch(entries));
    var request = new WriteRequest(holder.target, base, batch);
    return transport.call(holder.address, MarkerProtocol.WRITE, request, WRITE_TIMEOUT);
  }

  private CompletableFuture<Coverage> writeSnapshot(Holder holder, Supplier<Marker> snapshot) {
    var request = new WriteRequest(holder.target, MarkerHead.NONE, snapshot.get());
    return transport.call(holder.address, MarkerProtocol.WRITE.asBulk(), request, WRITE_TIMEOUT);
  }

  private static Marker createMarker(CatalogState state, long fromPosition, Record content) {
    return new Marker(
        state.clusterId(), fromPosition, MarkerHead.of(state), CatalogCodec.encodeRecord(content));
  }

  /** Calls {@code onCompletion} under the lock, with null if the call failed. */
  private void startCall(
      Supplier<CompletableFuture<Coverage>> call, Consumer<@Nullable Coverage> onCompletion) {
    var _ =
        CompletableFuture.completedFuture(call)
            .thenComposeAsync(Supplier::get, executor)
            .whenCompleteAsync(
                (coverage, failure) -> {
                  if (failure != null) {
                    LOGGER.debug("Cannot write a commit marker", failure);
                  }
                  synchronized (this) {
                    onCompletion.accept(coverage);
                    advanceMarkers();
                  }
                },
                executor);
  }
}
