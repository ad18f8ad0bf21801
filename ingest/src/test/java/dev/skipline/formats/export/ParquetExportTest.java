package dev.skipline.formats.export;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.spill.SpillSpace;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Exports within small budgets, and reads the files with DuckDB. */
class ParquetExportTest {
  private static final int WIDE_COLUMN_COUNT = 1600;
  private static final int WIDE_BATCH_COUNT = 125;
  private static final int WIDE_BATCH_ROW_COUNT = 80;

  @TempDir private Path directory;
  private final MemoryBudget budget = new MemoryBudget("query", 10 << 20, null);

  @Test
  void spillsAFooterThatExceedsTheBudget() throws Exception {
    SpillSpace spillSpace = new SpillSpace(directory, 1L << 30);
    exportWideRows(spillSpace);
    assertThat(spillSpace.getWrittenBytes()).isGreaterThan(budget.getLimitBytes());
    assertThat(spillSpace.getUsedBytes()).isZero();
    assertThat(queryFile("count(*) || ' ' || sum(c0) || ' ' || max(c1599)"))
        .isEqualTo("10000 49995000 9999");
  }

  @Test
  void chargesAFooterThatCannotSpill() {
    assertOutOfMemory(() -> exportWideRows(SpillSpace.NONE));
  }

  @Test
  void releasesTheBuffersOfEachRowGroup() throws Exception {
    int columnCount = 40;
    String text = "x".repeat(10_000);
    exportBatches(
        createColumns(columnCount, DataType.TEXT),
        columnCount,
        batchIndex ->
            new Batch(
                100,
                IntStream.range(0, columnCount)
                    .mapToObj(column ->
                        buildVector(DataType.TEXT, 100, _ -> column == batchIndex ? text : null))
                    .toList()),
        SpillSpace.NONE);
    assertThat(queryFile("count(*) || ' ' || sum(length(c0)) || ' ' || count(c39)"))
        .isEqualTo("4000 1000000 100");
  }

  @Test
  void chargesLargeValues() {
    assertOutOfMemory(() -> exportValue(DataType.TEXT, "x".repeat(4 << 20)));
    assertOutOfMemory(() ->
        exportValue(
            DataType.ofArray(DataType.BIGINT), LongStream.range(0, 1 << 20).boxed().toList()));
  }

  private interface Export {
    void run() throws IOException;
  }

  private void assertOutOfMemory(Export export) {
    assertThatThrownBy(export::run)
        .isInstanceOfSatisfying(
            SqlException.class,
            failure -> assertThat(failure.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
    assertThat(budget.getReservedBytes()).isZero();
  }

  private void exportValue(DataType type, Object value) throws IOException {
    exportBatches(
        createColumns(1, type),
        1,
        _ -> new Batch(1, List.of(buildVector(type, 1, _ -> value))),
        SpillSpace.NONE);
  }

  private void exportWideRows(SpillSpace spillSpace) throws IOException {
    exportBatches(
        createColumns(WIDE_COLUMN_COUNT, DataType.BIGINT),
        WIDE_BATCH_COUNT,
        batchIndex -> {
          Vector ids =
              buildVector(
                  DataType.BIGINT,
                  WIDE_BATCH_ROW_COUNT,
                  row -> (long) batchIndex * WIDE_BATCH_ROW_COUNT + row);
          return new Batch(ids.size(), Collections.nCopies(WIDE_COLUMN_COUNT, ids));
        },
        spillSpace);
  }

  private void exportBatches(
      List<Column> columns, int batchCount, IntFunction<Batch> batches, SpillSpace spillSpace)
      throws IOException {
    Iterator<Batch> remaining = IntStream.range(0, batchCount).mapToObj(batches).iterator();
    BatchCursor rows = () -> remaining.hasNext() ? remaining.next() : null;
    byte[] buffer = new byte[10_000];
    try (ParquetExport export = new ParquetExport(columns, rows, budget, spillSpace);
        OutputStream output = Files.newOutputStream(directory.resolve("result.parquet"))) {
      for (int length = export.readBytes(buffer); length > 0; length = export.readBytes(buffer)) {
        output.write(buffer, 0, length);
      }
    }
    assertThat(budget.getReservedBytes()).isZero();
  }

  private static List<Column> createColumns(int count, DataType type) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Column(index + 1, "c" + index, type))
        .toList();
  }

  private static Vector buildVector(
      DataType type, int rowCount, IntFunction<@Nullable Object> getValue) {
    VectorBuilder builder = new VectorBuilder(type, rowCount);
    IntStream.range(0, rowCount).forEach(row -> builder.appendValue(getValue.apply(row)));
    return builder.build();
  }

  private String queryFile(String expression) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT %s FROM '%s'".formatted(expression, directory.resolve("result.parquet")))) {
      assertThat(result.next()).isTrue();
      return result.getString(1);
    }
  }
}
