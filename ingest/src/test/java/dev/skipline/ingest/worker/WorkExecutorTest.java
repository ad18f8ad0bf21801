package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WorkExecutorTest {
  @Test
  void taskWaitsWhileQueriesFillTheNodePool() throws Exception {
    MemoryBudget nodePool = MemoryBudget.createNodePool("node", 150);
    MemoryBudget query = new MemoryBudget("query", 100, nodePool.createChildPool(100));
    query.reserveBytes(100);
    try (WorkExecutor executor = new WorkExecutor("test", 4, 100, nodePool, true)) {
      CompletableFuture<Long> task =
          executor.submitTask(Duration.ZERO, 80, nodePool::getReservedBytes);
      Thread.sleep(100);
      assertThat(task).isNotDone();

      query.releaseBytes(40);
      assertThat(task.get(30, TimeUnit.SECONDS)).isEqualTo(140);
    }
  }

  @Test
  void startsTasksByRankWithinTheMemoryLimit() {
    List<String> names = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (WorkExecutor executor = new WorkExecutor("test", 4, 100, null, true)) {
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
