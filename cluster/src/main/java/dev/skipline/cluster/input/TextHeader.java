package dev.skipline.cluster.input;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TypeKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What the first rows of a CSV or text input say about the rest.
 *
 * @param skippedRecords the header and any title rows above it
 */
record TextHeader(TextDialect dialect, FieldLayout layout, BlockReader.Records skippedRecords) {
  private static final byte[] DELIMITERS = {',', ';', '\t', '|'};
  private static final int MAX_TITLE_ROWS = 50;
  private static final BlockReader.Records NO_RECORDS = new BlockReader.Records(0, 0);

  /**
   * One leading row as {@code dialect} reads it.
   *
   * @param end the records up to and including this one
   */
  private record Row(TextDialect dialect, List<String> fields, BlockReader.Records end) {
    long countValues() {
      return fields.stream().filter(field -> !field.isBlank()).count();
    }
  }

  /** Reads the header from {@code bytes[0..length)}, the start of the input. */
  static TextHeader read(byte[] bytes, int length, List<Column> columns, InputOptions options) {
    TextDialect dialect = options.dialect();
    dialect =
        dialect.withSeparators(dialect.delimiter(), findTerminator(bytes, length, dialect), false);
    List<String> columnNames = columns.stream().map(Column::name).toList();
    checkColumnNames(dialect.forceNullColumns(), columnNames);
    checkColumnNames(dialect.forceNotNullColumns(), columnNames);
    if (dialect.isLenient() && length > 0) {
      return detectHeader(bytes, length, columns, dialect, options);
    }
    FieldLayout layout = FieldLayout.matchByPosition(columns);
    if (options.header() == null || options.header() == InputOptions.Header.ABSENT || length == 0) {
      return new TextHeader(dialect, layout, NO_RECORDS);
    }
    List<Row> rows = readRows(bytes, length, dialect, 1);
    if (rows.isEmpty()) {
      throw InputErrors.createRowError(options.fileName(), 1, "the header is malformed");
    }
    if (options.header() == InputOptions.Header.MATCH
        && !rows.getFirst().fields.equals(columnNames)) {
      throw InputErrors.createRowError(
          options.fileName(), 1, "the header does not match the columns " + columnNames);
    }
    return new TextHeader(dialect, layout, rows.getFirst().end);
  }

  /** Finds the delimiter and the row that give the most column names. */
  private static TextHeader detectHeader(
      byte[] bytes, int length, List<Column> columns, TextDialect dialect, InputOptions options) {
    Set<String> columnNames =
        columns.stream()
            .map(column -> FieldLayout.normalizeName(column.name()))
            .collect(Collectors.toSet());
    Row header = null;
    long headerMatchCount = 0;
    Row firstRow = null;
    for (byte delimiter :
        options.isDelimiterExplicit() ? new byte[] {dialect.delimiter()} : DELIMITERS) {
      TextDialect candidate = dialect.withSeparators(delimiter, dialect.terminator(), false);
      long maxValueCount = 0;
      for (Row row : readRows(bytes, length, candidate, MAX_TITLE_ROWS)) {
        long valueCount = row.countValues();
        // A title has fewer values than the header. Any other row could be data, and is kept.
        if (valueCount <= maxValueCount) {
          continue;
        }
        if (maxValueCount == 0 && firstRow == null && row.fields.size() == columns.size()) {
          firstRow = row;
        }
        maxValueCount = valueCount;
        long matchCount =
            row.fields.stream()
                .map(FieldLayout::normalizeName)
                .filter(columnNames::contains)
                .count();
        if (matchCount > headerMatchCount
            && (2 * matchCount >= valueCount
                || row.end.recordCount() == 1
                || matchCount == columns.size())) {
          header = row;
          headerMatchCount = matchCount;
        }
      }
    }
    boolean isByName = options.header() == null || options.header() == InputOptions.Header.MATCH;
    if (isByName && header != null) {
      List<String> names = new ArrayList<>(header.fields);
      while (names.getLast().isBlank()) {
        names.removeLast();
      }
      boolean isPadded =
          names.size() > 1
              && !names.getFirst().startsWith(" ")
              && names.stream().skip(1).allMatch(name -> name.startsWith(" "));
      return new TextHeader(
          dialect.withSeparators(header.dialect.delimiter(), dialect.terminator(), isPadded),
          FieldLayout.matchByName(names, columns, options),
          header.end);
    }
    // A header with other names fails to parse as data, unless every column is text.
    boolean isAllText = columns.stream().allMatch(column -> column.type().kind() == TypeKind.TEXT);
    if (isByName && (firstRow == null || isAllText || options.header() != null)) {
      throw InputErrors.createFileError(
          options.fileName(),
          firstRow == null
              ? "no header row names the table's columns, and the first row does not have the table's "
                  + columns.size()
                  + " fields; use --delimiter or --encoding if the file needs one"
              : "no header row names the table's columns; use --header=false if the first row is data,"
                  + " or --header=true to skip it");
    }
    return new TextHeader(
        firstRow == null ? dialect : firstRow.dialect,
        FieldLayout.matchByPosition(columns),
        firstRow != null && options.header() == InputOptions.Header.SKIP
            ? firstRow.end
            : NO_RECORDS);
  }

  /**
   * Returns up to {@code maxRowCount} rows, stopping before one that {@code dialect} cannot read.
   */
  private static List<Row> readRows(
      byte[] bytes, int length, TextDialect dialect, int maxRowCount) {
    RecordTokenizer tokenizer = new RecordTokenizer(dialect);
    tokenizer.startBlock(Arrays.copyOf(bytes, length), length);
    List<Row> rows = new ArrayList<>();
    while (tokenizer.hasRecord() && rows.size() < maxRowCount) {
      tokenizer.truncateFields(0);
      try {
        tokenizer.readRecord();
      } catch (SqlException _) {
        break;
      }
      List<String> fields =
          IntStream.range(0, tokenizer.getFieldCount()).mapToObj(tokenizer::getText).toList();
      rows.add(
          new Row(
              dialect, fields, new BlockReader.Records(tokenizer.getPosition(), rows.size() + 1)));
    }
    return rows;
  }

  /** As in PostgreSQL, the first line break outside quotes decides what ends a record. */
  private static byte findTerminator(byte[] bytes, int length, TextDialect dialect) {
    boolean isQuoted = false;
    for (int i = 0; i < length && (isQuoted || bytes[i] != '\n'); i++) {
      isQuoted ^= dialect.isCsv() && bytes[i] == dialect.quote();
      if (!isQuoted && bytes[i] == '\r' && (i + 1 == length || bytes[i + 1] != '\n')) {
        return '\r';
      }
    }
    return '\n';
  }

  private static void checkColumnNames(List<String> names, List<String> columnNames) {
    for (String name : names) {
      if (!name.equals("*") && !columnNames.contains(name)) {
        throw SqlException.of(
            SqlState.INVALID_COLUMN_REFERENCE, "column \"%s\" is not referenced by COPY", name);
      }
    }
  }
}
