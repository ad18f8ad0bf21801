package dev.skipline.storage.encoding;

import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.synopsis.Synopsis;
import java.util.function.Consumer;

/**
 * Encodes the column chunks of one segment, column after column. Each chunk yields data and a
 * descriptor, which names the encoding and locates the data, for {@link ChunkDecoder}.
 */
public final class ChunkEncoder {
  private final NullRemover nullRemover = new NullRemover();
  private final ChunkOutput output;
  private final NumberEncoder numbers;
  private final TextEncoder texts;

  /**
   * Creates an encoder of chunks of up to {@code maxRowCount} rows.
   *
   * @param descriptors receives the descriptors in order, at the latest in {@link #finishColumn}
   */
  public ChunkEncoder(ByteSink data, int maxRowCount, Consumer<byte[]> descriptors) {
    output = new ChunkOutput(data, maxRowCount, descriptors);
    numbers = new NumberEncoder(output, maxRowCount);
    texts = new TextEncoder(output, maxRowCount);
  }

  /** Returns {@code vector} without its NULLs, in arrays that the next call overwrites. */
  public ChunkValues removeNulls(Vector vector) {
    ValueRows rows = nullRemover.findValueRows(vector);
    return new ChunkValues(rows, nullRemover.selectValues(vector, rows.valueCount()), null, 0);
  }

  /** Encodes the next chunk of the current column. Its arrays are not retained. */
  public ChunkStatistics writeChunk(ChunkValues chunk) {
    ValueRows rows = chunk.rows();
    Vector values = chunk.values();
    if (rows.valueCount() == 0) {
      texts.flushDictionary();
      output.beginChunk(ChunkDecoder.NULL_TAG);
      output.endChunk(0);
      return new ChunkStatistics(Synopsis.ofNulls(rows.rowCount()), rows, values, 0);
    }
    return values instanceof TextVector
        ? texts.writeChunk(chunk)
        : numbers.writeChunk(values, rows);
  }

  public void finishColumn() {
    texts.finishColumn();
  }
}
