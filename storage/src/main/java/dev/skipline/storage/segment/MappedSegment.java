package dev.skipline.storage.segment;

import com.google.common.primitives.Ints;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.ChunkDecoder;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * A segment in a {@link ChecksummedFile} whose root is the directory.
 *
 * <pre>
 * signature    magic "SKSG", format version
 * data         per column: its chunks, then its membership filter
 * descriptors  per chunk, per column, so that a lookup of all columns reads adjacent bytes
 * directory    signature, chunk count, column count, row count of each chunk, ID of each column,
 *              filter offset of each column or 0, offset of each descriptor and of their end (u32 each)
 * </pre>
 */
final class MappedSegment implements Segment {
  static final int MAGIC = 0x47534B53;
  static final int FORMAT_VERSION = 2;

  private final ChecksummedFile file;
  private final int[] chunkRowCounts;
  private final int[] columnIds;
  private final int filterOffsetsStart;
  private final int descriptorOffsetsStart;

  private MappedSegment(ChecksummedFile file) {
    this.file = file;
    int offset = file.getRootOffset();
    int[] header = readInts(offset, 4);
    Corruption.check(header[0] == MAGIC, "file is not a segment");
    Corruption.checkVersion("segment", header[1], FORMAT_VERSION);
    offset += header.length * Integer.BYTES;
    chunkRowCounts = readInts(offset, header[2]);
    for (int rowCount : chunkRowCounts) {
      Corruption.check(
          rowCount > 0 && rowCount <= ColumnChunk.MAX_ROWS, "chunk row count is out of range");
    }
    offset += chunkRowCounts.length * Integer.BYTES;
    columnIds = readInts(offset, header[3]);
    filterOffsetsStart = offset + columnIds.length * Integer.BYTES;
    descriptorOffsetsStart = filterOffsetsStart + columnIds.length * Integer.BYTES;
  }

  static Segment openFile(Path path) throws IOException {
    ChecksummedFile file = new ChecksummedFile(path);
    try {
      return file.readGuarded(() -> new MappedSegment(file));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public int getChunkCount() {
    return chunkRowCounts.length;
  }

  @Override
  public int getRowCount(int chunk) {
    return chunkRowCounts[chunk];
  }

  @Override
  public long getByteCount() {
    return file.getByteCount();
  }

  @Override
  public ColumnChunk openColumn(int chunk, int columnId, DataType type) {
    int rowCount = chunkRowCounts[chunk];
    int column = findColumn(columnId);
    if (column < 0) {
      return ChunkDecoder.createNullChunk(file, rowCount, type.getRepresentation());
    }
    long offsets =
        file.getLong(descriptorOffsetsStart + (chunk * columnIds.length + column) * Integer.BYTES);
    int start = (int) offsets;
    int end = (int) (offsets >>> Integer.SIZE);
    return ChunkDecoder.openChunk(file, start, end - start, rowCount, type.getRepresentation());
  }

  @Override
  public Synopses getMembershipFilter(int chunk, int columnId) {
    int column = findColumn(columnId);
    int offset = column < 0 ? 0 : file.getInt(filterOffsetsStart + column * Integer.BYTES);
    return offset == 0
        ? Synopses.UNKNOWN
        : new MembershipFilter(file, offset, chunk, chunkRowCounts[chunk]);
  }

  @Override
  public void preload() {
    var _ =
        file.readGuarded(() -> {
          file.preload();
          return this;
        });
  }

  @Override
  public <T> T readGuarded(Supplier<T> reader) {
    return file.readGuarded(reader);
  }

  @Override
  public void close() {
    file.close();
  }

  private int findColumn(int columnId) {
    // A table's column IDs are usually consecutive.
    int expected = columnIds.length == 0 ? -1 : columnId - columnIds[0];
    if (expected >= 0 && expected < columnIds.length && columnIds[expected] == columnId) {
      return expected;
    }
    return Ints.indexOf(columnIds, columnId);
  }

  private int[] readInts(int offset, int count) {
    Corruption.check(
        count >= 0 && count < file.getByteCount() / Integer.BYTES, "directory exceeds the file");
    int[] values = new int[count];
    Arrays.setAll(values, i -> file.getInt(offset + i * Integer.BYTES));
    return values;
  }
}
