package dev.skipline.storage.segment;

import com.google.common.primitives.Ints;
import dev.skipline.core.type.DataType;
import dev.skipline.storage.disk.DiskPolicy;
import dev.skipline.storage.encoding.ChunkDecoder;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.synopsis.Synopses;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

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
final class MappedSegment extends FileSegment {
  static final int MAGIC = 0x47534B53;
  static final int FORMAT_VERSION = 2;

  private final int filterOffsetsStart;
  private final int descriptorOffsetsStart;
  private final int descriptorsStart;

  /** By column ID. */
  private final Map<Integer, MembershipFilter.Directory> filterDirectories =
      new ConcurrentHashMap<>();

  /** Only cold reads need these, and they take kilobytes. */
  private volatile SoftReference<List<ColumnExtents>> cachedExtents = new SoftReference<>(null);

  private MappedSegment(ChecksummedFile file) {
    super(file, MAGIC, FORMAT_VERSION);
    filterOffsetsStart = getLayoutOffset();
    descriptorOffsetsStart = filterOffsetsStart + columnIds.length * Integer.BYTES;
    descriptorsStart = file.getInt(descriptorOffsetsStart);
    file.setLayout(descriptorsStart, this::widenRead);
  }

  /** Opens a segment of either layout. */
  static Segment openFile(Path path) throws IOException {
    ChecksummedFile file = new ChecksummedFile(path);
    try {
      return file.readGuarded(() ->
          file.getInt(file.getRootOffset()) == ChunkMajorSegment.MAGIC
              ? new ChunkMajorSegment(file)
              : new MappedSegment(file));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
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
    MembershipFilter.Directory directory = filterDirectories.get(columnId);
    if (directory == null) {
      int column = findColumn(columnId);
      int offset = column < 0 ? 0 : file.getInt(filterOffsetsStart + column * Integer.BYTES);
      directory = MembershipFilter.Directory.read(file, offset, getChunkCount());
      filterDirectories.put(columnId, directory);
    }
    return directory.isEmpty()
        ? Synopses.UNKNOWN
        : new MembershipFilter(file, directory, chunk, chunkRowCounts[chunk]);
  }

  @Override
  public void prefetchColumns(ReadPlan plan) {
    prefetchColumns(findColumns(plan), plan);
  }

  /**
   * Turns a miss into reads of whole column chunks, if the thread's {@link ReadPlan} needs them.
   */
  private void widenRead(int offset) {
    if (!ReadPlan.CURRENT.isBound()) {
      return;
    }
    ReadPlan plan = ReadPlan.CURRENT.get().get();
    if (plan == null) {
      if (offset < descriptorsStart) {
        // Keys are spread evenly over a membership filter, so later probes need its other blocks.
        int start = offset & -DiskPolicy.PROBE_BYTES;
        file.prefetchRanges(IntList.of(start, start + DiskPolicy.PROBE_BYTES), 0);
      }
      return;
    }
    if (offset >= descriptorsStart) {
      prefetchDescriptors();
      return;
    }
    List<ColumnExtents> extents = getExtents();
    for (int column = 0; column < extents.size(); column++) {
      if (offset < extents.get(column).ends()[getChunkCount() - 1]) {
        if (extents.get(column).isInRange(offset, plan.chunks(), plan.getMaxChunkBytes())) {
          BitSet columns = findColumns(plan);
          columns.set(column);
          prefetchColumns(columns, plan);
        }
        return;
      }
    }
  }

  private void prefetchDescriptors() {
    int end = descriptorOffsetsStart + (getChunkCount() * columnIds.length + 1) * Integer.BYTES;
    file.prefetchRanges(IntList.of(descriptorsStart, end), 0);
  }

  private BitSet findColumns(ReadPlan plan) {
    BitSet columns = new BitSet();
    Arrays.stream(plan.columnIds()).map(this::findColumn).filter(i -> i >= 0).forEach(columns::set);
    return columns;
  }

  private void prefetchColumns(BitSet columns, ReadPlan plan) {
    List<ColumnExtents> extents = getExtents();
    IntList bounds = new IntArrayList();
    columns.stream()
        .forEach(column ->
            extents.get(column).addRanges(plan.chunks(), plan.getMaxChunkBytes(), bounds));
    file.prefetchRanges(bounds, plan.getMaxGapBytes());
  }

  /** The file records only sizes, so they are summed backward from the next known offset. */
  private List<ColumnExtents> getExtents() {
    List<ColumnExtents> extents = cachedExtents.get();
    if (extents != null) {
      return extents;
    }
    prefetchDescriptors();
    ColumnExtents[] columns = new ColumnExtents[columnIds.length];
    int position = descriptorsStart;
    for (int column = columnIds.length - 1; column >= 0; column--) {
      int filterOffset = file.getInt(filterOffsetsStart + column * Integer.BYTES);
      List<ChunkDecoder.Placement> chunks = new ArrayList<>();
      for (int chunk = 0; chunk < getChunkCount(); chunk++) {
        long offsets = getDescriptorOffsets(chunk, column);
        int length = (int) (offsets >>> Integer.SIZE) - (int) offsets;
        chunks.add(ChunkDecoder.readPlacement(file, (int) offsets, length, chunkRowCounts[chunk]));
      }
      columns[column] = ColumnExtents.create(chunks, filterOffset == 0 ? position : filterOffset);
      position = columns[column].dictionaryStarts()[0];
    }
    extents = List.of(columns);
    cachedExtents = new SoftReference<>(extents);
    return extents;
  }

  private int findColumn(int columnId) {
    // A table's column IDs are usually consecutive.
    int expected = columnIds.length == 0 ? -1 : columnId - columnIds[0];
    if (expected >= 0 && expected < columnIds.length && columnIds[expected] == columnId) {
      return expected;
    }
    return Ints.indexOf(columnIds, columnId);
  }
}
