package dev.skipline.benchmark.data;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The file formats in which a load can be generated. */
public enum LoadFileFormat {
  PARQUET,
  /** Has a header line; NULL is an empty field. No generated value needs quotes. */
  CSV;

  /** Writes one load to a file in {@code directory} that is named after its load ID. */
  public Path writeLoad(Dataset dataset, String table, int loadIndex, Path directory)
      throws IOException {
    Path file =
        directory.resolve(
            dataset.getLoadId(table, loadIndex) + "." + name().toLowerCase(Locale.ROOT));
    switch (this) {
      case PARQUET -> new ParquetLoadWriter().writeLoad(dataset, loadIndex, file);
      case CSV -> writeCsv(dataset, loadIndex, file);
    }
    return file;
  }

  private static void writeCsv(Dataset dataset, int loadIndex, Path file) throws IOException {
    List<Field> fields = dataset.getFields();
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write(fields.stream().map(Field::name).collect(Collectors.joining(",", "", "\n")));
      for (int blockIndex = 0; blockIndex < dataset.getBlockCount(loadIndex); blockIndex++) {
        RowBlock block = dataset.createBlock(loadIndex, blockIndex);
        long[][] columns = fields.stream().map(block::getCodes).toArray(long[][]::new);
        StringBuilder lines = new StringBuilder();
        for (int row = 0; row < block.rowCount(); row++) {
          for (int index = 0; index < columns.length; index++) {
            Object value = fields.get(index).type().decode(columns[index][row]);
            if (value instanceof LocalDateTime time) {
              DateTimeFormatter.ISO_LOCAL_DATE_TIME.formatTo(time, lines);
            } else if (value != null) {
              lines.append(value);
            }
            lines.append(index == columns.length - 1 ? '\n' : ',');
          }
        }
        writer.append(lines);
      }
    }
  }
}
