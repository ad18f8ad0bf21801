package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SplitSpoolTest {
  /** The abandoned write may still create its file after the test. */
  private final Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  /** Creating the file on a hung disk holds the spool's monitor, as this test does. */
  @Test
  void hungDiskBlocksNeitherAppendNorClose() {
    SplitSpool spool = new SplitSpool(directory);
    synchronized (spool) {
      assertTimeoutPreemptively(
          Duration.ofSeconds(30),
          () -> {
            assertThat(spool.appendBytes(ByteBuffer.allocate(100))).isNull();
            spool.close();
          });
    }
  }
}
