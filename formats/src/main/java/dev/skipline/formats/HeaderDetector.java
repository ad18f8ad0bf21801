package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TypeKind;
import dev.skipline.formats.InputOptions.Header;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;

/**
 * Finds the delimiter and the header of a lenient CSV input. An option always wins. Without one, a
 * row is skipped only if it cannot be data, and is then reported; any doubt is an error that names
 * the option.
 */
final class HeaderDetector {
  private static final byte[] DELIMITERS = {',', ';', '\t', '|'};
  private static final int MAX_ROW_COUNT = 52;

  /** The leading rows that are not empty, under one delimiter. */
  private record Sample(TextDialect dialect, List<LeadingRow> rows) {}

  /** A sample and the index of its header, which is -1 if it has none. */
  private record Candidate(Sample sample, int headerIndex) {
    LeadingRow getHeader() {
      return sample.rows.get(headerIndex);
    }

    /** Returns the first row of data, or the header if there is none. */
    LeadingRow getFirstRow() {
      return sample.rows.get(Math.min(headerIndex + 1, sample.rows.size() - 1));
    }

    /** Returns whether the delimiter occurs in the header and in every row after it. */
    boolean splitsEveryRow() {
      return sample.rows.stream()
          .skip(Math.max(0, headerIndex))
          .allMatch(row -> row.fields().size() > 1);
    }
  }

  private final byte[] bytes;
  private final int length;
  private final List<Column> columns;
  private final TextDialect dialect;
  private final InputOptions options;
  private final InputReport report;
  private final RowClassifier classifier;

  /** {@code bytes[0..length)} is the start of the input. */
  HeaderDetector(
      byte[] bytes,
      int length,
      List<Column> columns,
      TextDialect dialect,
      InputOptions options,
      InputReport report) {
    this.bytes = bytes;
    this.length = length;
    this.columns = columns;
    this.dialect = dialect;
    this.options = options;
    this.report = report;
    classifier = new RowClassifier(columns, options);
  }

  TextHeader detectHeader() {
    if (TarArchiveInputStream.matches(bytes, length)) {
      throw createFileError("the file is a tar archive; extract it, and load its files");
    }
    InputBlockReader.Records start =
        skipLines(
            InputBlockReader.Records.NONE,
            Objects.requireNonNullElse(options.skippedRowCount(), 0),
            "--skip-rows");
    List<Sample> samples = readSamples(start);
    if (options.header() == null || options.header() == Header.MATCH) {
      Candidate named =
          samples.stream()
              .map(sample -> new Candidate(sample, findNamedHeader(sample.rows, samples)))
              .filter(candidate -> candidate.headerIndex >= 0)
              .min(
                  Comparator.<Candidate>comparingInt(candidate -> candidate.getHeader().getNumber())
                      .thenComparingLong(
                          candidate -> -classifier.countColumnNames(candidate.getHeader())))
              .orElse(null);
      if (named != null) {
        return matchByName(named, start);
      }
      if (options.header() == Header.MATCH) {
        throw createFileError("no header row names the table's columns");
      }
    }
    return matchByPosition(chooseDelimiter(samples), start);
  }

  /** Skips lines without reading them as CSV, since they may have any syntax. */
  private InputBlockReader.Records skipLines(
      InputBlockReader.Records start, int lineCount, String option) {
    int position = start.byteCount();
    for (int line = 0; line < lineCount; line++) {
      while (position < length && bytes[position] != dialect.terminator()) {
        position++;
      }
      if (position++ == length) {
        throw createFileError(
            option + " " + lineCount + " exceeds the lines in the first MiB of the file");
      }
    }
    int lastRow = start.recordCount() + lineCount;
    if (lineCount > 0) {
      String rows =
          lineCount == 1
              ? "row " + lastRow
              : "rows " + (start.recordCount() + 1) + " to " + lastRow;
      report.addNotice("skipped " + rows + " (" + option + ")");
      report.refuseRepeatedHeaders();
    }
    return new InputBlockReader.Records(position, lastRow);
  }

