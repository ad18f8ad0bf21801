package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Recognizes the CSV fields that a spreadsheet could run as a function or link. */
public final class SpreadsheetText {
  /** The first UTF-8 byte of the full-width forms of ASCII, and of a byte order mark. */
  private static final byte FULL_WIDTH_FIRST_BYTE = (byte) 0xEF;

  /**
   * An operator and an operand, after any characters that a spreadsheet may trim. East Asian
   * spreadsheets also accept full-width operators.
   */
  private static final Pattern FORMULA_START =
      Pattern.compile("[\\x00-\\x20\\x{FEFF}]*+[=+\\-@\\uFF1D\\uFF0B\\uFF0D\\uFF20](?s:.)");

  /** A function, reference or link needs a name, which a number or phone number lacks. */
  private static final Pattern SIGNED_DIGITS =
      Pattern.compile("\\s*+[+-][0-9+\\-().,:/%\\s\\h\\p{Pd}]*+(?:(?<=[0-9.])[eE][+-]?\\d++)?");

  /**
   * A separator after which a formula starts, for a spreadsheet that does not split at commas and
   * thus ignores the field's quotes. Its cell extends over the next fields, so only a number that
   * ends in a digit is harmless.
   */
  private static final Pattern INNER_FORMULA_START =
      Pattern.compile(
          "[;\\t\\r\\n](?=[\\x00-\\x20\\x{FEFF}\"&&[^\\t\\r\\n]]*+[=+\\-@\\uFF1D\\uFF0B\\uFF0D\\uFF20])"
              + "(?! *+[+-][0-9+\\-().,:/% ]*+(?<=[0-9])(?:[;\\t\\r\\n]|\\z))");

  private SpreadsheetText() {}

  /**
   * Returns the UTF-8 field {@code bytes[start..end)} with an apostrophe before each formula, or
   * null if it has none. It gains at most one byte per byte.
   *
   * @param isText false for a type such as an interval, whose leading sign stays
   */
  public static byte @Nullable [] escapeFormulas(byte[] bytes, int start, int end, boolean isText) {
    boolean startsWithFormula = isText && isFormula(bytes, start, end);
    boolean hasSeparator = false;
    for (int index = start; index < end && !hasSeparator; index++) {
      hasSeparator =
          isAlternativeSeparator(bytes[index]) || bytes[index] == '\n' || bytes[index] == '\r';
    }
    if (!startsWithFormula && !hasSeparator) {
      return null;
    }
    String text = new String(bytes, start, end - start, UTF_8);
    String escaped =
        (startsWithFormula ? "'" : "") + INNER_FORMULA_START.matcher(text).replaceAll("$0'");
    return escaped.length() == text.length() ? null : escaped.getBytes(UTF_8);
  }

  /** Returns whether the UTF-8 text {@code bytes[start..end)} needs a leading apostrophe. */
  public static boolean isFormula(byte[] bytes, int start, int end) {
    if (start == end || !mayStartFormula(bytes[start]) || isSignedInteger(bytes, start, end)) {
      return false;
    }
    String text = new String(bytes, start, end - start, UTF_8);
    return FORMULA_START.matcher(text).lookingAt() && !SIGNED_DIGITS.matcher(text).matches();
  }

  /** Saves the regular expressions for most phone numbers. */
  private static boolean isSignedInteger(byte[] bytes, int start, int end) {
    boolean matches = bytes[start] == '+' || bytes[start] == '-';
    for (int index = start + 1; matches && index < end; index++) {
      matches = bytes[index] >= '0' && bytes[index] <= '9';
    }
    return matches;
  }

  /** Returns whether a spreadsheet may split fields at {@code character} as well as at commas. */
  public static boolean isAlternativeSeparator(byte character) {
    return character == ';' || character == '\t';
  }

  /**
   * Returns whether a split at {@code bytes[index]} could start a formula, so quotes are needed.
   */
  public static boolean mayPrecedeFormula(byte[] bytes, int index, int end) {
    return isAlternativeSeparator(bytes[index])
        && index + 1 < end
        && mayStartFormula(bytes[index + 1]);
  }

  private static boolean mayStartFormula(byte first) {
    return switch (first) {
      case '=', '+', '-', '@', FULL_WIDTH_FIRST_BYTE -> true;
      default -> first >= 0 && first <= ' ';
    };
  }
}
