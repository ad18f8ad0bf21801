package dev.skipline.formats;

import static dev.skipline.formats.InputFixture.createColumns;
import static dev.skipline.formats.InputFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tukaani.xz.LZMA2Options;
import org.tukaani.xz.XZOutputStream;

class TextInputTest {
  private static final List<Column> COLUMNS = createColumns(DataType.INTEGER, DataType.TEXT);
  private static final String[] DETECT = {"format=csv", "detect=true"};
  private static final Map<String, DataType> TYPES =
      Map.of(
          "date",
          DataType.DATE,
          "timestamp",
          DataType.TIMESTAMPTZ,
          "local",
          DataType.TIMESTAMP,
          "integer",
          DataType.BIGINT,
          "decimal",
          DataType.ofDecimal(12, 3));

  @Test
  void followsPostgresCsvRules() throws IOException {
    assertThat(
            decodeRows("1,\n2,\"\"\n3,\"a,\"\"b\"\"\nc\"\n,x\"y,\"z\n\\.\n", COLUMNS, "format=csv"))
        .containsExactly("1|null", "2|", "3|a,\"b\"\nc", "null|xy,z");
    assertThat(
            decodeRows(
                "x;y\r\n1;'a\\'b'\r\nNA;'NA'",
                COLUMNS,
                "format=csv",
                "header=true",
                "delimiter=;",
                "quote='",
                "escape=\\",
                "null=NA"))
        .containsExactly("1|a'b", "null|NA");
    assertThat(decodeRows("\"\",\n", COLUMNS, "format=csv", "force_null=a", "force_not_null=b"))
        .containsExactly("null|");
  }

  @Test
  void followsPostgresTextRules() throws IOException {
    assertThat(
            decodeRows(
                "1\t\\N\n2\t\\\\N\n\\N\ta\\tb\\nc\\\nd\n4\t\\101\\x42\\q\"\n5\t\n\\.\n", COLUMNS))
        .containsExactly("1|null", "2|\\N", "null|a\tb\nc\nd", "4|ABq\"", "5|");
  }

  @Test
  void reportsMalformedRows() {
    assertThatThrownBy(() -> decodeRows("1,a\n\n2,b\n", COLUMNS, "format=csv"))
        .hasMessage("input, row 2: the row has 1 fields, expected 2");
    assertThatThrownBy(() -> decodeRows("1,a\n2,\"b\n", COLUMNS, "format=csv"))
        .hasMessage("input, row 2: unterminated CSV quoted field");
    assertThatThrownBy(() -> decodeRows("a,c\n", COLUMNS, "format=csv", "header=match"))
        .hasMessageContaining("header does not match");
    assertThatThrownBy(() -> decodeRows("", COLUMNS, "on_error=ignore"))
        .hasMessageContaining("\"on_error\" is not supported");
    assertThatThrownBy(() -> decodeRows("1,\"" + "x\n".repeat(9 << 20), COLUMNS, "format=csv"))
        .hasMessageContaining("row 1: the row exceeds 16 MiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "escaped csv", "text"})
  void splitsAtRecordBoundariesAndNumbersRowsAcrossBlocks(String syntax) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String alphabet = "abc \"\\\n\r\t,é";
    StringBuilder input = new StringBuilder();
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 40_000; row++) {
      String value =
          random
              .ints(
                  row == 9_000 ? 1_500_000 : random.nextInt(120),
                  0,
                  row % 3 == 0 ? alphabet.length() : 4)
              .mapToObj(index -> alphabet.substring(index, index + 1))
              .collect(Collectors.joining());
      expected.add(row + "|" + value);
      input
          .append(row)
          .append(
              switch (syntax) {
                case "csv" -> ",\"" + value.replace("\"", "\"\"") + "\"\n";
                case "escaped csv" -> ",\"" + value.replaceAll("[\"\\\\]", "\\\\$0") + "\"\r\n";
                default ->
                    "\t" + value.replaceAll("[\t\n\\\\]", "\\\\$0").replace("\r", "\\r") + "\n";
              });
    }
    String[] options =
        syntax.equals("text")
            ? new String[0]
            : new String[] {"format=csv", syntax.equals("csv") ? "escape=\"" : "escape=\\"};
    assertThat(decodeRows(input.toString(), COLUMNS, options)).isEqualTo(expected);
    assertThatThrownBy(
            () -> decodeRows(input + (syntax.equals("text") ? "1x\ta" : "1x,a"), COLUMNS, options))
        .hasMessageStartingWith("input, row 40001, column \"a\", value \"1x\": ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a,b\n1,x\n2,é\n",
        "a, b\n1, x\n2, é\n",
        "1,x\n2,é",
        "\ufeffA;B\r\n1;x\r\n2;é\r\n",
        "b\ta\rx\t1\ré\t2\r",
        "sep=|\na|b\n1|x\n2|é\n",
        "Call report,\n,\n\"a\", \"b\"\n1,x\n\n,\n 2 ,\"é\"\n\n",
        ",a,b,\n,1,x,\n,2,é,\n"
      })
  void detectsDialectAndHeader(String input) throws IOException {
    assertThat(decodeRows(input, COLUMNS, DETECT)).containsExactly("1|x", "2|é");
  }