  private List<Sample> readSamples(InputBlockReader.Records start) {
    List<Sample> samples = new ArrayList<>();
    SqlException firstFailure = null;
    for (byte delimiter :
        options.isDelimiterExplicit() ? new byte[] {dialect.delimiter()} : DELIMITERS) {
      TextDialect candidate = dialect.withSeparators(delimiter, dialect.terminator(), false);
      try {
        samples.add(new Sample(candidate, readSampleRows(start, candidate)));
      } catch (SqlException failure) {
        firstFailure = Objects.requireNonNullElse(firstFailure, failure);
      }
    }
    if (samples.isEmpty() && firstFailure != null) {
      throw InputErrors.createRowError(
          options.fileName(),
          start.recordCount() + 1L,
          firstFailure.getMessage() + "; use --skip-rows if the row is a title");
    }
    // A comma that is the decimal separator is the delimiter only if nothing else can be.
    if (options.valueOptions().decimalSeparator().equals(",")
        && samples.stream()
            .anyMatch(sample ->
                sample.dialect.delimiter() != ','
                    && (columns.size() == 1 || new Candidate(sample, -1).splitsEveryRow()))
        && samples.stream().noneMatch(sample -> hasCommaSeparatedHeader(sample, samples))) {
      samples.removeIf(sample -> sample.dialect.delimiter() == ',');
    }
    return samples;
  }

  private List<LeadingRow> readSampleRows(InputBlockReader.Records start, TextDialect candidate) {
    List<LeadingRow> rows =
        new ArrayList<>(LeadingRow.readRows(bytes, length, start, candidate, MAX_ROW_COUNT));
    // The buffer may end inside the last row, unless that is one of the input's first two.
    if (!rows.isEmpty()
        && rows.getLast().getNumber() > 2
        && rows.getLast().end().byteCount() >= Math.max(length, InputBlockReader.BLOCK_BYTES)) {
      rows.removeLast();
    }
    rows.removeIf(row -> row.listValues().isEmpty());
    return rows;
  }

  private boolean hasCommaSeparatedHeader(Sample sample, List<Sample> samples) {
    int index = sample.dialect.delimiter() == ',' ? findNamedHeader(sample.rows, samples) : -1;
    return index >= 0 && sample.rows.get(index).fields().size() > 1;
  }

  /** Returns the index of the first row that may name columns, or -1. */
  private int findNamedHeader(List<LeadingRow> rows, List<Sample> samples) {
    int searchedCount = options.skippedRowCount() == null ? rows.size() : Math.min(1, rows.size());
    for (int index = 0; index < searchedCount; index++) {
      LeadingRow row = rows.get(index);
      // A title may equal the name of a column.
      boolean precedesWiderHeader =
          index + 1 < searchedCount
              && row.listValues().size() == 1
              && namesSeveralColumns(rows.get(index + 1).getNumber(), samples);
      if (!precedesWiderHeader && classifier.isPossibleHeader(row, index == 0)) {
        return index;
      }
    }
    return -1;
  }

  private boolean namesSeveralColumns(int rowNumber, List<Sample> samples) {
    return samples.stream()
        .flatMap(sample -> sample.rows.stream())
        .anyMatch(row -> row.getNumber() == rowNumber && classifier.countColumnNames(row) > 1);
  }

  private TextHeader matchByName(Candidate candidate, InputBlockReader.Records start) {
    LeadingRow header = candidate.getHeader();
    if (!classifier.isCertainHeader(header)) {
      throw createRowError(
          header,
          "could be a header or data, since only some of its fields name columns; use --header=match"
              + " to match columns by these names, --header=true to match them by position, or"
              + " --header=false if the row is data");
    }
    List<String> names = header.trimFields();
    boolean isPadded =
        names.size() > 1
            && !names.getFirst().startsWith(" ")
            && names.stream().skip(1).allMatch(name -> name.startsWith(" "));
    FieldLayout layout = FieldLayout.matchByName(names, columns, options, report);
    InputBlockReader.Records dataStart = skipHeader(candidate, layout, start);
    return new TextHeader(
        dialect.withSeparators(
            candidate.sample.dialect.delimiter(), dialect.terminator(), isPadded),
        addTrailingFields(layout, candidate, dataStart),
        names,
        dataStart);
  }

