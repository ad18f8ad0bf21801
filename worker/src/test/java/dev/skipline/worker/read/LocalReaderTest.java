package dev.skipline.worker.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.SegmentWriter;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.Scrubber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalReaderTest {
  private static final int FILE_COUNT = 400;
  private static final int MAX_OPEN_COUNT = 64;
  private static final int THREAD_COUNT = 8;

  @TempDir Path directory;

  @Test
  void mappingsStayBoundedWhileReadersOutrunTheCache() throws Exception {
    Path segment = directory.resolve("segment");
    SegmentWriter.writeSegment(
        segment,
        List.of(new Column(1, "v", DataType.BIGINT)),
        List.of(new Batch(1, List.of(LongVector.of(new long[] {7})))));
    byte[] content = Files.readAllBytes(segment);
    FileStore store = new FileStore(directory);
    for (int index = 0; index < FILE_COUNT; index++) {
      store.publishFile(
          Files.write(store.getTemporaryDirectory().resolve("upload"), content),
          LocalFile.of(new FileId(1, index), content));
    }

    try (Scrubber scrubber = new Scrubber(store);
        LocalReader reader = new LocalReader(store, scrubber, MAX_OPEN_COUNT);
        ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      List<Future<Long>> peakCounts = new ArrayList<>();
      for (int thread = 0; thread < THREAD_COUNT; thread++) {
        SplittableRandom random = new SplittableRandom(thread);
        peakCounts.add(threads.submit(() -> openSegments(reader, random)));
      }
      for (Future<Long> peakCount : peakCounts) {
        // The kernel's list is not a snapshot, so it can show some mappings and their successors.
        assertThat(peakCount.get()).isBetween(1L, 3L * MAX_OPEN_COUNT);
      }
    }
  }

  /** Returns the greatest number of mapped files that it saw. */
  private long openSegments(LocalReader reader, SplittableRandom random) throws IOException {
    long peakCount = 0;
    for (int round = 0; round < 5; round++) {
      random.ints(200, 0, FILE_COUNT).forEach(index -> reader.getSegment(new FileId(1, index)));
      peakCount =
          Math.max(
              peakCount,
              Files.readAllLines(Path.of("/proc/self/maps")).stream()
                  .filter(line -> line.contains(directory.toString()))
                  .count());
    }
    return peakCount;
  }
}
