package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.vector.LongBounds;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of longs that removes duplicates in bulk. New values are appended to a buffer. A full
 * buffer moves to a {@link BoundedLongSet} if the values are dense enough, and otherwise, once it
 * is large, to {@link LongRuns}. A set never has both.
 */
final class LongSet {
  private static final int MAX_BUFFER_VALUES = LongRuns.RUN_VALUE_COUNT;

  /** A smaller buffer just grows. */
  private static final int MIN_COMPACTED_VALUES = 256;

  /** With fewer values, a run's headers would outweigh its narrower values. */
  private static final int MIN_RUN_VALUES = 4 * LongRun.PARTITION_COUNT;

  /** A bitmap that fits the CPU cache is worth keeping even if it is larger than the values. */
  private static final int MAX_SPARSE_WORDS = 1 << 13;

  /** A larger bitmap would miss the L2 cache, so {@link LongBlocks} replace it. */
  private static final int MAX_BITMAP_WORDS = 1 << 16;

  /** Fewer values stay in the buffer, whose radix sort costs less than the lists of blocks. */
  private static final int MIN_BLOCKED_VALUES = MAX_BUFFER_VALUES;

  /** With fewer, clearing and searching the bitmap of each block costs more than runs do. */
  private static final int MIN_VALUES_PER_BLOCK = 64;

  /** The state that only sets beyond a small buffer need. */
  private final class Overflow {
    @Nullable BoundedLongSet bounded;
    final LongRuns runs = new LongRuns(memory, deduplicator);
    long maxBitmapWords;

    /** Bounds of the values outside the buffer. */
    long min = Long.MAX_VALUE;

    long max = Long.MIN_VALUE;
  }

  private final MemoryReservation memory;
  private final LongDeduplicator deduplicator;
  private long[] buffer = LongArrays.EMPTY_ARRAY;
  private int bufferSize;
  private @Nullable Overflow overflow;

  LongSet(MemoryReservation memory, LongDeduplicator deduplicator) {
    this.memory = memory;
    this.deduplicator = deduplicator;
  }

  /** Suits ascending values, or many for one set, whose bitmap stays in the CPU cache. */
  void addValues(long[] values, int count) {
    addValues(values, 0, count);
  }

  void addValues(long[] values, int from, int to) {
    int index = from;
    while (index < to) {
      LongBitmap bitmap = findBounded() instanceof LongBitmap small ? small : null;
      index = bitmap == null ? index : bitmap.addValues(values, index, to);
      if (index < to) {
        if (bufferSize == buffer.length) {
          freeBuffer();
        }
        int copiedCount =
            findBounded() instanceof LongBitmap
                ? 1
                : Math.min(to - index, buffer.length - bufferSize);
        System.arraycopy(values, index, buffer, bufferSize, copiedCount);
        bufferSize += copiedCount;
        index += copiedCount;
      }
    }
  }

  /**
   * Buffers even a value that the bitmap could take, which among many sets would miss the cache.
   */
  void addValue(long value) {
    if (bufferSize == buffer.length) {
      freeBuffer();
    }
    buffer[bufferSize++] = value;
  }

  /** Adds a {@link LongSection}, whose bytes may be retained. */
  void addSection(ByteRange section) {
    LongSection kind = LongSection.readKind(section);
    if (kind == LongSection.RUN) {
      addRun(section);
      compactRuns();
      return;
    }
    if (kind == LongSection.GAPS) {
      extendBounds(LongSection.getLong(section, 0), LongSection.getLong(section, 1));
      BoundedLongSet bounded = moveToBounded(LongGaps.countCodes(section));
      if (bounded != null) {
        LongGaps.readValues(section, deduplicator.getBlock(), bounded::addAscending);
        return;
      }
    }
    if (kind != LongSection.BITMAP || !addBitmap(section)) {
      LongSection.readValues(section, deduplicator.getBlock(), this::addValues);
    }
  }

  private void compactRuns() {
    if (moveToBounded(0) == null) {
      getOverflow().runs.compactIfGrown();
    }
  }

  private boolean addBitmap(ByteRange section) {
    long firstWord = LongSection.getLong(section, 0);
    int wordCount = LongSection.countLongs(section) - 1;
    extendBounds(firstWord << 6, (firstWord + wordCount - 1) << 6);
    // A sparser bitmap would have been sent as values.
    BoundedLongSet bounded = moveToBounded(2L * wordCount);
    if (bounded != null) {
      bounded.addSection(section);
    }
    return bounded != null;
  }

