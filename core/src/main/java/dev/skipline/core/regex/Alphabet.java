package dev.skipline.core.regex;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import dev.skipline.core.regex.Boundary.Context;
import it.unimi.dsi.fastutil.ints.IntRBTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Arrays;
import java.util.List;

/**
 * Divides the code points into ranges within which a pattern tells no two apart. Each range is one
 * symbol, and the last symbol stands for the edge of the text.
 */
final class Alphabet {
  private static final RangeSet<Integer> WORD_CHARACTERS = CharacterSets.createWordSet();

  final int edgeSymbol;

  /** Indexed by ASCII code. There are at most 128 such symbols. */
  final byte[] asciiSymbols = new byte[128];

  private final int[] firstCodePoints;
  private final Context[] contexts;

  Alphabet(List<RangeSet<Integer>> characterSets) {
    IntSortedSet bounds = new IntRBTreeSet(new int[] {0, '\n', '\n' + 1});
    addBounds(bounds, WORD_CHARACTERS);
    characterSets.forEach(set -> addBounds(bounds, set));
    firstCodePoints = bounds.toIntArray();
    edgeSymbol = firstCodePoints.length;
    contexts = new Context[edgeSymbol + 1];
    for (int symbol = 0; symbol < edgeSymbol; symbol++) {
      Context nonWord = firstCodePoints[symbol] == '\n' ? Context.NEWLINE : Context.OTHER;
      contexts[symbol] = isMember(symbol, WORD_CHARACTERS) ? Context.WORD : nonWord;
    }
    contexts[edgeSymbol] = Context.OUTSIDE_TEXT;
    for (int code = 0; code < asciiSymbols.length; code++) {
      asciiSymbols[code] = (byte) findSymbol(code);
    }
  }

  /** Returns the symbol of the UTF-8 character that starts at {@code offset}. */
  int readSymbol(byte[] text, int offset) {
    int lead = text[offset];
    if (lead >= 0) {
      return asciiSymbols[lead];
    }
    int length = getCharacterLength(text[offset]);
    int codePoint = lead & (0x7f >> length);
    for (int index = 1; index < length; index++) {
      codePoint = codePoint << 6 | (text[offset + index] & 0x3f);
    }
    return findSymbol(codePoint);
  }

  static int getCharacterLength(byte lead) {
    return lead >= 0 ? 1 : Integer.numberOfLeadingZeros(~lead << 24);
  }

  Context getContext(int symbol) {
    return contexts[symbol];
  }

  boolean isMember(int symbol, RangeSet<Integer> set) {
    return symbol != edgeSymbol && set.contains(firstCodePoints[symbol]);
  }

  private int findSymbol(int codePoint) {
    int index = Arrays.binarySearch(firstCodePoints, codePoint);
    return index >= 0 ? index : -index - 2;
  }

  private static void addBounds(IntSortedSet bounds, RangeSet<Integer> set) {
    for (Range<Integer> range : set.asRanges()) {
      bounds.add(range.lowerEndpoint().intValue());
      bounds.add(range.upperEndpoint().intValue());
    }
  }
}
