package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.VectorBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells the titles, headers and data among the first rows of a CSV input for a given table. */
final class RowClassifier {
  private static final Pattern LETTER = Pattern.compile("\\p{L}");
  private static final Pattern NUMBER_START = Pattern.compile("[+.\u2212-]?\\d");
  private static final Pattern DASHES = Pattern.compile("-+");
  private static final Pattern TYPE_NAME =
      Pattern.compile(
          "(?i)(?:(?:tiny|small|big|u)?int(?:eger|\\d+)?|long|n?(?:var)?char2?|character(?: varying)?"
              + "|text|string|decimal|numeric|number|float\\d*|real|double(?: precision)?|bool(?:ean)?|bit"
              + "|date(?:time)?|time(?:stamp(?:tz)?)?|uniqueidentifier|uuid)(?: ?\\([\\d, ]+\\))?");

  private final List<Column> columns;
  private final List<Column> unpartitionedColumns;
  private final List<PartitionValue> partitionValues;
  private final Set<String> columnNames;
  private final InputOptions options;

  RowClassifier(List<Column> columns, InputOptions options) {
    this.columns = columns;
    this.options = options;
    unpartitionedColumns = new ArrayList<>(columns);
    partitionValues = PartitionValue.parsePath(options.partitionPath(), columns);
    partitionValues.forEach(value -> unpartitionedColumns.remove(value.column()));
    columnNames =
        columns.stream()
            .map(column -> FieldLayout.normalizeName(column.name()))
            .collect(Collectors.toSet());
  }

  /** Returns the columns that the fields of {@code row} fill by position, if their count fits. */
  @Nullable List<Column> findPositionalColumns(LeadingRow row) {
    if (!unpartitionedColumns.isEmpty()
        && row.hasFieldCount(unpartitionedColumns.size())
        && !repeatsPartitionValues(row)) {
      return unpartitionedColumns;
    }
    return row.hasFieldCount(columns.size()) ? columns : null;
  }

  private boolean repeatsPartitionValues(LeadingRow row) {
    return row.hasFieldCount(columns.size())
        && partitionValues.stream()
            .allMatch(
                value -> row.fields().get(columns.indexOf(value.column())).equals(value.text()));
  }

  /**
   * Returns whether the blank fields at the end of {@code row} could be NULLs or a trailing
   * separator, and the two readings put its values in different columns.
   */
  boolean hasAmbiguousPositions(LeadingRow row) {
    return unpartitionedColumns.equals(findPositionalColumns(row))
        && row.hasFieldCount(columns.size())
        && !unpartitionedColumns.equals(columns.subList(0, unpartitionedColumns.size()));
  }

  long countColumnNames(LeadingRow row) {
    return row.fields().stream()
        .map(FieldLayout::normalizeName)
        .filter(columnNames::contains)
        .distinct()
        .count();
  }

  /** Returns whether {@code row} could be a header that names columns. */
  boolean isPossibleHeader(LeadingRow row, boolean isFirstRow) {
    long nameCount = countColumnNames(row);
    if (nameCount == 0 || hasMostlyColumnNames(row) || isHeaderRequired()) {
      return nameCount > 0;
    }
    return (isFirstRow || 2 * nameCount >= row.listValues().size())
        && (!hasTypedValue(row) || hasLabelForTypedColumn(row));
  }

  /** Returns whether a {@linkplain #isPossibleHeader possible header} cannot be data. */
  boolean isCertainHeader(LeadingRow row) {
    if (isHeaderRequired() || countColumnNames(row) == columns.size()) {
      return true;
    }
    if (findPositionalColumns(row) != null && !hasLabelForTypedColumn(row)) {
      return hasMostlyColumnNames(row) && countColumnNames(row) >= Math.min(2, row.fields().size());
    }
    return hasMostlyColumnNames(row)
        || row.listValues().stream().allMatch(value -> LETTER.matcher(value).find());
  }

  private boolean isHeaderRequired() {
    return options.header() == InputOptions.Header.MATCH;
  }

  private boolean hasMostlyColumnNames(LeadingRow row) {
    long nameCount = countColumnNames(row);
    return 2 * nameCount > row.listValues().size() || nameCount == columns.size();
  }

