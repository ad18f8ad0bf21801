package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.StealProtocol;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request of a {@link Dispatcher}, from the choice of its node to the fetch of its result. */
final class Attempt<T> {
  final RoutedNode node;
  final List<DispatchedTask<T>> tasks = new ArrayList<>();

  /** In request order, with those that have left {@link #tasks} because all chunks were stolen. */
  private final List<DispatchedTask<T>> sentTasks = new ArrayList<>();

  @Nullable CompletableFuture<ReadProtocol.Reply> reply;
  @Nullable RequestMeter meter;
  ReadProtocol.@Nullable RetainedResult held;
  long requestBytes;
  long fetchBytes;
  long startNanos;
  volatile long replyNanos;
  long rowCount;
  long hedgeNanos;

  /** Whether another request has been sent for its tasks. */
  boolean isHedged;

  /** Whether it was sent for the tasks of a running request. */
  boolean isHedge;

  boolean isAccepted;

  /** Whether {@link #reply} is done and has not been handled. */
  volatile boolean hasNewReply;

  /** Names the request in {@link StealProtocol}; 0 if it gets no offers. */
  long scanId;

  /** The replica that each offered range would go to, until its chunks have moved. */
  final Map<StealProtocol.ChunkRange, RoutedNode> thievesByRange = new HashMap<>();

  /** The pending offer, and the requests that it could add. */
  @Nullable CompletableFuture<StealProtocol.StealReply> stealReply;

  int offeredThiefCount;
  int claimedCount;

  /** The times after {@link #startNanos} of the next offer, and of the last known progress. */
  long nextOfferNanos;

  long progressNanos;

  Attempt(RoutedNode node) {
    this.node = node;
  }

  void addTask(DispatchedTask<T> task, long taskRowCount) {
    tasks.add(task);
    sentTasks.add(task);
    task.attempts.add(this);
    rowCount += taskRowCount;
  }

  /** Whether the node has not answered the request yet. */
  boolean isScanning() {
    return reply != null && !reply.isDone() && fetchBytes == 0;
  }

  /** Whether no other request has any of its tasks. */
  boolean hasExclusiveTasks() {
    return tasks.stream().allMatch(task -> task.attempts.size() == 1);
  }

  /** Returns the other requests that have some of its tasks. */
  Set<Attempt<T>> listDuplicates() {
    Set<Attempt<T>> duplicates = new LinkedHashSet<>();
    tasks.forEach(task -> duplicates.addAll(task.attempts));
    duplicates.remove(this);
    return duplicates;
  }

  /** Returns one value for each task of the request. */
  List<T> getValues() {
    List<T> values = new ArrayList<>(sentTasks.size());
    sentTasks.forEach(task -> values.add(task.value));
    return values;
  }
}
