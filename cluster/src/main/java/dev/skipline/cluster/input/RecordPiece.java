package dev.skipline.cluster.input;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive blocks of whole CSV, text or binary records.
 *
 * @param dialect null for PostgreSQL's binary format
 */
public record RecordPiece(
    String fileName,
    String timeZone,
    @Nullable TextDialect dialect,
    FieldLayout layout,
    List<Block> blocks)
    implements Piece {
  /**
   * One block.
   *
   * @param firstRow the number in the file of its first record, counting from 1 with the header
   */
  public record Block(int byteCount, long firstRow) {}

  @Override
  public long estimateMemoryBytes(int bytesPerRow) {
    long totalBytes = blocks.stream().mapToLong(Block::byteCount).sum();
    // A table with few columns has a large share of the piece in each of them.
    long columnBytes = 4 * totalBytes / layout.columns().size();
    long rowCount = blocks.getLast().firstRow() - blocks.getFirst().firstRow();
    return totalBytes + columnBytes + rowCount * bytesPerRow + 16L * blocks.getFirst().byteCount();
  }

  /** Passes the rows of {@code layout.columns()} to {@code sink}. */
  public void decodeBlocks(MemorySegment data, ColumnSink sink) {
    BlockDecoder decoder =
        dialect == null
            ? new BinaryBlockDecoder(fileName, layout.columns())
            : new TextBlockDecoder(fileName, dialect, layout, ZoneId.of(timeZone));
    VectorBuffer buffer = new VectorBuffer();
    long offset = 0;
    for (Block block : blocks) {
      byte[] bytes = buffer.getBytes((long) block.byteCount + PackedBits.PADDING_BYTES);
      MemorySegment.copy(data, ValueLayout.JAVA_BYTE, offset, bytes, 0, block.byteCount);
      offset += block.byteCount;
      decoder.decodeBlock(buffer, block.byteCount, block.firstRow, sink);
    }
  }
}
