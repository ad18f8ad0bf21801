package dev.skipline.storage.segment;

import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import java.util.function.Supplier;

/** What the layouts of a segment share: the file and the start of the directory. */
abstract sealed class FileSegment implements Segment permits MappedSegment, ChunkMajorSegment {
  private static final int HEADER_INTS = 4;

  final ChecksummedFile file;
  final int[] chunkRowCounts;
  final int[] columnIds;

  /** Reads the directory's signature, counts, row counts and column IDs. */
  FileSegment(ChecksummedFile file, int magic, int formatVersion) {
    this.file = file;
    int offset = file.getRootOffset();
    int[] header = file.readInts(offset, HEADER_INTS);
    Corruption.check(header[0] == magic, "file is not a segment");
    Corruption.checkVersion("segment", header[1], formatVersion);
    chunkRowCounts = file.readInts(offset + HEADER_INTS * Integer.BYTES, header[2]);
    for (int rowCount : chunkRowCounts) {
      Corruption.check(
          rowCount > 0 && rowCount <= ColumnChunk.MAX_ROWS, "chunk row count is out of range");
    }
    columnIds = file.readInts(offset + (HEADER_INTS + header[2]) * Integer.BYTES, header[3]);
  }

  /** Returns the offset in the directory that follows the column IDs. */
  final int getLayoutOffset() {
    return file.getRootOffset()
        + (HEADER_INTS + chunkRowCounts.length + columnIds.length) * Integer.BYTES;
  }

  @Override
  public final int getChunkCount() {
    return chunkRowCounts.length;
  }

  @Override
  public final int getRowCount(int chunk) {
    return chunkRowCounts[chunk];
  }

  @Override
  public final long getByteCount() {
    return file.getByteCount();
  }

  @Override
  public final <T> T readGuarded(Supplier<T> reader) {
    return file.readGuarded(reader);
  }

  @Override
  public final void close() {
    file.close();
  }
}
