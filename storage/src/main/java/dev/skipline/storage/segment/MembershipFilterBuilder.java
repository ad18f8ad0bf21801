package dev.skipline.storage.segment;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ChunkStatistics;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.encoding.Sampling;
import dev.skipline.storage.encoding.ValueRows;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.ByteSink;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects the keys of a column's chunks and writes a {@link MembershipFilter} if they look like
 * identifiers. journal/membership-filters.md has the measurements behind the constants.
 */
final class MembershipFilterBuilder {
  private static final int SEGMENT_BITS_PER_KEY = 8;
  private static final int PAGE_BITS_PER_KEY = 12;

  /** A chunk in which values repeat more often than this is left uncovered. */
  private static final int MAX_CHUNK_REPETITION = 16;

  /** A column in which values repeat more often than this within chunks gets no filter. */
  private static final int MAX_COLUMN_REPETITION = 4;

  private static final int SAMPLE_SIZE = 512;

  /**
   * The keys of one chunk.
   *
   * @param pageOffsets the index of each page's first key, and of the end of the last page's
   * @param slotCount 0 if the chunk is uncovered
   */
  private record ChunkKeys(int[] pageOffsets, int distinctCount, int slotCount, int slotWidth) {}

  private final long[] hashes = new long[ColumnChunk.PAGE_ROWS];
  private final int[] slotIndexes = new int[ColumnChunk.PAGE_ROWS];
  private long[] words = {};
  private long[] keys = {};
  private int keyCount;
  private final List<ChunkKeys> chunks = new ArrayList<>();

  private long valueCount;
  private boolean isText;

  static boolean supportsType(DataType type) {
    return type.getRepresentation() == Representation.TEXT
        || type.kind() == TypeKind.BIGINT
        || type.kind() == TypeKind.INTEGER;
  }

  void addChunk(ChunkStatistics statistics) {
    ValueRows rows = statistics.rows();
    valueCount += rows.valueCount();
    isText = statistics.values() instanceof TextVector;
    if (statistics.distinctCount() * MAX_CHUNK_REPETITION < rows.valueCount()) {
      chunks.add(new ChunkKeys(IntArrays.EMPTY_ARRAY, 0, 0, 0));
      return;
    }
    int[] pageOffsets = new int[ColumnChunk.countPages(rows.rowCount()) + 1];
    pageOffsets[0] = keyCount;
    int maxPageKeyCount = 0;
    for (int page = 1; page < pageOffsets.length; page++) {
      pageOffsets[page] =
          keyCount
              + rows.countValuesBefore(Math.min(rows.rowCount(), page * ColumnChunk.PAGE_ROWS));
      maxPageKeyCount = Math.max(maxPageKeyCount, pageOffsets[page] - pageOffsets[page - 1]);
    }
    addKeys(statistics.values());
    chunks.add(
        new ChunkKeys(
            pageOffsets,
            statistics.distinctCount(),
            maxPageKeyCount * PAGE_BITS_PER_KEY + 1,
            MembershipFilter.getSlotWidth(rows.rowCount())));
  }

  /**
   * Writes the filter, if the column needs one, and resets this builder. Returns its offset or 0.
   */
  int finishColumn(ByteSink sink) {
    long distinctCount = chunks.stream().mapToLong(ChunkKeys::distinctCount).sum();
    int offset = 0;
    if (distinctCount > 1
        && distinctCount * MAX_COLUMN_REPETITION >= valueCount
        && (isText || hasIdentifierDistribution())) {
      offset = sink.getPosition();
      writeFilters(distinctCount, sink);
    }
    keyCount = 0;
    chunks.clear();
    valueCount = 0;
    return offset;
  }

  private void addKeys(Vector values) {
    keys = LongArrays.grow(keys, keyCount + values.size(), keyCount);
    if (values instanceof TextVector text) {
      for (int row = 0; row < text.size(); row++) {
        keys[keyCount + row] =
            MembershipHash.getTextKey(text.bytes(), text.starts()[row], text.ends()[row]);
      }
    } else {
      System.arraycopy(((LongVector) values).values(), 0, keys, keyCount, values.size());
    }
    keyCount += values.size();
  }

