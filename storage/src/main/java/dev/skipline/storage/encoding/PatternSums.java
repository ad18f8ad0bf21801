package dev.skipline.storage.encoding;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * For the strings of one {@link TextPattern}, a sum with one term for the byte at each position. A
 * table per group holds the sum of its terms, so a string takes one lookup for up to eight bytes.
 */
public final class PatternSums {
  private record GroupTable(int shift, long[] sums) {}

  /** By word, the groups whose sum varies. */
  private final List<List<GroupTable>> tables = new ArrayList<>();

  private long constant;
  private int[] fields = {};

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
    return pattern
        .listSymbols(position)
        .anyMatch(symbol -> terms.getTerm(position, symbol) != first);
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
    fields = IntArrays.grow(fields, count, 0);
    for (GroupTable group : tables.get(word)) {
      ArrayKernels.extractFields(values, count, group.shift, group.sums.length - 1, fields);
      ArrayKernels.addGathered(fields, count, group.sums, sums);
    }
  }
}
