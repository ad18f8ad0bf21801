package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What the broker learns about one input as a whole: the source of each column, the skipped rows,
 * and the findings of all splits. Thread-safe.
 */
public final class InputReport {
  private final String fileName;
  private final List<String> notices = new ArrayList<>();
  private List<PartitionValue> partitionValues = List.of();
  private String fieldMapping = "";
  private DecodeFindings findings = DecodeFindings.NONE;
  private boolean requiresDecimalPoint;
  private boolean refusesRepeatedHeaders;
  private RowExtent extent = RowExtent.EMPTY;
  private boolean isLoneEndMarker;
  private boolean countsBlankRows = true;

  public InputReport(String fileName) {
    this.fileName = fileName;
  }

  /** Decides the source of each of {@code columns} that is not among {@code fileColumns}. */
  synchronized InputContext resolveColumns(
      List<Column> columns, List<Column> fileColumns, InputOptions options) {
    options.valueOptions().getColumnOptions().checkNames(columns);
    Set<Column> filledColumns = new HashSet<>(fileColumns);
    List<PartitionValue> values = new ArrayList<>();
    for (PartitionValue value : PartitionValue.parsePath(options.partitionPath(), columns)) {
      if (filledColumns.add(value.column())) {
        value.checkValue(fileName, options.valueOptions());
        values.add(value);
      }
    }
    partitionValues = values;
    fieldMapping =
        fileColumns.stream().map(column -> column.id() + " " + column.name()).toList().toString();
    String nullColumnNames =
        columns.stream()
            .filter(column -> !filledColumns.contains(column))
            .map(column -> InputErrors.quoteValue(column.name()))
            .collect(Collectors.joining(", "));
    if (!nullColumnNames.isEmpty()) {
      addNotice("filled missing columns with NULL: " + nullColumnNames);
    }
    return new InputContext(fileName, options.valueOptions(), values);
  }

  /** Describes the mapping by field indexes, which survives the renaming of a column. */
  synchronized void setLayout(FieldLayout layout) {
    fieldMapping = layout.columns().stream().map(Column::id).toList() + " " + layout.fieldIndexes();
  }

  /**
   * Returns a text that differs for two readings of one input if a field went to another column.
   * The catalog stores a hash of it, so its format must never change.
   */
  public synchronized String getFieldMapping() {
    return fieldMapping;
  }

  /** Returns the values that the rows take from the input's path rather than from its bytes. */
  public synchronized List<PartitionValue> getPartitionValues() {
    return partitionValues;
  }

  synchronized void addNotice(String text) {
    notices.add(fileName + ": " + text);
  }

  /** Makes a number such as 1.234 an error unless another number has a decimal point. */
  synchronized void requireDecimalPoint() {
    requiresDecimalPoint = true;
  }

  /** Records that rows around the header were skipped, which would pass for data if repeated. */
  synchronized void refuseRepeatedHeaders() {
    refusesRepeatedHeaders = true;
  }

  public synchronized void addRows(RowExtent splitExtent) {
    extent = extent.merge(splitExtent);
  }

  public synchronized RowExtent getExtent() {
    return extent;
  }

  synchronized void markLoneEndMarker() {
    isLoneEndMarker = true;
  }

  /** Returns whether the input is only an end-of-data marker, which CSV reads as a row. */
  public synchronized boolean isLoneEndMarker() {
    return isLoneEndMarker;
  }

  public synchronized boolean hasRows() {
    return extent.rowCount() > 0;
  }

  /** Records that a decoder may be of protocol version 4, which reports no blank rows. */
  public synchronized void markBlankRowsUncounted() {
    countsBlankRows = false;
  }

  public synchronized boolean countsBlankRows() {
    return countsBlankRows;
  }

  /** Returns whether some row has a field that is not blank. */
  public synchronized boolean hasContent() {
    return extent.rowCount() > findings.blankRowCount();
  }

  public synchronized void addFindings(DecodeFindings splitFindings) {
    findings = findings.merge(splitFindings);
  }

  /** Returns the notices once all splits are decoded, or throws if a value has two readings. */
  public synchronized List<String> finishReport() {
    DecodeFindings.AmbiguousNumber number = findings.ambiguousNumber();
    if (number != null
        && (findings.hasDecimalComma() || (requiresDecimalPoint && !findings.hasDecimalPoint()))) {
      throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, number.message());
    }
    if (refusesRepeatedHeaders && findings.repeatedHeaders().count() > 0) {
      throw InputErrors.createRowError(
          fileName,
          findings.repeatedHeaders().firstRow(),
          "the row repeats the header, so the rows that were skipped around the first one may be"
              + " repeated too; split the file there");
    }
    reportSkippedRows(findings.emptyRows(), "empty row");
    reportSkippedRows(findings.repeatedHeaders(), "repeated header row");
    return List.copyOf(notices);
  }

  private void reportSkippedRows(DecodeFindings.SkippedRows rows, String kind) {
    if (rows.count() == 1) {
      addNotice("skipped the " + kind + " " + rows.firstRow());
    } else if (rows.count() > 1) {
      addNotice("skipped " + rows.count() + " " + kind + "s, the first at row " + rows.firstRow());
    }
  }
}
