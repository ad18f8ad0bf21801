package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.vector.LongBounds;
import it.unimi.dsi.fastutil.chars.CharArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * A short buffer for each group and each block of {@link LongBlocks}, all of which fit the CPU
 * cache. They divide values by group and block in one pass, instead of one pass for each.
 */
final class BlockBuffers {
  /** Receives values of one group that differ only in their low 16 bits. */
  interface Target {
    void addOffsets(int group, long block, char[] offsets, int from, int count);
  }

  /** Fewer values do not repay the allocation and the draining of the buffers. */
  private static final int MIN_VALUE_COUNT = 1 << 18;

  /** The sets of a narrower range are bitmaps that fit the CPU cache. */
  private static final int MIN_BLOCK_COUNT = 64;

  private static final int MAX_BUFFER_COUNT = 1 << 15;
  private static final int MIN_LENGTH_BITS = 5;
  private static final int MAX_LENGTH_BITS = 8;
  private static final int CACHED_VALUE_BITS = 18;
  private static final int MARGIN_DIVISOR = 64;

  private final MemoryReservation memory;
  private final Target target;

  private long offeredCount;
  private long firstBlock = Long.MAX_VALUE;
  private long lastBlock = Long.MIN_VALUE;
  private int groupCount;

  /** Whether the range has become too wide, or the groups too many. */
  private boolean hasOverflowed;

  private boolean hasValues;
  private int lengthBits;
  private char[] offsets = {};

  /** The index in {@link #offsets} of each buffer's next value. Empty while there are none. */
  private int[] ends = {};

  private int[] rowBuffers = {};

  BlockBuffers(MemoryReservation memory, Target target) {
    this.memory = memory;
    this.target = target;
  }

  /** Takes {@code count} values, at least one, or returns false and takes none. */
  boolean addValues(int[] groupIds, long[] values, int count, int newGroupCount) {
    offeredCount += count;
    if (hasOverflowed || offeredCount < MIN_VALUE_COUNT) {
      return false;
    }
    LongBounds bounds = LongBounds.of(values, count);
    long first = bounds.min() >> Character.SIZE;
    long last = bounds.max() >> Character.SIZE;
    if (first < firstBlock || last > lastBlock || newGroupCount > groupCount) {
      resizeBuffers(Math.min(first, firstBlock), Math.max(last, lastBlock), newGroupCount);
    }
    if (ends.length == 0) {
      return false;
    }

    hasValues = true;
    rowBuffers = memory.growArray(rowBuffers, count);
    findBuffers(groupIds, values, count);
    for (int row = appendValues(values, 0, count); row < count; row = appendValues(values, row + 1, count)) {
      drainBuffer(rowBuffers[row]);
    }
    return true;
  }

  private void resizeBuffers(long first, long last, int newGroupCount) {
    drainBuffers();
    long margin = first < firstBlock || last > lastBlock ? (last - first) / MARGIN_DIVISOR : 0;
    firstBlock = first - margin;
    lastBlock = last + margin;
    long blockCount = lastBlock - firstBlock + 1;
    groupCount = (int) Math.min(newGroupCount + newGroupCount / 4L, MAX_BUFFER_COUNT / blockCount);
    hasOverflowed = groupCount < newGroupCount;
    if (hasOverflowed || blockCount < MIN_BLOCK_COUNT) {
      memory.addBytes(-(long) Character.BYTES * offsets.length - (long) Integer.BYTES * ends.length);
      offsets = CharArrays.EMPTY_ARRAY;
      ends = IntArrays.EMPTY_ARRAY;
      return;
    }

    int bufferCount = (int) blockCount * groupCount;
    int bufferBits = Integer.SIZE - Integer.numberOfLeadingZeros(bufferCount - 1);
    lengthBits = Math.clamp(CACHED_VALUE_BITS - bufferBits, MIN_LENGTH_BITS, MAX_LENGTH_BITS);
    int length = 1 << (bufferBits + lengthBits);
    if (length > offsets.length) {
      memory.addBytes((long) Character.BYTES * (length - offsets.length));
      offsets = new char[length];
    }
    // The lengths of both arrays are powers of two, so that a mask replaces each bounds check.
    if (1 << bufferBits > ends.length) {
      memory.addBytes((long) Integer.BYTES * ((1 << bufferBits) - ends.length));
      ends = new int[1 << bufferBits];
    }
    for (int buffer = 0; buffer < ends.length; buffer++) {
      ends[buffer] = buffer << lengthBits;
    }
  }

  private void findBuffers(int[] groupIds, long[] values, int count) {
    int[] buffers = rowBuffers;
    int blockCount = (int) (lastBlock - firstBlock + 1);
    int first = (int) firstBlock;
    for (int row = 0; row < count; row++) {
      buffers[row] = (int) (values[row] >> Character.SIZE);
    }
    for (int row = 0; row < count; row++) {
      buffers[row] += groupIds[row] * blockCount - first;
    }
  }

  /** Stops at the row that fills its buffer, so that the loop contains no call. */
  private int appendValues(long[] values, int from, int to) {
    int[] buffers = rowBuffers;
    int[] bufferEnds = ends;
    char[] bufferOffsets = offsets;
    int mask = (1 << lengthBits) - 1;
    for (int row = from; row < to; row++) {
      int buffer = buffers[row] & (bufferEnds.length - 1);
      int end = bufferEnds[buffer];
      bufferOffsets[end & (bufferOffsets.length - 1)] = (char) values[row];
      bufferEnds[buffer] = end + 1;
      if (((end + 1) & mask) == 0) {
        return row;
      }
    }
    return to;
  }

  private void drainBuffer(int buffer) {
    int start = buffer << lengthBits;
    int count = ends[buffer] - start;
    if (count > 0) {
      ends[buffer] = start;
      int blockCount = (int) (lastBlock - firstBlock + 1);
      target.addOffsets(buffer / blockCount, firstBlock + buffer % blockCount, offsets, start, count);
    }
  }

  /** Passes all values to the target. */
  void drainBuffers() {
    for (int buffer = 0; hasValues && buffer < ends.length; buffer++) {
      drainBuffer(buffer);
    }
    hasValues = false;
  }
}
