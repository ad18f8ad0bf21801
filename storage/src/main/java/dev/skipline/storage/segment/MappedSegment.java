package dev.skipline.storage.segment;

import com.google.common.primitives.Ints;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.ChunkDecoder;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.synopsis.Synopses;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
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

  /** Only cold reads need these, and they take kilobytes. */
  private volatile SoftReference<int[][]> chunkOffsets = new SoftReference<>(null);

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
    long offsets = getDescriptorOffsets(chunk, column);
    int start = (int) offsets;
    int end = (int) (offsets >>> Integer.SIZE);
    return ChunkDecoder.openChunk(file, start, end - start, rowCount, type.getRepresentation());
  }

  /** Returns a descriptor's start in the low half and its end in the high half. */
  private long getDescriptorOffsets(int chunk, int column) {
    return file.getLong(
        descriptorOffsetsStart + (chunk * columnIds.length + column) * Integer.BYTES);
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
  public void prefetchColumn(int columnId, BitSet chunks) {
    int column = findColumn(columnId);
    if (column < 0) {
      return;
    }
    int[] offsets = getChunkOffsets()[column];
    for (int first = chunks.nextSetBit(0); first >= 0; ) {
      int end = chunks.nextClearBit(first);
      file.prefetchRange(offsets[first], offsets[end] - offsets[first]);
      first = chunks.nextSetBit(end);
    }
  }

  /**
   * Returns, per column, the approximate offset of each chunk's data and of their end. The file
   * records only sizes, so they are summed backward from the next known offset.
   */
  private int[][] getChunkOffsets() {
    int[][] offsets = chunkOffsets.get();
    if (offsets != null) {
      return offsets;
    }
    offsets = new int[columnIds.length][getChunkCount() + 1];
    int position = file.getInt(descriptorOffsetsStart);
    file.prefetchRange(
        position,
        descriptorOffsetsStart - position + getChunkCount() * columnIds.length * Integer.BYTES);
    for (int column = columnIds.length - 1; column >= 0; column--) {
      int filterOffset = file.getInt(filterOffsetsStart + column * Integer.BYTES);
      position = filterOffset == 0 ? position : filterOffset;
      offsets[column][getChunkCount()] = position;
      for (int chunk = getChunkCount() - 1; chunk >= 0; chunk--) {
        position -= getDataLength(chunk, column);
        offsets[column][chunk] = position;
      }
    }
    chunkOffsets = new SoftReference<>(offsets);
    return offsets;
  }

  /** A descriptor begins with the size of the chunk's data and of the rest of the descriptor. */
  private int getDataLength(int chunk, int column) {
    long offsets = getDescriptorOffsets(chunk, column);
    byte[] bytes = file.readBytes((int) offsets, (int) (offsets >>> Integer.SIZE) - (int) offsets);
    ByteCursor descriptor = new ByteCursor(bytes, 0, bytes.length);
    return descriptor.readVarInt() - descriptor.getRemaining();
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
