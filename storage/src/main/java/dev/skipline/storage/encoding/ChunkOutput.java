package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteSink;
import java.util.function.Consumer;

/** The sinks and integer encoders that the encoders of one segment share. */
final class ChunkOutput {
  final ByteSink descriptor = new ByteSink();
  final ByteSink data;
  final SequenceEncoder sequences;
  final RowCodesEncoder rowCodes;
  private final Consumer<byte[]> descriptors;
  private int dataStart;

  ChunkOutput(ByteSink data, int maxRowCount, Consumer<byte[]> descriptors) {
    this.data = data;
    this.descriptors = descriptors;
    sequences = new SequenceEncoder(descriptor, data, maxRowCount);
    rowCodes = new RowCodesEncoder(descriptor, sequences);
  }

  void beginChunk(int tag) {
    dataStart = data.getPosition();
    descriptor.writeByte(tag);
  }

  /** Emits the descriptor. {@code sharedByteCount} is the chunk's share of data written earlier. */
  void endChunk(int sharedByteCount) {
    byte[] fields = takeDescriptor();
    descriptor.writeVarLong(
        (long) data.getPosition() - dataStart + sharedByteCount + fields.length);
    descriptor.writeBytes(fields, 0, fields.length);
    descriptors.accept(takeDescriptor());
  }

  /** Returns and removes the content of the descriptor sink. */
  byte[] takeDescriptor() {
    byte[] bytes = descriptor.toByteArray();
    descriptor.truncate(0);
    return bytes;
  }
}
