package dev.skipline.storage.encoding;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.synopsis.DomainSearch;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Text stored row by row. A row's code is the first word of its {@link TextPattern}, or 0 without a
 * pattern. Filters decode only the rows whose code does not decide the outcome.
 */
final class DirectTextChunk extends CodedChunk {
  private static final byte[] LEAST_NONEMPTY = {0};

  private final TextSequence strings;
  private final @Nullable TextPattern pattern;

  DirectTextChunk(RowCodes codes, TextSequence strings, @Nullable TextPattern pattern) {
    super(codes);
    this.strings = strings;
    this.pattern = pattern;
  }

  @Override
  CodeDomain translateValues(Domain domain) {
    byte[][] bounds = ((TextDomain) domain).bounds();
    long end = 2 * (codes.maxCode() + 1);
    CodeSet possible = new CodeSet();
    CodeSet certain = new CodeSet();
    boolean isExact = true;
    for (int i = 0; i < bounds.length; i += 2) {
      long low = locateBound(bounds[i]);
      long high = i + 1 < bounds.length ? Math.min(end, locateBound(bounds[i + 1])) : end;
      possible.addRange(low / 2, (high + 1) / 2 - 1);
      certain.addRange((low + 1) / 2, high / 2 - 1);
      isExact &= ((low | high) & 1) == 0;
    }
    return new CodeDomain(possible, isExact ? null : certain);
  }

  /** See {@link TextPattern#locateBound}. */
  private long locateBound(byte[] bound) {
    return pattern == null ? Math.min(1, bound.length) : pattern.locateBound(bound);
  }

  @Override
  public long retainMatches(Domain domain, long pages, long[] bitmap) {
    long remainingPages = super.retainMatches(domain, pages, bitmap);
    CodeSet certain = translateDomain(domain).certain();
    if (certain != null && remainingPages != 0) {
      if (pattern == null && !domain.includesNull()) {
        remainingPages =
            retainPossibleSuperstrings(
                findCommonBytes(((TextDomain) domain).bounds()), remainingPages, bitmap);
      }
      int[] rows = new int[PAGE_ROWS];
      for (long rest = remainingPages; rest != 0; rest &= rest - 1) {
        if (!compareStrings(
            (TextDomain) domain, certain, Long.numberOfTrailingZeros(rest), bitmap, rows)) {
          remainingPages ^= Long.lowestOneBit(rest);
        }
      }
    }
    return remainingPages;
  }

  /** Returns the last bytes of the prefix that all strings within {@code bounds} have. */
  private static RequiredBytes findCommonBytes(byte[][] bounds) {
    if (bounds.length == 0 || bounds.length % 2 != 0) {
      return RequiredBytes.of(new byte[0]);
    }
    byte[] low = bounds[0];
    byte[] high = bounds[bounds.length - 1];
    int length = Arrays.mismatch(low, high);
    // The upper bound of a prefix differs from it by one in the last byte.
    if (length < low.length
        && length == high.length - 1
        && high[length] == (byte) (low[length] + 1)) {
      length++;
    }
    return RequiredBytes.of(
        Arrays.copyOfRange(low, Math.max(0, length - RequiredBytes.MAX_LENGTH), length));
  }

  /**
   * Filters the rows of {@code page} whose code is not {@code certain}; returns whether any row
   * remains.
   */
  private boolean compareStrings(
      TextDomain domain, CodeSet certain, int page, long[] bitmap, int[] rows) {
    long[] certainRows = findPageMatches(certain, page, page + 1);
    if (strings instanceof HeapText heap && comparesWithEmptyString(domain)) {
      return retainByLength(heap, domain, certainRows, page, bitmap);
    }
    int selectedCount = 0;
    int count = 0;
    for (int word = 0; word < PAGE_WORDS; word++) {
      long selected = bitmap[page * PAGE_WORDS + word];
      selectedCount += Long.bitCount(selected);
      for (long rest = selected & ~certainRows[page * PAGE_WORDS + word];
          rest != 0;
          rest &= rest - 1) {
        rows[count++] = page * PAGE_ROWS + word * Long.SIZE + Long.numberOfTrailingZeros(rest);
      }
    }
    for (int first = 0; first < count; ) {
      Cancellation.checkCurrent();
      int end = first + ColumnChunk.countReadableRows(rows, first, count, strings::estimateBytes);
      TextVector text =
          strings.gatherStrings(
              first == 0 ? rows : Arrays.copyOfRange(rows, first, end), end - first);
      for (int i = 0; i < text.size(); i++) {
        if (!DomainSearch.isInside(
            domain.countBoundsUpTo(text.bytes(), text.starts()[i], text.ends()[i]))) {
          bitmap[rows[first + i] / Long.SIZE] ^= 1L << rows[first + i];
          selectedCount--;
        }
      }
      first = end;
    }
    return selectedCount > 0;
  }

