package dev.skipline.broker.dispatch;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks that pull held results, and that any node can thus run. It accepts one attempt of each
 * task, repeats a task on another node if its node fails or falls silent, and stops once a source
 * seems lost. Only the query's thread uses it.
 */
public final class TaskScheduler implements AutoCloseable {
  private static final long POLL_MILLIS = 15;

  /** Longer than most pauses for garbage collection, since a second attempt doubles the work. */
  private static final long MAX_NODE_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(800);

  private static final long REFUSAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final int MAX_FAILURES_PER_TASK = 12;

  /** A node with many cores limits its running fragments by its heap. */
  public static final int MAX_TASKS_PER_NODE = 8;

  /** The tasks of one stage, by index. */
  public interface Work {
    TaskRequest<ReadProtocol.Reply> createRequest(int task);

    /** Returns the nodes that hold most of the task's input; empty if all hold about as much. */
    default List<Integer> listPreferredNodeIds(int task) {
      return List.of();
    }

    /** A task waits while no healthy node is allowed. */
    default boolean allowsNode(int task, RoutedNode node) {
      return true;
    }

    /** Limits the nodes that get the first attempts of tasks without preferred nodes. */
    default int getMaxNodeCount() {
      return Integer.MAX_VALUE;
    }

    /**
     * Takes the result, {@code Scanned} or {@code RetainedResult}, and returns whether to go on.
     */
    boolean acceptResult(int task, RoutedNode node, ReadProtocol.Body body);
  }

  private static final class Task {
    final int index;
    final Multiset<Integer> failedNodeIds = HashMultiset.create();
    long notBeforeNanos = System.nanoTime();

    Task(int index) {
      this.index = index;
    }
  }

  private record Attempt(
      Task task,
      RoutedNode node,
      CompletableFuture<ReadProtocol.Reply> reply,
      RequestMeter meter,
      long requestBytes,
      long startNanos) {}

  private final Router router;
  private final QueryContext context;
  private final Work work;
  private final StageClient client;
  private final List<RemoteResult> sources;
  private final Set<Integer> avoidedNodeIds;
  private final LinkFailures linkFailures;
  private final Deque<Task> waiting = new ArrayDeque<>();
  private final Set<Attempt> running = new LinkedHashSet<>();

  /** The running attempts whose tasks were queued again because their nodes were silent. */
  private final Set<Attempt> stalled = new HashSet<>();

  private final Multiset<Integer> runningByNodeId = HashMultiset.create();
  private final Multiset<Integer> startedByNodeId = HashMultiset.create();
  private final BlockingQueue<Attempt> replied = new LinkedBlockingQueue<>();
  private final long nodeOrderSeed = ThreadLocalRandom.current().nextLong();
  private final int maxNodeCount;
  private int remainingCount;
  private long slowestAcceptedNanos;

  /** When the sources and the running tasks are examined next. */
  private long checkNanos = System.nanoTime();

  /** Chosen once, so that a short pause of a node adds no other one with its connections. */
  private @Nullable List<RoutedNode> chosenConsumers;

  /** {@code avoidedNodeIds} get tasks only if no other node can; the scheduler adds to them. */
  public TaskScheduler(
      Router router,
      QueryContext context,
      Work work,
      List<Integer> tasks,
      List<RemoteResult> sources,
      Set<Integer> avoidedNodeIds) {
    this.router = router;
    this.context = context;
    this.work = work;
    client = new StageClient(router.getClient(), context);
    this.sources = sources;
    this.avoidedNodeIds = avoidedNodeIds;
    linkFailures = new LinkFailures(tasks.size());
    tasks.forEach(index -> waiting.add(new Task(index)));
    maxNodeCount = work.getMaxNodeCount();
    remainingCount = tasks.size();
  }

