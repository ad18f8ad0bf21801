package dev.skipline.cluster.input;

/** Describes a byte range of an input that one storage node can decode by itself. */
public sealed interface Piece permits RecordPiece, ParquetPiece {
  /** The row count at which a piece ends, whatever its size. */
  int TARGET_ROW_COUNT = 1 << 19;

  /** Returns the heap bytes that decoding needs, if its caller needs {@code bytesPerRow}. */
  long estimateMemoryBytes(int bytesPerRow);
}
