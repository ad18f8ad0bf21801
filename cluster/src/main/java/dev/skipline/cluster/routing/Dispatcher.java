package dev.skipline.cluster.routing;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.read.ReadProtocol.Reply;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query's tasks on replicas, with one request per node, retries and hedges. A reply merges
 * the results of its tasks, so it is accepted only if none of them is done yet. Every task is thus
 * in exactly one accepted reply, or the query fails. Only the query's thread uses a dispatcher.
 */
final class Dispatcher<T> implements AutoCloseable {
  /** Bounds nothing in practice: statement timeouts and pings end requests sooner. */
  static final Duration REQUEST_TIMEOUT = Duration.ofDays(1);

  private static final long POLL_MILLIS = 15;
  private static final long REHEDGE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MIN_HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A generous cost of scanning one row; a request within it is not slow. */
  private static final long EXPECTED_NANOS_PER_ROW = 30;

  private static final long MAX_FETCH_BYTES = 64 << 20;

  /** How tasks become requests. */
  interface Protocol<T> {
    /** Returns the file that the task reads, from the part as {@code locator} returns it. */
    StoredFile getFile(T task, UnaryOperator<Part> locator);

    long getRowCount(T task);

    /** Whether all tasks for one node travel in one request. */
    default boolean combinesTasks() {
      return true;
    }

    /** Whether to accept the reference to a held result instead of fetching the result. */
    default boolean acceptsReference(List<T> tasks, ReadProtocol.Held held) {
      return false;
    }

    /** Whether to repeat a merge on another node instead of accepting {@code node}'s report. */
    default boolean retriesMerge(RoutedNode node, List<T> tasks, ReadProtocol.SourceLost report) {
      return false;
    }

    /** Runs while replies are awaited, and throws if the requests can no longer succeed. */
    default void checkInputs() {}

    CompletableFuture<Reply> sendRequest(NodeAddress address, List<T> tasks);
  }

  /** An accepted reply, with its tasks in request order. */
  record Accepted<T>(RoutedNode node, List<T> tasks, ReadProtocol.Body body) {}

  private final class Task {
    final T value;
    final IntArrayList failedNodeIds = new IntArrayList();
    final IntArrayList activeNodeIds = new IntArrayList(1);
    StoredFile file;
    @Nullable SqlException failure;
    boolean relocated;
    boolean done;

    Task(T value) {
      this.value = value;
      file = protocol.getFile(value, UnaryOperator.identity());
    }

    boolean needsRequest() {
      return !done && activeNodeIds.isEmpty();
    }
  }

  private final class Attempt {
    final RoutedNode node;
    final List<Task> tasks = new ArrayList<>();
    @Nullable CompletableFuture<Reply> reply;
    ReadProtocol.@Nullable Held held;
    long fetchBytes;
    long startNanos;
    long rowCount;
    long hedgeNanos;
    boolean hedged;
    boolean accepted;

    Attempt(RoutedNode node) {
      this.node = node;
    }

    List<T> getValues() {
      List<T> values = new ArrayList<>(tasks.size());
      tasks.forEach(task -> values.add(task.value));
      return values;
    }
  }

  private final Router router;
  private final Protocol<T> protocol;
  private final QueryContext context;

  private final Set<Attempt> running = new LinkedHashSet<>();
  private final Deque<Attempt> unsent = new ArrayDeque<>();
  private final Deque<Attempt> unfetched = new ArrayDeque<>();
  private final BlockingQueue<Attempt> replied = new LinkedBlockingQueue<>();
  private final Set<Integer> avoidedNodeIds = new HashSet<>();
  private int maxRequestCount;
  private long remainingTaskCount;
  private long fetchBytes;
  private long slowestAcceptedNanos;
  private long largestAcceptedRows;
  private long hedgeCheckNanos = System.nanoTime();

  /** Creates a dispatcher that has at most {@code maxRequestCount} first attempts running. */
  Dispatcher(Router router, Protocol<T> protocol, int maxRequestCount, QueryContext context) {
    this.router = router;
    this.protocol = protocol;
    this.maxRequestCount = maxRequestCount;
    this.context = context;
  }

