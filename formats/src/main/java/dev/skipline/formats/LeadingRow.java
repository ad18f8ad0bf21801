package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the first rows of a CSV or text input, as one dialect reads it.
 *
 * @param end the records of the input up to and including this one
 */
record LeadingRow(List<String> fields, InputBlockReader.Records end) {
  /**
   * Returns up to {@code maxRowCount} rows of {@code bytes[0..length)} that follow {@code start},
   * stopping before one that {@code dialect} cannot read.
   *
   * @throws SqlException if that is the first row
   */
  static List<LeadingRow> readRows(
      byte[] bytes,
      int length,
      InputBlockReader.Records start,
      TextDialect dialect,
      int maxRowCount) {
    RecordTokenizer tokenizer = new RecordTokenizer(dialect);
    tokenizer.startBlock(
        Arrays.copyOfRange(bytes, start.byteCount(), length), length - start.byteCount());
    List<LeadingRow> rows = new ArrayList<>();
    while (tokenizer.hasRecord() && rows.size() < maxRowCount) {
      tokenizer.truncateFields(0);
      try {
        tokenizer.readRecord();
      } catch (SqlException failure) {
        if (rows.isEmpty()) {
          throw failure;
        }
        break;
      }
      rows.add(
          new LeadingRow(
              IntStream.range(0, tokenizer.getFieldCount()).mapToObj(tokenizer::getText).toList(),
              new InputBlockReader.Records(
                  start.byteCount() + tokenizer.getPosition(),
                  start.recordCount() + rows.size() + 1)));
    }
    return rows;
  }

  int getNumber() {
    return end.recordCount();
  }

  /** Returns the fields that are not blank. */
  List<String> listValues() {
    return fields.stream().filter(field -> !field.isBlank()).map(String::strip).toList();
  }

  /** Returns the fields up to the last that is not blank. */
  List<String> trimFields() {
    int count = fields.size();
    while (count > 0 && fields.get(count - 1).isBlank()) {
      count--;
    }
    return fields.subList(0, count);
  }

  /** Returns whether the row has {@code count} fields, apart from blank ones at its end. */
  boolean hasFieldCount(int count) {
    return fields.size() >= count && trimFields().size() <= count;
  }

  String quoteValues() {
    return InputErrors.quoteValue(String.join(", ", listValues()));
  }
}
