package dev.skipline.storage.encoding;

import static dev.skipline.storage.io.ChecksummedFile.BLOCK_BYTES;
import static java.util.Objects.requireNonNull;

import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one sequence, which kernels read in place from a verified copy. The copy is a
 * <i>window</i> in the thread's ring buffer. A block is copied and verified when it is first read,
 * and serves later passes over the chunk until the ring overwrites it. {@link ChecksummedFile} says
 * why kernels do not read the mapping.
 */
final class VerifiedRange {
  /** The most bytes of one {@link #loadBytes} call. A range of this size has only one window. */
  static final int MAX_LOAD_BYTES = 12 * BLOCK_BYTES;

  private static final int WINDOW_BYTES = 16 * BLOCK_BYTES;
  private static final int RING_BYTES = 8 * WINDOW_BYTES;

  /** A sequential read copies up to this many more blocks for each that it has read. */
  private static final int READ_AHEAD_FACTOR = 6;

  private static final ThreadLocal<Ring> RINGS = ThreadLocal.withInitial(Ring::new);

  private static final class Ring {
    final Thread owner = Thread.currentThread();
    final byte[] bytes = new byte[RING_BYTES + UnpackKernels.PADDING_BYTES];

    /** The bytes reserved so far. A position modulo {@link #RING_BYTES} is an index. */
    long head;

    /** Returns the position of {@code length} contiguous bytes. */
    long reserveBytes(int length) {
      long freeBytes = RING_BYTES - head % RING_BYTES;
      long position = length <= freeBytes ? head : head + freeBytes;
      head = position + length;
      return position;
    }
  }

  private final ChecksummedFile file;
  private final int offset;
  private final int length;
  private @Nullable Ring ring;
  private long windowPosition;
  private int windowStart;
  private int windowEnd;
  private int origin;

  /** Bit 0 is the block that holds the first byte of the window. */
  private int loadedBlocks;

  /** Whether so many ranges are read in turn that a window did not last until its next use. */
  private boolean hasLostWindow;

  VerifiedRange(ChecksummedFile file, int offset, int length) {
    this.file = file;
    this.offset = offset;
    this.length = length;
  }

  /** Reads eight bytes at {@code position} without a window, as a lookup of few rows does. */
  long getLong(int position) {
    return file.getLong(offset + position);
  }

  /** Returns the end, within the range, of the block that holds byte {@code position}. */
  int findBlockEnd(int position) {
    return Math.min(length, ((offset + position) | (BLOCK_BYTES - 1)) + 1 - offset);
  }

  /** Returns the array of the last {@link #loadBytes} call. */
  byte[] getBytes() {
    return requireNonNull(ring).bytes;
  }

  /**
   * Makes the bytes {@code from} to {@code to} (exclusive) readable until the thread loads another
   * window. {@link UnpackKernels#PADDING_BYTES} of any content follow them.
   *
   * @return the index that byte 0 of the range has in {@link #getBytes}; it may be negative
   */
  int loadBytes(int from, int to) {
    if (from < windowStart || to > windowEnd || from > to || !hasWindow()) {
      reserveWindow(from, to);
    }
    int blockStart = ((offset + windowStart) & -BLOCK_BYTES) - offset;
    int firstBlock = (from - blockStart) / BLOCK_BYTES;
    int endBlock = from == to ? firstBlock : Math.ceilDiv(to - blockStart, BLOCK_BYTES);
    int missingBlocks = ((1 << endBlock) - (1 << firstBlock)) & ~loadedBlocks;
    if (missingBlocks != 0) {
      copyBlocks(missingBlocks | findReadAheadBlocks(missingBlocks, blockStart), blockStart);
    }
    return origin;
  }

  /**
   * Returns the next blocks of a sequential read that are in the page cache. One long copy keeps
   * the processor's prefetcher running, while each short one starts with a cache miss.
   */
  private int findReadAheadBlocks(int missingBlocks, int blockStart) {
    if ((Integer.lowestOneBit(missingBlocks) & loadedBlocks << 1) == 0) {
      return 0;
    }
    int firstBlock = Integer.SIZE - Integer.numberOfLeadingZeros(missingBlocks);
    int maxCount =
        Math.min(
            READ_AHEAD_FACTOR * Integer.bitCount(loadedBlocks),
            Math.ceilDiv(windowEnd - blockStart, BLOCK_BYTES) - firstBlock);
    int count = file.countReadableBlocks(offset + blockStart + firstBlock * BLOCK_BYTES, maxCount);
    return (((1 << count) - 1) << firstBlock) & ~loadedBlocks;
  }

  private boolean hasWindow() {
    return ring != null
        && ring.head - windowPosition <= RING_BYTES
        && ring.owner.equals(Thread.currentThread());
  }

  private void reserveWindow(int from, int to) {
    Corruption.check(
        from >= 0 && from <= to && to <= length && to - from <= MAX_LOAD_BYTES,
        "sequence offset is out of range");
    hasLostWindow |= ring != null && !hasWindow();
    if (length <= MAX_LOAD_BYTES) {
      windowStart = 0;
      windowEnd = length;
    } else if (hasLostWindow) {
      windowStart = from;
      windowEnd = to;
    } else {
      int blockStart = ((offset + from) & -BLOCK_BYTES) - offset;
      windowStart = Math.max(0, blockStart);
      windowEnd = Math.min(length, blockStart + WINDOW_BYTES);
    }
    ring = RINGS.get();
    windowPosition = ring.reserveBytes(windowEnd - windowStart);
    origin = (int) (windowPosition % RING_BYTES) - windowStart;
    loadedBlocks = 0;
  }

  private void copyBlocks(int blocks, int blockStart) {
    for (int rest = blocks; rest != 0; rest &= rest + Integer.lowestOneBit(rest)) {
      int firstBlock = Integer.numberOfTrailingZeros(rest);
      int endBlock = firstBlock + Integer.numberOfTrailingZeros(~(rest >>> firstBlock));
      int from = Math.max(windowStart, blockStart + firstBlock * BLOCK_BYTES);
      int to = Math.min(windowEnd, blockStart + endBlock * BLOCK_BYTES);
      file.copyBytes(offset + from, to - from, getBytes(), origin + from);
    }
    loadedBlocks |= blocks;
  }
}
