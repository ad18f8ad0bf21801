package dev.skipline.engine.collect;

import dev.skipline.engine.vector.LongBounds;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.ObjIntConsumer;

/**
 * Longs ordered by hash partition, and a cursor over those partitions. Runs are written once, and
 * then sent, split and deduplicated one partition at a time.
 *
 * <pre>
 * section header, minimum, maximum                      8 bytes each
 * per partition with values: count * 2^32 + partition   8 bytes
 *                            each value less the minimum, in as many bytes as the greatest needs
 * a later partition * 2^32 + PARTITION_COUNT            8 bytes
 * </pre>
 */
final class LongRun {
  static final int PARTITION_BITS = 9;
  static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int BOUNDS_BYTES = 2 * Long.BYTES;
  private static final int PREFIX_BYTES = LongSection.HEADER_BYTES + BOUNDS_BYTES;

  private final ByteRange section;
  private final long min;
  private final long max;
  private final int width;

  /** The offset and the value of the next partition's header. */
  private int offset;

  private long header;

  /** Keeps the compiler from removing the loads of {@link #prefetchPartition}. */
  int prefetchedBits;

  LongRun(ByteRange section) {
    this.section = section;
    min = LongSection.getLong(section, 0);
    max = LongSection.getLong(section, 1);
    width = getWidth(min, max);
    seekHeader(section.start() + PREFIX_BYTES);
  }

  /** Returns a run of {@code values[0..count)}, at least one. */
  static ByteRange writeRun(long[] values, int count) {
    LongBounds bounds = LongBounds.of(values, count);
    long min = bounds.min();
    long max = bounds.max();
    int width = getWidth(min, max);
    int[] counts = countPartitions(values, count);
    int[] offsets = new int[PARTITION_COUNT];
    int end = PREFIX_BYTES;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      offsets[partition] = end + Long.BYTES;
      end += counts[partition] == 0 ? 0 : Long.BYTES + counts[partition] * width;
    }
    ByteRange run = allocateRun(end - PREFIX_BYTES, min, max);
    // Each value is stored as a whole long, so the headers that follow values are written last.
    scatterValues(values, count, min, width, offsets, run.bytes());
    int endPartition = 0;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      if (counts[partition] > 0) {
        endPartition = partition + 1;
        LittleEndian.putLong(
            run.bytes(),
            offsets[partition] - counts[partition] * width - Long.BYTES,
            ((long) counts[partition] << 32) + partition);
      }
    }
    return finishRun(run, endPartition);
  }

  private static ByteRange finishRun(ByteRange run, int endPartition) {
    LittleEndian.putLong(
        run.bytes(), run.end() - Long.BYTES, ((long) endPartition << 32) + PARTITION_COUNT);
    return run;
  }

  private static ByteRange allocateRun(int partitionBytes, long min, long max) {
    ByteRange run = LongSection.RUN.allocate((long) BOUNDS_BYTES + partitionBytes + Long.BYTES);
    LongSection.putLong(run, 0, min);
    LongSection.putLong(run, 1, max);
    return run;
  }

  private static int getWidth(long min, long max) {
    return Long.BYTES - Long.numberOfLeadingZeros((max - min) | 1) / Byte.SIZE;
  }

  static int selectPartition(long value) {
    return (int) ((value * MULTIPLIER) >>> (Long.SIZE - PARTITION_BITS));
  }

  /** Returns the {@code bitCount} bits of the hash that follow those of the partition. */
  static int selectPiece(long value, int bitCount) {
    return (int) ((value * (MULTIPLIER << PARTITION_BITS)) >>> -bitCount);
  }

  private static int[] countPartitions(long[] values, int count) {
    int[] counts = new int[PARTITION_COUNT];
    for (int i = 0; i < count; i++) {
      counts[selectPartition(values[i])]++;
    }
    return counts;
  }

  private static void scatterValues(
      long[] values, int count, long min, int width, int[] offsets, byte[] target) {
    for (int i = 0; i < count; i++) {
      int partition = selectPartition(values[i]);
      int offset = offsets[partition];
      offsets[partition] = offset + width;
      LittleEndian.putLong(target, offset, values[i] - min);
    }
  }

  long getMin() {
    return min;
  }

  long getMax() {
    return max;
  }

  /** Returns a little more than the number of values. */
  int estimateValueCount() {
    return section.getLength() / width;
  }

  /** Returns the number of values in {@code partition}, once all earlier ones have been read. */
  int countValues(int partition) {
    return (int) header == partition ? (int) (header >>> 32) : 0;
  }

  /** Returns the size of the next partition that has values, or 0 at the end. */
  int countNextValues() {
    return (int) header == PARTITION_COUNT ? 0 : (int) (header >>> 32);
  }

  /** Copies the next partition that has values to {@code target} from {@code targetIndex}. */
  void readPartition(long[] target, int targetIndex) {
    byte[] bytes = section.bytes();
    long mask = -1L >>> (Long.SIZE - Byte.SIZE * width);
    int start = offset + Long.BYTES;
    for (int i = 0, count = (int) (header >>> 32); i < count; i++) {
      target[targetIndex + i] = min + (LittleEndian.getLong(bytes, start + i * width) & mask);
    }
    skipPartition();
  }

  /** Passes the unread values in blocks with their count. */
  void readValues(ObjIntConsumer<long[]> consumer) {
    long[] values = {};
    for (int count = countNextValues(); count > 0; count = countNextValues()) {
      values = LongArrays.grow(values, count, 0);
      readPartition(values, 0);
      consumer.accept(values, count);
    }
  }

  /**
   * Reads the partitions below {@code endPartition}, and appends them as a run if they have values.
   */
  void appendPartitions(int endPartition, ByteArrayList target) {
    int start = offset;
    while ((int) header < endPartition) {
      skipPartition();
    }
    if (offset > start) {
      ByteRange frame = finishRun(allocateRun(0, min, max), endPartition);
      LongSection.RUN.wrapBytes(frame.bytes(), frame.getLength() + offset - start);
      target.addElements(target.size(), frame.bytes(), 0, PREFIX_BYTES);
      target.addElements(target.size(), section.bytes(), start, offset - start);
      target.addElements(target.size(), frame.bytes(), PREFIX_BYTES, Long.BYTES);
    }
  }

  int getNextPartition() {
    return (int) header;
  }

  /** Returns a partition after all that have values. */
  int getEndPartition() {
    return (int) (LittleEndian.getLong(section.bytes(), section.end() - Long.BYTES) >>> 32);
  }

  /** Touches each cache line of a partition, so that the misses of many runs overlap. */
  void prefetchPartition(int partition) {
    for (int line = offset + countValues(partition) * width + Long.BYTES - 1;
        line > offset;
        line -= 64) {
      prefetchedBits |= section.bytes()[line];
    }
  }

  private void skipPartition() {
    seekHeader(offset + Long.BYTES + (int) (header >>> 32) * width);
  }

  private void seekHeader(int headerOffset) {
    offset = headerOffset;
    header = LittleEndian.getLong(section.bytes(), offset);
  }
}
