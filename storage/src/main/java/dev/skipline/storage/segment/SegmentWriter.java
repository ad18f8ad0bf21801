package dev.skipline.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ChunkEncoder;
import dev.skipline.storage.encoding.ChunkStatistics;
import dev.skipline.storage.encoding.ChunkValues;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.ChecksummedFileWriter;
import dev.skipline.storage.synopsis.Synopsis;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Writes one segment file, column after column, in the layout of {@link MappedSegment}. */
public final class SegmentWriter implements AutoCloseable {
  private final List<Column> columns;
  private final int[] chunkRowCounts;
  private final IntPredicate allowsFilter;
  private final ChecksummedFileWriter file;
  private final ByteSink content;
  private final ChunkEncoder encoder;
  private final MembershipFilterBuilder filterBuilder = new MembershipFilterBuilder();
  private final int[] filterOffsets;

  // One element per column chunk, in column-major order.
  private final List<byte[]> descriptors = new ArrayList<>();
  private final List<Synopsis> synopses = new ArrayList<>();

  /**
   * Creates or truncates {@code path}.
   *
   * @param allowsFilter whether the column with a given ID gets a membership filter if its values
   *     look like identifiers
   */
  public SegmentWriter(
      Path path, List<Column> columns, int[] chunkRowCounts, IntPredicate allowsFilter)
      throws IOException {
    int maxRowCount = 1;
    for (int rowCount : chunkRowCounts) {
      checkArgument(
          rowCount > 0 && rowCount <= ColumnChunk.MAX_ROWS,
          "chunk row count %s is not between 1 and 65536",
          rowCount);
      maxRowCount = Math.max(maxRowCount, rowCount);
    }
    checkArgument(
        columns.stream().mapToInt(Column::id).filter(id -> id >= 0).distinct().count()
            == columns.size(),
        "column IDs must be distinct and not negative: %s",
        columns);
    this.columns = List.copyOf(columns);
    this.chunkRowCounts = chunkRowCounts.clone();
    this.allowsFilter = allowsFilter;
    filterOffsets = new int[columns.size()];
    file = new ChecksummedFileWriter(path);
    content = file.getContent();
    encoder = new ChunkEncoder(content, maxRowCount, descriptors::add);
    writeSignature();
  }

  /** Writes a whole segment with automatic membership filters. */
  public static SegmentSummary writeSegment(Path path, List<Column> columns, List<Batch> chunks)
      throws IOException {
    int[] rowCounts = chunks.stream().mapToInt(Batch::rowCount).toArray();
    try (SegmentWriter writer = new SegmentWriter(path, columns, rowCounts, _ -> true)) {
      for (int column = 0; column < columns.size(); column++) {
        for (int chunk = 0; chunk < chunks.size(); chunk++) {
          writer.writeColumnChunk(column, chunk, chunks.get(chunk).getColumn(column));
        }
      }
      return writer.finish();
    }
  }

  /**
   * Writes the next column chunk in column-major order. The caller may then reuse the vector's
   * arrays.
   */
  public void writeColumnChunk(int columnIndex, int chunkIndex, Vector values) throws IOException {
    checkChunk(columnIndex, chunkIndex, values.size(), values);
    appendChunk(columnIndex, chunkIndex, encoder.removeNulls(values));
  }

  /** Does the same for a chunk whose NULLs are already removed. */
  public void writeColumnChunk(int columnIndex, int chunkIndex, ChunkValues chunk)
      throws IOException {
    checkChunk(columnIndex, chunkIndex, chunk.rows().rowCount(), chunk.values());
    appendChunk(columnIndex, chunkIndex, chunk);
  }

  private void checkChunk(int columnIndex, int chunkIndex, int rowCount, Vector values) {
    Column column = columns.get(columnIndex);
    checkArgument(
        columnIndex * chunkRowCounts.length + chunkIndex == synopses.size(),
        "chunk %s of column %s is not next in column-major order",
        chunkIndex,
        columnIndex);
    checkArgument(
        rowCount == chunkRowCounts[chunkIndex],
        "vector has %s rows, but its chunk has %s",
        rowCount,
        chunkRowCounts[chunkIndex]);
    checkArgument(
        canStore(column.type(), values), "column %s cannot store a %s", column, values.getClass());
  }

  private void appendChunk(int columnIndex, int chunkIndex, ChunkValues chunk) throws IOException {
    Column column = columns.get(columnIndex);
    ChunkStatistics statistics = encoder.writeChunk(chunk);
    synopses.add(statistics.synopsis());
    if (MembershipFilterBuilder.supportsType(column.type()) && allowsFilter.test(column.id())) {
      filterBuilder.addChunk(statistics);
    }
    if (chunkIndex == chunkRowCounts.length - 1) {
      encoder.finishColumn();
      filterOffsets[columnIndex] = filterBuilder.finishColumn(content);
    }
    file.flushIfFull();
  }

  /** Returns the size so far. A segment of more than 2 GiB fails with PROGRAM_LIMIT_EXCEEDED. */
  public long getByteCount() {
    return file.getByteCount();
  }

  /** Completes and closes the file, without syncing it. */
  public SegmentSummary finish() throws IOException {
    int chunkCount = chunkRowCounts.length;
    checkState(
        descriptors.size() == columns.size() * chunkCount,
        "only %s of %s column chunks were written",
        descriptors.size(),
        columns.size() * chunkCount);
    ByteSink descriptorOffsets = new ByteSink();
    for (int chunk = 0; chunk < chunkCount; chunk++) {
      for (int column = 0; column < columns.size(); column++) {
        byte[] descriptor = descriptors.get(column * chunkCount + chunk);
        descriptorOffsets.writeInt(content.getPosition());
        content.writeBytes(descriptor, 0, descriptor.length);
      }
    }
    int directoryOffset = content.getPosition();
    descriptorOffsets.writeInt(directoryOffset);
    writeSignature();
    content.writeInt(chunkCount);
    content.writeInt(columns.size());
    Arrays.stream(chunkRowCounts).forEach(content::writeInt);
    columns.forEach(column -> content.writeInt(column.id()));
    Arrays.stream(filterOffsets).forEach(content::writeInt);
    content.writeBytes(descriptorOffsets);
    file.finish(directoryOffset);
    return SegmentSummary.create(
        file.getByteCount(), file.getChecksum(), columns, chunkRowCounts, synopses);
  }

  /** Closes the file. The caller deletes an unfinished one. */
  @Override
  public void close() throws IOException {
    file.close();
  }

  private void writeSignature() {
    content.writeInt(MappedSegment.MAGIC);
    content.writeInt(MappedSegment.FORMAT_VERSION);
  }

  private static boolean canStore(DataType type, Vector values) {
    return switch (type.getRepresentation()) {
      case LONG -> values instanceof LongVector;
      case DOUBLE -> values instanceof DoubleVector;
      case TEXT -> values instanceof TextVector;
      case OBJECT -> false;
    };
  }
}