  /** Assigns tasks to nodes; {@link #awaitReply} sends them. */
  void addTasks(List<T> values) {
    List<Task> tasks = new ArrayList<>(values.size());
    values.forEach(value -> tasks.add(new Task(value)));
    remainingTaskCount += tasks.size();
    unsent.addAll(assignTasks(tasks));
  }

  /** Gives the node only those later tasks that have no other replica. */
  void avoidNode(int nodeId) {
    avoidedNodeIds.add(nodeId);
  }

  /** Returns the next accepted reply, or null once every task has been in one. */
  @Nullable Accepted<T> awaitReply() {
    while (remainingTaskCount > 0) {
      context.checkCancellation();
      protocol.checkInputs();
      while (running.size() < maxRequestCount && !unsent.isEmpty()) {
        sendAttempt(unsent.removeFirst());
      }
      while (fetchBytes < MAX_FETCH_BYTES && !unfetched.isEmpty()) {
        fetchResult(unfetched.removeFirst());
      }
      checkState(!running.isEmpty(), "%s tasks have no request", remainingTaskCount);
      Attempt attempt = pollReply();
      Accepted<T> accepted =
          attempt != null && running.contains(attempt) ? handleReply(attempt) : null;
      if (accepted != null) {
        return accepted;
      }
      hedgeSlowAttempts();
    }
    return null;
  }

