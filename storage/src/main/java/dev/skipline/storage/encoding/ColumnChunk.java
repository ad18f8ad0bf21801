package dev.skipline.storage.encoding;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.Synopses;
import org.jspecify.annotations.Nullable;

/**
 * A reader of one column in one chunk. It is cheap to create, and belongs to one thread.
 *
 * <p>Rows are numbered from 0 within the chunk. A <i>row bitmap</i> has bit {@code row % 64} of
 * word {@code row / 64} set for each selected row, {@link #PAGE_WORDS} words for every page, and no
 * bit at or past the row count. A <i>page mask</i> has one bit for each page; the bitmap words of
 * pages outside the mask are neither read nor written.
 *
 * <p>Reads select the rows {@code from} (inclusive) to {@code to} (exclusive), the strictly
 * ascending {@code rows[0..count)}, or the rows of a page mask and a row bitmap. The last form
 * returns the row count, and its {@code output} must have room for that count plus one page.
 */
public interface ColumnChunk {
  int PAGE_ROWS = 1024;
  int PAGE_WORDS = PAGE_ROWS / Long.SIZE;
  int MAX_ROWS = PAGE_ROWS * Long.SIZE;
  int NO_SHARED_DICTIONARY = -1;

  /** The most text that a reader should decode at once, unless it is a single row. */
  long MAX_READ_BYTES = 16 << 20;

  /** A larger dictionary is never decoded whole, and its chunk has no dense codes. */
  long MAX_DICTIONARY_BYTES = 32 << 20;

  /** Returns the page count of a chunk of {@code rowCount} rows. */
  static int countPages(int rowCount) {
    return (rowCount + PAGE_ROWS - 1) / PAGE_ROWS;
  }

  /** Returns the mask of all pages in a chunk of {@code rowCount} rows, which must be positive. */
  static long getAllPages(int rowCount) {
    return -1L >>> -countPages(rowCount);
  }

  int getRowCount();

  int getNullCount();

  /** Returns the share of the encoded size that {@code pages} account for. */
  int countBytes(long pages);

  /** Returns the synopses whose only unit, 0, is this chunk. They hold no value set. */
  Synopses getChunkSynopsis();

  /** Returns the synopses whose units are this chunk's pages. */
  Synopses getPageSynopses();

  /**
   * Clears the bits of the rows in {@code pages} whose value is outside {@code domain}.
   *
   * @return the pages that still have a selected row
   */
  long retainMatches(Domain domain, long pages, long[] bitmap);

  /**
   * Reads a LONG column. A NULL row is read as 0.
   *
   * @param nulls receives the NULL flags unless it is null
   */
  int readLongs(long pages, long[] bitmap, long[] output, boolean @Nullable [] nulls);

  /** Like {@link #readLongs}, for a DOUBLE column. */
  int readDoubles(long pages, long[] bitmap, double[] output, boolean @Nullable [] nulls);

  /** Reads a column of any type into a new vector that does not refer to the file. */
  Vector readVector(int from, int to);

  Vector readVector(int[] rows, int count);

  /**
   * Returns an upper bound on the text that reading any of the rows {@code from} to {@code to}
   * decodes, apart from a dictionary of at most {@link #MAX_DICTIONARY_BYTES}.
   */
  default long estimateTextBytes(int from, int to) {
    return 0;
  }

  /**
   * Returns how many leading rows of the ascending {@code rows[from..to)}, at least one, span at
   * most {@link #MAX_READ_BYTES} by {@code estimator}.
   */
  static int countReadableRows(int[] rows, int from, int to, RangeEstimator estimator) {
    int count = to - from;
    while (count > 1
        && estimator.estimateTextBytes(rows[from], rows[from + count - 1] + 1) > MAX_READ_BYTES) {
      count /= 2;
    }
    return count;
  }

  /** {@link #estimateTextBytes} of one or more chunks. */
  interface RangeEstimator {
    long estimateTextBytes(int from, int to);
  }

  /**
   * Returns the number of dense codes, or 0 if the chunk has none. Dictionaries and small integer
   * ranges have codes. Codes ascend with the values, NULL has the last code if there are NULLs, and
   * some codes may be unused. The count is at most {@code MAX_ROWS + 1}.
   */
  int getCodeCount();

  /**
   * Returns the ID of the chunk's dictionary within its segment, or {@link #NO_SHARED_DICTIONARY}.
   * In chunks with the same ID each code has the same value; only the presence of NULL's code
   * differs.
   */
  int getDictionaryId();

  void readCodes(int[] rows, int count, int[] output);

  /** Reads the result of {@code mapper} for the code of each row. */
  int readCodes(long pages, long[] bitmap, CodeMapper mapper, int[] output);

  /** Returns the range of a numeric chunk that has a value, if its offsets fit an int. */
  default @Nullable KeyRange findKeyRange() {
    return null;
  }

  /**
   * Returns a mapper of the codes of {@code rowCount} rows to their offsets in {@link
   * #findKeyRange}. A chunk with such a range supports {@code readCodes} even if its codes are not
   * dense.
   */
  default CodeMapper createOffsetMapper(int rowCount) {
    throw new UnsupportedOperationException("the chunk has no key range");
  }

  /** Returns the values of {@code codes[0..count)}, which may be in any order. */
  Vector decodeCodes(int[] codes, int count);

  /** Returns the value of every code. */
  Vector readDictionary();

  /** Like {@link #retainMatches}, for the rows whose code is in {@code matching}. */
  long retainCodes(CodeSet matching, long pages, long[] bitmap);

  /** Returns the dense code that the synopses give to every row of {@code pages}, or -1. */
  int findCommonCode(long pages);

  /** Returns the dense code of most rows if the encoding tells it, or -1. */
  int findFrequentCode();

  /**
   * Like {@link #retainMatches}, for the strings that contain {@code required}. Other rows stay
   * too, unless the encoding can rule them out without decoding them.
   */
  default long retainPossibleSuperstrings(RequiredBytes required, long pages, long[] bitmap) {
    return pages;
  }

  /** Lets a text chunk reuse the searches of the earlier chunks of its column and segment. */
  default void shareTranslations(DomainTranslations translations) {}

  CodeRuns readRuns();

  /**
   * Returns for each code how many of the ascending {@code bounds} are at most its string; null
   * unless the chunk has a text dictionary.
   */
  default int @Nullable [] rankCodes(byte[][] bounds, int nullRank) {
    return null;
  }

  /** Returns the rows as packed words, or null if they have none or a small dictionary. */
  default @Nullable PackedText findPackedText() {
    return null;
  }
}
