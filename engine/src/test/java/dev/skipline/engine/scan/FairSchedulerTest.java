package dev.skipline.engine.scan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FairSchedulerTest {
  private static final long ONE_SECOND = 1_000_000_000;

  private record SingleSlice(long attainedNanos, Runnable work) implements FairScheduler.Task {
    @Override
    public boolean runSlice(long deadlineNanos) {
      work.run();
      return false;
    }

    @Override
    public long getAttainedNanos() {
      return attainedNanos;
    }
  }

  @Test
  void taskThatWaitsForDiskReleasesItsCore() throws InterruptedException {
    int taskCount = 20;
    CountDownLatch started = new CountDownLatch(taskCount);
    CompletableFuture<Boolean> diskRead = new CompletableFuture<>();
    try (FairScheduler scheduler = new FairScheduler(1)) {
      for (int i = 0; i < taskCount; i++) {
        scheduler.submitTask(
            new SingleSlice(
                ONE_SECOND,
                () -> {
                  started.countDown();
                  PrefetchPool.awaitTask(diskRead);
                }));
      }
      assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      diskRead.complete(true);
    }
  }

  @Test
  void shortRequestOvertakesBlockedCoreAndLongOnesRunByAttainedService()
      throws InterruptedException {
    BlockingQueue<Long> started = new LinkedBlockingQueue<>();
    CountDownLatch unblocked = new CountDownLatch(1);
    try (FairScheduler scheduler = new FairScheduler(1)) {
      scheduler.submitTask(
          new SingleSlice(ONE_SECOND, () -> Uninterruptibles.awaitUninterruptibly(unblocked)));
      for (long seconds : new long[] {3, 2, 0}) {
        scheduler.submitTask(new SingleSlice(seconds * ONE_SECOND, () -> started.add(seconds)));
      }
      assertThat(started.poll(30, TimeUnit.SECONDS)).isEqualTo(0);
      assertThat(started).isEmpty();
      unblocked.countDown();
      assertThat(started.poll(30, TimeUnit.SECONDS)).isEqualTo(2);
      assertThat(started.poll(30, TimeUnit.SECONDS)).isEqualTo(3);
    }
  }
}
