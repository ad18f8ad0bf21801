package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TaskHedgerTest {
  private final TaskHedger hedger = new TaskHedger();
  private final CompletableFuture<String> primary = new CompletableFuture<>();

  @BeforeEach
  void runFastTasks() {
    for (int task = 0; task < 3; task++) {
      assertThat(hedger.runTask("sort", 100, () -> "primary", () -> "backup")).isEqualTo("primary");
    }
  }

  @Test
  void backupAnswersForAnOverdueTask() {
    assertThat(hedger.runTask("sort", 100, primary::join, () -> "backup")).isEqualTo("backup");
    primary.complete("primary");
  }

  @Test
  void failedBackupLeavesTheResultToThePrimary() {
    String result =
        hedger.runTask(
            "sort",
            100,
            primary::join,
            () -> {
              var _ = primary.completeOnTimeout("primary", 100, TimeUnit.MILLISECONDS);
              throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "no other replica");
            });
    assertThat(result).isEqualTo("primary");
  }

  @Test
  void largerTaskIsNotComparedWithSmallOnes() {
    var _ = primary.completeOnTimeout("primary", 1500, TimeUnit.MILLISECONDS);
    assertThat(hedger.runTask("sort", 10_000, primary::join, () -> "backup")).isEqualTo("primary");
  }
}