  private void addRun(ByteRange section) {
    LongRun run = new LongRun(section);
    extendBounds(run.getMin(), run.getMax());
    getOverflow().runs.addRun(section);
  }

  private Overflow getOverflow() {
    if (overflow == null) {
      overflow = new Overflow();
    }
    return overflow;
  }

  private @Nullable BoundedLongSet findBounded() {
    return overflow == null ? null : overflow.bounded;
  }

  private boolean hasRuns() {
    return overflow != null && !overflow.runs.isEmpty();
  }

  private void extendBounds(long min, long max) {
    Overflow state = getOverflow();
    state.min = Math.min(state.min, min);
    state.max = Math.max(state.max, max);
  }

  private void extendBoundsToBuffer() {
    LongBounds bounds = LongBounds.of(buffer, bufferSize);
    extendBounds(bounds.min(), bounds.max());
  }

  /** Leaves room for at least one value in the full buffer. */
  private void freeBuffer() {
    if (hasRuns() && buffer.length >= MAX_BUFFER_VALUES) {
      // The run finds the bounds of the buffer, which saves a pass.
      moveBufferToRun();
      compactRuns();
      return;
    }
    if (bufferSize >= MIN_COMPACTED_VALUES && moveToBounded(0) == null && !hasRuns()) {
      bufferSize = deduplicator.shrinkBuffer(buffer, bufferSize);
    }
    BoundedLongSet bounded = findBounded();
    if (3 * bufferSize < buffer.length
        && (bounded == null
            || buffer.length >= Math.min(MAX_BUFFER_VALUES, bounded.getMinBatchSize()))) {
      return;
    }
    if (buffer.length < MAX_BUFFER_VALUES) {
      buffer = memory.growArray(buffer, Math.max(4, 4L * buffer.length));
    } else {
      moveBufferToRun();
      getOverflow().runs.compactIfGrown();
    }
  }

  private void moveBufferToRun() {
    if (bufferSize > 0) {
      addRun(LongRun.writeRun(buffer, bufferSize));
      bufferSize = 0;
    }
  }

  /**
   * Moves all values to a bounded set and returns it, if they are dense enough with {@code
   * pendingCount} more. Otherwise moves them out of it, and returns null.
   */
  private @Nullable BoundedLongSet moveToBounded(long pendingCount) {
    Overflow state = getOverflow();
    if (state.bounded != null && state.bounded.addValues(buffer, 0, bufferSize) == bufferSize) {
      bufferSize = 0;
    } else if (bufferSize > 0) {
      extendBoundsToBuffer();
    }
    BoundedLongSet bounded = coverBounds(state, pendingCount);
    if (bounded == null) {
      moveBoundedToRuns();
      return null;
    }
    bounded.addValues(buffer, 0, bufferSize);
    bufferSize = 0;
    if (hasRuns()) {
      state.runs.readValues((values, count) -> bounded.addValues(values, 0, count));
      state.runs.clearRuns();
    }
    return bounded;
  }

  /** Grows or replaces the bounded set to cover the bounds; returns null if they are too wide. */
  private @Nullable BoundedLongSet coverBounds(Overflow state, long pendingCount) {
    BoundedLongSet current = state.bounded;
    long firstWord = state.min >> 6;
    long wordCount = (state.max >> 6) - firstWord + 1;
    if (current != null && current.coversWords(firstWord, wordCount)) {
      return current;
    }
    long count =
        (current == null ? 0 : current.estimateValueCount())
            + state.runs.getEstimatedValueCount()
            + bufferSize
            + pendingCount;
    state.maxBitmapWords =
        Math.max(state.maxBitmapWords, Math.clamp(MAX_SPARSE_WORDS, count, 8 * count));
    boolean needsBlocks = wordCount > MAX_BITMAP_WORDS;
    if (needsBlocks
        ? count
            < Math.max(
                MIN_BLOCKED_VALUES, wordCount / LongBlocks.BLOCK_WORDS * MIN_VALUES_PER_BLOCK)
        : wordCount > state.maxBitmapWords) {
      return null;
    }
    if (current != null && needsBlocks == current instanceof LongBlocks) {
      current.growRange(firstWord, wordCount);
      return current;
    }
    BoundedLongSet created = needsBlocks ? new LongBlocks(memory) : new LongBitmap(memory);
    created.growRange(firstWord, wordCount);
    if (current != null) {
      current.readValues(created::addAscending);
      current.releaseMemory();
    }
    state.bounded = created;
    return created;
  }

