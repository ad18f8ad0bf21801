package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Vector;
import dev.skipline.ingest.worker.RecordSource;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Splits and decodes an input in one process, as a broker and storage nodes do together. */
public final class InputFixture implements SplitSink {
  private static final TextFormat FORMAT = TextFormat.UTC;

  private static final Map<Character, DataType> TYPES =
      Map.of(
          'i', DataType.INTEGER,
          't', DataType.TEXT,
          'f', DataType.DOUBLE,
          'd', DataType.DATE,
          'l', DataType.TIMESTAMP,
          's', DataType.TIMESTAMPTZ);

  private static final long MEMORY_BYTES = 12 << 20;

  private final List<Column> columns;
  private final ByteArrayOutputStream splitBytes = new ByteArrayOutputStream();
  private final List<String> rows = new ArrayList<>();

  private final InputReport report;
  private List<String> notices = List.of();

  private InputFixture(List<Column> columns, String fileName) {
    report = new InputReport(fileName);
    this.columns = columns;
  }

  /** Returns columns named a, b, c and so on. */
  static List<Column> createColumns(DataType... types) {
    return IntStream.range(0, types.length)
        .mapToObj(i -> new Column(i + 1, Character.toString('a' + i), types[i]))
        .toList();
  }

  /**
   * Decodes CSV into a column per letter of {@code types}, which are keys of {@link #TYPES}.
   *
   * @param options separated by spaces
   */
  static List<String> decodeCsv(String types, String options, String input) throws IOException {
    return decodeRows(
        input,
        createColumns(
            types.chars().mapToObj(type -> TYPES.get((char) type)).toArray(DataType[]::new)),
        ("format=csv " + options).split(" "));
  }

  static List<String> decodeRows(String input, List<Column> columns, String... options)
      throws IOException {
    return decodeRows(input.getBytes(UTF_8), columns, options);
  }

  /** Returns each row's values joined by "|". Options are written as name=value. */
  static List<String> decodeRows(byte[] input, List<Column> columns, String... options)
      throws IOException {
    return decodeInput(input, columns, options).rows;
  }

  /** Returns what a load of {@code input} would report besides its row count. */
  static List<String> collectNotices(String input, List<Column> columns, String... options)
      throws IOException {
    return decodeInput(input.getBytes(UTF_8), columns, options).notices;
  }

  private static InputFixture decodeInput(byte[] input, List<Column> columns, String... options)
      throws IOException {
    return decodeStream(
        new ByteArrayInputStream(input),
        Path.of(System.getProperty("java.io.tmpdir")),
        columns,
        options);
  }

  static InputFixture decodeStream(
      InputStream input, Path scratchDirectory, List<Column> columns, String... options)
      throws IOException {
    Map<String, String> optionsByName = new HashMap<>(Map.of("file_name", "input"));
    for (String option : options) {
      optionsByName.put(
          option.substring(0, option.indexOf('=')), option.substring(option.indexOf('=') + 1));
    }
    InputFixture fixture = new InputFixture(columns, optionsByName.get("file_name"));
    // The buffer of a long row is charged, twice while it grows.
    int maxRowBytes = InputBlockReader.MAX_RECORD_BYTES;
    long rowBytes = input.available() > maxRowBytes ? 2L * maxRowBytes : 0;
    InputSplitter.splitInput(
        input,
        decompressed -> decompressed,
        new byte[0],
        columns,
        InputOptions.parse(optionsByName),
        scratchDirectory,
        new MemoryBudget("input", MEMORY_BYTES + rowBytes, null),
        fixture.report,
        fixture);
    fixture.notices = fixture.report.finishReport();
    return fixture;
  }

  @Override
  public void appendBytes(byte[] bytes, int start, int end) {
    splitBytes.write(bytes, start, end - start);
  }

  @Override
  public boolean isSplitFull() {
    return splitBytes.size() > 1_500_000;
  }

  @Override
  public void finishSplit(InputSplit split) {
    ByteBuffer bytes = ByteBuffer.wrap(splitBytes.toByteArray());
    SplitBytes data =
        (offset, target, targetOffset, length) ->
            bytes.get((int) offset, target, targetOffset, length);
    splitBytes.reset();
    switch (split) {
      case ParquetSplit parquet ->
          parquet.openRows(data, report::addFindings).forEachRange(this::addRows);
      case RecordSplit records -> {
        RecordSource source = new RecordSource(records, data, () -> {});
        report.addFindings(source.getFindings());
        addRows(split.input().addPartitionColumns(source));
      }
    }
  }

  /**
   * Reads {@code column}, and asserts that its coded form, if there is one, has the same values,
   * and that char(n) values are stored without padding.
   */
  public static Vector readBothForms(ColumnSource source, Column column, VectorBuffer buffer) {
    CodedColumn codes = source.readCodes(column, buffer);
    List<Object> decoded =
        codes == null ? null : listValues(codes.decodeValues(codes.widenCodes()));
    Vector vector = source.readColumn(column, buffer);
    if (decoded != null) {
      assertThat(decoded).as(column.name()).isEqualTo(listValues(vector));
    }
    if (column.type().hasBlankPadding()) {
      assertThat(listValues(vector))
          .noneMatch(value -> value instanceof String text && text.endsWith(" "));
    }
    return vector;
  }

  private static List<Object> listValues(Vector vector) {
    return IntStream.range(0, vector.size()).mapToObj(vector::getValue).toList();
  }

  private void addRows(ColumnSource source) {
    VectorBuffer buffer = new VectorBuffer();
    StringJoiner[] joiners = new StringJoiner[source.getRowCount()];
    Arrays.setAll(joiners, _ -> new StringJoiner("|"));
    for (Column column : columns) {
      Vector vector = readBothForms(source, column, buffer);
      for (int row = 0; row < joiners.length; row++) {
        joiners[row].add(
            vector == null || vector.isNull(row)
                ? "null"
                : FORMAT.formatValue(column.type(), vector.getValue(row)));
      }
    }
    Stream.of(joiners).map(StringJoiner::toString).forEach(rows::add);
  }
}