  /** Returns the only delimiter that gives a field per column. */
  private Candidate chooseDelimiter(List<Sample> samples) {
    List<Candidate> candidates =
        samples.stream()
            .filter(sample -> !sample.rows.isEmpty())
            .map(sample -> new Candidate(sample, findPositionalHeader(sample.rows)))
            .toList();
    if (candidates.isEmpty() && options.header() == Header.ABSENT) {
      return new Candidate(samples.getFirst(), -1);
    }
    Candidate chosen =
        candidates.stream()
            .filter(candidate ->
                classifier.findPositionalColumns(candidate.getFirstRow()) != null
                    || (options.isDelimiterExplicit() && options.header() != null))
            .max(Comparator.comparing(Candidate::splitsEveryRow))
            .orElseThrow(() ->
                createFileError(
                    (options.header() == null
                            ? "no header row names the table's columns, and "
                            : "")
                        + "the first row of data does not have the table's "
                        + columns.size()
                        + " fields; use --delimiter, --encoding, --header or --skip-rows if the file needs one"));
    for (Candidate other : candidates) {
      if (!other.equals(chosen) && other.splitsEveryRow()) {
        throw createFileError(
            "the field separator is ambiguous, since every row has a "
                + InputErrors.quoteValue(Character.toString(other.sample.dialect.delimiter()))
                + " that may be one; use --delimiter");
      }
    }
    return chosen;
  }

  /** Returns the index of the row that --header=true skips, or -1 without that option. */
  private int findPositionalHeader(List<LeadingRow> rows) {
    if (options.header() != Header.SKIP) {
      return -1;
    }
    for (int index = 1; options.skippedRowCount() == null && index < rows.size(); index++) {
      LeadingRow row = rows.get(index);
      if (classifier.findPositionalColumns(row) != null && row.listValues().size() > 1) {
        boolean hasNames =
            !classifier.hasTypedValue(row)
                && (classifier.countColumnNames(row) > 0 || classifier.hasLabelForTypedColumn(row));
        return hasNames
                && rows.stream().limit(index).allMatch(title -> RowClassifier.isTitle(title, row))
            ? index
            : 0;
      }
    }
    return 0;
  }

  private TextHeader matchByPosition(Candidate candidate, InputBlockReader.Records start) {
    TextDialect chosenDialect = candidate.sample.dialect;
    if (candidate.sample.rows.isEmpty()) {
      return new TextHeader(chosenDialect, FieldLayout.matchByPosition(columns), List.of(), start);
    }
    LeadingRow firstRow = candidate.getFirstRow();
    FieldLayout layout = FieldLayout.matchByPosition(choosePositionalColumns(candidate));
    if (candidate.headerIndex < 0) {
      if (options.header() == null && !classifier.hasTypedValue(firstRow)) {
        throw createFileError(
            "no header row names the table's columns; use --header=false if the first row is data,"
                + " or --header=true to skip it");
      }
      if (options.skippedRowCountAfterHeader() != null) {
        throw createFileError("--skip-after-header needs a header; use --skip-rows");
      }
      return new TextHeader(
          chosenDialect, addTrailingFields(layout, candidate, start), List.of(), start);
    }
    LeadingRow header = candidate.getHeader();
    if (options.skippedRowCount() == null
        && !header.equals(firstRow)
        && RowClassifier.isTitle(/* row= */ header, /* header= */ firstRow)
        && !classifier.hasTypedValue(firstRow)
        && !(header.hasFieldCount(layout.fieldCount())
            && classifier.countColumnNames(header) + 1 >= layout.fieldCount())) {
      throw createRowError(
          header,
          "could be a title or the header; use --skip-rows with the number of rows above the header");
    }
    InputBlockReader.Records dataStart = skipHeader(candidate, layout, start);
    return new TextHeader(
        chosenDialect,
        addTrailingFields(layout, candidate, dataStart),
        header.trimFields(),
        dataStart);
  }

