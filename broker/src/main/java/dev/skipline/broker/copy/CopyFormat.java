package dev.skipline.broker.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.ColumnListText;
import dev.skipline.core.type.SpreadsheetText;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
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

  /** Whether text that a spreadsheet could run gets a leading apostrophe. */
  final boolean escapesFormulas;

  final byte delimiter;
  final byte[] nullText;

  /** Text without these bytes is written unchanged, unless it must be quoted as a whole. */
  final boolean[] specialBytes = new boolean[256];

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
    escapesFormulas =
        csv
            && SettingValues.parseBooleanOption(
                "escape_formulas", reader.apply("escape_formulas", "off"));
    delimiter = parseCharacter("delimiter", reader.apply("delimiter", csv ? "," : "\t"));
    nullText = reader.apply("null", csv ? "" : "\\N").getBytes(UTF_8);
    SqlLimits.checkCount(nullText.length, SqlLimits.MAX_SETTING_LENGTH, "bytes in the NULL option");
    quote = csv ? parseCharacter("quote", reader.apply("quote", "\"")) : 0;
    escape = csv ? parseCharacter("escape", reader.apply("escape", Character.toString(quote))) : 0;
    String forceQuote = csv ? reader.apply("force_quote", "") : "";
    if (!forceQuote.isEmpty()) {
      forceQuotedColumns.addAll(
          forceQuote.equals(ColumnListText.WILDCARD)
              ? columnNames
              : ColumnListText.parseNames(forceQuote));
    }
    if (!unused.isEmpty()) {
      throw SqlErrors.createUnsupportedError(
          "COPY TO option " + unused.keySet() + " in format " + format);
    }
    if (!columnNames.containsAll(forceQuotedColumns)) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "FORCE_QUOTE names a column that COPY does not return");
    }
    if (delimiter == quote
        || hasSpecialCharacter(nullText, 0, nullText.length)
        || (!csv && Character.toString(delimiter).matches("[\\\\.a-z0-9]"))) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "COPY delimiter, quote and null representation would be ambiguous");
    }
    ESCAPED_CHARACTERS.chars().forEach(character -> specialBytes[character] = true);
    specialBytes[delimiter] = true;
    specialBytes[quote] = true;
    for (int character = 0; escapesFormulas && character < specialBytes.length; character++) {
      specialBytes[character] |= SpreadsheetText.isAlternativeSeparator((byte) character);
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

  /**
   * Writes {@code text[start..end)} to {@code line[position..]}, quoted or escaped as the format
   * requires, and returns the end. That takes at most twice its length plus two bytes.
   */
  int writeField(byte[] text, int start, int end, boolean forceQuoted, byte[] line, int position) {
    if (!csv) {
      return writeEscaped(text, start, end, line, position);
    }
    if (forceQuoted
        || hasSpecialCharacter(text, start, end)
        || Arrays.equals(text, start, end, nullText, 0, nullText.length)
        || Arrays.equals(text, start, end, END_OF_DATA_MARKER, 0, END_OF_DATA_MARKER.length)) {
      return writeQuoted(text, start, end, line, position);
    }
    System.arraycopy(text, start, line, position, end - start);
    return position + end - start;
  }

  /** Like {@link #writeField}, with ESCAPE_FORMULAS, which may double the length of the text. */
  int writeText(
      byte[] text,
      int start,
      int end,
      boolean isText,
      boolean forceQuoted,
      byte[] line,
      int position) {
    byte[] escaped =
        escapesFormulas ? SpreadsheetText.escapeFormulas(text, start, end, isText) : null;
    return escaped == null
        ? writeField(text, start, end, forceQuoted, line, position)
        : writeField(escaped, 0, escaped.length, forceQuoted, line, position);
  }

  private int writeEscaped(byte[] text, int start, int end, byte[] line, int position) {
    for (int index = start; index < end; index++) {
      byte character = text[index];
      int escapeIndex =
          character >= ' ' && character != '\\' ? -1 : ESCAPED_CHARACTERS.indexOf(character);
      if (escapeIndex >= 0 || character == delimiter) {
        line[position++] = '\\';
      }
      line[position++] = escapeIndex >= 0 ? (byte) ESCAPE_LETTERS.charAt(escapeIndex) : character;
    }
    return position;
  }

  private int writeQuoted(byte[] text, int start, int end, byte[] line, int position) {
    line[position++] = quote;
    for (int index = start; index < end; index++) {
      if (text[index] == quote || text[index] == escape) {
        line[position++] = escape;
      }
      line[position++] = text[index];
    }
    line[position] = quote;
    return position + 1;
  }

  private boolean hasSpecialCharacter(byte[] text, int start, int end) {
    for (int index = start; index < end; index++) {
      byte character = text[index];
      if (character == delimiter
          || character == quote
          || character == '\n'
          || character == '\r'
          || (escapesFormulas && SpreadsheetText.mayPrecedeFormula(text, index, end))) {
        return true;
      }
    }
    return false;
  }
}
