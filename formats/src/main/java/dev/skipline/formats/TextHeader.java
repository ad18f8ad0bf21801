package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.ColumnListText;
import java.util.List;

/**
 * What the first rows of a CSV or text input say about the rest.
 *
 * @param names the fields of a detected header; empty if there is none
 * @param skippedRecords the header and the other rows that precede the data
 */
record TextHeader(
    TextDialect dialect,
    FieldLayout layout,
    List<String> names,
    InputBlockReader.Records skippedRecords) {
  /** Reads the header from {@code bytes[0..length)}, the start of the input. */
  static TextHeader read(
      byte[] bytes,
      int length,
      TextDialect dialect,
      List<Column> columns,
      InputOptions options,
      InputReport report) {
    List<String> columnNames = columns.stream().map(Column::name).toList();
    checkColumnNames(dialect.forceNullColumns(), columnNames);
    checkColumnNames(dialect.forceNotNullColumns(), columnNames);
    if (dialect.isLenient() && length > 0) {
      return new HeaderDetector(bytes, length, columns, dialect, options, report).detectHeader();
    }
    if (length == 0 && options.header() == InputOptions.Header.MATCH) {
      throw InputErrors.createFileError(
          options.fileName(), "the input is empty, but HEADER match needs a header");
    }
    FieldLayout layout = FieldLayout.matchByPosition(columns);
    if (options.header() == null || options.header() == InputOptions.Header.ABSENT || length == 0) {
      return new TextHeader(dialect, layout, List.of(), InputBlockReader.Records.NONE);
    }
    LeadingRow header;
    try {
      header =
          LeadingRow.readRows(bytes, length, InputBlockReader.Records.NONE, dialect, 1).getFirst();
    } catch (SqlException _) {
      throw InputErrors.createRowError(options.fileName(), 1, "the header is malformed");
    }
    if (options.header() == InputOptions.Header.MATCH && !header.fields().equals(columnNames)) {
      throw InputErrors.createRowError(
          options.fileName(), 1, "the header does not match the columns " + columnNames);
    }
    return new TextHeader(dialect, layout, List.of(), header.end());
  }

  private static void checkColumnNames(List<String> names, List<String> columnNames) {
    for (String name : names) {
      if (!names.equals(List.of(ColumnListText.WILDCARD)) && !columnNames.contains(name)) {
        throw SqlException.of(
            SqlState.INVALID_COLUMN_REFERENCE, "column \"%s\" is not referenced by COPY", name);
      }
    }
  }
}
