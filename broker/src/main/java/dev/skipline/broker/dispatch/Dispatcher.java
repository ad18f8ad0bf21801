package dev.skipline.broker.dispatch;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.broker.routing.ReplicaChooser;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.RoutingPolicy;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import dev.skipline.worker.read.StealProtocol.ChunkRange;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Runs one query's tasks on replicas, with one request per node, retries, hedges and work stealing.
 * A reply merges the results of its tasks, so it is accepted only if none of them is done yet.
 * Every task is thus in exactly one accepted reply, or the query fails. Only the query's thread
 * uses a dispatcher.
 */
public final class Dispatcher<T> implements AutoCloseable {
  /** Bounds nothing in practice: statement timeouts and pings end requests sooner. */
  static final Duration REQUEST_TIMEOUT = Duration.ofDays(1);

  private static final long MIN_CHARGED_REQUEST_BYTES = 4 << 10;

  /** How tasks become requests. */
  public interface Protocol<T> {
    /** Returns the file that the task reads, from the part as {@code locator} returns it. */
    StoredFile getFile(T task, UnaryOperator<Part> locator);

    long getRowCount(T task);

    /**
     * Returns the CPU time that a row of {@link #getRowCount} is expected to take; 0 if unknown.
     */
    default double getNanosPerRow() {
      return 0;
    }

    /** Makes later requests for {@code tasks} supply the arrays that {@code node} lacks. */
    default void addMissingArrays(NodeAddress node, List<T> tasks, List<String> digests) {
      throw new IllegalStateException("the request names no arrays, but a node lacks " + digests);
    }

    /** Whether to accept the reference to a held result instead of fetching the result. */
    default boolean acceptsReference(List<T> tasks, ReadProtocol.RetainedResult held) {
      return false;
    }

    /**
     * Returns the most bytes that concurrent fetches may total. A larger result is fetched alone.
     */
    default long getMaxFetchBytes() {
      return 64 << 20;
    }

    /**
     * Whether a reply with {@code body} is useless before the others arrive, and causes no further
     * request. It runs on an event loop.
     */
    default boolean canDeferReply(ReadProtocol.Body body) {
      return false;
    }

    /** Returns null if running requests cannot be divided. */
    default @Nullable DivisibleTasks<T> findDivision() {
      return null;
    }

    TaskRequest<Reply> createRequest(List<T> tasks);
  }

  /** An accepted reply, with its tasks in request order and without their stolen chunks. */
  public record Accepted<T>(RoutedNode node, List<T> tasks, ReadProtocol.Body body) {}

  private final Router router;
  private final Protocol<T> protocol;
  private final QueryContext context;
  private final Hedger<T> hedger;
  private final @Nullable WorkStealer<T> stealer;
  private final StageClient client;
  private final long createdNanos = System.nanoTime();

  private final Set<Attempt<T>> running = new LinkedHashSet<>();
  private final Deque<Attempt<T>> unsent = new ArrayDeque<>();
  private final Deque<Attempt<T>> unfetched = new ArrayDeque<>();
  private final Set<Attempt<T>> fetching = new LinkedHashSet<>();
  private final ReplyQueue<Attempt<T>> replied = new ReplyQueue<>();
  private final Multiset<Integer> avoidedNodeIds = HashMultiset.create();
  private int maxRequestCount;
  private long remainingTaskCount;
  private long fetchBytes;
  private ReadProtocol.Usage usage = ReadProtocol.Usage.NONE;

  /** Creates a dispatcher that has at most {@code maxRequestCount} first attempts running. */
  public Dispatcher(
      Router router, Protocol<T> protocol, int maxRequestCount, QueryContext context) {
    this.router = router;
    this.protocol = protocol;
    this.maxRequestCount = maxRequestCount;
    this.context = context;
    hedger = new Hedger<>(router, protocol.getNanosPerRow());
    DivisibleTasks<T> division = protocol.findDivision();
    stealer =
        division == null
            ? null
            : new WorkStealer<>(router, protocol, division, avoidedNodeIds::contains);
    client = new StageClient(router.getClient(), context);
  }

