package dev.skipline.storage.encoding;

import dev.skipline.storage.io.BitPacker;
import java.util.Arrays;

/**
 * Finds a substring in strings that a {@link TextPattern} encodes, without decoding them. For each
 * group, a table gives the start positions of the substring that the group's bit field allows. A
 * string contains the substring if all of its groups allow one start.
 */
final class PatternSearch {
  private final TextPattern pattern;
  private final LongSequence[] words;
  private final byte[] substring;
  private final long[][] tables;

  /** The starts that leave room for the substring and that the alphabets allow. */
  private long possibleStarts;

  PatternSearch(TextPattern pattern, LongSequence[] words, byte[] substring) {
    this.pattern = pattern;
    this.words = words;
    this.substring = substring;
    possibleStarts = BitPacker.getMask(Math.max(0, pattern.getMaxLength() - substring.length + 1));
    tables = new long[possibleStarts == 0 ? 0 : pattern.getGroupCount()][];
    Arrays.setAll(tables, this::buildTable);
  }

  private long[] buildTable(int group) {
    long[] table = new long[1 << pattern.getWidth(group)];
    table[0] = -1L;
    int size = 1;
    for (int position = pattern.getEnd(group) - 1;
        position >= pattern.getStart(group);
        position--) {
      long alphabetStarts = 0;
      for (int rank = pattern.getRadix(position) - 1; rank >= 0; rank--) {
        long starts = findAllowedStarts(position, (byte) pattern.getSymbol(position, rank));
        alphabetStarts |= starts;
        for (int suffix = 0; suffix < size; suffix++) {
          table[rank * size + suffix] = table[suffix] & starts;
        }
      }
      possibleStarts &= alphabetStarts;
      size *= pattern.getRadix(position);
    }
    return table;
  }

  private long findAllowedStarts(int position, byte symbol) {
    long starts = -1L;
    for (int offset = 0; offset < substring.length && offset <= position; offset++) {
      starts &= substring[offset] == symbol ? -1L : ~(1L << (position - offset));
    }
    return starts;
  }

  /** Like {@link ColumnChunk#retainMatches}; no selected row may be NULL. */
  long retainMatches(long pages, long[] bitmap, int rowCount) {
    long[] values = ReadBuffers.get().getCodes(2 * ColumnChunk.PAGE_ROWS);
    long[] starts = new long[ColumnChunk.PAGE_ROWS];
    long remainingPages = 0;
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      long pageBit = Long.lowestOneBit(rest);
      int page = Long.numberOfTrailingZeros(rest);
      int count = BitmapKernels.countPageRows(bitmap, page);
      Arrays.fill(starts, 0, count, possibleStarts);
      for (int group = 0; possibleStarts != 0 && group < tables.length; group++) {
        if (group == 0 || pattern.getWord(group) != pattern.getWord(group - 1)) {
          words[pattern.getWord(group)].selectLongs(pageBit, bitmap, rowCount, 0, values);
        }
        if (tables[group].length > 1) {
          intersectStarts(values, count, pattern.getShift(group), tables[group], starts);
        }
      }
      remainingPages |= BitmapKernels.retainNonZero(starts, bitmap, page) ? pageBit : 0;
    }
    return remainingPages;
  }

  private static void intersectStarts(
      long[] values, int count, int shift, long[] table, long[] starts) {
    for (int i = 0; i < count; i++) {
      starts[i] &= table[(int) (values[i] >>> shift) & (table.length - 1)];
    }
  }
}
