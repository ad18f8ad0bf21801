package dev.skipline.storage.segment;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ChunkStatistics;
import dev.skipline.storage.encoding.Sampling;
import dev.skipline.storage.io.ByteSink;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Collects the keys of a column's chunks and writes a {@link MembershipFilter} if they look like
 * identifiers. journal/membership-filters.md has the measurements behind the constants.
 */
final class MembershipFilterBuilder {
  private static final int SEGMENT_BITS_PER_KEY = 10;
  private static final int CHUNK_BITS_PER_KEY = 6;

  /** A chunk in which values repeat more often than this is left uncovered. */
  private static final int MAX_CHUNK_REPETITION = 16;

  /** A column in which values repeat more often than this within chunks gets no filter. */
  private static final int MAX_COLUMN_REPETITION = 4;

  private static final int SAMPLE_SIZE = 512;

  private final long[] hashes = new long[1024];
  private long[] words = {};
  private long[] keys = {};
  private int keyCount;
  private final IntArrayList keyOffsets = IntArrayList.of(0);

  /** The distinct count of each chunk, or -1 if it is uncovered. */
  private final IntArrayList distinctCounts = new IntArrayList();

  private long valueCount;
  private boolean isText;

  static boolean supportsType(DataType type) {
    return type.kind() == TypeKind.TEXT
        || type.kind() == TypeKind.BIGINT
        || type.kind() == TypeKind.INTEGER;
  }

  void addChunk(ChunkStatistics statistics) {
    Vector values = statistics.values();
    valueCount += values.size();
    isText = values instanceof TextVector;
    boolean isCovered = statistics.distinctCount() * MAX_CHUNK_REPETITION >= values.size();
    distinctCounts.add(isCovered ? statistics.distinctCount() : -1);
    if (isCovered) {
      addKeys(values);
    }
    keyOffsets.add(keyCount);
  }

  /**
   * Writes the filter, if the column needs one, and resets this builder. Returns its offset or 0.
   */
  int finishColumn(ByteSink sink) {
    long distinctCount = distinctCounts.intStream().mapToLong(count -> Math.max(0, count)).sum();
    int offset = 0;
    if (distinctCount > 1
        && distinctCount * MAX_COLUMN_REPETITION >= valueCount
        && (isText || hasIdentifierDistribution())) {
      offset = sink.getPosition();
      writeFilters(distinctCount, sink);
    }
    keyCount = 0;
    keyOffsets.size(1);
    distinctCounts.clear();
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
    boolean isSparse = range >= 2.0 * distinctCounts.intStream().max().orElse(0);
    boolean isUniform = 4 * quartileRange >= range;
    boolean hasOneMagnitude = quartileRange <= Math.abs(lowerQuartile);
    return isSparse && (isUniform || hasOneMagnitude);
  }

  private void writeFilters(long distinctCount, ByteSink sink) {
    int[] wordCounts = new int[distinctCounts.size() + 1];
    wordCounts[0] = countWords(distinctCount, SEGMENT_BITS_PER_KEY);
    for (int chunk = 0; chunk < distinctCounts.size(); chunk++) {
      wordCounts[chunk + 1] = countWords(distinctCounts.getInt(chunk), CHUNK_BITS_PER_KEY);
    }
    int offset = sink.getPosition() + (wordCounts.length + 1) * Integer.BYTES;
    sink.writeInt(offset);
    for (int wordCount : wordCounts) {
      offset += wordCount * Long.BYTES;
      sink.writeInt(offset);
    }
    writeFilter(0, wordCounts[0], 0, keyCount, sink);
    for (int filter = 1; filter < wordCounts.length; filter++) {
      writeFilter(
          filter,
          wordCounts[filter],
          keyOffsets.getInt(filter - 1),
          keyOffsets.getInt(filter),
          sink);
    }
  }

  private static int countWords(long distinctCount, int bitsPerKey) {
    return distinctCount < 0 ? 0 : (int) (distinctCount * bitsPerKey / Long.SIZE) + 1;
  }

  private void writeFilter(int filter, int wordCount, int fromKey, int toKey, ByteSink sink) {
    words = LongArrays.grow(words, wordCount, 0);
    Arrays.fill(words, 0, wordCount, 0);
    for (int from = fromKey; from < toKey; from += hashes.length) {
      int count = Math.min(hashes.length, toKey - from);
      System.arraycopy(keys, from, hashes, 0, count);
      insertKeys(hashes, count, filter, words, wordCount);
    }
    int start = sink.allocate((long) wordCount * Long.BYTES);
    ByteBuffer.wrap(sink.getArray(), start, wordCount * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(words, 0, wordCount);
  }

  /** Hashing has a loop of its own so that the JIT compiler vectorizes it. */
  private static void insertKeys(long[] batch, int count, int filter, long[] words, int wordCount) {
    for (int i = 0; i < count; i++) {
      batch[i] = MembershipHash.hashKey(batch[i], filter);
    }
    for (int i = 0; i < count; i++) {
      words[MembershipHash.getWordIndex(batch[i], wordCount)] |= MembershipHash.getBits(batch[i]);
    }
  }
}
