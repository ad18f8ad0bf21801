package dev.skipline.storage.segment;

import dev.skipline.storage.disk.DiskPolicy;
import java.util.BitSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a thread is about to read from a segment. It decides the size of disk reads, never a result.
 *
 * @param columnIds the columns that are certain to be read
 * @param pages a bit for each page that is expected to be needed in each of {@code chunks}
 */
@SuppressWarnings("ArrayRecordComponent") // Plans are never compared.
public record ReadPlan(int[] columnIds, BitSet chunks, long pages) {
  /**
   * Asked when a read of the current thread misses the page cache. Null stands for a probe of a
   * membership filter.
   */
  public static final ScopedValue<Supplier<@Nullable ReadPlan>> CURRENT = ScopedValue.newInstance();

  public static final long ALL_PAGES = -1;

  /** From this many consecutive pages on, reading them on demand takes one more read. */
  private static final int PAGES_PER_READ = 4;

  /**
   * Runs {@code reader} guarded. It reads all rows of each column of {@code segment} that it uses.
   */
  public static <T> T readAllRows(Segment segment, Supplier<T> reader) {
    BitSet chunks = new BitSet();
    chunks.set(0, segment.getChunkCount());
    return ScopedValue.where(CURRENT, () -> new ReadPlan(new int[0], chunks, ALL_PAGES))
        .call(() -> segment.readGuarded(reader));
  }

  int getMaxGapBytes() {
    return isWideFetch() ? DiskPolicy.MIN_READ_COST_BYTES : DiskPolicy.MAX_GAP_BYTES;
  }

  /** Returns the size up to which a whole column chunk costs no more than its needed pages. */
  long getMaxChunkBytes() {
    if (pages == ALL_PAGES) {
      return Long.MAX_VALUE;
    }
    int runCount = Long.bitCount(pages & ~(pages << 1));
    int readCount = Math.max(runCount, Long.bitCount(pages) / PAGES_PER_READ);
    return Math.max(
        (long) readCount * DiskPolicy.MIN_READ_COST_BYTES,
        isWideFetch() ? DiskPolicy.MAX_WIDE_CHUNK_BYTES : 0);
  }

  private boolean isWideFetch() {
    return pages != ALL_PAGES && columnIds.length >= DiskPolicy.MIN_WIDE_COLUMN_COUNT;
  }
}