  /** Returns whether every task has an accepted result. */
  public boolean runTasks() {
    while (remainingCount > 0) {
      context.checkCancellation();
      if (System.nanoTime() - checkNanos >= 0) {
        checkNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS);
        if (sources.stream().anyMatch(RemoteResult::isLost)) {
          return false;
        }
        requeueStalledTasks();
      }
      startTasks();
      Attempt attempt = pollReply();
      if (attempt != null && running.contains(attempt) && !handleReply(attempt)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the sources that several nodes could not reach. */
  public Set<UUID> getBlamedResultIds() {
    return linkFailures.getBlamedResultIds();
  }

  private @Nullable Attempt pollReply() {
    try {
      return replied.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "query was interrupted", failure);
    }
  }

  private void requeueStalledTasks() {
    for (Attempt attempt : running) {
      if ((attempt.node.getSilenceNanos() > MAX_NODE_SILENCE_NANOS || tryHedgeHungAttempt(attempt))
          && stalled.add(attempt)) {
        context.getStatistics().addCount(Counter.HEDGES, 1);
        attempt.task.failedNodeIds.add(attempt.node.getId());
        waiting.addFirst(attempt.task);
      }
    }
  }

  /** Only a first attempt counts, so that a task that is merely long runs at most twice. */
  private boolean tryHedgeHungAttempt(Attempt attempt) {
    long nowNanos = System.nanoTime();
    return attempt.task.failedNodeIds.isEmpty()
        && nowNanos - attempt.startNanos > RoutingPolicy.MIN_STALL_NANOS + 2 * slowestAcceptedNanos
        && attempt.meter.isStalled(nowNanos)
        && attempt.node.tryAcquireStallHedge(nowNanos);
  }

  private void startTasks() {
    if (waiting.isEmpty()) {
      return;
    }
    List<RoutedNode> nodes =
        router.listHealthyNodeIds().stream()
            .map(router::findNode)
            .filter(Objects::nonNull)
            .toList();
    if (nodes.isEmpty()) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the cluster has no storage node");
    }
    List<RoutedNode> consumers = selectConsumers(nodes);
    long nowNanos = System.nanoTime();
    for (Iterator<Task> tasks = waiting.iterator();
        tasks.hasNext() && nodes.stream().anyMatch(this::hasCapacity); ) {
      Task task = tasks.next();
      List<RoutedNode> candidates =
          task.failedNodeIds.isEmpty() && work.listPreferredNodeIds(task.index).isEmpty()
              ? consumers
              : nodes;
      RoutedNode node =
          nowNanos - task.notBeforeNanos < 0 || candidates.stream().noneMatch(this::hasCapacity)
              ? null
              : chooseNode(task, candidates);
      if (node != null) {
        tasks.remove();
        startAttempt(task, node);
      }
    }
  }

  /** All stages of a query rank the nodes alike, so that they reuse the connections. */
  private List<RoutedNode> selectConsumers(List<RoutedNode> nodes) {
    long seed = context.getStatistics().getQueryId();
    if (router.getNodeCount() <= maxNodeCount) {
      return nodes;
    }
    if (chosenConsumers == null) {
      Set<RoutedNode> avoidedNodes =
          nodes.stream().filter(this::isAvoided).collect(Collectors.toSet());
      chosenConsumers =
          nodes.stream()
              .sorted(
                  Comparator.<RoutedNode, Boolean>comparing(avoidedNodes::contains)
                      .thenComparingLong(node -> HashCommon.murmurHash3(seed + node.getId())))
              .limit(maxNodeCount)
              .toList();
    }
    List<RoutedNode> healthy = chosenConsumers.stream().filter(RoutedNode::isHealthy).toList();
    return healthy.isEmpty() ? chosenConsumers : healthy;
  }

  private boolean isAvoided(RoutedNode node) {
    return avoidedNodeIds.contains(node.getId()) || node.isSlow();
  }

  private boolean hasCapacity(RoutedNode node) {
    return runningByNodeId.count(node.getId()) <= Math.min(node.getCoreCount(), MAX_TASKS_PER_NODE);
  }

