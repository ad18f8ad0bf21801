package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.ColumnChunk.PAGE_ROWS;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes on the rows of a column chunk as the words of a {@link TextPattern}, without strings.
 */
public final class PackedText {
  /** Writes one word of each row to an array that has a page of slack. */
  interface WordReader {
    void readWord(int word, ChunkRows rows, long[] output);
  }

  private final TextPattern pattern;
  private final WordReader words;
  private final boolean hasNulls;
  private final long nullWord;

  /** {@code nullWord} is the first word of the rows that are NULL. */
  PackedText(TextPattern pattern, WordReader words, boolean hasNulls, long nullWord) {
    this.pattern = pattern;
    this.words = words;
    this.hasNulls = hasNulls;
    this.nullWord = nullWord;
  }

  public TextPattern getPattern() {
    return pattern;
  }

  public boolean hasNulls() {
    return hasNulls;
  }

  /**
   * Writes the sum of each row to {@code output}, and {@code nullSum} for a NULL.
   *
   * @param sums they must have this pattern
   * @param nulls receives the NULL flags if it is not null and the chunk has NULLs
   */
  public void computeSums(
      PatternSums sums, ChunkRows rows, long nullSum, long[] output, boolean @Nullable [] nulls) {
    int count = rows.count();
    long[] values = ReadBuffers.get().getCodes(count + PAGE_ROWS);
    Arrays.fill(output, 0, count, sums.getConstant());
    for (int word = pattern.getWordCount() - 1; word >= 0; word--) {
      if (sums.readsWord(word) || (word == 0 && hasNulls)) {
        readWord(word, rows, values);
        sums.addWord(word, values, count, output);
      }
    }
    if (hasNulls) {
      ArrayKernels.replaceWhereEqual(values, count, nullWord, nullSum, output);
      if (nulls != null) {
        ArrayKernels.markEqual(values, count, nullWord, nulls);
      }
    }
  }

  /**
   * Like {@link ColumnChunk#retainMatches}, for the rows that {@code automaton} accepts. It must
   * have this pattern, and no selected row may be NULL.
   */
  public long retainMatches(PatternAutomaton automaton, long pages, long[] bitmap) {
    long[] values = ReadBuffers.get().getCodes(2 * PAGE_ROWS);
    int[] states = new int[PAGE_ROWS];
    long remainingPages = 0;
    for (long rest = pages; rest != 0; rest &= rest - 1) {
      long pageBit = Long.lowestOneBit(rest);
      int page = Long.numberOfTrailingZeros(rest);
      int count = BitmapKernels.countPageRows(bitmap, page);
      Arrays.fill(states, 0, count, 0);
      for (int word = 0; word < pattern.getWordCount(); word++) {
        if (automaton.readsWord(word)) {
          readWord(word, ChunkRows.ofBitmap(pageBit, bitmap, count), values);
        }
        automaton.advanceStates(word, values, count, states);
      }
      remainingPages |= BitmapKernels.retainNonZero(states, bitmap, page) ? pageBit : 0;
    }
    return remainingPages;
  }

  private void readWord(int word, ChunkRows rows, long[] output) {
    GuardedChunk.runDecoder(() -> {
      words.readWord(word, rows, output);
      return output;
    });
  }
}
