package dev.skipline.benchmark.micro;

import static java.util.Objects.requireNonNull;

import dev.skipline.benchmark.data.CallFields;
import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.data.LoadFileFormat;
import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;

/**
 * Prints each generated column's size next to zstd Parquet's, its encoding, and its speeds with the
 * data in the CPU caches. Arguments: column count, rows per load.
 */
public final class EncodingStudy {
  private static final int POINT_READ_COUNT = 5000;

  private EncodingStudy() {}

  public static void main(String[] arguments) throws Exception {
    int columnCount = Integer.parseInt(arguments[0]);
    int loadRowCount = Integer.parseInt(arguments[1]);
    SampleRows rows = new SampleRows(CallFields.TOWER_ID, columnCount, loadRowCount, 1 << 19);
    Path directory = Files.createTempDirectory("skipline-study");
    long[] parquetBytes = measureParquet(rows.getDataset(), directory);
    System.out.println(
        "bits per row: Parquet, segment, filter; ns per row: encode, decode, filter; ns per point read");
    // The first pass compiles the code with the type profile of all columns.
    for (int pass = 0; pass < 2; pass++) {
      double[] totals = new double[7];
      StringBuilder table = new StringBuilder();
      for (int id = 0; id < columnCount; id++) {
        double[] figures = new double[totals.length];
        figures[0] = 8.0 * (double) parquetBytes[id] / loadRowCount;
        String encoding =
            measureColumn(rows, SampleRows.getColumn(id), directory.resolve("segment"), figures);
        table.append(formatRow(SampleRows.getColumn(id).name(), figures, encoding));
        Arrays.setAll(totals, i -> totals[i] + figures[i]);
      }
      if (pass == 1) {
        System.out.print(table + formatRow("total", totals, ""));
      }
    }
    Files.delete(directory);
  }

  /** Returns the nanoseconds of the fastest of {@code runCount} runs. */
  static double timeFastest(int runCount, Callable<?> action) throws Exception {
    long fastest = Long.MAX_VALUE;
    for (int run = 0; run < runCount; run++) {
      long start = System.nanoTime();
      requireNonNull(action.call());
      fastest = Math.min(fastest, System.nanoTime() - start);
    }
    return (double) fastest;
  }

  private static String measureColumn(SampleRows rows, Column column, Path path, double[] figures)
      throws Exception {
    List<Vector> chunks = rows.createChunks(column, ColumnChunk.MAX_ROWS);
    double rowCount = rows.getRowCount();
    // Four copies of the column spread the writer's setup as a wide table does.
    List<Column> copies =
        IntStream.range(0, 4).mapToObj(id -> new Column(id, column.name(), column.type())).toList();
    figures[3] =
        timeFastest(
                3, () -> SampleRows.writeSegment(Path.of("/dev/null"), copies, _ -> chunks, true))
            / copies.size()
            / rowCount;
    figures[1] =
        8
            * (double)
                SampleRows.writeSegment(path, List.of(column), _ -> chunks, false).byteCount()
            / rowCount;
    figures[2] =
        8
                * (double)
                    SampleRows.writeSegment(path, List.of(column), _ -> chunks, true).byteCount()
                / rowCount
            - figures[1];
    try (Segment segment = Segment.open(path)) {
      ColumnOperations operations = new ColumnOperations(segment, column);
      figures[4] = timeFastest(20, operations::decodeRows) / rowCount;
      figures[5] = timeFastest(40, operations::filterRows) / rowCount;
      figures[6] =
          timeFastest(
                  5,
                  () ->
                      LongStream.generate(operations::readRandomRow).limit(POINT_READ_COUNT).sum())
              / POINT_READ_COUNT;
      return operations.openChunk(0).toString();
    } finally {
      Files.delete(path);
    }
  }

  private static long[] measureParquet(Dataset dataset, Path directory) throws IOException {
    Path path =
        LoadFileFormat.PARQUET.writeLoad(dataset, "calls", SampleRows.LOAD_INDEX, directory);
    byte[] bytes = Files.readAllBytes(path);
    Files.delete(path);
    int footerLength =
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8);
    long[] sizes = new long[dataset.columnCount()];
    for (RowGroup group :
        Util.readFileMetaData(
                new ByteArrayInputStream(bytes, bytes.length - 8 - footerLength, footerLength))
            .getRow_groups()) {
      Arrays.setAll(
          sizes,
          id -> sizes[id] + group.getColumns().get(id).getMeta_data().getTotal_compressed_size());
    }
    return sizes;
  }

  private static String formatRow(String name, double[] figures, String encoding) {
    return "%-28s%s  %s%n"
        .formatted(
            name,
            Arrays.stream(figures)
                .mapToObj(figure -> "%9.2f".formatted(figure))
                .collect(Collectors.joining()),
            encoding);
  }
}
