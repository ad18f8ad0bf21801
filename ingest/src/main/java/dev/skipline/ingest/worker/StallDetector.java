package dev.skipline.ingest.worker;

import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Finds the nodes that a write should not wait for, by pinging all while one of its calls is slow.
 * Concurrent writes share their pings. It counts rounds, not time, so that a pause of this process
 * blames no node. Thread-safe.
 */
final class StallDetector {
  static final Duration ROUND_INTERVAL = Duration.ofMillis(250);

  private static final int PROMPT_ROUND_COUNT = 5;
  private static final int TOLERANT_ROUND_COUNT = 60;
  private static final Duration MIN_ROUND_DISTANCE = ROUND_INTERVAL.multipliedBy(9).dividedBy(10);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(15);

  private static final class Probe {
    CompletableFuture<Empty> ping = CompletableFuture.completedFuture(Empty.INSTANCE);
    int failedRoundCount;
    boolean hasAnswered;
  }

  private final RpcClient client;
  private final int delayRoundCount;
  private final int stalledRoundCount;

  /** A node is pinged five times within the time after which it counts as stalled. */
  private final Duration maxPingAge;

  private final Map<Integer, Probe> probes = new HashMap<>();
  private long roundNanos = System.nanoTime() - ROUND_INTERVAL.toNanos();

  private StallDetector(RpcClient client, int delayRoundCount, int stalledRoundCount) {
    this.client = client;
    this.delayRoundCount = delayRoundCount;
    this.stalledRoundCount = stalledRoundCount;
    maxPingAge = MIN_ROUND_DISTANCE.multipliedBy(stalledRoundCount / PROMPT_ROUND_COUNT);
  }

  /** For a write that a client waits for: it gives up on a node within two seconds of silence. */
  static StallDetector createPrompt(RpcClient client) {
    return new StallDetector(client, 0, PROMPT_ROUND_COUNT);
  }

  /**
   * For a background write: it pings only during a call of over 15 s, and tolerates 15 s of failed
   * pings.
   */
  static StallDetector createTolerant(RpcClient client) {
    return new StallDetector(client, TOLERANT_ROUND_COUNT, TOLERANT_ROUND_COUNT);
  }

  /** Returns whether a call that has been pending for {@code roundCount} rounds needs pings. */
  boolean isSlowCall(int roundCount) {
    return roundCount > delayRoundCount;
  }

  /**
   * Runs a round if one is due. Returns the stalled among the listed nodes, unless fewer than
   * {@code requiredCount} writable ones answer, in which case waiting is the write's only chance.
   */
  synchronized List<StorageNodeInfo> findStalledNodes(
      Supplier<List<StorageNodeInfo>> listNodes, int requiredCount) {
    long nowNanos = System.nanoTime();
    if (nowNanos - roundNanos < MIN_ROUND_DISTANCE.toNanos()) {
      return List.of();
    }
    roundNanos = nowNanos;
    List<StorageNodeInfo> nodes = listNodes.get();
    for (StorageNodeInfo node : nodes) {
      boolean isNew = !probes.containsKey(node.id());
      Probe probe = getProbe(node);
      probe.hasAnswered = !isNew && probe.ping.isDone() && !probe.ping.isCompletedExceptionally();
      probe.failedRoundCount = isNew || probe.hasAnswered ? 0 : probe.failedRoundCount + 1;
      if (probe.ping.isDone()) {
        probe.ping =
            client.sharePing(node.address(), FileProtocol.PING_DRIVE, maxPingAge, PING_TIMEOUT);
      }
    }
    return nodes.stream().filter(node -> node.isWritable() && getProbe(node).hasAnswered).count()
            < requiredCount
        ? List.of()
        : nodes.stream()
            .filter(node -> getProbe(node).failedRoundCount >= stalledRoundCount)
            .toList();
  }

  private Probe getProbe(StorageNodeInfo node) {
    return probes.computeIfAbsent(node.id(), _ -> new Probe());
  }
}
