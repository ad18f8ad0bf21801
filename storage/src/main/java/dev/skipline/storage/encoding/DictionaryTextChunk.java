package dev.skipline.storage.encoding;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.DomainSearch;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Text stored as indexes into a sorted dictionary, which adjacent chunks may share. */
final class DictionaryTextChunk extends CodedChunk {
  /** The number of entries that a bulk read decodes in the time of one random access. */
  private static final int RANDOM_ACCESS_COST = 8;

  /** Up to this many random accesses are faster than decoding even a tiny dictionary. */
  private static final int MIN_BULK_COUNT = 3;

  private static final long NULL_WORD = -1;

  /** With more rows for each entry, evaluating the entries is faster than using their words. */
  private static final int MAX_ROWS_PER_PACKED_ENTRY = 8;

  private final int dictionaryId;
  private final TextSequence entries;
  private final int entryCount;

  /** All entries, once enough of them have been read to repay it. */
  private @Nullable TextVector decodedEntries;

  private @Nullable PackedText packedText;
  private @Nullable DomainTranslations translations;
  private long accessCount;

  /** Negative until it is needed. */
  private long dictionaryBytes = -1;

  DictionaryTextChunk(RowCodes codes, int dictionaryId, TextSequence entries) {
    super(codes);
    this.dictionaryId = dictionaryId;
    this.entries = entries;
    entryCount = (int) codes.nullCode();
  }

  @Override
  public int getDictionaryId() {
    return dictionaryId;
  }

  @Override
  public @Nullable PackedText findPackedText() {
    if (packedText == null
        && entries instanceof PatternText text
        && entryCount * MAX_ROWS_PER_PACKED_ENTRY > getRowCount()) {
      long[][] entryWords = new long[text.getPattern().getWordCount()][];
      packedText =
          new PackedText(
              text.getPattern(),
              (word, rows, output) -> {
                if (entryWords[word] == null) {
                  entryWords[word] = new long[entryCount + 1];
                  text.getWords(word).readLongs(0, entryCount, entryWords[word], 0);
                  entryWords[word][entryCount] = NULL_WORD;
                }
                rows.readLongs(codes.sequence(), getRowCount(), output);
                lookUpWords(output, rows.count(), entryWords[word]);
              },
              getNullCount() > 0,
              NULL_WORD);
    }
    return packedText;
  }

  private static void lookUpWords(long[] rowCodes, int count, long[] words) {
    for (int i = 0; i < count; i++) {
      rowCodes[i] = words[(int) rowCodes[i]];
    }
  }

  private boolean isDictionaryLarge() {
    if (dictionaryBytes < 0) {
      dictionaryBytes = entries.estimateBytes(0, entryCount);
    }
    return dictionaryBytes > MAX_DICTIONARY_BYTES;
  }

  @Override
  public int getCodeCount() {
    return isDictionaryLarge() ? 0 : super.getCodeCount();
  }

  @Override
  public long estimateTextBytes(int from, int to) {
    if (!isDictionaryLarge()) {
      return 0;
    }
    int[] rowCodes = new int[to - from];
    readCodes(from, to, rowCodes);
    long byteCount = 0;
    for (int code : rowCodes) {
      byteCount += code == entryCount ? 0 : entries.estimateBytes(code, code + 1);
    }
    return byteCount;
  }

  @Override
  public void shareTranslations(DomainTranslations shared) {
    translations = shared;
  }

  @Override
  CodeDomain translateValues(Domain domain) {
    if (translations == null) {
      translations = new DomainTranslations();
    }
    CodeSet matching = new CodeSet();
    translations
        .findSearch(dictionaryId, domain, () -> rankEntries(((TextDomain) domain).bounds()))
        .forEachRun((from, to, position) -> {
          if (DomainSearch.isInside(position)) {
            matching.addRange(Math.max(from, codes.minCode()), Math.min(to - 1, codes.maxCode()));
          }
        });
    return new CodeDomain(matching, null);
  }

  @Override
  public int[] rankCodes(byte[][] bounds, int nullRank) {
    int[] ranks = new int[entryCount + 1];
    rankEntries(bounds).forEachRun((from, to, rank) -> Arrays.fill(ranks, from, to, rank));
    ranks[entryCount] = nullRank;
    return ranks;
  }

  private DictionarySearch rankEntries(byte[][] bounds) {
    return ScratchArrays.callAllocating(() -> new DictionarySearch(entries, entryCount, bounds));
  }

