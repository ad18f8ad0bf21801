package dev.skipline.formats;

import java.util.List;

/**
 * The syntax of a CSV input or of an input in PostgreSQL's text format.
 *
 * @param terminator LF, which a CR may precede, or CR
 * @param isPadded whether a space after a delimiter belongs to the delimiter
 * @param forceNullColumns names of columns in which a quoted {@code nullText} is NULL too, or "*"
 * @param forceNotNullColumns names of columns in which {@code nullText} is not NULL, or "*"
 * @param isLenient whether empty rows and the spellings of {@link ValueParser} are accepted
 */
public record TextDialect(
    boolean isCsv,
    byte delimiter,
    byte quote,
    byte escape,
    byte terminator,
    boolean isPadded,
    String nullText,
    List<String> forceNullColumns,
    List<String> forceNotNullColumns,
    boolean isLenient) {
  /** The quote of a dialect without quoting. UTF-8 never contains this byte. */
  static final byte NO_QUOTE = (byte) 0xff;

  /** Spreadsheets separate fields with semicolons in the locales that have a decimal comma. */
  boolean suggestsDecimalComma() {
    return isLenient && delimiter == ';';
  }

  TextDialect withSeparators(byte newDelimiter, byte newTerminator, boolean newIsPadded) {
    return new TextDialect(
        isCsv,
        newDelimiter,
        quote,
        escape,
        newTerminator,
        newIsPadded,
        nullText,
        forceNullColumns,
        forceNotNullColumns,
        isLenient);
  }
}
