package dev.skipline.storage.segment;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ChunkStatistics;
import dev.skipline.storage.encoding.Sampling;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Collects the keys of a column's chunks and writes a {@link MembershipFilter} if they look like
 * identifiers. journal/membership-filters.md has the measurements behind the constants.
 */
final class MembershipFilterBuilder {
  private static final int SEGMENT_BITS_PER_KEY = 6;
  private static final int CHUNK_BITS_PER_KEY = 6;

  /** A chunk in which values repeat more often than this is left uncovered. */
  private static final int MAX_CHUNK_REPETITION = 16;

  /** A column in which values repeat more often than this within chunks gets no filter. */
  private static final int MAX_COLUMN_REPETITION = 4;

  private static final int SAMPLE_SIZE = 512;

  private final LongArrayList keys = new LongArrayList();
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

  void addChunk(Vector values, ChunkStatistics statistics) {
    int chunkValueCount = values.size() - (int) statistics.synopsis().nullCount();
    valueCount += chunkValueCount;
    isText = values instanceof TextVector;
    boolean isCovered = statistics.distinctCount() * MAX_CHUNK_REPETITION >= chunkValueCount;
    distinctCounts.add(isCovered ? statistics.distinctCount() : -1);
    if (isCovered) {
      addKeys(values);
    }
    keyOffsets.add(keys.size());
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
    keys.clear();
    keyOffsets.size(1);
    distinctCounts.clear();
    valueCount = 0;
    return offset;
  }

  private void addKeys(Vector values) {
    if (values instanceof LongVector numbers && values.nulls() == null) {
      keys.addElements(keys.size(), numbers.values(), 0, values.size());
      return;
    }
    boolean[] nulls = values.nulls();
    for (int row = 0, rowCount = values.size(); row < rowCount; row++) {
      if (nulls == null || !nulls[row]) {
        keys.add(
            values instanceof TextVector text
                ? MembershipHash.getTextKey(text.bytes(), text.starts()[row], text.ends()[row])
                : ((LongVector) values).values()[row]);
      }
    }
  }

  /**
   * Tells integer identifiers from measurements such as byte counts, which also have many distinct
   * values but span orders of magnitude and have a long tail.
   */
  private boolean hasIdentifierDistribution() {
    long[] all = keys.elements();
    int sortedCount = 1;
    while (sortedCount < keys.size() && all[sortedCount - 1] <= all[sortedCount]) {
      sortedCount++;
    }
    if (sortedCount == keys.size()) {
      // Minimums and maximums already locate a value.
      return false;
    }
    double[] sample = new double[Math.min(SAMPLE_SIZE, keys.size())];
    Arrays.setAll(sample, i -> (double) all[Sampling.getIndex(i, keys.size())]);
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
    writeFilter(0, wordCounts[0], 0, keys.size(), sink);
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
    int start = sink.allocate((long) wordCount * Long.BYTES);
    byte[] words = sink.getArray();
    Arrays.fill(words, start, sink.size(), (byte) 0);
    long[] all = keys.elements();
    for (int i = fromKey; i < toKey; i++) {
      long hash = MembershipHash.hashKey(all[i], filter);
      int offset = start + MembershipHash.getWordIndex(hash, wordCount) * Long.BYTES;
      LittleEndian.putLong(
          words, offset, LittleEndian.getLong(words, offset) | MembershipHash.getBits(hash));
    }
  }
}
