package dev.skipline.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.type.SpreadsheetText;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prints CSV with a header. As in COPY, NULL is an empty field and the empty string is quoted.
 * Values are copied as bytes, because decoding and encoding them would dominate an export.
 */
final class CsvPrinter implements ResultPrinter {
  /** The unclosed quote makes a strict CSV parser fail. */
  static final String FAILURE_MARKER = "\"incomplete result: the statement failed\n";

  /** COPY FROM takes this for the end of the data unless it is quoted. */
  private static final byte[] END_OF_DATA_MARKER = {'\\', '.'};

  private final OutputStream output;
  private final boolean escapesFormulas;
  private final boolean[] isText;
  private byte[] line = new byte[1];

  CsvPrinter(OutputStream output, List<ResultColumn> columns, boolean escapesFormulas)
      throws IOException {
    this.output = output;
    this.escapesFormulas = escapesFormulas;
    isText = new boolean[columns.size()];
    Arrays.fill(isText, true);
    printRow(columns.stream().map(column -> column.name().getBytes(UTF_8)).toArray(byte[][]::new));
    for (int index = 0; index < columns.size(); index++) {
      isText[index] = columns.get(index).kind() == ValueKind.TEXT;
    }
  }

  @Override
  public void printRow(byte[] @Nullable [] values) throws IOException {
    int position = 0;
    for (int index = 0; index < values.length; index++) {
      byte[] value = values[index];
      if (value != null && escapesFormulas) {
        value =
            requireNonNullElse(
                SpreadsheetText.escapeFormulas(value, 0, value.length, isText[index]), value);
      }
      line = ByteArrays.grow(line, position + (value == null ? 1 : 2 * value.length + 4), position);
      if (value != null) {
        position = writeField(value, position);
      }
      line[position++] = ',';
    }
    int length = Math.max(1, position);
    line[length - 1] = '\n';
    output.write(line, 0, length);
  }

  @Override
  public void finishResult() {}

  @Override
  public void abortResult() throws IOException {
    output.write(FAILURE_MARKER.getBytes(UTF_8));
  }

  private int writeField(byte[] value, int start) {
    // Some parsers take an unquoted # at the start of a line for a comment.
    if (value.length == 0
        || (start == 0 && (value[0] == '#' || Arrays.equals(value, END_OF_DATA_MARKER)))) {
      return writeQuoted(value, start);
    }
    for (int index = 0; index < value.length; index++) {
      byte character = value[index];
      if (character == ','
          || character == '"'
          || character == '\n'
          || character == '\r'
          || SpreadsheetText.mayPrecedeFormula(value, index, value.length)) {
        return writeQuoted(value, start);
      }
      line[start + index] = character;
    }
    return start + value.length;
  }

  private int writeQuoted(byte[] value, int position) {
    line[position++] = '"';
    for (byte character : value) {
      if (character == '"') {
        line[position++] = '"';
      }
      line[position++] = character;
    }
    line[position] = '"';
    return position + 1;
  }
}
