package dev.skipline.formats;

import dev.hardwood.metadata.CompressionCodec;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive row groups of a Parquet file.
 *
 * @param firstRow the number in the file of the first row, counting from 1
 */
@Tag(2)
public record ParquetSplit(
    InputContext input, long firstRow, List<ParquetField> fields, List<RowGroup> rowGroups)
    implements InputSplit {

  /** A row group, with a chunk per field. */
  public record RowGroup(long rowCount, List<Chunk> chunks) {}

  /** The pages of one field in one row group, at {@code offset} in the split's bytes. */
  public record Chunk(long offset, int length, long uncompressedLength, CompressionCodec codec) {}

  @Override
  public long estimateMemoryBytes(int bytesPerRow) {
    // The pages, their compressed copies, and the packed column with its growth.
    long columnBytes = countLargestColumnBytes();
    return 4 * Math.max(columnBytes, ColumnLimit.computeReservedBytes(columnBytes))
        + Math.min(countRows(), RangedRows.MAX_RANGE_ROW_COUNT) * bytesPerRow;
  }

  private long countLargestColumnBytes() {
    return rowGroups.stream()
        .mapToLong(
            group -> group.chunks.stream().mapToLong(Chunk::uncompressedLength).max().orElse(0))
        .sum();
  }

  private long countRows() {
    return rowGroups.stream().mapToLong(RowGroup::rowCount).sum();
  }

  /** Returns the rows in {@code data}. */
  public RangedRows openRows(SplitBytes data, Consumer<DecodeFindings> findings) {
    Map<Integer, Integer> fieldIndexes = new HashMap<>();
    fields.forEach(field -> fieldIndexes.put(field.column().id(), fieldIndexes.size()));
    long columnBytes = countLargestColumnBytes();
    return new RangedRows() {
      @Override
      public long getRowCount() {
        return countRows();
      }

      @Override
      public ColumnSource openRange(long start, int rowCount) {
        return input.addPartitionColumns(
            new RowRange(
                ParquetSplit.this, data, fieldIndexes, findings, columnBytes, start, rowCount));
      }
    };
  }

  private record RowRange(
      ParquetSplit split,
      SplitBytes data,
      Map<Integer, Integer> fieldIndexes,
      Consumer<DecodeFindings> findings,
      long columnBytes,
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
            new ParquetPageReader(
                    split.fields.get(index), firstRow, rowCount, createLimit(), buffer)
                .readValues(chunks);
      } catch (SqlException | ColumnLimit.ExceededException failure) {
        throw failure;
      } catch (IOException | RuntimeException failure) {
        // Damaged pages show as failed bounds checks too.
        throw InputErrors.createFileError(
            split.input.fileName(),
            "column \"" + column.name() + "\" is corrupt: " + failure.getMessage());
      }
      return convertValues(index, values, buffer);
    }

    @Override
    public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
      Integer index = fieldIndexes.get(column.id());
      if (index == null
          || rowCount < split.countRows()
          || !ParquetConverter.convertsEntries(split.fields.get(index))) {
        return null;
      }
      try {
        List<List<ParquetPage>> chunks = new ArrayList<>();
        listChunks(index, chunks);
        Validity validity = new Validity(rowCount);
        ParquetPageReader.Values entries =
            new ParquetPageReader(split.fields.get(index), 0, rowCount, createLimit(), buffer)
                .readCodes(chunks, validity);
        Vector converted = entries == null ? null : convertValues(index, entries, buffer);
        return converted == null || converted.nulls() != null
            ? null
            : new CodedColumn(validity, buffer.getCodes(rowCount), converted);
      } catch (IOException | RuntimeException _) {
        // readColumn reports the error with its row, or succeeds if no row uses a bad entry.
        return null;
      }
    }

    private ColumnLimit createLimit() {
      return new ColumnLimit(columnBytes, split.countRows());
    }

    /** Adds the field's chunks that have rows of this range; returns its first row within them. */
    private long listChunks(int fieldIndex, List<List<ParquetPage>> chunks) throws IOException {
      long groupStart = 0;
      long firstRow = start;
      for (RowGroup group : split.rowGroups) {
        Chunk chunk = group.chunks.get(fieldIndex);
        if (groupStart + group.rowCount <= start) {
          firstRow -= group.rowCount;
        } else if (groupStart < start + rowCount) {
          chunks.add(ParquetPage.listPages(data, chunk, group.rowCount));
        }
        groupStart += group.rowCount;
      }
      return firstRow;
    }

    private Vector convertValues(
        int fieldIndex, ParquetPageReader.Values values, VectorBuffer buffer) {
      return new ParquetConverter(
              split.input,
              split.fields.get(fieldIndex),
              split.firstRow + start,
              values,
              buffer,
              findings)
          .convertValues();
    }
  }
}
