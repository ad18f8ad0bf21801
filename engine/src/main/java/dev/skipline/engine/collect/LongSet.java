package dev.skipline.engine.collect;

import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.vector.DenseKernels;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of longs that removes duplicates in bulk. New values are appended to a buffer. A full
 * buffer moves to a bitmap if the set is dense, and otherwise, once it is large, becomes a {@link
 * LongRun}. A set never has both a bitmap and runs.
 */
final class LongSet {
  private static final int MAX_BUFFER_VALUES = 1 << 16;

  /** A smaller buffer just grows. */
  private static final int MIN_COMPACTED_VALUES = 256;

  /** With fewer values, a run's headers would outweigh its narrower values. */
  private static final int MIN_RUN_VALUES = 4 * LongRun.PARTITION_COUNT;

  /** A bitmap that fits the CPU cache is worth keeping even if it is larger than the values. */
  private static final int MAX_SPARSE_WORDS = 1 << 13;

  /** The state that only sets beyond a small buffer need. */
  private static final class Overflow {
    List<ByteRange> runs = new ArrayList<>();
    long runValueCount;
    long nextSampleValueCount = 4 * MAX_BUFFER_VALUES;
    long maxBitmapWords;

    /** Bounds of the values outside the buffer. */
    long min = Long.MAX_VALUE;

    long max = Long.MIN_VALUE;
  }

  private final MemoryReservation memory;
  private final LongDeduplicator deduplicator;
  private long[] buffer = LongArrays.EMPTY_ARRAY;
  private int bufferSize;
  private long[] words = LongArrays.EMPTY_ARRAY;

  /** The value of the first bit of {@link #words}, divided by 64. */
  private long firstWord;

  private @Nullable Overflow overflow;

  LongSet(MemoryReservation memory, LongDeduplicator deduplicator) {
    this.memory = memory;
    this.deduplicator = deduplicator;
  }

