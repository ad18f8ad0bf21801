package dev.skipline.server.client;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints CSV with a header. As in COPY, NULL is an empty field and the empty string is quoted. */
final class CsvPrinter implements ResultPrinter {
  /** The unclosed quote makes a strict CSV parser fail. */
  static final String FAILURE_MARKER = "\"incomplete result: the statement failed\n";

  /** Text that a spreadsheet would evaluate. A signed number, such as a phone number, is inert. */
  private static final Pattern FORMULA_START =
      Pattern.compile("(?![+-][0-9.]++(?:[eE][+-]?\\d++)?\\z)(?:[\\t\\r]|\\s*+[=+\\-@])");

  private final Writer output;
  private final List<ResultColumn> columns;
  private final boolean escapesFormulas;
  private final CsvWriter csv;

  CsvPrinter(Writer output, List<ResultColumn> columns, boolean escapesFormulas) {
    this.output = output;
    this.columns = columns;
    this.escapesFormulas = escapesFormulas;
    csv =
        CsvWriter.builder()
            .lineDelimiter(LineDelimiter.LF)
            .quoteStrategy(QuoteStrategies.EMPTY)
            .build(output);
    csv.writeRecord(columns.stream().map(column -> escapeFormula(column.name())).toList());
  }

  @Override
  public void printRow(List<@Nullable String> values) {
    CsvWriter.CsvWriterRecord record = csv.writeRecord();
    for (int index = 0; index < values.size(); index++) {
      String value = values.get(index);
      record.writeField(
          value != null && columns.get(index).kind() == ValueKind.TEXT
              ? escapeFormula(value)
              : value);
    }
    record.endRecord();
  }

  @Override
  public void finishResult() throws IOException {
    csv.flush();
  }

  @Override
  public void abortResult() throws IOException {
    csv.flush();
    output.write(FAILURE_MARKER);
  }

  private String escapeFormula(String text) {
    return escapesFormulas && FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
  }
}
