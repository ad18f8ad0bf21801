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
    return writeFile(new LoadFile(dataset, loadIndex, 0, 1), table, directory);
  }

  public Path resolvePath(LoadFile content, String table, Path directory) {
    return directory.resolve(content.getName(table) + "." + name().toLowerCase(Locale.ROOT));
  }

  /** Writes {@code content} to {@link #resolvePath} and returns that path. */
  public Path writeFile(LoadFile content, String table, Path directory) throws IOException {
    Path file = resolvePath(content, table, directory);
    switch (this) {
      case PARQUET ->
          new ParquetLoadWriter()
              .writeFile(content.dataset().getFields(), content.iterateBlocks(), file);
      case CSV -> writeCsv(content, file);
    }
    return file;
  }

  private static void writeCsv(LoadFile content, Path file) throws IOException {
    Dataset dataset = content.dataset();
    List<Field> fields = dataset.getFields();
    try (Writer writer = Files.newBufferedWriter(file)) {
      writer.write(fields.stream().map(Field::name).collect(Collectors.joining(",", "", "\n")));
      for (int blockIndex = 0; blockIndex < content.getBlockCount(); blockIndex++) {
        GeneratedBlock block = content.createBlock(blockIndex);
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
