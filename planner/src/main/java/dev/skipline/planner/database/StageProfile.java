package dev.skipline.planner.database;

import static dev.skipline.planner.database.QueryStatistics.toMillis;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The times of one round of a statement's requests to storage nodes. Thread-safe. */
public final class StageProfile {
  private static final int SLOWEST_NODE_COUNT = 3;

  /**
   * The times of one request.
   *
   * @param latencyNanos from its dispatch to its reply, failure or cancellation, on the broker
   * @param nodeNanos from its arrival on the node to its reply. The rest of the latency passed in
   *     the network, or while the broker or the node was paused.
   * @param queueNanos the time for which it waited for a core of the node
   */
  public record Request(
      String node,
      boolean isAnswered,
      long latencyNanos,
      long nodeNanos,
      long queueNanos,
      long diskWaitNanos,
      long cpuNanos) {
    private Map<String, Object> listFigures() {
      Map<String, Object> figures = new LinkedHashMap<>();
      figures.put("node", node);
      figures.put("answered", isAnswered);
      figures.put("latency_ms", toMillis(latencyNanos));
      if (isAnswered) {
        figures.put("node_ms", toMillis(nodeNanos));
        figures.put("queue_ms", toMillis(queueNanos));
        figures.put("disk_wait_ms", toMillis(diskWaitNanos));
        figures.put("cpu_ms", toMillis(cpuNanos));
      }
      return figures;
    }
  }

  private final String name;
  private final long statementStartNanos;
  private final long startNanos = System.nanoTime();

  /** The slowest request of each of the slowest nodes, in descending order of latency. */
  private final List<Request> slowestRequests = new ArrayList<>(SLOWEST_NODE_COUNT + 1);

  private long endNanos = startNanos;
  private int requestCount;
  private long queueNanos;
  private long diskWaitNanos;
  private long cpuNanos;

  StageProfile(String name, long statementStartNanos) {
    this.name = name;
    this.statementStartNanos = statementStartNanos;
  }

  /** Counts the CPU time of a request, whether or not it is answered. */
  public synchronized void addCpuNanos(long nanos) {
    cpuNanos += nanos;
  }

  public synchronized void addRequest(Request request) {
    endNanos = System.nanoTime();
    requestCount++;
    queueNanos += request.queueNanos;
    diskWaitNanos += request.diskWaitNanos;
    int index = 0;
    for (;
        index < slowestRequests.size()
            && slowestRequests.get(index).latencyNanos >= request.latencyNanos;
        index++) {
      if (slowestRequests.get(index).node.equals(request.node)) {
        return;
      }
    }
    slowestRequests.removeIf(other -> other.node.equals(request.node));
    slowestRequests.add(index, request);
    if (slowestRequests.size() > SLOWEST_NODE_COUNT) {
      slowestRequests.removeLast();
    }
  }

  synchronized Optional<Request> findSlowestRequest() {
    return slowestRequests.stream().findFirst();
  }

  synchronized long getQueueNanos() {
    return queueNanos;
  }

  /** Returns the figures under their names in EXPLAIN output. Times are sums over the requests. */
  synchronized Map<String, Object> listFigures() {
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("stage", name);
    figures.put("start_ms", toMillis(startNanos - statementStartNanos));
    figures.put("elapsed_ms", toMillis(endNanos - startNanos));
    figures.put("requests", requestCount);
    figures.put("queue_ms", toMillis(queueNanos));
    figures.put("disk_wait_ms", toMillis(diskWaitNanos));
    figures.put("cpu_ms", toMillis(cpuNanos));
    figures.put("slowest_nodes", slowestRequests.stream().map(Request::listFigures).toList());
    return figures;
  }
}
