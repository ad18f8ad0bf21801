package dev.skipline.storage.encoding;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.Synopses;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The part of a column chunk reader that depends only on the codes, not on their values. */
abstract sealed class CodedChunk implements ColumnChunk
    permits NumberChunk, DictionaryTextChunk, DirectTextChunk {
  /**
   * A domain translated to codes.
   *
   * @param possible the codes of all rows that match
   * @param certain the codes whose rows all match; null if these are all of {@code possible}
   */
  record CodeDomain(CodeSet possible, @Nullable CodeSet certain) {
    CodeSet getCertainCodes() {
      return certain == null ? possible : certain;
    }
  }

  /** Rows are filtered by lookup if at most one in this many is selected. */
  private static final int MIN_LOOKUP_SPARSITY = 256;

  final RowCodes codes;
  private @Nullable Domain lastDomain;
  private @Nullable CodeDomain lastTranslation;
  private @Nullable CodeSynopses pageSynopses;

  CodedChunk(RowCodes codes) {
    this.codes = codes;
  }

  /** Translates the non-NULL values of {@code domain}, for a chunk that has a non-NULL row. */
  abstract CodeDomain translateValues(Domain domain);

  /** Returns the values of two codes of the chunk, or null if codes do not determine values. */
  abstract @Nullable Vector decodeBounds(long lowCode, long highCode);

  final CodeDomain translateDomain(Domain domain) {
    if (lastTranslation == null || !domain.equals(lastDomain)) {
      CodeDomain translation =
          codes.nullCount() == codes.rowCount()
              ? new CodeDomain(new CodeSet(), null)
              : translateValues(domain);
      if (domain.includesNull() && codes.nullCount() > 0) {
        translation.possible().addRange(codes.nullCode(), codes.nullCode());
        translation.getCertainCodes().addRange(codes.nullCode(), codes.nullCode());
      }
      lastDomain = domain;
      lastTranslation = translation;
    }
    return lastTranslation;
  }

  @Override
  public final int getRowCount() {
    return codes.rowCount();
  }

  @Override
  public final int getNullCount() {
    return codes.nullCount();
  }

  @Override
  public final int countBytes(long pages) {
    long pageCount = Long.bitCount(pages & ColumnChunk.getAllPages(getRowCount()));
    return (int) Math.ceilDiv(pageCount * codes.byteCount(), ColumnChunk.countPages(getRowCount()));
  }

  @Override
  public final Synopses getChunkSynopsis() {
    return CodeSynopses.ofChunk(this);
  }

  @Override
  public final CodeSynopses getPageSynopses() {
    if (pageSynopses == null) {
      pageSynopses = CodeSynopses.ofPages(this);
    }
    return pageSynopses;
  }

  @Override
  public long retainMatches(Domain domain, long pages, long[] bitmap) {
    return retainCodes(translateDomain(domain).possible(), pages, bitmap);
  }

  @Override
  public final int findCommonCode(long pages) {
    return (int) getPageSynopses().findCommonCode(pages);
  }

  @Override
  public final int findFrequentCode() {
    return codes.sequence() instanceof PatchedSequence patched
            && 2 * patched.getExceptionCount() < getRowCount()
        ? (int) patched.findFrameValue().orElse(-1)
        : -1;
  }

  @Override
  public final long retainCodes(CodeSet matching, long pages, long[] bitmap) {
    long possiblePages = getPageSynopses().findPossibleUnits(matching, pages);
    long fullPages = getPageSynopses().findFullUnits(matching, possiblePages);
    for (long rest = pages & ~possiblePages; rest != 0; rest &= rest - 1) {
      int page = Long.numberOfTrailingZeros(rest);
      Arrays.fill(bitmap, page * PAGE_WORDS, (page + 1) * PAGE_WORDS, 0);
    }
    long testedPages = BitmapKernels.findOccupiedPages(bitmap, possiblePages & ~fullPages);
    int rowCount = BitmapKernels.countRows(bitmap, testedPages);
    if (rowCount * MIN_LOOKUP_SPARSITY >= Long.bitCount(testedPages) * PAGE_ROWS) {
      return BitmapKernels.findOccupiedPages(bitmap, fullPages)
          | filterPages(matching, testedPages, bitmap);
    }
    filterRows(matching, testedPages, rowCount, bitmap);
    return BitmapKernels.findOccupiedPages(bitmap, fullPages | testedPages);
  }

  /** Filters the pages in runs of consecutive ones, and returns those that keep a row. */
  private long filterPages(CodeSet matching, long pages, long[] bitmap) {
    long remainingPages = 0;
    for (long rest = pages; rest != 0; rest &= rest + Long.lowestOneBit(rest)) {
      int firstPage = Long.numberOfTrailingZeros(rest);
      int endPage = firstPage + Long.numberOfTrailingZeros(~(rest >>> firstPage));
      long[] matches = findPageMatches(matching, firstPage, endPage);
      for (int page = firstPage; page < endPage; page++) {
        remainingPages |= BitmapKernels.intersectPage(bitmap, matches, page) ? 1L << page : 0;
      }
    }
    return remainingPages;
  }

  private void filterRows(CodeSet matching, long pages, int rowCount, long[] bitmap) {
    int[] rows = ReadBuffers.get().ints;
    BitmapKernels.listRows(bitmap, pages, rowCount, rows);
    long[] rowCodes = loadCodes(rows, rowCount);
    for (int i = 0; i < rowCount; i++) {
      bitmap[rows[i] / Long.SIZE] ^= (matching.contains(rowCodes[i]) ? 0L : 1L) << rows[i];
    }
  }

  /**
   * Returns a temporary row bitmap in which the given pages have the rows whose code is in {@code
   * matching}.
   */
  final long[] findPageMatches(CodeSet matching, int firstPage, int endPage) {
    long[] matches = ReadBuffers.get().matches;
    int to = Math.min(getRowCount(), endPage * PAGE_ROWS);
    int from = firstPage * PAGE_ROWS;
    if (codes.sequence() instanceof PatchedSequence patched
        && isDecidedByPositions(patched, matching)) {
      boolean matchesFrame = matching.contains(patched.findFrameValue().orElseThrow());
      patched.markExceptions(matchesFrame, from, to, matches, firstPage * PAGE_WORDS);
    } else {
      codes.sequence().findMatches(matching, from, to, matches, firstPage * PAGE_WORDS);
    }
    return matches;
  }

  /** Whether {@code matching} has either a sparse sequence's frequent code or all its others. */
  private boolean isDecidedByPositions(PatchedSequence sequence, CodeSet matching) {
    OptionalLong frameValue = sequence.findFrameValue();
    if (frameValue.isEmpty()) {
      return false;
    }
    long frequent = frameValue.getAsLong();
    boolean matchesOthers = !matching.contains(frequent);
    if (codes.isNull(frequent)) {
      return hasOutcome(matching, codes.minCode(), codes.maxCode(), matchesOthers);
    }
    return (codes.nullCount() == 0 || matching.contains(codes.nullCode()) == matchesOthers)
        && (frequent == codes.minCode()
            || hasOutcome(matching, codes.minCode(), frequent - 1, matchesOthers))
        && (frequent == codes.maxCode()
            || hasOutcome(matching, frequent + 1, codes.maxCode(), matchesOthers));
  }

  private static boolean hasOutcome(CodeSet matching, long low, long high, boolean expected) {
    return expected ? matching.containsAll(low, high) : !matching.intersects(low, high);
  }

  @Override
  public final CodeRuns readRuns() {
    if (codes.sequence() instanceof RunLengthSequence runs) {
      return runs.readRuns(getRowCount(), getCodeCount() > 0);
    }
    long[] rowCodes = loadCodes(0, getRowCount());
    int[] starts = new int[getRowCount()];
    int[] runCodes = new int[getRowCount()];
    int runCount = 0;
    for (int row = 0; row < getRowCount(); row++) {
      starts[runCount] = row;
      runCodes[runCount] = (int) rowCodes[row];
      runCount += row == 0 || rowCodes[row] != rowCodes[row - 1] ? 1 : 0;
    }
    return new CodeRuns(Arrays.copyOf(starts, runCount), Arrays.copyOf(runCodes, runCount));
  }

  /** Returns the codes of a range of rows in a temporary array. */
  final long[] loadCodes(int from, int to) {
    long[] rowCodes = ReadBuffers.get().getCodes(to - from);
    codes.sequence().readLongs(from, to, rowCodes, 0);
    return rowCodes;
  }

  /** Returns the codes of {@code rows[0..count)} in a temporary array. */
  final long[] loadCodes(int[] rows, int count) {
    long[] rowCodes = ReadBuffers.get().getCodes(count);
    codes.sequence().gatherLongs(rows, count, rowCodes);
    return rowCodes;
  }

  /** Returns the NULL flags of {@code rowCodes[0..count)}, or null if the chunk has no NULL. */
  final boolean @Nullable [] findNulls(long[] rowCodes, int count) {
    if (codes.nullCount() == 0) {
      return null;
    }
    boolean[] nulls = new boolean[count];
    ArrayKernels.markEqual(rowCodes, count, codes.nullCode(), nulls);
    return nulls;
  }

  @Override
  public int getCodeCount() {
    if (codes.minCode() < 0 || codes.nullCode() < 0 || codes.nullCode() > MAX_ROWS) {
      return 0;
    }
    return (int) codes.nullCode() + (codes.nullCount() > 0 ? 1 : 0);
  }

  @Override
  public int getDictionaryId() {
    return NO_SHARED_DICTIONARY;
  }

  final void readCodes(int from, int to, int[] output) {
    codes.sequence().readInts(from, to, output, 0);
  }

  @Override
  public final void readCodes(int[] rows, int count, int[] output) {
    ArrayKernels.narrowLongs(loadCodes(rows, count), count, output, 0);
  }

  @Override
  public final int readCodes(long pages, long[] bitmap, CodeMapper mapper, int[] output) {
    return codes.sequence().selectInts(pages, bitmap, getRowCount(), mapper, output);
  }

  @Override
  public final Vector readDictionary() {
    int[] allCodes = new int[getCodeCount()];
    for (int code = 0; code < allCodes.length; code++) {
      allCodes[code] = code;
    }
    return decodeCodes(allCodes, allCodes.length);
  }

  @Override
  public int readLongs(long pages, long[] bitmap, long[] output, boolean @Nullable [] nulls) {
    throw createTextReadError();
  }

  @Override
  public int readDoubles(long pages, long[] bitmap, double[] output, boolean @Nullable [] nulls) {
    throw createTextReadError();
  }

  private static UnsupportedOperationException createTextReadError() {
    return new UnsupportedOperationException("a TEXT column cannot be read as numbers");
  }
}
