package dev.skipline.formats;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.type.TypeKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive blocks of whole CSV, text or binary records.
 *
 * @param dialect null for PostgreSQL's binary format
 * @param headerNames the fields of a detected header; empty if there is none
 */
@Tag(1)
public record RecordSplit(
    InputContext input,
    @Nullable TextDialect dialect,
    FieldLayout layout,
    List<String> headerNames,
    List<Block> blocks)
    implements InputSplit {
  /** The dictionary entries that all text columns of a split may have together. */
  public static final int MAX_ENTRY_COUNT = 1 << 21;

  /** With more text columns, a split has too few rows to repay a dictionary for each. */
  private static final int MAX_DICTIONARY_COUNT = 512;

  /** The caches of a dictionary, which do not shrink with the row count. */
  private static final int BYTES_PER_DICTIONARY = 128 << 10;

  private static final int BYTES_PER_ENTRY = 32;
  private static final int TYPICAL_FIELD_BYTES = 32;

  /**
   * One block.
   *
   * @param firstRow the number in the file of its first record, counting from 1 with the header
   */
  public record Block(int byteCount, long firstRow) {}

  @Override
  public long estimateMemoryBytes(int bytesPerRow) {
    long totalBytes = blocks.stream().mapToLong(Block::byteCount).sum();
    long rowCount = blocks.getLast().firstRow() - blocks.getFirst().firstRow();
    // One column may hold all the bytes by which the fields exceed their typical size.
    long columnBytes =
        Math.max(
            totalBytes / layout.columns().size(),
            totalBytes - rowCount * layout.fieldCount() * TYPICAL_FIELD_BYTES);
    return totalBytes
        + 4 * columnBytes
        + rowCount * bytesPerRow
        + (long) countDictionaries() * BYTES_PER_DICTIONARY
        + Math.min(rowCount * countDictionaries(), MAX_ENTRY_COUNT) * BYTES_PER_ENTRY
        + 16L * blocks.getFirst().byteCount();
  }

  /**
   * Returns the number of columns that are decoded into dictionaries: all text columns, or none.
   */
  public int countDictionaries() {
    long count =
        layout.columns().stream().filter(column -> column.type().kind() == TypeKind.TEXT).count();
    return count <= MAX_DICTIONARY_COUNT ? (int) count : 0;
  }

  /** Passes the rows of {@code layout.columns()} to {@code sink}. */
  public DecodeFindings decodeBlocks(SplitBytes data, ColumnSink sink) {
    BlockDecoder decoder =
        dialect == null
            ? new BinaryBlockDecoder(input.fileName(), layout.columns())
            : new TextBlockDecoder(input, dialect, layout, headerNames);
    VectorBuffer buffer = new VectorBuffer();
    long offset = 0;
    for (Block block : blocks) {
      byte[] bytes = buffer.getBytes((long) block.byteCount + PackedBits.PADDING_BYTES);
      data.copyBytes(offset, bytes, 0, block.byteCount);
      offset += block.byteCount;
      decoder.decodeBlock(buffer, block.byteCount, block.firstRow, sink);
    }
    return decoder.getFindings();
  }
}