  /**
   * Tells integer identifiers from measurements such as byte counts, which also have many distinct
   * values but span orders of magnitude and have a long tail.
   */
  private boolean hasIdentifierDistribution() {
    int sortedCount = 1;
    while (sortedCount < keyCount && keys[sortedCount - 1] <= keys[sortedCount]) {
      sortedCount++;
    }
    if (sortedCount == keyCount) {
      // Minimums and maximums already locate a value.
      return false;
    }
    double[] sample = new double[Math.min(SAMPLE_SIZE, keyCount)];
    Arrays.setAll(sample, i -> (double) keys[Sampling.getIndex(i, keyCount)]);
    Arrays.sort(sample);
    double lowerQuartile = sample[sample.length / 4];
    double quartileRange = sample[3 * sample.length / 4] - lowerQuartile;
    double range = sample[sample.length - 1] - sample[0];
    boolean isSparse =
        range >= 2.0 * chunks.stream().mapToInt(ChunkKeys::distinctCount).max().orElse(0);
    boolean isUniform = 4 * quartileRange >= range;
    boolean hasOneMagnitude = quartileRange <= Math.abs(lowerQuartile);
    return isSparse && (isUniform || hasOneMagnitude);
  }

  private void writeFilters(long distinctCount, ByteSink sink) {
    int wordCount = (int) (distinctCount * SEGMENT_BITS_PER_KEY / Long.SIZE) + 1;
    int offset = sink.getPosition() + (chunks.size() + 1) * Long.BYTES;
    sink.writeInt(offset);
    sink.writeInt(wordCount);
    offset += wordCount * Long.BYTES;
    for (ChunkKeys chunk : chunks) {
      sink.writeInt(offset);
      sink.writeInt(chunk.slotCount());
      offset += (int) BitPacker.countBytes(chunk.slotCount(), chunk.slotWidth());
    }
    writeSegmentFilter(wordCount, sink);
    for (int chunk = 0; chunk < chunks.size(); chunk++) {
      writePageFilter(chunks.get(chunk), chunk + 1, sink);
    }
  }

  private void writeSegmentFilter(int wordCount, ByteSink sink) {
    long[] filter = clearWords(wordCount);
    for (int from = 0; from < keyCount; from += hashes.length) {
      int count = hashKeys(from, Math.min(keyCount, from + hashes.length), 0);
      for (int i = 0; i < count; i++) {
        filter[MembershipHash.getWordIndex(hashes[i], wordCount)] |=
            MembershipHash.getBits(hashes[i]);
      }
    }
    BitPacker.packValues(filter, 0, wordCount, 0, Long.SIZE, sink);
  }

  private void writePageFilter(ChunkKeys chunk, int filter, ByteSink sink) {
    int slotCount = chunk.slotCount();
    long[] slots = clearWords(slotCount);
    for (int page = 0; page + 1 < chunk.pageOffsets().length; page++) {
      int count = hashKeys(chunk.pageOffsets()[page], chunk.pageOffsets()[page + 1], filter);
      for (int probe = 0; probe < MembershipHash.PAGE_PROBE_COUNT; probe++) {
        computeSlots(hashes, count, probe, slotCount, slotIndexes);
        setBits(slots, slotIndexes, count, 1L << page);
      }
    }
    BitPacker.packValues(slots, 0, slotCount, 0, chunk.slotWidth(), sink);
  }

  /** A loop of its own, so that the JIT compiler vectorizes it. */
  private static void computeSlots(
      long[] hashes, int count, int probe, int slotCount, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = MembershipHash.getSlot(hashes[i], probe, slotCount);
    }
  }

  private static void setBits(long[] slots, int[] indexes, int count, long bit) {
    for (int i = 0; i < count; i++) {
      slots[indexes[i]] |= bit;
    }
  }

  private long[] clearWords(int count) {
    words = LongArrays.grow(words, count, 0);
    Arrays.fill(words, 0, count, 0);
    return words;
  }

  /** Fills {@code hashes}, in a loop that the JIT compiler vectorizes, and returns their count. */
  private int hashKeys(int from, int to, int filter) {
    System.arraycopy(keys, from, hashes, 0, to - from);
    for (int i = 0; i < to - from; i++) {
      hashes[i] = MembershipHash.hashKey(hashes[i], filter);
    }
    return to - from;
  }
}
