package dev.skipline.integration.client;

import static dev.skipline.integration.ParquetFiles.exportQuery;
import static dev.skipline.integration.ParquetFiles.queryFile;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParquetCopyTest {
  /** Expressions of the bigint {@code n} that DuckDB evaluates as Skipline does. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "n % 3 = 0",
          "(n % 30000)::int2",
          "n::int4",
          "n * 9000000000000",
          "n::real",
          "n::float8 / 4",
          "CASE n % 5 WHEN 0 THEN 'NaN'::float8 ELSE n::float8 END",
          "n::numeric(9, 2)",
          "n::numeric(18, 4)",
          "(n::text || '00000000000000.125')::numeric(30, 3)",
          "DATE '1970-01-01' + n::int4",
          "TIMESTAMP '1970-01-01' + n * INTERVAL '1 second'",
          "md5(n::text)::uuid",
          "'é' || n::text",
          "repeat('ab', (abs(n) % 90)::int4)",
          "ARRAY[n, NULL, -n]",
          "CASE n % 2 WHEN 0 THEN ARRAY[n::text, NULL] WHEN 1 THEN ARRAY[]::text[] END");

  private TestCluster cluster;
  private Path file;

  @BeforeEach
  void findCluster(@TempDir Path directory) throws Exception {
    cluster = SharedCluster.getCluster();
    file = directory.resolve("result.parquet");
  }

  /** Few distinct values give dictionary pages, and many give plain pages. */
  @ParameterizedTest
  @CsvSource({"1, 2", "9, 1000", "100000, 100", "100000, 400009"})
  void keepsValuesAndWritesValidBounds(int rowCount, int modulus) throws Exception {
    String columns =
        IntStream.range(0, EXPRESSIONS.size())
            .mapToObj(index -> EXPRESSIONS.get(index) + " AS c" + index)
            .collect(joining(", "));
    String query =
        "SELECT id, %s FROM (SELECT id, CASE WHEN id %% 7 <> 6 THEN id * 7919 %% %d - %d END AS n FROM generate_series(1::bigint, %d) s(id)) t"
            .formatted(columns, modulus, modulus / 2, rowCount);
    assertThat(exportQuery(cluster, query, file)).isEqualTo(rowCount);
    assertThat(queryFile(file, "SELECT count(*) FROM (FROM exported INTERSECT ALL " + query + ")"))
        .containsExactly(Integer.toString(rowCount));

    // DuckDB skips the row groups whose statistics exclude a filter's value.
    String filters =
        IntStream.range(0, EXPRESSIONS.size())
            .mapToObj(index -> "c" + index)
            .flatMap(name ->
                List.of("min(" + name + ")", "max(" + name + ")").stream()
                    .map(bound ->
                        "SELECT count(*) > 0 FROM exported WHERE %s = (SELECT %s FROM expected)"
                            .formatted(name, bound)))
            .collect(joining(" UNION "));
    assertThat(queryFile(file, "WITH expected AS MATERIALIZED (" + query + ") " + filters))
        .containsExactly("true");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT sum(id)::numeric(38, 2) AS v FROM numbers; DECIMAL(38,2)|19999900000.00",
        "SELECT (sum(id) * 1e15)::numeric(30, 2) AS v FROM numbers; DECIMAL(30,2)|19999900000000000000000000.00",
        "SELECT (id * 1e-24)::numeric(38, 24) AS v FROM numbers WHERE id = 3; DECIMAL(38,24)|0.000000000000000000000003",
        "WITH t AS (SELECT id::numeric(20, 1) AS v FROM numbers) SELECT * FROM t ORDER BY v LIMIT 1; DECIMAL(20,1)|0.0",
        "SELECT bucket::numeric(19, 0) AS v FROM numbers WHERE bucket = 4 GROUP BY 1; DECIMAL(19,0)|4",
        "SELECT id::numeric(22, 3) AS v FROM numbers WHERE id = 1 UNION SELECT bucket::numeric(22, 3) FROM numbers WHERE id = 1; DECIMAL(22,3)|1.000",
        "SELECT id::numeric(22, 3) AS v FROM numbers WHERE id = 1 UNION SELECT bucket::numeric(22, 1) FROM numbers WHERE id = 1; DECIMAL(38,20)|1.00000000000000000000",
        "SELECT ARRAY[id]::numeric(25, 2)[] AS v FROM numbers WHERE id = 1; DECIMAL(25,2)[]|[1.00]",
        "SELECT id::numeric(20, 1) / 4 AS v FROM numbers WHERE id = 1; DECIMAL(38,20)|0.25000000000000000000",
        "SELECT 1.5::numeric(20, 2) AS v; DECIMAL(20,2)|1.50",
        "SELECT * FROM (VALUES (NULL::numeric(30, 25))) t(v); DECIMAL(30,25)|null",
        "SELECT (SELECT max(id) FROM numbers)::numeric(21, 1) AS v; DECIMAL(21,1)|199999.0",
        "SELECT (id * 1e19)::numeric(38, 2) AS v FROM numbers WHERE id = 1 GROUP BY ROLLUP (1) ORDER BY 1 LIMIT 1; DECIMAL(38,2)|10000000000000000000.00",
        "SELECT NULL AS v UNION ALL SELECT id::numeric(20, 1) FROM numbers WHERE id = 1 ORDER BY 1 LIMIT 1; DECIMAL(20,1)|1.0",
        "SELECT CASE WHEN bucket > 0 THEN id::numeric(30, 25) END AS v FROM numbers WHERE id = 1; DECIMAL(30,25)|1.0000000000000000000000000",
        "SELECT CASE WHEN bucket = 0 THEN id::numeric(20, 1) ELSE 0.25 END AS v FROM numbers WHERE id = 1; DECIMAL(38,20)|0.25000000000000000000",
        "SELECT id::numeric(39, 30) AS v FROM numbers WHERE id = 1; DECIMAL(38,20)|1.00000000000000000000",
        "SELECT id::numeric(100, 0) AS v FROM numbers WHERE id = 1; DECIMAL(38,0)|1",
        "SELECT ARRAY[id]::numeric(60, 2)[] AS v FROM numbers WHERE id = 1; DECIMAL(38,20)[]|[1.00000000000000000000]"
      })
  void followsACastToAWideNumeric(String query, String expected) throws Exception {
    exportQuery(cluster, query, file);
    assertThat(queryFile(file, "SELECT typeof(v), coalesce(v::text, 'null') FROM exported"))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "SELECT (id * 1e-25)::numeric(39, 30) FROM numbers WHERE id = 1; 22003",
        "SELECT (SELECT (max(id) * 1e-25)::numeric(38, 30) FROM numbers); 22003",
        "SELECT FROM numbers; 0A000"
      })
  void refusesAResultThatTheFileCannotHold(String query, String expectedState) {
    assertThatThrownBy(() -> exportQuery(cluster, query, file))
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).isEqualTo(expectedState));
  }

  @Test
  void recordsItsRowCountInTheHistory() throws Exception {
    exportQuery(cluster, "SELECT id AS exported_id FROM numbers", file);
    cluster.waitUntilResult(
        "SELECT row_count FROM system.queries WHERE state = 'finished' AND query LIKE 'COPY%exported_id%'",
        Integer.toString(SharedCluster.ROW_COUNT));
  }
}
