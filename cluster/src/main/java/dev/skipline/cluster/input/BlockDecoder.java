package dev.skipline.cluster.input;

import dev.skipline.core.vector.Batch;

/** Decodes the blocks of a {@link RecordPiece}. */
interface BlockDecoder {
  /** Returns the rows of {@code block}, which it may overwrite. */
  Batch decodeBlock(byte[] block, long firstRow);
}
