package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.ColumnListText;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.PlainNumberParser;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.Utf8Text;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.formats.DecodeFindings.SkippedRows;
import dev.skipline.formats.RepeatedHeaderFinder.RowKind;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes blocks of CSV or of PostgreSQL's text format: first the fields, then column by column.
 */
final class TextBlockDecoder implements BlockDecoder {
  private final String fileName;
  private final TextDialect dialect;
  private final FieldLayout layout;
  private final TextFormat textFormat;
  private final RecordTokenizer tokenizer;
  private final List<ValueParser> parsers;
  private final boolean detectsDecimalSeparator;
  private final @Nullable RepeatedHeaderFinder headerFinder;
  private final LongArrayList rowNumbers = new LongArrayList();

  private final List<FieldColumn> fields;

  /** The error in the block's earliest row, and that row's index. */
  private @Nullable SqlException firstError;

  private int firstErrorRow = Integer.MAX_VALUE;

  private DecodeFindings.@Nullable AmbiguousNumber ambiguousNumber;
  private boolean hasDecimalPoint;
  private SkippedRows emptyRows = SkippedRows.NONE;
  private SkippedRows repeatedHeaders = SkippedRows.NONE;
  private long blankRowCount;

  TextBlockDecoder(
      InputContext input, TextDialect dialect, FieldLayout layout, List<String> headerNames) {
    fileName = input.fileName();
    this.dialect = dialect;
    this.layout = layout;
    textFormat = new TextFormat(TimeZones.parseName(input.valueOptions().timeZone()));
    tokenizer = new RecordTokenizer(dialect);
    parsers =
        layout.columns().stream()
            .map(column -> new ValueParser(column, input.valueOptions()))
            .toList();
    detectsDecimalSeparator =
        dialect.isLenient() && input.valueOptions().decimalSeparator().isEmpty();
    headerFinder =
        headerNames.stream().anyMatch(name -> !name.isBlank())
            ? new RepeatedHeaderFinder(headerNames)
            : null;
    fields = layout.columns().stream().map(_ -> new FieldColumn()).toList();
  }

  @Override
  public void decodeBlock(VectorBuffer block, int length, long firstRow, ColumnSink sink) {
    byte[] bytes = block.getBytes(0);
    tokenizer.startBlock(bytes, length);
    rowNumbers.clear();
    fields.forEach(FieldColumn::clear);
    for (long row = firstRow; tokenizer.hasRecord() && firstError == null; ) {
      row = readTile(row);
    }
    boolean isPlainAscii = Utf8Text.isPlainAscii(bytes, 0, length);
    for (int index = 0; index < fields.size(); index++) {
      DataType type = layout.columns().get(index).type();
      VectorBuilder strings =
          type.kind().isEncodedAsString() ? new VectorBuilder(type, rowNumbers.size()) : null;
      if (type.kind() != TypeKind.TEXT || type.precision() > 0 || !isPlainAscii) {
        parseColumn(bytes, index, type, strings);
      }
      FieldColumn column = fields.get(index);
      if (firstError == null) {
        sink.appendRows(
            index,
            rowNumbers.size(),
            column.getValidity(),
            strings != null
                ? strings.build()
                : block.convertWords(
                    type.getRepresentation(), column.getWords(), column.getValueCount(), null));
      }
    }
    if (firstError != null) {
      throw firstError;
    }
  }

  @Override
  public DecodeFindings getFindings() {
    return new DecodeFindings(
        ambiguousNumber,
        parsers.stream().anyMatch(ValueParser::hasDecimalComma),
        hasDecimalPoint,
        emptyRows,
        repeatedHeaders,
        blankRowCount);
  }

  /** Appends up to 64 rows to {@code fields}, and returns the number of the next record. */
  private long readTile(long firstRow) {
    long row = firstRow;
    int firstIndex = rowNumbers.size();
    tokenizer.truncateFields(0);
    try {
      while (tokenizer.hasRecord() && rowNumbers.size() - firstIndex < Long.SIZE) {
        readRecord(row++);
      }
    } catch (SqlException failure) {
      firstError = failure;
      tokenizer.truncateFields((rowNumbers.size() - firstIndex) * layout.fieldCount());
    }
    for (int index = 0; index < fields.size(); index++) {
      Column column = layout.columns().get(index);
      tokenizer.collectFields(
          layout.fieldIndexes().get(index),
          layout.fieldCount(),
          !isListed(column, dialect.forceNotNullColumns()),
          isListed(column, dialect.forceNullColumns())
              || (dialect.isLenient()
                  && !dialect.nullText().isEmpty()
                  && column.type().kind() != TypeKind.TEXT),
          fields.get(index));
    }
    return row;
  }

