package dev.skipline.benchmark.data;

import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A table whose rows are generated on demand.
 *
 * @param fields the first is the key by which an engine orders the rows
 * @param blocks generates the rows anew in each iteration
 */
public record GeneratedTable(String name, List<Field> fields, Iterable<GeneratedBlock> blocks) {
  /** Seeds the tables that do not depend on a data set of call records. */
  static final Dataset FIXED_SEED = new Dataset(1, Dataset.MIN_COLUMN_COUNT, 10, LocalDate.EPOCH);

  /** A table in which {@code key} counts up from {@code firstKey}. */
  static GeneratedTable ofConsecutiveKeys(
      String name, List<Field> fields, Dataset dataset, Field key, long firstKey, int rowCount) {
    return new GeneratedTable(
        name,
        fields,
        () ->
            IntStream.iterate(0, row -> row < rowCount, row -> row + Dataset.BLOCK_ROW_COUNT)
                .mapToObj(row ->
                    new GeneratedBlock(
                        dataset, 0, row, Math.min(Dataset.BLOCK_ROW_COUNT, rowCount - row)))
                .map(block -> block.withConsecutiveCodes(key, firstKey))
                .iterator());
  }

  public Field getSortKey() {
    return fields.getFirst();
  }

  /** Writes the rows as Parquet to a file in {@code directory}, and returns its path. */
  public Path writeFile(Path directory) throws IOException {
    Path file = directory.resolve(name + ".parquet");
    new ParquetLoadWriter().writeFile(fields, blocks.iterator(), file);
    return file;
  }
}
