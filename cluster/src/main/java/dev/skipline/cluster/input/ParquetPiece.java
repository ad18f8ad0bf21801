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

  /**
   * Returns the rows in the native {@code data}, as several sources if a row group is very large.
   */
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
      ParquetPageReader.Values values;
      try {
        List<List<ParquetPage>> chunks = new ArrayList<>();
        long firstRow = listChunks(index, chunks);
        values =
            new ParquetPageReader(piece.fields.get(index), firstRow, rowCount, buffer)
                .readValues(chunks);
      } catch (SqlException failure) {
        throw failure;
      } catch (IOException | RuntimeException failure) {
        // Damaged pages show as failed bounds checks too.
        throw InputErrors.createFileError(
            piece.fileName, "column \"" + column.name() + "\" is corrupt: " + failure.getMessage());
      }
      return convertValues(index, values, buffer);
    }

    @Override
    public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
      Integer index = fieldIndexes.get(column.id());
      if (index == null || rowCount < piece.countRows()) {
        return null;
      }
      try {
        List<List<ParquetPage>> chunks = new ArrayList<>();
        listChunks(index, chunks);
        Validity validity = new Validity(rowCount);
        ParquetPageReader.Values entries =
            new ParquetPageReader(piece.fields.get(index), 0, rowCount, buffer)
                .readCodes(chunks, validity);
        return entries == null
            ? null
            : new CodedColumn(
                validity, buffer.getCodes(rowCount), convertValues(index, entries, buffer));
      } catch (IOException | RuntimeException _) {
        // readColumn reports the error with its row, or succeeds if no row uses a bad entry.
        return null;
      }
    }

    /** Adds the field's chunks that have rows of this range; returns its first row within them. */
    private long listChunks(int fieldIndex, List<List<ParquetPage>> chunks) throws IOException {
      long groupStart = 0;
      long firstRow = start;
      for (RowGroup group : piece.rowGroups) {
        Chunk chunk = group.chunks.get(fieldIndex);
        if (groupStart + group.rowCount <= start) {
          firstRow -= group.rowCount;
        } else if (groupStart < start + rowCount) {
          chunks.add(
              ParquetPage.listPages(
                  data.asSlice(chunk.offset, chunk.length).asByteBuffer(),
                  chunk.codec,
                  group.rowCount));
        }
        groupStart += group.rowCount;
      }
      return firstRow;
    }

    private Vector convertValues(
        int fieldIndex, ParquetPageReader.Values values, VectorBuffer buffer) {
      return new ParquetConverter(
              piece, piece.fields.get(fieldIndex), piece.firstRow + start, values, buffer)
          .convertValues();
    }
  }
}
