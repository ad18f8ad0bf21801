package dev.skipline.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CpuSchedulerTest {
  private static final long ONE_SECOND = 1_000_000_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CpuScheduler scheduler = new CpuScheduler(1);
  private final AtomicBoolean isStopped = new AtomicBoolean();

  private record SingleSlice(ResourceAccount getAccount, Runnable work)
      implements CpuScheduler.Task {
    @Override
    public boolean runSlice(long deadlineNanos) {
      work.run();
      return false;
    }
  }

  private static ResourceAccount createAccount(WorkloadGroup group, long cpuNanos) {
    ResourceAccount account = new ResourceAccount(group);
    account.addCpuNanos(cpuNanos);
    return account;
  }

  private void submitSlice(long cpuNanos, Runnable work) {
    scheduler.submitTask(new SingleSlice(createAccount(WorkloadGroup.DEFAULT, cpuNanos), work));
  }

  private void spinWithChecks() {
    while (!isStopped.get()) {
      Cancellation.checkCurrent();
    }
  }

  @AfterEach
  void stopTasks() {
    isStopped.set(true);
  }

  @Test
  void blockedTaskLosesItsCore() throws InterruptedException {
    int taskCount = 20;
    CountDownLatch started = new CountDownLatch(taskCount);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    for (int index = 0; index < taskCount; index++) {
      submitSlice(
          ONE_SECOND,
          () -> {
            started.countDown();
            release.join();
          });
    }
    assertThat(started.await(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    release.complete(true);
  }

  @Test
  void shortRequestRunsBesideManySlicesThatDoNotEnd() {
    for (int index = 0; index < 40; index++) {
      submitSlice(0, this::spinWithChecks);
    }
    CompletableFuture<Boolean> shortResult = new CompletableFuture<>();
    submitSlice(0, () -> shortResult.complete(true));
    assertThat(shortResult).succeedsWithin(TIMEOUT);
  }

  @Test
  void shortRequestRunsBesideSlicesWithoutPreemptionPoints() {
    for (int index = 0; index < 4; index++) {
      submitSlice(
          0,
          () -> {
            while (!isStopped.get()) {
              Thread.onSpinWait();
            }
          });
    }
    CompletableFuture<Boolean> shortResult = new CompletableFuture<>();
    submitSlice(0, () -> shortResult.complete(true));
    assertThat(shortResult).succeedsWithin(TIMEOUT);
  }

  @Test
  void longThreadThatWaitsOftenQueuesBeforeItUsesATakenCore() {
    CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    submitSlice(
        0,
        () -> {
          hasStarted.complete(true);
          spinWithChecks();
        });
    assertThat(hasStarted).succeedsWithin(TIMEOUT);
    ResourceAccount account = createAccount(WorkloadGroup.DEFAULT, ONE_SECOND);
    scheduler.<Boolean>callScheduled(
        account,
        () ->
            new Cancellation()
                .callBound(() -> {
                  // The slice can lack its core for a tick, so the pages span many ticks.
                  for (int page = 0; page < 200 && account.getCpuWait().getNanos() == 0; page++) {
                    CpuScheduler.beginWait();
                    LockSupport.parkNanos(1_000_000);
                    CpuScheduler.endWait();
                    Cancellation.checkCurrent();
                  }
                  return true;
                }));
    assertThat(account.getCpuWait().getNanos()).isPositive();
  }

  @Test
  void unforeseenWorkLowersTheRateAtWhichABacklogIsServed() throws InterruptedException {
    assertThat(scheduler.getBacklogServiceShare()).isEqualTo(1);
    for (int index = 0; index < 3; index++) {
      submitSlice(ONE_SECOND, this::spinWithChecks);
    }
    long endNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (scheduler.getBacklogServiceShare() > 0.7 && System.nanoTime() - endNanos < 0) {
      Thread.sleep(10);
    }
    assertThat(scheduler.getBacklogServiceShare()).isLessThanOrEqualTo(0.7);
  }

  @Test
  void groupsShareByWeightWhateverTheirRequestCounts() throws InterruptedException {
    List<ResourceAccount> crowd = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      crowd.add(createAccount(WorkloadGroup.ofUser("crowd"), ONE_SECOND));
      scheduler.submitTask(new SingleSlice(crowd.getLast(), this::spinWithChecks));
    }
    ResourceAccount single = createAccount(new WorkloadGroup("single", 300, 100), ONE_SECOND);
    Thread.ofPlatform()
        .daemon()
        .start(() ->
            scheduler.<Boolean>callScheduled(
                single,
                () -> {
                  spinWithChecks();
                  return true;
                }));
    while (single.getCpuNanos() < 3 * ONE_SECOND) {
      Thread.sleep(20);
    }
    long crowdNanos = crowd.stream().mapToLong(account -> account.getCpuNanos() - ONE_SECOND).sum();
    assertThat(crowdNanos).isBetween(ONE_SECOND / 4, 2 * ONE_SECOND);
    assertThat(scheduler.getLoad()).isGreaterThan(5);
  }

  @Test
  void longRequestsOfAnotherGroupDoNotPreventParallelism() {
    CpuScheduler twoCores = new CpuScheduler(2);
    ResourceAccount heavy = createAccount(WorkloadGroup.ofUser("heavy"), ONE_SECOND);
    for (int index = 0; index < 10; index++) {
      twoCores.submitTask(new SingleSlice(heavy, this::spinWithChecks));
    }
    ResourceAccount light = createAccount(WorkloadGroup.ofUser("light"), 0);
    assertThat(twoCores.canAddTask(heavy, 1)).isFalse();
    assertThat(twoCores.canAddTask(light, 1)).isTrue();
    assertThat(twoCores.canAddTask(light, 2)).isFalse();
  }

  @Test
  void preemptedLockHolderRunsAgain() {
    Object lock = new Object();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      CompletableFuture<Boolean> result = new CompletableFuture<>();
      results.add(result);
      submitSlice(
          ONE_SECOND,
          () -> {
            synchronized (lock) {
              long endNanos = System.nanoTime() + ONE_SECOND / 20;
              while (System.nanoTime() - endNanos < 0) {
                Cancellation.checkCurrent();
              }
            }
            result.complete(true);
          });
    }
    results.forEach(result -> assertThat(result).succeedsWithin(TIMEOUT));
  }

  @Test
  void cancellationEndsTheWaitOfAThreadThatGetsNoTurn() throws InterruptedException {
    submitSlice(ONE_SECOND, this::spinWithChecks);
    Cancellation cancellation = new Cancellation();
    CompletableFuture<Boolean> result =
        CompletableFuture.supplyAsync(
            () ->
                scheduler.callScheduled(
                    createAccount(WorkloadGroup.DEFAULT, 1000 * ONE_SECOND),
                    () ->
                        cancellation.callBound(() -> {
                          spinWithChecks();
                          return true;
                        })),
            Thread.ofPlatform().daemon()::start);
    Thread.sleep(100);
    cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
    assertThat(result).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("canceled");
  }
}
