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
 * buffer moves to a {@link LongBitmap} if the set is dense, and otherwise, once it is large, to
 * {@link LongRuns}. A set never has both a bitmap and runs.
 */
final class LongSet {
  private static final int MAX_BUFFER_VALUES = LongRuns.RUN_VALUE_COUNT;

  /** A smaller buffer just grows. */
  private static final int MIN_COMPACTED_VALUES = 256;

  /** With fewer values, a run's headers would outweigh its narrower values. */
  private static final int MIN_RUN_VALUES = 4 * LongRun.PARTITION_COUNT;

  /** A bitmap that fits the CPU cache is worth keeping even if it is larger than the values. */
  private static final int MAX_SPARSE_WORDS = 1 << 13;

  /** The state that only sets beyond a small buffer need. */
  private final class Overflow {
    final LongBitmap bitmap = new LongBitmap(memory);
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
    int index = 0;
    while (index < count) {
      index = overflow == null ? index : overflow.bitmap.addValues(values, index, count);
      if (index < count) {
        if (bufferSize == buffer.length) {
          freeBuffer();
        }
        int copiedCount = hasBitmap() ? 1 : Math.min(count - index, buffer.length - bufferSize);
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
      moveToBitmap(LongGaps.countCodes(section));
    }
    if (kind != LongSection.BITMAP || !addBitmap(section)) {
      LongSection.readValues(section, deduplicator.getBlock(), this::addValues);
    }
  }

  private void compactRuns() {
    if (!moveToBitmap(0)) {
      getOverflow().runs.compactIfGrown();
    }
  }

  private boolean addBitmap(ByteRange section) {
    long firstWord = LongSection.getLong(section, 0);
    int wordCount = LongSection.countLongs(section) - 1;
    extendBounds(firstWord << 6, (firstWord + wordCount - 1) << 6);
    // A sparser bitmap would have been sent as values.
    if (!moveToBitmap(2L * wordCount)) {
      return false;
    }
    getOverflow().bitmap.addSection(section);
    return true;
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

  private int countBitmapWords() {
    return overflow == null ? 0 : overflow.bitmap.getWordCount();
  }

  private boolean hasBitmap() {
    return countBitmapWords() > 0;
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
    if (bufferSize >= MIN_COMPACTED_VALUES && !moveToBitmap(0) && !hasRuns()) {
      bufferSize = deduplicator.removeDuplicates(buffer, bufferSize);
    }
    // A buffer should have several values for each cache line of the bitmap.
    if (3 * bufferSize < buffer.length
        && buffer.length >= Math.min(MAX_BUFFER_VALUES, countBitmapWords() / 4)) {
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
   * Moves all values to the bitmap if they are dense enough with {@code pendingCount} more, and
   * otherwise out of it. Returns whether they are.
   */
  private boolean moveToBitmap(long pendingCount) {
    Overflow state = getOverflow();
    LongBitmap bitmap = state.bitmap;
    if (bitmap.addValues(buffer, 0, bufferSize) == bufferSize) {
      bufferSize = 0;
    } else {
      extendBoundsToBuffer();
    }
    long firstWord = state.min >> 6;
    long wordCount = (state.max >> 6) - firstWord + 1;
    if (!bitmap.coversWords(firstWord, wordCount)) {
      long count =
          bitmap.countValues() + state.runs.getEstimatedValueCount() + bufferSize + pendingCount;
      state.maxBitmapWords =
          Math.max(state.maxBitmapWords, Math.clamp(MAX_SPARSE_WORDS, count, 8 * count));
      if (wordCount > state.maxBitmapWords) {
        moveBitmapToRuns();
        return false;
      }
      bitmap.growRange(firstWord, wordCount);
    }
    bitmap.addValues(buffer, 0, bufferSize);
    bufferSize = 0;
    if (hasRuns()) {
      state.runs.readValues((values, count) -> bitmap.addValues(values, 0, count));
      state.runs.clearRuns();
    }
    return true;
  }

  private void moveBitmapToRuns() {
    if (hasBitmap()) {
      long[] values = listBitmapValues();
      getOverflow().bitmap.clearRange();
      if (values.length > 0) {
        addRun(LongRun.writeRun(values, values.length));
      }
    }
  }

  private long[] listBitmapValues() {
    LongBitmap bitmap = getOverflow().bitmap;
    return collectValues(bitmap.countValues(), bitmap::readValues);
  }

  private long[] collectValues(long count, Consumer<ObjIntConsumer<long[]>> source) {
    memory.checkAvailable(2L * ByteRange.checkSize(count * Long.BYTES));
    LongArrayList values = LongArrayList.wrap(new long[(int) count], 0);
    source.accept((block, blockCount) -> values.addElements(values.size(), block, 0, blockCount));
    return values.elements();
  }

  /**
   * Leaves all values in one of the bitmap, the runs and the buffer; the latter without duplicates.
   * A second call may move them to another of the three.
   */
  private void consolidateValues() {
    if ((hasBitmap() || hasRuns()) && !moveToBitmap(0)) {
      moveBufferToRun();
    } else if (bufferSize > 1) {
      bufferSize = deduplicator.removeDuplicates(buffer, bufferSize);
    }
  }

  /** Returns the {@link LongSection}s of this set. */
  List<ByteRange> serialize(BitmapSorter sorter) {
    ByteRange gaps = hasBitmap() && moveToBitmap(0) ? null : sortValues(sorter);
    if (gaps != null) {
      return List.of(gaps);
    }
    consolidateValues();
    if (hasRuns()) {
      return getOverflow().runs.serialize();
    }
    return hasBitmap()
        ? List.of(getOverflow().bitmap.serialize())
        : serializeValues(buffer, bufferSize);
  }

  /** Returns the buffer and the runs as {@link LongGaps}, or null if they are too sparse. */
  private @Nullable ByteRange sortValues(BitmapSorter sorter) {
    if (!hasRuns() && bufferSize < MIN_COMPACTED_VALUES) {
      return null;
    }
    extendBoundsToBuffer();
    Overflow state = getOverflow();
    long count = state.runs.getEstimatedValueCount() + bufferSize;
    if (!sorter.beginValues(count, state.min, state.max)) {
      return null;
    }
    sorter.addValues(buffer, bufferSize);
    state.runs.readValues(sorter::addValues);
    return sorter.drainValues(count, deduplicator.getBlock());
  }

  static List<ByteRange> serializeValues(long[] values, int count) {
    if (count == 0) {
      return List.of();
    }
    return List.of(
        count < MIN_RUN_VALUES
            ? LongSection.writeValues(values, count)
            : LongRun.writeRun(values, count));
  }

  long countValues() {
    consolidateValues();
    if (hasRuns()) {
      return getOverflow().runs.countDistinctValues();
    }
    return hasBitmap() ? getOverflow().bitmap.countValues() : bufferSize;
  }

  long[] listValues() {
    consolidateValues();
    if (hasRuns()) {
      LongRuns runs = getOverflow().runs;
      return collectValues(runs.countDistinctValues(), runs::readDistinctValues);
    }
    return hasBitmap() ? listBitmapValues() : Arrays.copyOf(buffer, bufferSize);
  }
}