  /** Assigns tasks to nodes; {@link #awaitReply} sends them. */
  public void addTasks(List<T> values) {
    List<DispatchedTask<T>> tasks = new ArrayList<>(values.size());
    values.forEach(value ->
        tasks.add(new DispatchedTask<>(value, protocol.getFile(value, UnaryOperator.identity()))));
    remainingTaskCount += tasks.size();
    unsent.addAll(assignTasks(tasks));
  }

  /** Gives the node only those later tasks whose other replicas have failed at least as often. */
  public void avoidNode(int nodeId) {
    avoidedNodeIds.add(nodeId);
  }

  /** Returns what the nodes have spent on the answered requests. */
  public ReadProtocol.Usage getUsage() {
    return usage;
  }

  public int getRunningCount() {
    return running.size();
  }

  /** Sends the assigned tasks. Their replies, retries and hedges wait for {@link #awaitReply}. */
  public void sendRequests() {
    while (running.size() < maxRequestCount && !unsent.isEmpty()) {
      sendAttempt(unsent.removeFirst());
    }
  }

  /** Returns the next accepted reply, or null once every task has been in one. */
  public @Nullable Accepted<T> awaitReply() {
    while (remainingTaskCount > 0) {
      context.checkCancellation();
      sendRequests();
      startFetches();
      checkState(!running.isEmpty(), "%s tasks have no request", remainingTaskCount);
      Attempt<T> attempt =
          replied.pollEvent(
              Math.clamp(
                  (System.nanoTime() - createdNanos) / RoutingPolicy.CHECK_AGE_DIVISOR,
                  RoutingPolicy.HEDGE_CHECK_NANOS,
                  RoutingPolicy.MAX_HEDGE_CHECK_NANOS));
      Accepted<T> accepted =
          attempt != null && running.contains(attempt) ? handleEvent(attempt) : null;
      if (accepted != null) {
        return accepted;
      }
      if (stealer != null) {
        stealer.offerSteals(running, usage.cpuNanos(), replied::addEvent);
      }
      hedger.hedgeAttempts(running, tasks -> resendTasks(tasks, Counter.HEDGES));
    }
    return null;
  }

  /** Groups tasks by chosen replica. Throws if a task has neither a replica nor a request left. */
  private List<Attempt<T>> assignTasks(List<DispatchedTask<T>> tasks) {
    ReplicaChooser chooser = new ReplicaChooser(router, avoidedNodeIds);
    chooser.planCover(tasks, task -> task.file, this::weighTask);
    List<Attempt<T>> attempts = new ArrayList<>();
    Map<RoutedNode, Attempt<T>> latestAttempts = new HashMap<>();
    for (DispatchedTask<T> task : tasks) {
      RoutedNode node = chooseReplica(chooser, task);
      if (node == null && task.attempts.isEmpty() && !task.isRelocated) {
        // One more round covers a replica added by repair and a connection that was merely stale.
        task.isRelocated = true;
        task.file = protocol.getFile(task.value, router::findCurrentPart);
        task.failedNodeIds.clear();
        probeLostReplicas(task.file);
        node = chooseReplica(chooser, task);
      }
      if (node != null) {
        Attempt<T> attempt = latestAttempts.get(node);
        if (attempt == null) {
          attempt = new Attempt<>(node);
          attempts.add(attempt);
          latestAttempts.put(node, attempt);
        }
        attempt.addTask(task, protocol.getRowCount(task.value));
      } else if (task.attempts.isEmpty()) {
        throw createUnavailableError(task);
      }
    }
    return attempts;
  }

  /** If every replica is lost, waits until one answers a new probe or all probes have failed. */
  private void probeLostReplicas(StoredFile file) {
    List<RoutedNode> nodes =
        file.replicas().stream().map(router::findNode).filter(Objects::nonNull).toList();
    if (nodes.stream().allMatch(RoutedNode::isLost)) {
      List<CompletableFuture<?>> probes = new ArrayList<>();
      nodes.forEach(node -> probes.add(node.startProbe()));
      while (!probes.isEmpty() && nodes.stream().noneMatch(RoutedNode::isReachable)) {
        context.awaitResult(CompletableFuture.anyOf(probes.toArray(CompletableFuture[]::new)));
        probes.removeIf(CompletableFuture::isDone);
      }
    }
  }

