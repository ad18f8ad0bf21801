package dev.skipline.benchmark.micro;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.Field;
import dev.skipline.benchmark.data.ValueType;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.segment.SegmentSummary;
import dev.skipline.storage.segment.SegmentWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Rows of the first generated load sorted by one field, then by time. */
final class SampleRows {
  /** The load of 09:00, which has the mean row count. */
  static final int LOAD_INDEX = 9;

  private final Dataset dataset;
  private final int[] order;

  /** Keeps the first {@code rowCount} rows, in sort order, of the load's own hour. */
  SampleRows(Field sortKey, int columnCount, int loadRowCount, int rowCount) {
    dataset = createDataset(columnCount, loadRowCount);
    long[] keys = generateCodes(dataset, sortKey);
    long[] times = generateCodes(dataset, CallFields.START_TIME);
    int[] rows =
        IntStream.range(0, loadRowCount)
            .filter(row -> times[row] >= dataset.getStartMillis(LOAD_INDEX))
            .toArray();
    LongArrays.radixSortIndirect(rows, keys, times, 0, rows.length, false);
    order = Arrays.copyOf(rows, Math.min(rows.length, rowCount));
  }

  static Dataset createDataset(int columnCount, int loadRowCount) {
    return new Dataset(1, columnCount, loadRowCount, LocalDate.of(2026, 10, 1));
  }

  /** Returns the codes of {@code field} in arrival order. */
  static long[] generateCodes(Dataset dataset, Field field) {
    LongArrayList codes = new LongArrayList(dataset.getRowCount(LOAD_INDEX));
    for (int block = 0; block < dataset.getBlockCount(LOAD_INDEX); block++) {
      codes.addElements(codes.size(), dataset.createBlock(LOAD_INDEX, block).getCodes(field));
    }
    return codes.elements();
  }

  static Column findColumn(String name) {
    return getColumn(CallFields.ALL.stream().map(Field::name).toList().indexOf(name));
  }

  static Column getColumn(int id) {
    Field field = CallFields.ALL.get(id);
    return new Column(id, field.name(), DataType.of(TypeKind.valueOf(field.type().kind().name())));
  }

  Dataset getDataset() {
    return dataset;
  }

  int getRowCount() {
    return order.length;
  }

  /** Returns the column in chunks. Equal strings share their bytes, as they do during a load. */
  List<Vector> createChunks(Column column, int chunkRowCount) {
    ValueType type = CallFields.ALL.get(column.id()).type();
    long[] codes = generateCodes(dataset, CallFields.ALL.get(column.id()));
    List<Vector> chunks = new ArrayList<>();
    for (int from = 0; from < order.length; from += chunkRowCount) {
      VectorBuilder distinctValues = new VectorBuilder(column.type(), 0);
      Map<Long, Integer> indexesByCode = new HashMap<>();
      int[] indexes =
          Arrays.stream(order, from, Math.min(order.length, from + chunkRowCount))
              .map(row ->
                  indexesByCode.computeIfAbsent(
                      codes[row],
                      code -> {
                        distinctValues.appendValue(
                            code == ValueType.NULL ? null : toValue(type, code));
                        return distinctValues.size() - 1;
                      }))
              .toArray();
      chunks.add(distinctValues.build().selectRows(indexes, indexes.length));
    }
    return chunks;
  }

  /** Writes a segment whose column {@code i} has the chunks {@code chunksByIndex.apply(i)}. */
  static SegmentSummary writeSegment(
      Path path,
      List<Column> columns,
      IntFunction<List<Vector>> chunksByIndex,
      boolean allowsFilters)
      throws IOException {
    int[] rowCounts = chunksByIndex.apply(0).stream().mapToInt(Vector::size).toArray();
    try (SegmentWriter writer = new SegmentWriter(path, columns, rowCounts, _ -> allowsFilters)) {
      for (int column = 0; column < columns.size(); column++) {
        List<Vector> chunks = chunksByIndex.apply(column);
        for (int chunk = 0; chunk < rowCounts.length; chunk++) {
          writer.writeColumnChunk(column, chunk, chunks.get(chunk));
        }
      }
      return writer.finish();
    }
  }

  private static Object toValue(ValueType type, long code) {
    return switch (type.kind()) {
      case REAL, DOUBLE -> type.toDouble(code);
      case TEXT -> type.formatter().apply(code);
      case TIMESTAMP -> code * 1000;
      default -> code;
    };
  }
}
