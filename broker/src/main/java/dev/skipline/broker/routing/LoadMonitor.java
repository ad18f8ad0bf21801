package dev.skipline.broker.routing;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.admission.ClusterLoad;
import dev.skipline.core.task.Overload;
import dev.skipline.worker.read.ReadProtocol.NodeLoad;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sums the storage nodes' reports for admission. Thread-safe. */
final class LoadMonitor implements Admission.LoadSource {
  private static final long SUMMARY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_REPORT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The overload in an older report may have ended. */
  private static final long MAX_OVERLOAD_AGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Summary(ClusterLoad load, long nanos) {}

  /** A large cluster is probed in parts, oldest report first, since every broker does this. */
  private static final int MIN_PROBE_COUNT = 32;

  private static final int REFRESHES_PER_PASS = 10;

  private final Supplier<Collection<RoutedNode>> nodes;
  private volatile Summary summary;
  private volatile long refreshNanos = System.nanoTime() - MAX_REPORT_AGE_NANOS;

  LoadMonitor(Supplier<Collection<RoutedNode>> nodes) {
    this.nodes = nodes;
    summary =
        new Summary(sumReports(System.nanoTime()), System.nanoTime() - SUMMARY_INTERVAL_NANOS);
  }

  @Override
  public ClusterLoad getLoad() {
    long nowNanos = System.nanoTime();
    Summary latest = summary;
    if (nowNanos - latest.nanos >= SUMMARY_INTERVAL_NANOS) {
      latest = new Summary(sumReports(nowNanos), nowNanos);
      summary = latest;
    }
    return latest.load;
  }

  private ClusterLoad sumReports(long nowNanos) {
    int nodeCount = 0;
    int coreCount = 0;
    long memoryBytes = 0;
    List<Overload> cpuOverloads = new ArrayList<>();
    List<Overload> diskOverloads = new ArrayList<>();
    for (RoutedNode node : nodes.get()) {
      if (node.isReachable()) {
        NodeLoad load = node.getLoad();
        nodeCount++;
        coreCount += load.coreCount();
        memoryBytes += load.memoryBytes();
        if (node.getLoadAgeNanos(nowNanos) < MAX_OVERLOAD_AGE_NANOS) {
          Optional.ofNullable(load.cpuOverload()).ifPresent(cpuOverloads::add);
          Optional.ofNullable(load.diskOverload()).ifPresent(diskOverloads::add);
        }
      }
    }
    return new ClusterLoad(
        Math.max(1, nodeCount),
        Math.max(1, coreCount),
        Math.max(NodeLoad.UNKNOWN.memoryBytes() / 16, memoryBytes),
        cpuOverloads,
        diskOverloads);
  }

  /**
   * A node that is idle, or works on long requests, sends no replies, which would carry its load.
   */
  @Override
  public void refreshLoad() {
    long nowNanos = System.nanoTime();
    if (nowNanos - refreshNanos < MAX_REPORT_AGE_NANOS / 2) {
      return;
    }
    refreshNanos = nowNanos;
    Collection<RoutedNode> members = nodes.get();
    // The ages change while replies arrive, so they are read once.
    members.stream()
        .filter(RoutedNode::isReachable)
        .map(node -> Map.entry(node, node.getLoadAgeNanos(nowNanos)))
        .filter(entry -> entry.getValue() > MAX_REPORT_AGE_NANOS)
        .sorted(Map.Entry.<RoutedNode, Long>comparingByValue().reversed())
        .limit(Math.max(MIN_PROBE_COUNT, members.size() / REFRESHES_PER_PASS))
        .forEach(entry -> entry.getKey().sendProbe());
  }
}
