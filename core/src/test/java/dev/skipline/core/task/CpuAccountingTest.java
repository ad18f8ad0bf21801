package dev.skipline.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An account's CPU time is that of the kernel's thread clocks. */
@Timeout(120)
class CpuAccountingTest {
  private static final ThreadMXBean CLOCKS = ManagementFactory.getThreadMXBean();
  private static final long WORK_NANOS = 200_000_000;

  private final CpuScheduler scheduler = new CpuScheduler(1);
  private final ResourceAccount account = new ResourceAccount(WorkloadGroup.DEFAULT);

  @Test
  void threadThatHoldsACoreWithoutRunningIsNotCharged() throws Exception {
    Pipe pipe = Pipe.open();
    try (var source = pipe.source()) {
      CompletableFuture<Long> threadNanos;
      try (var _ = pipe.sink()) {
        threadNanos =
            CompletableFuture.supplyAsync(() -> {
              long startNanos = CLOCKS.getCurrentThreadCpuTime();
              // Like a descheduled thread, one that waits in a system call is RUNNABLE to the JVM.
              scheduler.callScheduled(account, () -> readByte(source));
              return CLOCKS.getCurrentThreadCpuTime() - startNanos;
            });
        waitUntil(() -> scheduler.getLoad() > 0 && account.getElapsedNanos() > 2 * WORK_NANOS);
      }
      long expectedNanos = threadNanos.join();
      assertThat(account.getCpuNanos()).isLessThanOrEqualTo(expectedNanos);
    }
  }

  @Test
  void workShorterThanATickIsCharged() {
    long workNanos = CpuPolicy.TICK_NANOS / 10;
    long startNanos = CLOCKS.getCurrentThreadCpuTime();
    for (int index = 0; index < 100; index++) {
      scheduler.callScheduled(account, () -> consumeCpu(workNanos));
    }
    assertThat(account.getCpuNanos())
        .isBetween(100 * workNanos, CLOCKS.getCurrentThreadCpuTime() - startNanos);
  }

  @Test
  void runningWorkWithoutPreemptionPointsIsCharged() throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .start(() ->
                scheduler.callScheduled(
                    account,
                    () -> {
                      while (!isStopped.get()) {
                        Thread.onSpinWait();
                      }
                      return true;
                    }));
    try {
      waitUntil(() -> account.getCpuNanos() > WORK_NANOS);
      assertThat(account.getCpuNanos())
          .isLessThanOrEqualTo(CLOCKS.getThreadCpuTime(thread.threadId()));
    } finally {
      isStopped.set(true);
    }
  }

  private static long consumeCpu(long nanos) {
    long endNanos = CLOCKS.getCurrentThreadCpuTime() + nanos;
    while (CLOCKS.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
    return nanos;
  }

  private static int readByte(Pipe.SourceChannel source) {
    try {
      return source.read(ByteBuffer.allocate(1));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(10);
    }
  }
}
