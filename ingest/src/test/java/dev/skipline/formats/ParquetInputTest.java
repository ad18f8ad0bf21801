package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.flatbuffers.FlatBufferBuilder;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DuckDB writes the files and computes the expected rows. */
class ParquetInputTest {
  private static final List<Column> COLUMNS =
      createColumns(
          DataType.BOOLEAN,
          DataType.SMALLINT,
          DataType.BIGINT,
          DataType.REAL,
          DataType.DOUBLE,
          DataType.ofDecimal(9, 2),
          DataType.ofDecimal(18, 3),
          DataType.TEXT,
          DataType.ofVarchar(40),
          DataType.DATE,
          DataType.TIMESTAMP,
          DataType.TIMESTAMP,
          DataType.BIGINT,
          DataType.TEXT,
          DataType.INTEGER);
  private static final String ROWS =
      """
      SELECT CASE WHEN i % 7 > 0 THEN i % 3 = 0 END AS a, (i % 500 - 250)::SMALLINT AS "B",
        CASE WHEN hash(i) % 10 = 0 THEN (hash(i) // 2)::BIGINT * (1 - i % 2 * 2) END AS c,
        (i % 90 + 0.5)::REAL AS d, (i + 0.25)::DOUBLE AS e, (i / 100 - 50)::DECIMAL(9, 2) AS f,
        (i * 1001 / 1000 - 9)::DECIMAL(30, 3) AS g, ['', 'é', NULL, 'dropped'][1 + i % 4] AS h,
        CASE WHEN i % 5000 < 4000 THEN left(md5(i::TEXT), i % 33) END AS i, DATE '1960-01-01' + i::INTEGER AS j,
        (TIMESTAMP '1969-12-31' + to_seconds(i * 7))::TIMESTAMP_MS AS k,
        (TIMESTAMP '2027-01-01' + to_microseconds(i * 1001))::TIMESTAMP_NS AS l,
        (4294967295 - i)::UINTEGER AS m, md5(i::TEXT)::UUID AS n, NULL::INTEGER AS o
      FROM range(ROW_COUNT) numbers(i)
      """;

  @TempDir Path directory;

