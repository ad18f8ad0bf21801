package dev.skipline.cluster.write;

import dev.skipline.cluster.input.ColumnSource;
import dev.skipline.cluster.input.VectorBuffer;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows of a stored segment, optionally only those of some loads. */
final class StoredSource implements ColumnSource {
  private final Segment segment;
  private final int[][] rowsByChunk;
  private final int rowCount;

  StoredSource(Segment segment, @Nullable List<Long> loadNumbers) {
    this.segment = segment;
    Set<Long> keptLoads = loadNumbers == null ? null : Set.copyOf(loadNumbers);
    rowsByChunk = new int[segment.getChunkCount()][];
    for (int chunk = 0; chunk < rowsByChunk.length; chunk++) {
      int chunkRowCount = segment.getRowCount(chunk);
      IntStream rows = IntStream.range(0, chunkRowCount);
      if (keptLoads != null) {
        long[] loads =
            ((LongVector)
                    segment
                        .openColumn(chunk, Column.LOAD_NUMBER.id(), DataType.BIGINT)
                        .readVector(0, chunkRowCount))
                .values();
        rows = rows.filter(row -> keptLoads.contains(loads[row]));
      }
      rowsByChunk[chunk] = rows.toArray();
    }
    rowCount = Stream.of(rowsByChunk).mapToInt(rows -> rows.length).sum();
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public Vector readColumn(Column column, VectorBuffer buffer) {
    long[] words = buffer.getLongs(rowCount);
    boolean[] nulls = buffer.getNulls(rowCount);
    boolean hasNulls = false;
    int firstRow = 0;
    long textLength = 0;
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
          System.arraycopy(
              text.bytes(), 0, buffer.getBytes(textLength + length), (int) textLength, length);
          for (int row = 0; row < count; row++) {
            words[firstRow + row] =
                ((textLength + text.starts()[row]) << Integer.SIZE)
                    | (textLength + text.ends()[row]);
          }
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
