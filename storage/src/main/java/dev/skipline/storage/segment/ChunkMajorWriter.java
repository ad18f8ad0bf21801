package dev.skipline.storage.segment;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Batch;
import dev.skipline.storage.encoding.ChunkEncoder;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.ChecksummedFileWriter;
import dev.skipline.storage.synopsis.Synopsis;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes one segment file, chunk after chunk, in the layout of {@link ChunkMajorSegment}. */
public final class ChunkMajorWriter implements AutoCloseable {
  private final List<Column> columns;
  private final ChecksummedFileWriter file;
  private final ByteSink content;
  private final ChunkEncoder encoder;
  private final List<byte[]> descriptors = new ArrayList<>();
  private final IntList chunkRowCounts = new IntArrayList();
  private final IntList chunkOffsets = new IntArrayList();
  private final List<List<Synopsis>> synopsesByColumn;

  /** Creates or truncates {@code path}, for chunks of up to {@code maxRowCount} rows. */
  public ChunkMajorWriter(Path path, List<Column> columns, int maxRowCount) throws IOException {
    this.columns = List.copyOf(columns);
    synopsesByColumn =
        Stream.<List<Synopsis>>generate(ArrayList::new).limit(columns.size()).toList();
    file = new ChecksummedFileWriter(path);
    content = file.getContent();
    encoder = new ChunkEncoder(content, maxRowCount, descriptors::add);
    writeSignature();
    chunkOffsets.add(content.getPosition());
  }

  public void writeChunk(Batch rows) throws IOException {
    checkArgument(
        rows.rowCount() > 0 && rows.columns().size() == columns.size(),
        "a chunk needs rows and %s columns, but has %s and %s",
        columns.size(),
        rows.rowCount(),
        rows.columns().size());
    for (int column = 0; column < columns.size(); column++) {
      synopsesByColumn
          .get(column)
          .add(encoder.writeChunk(encoder.removeNulls(rows.getColumn(column))).synopsis());
      encoder.finishColumn();
    }
    IntList offsets = IntArrayList.of(content.getPosition());
    for (byte[] descriptor : descriptors) {
      content.writeBytes(descriptor, 0, descriptor.length);
      offsets.add(content.getPosition());
    }
    descriptors.clear();
    offsets.forEach(content::writeInt);
    chunkRowCounts.add(rows.rowCount());
    chunkOffsets.add(content.getPosition());
    file.flushIfFull();
  }

  /** Completes and closes the file, without syncing it. */
  public SegmentSummary finish() throws IOException {
    int directoryOffset = content.getPosition();
    writeSignature();
    content.writeInt(chunkRowCounts.size());
    content.writeInt(columns.size());
    chunkRowCounts.forEach(content::writeInt);
    columns.forEach(column -> content.writeInt(column.id()));
    chunkOffsets.forEach(content::writeInt);
    file.finish(directoryOffset);
    return SegmentSummary.create(
        file.getByteCount(),
        file.getChecksum(),
        columns,
        chunkRowCounts.toIntArray(),
        synopsesByColumn.stream().flatMap(List::stream).toList());
  }

  private void writeSignature() {
    content.writeInt(ChunkMajorSegment.MAGIC);
    content.writeInt(ChunkMajorSegment.FORMAT_VERSION);
  }

  /** Closes the file. The caller deletes an unfinished one. */
  @Override
  public void close() throws IOException {
    file.close();
  }
}