  /** Returns whether {@code row}, which is above {@code header}, is too narrow to be data. */
  static boolean isTitle(LeadingRow row, LeadingRow header) {
    List<String> values = row.listValues();
    int headerValueCount = header.listValues().size();
    String first = values.getFirst();
    // A dialed number and a header can start with # too.
    if (first.matches("sep=.?")
        || (first.startsWith("#") && !row.hasFieldCount(header.trimFields().size()))) {
      return true;
    }
    if (values.size() == 1) {
      return headerValueCount > 1 && (row.fields().size() == 1 || LETTER.matcher(first).find());
    }
    return !NUMBER_START.matcher(first).lookingAt()
        && ((values.size() == 2 && first.endsWith(":"))
            || (2 * values.size() < headerValueCount
                && row.fields().size() < header.trimFields().size()));
  }

  static boolean hasOnlyTypeNames(LeadingRow row) {
    List<String> values = row.listValues();
    return values.size() > 1
        && values.stream().allMatch(value -> TYPE_NAME.matcher(value).matches());
  }

  /** Returns whether {@code row} may be the dashes that sqlcmd and SQL*Plus put below a header. */
  boolean isUnderline(LeadingRow row, LeadingRow header) {
    List<String> values = row.listValues();
    List<String> names = header.listValues();
    // A single dash is also a common placeholder, so it must underline a name of one character.
    return values.size() >= names.size()
        && IntStream.range(0, values.size())
            .allMatch(index ->
                DASHES.matcher(values.get(index)).matches()
                    && !values.get(index).equals(options.dialect().nullText())
                    && (values.get(index).length() > 1
                        || index >= names.size()
                        || names.get(index).length() == 1));
  }

  /** Returns whether, by position, a column that is not text has a value of its type. */
  boolean hasTypedValue(LeadingRow row) {
    return hasTypedField(row, false);
  }

  /** Returns whether, by position, a column that is not text has a word that it cannot hold. */
  boolean hasLabelForTypedColumn(LeadingRow row) {
    return hasTypedField(row, true);
  }

  private boolean hasTypedField(LeadingRow row, boolean isLabelExpected) {
    List<Column> rowColumns = findPositionalColumns(row);
    for (int index = 0; rowColumns != null && index < rowColumns.size(); index++) {
      Column column = rowColumns.get(index);
      String value = row.fields().get(index).strip();
      if (column.type().kind() != TypeKind.TEXT
          && !value.isEmpty()
          && !value.equals(options.dialect().nullText())
          && isLabel(column, value) == isLabelExpected) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code row}, which has a field more than {@code layout}, fits the columns if
   * two of its values are one that contains {@code delimiter}.
   */
  boolean hasShiftedReading(LeadingRow row, FieldLayout layout, byte delimiter) {
    List<String> fields = row.fields();
    for (int field = layout.fieldCount() - 1; field >= 0; field--) {
      int index = layout.fieldIndexes().indexOf(field);
      Column column = index < 0 ? null : layout.columns().get(index);
      String next = fields.get(field + 1);
      if (next.isBlank()) {
        continue;
      }
      if (column == null || canHoldValue(column, fields.get(field) + (char) delimiter + next)) {
        return true;
      }
      if (!next.equals(options.dialect().nullText()) && !canHoldValue(column, next)) {
        return false;
      }
    }
    return false;
  }

  /** Counts a value that an option would make valid too, such as 1,234. */
  private boolean canHoldValue(Column column, String value) {
    TypeKind kind = column.type().kind();
    return kind == TypeKind.TEXT
        || (kind.isNumeric() && NumberNormalizer.ONE_GROUP.matcher(value).matches())
        || isValidValue(column, value);
  }

  private boolean isLabel(Column column, String value) {
    return !isValidValue(column, value) && !NUMBER_START.matcher(value).lookingAt();
  }

  private boolean isValidValue(Column column, String value) {
    try {
      byte[] bytes = value.getBytes(UTF_8);
      new ValueParser(column, options.valueOptions())
          .parseInto(bytes, 0, bytes.length, new VectorBuilder(column.type(), 1));
      return true;
    } catch (SqlException _) {
      return false;
    }
  }
}
