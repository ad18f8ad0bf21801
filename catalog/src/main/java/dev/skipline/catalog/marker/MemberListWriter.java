package dev.skipline.catalog.marker;

import com.google.common.collect.Iterables;
import dev.skipline.catalog.marker.MarkerProtocol.MemberList;
import dev.skipline.catalog.marker.MarkerProtocol.PromiseRequest;
import dev.skipline.catalog.marker.MarkerProtocol.Target;
import dev.skipline.catalog.marker.MarkerProtocol.Transport;
import dev.skipline.catalog.raft.LeaderLog;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.RecoveryInfo;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the newest marked {@link MemberList} on every live storage node, so that any of them can
 * show that a log from before it is outdated. Thread-safe.
 */
final class MemberListWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberListWriter.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_MILLIS = 200;

  /** After these consecutive failures, a change of members treats a node as down. */
  private static final int MAX_FAILURE_COUNT = 3;

  /** One registration of a node: a restarted node's disk may be old. Guarded by the writer. */
  private static final class Recipient {
    final long registrationPosition;
    long storedPosition;
    int failureCount;
    boolean isWriting;

    Recipient(long registrationPosition) {
      this.registrationPosition = registrationPosition;
    }
  }

  private final LeaderLog log;
  private final Transport transport;
  private final Executor executor;

  /** By node ID. Guarded by this. */
  private final Map<Integer, Recipient> recipients = new TreeMap<>();

  MemberListWriter(LeaderLog log, Transport transport, Executor executor) {
    this.log = log;
    this.transport = transport;
    this.executor = executor;
  }

  /** Forgets everything, because a recovery may replace the history. */
  synchronized void reset() {
    recipients.clear();
  }

  /**
   * Starts a write to each live node that lacks the current list. A list stops every log that lacks
   * its entry, so it is sent only once the holders that the live nodes allow have marked that.
   */
  synchronized void startWrites() {
    CatalogState state = log.getState();
    RecoveryInfo recovery = state.recovery();
    if (log.getMarkedPosition() < recovery.position()
        || !MarkerHolders.selectHolders(state)
            .equals(Iterables.getLast(recovery.holderSets(), null))) {
      return;
    }
    recipients.keySet().retainAll(state.nodes().keySet());
    var list = new MemberList(MarkerHead.ofRecoveryInfo(state), recovery.memberSets());
    for (StorageNodeInfo node : state.nodes().values()) {
      Recipient recipient = getRecipient(state, node.id());
      if (node.isLive() && !recipient.isWriting && recipient.storedPosition < recovery.position()) {
        startWrite(recipient, node, new Target(state.getIncarnationId(), node.id()), list);
      }
    }
  }

  private void startWrite(
      Recipient recipient, StorageNodeInfo node, Target target, MemberList list) {
    recipient.isWriting = true;
    var _ =
        CompletableFuture.completedFuture(new PromiseRequest(target, 0, list))
            .thenComposeAsync(
                request ->
                    transport.call(node.address(), MarkerProtocol.PROMISE, request, CALL_TIMEOUT),
                executor)
            .whenCompleteAsync(
                (_, failure) -> {
                  synchronized (this) {
                    recipient.isWriting = false;
                    if (failure == null) {
                      recipient.storedPosition = list.head().position();
                      recipient.failureCount = 0;
                      notifyAll();
                    } else if (++recipient.failureCount == MAX_FAILURE_COUNT) {
                      LOGGER.warn(
                          "Storage node {} cannot store the catalog's member list: {}",
                          node.id(),
                          SqlException.from(failure).getMessage());
                    }
                  }
                },
                executor);
  }

  private Recipient getRecipient(CatalogState state, int nodeId) {
    long position = state.getNodeFiles(nodeId).registrationPosition();
    return recipients.compute(
        nodeId,
        (_, known) ->
            known != null && known.registrationPosition == position
                ? known
                : new Recipient(position));
  }

  /** Returns the live nodes that may yet store a list of {@code position} or a later one. */
  synchronized List<Integer> listPendingNodes(long position) {
    CatalogState state = log.getState();
    return state.nodes().keySet().stream()
        .filter(nodeId -> {
          Recipient recipient = getRecipient(state, nodeId);
          return MarkerHolders.isLive(state, nodeId)
              && recipient.storedPosition < position
              && recipient.failureCount < MAX_FAILURE_COUNT;
        })
        .toList();
  }

  /** Waits until no node is {@linkplain #listPendingNodes pending} for {@code position}. */
  synchronized void awaitStored(long position) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    startWrites();
    for (List<Integer> pendingIds = listPendingNodes(position);
        !pendingIds.isEmpty();
        pendingIds = listPendingNodes(position)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE,
            "the storage nodes %s have not stored the member list of position %d",
            CatalogRestore.describeNodes(log.getState(), pendingIds),
            position);
      }
      wait(POLL_MILLIS);
    }
  }
}
