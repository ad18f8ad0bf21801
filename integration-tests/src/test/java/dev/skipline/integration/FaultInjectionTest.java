package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A seeded short form of {@code skipline bench faults} with every kind of fault. */
class FaultInjectionTest {
  @Test
  void keepsTheGuarantees() throws Exception {
    // The history and the logs stay, because a failure may not reproduce.
    Path outputDirectory = Files.createTempDirectory(Path.of("target"), "faults-");
    String scenarios =
        "kill_leader,pause_storage_nodes,wipe_and_roll_back_storage,corrupt_storage,fill_storage_disks,skew_clocks,partition_one_way,roll_back_quorum";
    String output =
        CommandResult.runSkipline(
                "bench",
                "faults",
                "--seed=1",
                "--rate=40",
                "--bulk-rows=20000",
                "--scenarios=" + scenarios,
                "--output-directory=" + outputDirectory)
            .assertSuccess();
    assertThat(output)
        .containsPattern(
            "\\d\\d+ faults, \\d\\d+ acknowledged writes, \\d{3,} checked queries.*: 0 violations");
  }
}
