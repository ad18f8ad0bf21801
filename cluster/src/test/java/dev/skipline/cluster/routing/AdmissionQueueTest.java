package dev.skipline.cluster.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
  private static QueryContext createContext() {
    return new QueryContext(true, true, new MemoryBudget("query", 1, null));
  }

  private static CompletableFuture<Runnable> startWaiter(AdmissionQueue queue, QueryContext context)
      throws InterruptedException {
    AtomicReference<Thread> thread = new AtomicReference<>();
    var waiter =
        CompletableFuture.supplyAsync(
            () -> queue.acquirePermit(context),
            task -> thread.set(Thread.ofPlatform().daemon().start(task)));
    while (!waiter.isDone() && thread.get().getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    return waiter;
  }

  @Test
  void admitsBurstInOrderAndSkipsCancelledWaiter() throws Exception {
    AdmissionQueue queue = new AdmissionQueue(1, Duration.ofHours(1), Duration.ZERO);
    Runnable release = queue.acquirePermit(createContext());
    QueryContext cancelledContext = createContext();
    var cancelled = startWaiter(queue, cancelledContext);
    var second = startWaiter(queue, createContext());
    var third = startWaiter(queue, createContext());
    cancelledContext.cancel(new SqlException(SqlState.QUERY_CANCELED, "cancelled"));
    assertThatThrownBy(cancelled::join).hasRootCauseMessage("cancelled");
    release.run();
    release = second.get(30, TimeUnit.SECONDS);
    assertThat(third).isNotDone();
    release.run();
    third.get(30, TimeUnit.SECONDS);
  }

  @Test
  void refusesSustainedOverloadAndRecovers() throws Exception {
    AdmissionQueue queue = new AdmissionQueue(1, Duration.ZERO, Duration.ZERO);
    Runnable release = queue.acquirePermit(createContext());
    var waiter = startWaiter(queue, createContext());
    assertThatThrownBy(() -> queue.acquirePermit(createContext()))
        .extracting("state")
        .isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
    release.run();
    waiter.get(30, TimeUnit.SECONDS).run();
    assertThat(startWaiter(queue, createContext())).isCompleted();
  }

  @Test
  void keepsLongQueueOfQuickScans() throws Exception {
    AdmissionQueue queue = new AdmissionQueue(1, Duration.ZERO, Duration.ofHours(1));
    for (int i = 0; i < 10; i++) {
      queue.acquirePermit(createContext()).run();
    }
    Runnable release = queue.acquirePermit(createContext());
    List<CompletableFuture<Runnable>> waiters = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      waiters.add(startWaiter(queue, createContext()));
    }
    assertThat(waiters).noneMatch(CompletableFuture::isDone);
    for (CompletableFuture<Runnable> waiter : waiters) {
      release.run();
      release = waiter.get(30, TimeUnit.SECONDS);
    }
  }
}
