package dev.skipline.formats;

/** Decodes the blocks of a {@link RecordSplit}. */
interface BlockDecoder {
  /** Decodes the first {@code length} bytes of {@code block}, which it may overwrite. */
  void decodeBlock(VectorBuffer block, int length, long firstRow, ColumnSink sink);

  /** Returns the findings of all blocks so far. */
  default DecodeFindings getFindings() {
    return DecodeFindings.NONE;
  }
}