  private @Nullable RoutedNode chooseReplica(ReplicaChooser chooser, DispatchedTask<T> task) {
    return chooser.chooseReplica(
        task.file,
        weighTask(task),
        nodeId ->
            task.failedNodeIds.contains(nodeId)
                || task.isActiveOn(nodeId)
                || (!task.attempts.isEmpty() && isBrieflySilent(nodeId)));
  }

  private long weighTask(DispatchedTask<T> task) {
    return ReplicaChooser.weighRows(protocol.getRowCount(task.value), protocol.getNanosPerRow());
  }

  /** A hedge to such a node would add load while many replies are late. It can follow later. */
  private boolean isBrieflySilent(int nodeId) {
    RoutedNode node = router.findNode(nodeId);
    return node != null
        && node.isSilent()
        && node.getSilenceNanos() < RoutingPolicy.LASTING_SILENCE_NANOS;
  }

  private SqlException createUnavailableError(DispatchedTask<T> task) {
    SqlException failure = task.failure;
    if (failure != null
        && (failure.getState() == SqlState.INSUFFICIENT_RESOURCES
            || failure.getState() == SqlState.DISK_FULL
            || failure.getState() == SqlState.QUERY_CANCELED
            || failure.getState() == SqlState.INTERNAL_ERROR)) {
      return failure;
    }
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE,
        "no replica of file %s is readable on storage nodes %s%s",
        task.file.id(),
        task.file.replicas(),
        failure == null ? "" : ": " + failure.getMessage());
  }

  private void sendAttempt(Attempt<T> attempt) {
    RoutedNode node = attempt.node;
    long startNanos = System.nanoTime();
    attempt.startNanos = startNanos;

    TaskRequest<Reply> request = createRequest(attempt);
    if (request.ownBytes() >= MIN_CHARGED_REQUEST_BYTES) {
      context.getMemory().reserveBytes(request.ownBytes());
      attempt.requestBytes = request.ownBytes();
    }
    StageClient.Call call = client.sendRequest(node, request);
    CompletableFuture<Reply> reply = call.reply();
    running.add(attempt);
    node.beginRequest();
    attempt.reply = reply;
    attempt.meter = call.meter();
    replied.expectReply();
    var _ =
        call.recordedReply()
            .whenComplete((result, _) -> {
              attempt.replyNanos = System.nanoTime();
              signalReply(attempt, result == null || !protocol.canDeferReply(result.body()));
            });
    var _ =
        reply.whenComplete((result, _) -> {
          node.endRequest();
          if (result != null) {
            node.recordLoad(result.load());
            router.getHedgeBudget().recordReply(result.usage().cpuNanos());
            // Another replica would wait for its disk as well, and then cache a second copy.
            router.recordLatency(
                node,
                startNanos
                    + Math.min(
                        result.usage().diskWaitNanos(), RoutingPolicy.MAX_NORMAL_DISK_WAIT_NANOS),
                result.usage().cpuNanos());
          }
        });
  }

  private TaskRequest<Reply> createRequest(Attempt<T> attempt) {
    DivisibleTasks<T> division = protocol.findDivision();
    if (division == null || attempt.rowCount < RoutingPolicy.MIN_DIVISIBLE_ROWS) {
      return protocol.createRequest(attempt.getValues());
    }
    attempt.scanId = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    return division.createRequest(attempt.getValues(), attempt.scanId);
  }

  private void signalReply(Attempt<T> attempt, boolean isUrgent) {
    attempt.hasNewReply = true;
    replied.addReply(attempt, isUrgent);
  }

  private void startFetches() {
    while (!unfetched.isEmpty()) {
      long byteCount = requireNonNull(unfetched.getFirst().held).sumBytes();
      if (fetchBytes == 0 || fetchBytes + byteCount <= protocol.getMaxFetchBytes()) {
        fetchResult(unfetched.removeFirst());
      } else if (!tryReplaceStalledFetch()) {
        return;
      }
    }
  }

  /** Ends a fetch from an unresponsive node whose hedge has a result, which is fetched next. */
  private boolean tryReplaceStalledFetch() {
    for (Attempt<T> stalled : fetching) {
      if (!stalled.node.isUnresponsive()) {
        continue;
      }
      for (Attempt<T> hedge : stalled.listDuplicates()) {
        if (hedge.held != null && hedge.node.isReachable()) {
          unfetched.remove(hedge);
          unfetched.addFirst(hedge);
          retryAttempt(stalled, _ -> false, null);
          return true;
        }
      }
    }
    return false;
  }

  private void fetchResult(Attempt<T> attempt) {
    ReadProtocol.RetainedResult held = requireNonNull(attempt.held);
    long byteCount = held.sumBytes();
    // The encoded reply is a second copy until it is decoded.
    context.getMemory().reserveBytes(2 * byteCount);
    attempt.fetchBytes = byteCount;
    fetchBytes += byteCount;
    fetching.add(attempt);
    attempt.held = null;

    CompletableFuture<Reply> reply =
        router
            .getClient()
            .call(
                attempt.node.getAddress(),
                ReadProtocol.FETCH_RESULT,
                held.resultId(),
                REQUEST_TIMEOUT);
    attempt.reply = reply;
    replied.expectReply();
    var _ = reply.whenComplete((_, _) -> signalReply(attempt, true));
    var _ = reply.whenComplete((_, _) -> context.getMemory().releaseBytes(byteCount));
  }

  /** Handles the answer to an offer, the reply to the request or its fetch, or both. */
  private @Nullable Accepted<T> handleEvent(Attempt<T> attempt) {
    if (stealer != null && !tryMoveChunks(attempt, stealer.takeStealReply(attempt))) {
      return null;
    }
    if (!attempt.hasNewReply) {
      return null;
    }
    attempt.hasNewReply = false;
    return handleReply(attempt);
  }

  /**
   * Sends the chunks that {@code victim} has released to their thieves. If it was hedged meanwhile,
   * its reply no longer matches the hedges' tasks: this ends it instead, and returns false.
   */
  private boolean tryMoveChunks(Attempt<T> victim, @Nullable List<ChunkRange> releasedRanges) {
    if (releasedRanges == null || releasedRanges.isEmpty()) {
      return true;
    }
    List<ChunkRange> ranges =
        releasedRanges.stream().filter(victim.thievesByRange::containsKey).toList();
    if (ranges.isEmpty()) {
      return true;
    }
    if (!victim.hasExclusiveTasks()) {
      retryAttempt(victim, _ -> false, null);
      return false;
    }
    remainingTaskCount -= victim.tasks.size();
    for (Attempt<T> thief : requireNonNull(stealer).moveChunks(victim, ranges)) {
      remainingTaskCount += thief.tasks.size();
      context.getStatistics().addCount(Counter.STEALS, 1);
      sendAttempt(thief);
    }
    remainingTaskCount += victim.tasks.size();
    ranges.forEach(victim.thievesByRange::remove);
    return true;
  }

  private @Nullable Accepted<T> handleReply(Attempt<T> attempt) {
    Reply reply;
    try {
      reply = requireNonNull(attempt.reply).join();
    } catch (CompletionException failure) {
      SqlException error = SqlException.from(failure);
      attempt.node.recordFailure(error);
      retryAttempt(attempt, _ -> true, error);
      return null;
    }
    usage = usage.plus(reply.usage());
    if (!tryMoveChunks(attempt, reply.releasedRanges())) {
      return null;
    }
    // The reply lists all chunks that it omits, so a late answer to an offer is void.
    attempt.thievesByRange.clear();
    ReadProtocol.Body body = reply.body();
    switch (body) {
      case ReadProtocol.RetainedResult held
          when !protocol.acceptsReference(attempt.getValues(), held) -> {
        attempt.held = held;
        unfetched.add(attempt);
      }
      case ReadProtocol.MissingArrays missing -> {
        protocol.addMissingArrays(
            attempt.node.getAddress(), attempt.getValues(), missing.digests());
        repeatAttempt(attempt);
      }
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

  private void acceptAttempt(Attempt<T> attempt) {
    attempt.isAccepted = true;
    endAttempt(attempt);
    hedger.recordAcceptance(attempt, running.size());
    if (stealer != null) {
      stealer.recordAcceptance(attempt);
    }
    for (DispatchedTask<T> task : attempt.tasks) {
      checkState(!task.isDone, "a task of file %s has two accepted replies", task.file.id());
      task.isDone = true;
    }
    remainingTaskCount -= attempt.tasks.size();
    for (Attempt<T> other : attempt.listDuplicates()) {
      if (other.isHedged) {
        router.recordLatency(
            other.node, other.startNanos, requireNonNull(other.meter).getCpuNanos());
        other.node.allowStallHedge();
      }
      retryAttempt(other, _ -> false, null);
    }
  }

  /** Sends the tasks of an attempt to its node again. Their other requests keep running. */
  private void repeatAttempt(Attempt<T> attempt) {
    endAttempt(attempt);
    Attempt<T> repeated = new Attempt<>(attempt.node);
    attempt.tasks.forEach(task -> repeated.addTask(task, protocol.getRowCount(task.value)));
    repeated.isHedge = attempt.isHedge;
    repeated.isHedged = attempt.isHedged;
    repeated.hedgeNanos = attempt.hedgeNanos;
    sendAttempt(repeated);
  }

  /** Ends an attempt without a result, and resends its tasks that have no other request. */
  private void retryAttempt(
      Attempt<T> attempt, Predicate<FileId> failedFiles, @Nullable SqlException failure) {
    endAttempt(attempt);
    avoidedNodeIds.add(attempt.node.getId());
    List<DispatchedTask<T>> orphaned = new ArrayList<>();
    for (DispatchedTask<T> task : attempt.tasks) {
      if (failedFiles.test(task.file.id())) {
        task.failedNodeIds.add(attempt.node.getId());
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
  private void requeueAttempt(Attempt<T> attempt) {
    endAttempt(attempt);
    maxRequestCount = Math.clamp(running.size() / 2, 1, maxRequestCount);
    context.getStatistics().addCount(Counter.RETRIES, 1);
    unsent.addAll(
        assignTasks(attempt.tasks.stream().filter(DispatchedTask::needsRequest).toList()));
  }

  /** Returns the number of requests sent. */
  private int resendTasks(List<DispatchedTask<T>> tasks, Counter counter) {
    List<Attempt<T>> attempts = assignTasks(tasks);
    for (Attempt<T> attempt : attempts) {
      context.getStatistics().addCount(counter, 1);
      attempt.isHedge = counter == Counter.HEDGES;
      sendAttempt(attempt);
    }
    return attempts.size();
  }

  /** Ends an attempt whose reads count through its accepted result or through another attempt. */
  private void endAttempt(Attempt<T> attempt) {
    requireNonNull(attempt.meter).withdrawReads();
    releaseAttempt(attempt);
  }

  private void releaseAttempt(Attempt<T> attempt) {
    running.remove(attempt);
    CompletableFuture<Reply> reply = requireNonNull(attempt.reply);
    reply.cancel(false);
    if (!attempt.isAccepted
        && !reply.isCompletedExceptionally()
        && reply.join().body() instanceof ReadProtocol.RetainedResult held) {
      attempt.held = held;
    }
    attempt.tasks.forEach(task -> task.attempts.remove(attempt));
    if (attempt.held != null) {
      unfetched.remove(attempt);
      router.discardResult(attempt.node.getAddress(), attempt.held.resultId());
    }
    fetching.remove(attempt);
    fetchBytes -= attempt.fetchBytes;
    context.getMemory().releaseBytes(attempt.requestBytes + attempt.fetchBytes);
  }

  @Override
  public void close() {
    List.copyOf(running).forEach(this::releaseAttempt);
  }
}
