package dev.skipline.broker.dispatch;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.storage.part.FileId;
import dev.skipline.worker.read.StealProtocol;
import dev.skipline.worker.read.StealProtocol.ChunkRange;
import dev.skipline.worker.read.StealProtocol.StealReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Moves the unstarted chunks of one query's late requests, the <i>victims</i>, to replicas that
 * have no request of it, the <i>thieves</i>. See journal/work-stealing.md.
 */
final class WorkStealer<T> {
  /** The elapsed time and the rows of accepted requests. */
  private record Throughput(double nanos, double rowCount) {
    static final Throughput NONE = new Throughput(0, 0);

    Throughput plus(Throughput other) {
      return new Throughput(nanos + other.nanos, rowCount + other.rowCount);
    }
  }

  private final Router router;
  private final Dispatcher.Protocol<T> protocol;
  private final DivisibleTasks<T> division;
  private final IntPredicate isAvoided;
  private final Map<RoutedNode, Throughput> throughputsByNode = new HashMap<>();
  private Throughput totalThroughput = Throughput.NONE;
  private int acceptedCount;
  private int stolenRequestCount;
  private long checkNanos = System.nanoTime();

  /** {@code isAvoided} tests the ID of a node that has failed this query. */
  WorkStealer(
      Router router,
      Dispatcher.Protocol<T> protocol,
      DivisibleTasks<T> division,
      IntPredicate isAvoided) {
    this.router = router;
    this.protocol = protocol;
    this.division = division;
    this.isAvoided = isAvoided;
  }

  /** Takes an answered request as the measure of its node's speed. */
  void recordAcceptance(Attempt<T> attempt) {
    acceptedCount++;
    Throughput throughput =
        new Throughput(
            (double) (attempt.replyNanos - attempt.startNanos), (double) attempt.rowCount);
    throughputsByNode.merge(attempt.node, throughput, Throughput::plus);
    totalThroughput = totalThroughput.plus(throughput);
  }

  /**
   * Asks late requests for chunks, once half of all have answered.
   *
   * @param usedCpuNanos the CPU time of the answered requests, which limits the added ones
   * @param listener is called on another thread once a victim's {@code stealReply} is done
   */
  void offerSteals(
      Collection<Attempt<T>> running, long usedCpuNanos, Consumer<Attempt<T>> listener) {
    long nowNanos = System.nanoTime();
    if (running.size() > acceptedCount + 1
        || nowNanos - checkNanos < RoutingPolicy.STEAL_CHECK_NANOS) {
      return;
    }
    checkNanos = nowNanos;
    if (running.stream().noneMatch(attempt -> isOfferDue(attempt, nowNanos - attempt.startNanos))) {
      return;
    }
    long requestNanos = RoutingPolicy.REQUEST_NANOS + division.estimateRequestNanos();
    long allowedCount =
        RoutingPolicy.MIN_STEAL_REQUESTS
            + (long) (RoutingPolicy.STEAL_CPU_RATIO * usedCpuNanos / requestNanos)
            - stolenRequestCount;
    Set<RoutedNode> busyNodes = new HashSet<>();
    for (Attempt<T> attempt : running) {
      allowedCount -= attempt.stealReply == null ? 0 : attempt.offeredThiefCount;
      if (attempt.isScanning()) {
        busyNodes.add(attempt.node);
      }
    }
    for (Attempt<T> victim : running) {
      long elapsedNanos = nowNanos - victim.startNanos;
      if (allowedCount <= 0 || !isOfferDue(victim, elapsedNanos)) {
        continue;
      }
      long minGainNanos =
          Math.max(
              RoutingPolicy.MIN_STEAL_GAIN_NANOS, elapsedNanos / RoutingPolicy.STEAL_GAIN_DIVISOR);
      victim.nextOfferNanos = elapsedNanos + minGainNanos;
      StealPlanner.Limits limits =
          new StealPlanner.Limits(
              node ->
                  busyNodes.contains(node)
                      ? Double.POSITIVE_INFINITY
                      : estimateNanosPerRow(node, victim),
              requestNanos,
              minGainNanos,
              (int) Math.min(allowedCount, Integer.MAX_VALUE),
              // With no answered request, the thieves' speed is a guess.
              acceptedCount == 0 ? 0.5 : 1);
      List<StealPlanner.PlannedOffer> offers =
          new StealPlanner<>(router, protocol, division, limits).planOffers(victim);
      if (!offers.isEmpty()) {
        sendOffers(victim, offers, listener);
        allowedCount -= victim.offeredThiefCount;
      }
    }
  }

  private boolean isOfferDue(Attempt<T> attempt, long elapsedNanos) {
    return attempt.scanId != 0
        && elapsedNanos >= Math.max(RoutingPolicy.MIN_STEAL_AGE_NANOS, attempt.nextOfferNanos)
        && attempt.stealReply == null
        && attempt.isScanning()
        && !attempt.node.isSilent()
        && attempt.hasExclusiveTasks();
  }

