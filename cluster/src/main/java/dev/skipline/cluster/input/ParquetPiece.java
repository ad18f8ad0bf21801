package dev.skipline.cluster.input;

import dev.hardwood.metadata.CompressionCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive row groups of a Parquet file.
 *
 * @param firstRow the number in the file of the first row, counting from 1
 */
public record ParquetPiece(
    String fileName,
    String timeZone,
    long firstRow,
    List<ParquetField> fields,
    List<RowGroup> rowGroups)
    implements Piece {
  private static final int MAX_SOURCE_ROWS = 2 * TARGET_ROW_COUNT;

  /** A row group, with a chunk per field. */
  public record RowGroup(long rowCount, List<Chunk> chunks) {}

  /** The pages of one field in one row group, at {@code offset} in the piece's bytes. */
  public record Chunk(long offset, int length, long uncompressedLength, CompressionCodec codec) {}

  @Override
  public long estimateMemoryBytes(int bytesPerRow) {
    long largestField = 0;
    for (RowGroup group : rowGroups) {
      largestField += group.chunks.stream().mapToLong(Chunk::uncompressedLength).max().orElse(0);
    }
    return 4 * largestField + Math.min(countRows(), MAX_SOURCE_ROWS) * bytesPerRow;
  }

  private long countRows() {
    return rowGroups.stream().mapToLong(RowGroup::rowCount).sum();
  }

  /** Returns the rows of the piece, as several sources if a row group is very large. */
  public List<ColumnSource> openSources(MemorySegment data) {
    long rowCount = countRows();
    Map<Integer, Integer> fieldIndexes = new HashMap<>();
    fields.forEach(field -> fieldIndexes.put(field.column().id(), fieldIndexes.size()));
    List<ColumnSource> sources = new ArrayList<>();
    for (long start = 0; start < rowCount; start += MAX_SOURCE_ROWS) {
      sources.add(
          new RowRange(
              this, data, fieldIndexes, start, (int) Math.min(MAX_SOURCE_ROWS, rowCount - start)));
    }
    return sources;
  }

  private record RowRange(
      ParquetPiece piece,
      MemorySegment data,
      Map<Integer, Integer> fieldIndexes,
      long start,
      int rowCount)
      implements ColumnSource {
    @Override
    public int getRowCount() {
      return rowCount;
    }

    @Override
    public @Nullable Vector readColumn(Column column, VectorBuffer buffer) {
      Integer index = fieldIndexes.get(column.id());
      if (index == null) {
        return null;
      }
      ParquetField field = piece.fields.get(index);
      ParquetPageReader reader = new ParquetPageReader(field, start, rowCount, buffer);
      try {
        for (RowGroup group : piece.rowGroups) {
          Chunk chunk = group.chunks.get(index);
          reader.readChunk(
              data.asSlice(chunk.offset, chunk.length).asByteBuffer(), chunk.codec, group.rowCount);
        }
      } catch (SqlException failure) {
        throw failure;
      } catch (IOException | RuntimeException failure) {
        // Damaged pages show as failed bounds checks too.
        throw InputErrors.createFileError(
            piece.fileName, "column \"" + column.name() + "\" is corrupt: " + failure.getMessage());
      }
      return new ParquetConverter(piece, field, piece.firstRow + start, reader.getValues(), buffer)
          .convertValues();
    }
  }
}
