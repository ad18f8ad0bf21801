package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class BlendTrafficTest {
  @Test
  void answersTheBlendWhileLoadsCommitAndAStorageNodeIsKilled() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      runCommand(
          cluster,
          "generate --create-schema --minimal-schema --dimension-tables --load --loads=30");
      Future<String> report =
          executor.submit(() ->
              runCommand(
                  cluster,
                  "bench --mix=blend --rate=15 --duration=10 --warmup=0 --connections=8 --load-interval=2 --verify=1000 --query-seed=1"));
      cluster.waitUntilResult(
          "SELECT count(*) > 30 FROM system.loads WHERE table_name = 'calls'", "t");
      cluster.killNodes("storage-2");
      assertThat(report.get())
          .contains("reference.dashboard", "bi.short", "drill-down.", "care.short")
          .containsPattern("Storage CPU of the \\d{3} queries .* the costliest 1% took \\d")
          .containsPattern("Verified \\d{3} sampled answers: 0 wrong");
    }
  }

  private static String runCommand(TestCluster cluster, String arguments) throws Exception {
    return CommandResult.runSkipline(
            (arguments + " --rows-per-load=1500 --url=" + cluster.getUrl()).split(" ", -1))
        .assertSuccess();
  }
}
