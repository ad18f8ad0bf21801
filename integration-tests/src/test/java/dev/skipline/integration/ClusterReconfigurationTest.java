package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.local.ClusterOptions;
import dev.skipline.cli.local.LocalCluster;
import dev.skipline.server.node.CatalogAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the options and nodes of an existing local cluster. */
class ClusterReconfigurationTest {
  @TempDir private Path directory;

  private void configureOptions(String jvmOption, String... serverOptions) throws IOException {
    LocalCluster.configure(
        directory, new ClusterOptions(1, 1, 0, 0, List.of(jvmOption), List.of(serverOptions)));
  }

  @Test
  void addsOptionsToSavedOptions() throws IOException {
    configureOptions("-Xmx300m", "broker:--tls-key-file=k", "broker:--max-connections=5");
    configureOptions("-Da=b", "broker:--max-connections=7");
    assertThatThrownBy(() -> configureOptions("-Da=b", "--mistyped=1"))
        .hasMessageContaining("not an option of the server command");
    assertThat(Files.readString(directory.resolve("cluster.json")))
        .contains("-Xmx300m", "-Da=b", "tls-key-file=k", "connections=7")
        .doesNotContain("connections=5", "mistyped");
  }

  @Test
  void restartsAndStartsWithoutDrainedNode() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      String option = "--data-directory=" + cluster.getLocalCluster().getDirectory();
      CommandResult.runSkipline("admin", "drain", option, "1").assertSuccess();
      cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE role = 'storage'", "3");
      assertThat(CommandResult.runSkipline("cluster", "restart", option).assertSuccess())
          .containsOnlyOnce("was removed")
          .contains("Restarted broker-1");
      assertThat(
              CommandResult.runSkipline("cluster", "start", option, "--storage-nodes=3")
                  .assertSuccess())
          .contains("7 nodes are ready");
      assertThat(CommandResult.runSkipline("cluster", "status", option).assertSuccess())
          .containsOnlyOnce("removed");
    }
  }

  @Test
  void printsIpv6AddressAsOptionsAcceptIt() {
    assertThat(CatalogAccess.parseAddress("[::1]:7000")).hasToString("[::1]:7000");
  }
}
