package dev.skipline.planner.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.sql.SqlErrors;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;

/** The text and CSV output formats of COPY TO. */
final class CopyFormat {
  private static final String ESCAPED_CHARACTERS = "\b\f\n\r\t\013\\";
  private static final String ESCAPE_LETTERS = "bfnrtv\\";
  private static final byte[] END_OF_DATA_MARKER = {'\\', '.'};

  final boolean hasHeader;
  final byte delimiter;
  final byte[] nullText;

  private final boolean csv;
  private final byte quote;
  private final byte escape;
  private final Set<String> forceQuotedColumns = new HashSet<>();

  CopyFormat(Map<String, String> options, List<String> columnNames) {
    Map<String, String> unused = new HashMap<>(options);
    BiFunction<String, String, String> reader =
        (name, defaultValue) -> Objects.requireNonNullElse(unused.remove(name), defaultValue);
    String format = Ascii.toLowerCase(reader.apply("format", "text"));
    csv = format.equals("csv");
    if (!csv && !format.equals("text")) {
      throw SqlErrors.createUnsupportedError("COPY TO with format \"" + format + "\"");
    }
    if (SettingValues.parseEncoding(reader.apply("encoding", "UTF8")) == null) {
      throw SqlErrors.createUnsupportedError("COPY TO with an encoding other than UTF8");
    }
    hasHeader = SettingValues.parseBooleanOption("header", reader.apply("header", "off"));
    delimiter = parseCharacter("delimiter", reader.apply("delimiter", csv ? "," : "\t"));
    nullText = reader.apply("null", csv ? "" : "\\N").getBytes(UTF_8);
    quote = csv ? parseCharacter("quote", reader.apply("quote", "\"")) : 0;
    escape = csv ? parseCharacter("escape", reader.apply("escape", Character.toString(quote))) : 0;
    String forceQuote = csv ? reader.apply("force_quote", "") : "";
    forceQuotedColumns.addAll(
        forceQuote.equals("*")
            ? columnNames
            : Splitter.on(',').omitEmptyStrings().splitToList(forceQuote));
    if (!unused.isEmpty()) {
      throw SqlErrors.createUnsupportedError(
          "COPY TO option " + unused.keySet() + " in format " + format);
    }
    if (!columnNames.containsAll(forceQuotedColumns)) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "FORCE_QUOTE names a column that COPY does not return");
    }
    if (delimiter == quote
        || hasSpecialCharacter(nullText, nullText.length)
        || (!csv && Character.toString(delimiter).matches("[\\\\.a-z0-9]"))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY delimiter, quote and null representation would be ambiguous");
    }
  }

  private static byte parseCharacter(String name, String value) {
    if (!value.matches("[\\p{ASCII}&&[^\\r\\n]]")) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY %s must be a single one-byte character other than a line break",
          name);
    }
    return (byte) value.charAt(0);
  }

  boolean isForceQuoted(String columnName) {
    return forceQuotedColumns.contains(columnName);
  }

  /** Appends the text of a value that is not NULL, quoted or escaped as the format requires. */
  void appendField(byte[] field, int length, boolean forceQuoted, ByteArrayList line) {
    if (!csv) {
      appendEscaped(field, length, line);
    } else if (forceQuoted
        || hasSpecialCharacter(field, length)
        || Arrays.equals(field, 0, length, nullText, 0, nullText.length)
        || Arrays.equals(field, 0, length, END_OF_DATA_MARKER, 0, END_OF_DATA_MARKER.length)) {
      appendQuoted(field, length, line);
    } else {
      line.addElements(line.size(), field, 0, length);
    }
  }

  private void appendEscaped(byte[] field, int length, ByteArrayList line) {
    for (int index = 0; index < length; index++) {
      byte character = field[index];
      int escapeIndex =
          character >= ' ' && character != '\\' ? -1 : ESCAPED_CHARACTERS.indexOf(character);
      if (escapeIndex >= 0 || character == delimiter) {
        line.add((byte) '\\');
      }
      line.add(escapeIndex >= 0 ? (byte) ESCAPE_LETTERS.charAt(escapeIndex) : character);
    }
  }

  private void appendQuoted(byte[] field, int length, ByteArrayList line) {
    line.add(quote);
    for (int index = 0; index < length; index++) {
      if (field[index] == quote || field[index] == escape) {
        line.add(escape);
      }
      line.add(field[index]);
    }
    line.add(quote);
  }

  private boolean hasSpecialCharacter(byte[] field, int length) {
    for (int index = 0; index < length; index++) {
      byte character = field[index];
      if (character == delimiter || character == quote || character == '\n' || character == '\r') {
        return true;
      }
    }
    return false;
  }
}
