package dev.skipline.core.task;

/**
 * The cores that statements leave to threads outside the scheduler. The larger a statement, the
 * more it leaves. See journal/degrading-by-size.md.
 *
 * @param compilerCount for the JIT compiler, whose work makes all statements several times cheaper
 * @param backgroundCount for loads, compaction and learning; left by long statements
 * @param learningCount left instead of {@code backgroundCount} by the longest statements, if more
 */
record ReservedCores(int compilerCount, int backgroundCount, int learningCount) {
  static final ReservedCores NONE = new ReservedCores(0, 0, 0);

  ReservedCores withoutCompiler() {
    return compilerCount == 0 ? this : new ReservedCores(0, backgroundCount, learningCount);
  }

  /** Returns the number of busy cores from which no work of {@code level} may start. */
  int computeLimit(int level, int coreCount) {
    if (level == 0) {
      // Further threads would take the CPU from the reserving ones in the kernel.
      return compilerCount + learningCount > 0 ? coreCount + 1 : 2 * coreCount + 2;
    }
    int count =
        level < CpuPolicy.LONG_LEVEL
            ? 0
            : Math.max(backgroundCount, level < CpuPolicy.FIRST_AGING_LEVEL ? 0 : learningCount);
    return Math.max(Math.min(1, coreCount - count), coreCount - count - compilerCount);
  }
}
