package dev.skipline.broker.routing;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.admission.ClusterLoad;
import dev.skipline.worker.read.ReadProtocol.NodeLoad;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Sums the storage nodes' reports for admission. Thread-safe. */
final class LoadMonitor implements Admission.LoadSource {
  private static final long SUMMARY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_REPORT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final double SUSTAINED_LOAD_NANOS = 1.5e9;

  /** The means are moving averages of the busy shares. */
  private record Summary(ClusterLoad load, double meanCpuShare, double meanDiskShare, long nanos) {}

  /** A large cluster is probed in parts, oldest report first, since every broker does this. */
  private static final int MIN_PROBE_COUNT = 32;

  private static final int REFRESHES_PER_PASS = 10;

  private final Supplier<Collection<RoutedNode>> nodes;
  private volatile Summary summary;
  private volatile long refreshNanos = System.nanoTime() - MAX_REPORT_AGE_NANOS;

  LoadMonitor(Supplier<Collection<RoutedNode>> nodes) {
    this.nodes = nodes;
    summary = new Summary(sumReports(), 0, 0, System.nanoTime() - SUMMARY_INTERVAL_NANOS);
  }

  @Override
  public ClusterLoad getLoad() {
    long nowNanos = System.nanoTime();
    Summary latest = summary;
    if (nowNanos - latest.nanos >= SUMMARY_INTERVAL_NANOS) {
      latest = createSummary(latest, nowNanos);
      summary = latest;
    }
    return latest.load;
  }

  /** A pause saturates the nodes for a moment, so a share counts only up to its average. */
  private Summary createSummary(Summary previous, long nowNanos) {
    ClusterLoad current = sumReports();
    double elapsedNanos = (double) Math.min(nowNanos - previous.nanos, 2 * MAX_REPORT_AGE_NANOS);
    double weight = 1 - Math.exp(-elapsedNanos / SUSTAINED_LOAD_NANOS);
    double meanCpuShare =
        previous.meanCpuShare + weight * (current.busyCpuShare() - previous.meanCpuShare);
    double meanDiskShare =
        previous.meanDiskShare + weight * (current.busyDiskShare() - previous.meanDiskShare);
    ClusterLoad sustained =
        new ClusterLoad(
            current.nodeCount(),
            current.coreCount(),
            current.memoryBytes(),
            Math.min(current.busyCpuShare(), meanCpuShare),
            Math.min(current.busyDiskShare(), meanDiskShare));
    return new Summary(sustained, meanCpuShare, meanDiskShare, nowNanos);
  }

  private ClusterLoad sumReports() {
    int nodeCount = 0;
    int coreCount = 0;
    long memoryBytes = 0;
    double busyCoreCount = 0;
    double busyDiskCount = 0;
    for (RoutedNode node : nodes.get()) {
      if (node.isReachable()) {
        NodeLoad load = node.getLoad();
        nodeCount++;
        coreCount += load.coreCount();
        memoryBytes += load.memoryBytes();
        busyCoreCount += load.coreCount() * Math.min(1, load.cpuLoad());
        busyDiskCount += Math.min(1, load.diskLoad());
      }
    }
    return new ClusterLoad(
        Math.max(1, nodeCount),
        Math.max(1, coreCount),
        Math.max(NodeLoad.UNKNOWN.memoryBytes() / 16, memoryBytes),
        busyCoreCount / Math.max(1, coreCount),
        busyDiskCount / Math.max(1, nodeCount));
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
