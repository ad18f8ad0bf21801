package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of {@link WordCodec} rows of one format, which removes duplicates in bulk. New rows are
 * appended to a buffer. A large buffer becomes a <i>run</i>: a partitioned {@link WordSection},
 * which is then sent, split and deduplicated without being reordered.
 */
final class WordSet {
  private static final int MAX_BUFFER_WORDS = 1 << 16;

  /** A smaller buffer just grows. */
  private static final int MIN_COMPACTED_WORDS = 256;

  /** Fewer words are not worth a run. */
  private static final int MIN_RUN_WORDS = 1 << 11;

  /** A smaller run that is received is copied, since it is no faster to merge. */
  private static final int MIN_SHARED_WORDS = 64;

  private static final int RUN_OVERHEAD_BYTES = 64;

  private final int format;
  private final int width;
  private final MemoryReservation memory;
  private final WordDeduplicator deduplicator;
  private long[] buffer = LongArrays.EMPTY_ARRAY;
  private int bufferSize;
  private List<WordSection> runs = List.of();
  private long runWordCount;
  private long nextSampleWordCount = 4 * MAX_BUFFER_WORDS;

  WordSet(int format, MemoryReservation memory, WordDeduplicator deduplicator) {
    this.format = format;
    this.memory = memory;
    this.deduplicator = deduplicator;
    width = WordCodec.getWidth(format);
  }

  void addRow(long[] words, int offset) {
    if (bufferSize + width > buffer.length) {
      freeBuffer(width);
    }
    WordDeduplicator.copyRow(words, offset, buffer, bufferSize, width);
    bufferSize += width;
  }

  /** Adds {@code section}, whose bytes may be retained. */
  void addSection(WordSection section) {
    int wordCount = section.getWordCount();
    if (section.isPartitioned() && wordCount >= MIN_SHARED_WORDS) {
      addRun(section);
      compactIfGrown();
      return;
    }
    if (bufferSize + wordCount > buffer.length) {
      freeBuffer(wordCount);
    }
    section.copyWords(0, wordCount, buffer, bufferSize);
    bufferSize += wordCount;
  }

  /** Leaves room for {@code wordCount} more words in the buffer. */
  private void freeBuffer(int wordCount) {
    if (bufferSize >= MIN_COMPACTED_WORDS && runs.isEmpty()) {
      bufferSize = deduplicator.shrinkBuffer(buffer, bufferSize, width);
    }
    if (3 * bufferSize >= buffer.length && buffer.length >= MAX_BUFFER_WORDS) {
      moveBufferToRun();
      compactIfGrown();
    }
    buffer =
        memory.growArray(
            buffer,
            Math.max(
                bufferSize + (long) wordCount,
                3 * bufferSize < buffer.length
                    ? 0
                    : Math.clamp(4L * buffer.length, 4, MAX_BUFFER_WORDS)));
  }

  private void moveBufferToRun() {
    if (bufferSize > 0) {
      addRun(WordSection.partitionRows(format, buffer, bufferSize));
      bufferSize = 0;
    }
  }

  private void addRun(WordSection run) {
    memory.addBytes(run.rows().getLength() + RUN_OVERHEAD_BYTES);
    runs = runs.isEmpty() ? new ArrayList<>() : runs;
    runs.add(run);
    runWordCount += run.getWordCount();
  }

  /** Keeps memory proportional to the distinct rows and not to the input. */
  private void compactIfGrown() {
    if (runWordCount >= nextSampleWordCount) {
      compactIfRepeated(6);
      nextSampleWordCount = 2 * runWordCount;
    }
  }

  /** Removes the duplicates if a sample has each row more than {@code minRepeats} times. */
  private void compactIfRepeated(int minRepeats) {
    int first = findFirstPartition();
    int partitionCount = findEndPartition() - first;
    long sampleCount = deduplicator.mergeRuns(runs, first, first + 1, 0, null);
    if (runWordCount <= minRepeats * sampleCount * width * partitionCount) {
      return;
    }
    moveBufferToRun();
    List<WordSection> sources = runs;
    long wordCount = runWordCount;
    first = findFirstPartition();
    int end = findEndPartition();
    runs = List.of();
    runWordCount = 0;
    buffer = memory.growArray(buffer, Math.max(width, Math.min(wordCount, MAX_BUFFER_WORDS)));
    deduplicator.mergeRuns(sources, first, end, wordCount, this::appendDistinctRow);
    moveBufferToRun();
    memory.addBytes(-wordCount * Long.BYTES - (long) RUN_OVERHEAD_BYTES * sources.size());
  }

  /** Unlike {@link #addRow}, it does not use the deduplicator, which is calling it. */
  private void appendDistinctRow(long[] words, int offset) {
    if (bufferSize + width > buffer.length) {
      moveBufferToRun();
    }
    WordDeduplicator.copyRow(words, offset, buffer, bufferSize, width);
    bufferSize += width;
  }

  private int findFirstPartition() {
    return runs.stream().mapToInt(run -> run.getPartition(0)).min().orElseThrow();
  }

  private int findEndPartition() {
    return 1
        + runs.stream()
            .mapToInt(run -> run.getPartition(run.getWordCount() - width))
            .max()
            .orElseThrow();
  }

  /** Adds the bytes of this set's sections to {@code target}. */
  void serialize(List<ByteRange> target) {
    if (runs.isEmpty() && bufferSize > width) {
      bufferSize = deduplicator.removeDuplicates(buffer, bufferSize, width);
    }
    if (!runs.isEmpty()) {
      moveBufferToRun();
      compactIfRepeated(3);
    } else if (bufferSize >= MIN_RUN_WORDS) {
      moveBufferToRun();
    }
    for (WordSection section :
        bufferSize > 0 ? List.of(WordSection.writeRows(format, buffer, bufferSize)) : runs) {
      target.add(section.writeHeader());
      target.add(section.rows());
    }
  }

  /** Ends the use of this set. */
  void releaseMemory() {
    memory.addBytes(
        -Long.BYTES * (buffer.length + runWordCount) - (long) RUN_OVERHEAD_BYTES * runs.size());
  }

  /** Returns the number of distinct rows, and passes each to {@code consumer} if there is one. */
  long readDistinctRows(WordDeduplicator.@Nullable RowConsumer consumer) {
    if (runs.isEmpty()) {
      return deduplicator.passDistinct(buffer, 0, bufferSize, width, consumer);
    }
    moveBufferToRun();
    return deduplicator.mergeRuns(
        runs, findFirstPartition(), findEndPartition(), runWordCount, consumer);
  }
}