  private void readRecord(long row) {
    int first = tokenizer.getFieldCount();
    try {
      tokenizer.readRecord();
    } catch (SqlException failure) {
      throw InputErrors.createRowError(fileName, row, failure.getMessage());
    }
    int end = tokenizer.getFieldCount();
    int expectedEnd = first + layout.fieldCount();
    boolean isEndMarker = end == first + 1 && tokenizer.isEndMarker(first);
    if (isEndMarker && (layout.fieldCount() == 1 || !dialect.isLenient())) {
      throw InputErrors.createRowError(
          fileName, row, "\\. could be a value or the end-of-data marker; quote it or remove it");
    }
    // With one field per row, an empty row is the only way to write NULL.
    if (dialect.isLenient() && layout.fieldCount() > 1 && (isEmptyRow(first, end) || isEndMarker)) {
      emptyRows = emptyRows.addRow(row);
      tokenizer.truncateFields(first);
      return;
    }
    RowKind kind =
        headerFinder == null ? RowKind.DATA : headerFinder.classifyRow(tokenizer, first, end);
    if (kind == RowKind.SAME_HEADER) {
      repeatedHeaders = repeatedHeaders.addRow(row);
      tokenizer.truncateFields(first);
      return;
    }
    if (kind == RowKind.OTHER_HEADER) {
      throw InputErrors.createRowError(
          fileName,
          row,
          "the row is a second header that cannot be skipped; split the file there, or use"
              + " --header=false with --skip-rows if the row is data");
    }
    checkFieldCount(row, first, end);
    for (int field : layout.unnamedFields()) {
      if (!tokenizer.isBlank(first + field)) {
        throw InputErrors.createRowError(
            fileName,
            row,
            "field "
                + (field + 1)
                + " has a value but no name in the header; use --ignore-extra-columns to skip it");
      }
    }
    if (areBlank(first, end)) {
      blankRowCount++;
    }
    tokenizer.truncateFields(expectedEnd);
    rowNumbers.add(row);
  }

  /** A field too many or too few shifts the later values, even if the row's last one is blank. */
  private void checkFieldCount(long row, int firstField, int endField) {
    int fieldCount = endField - firstField;
    int expectedCount = layout.fieldCount() + layout.trailingFieldCount();
    if (fieldCount == expectedCount && areBlank(firstField + layout.fieldCount(), endField)) {
      return;
    }
    boolean endsInSeparator = tokenizer.isBlank(endField - 1);
    if (fieldCount == layout.fieldCount() && !endsInSeparator) {
      return;
    }
    throw InputErrors.createRowError(
        fileName,
        row,
        "the row has "
            + fieldCount
            + " fields, expected "
            + (endsInSeparator && fieldCount != expectedCount ? expectedCount : layout.fieldCount())
            + (dialect.isLenient() && endsInSeparator && fieldCount > expectedCount
                ? "; quote values that contain the separator, or use --ignore-extra-columns if"
                    + " every row ends in a separator"
                : dialect.isLenient() && fieldCount < layout.fieldCount()
                    ? "; remove the row if it is a trailer, such as a total or a row count"
                    : ""));
  }

  /**
   * Returns whether all fields are blank, and none is a text value: "", a space, or an empty field
   * if NULL has another text.
   */
  private boolean isEmptyRow(int firstField, int endField) {
    return areBlank(firstField, endField)
        && (endField - firstField < layout.fieldCount()
            || IntStream.range(0, fields.size())
                .filter(index -> layout.columns().get(index).type().kind() == TypeKind.TEXT)
                .allMatch(index ->
                    dialect.nullText().isEmpty()
                        && tokenizer.isEmpty(firstField + layout.fieldIndexes().get(index))));
  }

