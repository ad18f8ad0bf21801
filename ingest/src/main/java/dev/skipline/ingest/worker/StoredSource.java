package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnLimit;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.RangedRows;
import dev.skipline.formats.VectorBuffer;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some rows of a stored segment. */
final class StoredSource implements ColumnSource {
  private final Segment segment;
  private final int[][] rowsByChunk;
  private final int rowCount;

  private final Supplier<ColumnLimit> limits;

  private StoredSource(
      Segment segment, int[][] rowsByChunk, int rowCount, Supplier<ColumnLimit> limits) {
    this.segment = segment;
    this.rowsByChunk = rowsByChunk;
    this.rowCount = rowCount;
    this.limits = limits;
  }

  /**
   * Returns the rows of {@code segment} that {@code rows} selects by load.
   *
   * @param time the time column, if {@code rows} also selects by time
   * @param requiredKey a column whose NULLs exclude their rows
   */
  static RangedRows openRows(
      Segment segment,
      WriteProtocol.SegmentRows rows,
      @Nullable Column time,
      @Nullable Column requiredKey) {
    int[][] rowsByChunk = selectRows(segment, rows);
    for (int chunk = 0; time != null && chunk < rowsByChunk.length; chunk++) {
      long[] times = readLongs(segment, chunk, time);
      rowsByChunk[chunk] =
          retainRows(
              rowsByChunk[chunk],
              row -> times[row] >= rows.days().minTime() && times[row] <= rows.days().maxTime());
    }
    if (requiredKey != null) {
      removeNullKeys(segment, requiredKey, rowsByChunk);
    }
    return createRows(segment, rows.file().byteCount(), rowsByChunk);
  }

  /** Keeps the first row in any case, since only a part can record that a load is covered. */
  private static void removeNullKeys(Segment segment, Column key, int[][] rowsByChunk) {
    boolean hasRow = false;
    for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
      int[] rows = rowsByChunk[chunk];
      ColumnChunk keys = segment.openColumn(chunk, key.id(), key.type());
      if (rows.length > 0 && keys.getNullCount() > 0) {
        Vector values = keys.readVector(0, segment.getRowCount(chunk));
        int keptRow = hasRow ? -1 : rows[0];
        rowsByChunk[chunk] = retainRows(rows, row -> row == keptRow || !values.isNull(row));
      }
      hasRow |= rows.length > 0;
    }
  }

  private static RangedRows createRows(Segment segment, long fileBytes, int[][] rowsByChunk) {
    long totalCount = Stream.of(rowsByChunk).mapToLong(rows -> rows.length).sum();
    return new RangedRows() {
      @Override
      public long getRowCount() {
        return totalCount;
      }

      @Override
      public ColumnSource openRange(long firstRow, int rowCount) {
        int[][] selected = new int[rowsByChunk.length][];
        long start = firstRow;
        for (int chunk = 0; chunk < selected.length; start -= rowsByChunk[chunk++].length) {
          int[] rows = rowsByChunk[chunk];
          selected[chunk] =
              Arrays.copyOfRange(
                  rows,
                  Math.clamp(start, 0, rows.length),
                  Math.clamp(start + rowCount, 0, rows.length));
        }
        return new StoredSource(
            segment, selected, rowCount, () -> new ColumnLimit(fileBytes, totalCount));
      }
    };
  }

  private static int[][] selectRows(Segment segment, WriteProtocol.SegmentRows selection) {
    List<Long> loadNumbers = selection.loadNumbers();
    LongSet keptLoads = loadNumbers == null ? null : new LongOpenHashSet(loadNumbers);
    int[][] rowsByChunk = new int[segment.getChunkCount()][];
    for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
      int rowCount = segment.getRowCount(chunk);
      if (selection.selectedRows() != null) {
        rowsByChunk[chunk] = selection.selectedRows().listRows(chunk);
      } else if (selection.deletedRows() != null) {
        rowsByChunk[chunk] = selection.deletedRows().listRemainingRows(chunk, rowCount);
      } else {
        rowsByChunk[chunk] = Vectors.createSequence(0, rowCount);
      }
      if (keptLoads != null) {
        long[] loads = readLoadNumbers(segment, chunk);
        rowsByChunk[chunk] = retainRows(rowsByChunk[chunk], row -> keptLoads.contains(loads[row]));
      }
    }
    return rowsByChunk;
  }

  /** Overwrites {@code rows}, and returns those that pass. */
  private static int[] retainRows(int[] rows, IntPredicate isRetained) {
    int count = 0;
    for (int row : rows) {
      rows[count] = row;
      count += isRetained.test(row) ? 1 : 0;
    }
    return IntArrays.trim(rows, count);
  }

  static long[] readLoadNumbers(Segment segment, int chunk) {
    return readLongs(segment, chunk, Column.LOAD_NUMBER);
  }

  static long[] readLongs(Segment segment, int chunk, Column column) {
    ColumnChunk values = segment.openColumn(chunk, column.id(), column.type());
    return ((LongVector) values.readVector(0, segment.getRowCount(chunk))).values();
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
    return column.type().getRepresentation() == Representation.TEXT
        ? StoredCodes.readCodes(segment, rowsByChunk, rowCount, column, buffer)
        : null;
  }

  @Override
  public Vector readColumn(Column column, VectorBuffer buffer) {
    long[] words = buffer.getLongs(rowCount);
    boolean[] nulls = buffer.getNulls(rowCount);
    boolean hasNulls = false;
    int firstRow = 0;
    long textLength = 0;
    ColumnLimit limit = limits.get();
    for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
      int count = rowsByChunk[chunk].length;
      if (count == 0) {
        continue;
      }
      ColumnChunk reader = segment.openColumn(chunk, column.id(), column.type());
      Vector vector =
          count == segment.getRowCount(chunk)
              ? reader.readVector(0, count)
              : reader.readVector(rowsByChunk[chunk], count);
      boolean[] chunkNulls = vector.nulls();
      if (chunkNulls != null) {
        hasNulls = true;
        System.arraycopy(chunkNulls, 0, nulls, firstRow, count);
      } else {
        Arrays.fill(nulls, firstRow, firstRow + count, false);
      }
      switch (vector) {
        case LongVector longs -> System.arraycopy(longs.values(), 0, words, firstRow, count);
        case DoubleVector doubles -> {
          for (int row = 0; row < count; row++) {
            words[firstRow + row] = Double.doubleToRawLongBits(doubles.values()[row]);
          }
        }
        case TextVector text -> {
          int length = text.bytes().length;
          limit.checkBytes(textLength + length, firstRow);
          for (int row = 0; row < count; row++) {
            words[firstRow + row] =
                ((textLength + text.starts()[row]) << Integer.SIZE)
                    | (textLength + text.ends()[row]);
          }
          limit.addValues(words, firstRow, firstRow + count);
          System.arraycopy(
              text.bytes(), 0, buffer.getBytes(textLength + length), (int) textLength, length);
          textLength += length;
        }
        case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
      }
      firstRow += count;
    }
    return buffer.convertWords(
        column.type().getRepresentation(), words, rowCount, hasNulls ? nulls : null);
  }
}
