package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

@EnabledIfSystemProperty(
    named = "skipline.archive",
    matches = ".+",
    disabledReason = "bin/test builds the archive and sets this property")
class DistributionTest {
  @TempDir private Path directory;

  @Test
  void runsTheDemoOutsideTheCheckout() throws Exception {
    Path installation = Files.createDirectory(directory.resolve("path with spaces"));
    CommandResult.run(
            "tar",
            "--extract",
            "--strip-components=1",
            "--directory=" + installation,
            "--file=" + System.getProperty("skipline.archive"))
        .assertSuccess();
    assertThat(installation.resolve("THIRD-PARTY.txt")).content().contains("ace-builds", "netty");
    assertThat(runScript(installation, "bin/skipline --version"))
        .matches("Skipline \\d+[.]\\d+[.]\\d+\n");
    try {
      assertThat(runScript(installation, "bin/skipline demo"))
          .contains("towers 4410-4490", "handset model", "psql postgresql://");
      assertThat(
              runScript(
                  installation,
                  "SKIPLINE_URL=$(bin/skipline cluster url --data-directory data/demo) bin/skipline sql --format csv -c 'SELECT count(*) > 1000000 AS loaded FROM calls'"))
          .isEqualTo("loaded\nt\n");
      assertThat(installation.resolve("data/demo/logs/broker-1.log"))
          .content()
          .contains("is ready");
    } finally {
      runScript(installation, "bin/skipline cluster stop --data-directory data/demo");
    }
  }

  private static String runScript(Path workingDirectory, String script)
      throws IOException, InterruptedException {
    return CommandResult.run(
            new ProcessBuilder("sh", "-c", script).directory(workingDirectory.toFile()), "")
        .assertSuccess();
  }
}
