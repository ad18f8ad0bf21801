package dev.skipline.ingest.worker;

import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Limits the tasks that writes keep in flight on each storage node. A task waits here, where any of
 * its candidates can still take it, so a slow node gets fewer tasks. Thread-safe.
 */
public final class NodeSlots {
  /** Requests are granted by descending priority, then by write, then in order of arrival. */
  private record Request(
      double priority,
      long writeId,
      long sequenceNumber,
      List<StorageNodeInfo> candidates,
      CompletableFuture<StorageNodeInfo> grant) {}

  private static final class Node {
    final NavigableSet<Request> requests =
        new TreeSet<>(
            Comparator.comparingDouble(Request::priority)
                .reversed()
                .thenComparingLong(Request::writeId)
                .thenComparingLong(Request::sequenceNumber));
    int slotCount = 1;
    int runningCount;
    long grantedCount;
  }

  private final Map<Integer, Node> nodes = new HashMap<>();
  private long nextSequenceNumber;

  private Node getNode(StorageNodeInfo node) {
    return nodes.computeIfAbsent(node.id(), _ -> new Node());
  }

  /**
   * Returns a future of the least busy of {@code candidates} once one has a free slot, which the
   * caller must {@linkplain #releaseSlot release} unless it cancels the future first.
   */
  synchronized CompletableFuture<StorageNodeInfo> requestSlot(
      List<StorageNodeInfo> candidates, double priority, long writeId) {
    Request request =
        new Request(priority, writeId, nextSequenceNumber++, candidates, new CompletableFuture<>());
    candidates.stream()
        .filter(candidate -> getNode(candidate).runningCount < getNode(candidate).slotCount)
        .min(
            Comparator.<StorageNodeInfo>comparingInt(candidate -> getNode(candidate).runningCount)
                .thenComparingLong(candidate -> getNode(candidate).grantedCount))
        .ifPresentOrElse(
            chosen -> grantSlot(request, chosen),
            () -> candidates.forEach(candidate -> getNode(candidate).requests.add(request)));
    return request.grant;
  }

  /** A node has one slot until this is called. */
  synchronized void setSlotCount(StorageNodeInfo node, int slotCount) {
    getNode(node).slotCount = slotCount;
    grantFreeSlots(node);
  }

  synchronized void releaseSlot(StorageNodeInfo node) {
    getNode(node).runningCount--;
    grantFreeSlots(node);
  }

  private void grantFreeSlots(StorageNodeInfo free) {
    Node node = getNode(free);
    while (node.runningCount < node.slotCount && !node.requests.isEmpty()) {
      Request request = node.requests.first();
      request.candidates.forEach(candidate -> getNode(candidate).requests.remove(request));
      // The request has the address that its own write knows.
      grantSlot(
          request,
          request.candidates.stream()
              .filter(candidate -> candidate.id() == free.id())
              .findFirst()
              .orElseThrow());
    }
  }

  private void grantSlot(Request request, StorageNodeInfo chosen) {
    if (request.grant.complete(chosen)) {
      getNode(chosen).runningCount++;
      getNode(chosen).grantedCount++;
    }
  }
}