  private TextVector decodeEntries() {
    return ScratchArrays.callAllocating(() -> entries.readRange(0, entryCount));
  }

  /** Counts {@code count} accesses, and returns all entries if they are now worth decoding. */
  private @Nullable TextVector recordAccesses(int count) {
    accessCount += count;
    if (decodedEntries == null
        && (accessCount - MIN_BULK_COUNT) * RANDOM_ACCESS_COST > entryCount
        && !isDictionaryLarge()) {
      decodedEntries = decodeEntries();
    }
    return decodedEntries;
  }

  @Override
  public Vector readVector(int from, int to) {
    int[] rowCodes = new int[to - from];
    readCodes(from, to, rowCodes);
    return convertToVector(rowCodes);
  }

  @Override
  public Vector readVector(int[] rows, int count) {
    int[] rowCodes = new int[count];
    readCodes(rows, count, rowCodes);
    return convertToVector(rowCodes);
  }

  @Override
  public Vector decodeCodes(int[] denseCodes, int count) {
    return convertToVector(Arrays.copyOf(denseCodes, count));
  }

  @Override
  Vector decodeBounds(long lowCode, long highCode) {
    return convertToVector(new int[] {(int) lowCode, (int) highCode});
  }

  /**
   * Returns the values of {@code rowCodes}, possibly reusing that array for the ends of the
   * strings.
   */
  private TextVector convertToVector(int[] rowCodes) {
    int count = rowCodes.length;
    boolean[] nulls = getNullCount() == 0 ? null : new boolean[count];
    if (nulls != null) {
      for (int i = 0; i < count; i++) {
        nulls[i] = rowCodes[i] == entryCount;
      }
    }
    TextVector decoded = recordAccesses(count);
    if (decoded == null) {
      return gatherEntries(rowCodes, nulls);
    }
    if (nulls != null && decoded.size() == entryCount) {
      // An empty entry for NULL keeps the loop below free of branches.
      decoded =
          new TextVector(
              entryCount + 1,
              decoded.bytes(),
              Arrays.copyOf(decoded.starts(), entryCount + 1),
              Arrays.copyOf(decoded.ends(), entryCount + 1),
              null);
      decodedEntries = decoded;
    }
    int[] starts = new int[count];
    for (int i = 0; i < count; i++) {
      starts[i] = decoded.starts()[rowCodes[i]];
      rowCodes[i] = decoded.ends()[rowCodes[i]];
    }
    return new TextVector(count, decoded.bytes(), starts, rowCodes, nulls);
  }

  /** Decodes each entry that {@code rowCodes} has once, and no other. */
  private TextVector gatherEntries(int[] rowCodes, boolean @Nullable [] nulls) {
    long[] rowsByCode = new long[rowCodes.length];
    int valueCount = 0;
    for (int row = 0; row < rowCodes.length; row++) {
      rowsByCode[valueCount] = (long) rowCodes[row] << Integer.SIZE | row;
      valueCount += rowCodes[row] == entryCount ? 0 : 1;
    }
    Arrays.sort(rowsByCode, 0, valueCount);
    int[] distinctCodes = new int[valueCount];
    int distinctCount = 0;
    for (int i = 0, previous = -1; i < valueCount; i++) {
      int code = (int) (rowsByCode[i] >>> Integer.SIZE);
      distinctCodes[distinctCount] = code;
      distinctCount += code == previous ? 0 : 1;
      previous = code;
      rowCodes[(int) rowsByCode[i]] = distinctCount - 1;
    }
    int[] starts = new int[rowCodes.length];
    int[] ends = new int[rowCodes.length];
    if (valueCount == 0) {
      return new TextVector(rowCodes.length, ByteArrays.EMPTY_ARRAY, starts, ends, nulls);
    }
    int gatheredCount = distinctCount;
    TextVector values =
        ScratchArrays.callAllocating(() -> entries.gatherStrings(distinctCodes, gatheredCount));
    for (int i = 0; i < valueCount; i++) {
      int row = (int) rowsByCode[i];
      starts[row] = values.starts()[rowCodes[row]];
      ends[row] = values.ends()[rowCodes[row]];
    }
    return new TextVector(rowCodes.length, values.bytes(), starts, ends, nulls);
  }

  @Override
  public String toString() {
    return "text dictionary of " + entries + ": " + codes.sequence();
  }
}