  private @Nullable Attempt pollReply() {
    try {
      return replied.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException failure) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "query was interrupted", failure);
    }
  }

  /** Groups tasks by chosen replica. Throws if a task has neither a replica nor a request left. */
  private List<Attempt> assignTasks(List<Task> tasks) {
    ReplicaChooser chooser = new ReplicaChooser(router, avoidedNodeIds);
    List<Attempt> attempts = new ArrayList<>();
    Map<RoutedNode, Attempt> latestAttempts = new HashMap<>();
    for (Task task : tasks) {
      RoutedNode node = chooseReplica(chooser, task);
      if (node == null && task.activeNodeIds.isEmpty() && !task.relocated) {
        // One more round covers a replica added by repair and a connection that was merely stale.
        task.relocated = true;
        task.file = protocol.getFile(task.value, router::findCurrentPart);
        task.failedNodeIds.clear();
        node = chooseReplica(chooser, task);
      }
      if (node != null) {
        task.activeNodeIds.add(node.id);
        Attempt attempt = protocol.combinesTasks() ? latestAttempts.get(node) : null;
        if (attempt == null) {
          attempt = new Attempt(node);
          attempts.add(attempt);
          latestAttempts.put(node, attempt);
        }
        attempt.tasks.add(task);
        attempt.rowCount += protocol.getRowCount(task.value);
      } else if (task.activeNodeIds.isEmpty()) {
        throw createUnavailableError(task);
      }
    }
    return attempts;
  }

  private @Nullable RoutedNode chooseReplica(ReplicaChooser chooser, Task task) {
    return chooser.chooseReplica(
        task.file,
        protocol.getRowCount(task.value),
        nodeId -> task.failedNodeIds.contains(nodeId) || task.activeNodeIds.contains(nodeId));
  }

  private SqlException createUnavailableError(Task task) {
    SqlException failure = task.failure;
    if (failure != null && failure.getState() == SqlState.INSUFFICIENT_RESOURCES) {
      return failure;
    }
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE,
        "no replica of file %s is readable on storage nodes %s%s",
        task.file.id(),
        task.file.replicas(),
        failure == null ? "" : ": " + failure.getMessage());
  }

  private void sendAttempt(Attempt attempt) {
    RoutedNode node = attempt.node;
    long startNanos = System.nanoTime();
    attempt.startNanos = startNanos;
    CompletableFuture<Reply> reply = protocol.sendRequest(node.address, attempt.getValues());
    running.add(attempt);
    node.beginRequest();
    context.getStatistics().addContactedNode(node.id);
    watchReply(attempt, reply);
    var _ =
        reply.whenComplete((result, _) -> {
          node.endRequest();
          if (result != null) {
            node.recordLoad(result.load());
            router.recordLatency(node, startNanos);
          }
        });
  }

  private void fetchResult(Attempt attempt) {
    ReadProtocol.Held held = requireNonNull(attempt.held);
    context.getMemory().reserveBytes(held.sumBytes());
    attempt.fetchBytes = held.sumBytes();
    fetchBytes += attempt.fetchBytes;
    attempt.held = null;

    watchReply(
        attempt,
        router
            .getClient()
            .call(
                attempt.node.address, ReadProtocol.FETCH_RESULT, held.resultId(), REQUEST_TIMEOUT));
  }

  private void watchReply(Attempt attempt, CompletableFuture<Reply> reply) {
    attempt.reply = reply;
    var _ = reply.whenComplete((_, _) -> replied.add(attempt));
  }

  private @Nullable Accepted<T> handleReply(Attempt attempt) {
    ReadProtocol.Body body;
    try {
      body = requireNonNull(attempt.reply).join().body();
    } catch (CompletionException failure) {
      SqlException error = SqlException.from(failure);
      if (error.getState() == SqlState.CLUSTER_UNAVAILABLE) {
        attempt.node.markUnreachable();
      } else if (error.getState() != SqlState.INSUFFICIENT_RESOURCES
          && error.getState() != SqlState.QUERY_CANCELED) {
        throw error;
      }
      retryAttempt(attempt, _ -> true, error);
      return null;
    }
    switch (body) {
      case ReadProtocol.Held held when !protocol.acceptsReference(attempt.getValues(), held) -> {
        attempt.held = held;
        unfetched.add(attempt);
      }
      case ReadProtocol.SourceLost report
          when protocol.retriesMerge(attempt.node, attempt.getValues(), report) ->
          retryAttempt(
              attempt,
              _ -> true,
              SqlException.of(
                  SqlState.CLUSTER_UNAVAILABLE,
                  "node %s cannot fetch result %s",
                  attempt.node.address,
                  report.resultId()));
      case ReadProtocol.Expired _ -> requeueAttempt(attempt);
      case ReadProtocol.Unreadable unreadable ->
          retryAttempt(
              attempt,
              unreadable.file()::equals,
              new SqlException(SqlState.DATA_CORRUPTED, unreadable.reason()));
      default -> {
        acceptAttempt(attempt);
        return new Accepted<>(attempt.node, attempt.getValues(), body);
      }
    }
    return null;
  }

  private void acceptAttempt(Attempt attempt) {
    attempt.accepted = true;
    endAttempt(attempt);
    slowestAcceptedNanos = Math.max(slowestAcceptedNanos, System.nanoTime() - attempt.startNanos);
    largestAcceptedRows = Math.max(largestAcceptedRows, attempt.rowCount);
    boolean duplicated = false;
    for (Task task : attempt.tasks) {
      checkState(!task.done, "a task of file %s has two accepted replies", task.file.id());
      task.done = true;
      duplicated |= !task.activeNodeIds.isEmpty();
    }
    remainingTaskCount -= attempt.tasks.size();
    if (duplicated) {
      for (Attempt other : List.copyOf(running)) {
        if (other.tasks.stream().anyMatch(task -> task.done)) {
          if (other.hedged) {
            router.recordLatency(other.node, other.startNanos);
          }
          retryAttempt(other, _ -> false, null);
        }
      }
    }
  }

  /** Ends an attempt without a result, and resends its tasks that have no other request. */
  private void retryAttempt(
      Attempt attempt, Predicate<FileId> failedFiles, @Nullable SqlException failure) {
    endAttempt(attempt);
    avoidedNodeIds.add(attempt.node.id);
    List<Task> orphaned = new ArrayList<>();
    for (Task task : attempt.tasks) {
      if (failedFiles.test(task.file.id())) {
        task.failedNodeIds.add(attempt.node.id);
        task.failure = failure;
      }
      if (task.needsRequest()) {
        orphaned.add(task);
      }
    }
    resendTasks(orphaned, Counter.RETRIES);
  }

  /**
   * A result expires if the client reads slowly. With as many requests running, the next would too.
   */
  private void requeueAttempt(Attempt attempt) {
    endAttempt(attempt);
    maxRequestCount = Math.clamp(running.size() / 2, 1, maxRequestCount);
    context.getStatistics().addCount(Counter.RETRIES, 1);
    unsent.addAll(assignTasks(attempt.tasks.stream().filter(Task::needsRequest).toList()));
  }

  private void resendTasks(List<Task> tasks, Counter counter) {
    for (Attempt attempt : assignTasks(tasks)) {
      context.getStatistics().addCount(counter, 1);
      sendAttempt(attempt);
    }
  }

  private void hedgeSlowAttempts() {
    long nowNanos = System.nanoTime();
    if (nowNanos - hedgeCheckNanos < TimeUnit.MILLISECONDS.toNanos(POLL_MILLIS)) {
      return;
    }
    hedgeCheckNanos = nowNanos;
    long delayNanos =
        Math.max(
            MIN_HEDGE_DELAY_NANOS,
            Math.max(2 * slowestAcceptedNanos, 10 * router.getTypicalLatencyNanos()));
    for (Attempt attempt : List.copyOf(running)) {
      if (requireNonNull(attempt.reply).isDone()) {
        continue;
      }
      if (attempt.fetchBytes > 0) {
        // A fetch runs on the bulk connection, and silence is measured on the other one.
        attempt.node.sendProbe();
      }

      boolean slow =
          attempt.fetchBytes == 0
              && nowNanos - attempt.startNanos
                  > delayNanos + estimateScanNanos(attempt.rowCount, attempt.node);
      if (attempt.hedged) {
        if (attempt.node.isUnresponsive()
            && nowNanos - attempt.hedgeNanos > REHEDGE_INTERVAL_NANOS) {
          // A replica that refused a task earlier may now be the only one that answers.
          List<Task> stalled = attempt.tasks.stream().filter(this::isStalled).toList();
          stalled.forEach(task -> task.failedNodeIds.clear());
          attempt.hedgeNanos = nowNanos;
          resendTasks(stalled, Counter.HEDGES);
        }
      } else if (attempt.node.isUnresponsive() || (slow && router.tryAcquireHedge())) {
        attempt.hedgeNanos = nowNanos;
        attempt.hedged = true;
        resendTasks(attempt.tasks, Counter.HEDGES);
      }
    }
  }

  /**
   * Returns a generous time for the rows of a request, beyond that of the requests already
   * answered.
   */
  private long estimateScanNanos(long rowCount, RoutedNode node) {
    // A node that does not answer pings, as in a long garbage collection, is not scanning either.
    return node.isSilent()
        ? 0
        : EXPECTED_NANOS_PER_ROW
            * Math.max(0, rowCount - largestAcceptedRows)
            / node.getCoreCount();
  }

  /** Whether every request for {@code task} waits on an unresponsive node. */
  private boolean isStalled(Task task) {
    return task.activeNodeIds
        .intStream()
        .mapToObj(router::findNode)
        .allMatch(node -> node == null || node.isUnresponsive());
  }

  private void endAttempt(Attempt attempt) {
    running.remove(attempt);
    CompletableFuture<Reply> reply = requireNonNull(attempt.reply);
    reply.cancel(false);
    if (!attempt.accepted
        && !reply.isCompletedExceptionally()
        && reply.join().body() instanceof ReadProtocol.Held held) {
      attempt.held = held;
    }
    attempt.tasks.forEach(task -> task.activeNodeIds.rem(attempt.node.id));
    if (attempt.held != null) {
      unfetched.remove(attempt);
      router.discardResult(attempt.node.address, attempt.held.resultId());
    }
    if (attempt.fetchBytes > 0) {
      fetchBytes -= attempt.fetchBytes;
      context.getMemory().releaseBytes(attempt.fetchBytes);
    }
  }

  @Override
  public void close() {
    List.copyOf(running).forEach(this::endAttempt);
  }
}
