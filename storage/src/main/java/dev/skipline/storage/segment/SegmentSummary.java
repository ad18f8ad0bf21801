package dev.skipline.storage.segment;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.synopsis.StoredRepresentations;
import dev.skipline.storage.synopsis.Synopsis;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What a part's manifest and catalog entry need to know about a finished segment.
 *
 * @param checksum CRC32C of the whole file
 * @param synopses the serialized {@link Content}
 */
public record SegmentSummary(
    long byteCount, int checksum, long rowCount, int chunkCount, byte[] synopses) {
  /** The still serialized chunk synopses of one column: {@code bytes[start..end)}. */
  public record ColumnContent(Representation representation, byte[] bytes, int start, int end) {}

  /** The row count of each chunk, and the columns by ID. */
  public record Content(int[] chunkRowCounts, Map<Integer, ColumnContent> columns) {
    /** Returns the synopsis of each chunk; a column that the segment lacks has only NULLs. */
    public List<Synopsis> readSynopses(int columnId) {
      ColumnContent column = columns.get(columnId);
      ByteCursor cursor =
          column == null ? null : new ByteCursor(column.bytes(), column.start(), column.end());
      List<Synopsis> chunks = new ArrayList<>(chunkRowCounts.length);
      for (int rowCount : chunkRowCounts) {
        chunks.add(cursor == null ? Synopsis.ofNulls(rowCount) : Synopsis.readFrom(cursor));
      }
      return chunks;
    }
  }

  /** Creates a summary from the {@code synopses} of all column chunks in column-major order. */
  public static SegmentSummary create(
      long byteCount,
      int checksum,
      List<Column> columns,
      int[] chunkRowCounts,
      List<Synopsis> synopses) {
    int chunkCount = chunkRowCounts.length;
    ByteSink sink = new ByteSink();
    long rowCount = 0;
    for (int chunkRowCount : chunkRowCounts) {
      sink.writeVarLong(chunkRowCount);
      rowCount += chunkRowCount;
    }
    ByteSink chunks = new ByteSink();
    for (int column = 0; column < columns.size(); column++) {
      chunks.truncate(0);
      synopses
          .subList(column * chunkCount, (column + 1) * chunkCount)
          .forEach(synopsis -> synopsis.writeTo(chunks));
      sink.writeVarLong(columns.get(column).id());
      StoredRepresentations.writeRepresentation(
          columns.get(column).type().getRepresentation(), sink);
      sink.writeVarLong(chunks.size());
      sink.writeBytes(chunks);
    }
    return new SegmentSummary(byteCount, checksum, rowCount, chunkCount, sink.toByteArray());
  }

  public Content readContent() {
    ByteCursor cursor = new ByteCursor(synopses, 0, synopses.length);
    int[] chunkRowCounts = new int[chunkCount];
    Arrays.setAll(chunkRowCounts, _ -> cursor.readVarInt(ColumnChunk.MAX_ROWS));
    Map<Integer, ColumnContent> columns = new HashMap<>();
    while (cursor.getRemaining() > 0) {
      int id = cursor.readVarInt();
      Representation representation = StoredRepresentations.readRepresentation(cursor);
      int length = cursor.readVarInt();
      int start = cursor.skipBytes(length);
      columns.put(id, new ColumnContent(representation, synopses, start, start + length));
    }
    return new Content(chunkRowCounts, columns);
  }
}
