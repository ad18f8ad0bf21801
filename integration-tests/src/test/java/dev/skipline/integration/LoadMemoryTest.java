package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads whose decoded size is near that of a storage node's heap. DuckDB writes the files. */
class LoadMemoryTest {
  private static final int VALUE_COUNT = 3000;
  private static final int VALUE_BYTES = 100_000;
  private static final int COLUMN_COUNT = 1600;

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.startWithSingleMember(
            3, 1, "storage:-Xmx512m", "storage:-XX:+ExitOnOutOfMemoryError");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private void loadQuery(String table, String query, String options) throws Exception {
    String file = directory.resolve("input").toString();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:")) {
      TestCluster.executeSql(
          connection, "COPY (" + query + ") TO '" + file + "' (" + options + ")");
    }
    CommandResult.runSkipline("load", "--url", cluster.getUrl(), "--table", table, file)
        .assertSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          distinct_values | 3000 | FORMAT parquet, COMPRESSION zstd, PARQUET_VERSION v2
          repeated_values | 50   | FORMAT parquet, COMPRESSION zstd, STRING_DICTIONARY_PAGE_SIZE_LIMIT 9000000
          csv_values      | 3000 | FORMAT csv, COMPRESSION zstd
          """)
  void loadsAndRewritesLargeValues(String table, int distinctCount, String options)
      throws Exception {
    cluster.executeSql("CREATE TABLE " + table + " (id int, body text)");
    loadQuery(
        table,
        "SELECT i AS id, rpad((i %% %d) || ':', %d, 'x') AS body FROM range(%d) numbers(i)"
            .formatted(distinctCount, VALUE_BYTES, VALUE_COUNT),
        options);
    // Building an index reads the stored segments as compaction does.
    cluster.executeSql("CREATE INDEX %1$s_index ON %1$s (id) INCLUDE (body)".formatted(table));
    assertThat(
            cluster.queryRows(
                "SELECT count(DISTINCT id), sum(octet_length(body)) FROM %s WHERE split_part(body, ':', 1)::int = id %% %d"
                    .formatted(table, distinctCount)))
        .containsExactly(VALUE_COUNT + "|" + (long) VALUE_COUNT * VALUE_BYTES);
    int minChunkCount = VALUE_COUNT * VALUE_BYTES / (8 << 20);
    assertThat(
            cluster.queryRows(
                "SELECT sum(chunk_count) >= %d FROM system.parts WHERE table_name = '%s'"
                    .formatted(2 * minChunkCount, table)))
        .containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "parquet"})
  void loadsWidestTable(String format) throws Exception {
    String table = "wide_" + format;
    cluster.executeSql("CREATE TABLE " + table + " (" + joinColumns(i -> "c" + i + " text") + ")");
    loadQuery(
        table,
        "SELECT "
            + joinColumns(i -> "v AS c" + i)
            + " FROM (SELECT (i % 1000)::TEXT AS v FROM range(12000) numbers(i))",
        "FORMAT " + format);
    assertThat(
            cluster.queryRows(
                "SELECT count(*), count(DISTINCT c0) FROM " + table + " WHERE c0 = c1599"))
        .containsExactly("12000|1000");
  }

  private static String joinColumns(IntFunction<String> formatColumn) {
    return IntStream.range(0, COLUMN_COUNT)
        .mapToObj(formatColumn)
        .collect(Collectors.joining(", "));
  }
}
