package dev.skipline.core.vector;

/** A function of strings that never decreases in unsigned byte order. */
public interface TextRanking {
  /** Returns the rank of {@code bytes[start..end)}. */
  int findRank(byte[] bytes, int start, int end);
}
