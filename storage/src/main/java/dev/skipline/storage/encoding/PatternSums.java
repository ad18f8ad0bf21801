package dev.skipline.storage.encoding;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * For the strings of one {@link TextPattern}, a sum with one term for the byte at each position. A
 * table per group holds the sum of its terms, so a string takes one lookup for up to eight bytes.
 */
public final class PatternSums {
  private record GroupTable(int shift, long[] sums) {}

  private static final GroupTable ZERO = new GroupTable(0, new long[1]);

  /** By word, the groups whose sum varies. */
  private final List<List<GroupTable>> tables = new ArrayList<>();

  private long constant;

  public PatternSums(TextPattern pattern, TextPattern.Terms terms) {
    for (int group = 0; group < pattern.getGroupCount(); group++) {
      if (pattern.getWord(group) == tables.size()) {
        tables.add(new ArrayList<>());
      }
      int start = pattern.getStart(group);
      int end = pattern.getEnd(group);
      if (IntStream.range(start, end).anyMatch(position -> isVarying(pattern, terms, position))) {
        tables
            .getLast()
            .add(new GroupTable(pattern.getShift(group), pattern.buildSumTable(group, terms)));
      } else {
        for (int position = start; position < end; position++) {
          constant += terms.getTerm(position, pattern.getSymbol(position, 0));
        }
      }
    }
  }

  private static boolean isVarying(TextPattern pattern, TextPattern.Terms terms, int position) {
    long first = terms.getTerm(position, pattern.getSymbol(position, 0));
    return pattern.listSymbols(position).anyMatch(symbol -> terms.getTerm(position, symbol) != first);
  }

  /** Returns the part of the sum that all strings share. */
  long getConstant() {
    return constant;
  }

  boolean readsWord(int word) {
    return !tables.get(word).isEmpty();
  }

  /** Adds the terms of the groups in word number {@code word}, whose values are given. */
  void addWord(int word, long[] values, int count, long[] sums) {
    List<GroupTable> groups = tables.get(word);
    for (int index = 0; index < groups.size(); index += 2) {
      GroupTable second = index + 1 < groups.size() ? groups.get(index + 1) : ZERO;
      addGroups(groups.get(index), second, values, count, sums);
    }
  }

  private static void addGroups(
      GroupTable first, GroupTable second, long[] values, int count, long[] sums) {
    long[] firstSums = first.sums;
    long[] secondSums = second.sums;
    int firstShift = first.shift;
    int secondShift = second.shift;
    for (int i = 0; i < count; i++) {
      long value = values[i];
      sums[i] +=
          firstSums[(int) (value >>> firstShift) & (firstSums.length - 1)]
              + secondSums[(int) (value >>> secondShift) & (secondSums.length - 1)];
    }
  }
}