  @Test
  void decodesCompressedAndEncodedText() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    for (String member : List.of("\ufeffa,b\n", "1,é\n")) {
      try (OutputStream gzip = new GZIPOutputStream(compressed)) {
        gzip.write(member.getBytes(StandardCharsets.UTF_16LE));
      }
    }
    assertThat(decodeRows(compressed.toByteArray(), COLUMNS, DETECT)).containsExactly("1|é");
    assertThatThrownBy(() ->
            decodeRows(
                Arrays.copyOf(compressed.toByteArray(), compressed.size() - 9), COLUMNS, DETECT))
        .hasMessage("input: the file is truncated");
    compressed.write(0x1f);
    assertThatThrownBy(() -> decodeRows(compressed.toByteArray(), COLUMNS, DETECT))
        .hasMessageStartingWith("input: ");
    byte[] latin1 = "a,b\n1,é\n".getBytes(StandardCharsets.ISO_8859_1);
    assertThat(decodeRows(latin1, COLUMNS, "format=csv", "header=true", "encoding=WIN1252"))
        .containsExactly("1|é");
    assertThatThrownBy(() -> decodeRows(latin1, COLUMNS, DETECT))
        .hasMessageContainingAll("row 2, column \"b\"", "--encoding");
  }

  @ParameterizedTest
  @ValueSource(strings = {"zstd", "xz", "bzip2"})
  void decodesConcatenatedCompressedStreams(String codec) throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    for (String member : List.of("a,b\n1,x\n", "2,y\n")) {
      try (OutputStream output =
          new CompressorStreamFactory().createCompressorOutputStream(codec, compressed)) {
        output.write(member.getBytes(StandardCharsets.UTF_8));
      }
    }
    assertThat(decodeRows(compressed.toByteArray(), COLUMNS, DETECT)).containsExactly("1|x", "2|y");
    byte[] truncated = Arrays.copyOf(compressed.toByteArray(), compressed.size() - 3);
    assertThatThrownBy(() -> decodeRows(truncated, COLUMNS, DETECT))
        .hasMessageStartingWith("input: ");
  }

  @Test
  void chargesTheDictionaryOfXz() throws IOException {
    ByteArrayOutputStream compressed = new ByteArrayOutputStream();
    LZMA2Options options = new LZMA2Options(0);
    options.setDictSize(16 << 20);
    try (OutputStream output = new XZOutputStream(compressed, options)) {
      output.write("a,b\n1,x\n".getBytes(StandardCharsets.UTF_8));
    }
    assertThatThrownBy(() -> decodeRows(compressed.toByteArray(), COLUMNS, DETECT))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getState()).isEqualTo(SqlState.OUT_OF_MEMORY));
  }

  @Test
  void dropsOffsetForTimestampOnlyUnderPostgresRules() throws IOException {
    assertThat(
            decodeRows(
                "2026-10-25T02:30:00+02:00\n", createColumns(DataType.TIMESTAMP), "format=csv"))
        .containsExactly("2026-10-25 02:30:00");
  }

  @Test
  void decidesDecimalSeparatorForWholeFile() throws IOException {
    List<Column> columns = createColumns(DataType.INTEGER, DataType.ofDecimal(12, 3));
    // The first and the last row are in different splits.
    String start = "a|b\n1| 1.234 \n" + "2|5\n".repeat(600_000);
    assertThatThrownBy(() -> decodeRows(start + "3|2.345,5\n", columns, DETECT))
        .hasMessageContainingAll("row 2", "--decimal-separator");
    String semicolons = start.replace('|', ';');
    assertThatThrownBy(() -> decodeRows(semicolons, columns, DETECT))
        .hasMessageContainingAll("row 2", "--decimal-separator");
    assertThat(decodeRows(semicolons + "3;0.5\n", columns, DETECT).getFirst()).isEqualTo("1|1.234");
    assertThat(
            decodeRows(
                    semicolons + "3;2.345,5\n",
                    columns,
                    "format=csv",
                    "detect=true",
                    "decimal_separator=,")
                .getFirst())
        .isEqualTo("1|1234.000");
  }

  @Test
  void refusesToDropOrJoinDataSilently() throws IOException {
    assertThatThrownBy(() -> decodeRows("", COLUMNS, DETECT))
        .hasMessageContaining("the file is empty");
    assertThatThrownBy(() ->
            decodeRows("a;b\n1.234;0,5\n", createColumns(DataType.DOUBLE, DataType.DOUBLE), DETECT))
        .hasMessageContainingAll("\"1.234\"", "--decimal-separator");
    assertThatThrownBy(() -> decodeRows("a,b,z\n1,x,2\n", COLUMNS, DETECT))
        .hasMessageContaining("no column \"z\"");
    assertThat(
            decodeRows(
                "a,z\n1,2\n", COLUMNS, "format=csv", "detect=true", "ignore_extra_columns=true"))
        .containsExactly("1|null");
    assertThatThrownBy(() -> decodeRows("a,b\n1,5\" disk\n2,3\" disk\n", COLUMNS, DETECT))
        .hasMessageContaining("row 2: a value that contains a quote");
    assertThat(decodeRows("1,x\n2,b\n", COLUMNS, DETECT)).containsExactly("1|x", "2|b");
    assertThatThrownBy(
            () -> decodeRows("x,y\n", createColumns(DataType.TEXT, DataType.TEXT), DETECT))
        .hasMessageContaining("--header=false");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
              date      | 25/12/2026                | date_order=auto     | 2026-12-25
              date      | 12/25/2026                | date_order=auto     | 2026-12-25
              date      | 1.2.2026                  | date_order=auto     | 2026-02-01
              date      | 01/02/26                  | date_order=dmy      | 2026-02-01
              date      | 2026/2/1                  | date_order=auto     | 2026-02-01
              date      | 1-Feb-2026                | date_order=auto     | 2026-02-01
              date      | February 1, 2026          | date_order=auto     | 2026-02-01
              timestamp | 20260201130405            | date_order=auto     | 2026-02-01 13:04:05+00
              timestamp | 2/1/2026 1:04 PM          | date_order=mdy      | 2026-02-01 13:04:00+00
              timestamp | 2/1/2026 12:04:05 AM      | date_order=mdy      | 2026-02-01 00:04:05+00
              timestamp | 01.07.2026 13:00:00       | timezone=Europe/Dublin | 2026-07-01 12:00:00+00
              timestamp | Sun, 01 Mar 2026 10:00:00 +0100 | date_order=auto | 2026-03-01 09:00:00+00
              timestamp | Sun Mar  1 10:00:00 UTC 2026 | date_order=auto  | 2026-03-01 10:00:00+00
              timestamp | 2026-01-15 12:00:00 GMT+01:00 | date_order=auto | 2026-01-15 11:00:00+00
              timestamp | 2026-01-15 12:00 UTC-5    | date_order=auto     | 2026-01-15 17:00:00+00
              timestamp | 2026-07-15 12:00:00 IST   | timezone=Asia/Kolkata | 2026-07-15 06:30:00+00
              timestamp | 2026-10-25 01:30:00 IST   | timezone=Europe/Dublin | 2026-10-25 00:30:00+00
              timestamp | 2026-07-15 12:00:00 ist   | timezone=Asia/Kolkata | 2026-07-15 06:30:00+00
              timestamp | 7/15/2026 1:00:00 PM IST  | timezone=Asia/Kolkata | 2026-07-15 07:30:00+00
              timestamp | 2026-01-15 12:00:00 PST   | timezone=Asia/Manila | 2026-01-15 04:00:00+00
              timestamp | 2026-01-15 12:00:00 PST   | timezone=UTC        | 2026-01-15 20:00:00+00
              timestamp | 2026-07-15 12:00:00 CDT   | timezone=America/Havana | 2026-07-15 16:00:00+00
              timestamp | 1772359200                | epoch_unit=s        | 2026-03-01 10:00:00+00
              timestamp | 1772359200123456789       | epoch_unit=ns       | 2026-03-01 10:00:00.123456+00
              date      | -1                        | epoch_unit=ms       | 1969-12-31
              date      | 01 02 2026                | date_order=dmy      | 2026-02-01
              local     | 2026-10-25T02:30:00+02:00 | timezone=UTC        | 2026-10-25 00:30:00
              local     | 2026-10-25T02:30:00+01:00 | timezone=Asia/Tokyo | 2026-10-25 10:30:00
              local     | 2026-10-25 02:30:00.5Z    | timezone=Asia/Tokyo | 2026-10-25 11:30:00.5
              local     | 29.03.2026 01:30          | timezone=Europe/Dublin | 2026-03-29 01:30:00
              integer   | 1,234,567                 | date_order=auto     | 1234567
              integer   | 12.0                      | date_order=auto     | 12
              decimal   | 12 345,678                | date_order=auto     | 12345.678
              decimal   | -12,5                     | date_order=auto     | -12.500
              decimal   | 1.234,5                   | date_order=auto     | 1234.500
              decimal   | 1,234.5                   | date_order=auto     | 1234.500
              decimal   | 1.234                     | decimal_separator=, | 1234.000
              decimal   | 1,234                     | decimal_separator=, | 1.234
          """)
  void normalizesSpellings(String type, String value, String option, String expected)
      throws IOException {
    assertThat(
            decodeRows(
                "a\n\"" + value + "\"\n",
                createColumns(TYPES.get(type)),
                "format=csv",
                "detect=true",
                option))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date    | 01/02/2026  | --date-order
          date    | 25/12/26    | --date-order
          date    | 01 02 2026  | --date-order
          date    | 1/2-2026    | not a known spelling
          timestamp | 1772359200 | --epoch-unit
          date    | 46095       | count of days
          timestamp | 2026-07-15 12:00:00 IST | --time-zone
          decimal | 1,234       | --decimal-separator
          integer | 1,000       | --decimal-separator
          integer | 1.000       | --decimal-separator
          integer | 3.53871E+11 | invalid input syntax
          """)
  void refusesAmbiguousSpellings(String type, String value, String expectedMessage) {
    assertThatThrownBy(
            () -> decodeRows("a\n\"" + value + "\"\n", createColumns(TYPES.get(type)), DETECT))
        .hasMessageContainingAll("row 2", value, expectedMessage);
  }
}
