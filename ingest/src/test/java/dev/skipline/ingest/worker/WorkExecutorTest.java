package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkExecutorTest {
  @Test
  void taskWaitsWhileQueriesFillTheNodePool() throws Exception {
    MemoryBudget nodePool = MemoryBudget.createNodePool("node", 150);
    MemoryBudget query = new MemoryBudget("query", 100, nodePool.createChildPool(100));
    query.reserveBytes(100);
    try (WorkExecutor executor = new WorkExecutor("test", 4, 100, nodePool)) {
      CompletableFuture<Long> task =
          executor.submitTask(Duration.ZERO, 80, nodePool::getReservedBytes);
      Thread.sleep(100);
      assertThat(task).isNotDone();

      query.releaseBytes(40);
      assertThat(task.get(30, TimeUnit.SECONDS)).isEqualTo(140);
    }
  }

  @Test
  void pacedTasksStayWithinTheirCpuShare() {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long taskNanos = TimeUnit.MILLISECONDS.toNanos(20);
    CpuPacer pacer = new CpuPacer(4);
    pacer.setShare(new WriteProtocol.CpuShare(5, 5));
    long startNanos = System.nanoTime();
    try (WorkExecutor executor = new WorkExecutor("test", 4, 100, null, pacer)) {
      Callable<Boolean> task =
          () -> {
            long endNanos = threads.getCurrentThreadCpuTime() + taskNanos;
            while (threads.getCurrentThreadCpuTime() < endNanos) {
              Thread.onSpinWait();
            }
            return true;
          };
      Stream.generate(() -> executor.submitTask(Duration.ZERO, 0, task))
          .limit(6)
          .toList()
          .forEach(CompletableFuture::join);
    }
    // A fifth of a core must have paid for five tasks before the sixth starts.
    assertThat(System.nanoTime() - startNanos).isGreaterThan(5 * 5 * taskNanos);
  }

  @Test
  void runningTaskPausesWhileOtherWorkFillsTheCores() throws Exception {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long taskNanos = TimeUnit.MILLISECONDS.toNanos(60);
    CpuPacer pacer = new CpuPacer(4, () -> 8 * System.nanoTime());
    pacer.setShare(new WriteProtocol.CpuShare(2, 50));
    Thread.sleep(600);
    long startNanos = System.nanoTime();
    pacer.runCharged(() -> {
      long endNanos = threads.getCurrentThreadCpuTime() + taskNanos;
      while (threads.getCurrentThreadCpuTime() < endNanos) {
        pacer.pauseIfAhead(() -> {});
      }
    });
    // 8% of a core must have paid for all but the burst.
    assertThat(System.nanoTime() - startNanos).isGreaterThan(8 * taskNanos);
  }

  @Test
  void startsTasksByRankWithinTheMemoryLimit() {
    List<String> names = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (WorkExecutor executor = new WorkExecutor("test", 4, 100, null)) {
      var _ = executor.submitTask(Duration.ZERO, 1000, gate::join);
      CompletableFuture<Boolean> rewrite =
          executor.submitTask(Duration.ofHours(1), 60, () -> names.add("rewrite"));
      executor.submitTask(Duration.ZERO, 60, () -> names.add("cancelled")).cancel(false);
      var _ = executor.submitTask(Duration.ZERO, 60, () -> names.add("load"));
      assertThat(names).isEmpty();

      gate.complete(true);
      rewrite.join();
      assertThat(names).containsExactly("load", "rewrite");
    }
  }
}
