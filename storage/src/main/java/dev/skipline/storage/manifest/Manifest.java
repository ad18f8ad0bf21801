package dev.skipline.storage.manifest;

import dev.skipline.core.type.Representation;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.synopsis.StoredRepresentations;
import dev.skipline.storage.synopsis.SynopsisTable;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The header of a part's manifest file, which locates one block of synopses per column. Immutable.
 *
 * <pre>
 * prefix   magic "SKMF", CRC32C of the rest of the header, format version, header length  (u32 each)
 * header   segment count, chunk count of each segment, row count of each chunk,
 *          column count, ID and block length of each column in ascending ID order     (varints)
 * blocks   representation, part table, segment table, chunk table, column ID (u32), CRC32C (u32)
 * </pre>
 */
public final class Manifest {
  /** The number of leading bytes that {@link #getHeaderLength} needs. */
  public static final int PREFIX_BYTES = 16;

  static final int MAGIC = 0x464D4B53;
  static final int FORMAT_VERSION = 1;
  static final int CHECKED_HEADER_START = 8;

  /** The heap size of a {@link ColumnSynopses} apart from its block. */
  private static final int COLUMN_OVERHEAD_BYTES = 900;

  /** The byte range of a column's synopses in the manifest file. */
  public record Block(int offset, int length) {}

  private final int[] firstChunks;
  private final char[] lastRows;
  private final int[] columnIds;
  private final int[] blockOffsets;

  private Manifest(ByteCursor header, int headerLength) {
    firstChunks = new int[header.readVarInt(headerLength) + 1];
    for (int segment = 1; segment < firstChunks.length; segment++) {
      firstChunks[segment] =
          firstChunks[segment - 1] + header.readVarInt(headerLength - firstChunks[segment - 1]);
    }
    lastRows = new char[firstChunks[firstChunks.length - 1]];
    for (int chunk = 0; chunk < lastRows.length; chunk++) {
      lastRows[chunk] = (char) (header.readVarInt(ColumnChunk.MAX_ROWS) - 1);
    }
    columnIds = new int[header.readVarInt(headerLength)];
    blockOffsets = new int[columnIds.length + 1];
    blockOffsets[0] = headerLength;
    for (int column = 0; column < columnIds.length; column++) {
      columnIds[column] = header.readVarInt();
      blockOffsets[column + 1] =
          blockOffsets[column] + header.readVarInt(Integer.MAX_VALUE - blockOffsets[column]);
    }
  }

  /** Returns the manifest file of a part that consists of {@code segments}. */
  public static byte[] build(List<SegmentSummary> segments) {
    return ManifestWriter.writeManifest(segments);
  }

  /** Returns the number of leading bytes that {@link #readHeader} needs. */
  public static int getHeaderLength(byte[] prefix) {
    ByteCursor cursor = new ByteCursor(prefix, 0, prefix.length);
    Corruption.check(cursor.readInt() == MAGIC, "file is not a manifest");
    cursor.skipBytes(2L * Integer.BYTES);
    int length = cursor.readInt();
    Corruption.check(length > PREFIX_BYTES, "manifest header length is out of range");
    return length;
  }

  /** Verifies and decodes the header at the start of {@code bytes}, which is not retained. */
  public static Manifest readHeader(byte[] bytes) {
    int length = getHeaderLength(bytes);
    Corruption.check(length <= bytes.length, "manifest header is truncated");
    ByteCursor header = new ByteCursor(bytes, Integer.BYTES, length);
    Corruption.check(
        header.readInt()
            == Corruption.computeChecksum(
                bytes, CHECKED_HEADER_START, length - CHECKED_HEADER_START),
        "manifest header checksum mismatch");
    Corruption.checkVersion("manifest", header.readInt(), FORMAT_VERSION);
    return new Manifest(header, header.readInt());
  }

  public int getSegmentCount() {
    return firstChunks.length - 1;
  }

  public int getChunkCount() {
    return lastRows.length;
  }

  /**
   * Returns the part-wide index of the first chunk of {@code segment}, which may equal the segment
   * count.
   */
  public int getFirstChunk(int segment) {
    return firstChunks[segment];
  }

  /** Returns the row count of the chunk with the part-wide index {@code chunk}. */
  public int getRowCount(int chunk) {
    return lastRows[chunk] + 1;
  }

  /** Returns the approximate heap size. */
  public int estimateBytes() {
    return 96
        + Integer.BYTES * (firstChunks.length + 2 * columnIds.length)
        + Character.BYTES * lastRows.length;
  }

  /** Returns the block of {@code columnId}, or null if the part has only NULLs in that column. */
  public @Nullable Block findBlock(int columnId) {
    int column = Arrays.binarySearch(columnIds, columnId);
    return column < 0
        ? null
        : new Block(blockOffsets[column], blockOffsets[column + 1] - blockOffsets[column]);
  }

  /** Verifies and copies the block of {@code columnId} in the whole manifest {@code file}. */
  public ColumnSynopses readColumn(int columnId, byte[] file) {
    Block block = findBlock(columnId);
    return readColumn(columnId, file, block == null ? 0 : block.offset());
  }

  /** Verifies and copies the block of {@code columnId}, which starts at {@code bytes[offset]}. */
  public ColumnSynopses readColumn(int columnId, byte[] bytes, int offset) {
    Block range = findBlock(columnId);
    if (range == null) {
      return ColumnSynopses.ALL_NULL;
    }
    int length = range.length();
    Corruption.check(
        length > Long.BYTES && length <= bytes.length - offset, "manifest block is truncated");
    byte[] block = Arrays.copyOfRange(bytes, offset, offset + length);
    ByteCursor trailer = new ByteCursor(block, length - Long.BYTES, length);
    Corruption.check(
        trailer.readInt() == columnId
            && trailer.readInt() == Corruption.computeChecksum(block, 0, length - Integer.BYTES),
        "manifest block checksum mismatch");
    ByteCursor tables = new ByteCursor(block, 0, length - Long.BYTES);
    Representation representation = StoredRepresentations.readRepresentation(tables);
    return new ColumnSynopses(
        new SynopsisTable(tables, 1, representation),
        new SynopsisTable(tables, getSegmentCount(), representation),
        new SynopsisTable(tables, getChunkCount(), representation),
        length + COLUMN_OVERHEAD_BYTES);
  }
}