  private void moveBoundedToRuns() {
    BoundedLongSet bounded = findBounded();
    if (bounded != null) {
      long[] values = collectValues(bounded.countValues(), bounded::readValues);
      bounded.releaseMemory();
      getOverflow().bounded = null;
      if (values.length > 0) {
        addRun(LongRun.writeRun(values, values.length));
      }
    }
  }

  private long[] collectValues(long count, Consumer<ObjIntConsumer<long[]>> source) {
    memory.checkAvailable(2L * ByteRange.checkSize(count * Long.BYTES));
    LongArrayList values = LongArrayList.wrap(new long[(int) count], 0);
    source.accept((block, blockCount) -> values.addElements(values.size(), block, 0, blockCount));
    return values.elements();
  }

  /**
   * Leaves all values in one of the bounded set, the runs and the buffer; the latter without
   * duplicates. A second call may move them to another of the three.
   */
  private void consolidateValues() {
    if ((findBounded() != null || hasRuns()) && moveToBounded(0) == null) {
      moveBufferToRun();
    } else if (bufferSize > 1) {
      bufferSize = deduplicator.removeDuplicates(buffer, bufferSize);
    }
  }

  /** Returns the {@link LongSection}s of this set. */
  List<ByteRange> serialize(OffsetSorter sorter, boolean allowsOffsets) {
    ByteRange gaps = findBounded() != null && moveToBounded(0) != null ? null : sortValues(sorter);
    if (gaps != null) {
      return List.of(gaps);
    }
    consolidateValues();
    if (hasRuns()) {
      return getOverflow().runs.serialize();
    }
    BoundedLongSet bounded = findBounded();
    return bounded == null
        ? serializeValues(buffer, bufferSize, allowsOffsets)
        : List.of(bounded.serialize());
  }

  /**
   * Returns the buffer and the runs as {@link LongGaps}; null if they are too many or too sparse.
   */
  private @Nullable ByteRange sortValues(OffsetSorter sorter) {
    if (!hasRuns()) {
      return bufferSize < MIN_COMPACTED_VALUES
          ? null
          : sorter.writeGaps(buffer, bufferSize, deduplicator.getBlock());
    }
    LongRuns runs = getOverflow().runs;
    if (runs.getEstimatedValueCount() + bufferSize > MAX_BUFFER_VALUES) {
      return null;
    }
    LongArrayList values = new LongArrayList(buffer, 0, bufferSize);
    runs.readValues((block, count) -> values.addElements(values.size(), block, 0, count));
    return sorter.writeGaps(values.elements(), values.size(), deduplicator.getBlock());
  }

  static List<ByteRange> serializeValues(long[] values, int count, boolean allowsOffsets) {
    if (count == 0) {
      return List.of();
    }
    return List.of(
        count < MIN_RUN_VALUES
            ? LongOffsets.writeSection(values, count, allowsOffsets)
            : LongRun.writeRun(values, count));
  }

  /** Ends the use of this set. */
  void releaseMemory() {
    memory.addBytes(-(long) Long.BYTES * buffer.length);
    if (overflow != null) {
      overflow.runs.clearRuns();
      if (overflow.bounded != null) {
        overflow.bounded.releaseMemory();
      }
    }
  }

  long countValues() {
    consolidateValues();
    if (hasRuns()) {
      return getOverflow().runs.countDistinctValues();
    }
    BoundedLongSet bounded = findBounded();
    return bounded == null ? bufferSize : bounded.countValues();
  }

  long[] listValues() {
    consolidateValues();
    if (hasRuns()) {
      LongRuns runs = getOverflow().runs;
      return collectValues(runs.countDistinctValues(), runs::readDistinctValues);
    }
    BoundedLongSet bounded = findBounded();
    return bounded == null
        ? Arrays.copyOf(buffer, bufferSize)
        : collectValues(bounded.countValues(), bounded::readValues);
  }
}
