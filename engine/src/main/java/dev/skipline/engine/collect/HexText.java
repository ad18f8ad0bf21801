package dev.skipline.engine.collect;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.TextPattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes how a {@link TextPattern} of hexadecimal strings or UUIDs maps to the words of their
 * {@link WordCodec} format, before those are hashed. A word is a sum of one term per character.
 */
public final class HexText {
  private final int format;

  /** By position, the words of the string that has the digit 1 there and 0 elsewhere. */
  private final long[][] weights;

  private HexText(int format, long[][] weights) {
    this.format = format;
    this.weights = weights;
  }

  /** Returns null unless all strings have one length, and hexadecimal digits of one case. */
  public static @Nullable HexText matchPattern(TextPattern pattern) {
    int length = pattern.getMaxLength();
    if (pattern.getMinLength() != length) {
      return null;
    }
    byte[] zeros = new byte[length];
    for (int position = 0; position < length; position++) {
      boolean isHyphen = pattern.listSymbols(position).allMatch(symbol -> symbol == '-');
      zeros[position] = (byte) (isHyphen ? '-' : '0');
    }
    WordCodec codec = new WordCodec();
    int width = WordCodec.getMaxWidth(length);
    int format = codec.packText(zeros, 0, length, new long[width]);
    boolean isLowerCase = hasOnlyDigits(pattern, zeros, "0123456789abcdef");
    if (!WordCodec.isHexFormat(format)
        || (!isLowerCase && !hasOnlyDigits(pattern, zeros, "0123456789ABCDEF"))) {
      return null;
    }
    long[][] weights = new long[length][width];
    for (int position = 0; position < length; position++) {
      if (zeros[position] == '0') {
        byte[] probe = zeros.clone();
        probe[position] = '1';
        codec.packText(probe, 0, length, weights[position]);
      }
    }
    return new HexText(isLowerCase ? format : format + 1, weights);
  }

  private static boolean hasOnlyDigits(TextPattern pattern, byte[] zeros, String digits) {
    return IntStream.range(0, zeros.length)
        .filter(position -> zeros[position] == '0')
        .flatMap(pattern::listSymbols)
        .allMatch(symbol -> digits.indexOf(symbol) >= 0);
  }

  public int getWidth() {
    return WordCodec.getWidth(format);
  }

  public TextPattern.Terms getTerms(int word) {
    return (position, symbol) -> weights[position][word] * Character.digit(symbol, 16);
  }

  /**
   * Returns what {@link GroupValues#addHexText} takes: {@code words}, of which the first has the
   * NULL flags, and then the format.
   *
   * @param formats an array for at least as many rows, which is overwritten
   */
  public Batch createBatch(List<LongVector> words, long[] formats) {
    int count = words.getFirst().size();
    Arrays.fill(formats, 0, count, format);
    List<Vector> columns = new ArrayList<>(words);
    columns.add(new LongVector(count, formats, null));
    return new Batch(count, columns);
  }
}