  /** Suits ascending values, or a sole set, whose bitmap stays in the CPU cache. */
  void addValues(long[] values, int count) {
    int index = 0;
    while (index < count) {
      index = setBits(values, index, count);
      if (index < count) {
        if (bufferSize == buffer.length) {
          freeBuffer();
        }
        int copiedCount =
            words.length > 0 ? 1 : Math.min(count - index, buffer.length - bufferSize);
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
      if (!moveToBitmap(0)) {
        compactIfGrown();
      }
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

  private boolean addBitmap(ByteRange section) {
    long addedFirstWord = LongSection.getLong(section, 0);
    int wordCount = LongSection.countLongs(section) - 1;
    extendBounds(addedFirstWord << 6, (addedFirstWord + wordCount - 1) << 6);
    // A sparser bitmap would have been sent as values.
    if (!moveToBitmap(2L * wordCount)) {
      return false;
    }
    for (int i = 0, shift = (int) (addedFirstWord - firstWord); i < wordCount; i++) {
      words[shift + i] |= LongSection.getLong(section, i + 1);
    }
    return true;
  }

  private Overflow getOverflow() {
    if (overflow == null) {
      overflow = new Overflow();
    }
    return overflow;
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
    extendBounds(
        DenseKernels.findGreatest(buffer, bufferSize, -1),
        DenseKernels.findGreatest(buffer, bufferSize, 0));
  }

  /** Leaves room for at least one value in the full buffer. */
  private void freeBuffer() {
    if (bufferSize >= MIN_COMPACTED_VALUES && !moveToBitmap(0) && !hasRuns()) {
      bufferSize = deduplicator.removeDuplicates(buffer, bufferSize);
    }
    // A buffer should have several values for each cache line of the bitmap.
    if (3 * bufferSize < buffer.length
        && buffer.length >= Math.min(MAX_BUFFER_VALUES, words.length / 4)) {
      return;
    }
    if (buffer.length < MAX_BUFFER_VALUES) {
      buffer = memory.growArray(buffer, Math.max(4, 4L * buffer.length));
    } else {
      moveBufferToRun();
      compactIfGrown();
    }
  }

  private void moveBufferToRun() {
    if (bufferSize > 0) {
      addRun(writeRun(buffer, bufferSize));
      bufferSize = 0;
    }
  }

  private static ByteRange writeRun(long[] values, int count) {
    return LongRun.writeRun(
        values,
        count,
        DenseKernels.findGreatest(values, count, -1),
        DenseKernels.findGreatest(values, count, 0));
  }

  private void addRun(ByteRange section) {
    LongRun run = new LongRun(section);
    memory.addBytes(section.getLength());
    extendBounds(run.getMin(), run.getMax());
    getOverflow().runs.add(section);
    getOverflow().runValueCount += run.estimateValueCount();
  }

  /**
   * Moves all values to the bitmap if they are dense enough with {@code pendingCount} more, and
   * otherwise out of it. Returns whether they are.
   */
  private boolean moveToBitmap(long pendingCount) {
    if (setBits(buffer, 0, bufferSize) == bufferSize) {
      bufferSize = 0;
    } else {
      extendBoundsToBuffer();
    }
    Overflow state = getOverflow();
    long first = state.min >> 6;
    long wordCount = (state.max >> 6) - first + 1;
    if (first < firstWord || first + wordCount > firstWord + words.length) {
      long count = countBits() + state.runValueCount + bufferSize + pendingCount;
      state.maxBitmapWords =
          Math.max(state.maxBitmapWords, Math.clamp(MAX_SPARSE_WORDS, count, 8 * count));
      if (wordCount > state.maxBitmapWords) {
        moveBitmapToRuns();
        return false;
      }
      growBitmap(first, wordCount);
    }
    setBits(buffer, 0, bufferSize);
    bufferSize = 0;
    if (hasRuns()) {
      readRuns(removeRuns(), (values, count) -> setBits(values, 0, count));
    }
    return true;
  }

  /** The margins make room for the rare extremes, and amortize the copies for ascending values. */
  private void growBitmap(long first, long wordCount) {
    long newFirstWord = first - wordCount / 32;
    long[] grown = memory.growArray(LongArrays.EMPTY_ARRAY, wordCount + wordCount / 32 * 2);
    if (words.length > 0) {
      System.arraycopy(words, 0, grown, (int) (firstWord - newFirstWord), words.length);
    }
    replaceBitmap(grown, newFirstWord);
  }

  private void replaceBitmap(long[] newWords, long newFirstWord) {
    memory.addBytes((long) -Long.BYTES * words.length);
    words = newWords;
    firstWord = newFirstWord;
  }

  private void moveBitmapToRuns() {
    long[] values = listBits();
    replaceBitmap(LongArrays.EMPTY_ARRAY, 0);
    if (values.length > 0) {
      addRun(writeRun(values, values.length));
    }
  }

  /** Adds values from index {@code from} until one is outside the bitmap, and returns its index. */
  private int setBits(long[] values, int from, int to) {
    long[] bits = words;
    long first = firstWord;
    for (int i = from; i < to; i++) {
      long word = (values[i] >> 6) - first;
      if (Long.compareUnsigned(word, bits.length) >= 0) {
        return i;
      }
      bits[(int) word] |= 1L << values[i];
    }
    return to;
  }

  private long countBits() {
    long count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  private long[] listBits() {
    LongArrayList values = allocateList(countBits());
    readBits((block, count) -> values.addElements(values.size(), block, 0, count));
    return values.elements();
  }

  private void readBits(ObjIntConsumer<long[]> consumer) {
    // The shared block may hold the values that are being added.
    BitLister lister = new BitLister(new long[LongSection.BLOCK_VALUES], consumer);
    for (int word = 0; word < words.length; word++) {
      lister.addWord((firstWord + word) << 6, words[word]);
    }
    lister.flushValues();
  }

  private static void readRuns(List<LongRun> runs, ObjIntConsumer<long[]> consumer) {
    long[] values = {};
    for (LongRun run : runs) {
      for (int count = run.countNextValues(); count > 0; count = run.countNextValues()) {
        values = LongArrays.grow(values, count, 0);
        run.readPartition(values, 0);
        consumer.accept(values, count);
      }
    }
  }

  private LongArrayList allocateList(long count) {
    memory.checkAvailable(2L * ByteRange.checkSize(count * Long.BYTES));
    return LongArrayList.wrap(new long[(int) count], 0);
  }

  private List<LongRun> openRuns() {
    return getOverflow().runs.stream().map(LongRun::new).toList();
  }

  private List<LongRun> removeRuns() {
    Overflow state = getOverflow();
    List<LongRun> runs = openRuns();
    memory.addBytes(-ByteRange.sumLengths(state.runs));
    state.runs = new ArrayList<>();
    state.runValueCount = 0;
    return runs;
  }

  /** Passes the distinct values of each partition and their count, and returns the total count. */
  private long mergeRuns(List<LongRun> runs, ObjIntConsumer<long[]> consumer) {
    long totalCount = 0;
    for (int partition = 0; partition < LongRun.PARTITION_COUNT; partition++) {
      int count = deduplicator.mergePartition(runs, partition);
      consumer.accept(deduplicator.getDistinctValues(), count);
      totalCount += count;
    }
    return totalCount;
  }

  /** Keeps memory proportional to the distinct values and not to the input. */
  private void compactIfGrown() {
    Overflow state = getOverflow();
    if (state.runValueCount >= state.nextSampleValueCount) {
      compactIfRepeated(6);
      state.nextSampleValueCount = 2 * state.runValueCount;
    }
  }

  /**
   * Removes the duplicates in the runs if a sample has each value more than {@code minRepeats}
   * times.
   */
  private void compactIfRepeated(int minRepeats) {
    List<LongRun> runs = openRuns();
    int first = runs.stream().mapToInt(LongRun::getNextPartition).min().orElseThrow();
    int end = runs.stream().mapToInt(LongRun::getEndPartition).max().orElseThrow();
    long sampleCount = deduplicator.mergePartition(runs, first);
    if (getOverflow().runValueCount <= minRepeats * sampleCount * (end - first)) {
      return;
    }
    LongArrayList pending = new LongArrayList();
    mergeRuns(
        removeRuns(),
        (values, count) -> {
          if (pending.size() >= MAX_BUFFER_VALUES && count > 0) {
            addRun(writeRun(pending.elements(), pending.size()));
            pending.clear();
          }
          pending.addElements(pending.size(), values, 0, count);
        });
    addRun(writeRun(pending.elements(), pending.size()));
  }

  /**
   * Leaves all values in one of the bitmap, the runs and the buffer; the latter without duplicates.
   * A second call may move them to another of the three.
   */
  private void consolidateValues() {
    if ((words.length > 0 || hasRuns()) && !moveToBitmap(0)) {
      moveBufferToRun();
    } else if (bufferSize > 1) {
      bufferSize = deduplicator.removeDuplicates(buffer, bufferSize);
    }
  }

  /** Returns the {@link LongSection}s of this set. */
  List<ByteRange> serialize(BitmapSorter sorter) {
    ByteRange gaps = words.length > 0 && moveToBitmap(0) ? null : sortValues(sorter);
    if (gaps != null) {
      return List.of(gaps);
    }
    consolidateValues();
    if (hasRuns()) {
      compactIfRepeated(3);
      return getOverflow().runs;
    }
    if (words.length == 0) {
      return serializeValues(buffer, bufferSize);
    }
    long bitCount = countBits();
    if (bitCount < (long) Long.BYTES * words.length) {
      LongGaps writer = new LongGaps(bitCount, (long) Long.SIZE * words.length);
      readBits(writer::appendValues);
      return List.of(writer.buildSection());
    }
    // An unused margin may lie beyond the range of long.
    int start = 0;
    int end = words.length;
    while (words[start] == 0) {
      start++;
    }
    while (words[end - 1] == 0) {
      end--;
    }
    ByteRange section = LongSection.BITMAP.allocate((end - start + 1L) * Long.BYTES);
    LongSection.putLong(section, 0, firstWord + start);
    for (int word = start; word < end; word++) {
      LongSection.putLong(section, word - start + 1, words[word]);
    }
    return List.of(section);
  }

  /** Returns the buffer and the runs as {@link LongGaps}, or null if they are too sparse. */
  private @Nullable ByteRange sortValues(BitmapSorter sorter) {
    if (!hasRuns() && bufferSize < MIN_COMPACTED_VALUES) {
      return null;
    }
    extendBoundsToBuffer();
    Overflow state = getOverflow();
    long count = state.runValueCount + bufferSize;
    if (!sorter.beginValues(count, state.min, state.max)) {
      return null;
    }
    sorter.addValues(buffer, bufferSize);
    readRuns(openRuns(), sorter::addValues);
    return sorter.drainValues(count, deduplicator.getBlock());
  }

  static List<ByteRange> serializeValues(long[] values, int count) {
    if (count == 0) {
      return List.of();
    }
    return List.of(
        count < MIN_RUN_VALUES ? LongSection.writeValues(values, count) : writeRun(values, count));
  }

  long countValues() {
    consolidateValues();
    return hasRuns() ? countRunValues() : countBits() + bufferSize;
  }

  private long countRunValues() {
    return mergeRuns(openRuns(), (_, _) -> {});
  }

  long[] listValues() {
    consolidateValues();
    if (!hasRuns()) {
      return words.length > 0 ? listBits() : Arrays.copyOf(buffer, bufferSize);
    }
    LongArrayList values = allocateList(countRunValues());
    mergeRuns(
        openRuns(), (distinct, count) -> values.addElements(values.size(), distinct, 0, count));
    return values.elements();
  }
}
