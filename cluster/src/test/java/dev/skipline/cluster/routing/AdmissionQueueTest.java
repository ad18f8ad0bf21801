package dev.skipline.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static QueryContext createContext() {
    return new QueryContext(true, true, new MemoryBudget("query", 1, null));
  }

  private static CompletableFuture<Void> startWaiter(AdmissionQueue queue, QueryContext context)
      throws InterruptedException {
    AtomicReference<Thread> thread = new AtomicReference<>();
    var waiter =
        CompletableFuture.runAsync(
            () -> queue.acquirePermit(context),
            task -> thread.set(Thread.ofPlatform().daemon().start(task)));
    while (!waiter.isDone() && thread.get().getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return waiter;
  }

  @Test
  void admitsBurstInOrderAndSkipsCancelledWaiter() throws Exception {
    AdmissionQueue queue = new AdmissionQueue(1, Duration.ofHours(1));
    queue.acquirePermit(createContext());
    QueryContext cancelledContext = createContext();
    var cancelled = startWaiter(queue, cancelledContext);
    var second = startWaiter(queue, createContext());
    var third = startWaiter(queue, createContext());
    cancelledContext.cancel(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
    assertThatThrownBy(cancelled::join).hasRootCauseMessage("cancelled");
    queue.releasePermit();
    second.get(30, TimeUnit.SECONDS);
    assertThat(third).isNotDone();
    queue.releasePermit();
    third.get(30, TimeUnit.SECONDS);
  }

  @Test
  void refusesSustainedOverloadAndRecovers() throws Exception {
    AdmissionQueue queue = new AdmissionQueue(1, Duration.ZERO);
    queue.acquirePermit(createContext());
    var waiter = startWaiter(queue, createContext());
    assertThatThrownBy(() -> queue.acquirePermit(createContext()))
        .extracting("state")
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    queue.releasePermit();
    waiter.get(30, TimeUnit.SECONDS);
    queue.releasePermit();
    assertThat(startWaiter(queue, createContext())).isCompleted();
  }
}
