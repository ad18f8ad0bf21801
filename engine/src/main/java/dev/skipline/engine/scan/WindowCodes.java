package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.PackedText;
import dev.skipline.storage.encoding.PatternSums;
import dev.skipline.storage.encoding.TextPattern;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Codes for the {@link TextWindow} of an expression in a column of {@link PackedText}. The value of
 * a code is a string that gives the same result as the rows with that code, and is otherwise
 * arbitrary. This object follows its reader from chunk to chunk.
 */
final class WindowCodes implements CodedValues {
  private static final int MAX_CODE_COUNT = 1 << 17;

  /** Fewer rows do not repay the analysis. */
  private static final int MIN_ROW_COUNT = 512;

  private static final byte FILLER = '0';

  /**
   * A code is a mixed-radix number. Its digits are the ranks of the characters at the window's
   * positions and then, if it is needed, the length less {@code minLength}. The alphabets are those
   * of all chunks so far, so that the codes seldom change. NULL has one more code.
   *
   * @param alphabets by position; 0 stands for no character
   */
  private record Digits(TextWindow window, int minLength, List<BitSet> alphabets) {
    static Digits of(TextWindow window, TextPattern pattern, @Nullable Digits earlier) {
      int minLength = pattern.getMinLength();
      int maxLength = pattern.getMaxLength();
      if (earlier != null) {
        minLength = Math.min(minLength, earlier.minLength);
        maxLength = Math.max(maxLength, earlier.alphabets.size());
      }
      List<BitSet> alphabets = new ArrayList<>();
      while (alphabets.size() < maxLength) {
        alphabets.add(new BitSet());
      }
      for (int position : window.listPositions(minLength, maxLength)) {
        BitSet alphabet = alphabets.get(position);
        alphabet.set(0, position >= minLength);
        if (position < pattern.getMaxLength()) {
          pattern.listSymbols(position).forEach(alphabet::set);
        }
        if (earlier != null && position < earlier.alphabets.size()) {
          alphabet.or(earlier.alphabets.get(position));
        }
      }
      return new Digits(window, minLength, alphabets);
    }

    int getLengthRadix() {
      return window.needsLength() ? alphabets.size() - minLength + 1 : 1;
    }

    /** Returns what one step of the digit at {@code position} adds to the code. */
    double computeWeight(int position) {
      double weight = getLengthRadix();
      for (BitSet alphabet : alphabets.subList(position + 1, alphabets.size())) {
        weight *= Math.max(1, alphabet.cardinality());
      }
      return weight;
    }

    double countValueCodes() {
      return computeWeight(-1);
    }

    PatternSums createSums(TextPattern pattern) {
      long[] weights = new long[alphabets.size()];
      Arrays.setAll(weights, position -> (long) computeWeight(position));
      return new PatternSums(
          pattern,
          (position, symbol) ->
              weights[position] * alphabets.get(position).get(0, symbol).cardinality()
                  + (window.needsLength() && position >= minLength && symbol != 0 ? 1 : 0));
    }

    TextVector buildDictionary() {
      int count = (int) countValueCodes();
      int[] positions = window.listPositions(minLength, alphabets.size());
      int stride =
          window.needsLength() || positions.length == 0
              ? alphabets.size()
              : positions[positions.length - 1] + 1;
      byte[] bytes = new byte[count * stride + Long.BYTES];
      Arrays.fill(bytes, FILLER);
      int[] starts = new int[count + 1];
      int[] ends = new int[count + 1];
      int lengthRadix = getLengthRadix();
      for (int code = 0; code < count; code++) {
        starts[code] = code * stride;
        ends[code] =
            starts[code] + (window.needsLength() ? minLength + code % lengthRadix : stride);
      }
      for (int position : positions) {
        int[] symbols = alphabets.get(position).stream().toArray();
        int weight = (int) computeWeight(position);
        for (int code = 0; code < count; code++) {
          int symbol = symbols[code / weight % symbols.length];
          if (symbol != 0) {
            bytes[starts[code] + position] = (byte) symbol;
          } else if (!window.needsLength()) {
            ends[code] = Math.min(ends[code], starts[code] + position);
          }
        }
      }
      boolean[] nulls = new boolean[count + 1];
      nulls[count] = true;
      return new TextVector(count + 1, bytes, starts, ends, nulls);
    }
  }

  private final Expression expression;
  private final ColumnReader column;
  private int rowsUntilAnalysis = MIN_ROW_COUNT;
  private @Nullable TextWindow window;
  private @Nullable PackedText text;

  // For the last pattern. The sums are built on first use.
  private @Nullable TextPattern pattern;
  private @Nullable Digits digits;
  private @Nullable PatternSums sums;
  private int codeCount;

  private long[] buffer = {};

  WindowCodes(Expression expression, ColumnReader column) {
    this.expression = expression;
    this.column = column;
  }

  /**
   * Returns whether {@code rowCount} rows of the current chunk have fewer codes than are stored.
   */
  boolean prepareChunk(int rowCount) {
    rowsUntilAnalysis = Math.max(0, rowsUntilAnalysis - rowCount);
    text = rowsUntilAnalysis > 0 ? null : column.accessPages(0).findPackedText();
    if (text == null) {
      return false;
    }
    if (!text.getPattern().equals(pattern)) {
      changePattern(text.getPattern());
    }
    int storedCount = column.accessPages(0).getCodeCount();
    return codeCount > 0 && (storedCount == 0 || codeCount < storedCount);
  }

  private void changePattern(TextPattern newPattern) {
    pattern = newPattern;
    sums = null;
    codeCount = 0;
    if (!newPattern.isAscii()) {
      return;
    }
    window = window == null ? new TextWindow(expression) : window;
    Digits widened = Digits.of(window, newPattern, digits);
    if (widened.countValueCodes() > MAX_CODE_COUNT) {
      widened = Digits.of(window, newPattern, null);
    }
    if (widened.countValueCodes() <= MAX_CODE_COUNT) {
      digits = widened;
      codeCount = (int) widened.countValueCodes() + 1;
    }
  }

  @Override
  public Object getDictionaryKey() {
    return requireNonNull(digits);
  }

  @Override
  public int getCodeCount() {
    return codeCount;
  }

  @Override
  public void readCodes(RowBlock block, int[] codes) {
    if (sums == null) {
      sums = requireNonNull(digits).createSums(requireNonNull(pattern));
    }
    buffer = LongArrays.grow(buffer, block.getCount(), 0);
    column.accessPages(block.getPages());
    requireNonNull(text).computeSums(sums, block.toChunkRows(), codeCount - 1L, buffer, null);
    narrowCodes(buffer, block.getCount(), codes);
  }

  private static void narrowCodes(long[] values, int count, int[] codes) {
    for (int row = 0; row < count; row++) {
      codes[row] = (int) values[row];
    }
  }

  @Override
  public Vector readDictionary() {
    return requireNonNull(digits).buildDictionary();
  }

  @Override
  public Vector decodeCodes(int[] codes, int count) {
    return readDictionary().selectRows(codes, count);
  }
}
