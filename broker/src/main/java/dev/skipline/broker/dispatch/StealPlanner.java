package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.worker.read.StealProtocol.ChunkRange;
import dev.skipline.worker.read.StealProtocol.Offer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Divides one running request into chunk ranges, and schedules them from its last one on idle
 * replicas. Only its node knows its progress, and so decides which ranges it releases.
 */
final class StealPlanner<T> {
  /** Bounds the size of a call; a range never spans segments. */
  private static final int MAX_OFFER_COUNT = 256;

  private static final int RANGES_PER_REQUEST = 16;

  /** An offer and the replica that would read its range. */
  record PlannedOffer(Offer offer, RoutedNode thief) {}

  /**
   * @param nanosPerRow returns a node's elapsed time per row; infinity if it cannot take chunks
   * @param requestNanos the elapsed time that a request adds to that of its rows
   * @param minGainNanos the least time that a released range must save
   */
  record Limits(
      ToDoubleFunction<RoutedNode> nanosPerRow,
      long requestNanos,
      long minGainNanos,
      int maxThiefCount,
      double maxShare) {}

  private final Router router;
  private final Dispatcher.Protocol<T> protocol;
  private final DivisibleTasks<T> division;
  private final Limits limits;
  private final Map<RoutedNode, Double> busyNanosByThief = new HashMap<>();
  private final Map<RoutedNode, Double> nanosPerRowByNode = new HashMap<>();

  StealPlanner(
      Router router, Dispatcher.Protocol<T> protocol, DivisibleTasks<T> division, Limits limits) {
    this.router = router;
    this.protocol = protocol;
    this.division = division;
    this.limits = limits;
  }

  /** Returns offers by ascending completion time. They leave {@code victim} at least one chunk. */
  List<PlannedOffer> planOffers(Attempt<T> victim) {
    int totalCount = countChunks(victim.tasks);
    int rangeChunkCount = Math.ceilDiv(totalCount, RANGES_PER_REQUEST);
    int availableCount = Math.min(totalCount - 1, (int) (limits.maxShare * totalCount));
    List<PlannedOffer> offers = new ArrayList<>();
    for (List<DispatchedTask<T>> tasks : groupBySegment(victim.tasks).reversed()) {
      int[] chunks =
          tasks.stream()
              .flatMapToInt(task -> Arrays.stream(division.getChunks(task.value)))
              .sorted()
              .toArray();
      double rowsPerChunk =
          (double) tasks.stream().mapToLong(task -> protocol.getRowCount(task.value)).sum()
              / chunks.length;
      for (int end = chunks.length; end > 0; ) {
        int start = Math.max(0, end - rangeChunkCount);
        // Tasks with different filters can share a chunk.
        while (start > 0 && chunks[start - 1] == chunks[start]) {
          start--;
        }
        availableCount -= end - start;
        if (availableCount < 0 || offers.size() == MAX_OFFER_COUNT) {
          return sortOffers(offers);
        }
        RoutedNode thief = assignRows(tasks.getFirst(), rowsPerChunk * (end - start));
        if (thief != null) {
          ChunkRange range =
              new ChunkRange(tasks.getFirst().file.id(), chunks[start], chunks[end - 1] + 1);
          long completionNanos =
              busyNanosByThief.getOrDefault(thief, 0.0).longValue()
                  + limits.requestNanos
                  + limits.minGainNanos;
          offers.add(new PlannedOffer(new Offer(range, end - start, completionNanos), thief));
        }
        end = start;
      }
    }
    return sortOffers(offers);
  }

  private static List<PlannedOffer> sortOffers(List<PlannedOffer> offers) {
    offers.sort(Comparator.comparingLong(planned -> planned.offer.completionNanos()));
    return offers;
  }

  private int countChunks(List<DispatchedTask<T>> tasks) {
    return tasks.stream().mapToInt(task -> division.getChunks(task.value).length).sum();
  }

  private List<List<DispatchedTask<T>>> groupBySegment(List<DispatchedTask<T>> tasks) {
    return List.copyOf(
        tasks.stream()
            .collect(
                Collectors.groupingBy(
                    task -> task.file.id(), LinkedHashMap::new, Collectors.toList()))
            .values());
  }

  /** Adds the rows to the replica that ends them first. One more request must gain enough too. */
  private @Nullable RoutedNode assignRows(DispatchedTask<T> task, double rowCount) {
    RoutedNode best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    double bestBusyNanos = 0;
    for (int nodeId : task.file.replicas()) {
      RoutedNode node = router.findNode(nodeId);
      if (node == null || task.failedNodeIds.contains(nodeId)) {
        continue;
      }
      boolean isNew = !busyNanosByThief.containsKey(node);
      double busyNanos =
          busyNanosByThief.getOrDefault(node, 0.0)
              + rowCount
                  * nanosPerRowByNode.computeIfAbsent(node, limits.nanosPerRow::applyAsDouble);
      double cost = busyNanos + (isNew ? limits.minGainNanos : 0);
      if (cost < bestCost && !(isNew && busyNanosByThief.size() >= limits.maxThiefCount)) {
        best = node;
        bestCost = cost;
        bestBusyNanos = busyNanos;
      }
    }
    if (best != null) {
      busyNanosByThief.put(best, bestBusyNanos);
    }
    return best;
  }
}