  private boolean areBlank(int firstField, int endField) {
    for (int field = firstField; field < endField; field++) {
      if (tokenizer.hasVisibleText(field)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Replaces the words of a column with its values, or records its first error.
   *
   * @param strings receives the values instead, if they are encoded as strings
   */
  private void parseColumn(
      byte[] bytes, int columnIndex, DataType type, @Nullable VectorBuilder strings) {
    FieldColumn column = fields.get(columnIndex);
    long[] words = column.getWords();
    BitSet blanks = new BitSet();
    ValueParser parser = parsers.get(columnIndex);
    if (detectsDecimalSeparator
        && dialect.suggestsDecimalComma()
        && type.kind().isNumeric()
        && !type.kind().isInteger()) {
      searchDecimalPoint(bytes, column);
    }
    int index = parsePlainValues(bytes, columnIndex, type, 0);
    try {
      while (index < column.getValueCount()) {
        int start = (int) (words[index] >>> Integer.SIZE);
        int end = (int) words[index];
        if (type.kind() == TypeKind.TEXT) {
          words[index] -= end - TextFormat.checkText(type, bytes, start, end);
        } else if (!dialect.isLenient() && strings != null) {
          textFormat.parseInto(type, bytes, start, end, strings);
        } else if (!dialect.isLenient()) {
          words[index] = textFormat.parseWord(type, bytes, start, end);
        } else if (tokenizer.isBlank(start, end)) {
          blanks.set(index);
        } else {
          boolean hadAmbiguousPoint = parser.hasAmbiguousPoint();
          long value = words[index];
          if (strings != null) {
            parser.parseInto(bytes, start, end, strings);
          } else {
            value = parser.parseWord(bytes, start, end);
          }
          if (!hadAmbiguousPoint && parser.hasAmbiguousPoint()) {
            recordAmbiguousNumber(bytes, columnIndex, index);
          }
          words[index] = value;
        }
        index = parsePlainValues(bytes, columnIndex, type, index + 1);
      }
      if (!blanks.isEmpty()) {
        column.removeValues(blanks);
      }
    } catch (SqlException failure) {
      int row = column.findRow(index);
      if (row < firstErrorRow) {
        firstErrorRow = row;
        firstError = createValueError(bytes, columnIndex, index, failure);
      }
    }
  }

  private void searchDecimalPoint(byte[] bytes, FieldColumn column) {
    long[] ranges = column.getWords();
    for (int index = 0; !hasDecimalPoint && index < column.getValueCount(); index++) {
      hasDecimalPoint =
          NumberNormalizer.hasDecimalPoint(
              bytes, (int) (ranges[index] >>> Integer.SIZE), (int) ranges[index]);
    }
  }

  private void recordAmbiguousNumber(byte[] bytes, int columnIndex, int valueIndex) {
    long row = rowNumbers.getLong(fields.get(columnIndex).findRow(valueIndex));
    if (ambiguousNumber == null || row < ambiguousNumber.row()) {
      ambiguousNumber =
          new DecodeFindings.AmbiguousNumber(
              row,
              createValueError(
                      bytes, columnIndex, valueIndex, NumberNormalizer.createSeparatorError())
                  .getMessage());
    }
  }

  /** Parses values from {@code from} in bulk, and returns the index of the first that remains. */
  private int parsePlainValues(byte[] bytes, int columnIndex, DataType type, int from) {
    ValueParser parser = parsers.get(columnIndex);
    if (!parser.allowsPlainNumbers()) {
      return from;
    }
    FieldColumn column = fields.get(columnIndex);
    return PlainNumberParser.parseRanges(
        type,
        detectsDecimalSeparator && !parser.hasAmbiguousPoint(),
        bytes,
        column.getWords(),
        from,
        column.getValueCount());
  }

  private SqlException createValueError(
      byte[] bytes, int columnIndex, int valueIndex, SqlException cause) {
    FieldColumn column = fields.get(columnIndex);
    long range = column.getWords()[valueIndex];
    int start = (int) (range >>> Integer.SIZE);
    String text = new String(bytes, start, (int) range - start, UTF_8);
    boolean suggestsEncoding =
        dialect.isLenient()
            && cause.getState() == SqlState.CHARACTER_NOT_IN_REPERTOIRE
            && text.indexOf(0) < 0;
    return InputErrors.createValueError(
        fileName,
        rowNumbers.getLong(column.findRow(valueIndex)),
        layout.columns().get(columnIndex),
        text,
        suggestsEncoding
            ? new SqlException(
                cause.getState(),
                "not valid UTF-8; name the file's encoding, such as --encoding windows-1252")
            : cause);
  }

  private static boolean isListed(Column column, List<String> names) {
    return !names.isEmpty()
        && (names.contains(column.name()) || names.equals(List.of(ColumnListText.WILDCARD)));
  }
}
