package dev.skipline.broker.dispatch;

import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.worker.read.ReadProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One request of a {@link Dispatcher}, from the choice of its node to the fetch of its result. */
final class Attempt<T> {
  final RoutedNode node;
  final List<DispatchedTask<T>> tasks = new ArrayList<>();
  @Nullable CompletableFuture<ReadProtocol.Reply> reply;
  @Nullable RequestMeter meter;
  ReadProtocol.@Nullable RetainedResult held;
  long requestBytes;
  long fetchBytes;
  long startNanos;
  long rowCount;
  long hedgeNanos;

  /** Whether another request has been sent for its tasks. */
  boolean isHedged;

  /** Whether it was sent for the tasks of a running request. */
  boolean isHedge;

  boolean isAccepted;

  Attempt(RoutedNode node) {
    this.node = node;
  }

  List<T> getValues() {
    List<T> values = new ArrayList<>(tasks.size());
    tasks.forEach(task -> values.add(task.value));
    return values;
  }
}