  private byte[] writeParquet(String query, String options) throws Exception {
    Path file = directory.resolve("input.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (" + query + ") TO '" + file + "' (FORMAT parquet, " + options + ")");
    }
    return Files.readAllBytes(file);
  }

  private static List<String> queryRows(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT concat_ws('|', *COLUMNS(*)) FROM (SELECT coalesce(COLUMNS(*)::TEXT, 'null') FROM ("
                    + query
                    + "))")) {
      while (result.next()) {
        rows.add(result.getString(1).replace("true", "t").replace("false", "f"));
      }
    }
    return rows;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COMPRESSION uncompressed",
        "COMPRESSION snappy, ROW_GROUP_SIZE 4096",
        "COMPRESSION gzip, PARQUET_VERSION v2",
        "COMPRESSION brotli",
        "COMPRESSION zstd, PARQUET_VERSION v2, DICTIONARY_SIZE_LIMIT 1",
        "COMPRESSION lz4_raw, DICTIONARY_SIZE_LIMIT 100000"
      })
  void decodesEveryTypeCodecAndEncoding(String options) throws Exception {
    String query = ROWS.replace("ROW_COUNT", "20001");
    assertThat(decodeRows(writeParquet(query, options), COLUMNS, "format=parquet"))
        .isEqualTo(queryRows(query));
  }

  @Test
  void decodesVeryLargeRowGroupInRanges() throws Exception {
    String query = "SELECT nullif(i % 1001, 7) AS a FROM range(1200000) numbers(i)";
    assertThat(
            decodeRows(
                writeParquet(query, "ROW_GROUP_SIZE 2000000"),
                createColumns(DataType.INTEGER),
                "format=parquet"))
        .isEqualTo(queryRows(query));
  }

  @Test
  void convertsBetweenTypes() throws Exception {
    byte[] file =
        writeParquet(
            "SELECT 7 AS a, 7 AS b, '2027-01-08' AS c, 1.255 AS d, 3::DOUBLE AS e, TIMESTAMP '2026-07-01 13:00' AS f",
            "COMPRESSION zstd");
    List<Column> columns =
        createColumns(
            DataType.ofDecimal(5, 2),
            DataType.TEXT,
            DataType.DATE,
            DataType.ofDecimal(5, 2),
            DataType.INTEGER,
            DataType.TIMESTAMPTZ,
            DataType.TEXT);
    assertThat(decodeRows(file, columns, "format=parquet", "timezone=Europe/Dublin"))
        .containsExactly("7.00|7|2027-01-08|1.26|3|2026-07-01 12:00:00+00|null");
  }

  /**
   * The output is padded either way; {@link InputFixture#readBothForms} checks the stored values.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void storesCharValuesWithoutPadding(int rowCount) throws Exception {
    byte[] file =
        writeParquet("SELECT 'ab  ' AS a FROM range(" + rowCount + ")", "COMPRESSION snappy");
    assertThat(decodeRows(file, createColumns(DataType.ofChar(4)), "format=parquet"))
        .map(String::stripTrailing)
        .hasSize(rowCount)
        .containsOnly("ab");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '01/02/2026'                   | DATE      | date_order=dmy      | 2026-02-01
          '20260301100000'               | TIMESTAMP | date_order=auto     | 2026-03-01 10:00:00
          '2026-03-01T10:00:00+02:00'    | TIMESTAMP | date_order=auto     | 2026-03-01 08:00:00
          '1.234'                        | DOUBLE    | decimal_separator=, | 1234
          1.234::DECIMAL(9, 3)           | DOUBLE    | decimal_separator=, | 1.234
          ' '                            | BIGINT    | date_order=auto     | null
          'NA'                           | TEXT      | null=NA             | null
          1772359200000                  | TIMESTAMP | epoch_unit=ms       | 2026-03-01 10:00:00
          19.99::FLOAT                   | DOUBLE    | date_order=auto     | 19.99
          3500000100000101::DOUBLE       | TEXT      | date_order=auto     | 3500000100000101
          TIME '12:34:56.789'            | TEXT      | date_order=auto     | 12:34:56.789
          """)
  void convertsValueAsItsText(String value, String type, String option, String expected)
      throws Exception {
    assertThat(decodeRepeatedValue(value, type, option)).hasSize(100).containsOnly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          '01/02/2026'                        | DATE      | --date-order
          if(i = 0, '1.234', '0,5')           | DOUBLE    | --decimal-separator
          1772359200                          | TIMESTAMP | --epoch-unit
          89490200001234567890::DOUBLE        | TEXT      | lost its last digits
          35000001::FLOAT                     | BIGINT    | lost its last digits
          35000001::FLOAT                     | NUMERIC   | lost its last digits
          90071992547409930::DOUBLE           | NUMERIC   | lost its last digits
          TIMESTAMP '-290000-01-01'           | TIMESTAMP | out of range
          """)
  void refusesValueWithUncertainMeaning(String value, String type, String expectedMessage) {
    assertThatThrownBy(() -> decodeRepeatedValue(value, type, "date_order=auto"))
        .hasMessageContainingAll("row 1", expectedMessage);
  }

  private List<String> decodeRepeatedValue(String value, String type, String option)
      throws Exception {
    Map<String, DataType> types =
        Map.of(
            "DATE",
            DataType.DATE,
            "TIMESTAMP",
            DataType.TIMESTAMP,
            "DOUBLE",
            DataType.DOUBLE,
            "BIGINT",
            DataType.BIGINT,
            "NUMERIC",
            DataType.ofDecimal(18, 0),
            "TEXT",
            DataType.TEXT);
    return decodeRows(
        writeParquet("SELECT " + value + " AS a FROM range(100) numbers(i)", "COMPRESSION zstd"),
        createColumns(types.get(type)),
        "format=parquet",
        option);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMP '2026-10-25 01:30'", "'2026-10-25 01:30'"})
  void refusesARepeatedLocalTimeOnlyInANamedFile(String value) throws Exception {
    byte[] file = writeParquet("SELECT " + value + " AS a", "COMPRESSION zstd");
    List<Column> columns = createColumns(DataType.TIMESTAMPTZ);
    String zone = "timezone=Europe/Dublin";
    assertThatThrownBy(() -> decodeRows(file, columns, "format=parquet", zone))
        .hasMessageContaining("occurs twice");
    assertThat(decodeRows(file, columns, "format=parquet", zone, "file_name=COPY input"))
        .containsExactly("2026-10-25 01:30:00+00");
  }

  @Test
  void storesArrowDurationsInTheGivenUnit() throws Exception {
    FlatBufferBuilder builder = new FlatBufferBuilder();
    int duration = Duration.createDuration(builder, TimeUnit.MICROSECOND);
    String schema = ParquetAnnotationTest.encodeArrowSchema(builder, Type.Duration, duration, 0);
    byte[] file =
        writeParquet(
            "SELECT 95000000::BIGINT AS a", "KV_METADATA {'ARROW:schema': '" + schema + "'}");
    List<Column> columns = createColumns(DataType.BIGINT);
    assertThatThrownBy(() -> decodeRows(file, columns, "format=parquet"))
        .hasMessageContainingAll("a duration in us", "--duration-unit");
    assertThat(decodeRows(file, columns, "format=parquet", "duration_unit=s"))
        .containsExactly("95");
    assertThat(decodeRows(file, columns, "format=parquet", "duration_unit=ns"))
        .containsExactly("95000000000");
  }

  @Test
  void namesBadValuesAndNestedColumns() throws Exception {
    List<Column> columns = createColumns(DataType.SMALLINT);
    byte[] overflow =
        writeParquet("SELECT i AS a FROM range(40000) numbers(i)", "ROW_GROUP_SIZE 4096");
    assertThatThrownBy(() -> decodeRows(overflow, columns, "format=parquet"))
        .hasMessageStartingWith("input, row 32769, column \"a\", value \"32768\": ");
    byte[] nested = writeParquet("SELECT 1 AS a, [1, 2] AS cells", "COMPRESSION zstd");
    assertThatThrownBy(() -> decodeRows(nested, columns, "format=parquet"))
        .hasMessageContaining("column \"cells\" is nested");
    assertThat(decodeRows(nested, columns, "format=parquet", "ignore_extra_columns=true"))
        .containsExactly("1");
  }

  @Test
  void verifiesTheChecksumOfAGzipPage() throws Exception {
    byte[] file =
        writeParquet("SELECT hash(i) AS a FROM range(1000) numbers(i)", "COMPRESSION gzip");
    file[file.length / 2] ^= 1;
    assertThatThrownBy(() -> decodeRows(file, createColumns(DataType.TEXT), "format=parquet"))
        .hasMessageContaining("column \"a\" is corrupt");
  }

  @Test
  void refusesARowGroupWhoseChunksHaveMoreValues() throws Exception {
    byte[] file = writeParquet("SELECT 1 AS a FROM range(61)", "COMPRESSION uncompressed");
    // The last Thrift i64 field with the value 61 is the row group's num_rows.
    file[new String(file, ISO_8859_1).lastIndexOf("\u0016z") + 1] = 0;
    assertThatThrownBy(() -> decodeRows(file, createColumns(DataType.INTEGER), "format=parquet"))
        .hasMessageContaining("61 values in a row group of 0 rows");
  }

  @ParameterizedTest
  @ValueSource(strings = {"uncompressed", "snappy", "gzip", "zstd", "lz4_raw"})
  void reportsDamagedFilesAsInputErrors(String codec) throws Exception {
    byte[] file =
        writeParquet(ROWS.replace("ROW_COUNT", "60"), "PARQUET_VERSION v2, COMPRESSION " + codec);
    SplittableRandom random = new SplittableRandom(2);
    int errorCount = 0;
    for (int trial = 0; trial < 1500; trial++) {
      byte[] damaged = file.clone();
      random.ints(3, 0, file.length).forEach(offset -> damaged[offset] = (byte) random.nextInt());
      try {
        decodeRows(damaged, COLUMNS, "format=parquet");
      } catch (SqlException error) {
        assertThat(error).hasMessageStartingWith("input");
        errorCount++;
      }
    }
    assertThat(errorCount).isGreaterThan(500);
  }
}
