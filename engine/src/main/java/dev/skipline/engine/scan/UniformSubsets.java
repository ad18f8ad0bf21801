package dev.skipline.engine.scan;

/**
 * Finds large subsets of a chunk's rows that have one key code, without decoding the key. Such a
 * subset is aggregated in SIMD workers and counted from its bitmap.
 */
final class UniformSubsets {
  /** Smaller subsets do not repay the cost of merging their states. */
  private static final int MIN_ROW_COUNT = 2048;

  private static final int PAGE_STEP = 4;
  private static final long STEP_MASK = (1L << PAGE_STEP) - 1;

  /** Receives at least one row, in a selection that it may overwrite. */
  interface Visitor {
    void visitSubset(RowSelection subset, int code);
  }

  private UniformSubsets() {}

  /** Visits subsets of {@code selection}, and returns the other rows: it or its scratch. */
  static RowSelection extractSubsets(
      CodedValues key,
      RowSelection selection,
      int rowCount,
      boolean separatesFrequentCode,
      Visitor visitor) {
    if (rowCount < MIN_ROW_COUNT) {
      return selection;
    }
    RowSelection others = selection.getScratch();
    others.copyFrom(selection);
    extractPageRuns(key, others, visitor);
    int frequentCode = separatesFrequentCode ? key.findFrequentCode() : -1;
    if (frequentCode < 0 || others.isEmpty()) {
      return others;
    }
    RowSelection subset = others.getScratch();
    subset.copyFrom(others);
    key.retainCode(frequentCode, subset);
    if (!subset.isEmpty()) {
      others.removeAll(subset);
      visitor.visitSubset(subset, frequentCode);
    }
    if (key.getCodeCount() == 2 && !others.isEmpty()) {
      visitor.visitSubset(others, 1 - frequentCode);
      others.retainPages(0);
    }
    return others;
  }

  private static void extractPageRuns(CodedValues key, RowSelection rows, Visitor visitor) {
    long runPages = 0;
    int runCode = -1;
    for (int page = 0; page <= Long.SIZE; page += PAGE_STEP) {
      long pages = page == Long.SIZE ? 0 : rows.getPages() & (STEP_MASK << page);
      int code = pages == 0 ? -1 : key.findCommonCode(pages);
      if (code != runCode) {
        if (runCode >= 0) {
          RowSelection subset = rows.getScratch();
          subset.copyPages(rows, runPages);
          rows.retainPages(~runPages);
          visitor.visitSubset(subset, runCode);
        }
        runPages = 0;
        runCode = code;
      }
      runPages |= pages;
    }
  }
}
