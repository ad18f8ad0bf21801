package dev.skipline.storage.segment;

import com.google.common.primitives.Ints;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.encoding.ChunkDecoder;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/**
 * A segment of an index, in a {@link ChecksummedFile} whose root is the directory. Each chunk is
 * small and keeps all its columns together, so that a key's rows cost one disk read.
 *
 * <pre>
 * signature  magic "SKCM", format version
 * chunks     the data of each column, their descriptors, offset of each descriptor and of their end
 * directory  signature, chunk count, column count, row count of each chunk, ID of each column,
 *            offset of each chunk and of their end (u32 each)
 * </pre>
 */
final class ChunkMajorSegment extends FileSegment {
  static final int MAGIC = 0x4D434B53;
  static final int FORMAT_VERSION = 1;

  private final int[] chunkOffsets;

  ChunkMajorSegment(ChecksummedFile file) {
    super(file, MAGIC, FORMAT_VERSION);
    chunkOffsets = file.readInts(getLayoutOffset(), chunkRowCounts.length + 1);
    file.setLayout(file.getRootOffset(), this::widenRead);
  }

  private void widenRead(int offset) {
    int index = Arrays.binarySearch(chunkOffsets, offset);
    int chunk = index >= 0 ? index : ~index - 1;
    if (chunk >= 0 && chunk < chunkRowCounts.length) {
      file.prefetchRanges(IntList.of(chunkOffsets[chunk], chunkOffsets[chunk + 1]), 0);
    }
  }

  @Override
  public ColumnChunk openColumn(int chunk, int columnId, DataType type) {
    int column = Ints.indexOf(columnIds, columnId);
    if (column < 0) {
      return ChunkDecoder.createNullChunk(file, chunkRowCounts[chunk], type.getRepresentation());
    }
    int offset = chunkOffsets[chunk + 1] - (columnIds.length + 1 - column) * Integer.BYTES;
    long bounds = file.getLong(offset);
    int start = (int) bounds;
    return ChunkDecoder.openChunk(
        file,
        start,
        (int) (bounds >>> Integer.SIZE) - start,
        chunkRowCounts[chunk],
        type.getRepresentation());
  }

  @Override
  public Synopses getMembershipFilter(int chunk, int columnId) {
    return Synopses.UNKNOWN;
  }

  @Override
  public void prefetchColumns(ReadPlan plan) {
    IntList bounds = new IntArrayList();
    plan.chunks().stream()
        .forEach(chunk -> bounds.addElements(bounds.size(), chunkOffsets, chunk, 2));
    file.prefetchRanges(bounds, 0);
  }
}
