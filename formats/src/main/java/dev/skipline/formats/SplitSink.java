package dev.skipline.formats;

/** Receives the splits that an input is cut into. */
public interface SplitSink {
  /** Appends {@code bytes[start..end)} to the current split. */
  void appendBytes(byte[] bytes, int start, int end);

  /** Returns whether the current split should end at the next possible position. */
  boolean isSplitFull();

  /** Ends the current split, whose bytes {@code split} describes. */
  void finishSplit(InputSplit split);
}
