package dev.skipline.formats;

/** Describes a byte range of an input that one storage node can decode by itself. */
public sealed interface InputSplit permits RecordSplit, ParquetSplit {
  /** The row count at which a split ends, whatever its size. */
  int TARGET_ROW_COUNT = 1 << 19;

  InputContext input();

  /** Returns the heap bytes that decoding needs, if its caller needs {@code bytesPerRow}. */
  long estimateMemoryBytes(int bytesPerRow);
}
