package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Output paths of {@code admin backup} that are not regular files. */
class BackupFileTest {
  @TempDir Path directory;

  @Test
  void writesToTargetOfSymbolicLink() throws Exception {
    Path target = Files.createFile(directory.resolve("target"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), target);
    runBackup(link).assertSuccess();
    assertThat(link).isSymbolicLink();
    assertThat(target).isNotEmptyFile();
  }

  @Test
  void refusesPipeAndDanglingLink() throws Exception {
    Path pipe = directory.resolve("pipe");
    CommandResult.run("mkfifo", pipe.toString()).assertSuccess();
    Path link = Files.createSymbolicLink(directory.resolve("link"), directory.resolve("missing"));
    assertThat(runBackup(pipe).errors()).contains("not a regular file");
    assertThat(runBackup(link).errors()).contains("not a regular file");
  }

  private static CommandResult runBackup(Path file) throws Exception {
    Path dataDirectory = SharedCluster.getCluster().getLocalCluster().getDirectory();
    return CommandResult.runSkipline(
        "admin", "backup", file.toString(), "--data-directory=" + dataDirectory);
  }
}