  /**
   * Returns {@code layout} with the blank fields in which all sampled rows of data end, unless an
   * unquoted separator in a value could explain them.
   */
  private FieldLayout addTrailingFields(
      FieldLayout layout, Candidate candidate, InputBlockReader.Records dataStart) {
    List<LeadingRow> rows;
    try {
      rows = readSampleRows(dataStart, candidate.sample.dialect);
    } catch (SqlException _) {
      // The decoder reports the malformed row with its number.
      return layout;
    }
    int headerFieldCount =
        candidate.headerIndex < 0 ? layout.fieldCount() : candidate.getHeader().fields().size();
    int fieldCount =
        rows.isEmpty() || rows.getFirst().fields().size() == headerFieldCount
            ? headerFieldCount
            : rows.stream().mapToInt(row -> row.fields().size()).min().orElseThrow();
    boolean isCertain =
        fieldCount <= headerFieldCount
            || options.ignoresExtraColumns()
            || (fieldCount == layout.fieldCount() + 1
                && !rows.stream()
                    .allMatch(row ->
                        classifier.hasShiftedReading(
                            row, layout, candidate.sample.dialect.delimiter())));
    return layout.withTrailingFieldCount(
        isCertain ? Math.max(0, fieldCount - layout.fieldCount()) : 0);
  }

  /** Decides whether the rows have fields for the partition columns of the input's path. */
  private List<Column> choosePositionalColumns(Candidate candidate) {
    List<LeadingRow> rows = candidate.sample.rows;
    LeadingRow row =
        rows.subList(Math.max(0, candidate.headerIndex), rows.size()).stream()
            .filter(other -> classifier.findPositionalColumns(other) != null)
            .max(Comparator.comparingInt(other -> other.trimFields().size()))
            .orElse(null);
    if (row != null && classifier.hasAmbiguousPositions(row)) {
      throw createRowError(
          row,
          "could have fields for the partition columns of the path, or end in a separator; add a"
              + " header row that names the columns");
    }
    return row == null ? columns : Objects.requireNonNull(classifier.findPositionalColumns(row));
  }

  /** Reports the rows around the header that are skipped with it, and returns their end. */
  private InputBlockReader.Records skipHeader(
      Candidate candidate, FieldLayout layout, InputBlockReader.Records start) {
    LeadingRow header = candidate.getHeader();
    for (LeadingRow row : candidate.sample.rows.subList(0, candidate.headerIndex)) {
      if (!RowClassifier.isTitle(row, header)) {
        throw createRowError(
            row,
            "could be data, but is above the header in row "
                + header.getNumber()
                + "; use --skip-rows "
                + (header.getNumber() - 1)
                + " to skip it, or --header=false if the file has no header");
      }
      report.addNotice("skipped the title in row " + row.getNumber() + ": " + row.quoteValues());
      if (row.hasFieldCount(layout.fieldCount())) {
        report.refuseRepeatedHeaders();
      }
    }
    reportEmptyRows(candidate, start);
    Integer explicitCount = options.skippedRowCountAfterHeader();
    if (explicitCount != null) {
      return skipLines(header.end(), explicitCount, "--skip-after-header");
    }
    LeadingRow next = candidate.getFirstRow();
    boolean hasTypeNames = RowClassifier.hasOnlyTypeNames(next);
    if (next.getNumber() != header.getNumber() + 1
        || !(hasTypeNames || classifier.isUnderline(next, header))) {
      return header.end();
    }
    String content = hasTypeNames ? "type names" : "dashes";
    if (layout.columns().stream().allMatch(column -> column.type().kind() == TypeKind.TEXT)
        || next.listValues().size() < layout.fieldCount()) {
      throw createRowError(
          next,
          "could be a row of "
              + content
              + " or data; use --skip-after-header 1 to skip it, or 0 to load it");
    }
    report.addNotice("skipped the " + content + " in row " + next.getNumber());
    return next.end();
  }

  private void reportEmptyRows(Candidate candidate, InputBlockReader.Records start) {
    DecodeFindings.SkippedRows emptyRows = DecodeFindings.SkippedRows.NONE;
    int number = start.recordCount() + 1;
    for (LeadingRow row : candidate.sample.rows.subList(0, candidate.headerIndex + 1)) {
      while (number++ < row.getNumber()) {
        emptyRows = emptyRows.addRow(number - 1L);
      }
    }
    report.addFindings(
        new DecodeFindings(null, false, false, emptyRows, DecodeFindings.SkippedRows.NONE, 0));
  }

  private SqlException createFileError(String reason) {
    return InputErrors.createFileError(options.fileName(), reason);
  }

  private SqlException createRowError(LeadingRow row, String reason) {
    return InputErrors.createRowError(
        options.fileName(), row.getNumber(), row.quoteValues() + " " + reason);
  }
}
