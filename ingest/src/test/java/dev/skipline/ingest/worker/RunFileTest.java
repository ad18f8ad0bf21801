package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFileTest {
  @Test
  void manyRunsShareFewMappings(@TempDir Path directory) throws IOException {
    try (WorkerSession session = new WorkerSession(directory, 1)) {
      List<MemorySegment> runs = new ArrayList<>();
      for (int index = 0; index < 20_000; index++) {
        RunFile file = session.acquireRunFile();
        try (FileChannel channel = file.openAtEnd()) {
          channel.write(ByteBuffer.wrap(generateRun(index)));
          runs.add(session.finishRun(file, channel));
        }
      }

      for (int index = 0; index < runs.size(); index++) {
        assertThat(runs.get(index).toArray(ValueLayout.JAVA_BYTE)).isEqualTo(generateRun(index));
      }
      assertThat(Files.readAllLines(Path.of("/proc/self/maps")))
          .filteredOn(line -> line.contains(directory.toString()))
          .hasSizeBetween(1, 40);
    }
  }

  private static byte[] generateRun(int index) {
    SplittableRandom random = new SplittableRandom(index);
    byte[] bytes = new byte[1 + random.nextInt(500)];
    random.nextBytes(bytes);
    return bytes;
  }
}
