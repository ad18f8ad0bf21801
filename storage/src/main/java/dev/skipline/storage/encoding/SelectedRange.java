package dev.skipline.storage.encoding;

/**
 * The {@code count} selected indexes of a sequence from {@code from}, a multiple of 64, to {@code
 * to} (exclusive). Their bits start at {@code words[firstWord]}, and none is set from {@code to}
 * on.
 */
record SelectedRange(long[] words, int firstWord, int from, int to, int count) {
  /** The most rows of one range, which bounds the temporary arrays. */
  static final int MAX_ROWS = 4 * ColumnChunk.PAGE_ROWS;

  static SelectedRange of(long[] words, int firstWord, int from, int to) {
    int count =
        BitmapKernels.countBits(words, firstWord, firstWord + Math.ceilDiv(to - from, Long.SIZE));
    return new SelectedRange(words, firstWord, from, to, count);
  }

  int getLength() {
    return to - from;
  }

  int getWordCount() {
    return (to - from + Long.SIZE - 1) >>> 6;
  }

  /** Returns up to a page of this range, from {@code start}, a multiple of 64. */
  SelectedRange slicePage(int start) {
    return of(
        words,
        firstWord + (start - from) / Long.SIZE,
        start,
        Math.min(to, start + ColumnChunk.PAGE_ROWS));
  }

  /** Returns the selected indexes in a temporary array. */
  int[] listIndexes() {
    int[] indexes = ReadBuffers.get().ints;
    for (int word = 0, listedCount = 0; listedCount < count; word += Long.SIZE) {
      listedCount =
          BitmapKernels.appendSparseBits(
              words,
              firstWord + word,
              Math.min(Long.SIZE, getWordCount() - word),
              from + word * Long.SIZE,
              indexes,
              listedCount);
    }
    return indexes;
  }
}
