package dev.skipline.broker.statement;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.vector.Vectors;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a result into the batches that a protocol sends. It charges the batch being sent and the
 * protocol's buffers, which stay in use for as long as the client takes to read them.
 */
public final class OutputCursor implements BatchCursor {
  private static final long MAX_BATCH_BYTES = 4 << 20;

  /** A row is formatted, escaped and framed in buffers of its own. */
  private static final int BUFFER_BYTES_PER_ROW_BYTE = 4;

  /** Small rows are formatted in blocks of about this size. */
  private static final long FORMATTED_BLOCK_BYTES = 128 << 10;

  private final BatchCursor input;
  private final MemoryReservation memory;
  private @Nullable Batch rows;
  private int nextRow;
  private int sliceRows = Vectors.MAX_OUTPUT_ROWS;
  private long bufferBytes;

  /** The caller closes {@code memory} once the protocol has dropped the last batch. */
  public OutputCursor(BatchCursor input, MemoryReservation memory) {
    this.input = input;
    this.memory = memory;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch source = rows == null ? input.readBatch() : rows;
    if (source == null || source.rowCount() == 0) {
      return source;
    }
    int count = Math.min(sliceRows, source.rowCount() - nextRow);
    long byteCount = source.estimateCopyBytes(nextRow, count);
    while (count > 1 && byteCount > MAX_BATCH_BYTES) {
      count = Math.clamp(MAX_BATCH_BYTES * count / byteCount, 1, count / 2);
      byteCount = source.estimateCopyBytes(nextRow, count);
    }
    sliceRows = Math.clamp(MAX_BATCH_BYTES * count / (byteCount + 1), 1, Vectors.MAX_OUTPUT_ROWS);
    Batch slice = source.sliceRows(nextRow, count);
    nextRow = (nextRow + count) % source.rowCount();
    rows = nextRow == 0 ? null : source;

    long formattedBytes = Math.max(byteCount / count, Math.min(byteCount, FORMATTED_BLOCK_BYTES));
    bufferBytes = Math.max(bufferBytes, BUFFER_BYTES_PER_ROW_BYTE * formattedBytes);
    long retainedBytes = slice.estimateBytes();
    if (retainedBytes <= MAX_BATCH_BYTES) {
      memory.setBytes(bufferBytes + retainedBytes);
      return slice;
    }
    memory.setBytes(bufferBytes + 2 * byteCount);
    return Vectors.compactText(slice);
  }

  @Override
  public void close() {
    rows = null;
    input.close();
  }
}