  /** Whether {@code domain} has either all strings that are not empty, or none of them. */
  private static boolean comparesWithEmptyString(TextDomain domain) {
    byte[][] bounds = domain.bounds();
    return bounds.length > 0
        && Arrays.compareUnsigned(bounds[bounds.length - 1], LEAST_NONEMPTY) <= 0;
  }

  /** Like {@link #compareStrings}, without decoding any. */
  private boolean retainByLength(
      HeapText heap, TextDomain domain, long[] certainRows, int page, long[] bitmap) {
    long[] emptyRows =
        heap.findEmptyStrings(page * PAGE_ROWS, Math.min(getRowCount(), (page + 1) * PAGE_ROWS));
    long matchesEmpty = domain.contains(LEAST_NONEMPTY, 0, 0) ? -1L : 0;
    long matchesOthers = domain.contains(LEAST_NONEMPTY, 0, 1) ? -1L : 0;
    long remainingRows = 0;
    for (int word = 0; word < PAGE_WORDS; word++) {
      int index = page * PAGE_WORDS + word;
      bitmap[index] &=
          certainRows[index]
              | (emptyRows[word] & matchesEmpty)
              | (~emptyRows[word] & matchesOthers);
      remainingRows |= bitmap[index];
    }
    return remainingRows != 0;
  }

  @Override
  public long retainPossibleSuperstrings(RequiredBytes required, long pages, long[] bitmap) {
    return strings instanceof HeapText heap
        ? heap.retainPossibleSuperstrings(required, pages, bitmap, getRowCount())
        : pages;
  }

  @Override
  public @Nullable PackedText findPackedText() {
    return strings instanceof PatternText text
        ? new PackedText(
            text.getPattern(),
            (word, rows, output) -> rows.readLongs(text.getWords(word), getRowCount(), output),
            getNullCount() > 0,
            codes.nullCode())
        : null;
  }

  @Override
  public Vector readVector(int from, int to) {
    if (getNullCount() == 0) {
      return strings.readRange(from, to);
    }
    return readSkippingNulls(loadCodes(from, to), to - from, index -> from + index);
  }

  @Override
  public Vector readVector(int[] rows, int count) {
    if (getNullCount() == 0) {
      return strings.gatherStrings(rows, count);
    }
    return readSkippingNulls(loadCodes(rows, count), count, index -> rows[index]);
  }

  /** Reads the {@code count} rows {@code rowsByIndex}, whose codes are {@code rowCodes}. */
  private TextVector readSkippingNulls(long[] rowCodes, int count, IntUnaryOperator rowsByIndex) {
    boolean[] nulls = requireNonNull(findNulls(rowCodes, count));
    int[] indexes = ScratchArrays.takeUninitializedInts(count);
    int[] rows = new int[BitmapKernels.listValueRows(nulls, count, indexes)];
    for (int i = 0; i < rows.length; i++) {
      rows[i] = rowsByIndex.applyAsInt(indexes[i]);
    }
    TextVector values = strings.gatherStrings(rows, rows.length);
    int[] starts = ScratchArrays.takeInts(count);
    int[] ends = ScratchArrays.takeInts(count);
    for (int i = 0; i < rows.length; i++) {
      starts[indexes[i]] = values.starts()[i];
      ends[indexes[i]] = values.ends()[i];
    }
    return new TextVector(count, values.bytes(), starts, ends, nulls);
  }

  @Override
  public long estimateTextBytes(int from, int to) {
    return strings.estimateBytes(from, to);
  }

  @Override
  public int getCodeCount() {
    return 0;
  }

  @Override
  public Vector decodeCodes(int[] denseCodes, int count) {
    throw new UnsupportedOperationException("the chunk has no dense codes");
  }

  @Override
  @Nullable Vector decodeBounds(long lowCode, long highCode) {
    return null;
  }

  @Override
  public String toString() {
    return "text " + strings + ": " + codes.sequence();
  }
}
