package dev.skipline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbationQueueTest {
  private static final int RANGE_BYTES = 1 << 20;

  /** The queue holds 4 ranges, and the history 32. */
  private static final long CACHE_BYTES = 32L * RANGE_BYTES;

  private final List<Long> evictedKeys = new ArrayList<>();

  @Test
  void oneOffScanKeepsOnlyItsLastRanges() {
    readRanges(createQueue(true, Duration.ZERO), 0, 10);
    assertThat(evictedKeys).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void nothingIsEvictedWhileMemoryIsFree() {
    readRanges(createQueue(false, Duration.ZERO), 0, 100);
    assertThat(evictedKeys).isEmpty();
  }

  @Test
  void rangeThatIsReadAgainStays() {
    ProbationQueue queue = createQueue(true, Duration.ZERO);
    readRanges(queue, 0, 10);
    evictedKeys.clear();
    readRanges(queue, 0, 6);
    readRanges(queue, 100, 200);
    assertThat(evictedKeys).hasSize(100).allMatch(key -> key >= 6);
  }

  @Test
  void repeatedScanOfMoreThanMemoryIsNeverAdmitted() {
    ProbationQueue queue = createQueue(true, Duration.ZERO);
    readRanges(queue, 0, 100);
    readRanges(queue, 0, 100);
    assertThat(evictedKeys).hasSize(196);
  }

  @Test
  void rangeStaysUntilItsScanCanHaveUsedIt() {
    readRanges(createQueue(true, Duration.ofHours(1)), 0, 100);
    assertThat(evictedKeys).isEmpty();
  }

  private static ProbationQueue createQueue(boolean isMemoryShort, Duration minAge) {
    return new ProbationQueue(() -> new MemoryStatus(CACHE_BYTES, isMemoryShort), minAge);
  }

  private void readRanges(ProbationQueue queue, long firstKey, long endKey) {
    LongStream.range(firstKey, endKey)
        .forEach(key -> queue.addRange(key, RANGE_BYTES, () -> evictedKeys.add(key)));
  }
}
