package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class RollupBudgetTest {
  @Test
  void workBeyondItsReservationRunsAlone() throws Exception {
    AtomicInteger runningCount = new AtomicInteger();
    Callable<Integer> task =
        () ->
            RollupAggregation.callWithBudget(memory -> {
              memory.reserveBytes(RollupAggregation.MEMORY_BYTES + 1);
              runningCount.incrementAndGet();
              Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
              return runningCount.getAndDecrement();
            });
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Integer> concurrentCount : threads.invokeAll(Collections.nCopies(4, task))) {
        assertThat(concurrentCount.get()).isEqualTo(1);
      }
    }
  }
}