  /** Returns null while the most suitable nodes are busy. */
  private @Nullable RoutedNode chooseNode(Task task, List<RoutedNode> candidates) {
    List<RoutedNode> nodes =
        candidates.stream().filter(node -> work.allowsNode(task.index, node)).toList();
    List<Integer> preferredIds = work.listPreferredNodeIds(task.index);
    ToIntFunction<RoutedNode> penalty =
        node ->
            4 * task.failedNodeIds.count(node.getId())
                + (isAvoided(node) ? 2 : 0)
                + (preferredIds.contains(node.getId()) ? 0 : 1);
    int minPenalty = nodes.stream().mapToInt(penalty).min().orElse(0);
    long nowNanos = System.nanoTime();
    // The random factor keeps concurrent queries from all choosing the node that reported least
    // load.
    return nodes.stream()
        .filter(node -> penalty.applyAsInt(node) == minPenalty && hasCapacity(node))
        .min(
            Comparator.<RoutedNode>comparingDouble(
                    node -> (double) runningByNodeId.count(node.getId()) / node.getCoreCount())
                .thenComparingInt(node -> startedByNodeId.count(node.getId()))
                .thenComparingDouble(node ->
                    node.estimateCost(nowNanos)
                        * (1
                            + (HashCommon.murmurHash3(nodeOrderSeed + node.getId()) >>> 54)
                                / 512.0)))
        .orElse(null);
  }

  private void startAttempt(Task task, RoutedNode node) {
    TaskRequest<ReadProtocol.Reply> request = work.createRequest(task.index);
    context.getMemory().reserveBytes(request.ownBytes());
    StageClient.Call call = client.sendRequest(node, request);
    Attempt attempt =
        new Attempt(task, node, call.reply(), call.meter(), request.ownBytes(), System.nanoTime());
    running.add(attempt);
    runningByNodeId.add(node.getId());
    startedByNodeId.add(node.getId());
    node.beginRequest();

    var _ =
        call.recordedReply()
            .whenComplete((reply, _) -> {
              node.endRequest();
              if (reply != null) {
                node.recordLoad(reply.load());
              }
              replied.add(attempt);
            });
  }

  /** Returns whether to go on. */
  private boolean handleReply(Attempt attempt) {
    boolean wasRequeued = stalled.contains(attempt);
    endAttempt(attempt);
    Task task = attempt.task;
    ReadProtocol.Body body;
    try {
      body = attempt.reply.join().body();
    } catch (CompletionException failure) {
      SqlException error = SqlException.from(failure);
      attempt.node.recordFailure(error);
      if (task.failedNodeIds.size() >= MAX_FAILURES_PER_TASK) {
        throw error;
      }
      task.notBeforeNanos = System.nanoTime() + task.failedNodeIds.size() * REFUSAL_DELAY_NANOS;
      retryTask(attempt, wasRequeued);
      return true;
    }
    if (body instanceof ReadProtocol.SourceLost report) {
      if (report.isIsolated()) {
        avoidedNodeIds.add(attempt.node.getId());
      }
      retryTask(attempt, wasRequeued);
      return linkFailures.addFailure(attempt.node.getId(), task.index, report);
    }
    remainingCount--;
    waiting.remove(task);
    slowestAcceptedNanos = Math.max(slowestAcceptedNanos, System.nanoTime() - attempt.startNanos);
    for (Attempt other : running.stream().filter(each -> each.task.equals(task)).toList()) {
      other.node.allowStallHedge();
      cancelAttempt(other);
    }
    return work.acceptResult(task.index, attempt.node, body);
  }

  private void retryTask(Attempt failed, boolean wasRequeued) {
    if (!wasRequeued) {
      context.getStatistics().addCount(Counter.RETRIES, 1);
      failed.task.failedNodeIds.add(failed.node.getId());
      waiting.addFirst(failed.task);
    }
  }

  private void endAttempt(Attempt attempt) {
    running.remove(attempt);
    stalled.remove(attempt);
    runningByNodeId.remove(attempt.node.getId());
    context.getMemory().releaseBytes(attempt.requestBytes);
  }

  private void cancelAttempt(Attempt attempt) {
    endAttempt(attempt);
    attempt.reply.cancel(false);
    if (!attempt.reply.isCompletedExceptionally()
        && attempt.reply.join().body() instanceof ReadProtocol.RetainedResult held) {
      router.discardResult(attempt.node.getAddress(), held.resultId());
    }
  }

  @Override
  public void close() {
    List.copyOf(running).forEach(this::cancelAttempt);
  }
}
