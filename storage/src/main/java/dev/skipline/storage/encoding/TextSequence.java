package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextVector;

/** Encoded strings with random access. The vectors that it returns have no NULL flags. */
sealed interface TextSequence permits HeapText, PatternText {
  TextVector readRange(int from, int to);

  /** Reads the strings at the strictly ascending {@code indexes[0..count)}. */
  TextVector gatherStrings(int[] indexes, int count);

  byte[] get(int index);

  /** Returns an upper bound on the length of the strings {@code from} to {@code to}, in O(1). */
  long estimateBytes(int from, int to);
}