  /** Returns infinity for a node that should get no chunks. */
  private double estimateNanosPerRow(RoutedNode node, Attempt<T> victim) {
    if (isAvoided.test(node.getId()) || node.isSlow() || !node.isHealthy()) {
      return Double.POSITIVE_INFINITY;
    }
    double typicalNanos =
        totalThroughput.rowCount > 0
            ? totalThroughput.nanos / totalThroughput.rowCount
            : RoutingPolicy.UNMEASURED_THIEF_FACTOR * protocol.getNanosPerRow();
    // A small request says little about its node.
    double priorRowCount = 1 + victim.rowCount / 8.0;
    Throughput throughput =
        throughputsByNode
            .getOrDefault(node, Throughput.NONE)
            .plus(new Throughput(typicalNanos * priorRowCount, priorRowCount));
    return throughput.nanos
        / throughput.rowCount
        * (node.readsFromDisk() || victim.node.readsFromDisk()
            ? RoutingPolicy.COLD_THIEF_FACTOR
            : 1);
  }

  private void sendOffers(
      Attempt<T> victim, List<StealPlanner.PlannedOffer> offers, Consumer<Attempt<T>> listener) {
    offers.forEach(planned -> victim.thievesByRange.put(planned.offer().range(), planned.thief()));
    victim.offeredThiefCount =
        (int) offers.stream().map(StealPlanner.PlannedOffer::thief).distinct().count();
    CompletableFuture<StealReply> reply =
        router
            .getClient()
            .call(
                victim.node.getAddress(),
                StealProtocol.STEAL_CHUNKS,
                new StealProtocol.StealRequest(
                    victim.scanId, offers.stream().map(StealPlanner.PlannedOffer::offer).toList()),
                Dispatcher.REQUEST_TIMEOUT);
    victim.stealReply = reply;
    var _ = reply.whenComplete((_, _) -> listener.accept(victim));
  }

  /** Returns the ranges that {@code victim} has released in a new answer to an offer. */
  List<ChunkRange> takeStealReply(Attempt<T> victim) {
    CompletableFuture<StealReply> future = victim.stealReply;
    if (future == null || !future.isDone()) {
      return List.of();
    }
    victim.stealReply = null;
    if (future.isCompletedExceptionally()) {
      // The outcome is unknown, so a later offer could name a released range with another thief.
      victim.scanId = 0;
      return List.of();
    }
    StealReply reply = future.join();
    if (reply.claimedCount() > victim.claimedCount) {
      victim.claimedCount = reply.claimedCount();
      victim.progressNanos = System.nanoTime() - victim.startNanos;
    }
    return reply.releasedRanges();
  }

  /**
   * Removes the chunks of {@code ranges} from the tasks of {@code victim}, which no other request
   * may have, and returns a request for each thief.
   */
  List<Attempt<T>> moveChunks(Attempt<T> victim, List<ChunkRange> ranges) {
    Map<FileId, List<ChunkRange>> rangesBySegment =
        ranges.stream().collect(Collectors.groupingBy(ChunkRange::segment));
    Map<RoutedNode, Attempt<T>> attemptsByThief = new LinkedHashMap<>();
    for (DispatchedTask<T> task : victim.tasks) {
      Map<RoutedNode, List<ChunkRange>> rangesByThief = new LinkedHashMap<>(0);
      for (ChunkRange range : rangesBySegment.getOrDefault(task.file.id(), List.of())) {
        rangesByThief
            .computeIfAbsent(
                requireNonNull(victim.thievesByRange.get(range)), _ -> new ArrayList<>())
            .add(range);
      }
      rangesByThief.forEach((thief, thiefRanges) -> {
        IntPredicate isStolen =
            chunk -> thiefRanges.stream().anyMatch(range -> range.containsChunk(chunk));
        T value = selectChunks(task.value, isStolen);
        if (division.getChunks(value).length > 0) {
          task.value = selectChunks(task.value, isStolen.negate());
          DispatchedTask<T> stolen = new DispatchedTask<>(value, task.file);
          stolen.failedNodeIds.addAll(task.failedNodeIds);
          attemptsByThief
              .computeIfAbsent(thief, Attempt::new)
              .addTask(stolen, protocol.getRowCount(value));
        }
      });
    }
    victim.tasks.removeIf(task -> division.getChunks(task.value).length == 0);
    victim.rowCount =
        victim.tasks.stream().mapToLong(task -> protocol.getRowCount(task.value)).sum();
    stolenRequestCount += attemptsByThief.size();
    return List.copyOf(attemptsByThief.values());
  }

  private T selectChunks(T task, IntPredicate isSelected) {
    return division.selectChunks(
        task, Arrays.stream(division.getChunks(task)).filter(isSelected).toArray());
  }
}
