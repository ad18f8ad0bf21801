package dev.skipline.cluster.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class WorkExecutorTest {
  @Test
  void startsTasksByRankWithinTheMemoryLimit() {
    List<String> names = new CopyOnWriteArrayList<>();
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    try (WorkExecutor executor = new WorkExecutor("test", 4, 100)) {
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
