package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded short forms of {@code skipline bench faults}, with every kind of fault. */
@Tag("exclusive")
class FaultInjectionTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "kill_leader,pause_storage_nodes,wipe_and_roll_back_storage,corrupt_storage,fill_storage_disks,skew_clocks,partition_one_way,roll_back_quorum,lose_learned_files",
        "overwrite_storage_files,exhaust_file_descriptors,swap_storage_addresses,hide_storage_volumes,roll_back_across_restore,elect_on_full_disks"
      })
  void keepsTheGuarantees(String scenarios) throws Exception {
    // The history and the logs stay, because a failure may not reproduce.
    Path outputDirectory = Files.createTempDirectory(Path.of("target"), "faults-");
    ProcessBuilder command =
        CommandResult.buildSkiplineCommand(
            "bench",
            "faults",
            "--seed=1",
            "--rate=40",
            "--bulk-rows=20000",
            "--scenarios=" + scenarios,
            "--output-directory=" + outputDirectory);
    command.command().set(command.command().indexOf("-cp") + 1, PackedClassPath.VALUE);
    String output = CommandResult.run(command, "").assertSuccess();
    assertThat(output)
        .containsPattern(
            "\\d\\d+ faults, \\d\\d+ acknowledged writes, \\d{3,} checked queries.*: 0 violations");
  }
}
