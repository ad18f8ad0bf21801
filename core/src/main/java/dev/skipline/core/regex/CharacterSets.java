package dev.skipline.core.regex;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import org.jspecify.annotations.Nullable;

/** Sets of code points, as half-open ranges. Classes and case are those of the C locale. */
final class CharacterSets {
  static final Range<Integer> NON_ASCII = Range.closedOpen(128, Character.MAX_CODE_POINT + 1);

  private static final String WORD_RANGES = "09AZ__az";

  private CharacterSets() {}

  static RangeSet<Integer> createRange(int first, int last) {
    RangeSet<Integer> set = TreeRangeSet.create();
    set.add(Range.closedOpen(first, last + 1));
    return set;
  }

  static RangeSet<Integer> createWordSet() {
    return createFromPairs(WORD_RANGES);
  }

  /** Returns the members of {@code [:name:]}, or null if there is no such class. */
  static @Nullable RangeSet<Integer> findClass(String name) {
    String pairs =
        switch (name) {
          case "alnum" -> "09AZaz";
          case "alpha" -> "AZaz";
          case "ascii" -> "\0\177";
          case "blank" -> "\t\t  ";
          case "cntrl" -> "\0\37\177\237";
          case "digit" -> "09";
          case "graph" -> "!~";
          case "lower" -> "az";
          case "print" -> " ~";
          case "punct" -> "!/:@[`{~";
          case "space" -> "\t\r  ";
          case "upper" -> "AZ";
          case "word" -> WORD_RANGES;
          case "xdigit" -> "09AFaf";
          default -> null;
        };
    return pairs == null ? null : createFromPairs(pairs);
  }

  static RangeSet<Integer> createComplement(RangeSet<Integer> set) {
    RangeSet<Integer> complement = createRange(0, Character.MAX_CODE_POINT);
    complement.removeAll(set);
    return complement;
  }

  static void addOtherCase(RangeSet<Integer> set) {
    for (int lower = 'a'; lower <= 'z'; lower++) {
      int upper = Character.toUpperCase(lower);
      if (set.contains(lower) || set.contains(upper)) {
        set.add(Range.closedOpen(lower, lower + 1));
        set.add(Range.closedOpen(upper, upper + 1));
      }
    }
  }

  private static RangeSet<Integer> createFromPairs(String pairs) {
    RangeSet<Integer> set = TreeRangeSet.create();
    for (int index = 0; index < pairs.length(); index += 2) {
      set.addAll(createRange(pairs.charAt(index), pairs.charAt(index + 1)));
    }
    return set;
  }
}
