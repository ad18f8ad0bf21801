package dev.skipline.cluster.input;

/** Decodes the blocks of a {@link RecordPiece}. */
interface BlockDecoder {
  /** Decodes the first {@code length} bytes of {@code block}, which it may overwrite. */
  void decodeBlock(VectorBuffer block, int length, long firstRow, ColumnSink sink);
}
