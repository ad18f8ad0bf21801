package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the numbers of one column, as people and spreadsheets spell them, into PostgreSQL's
 * syntax. A spelling with two readings is refused unless an option decides between them.
 */
final class NumberNormalizer {
  private static final Pattern DECIMAL_POINT = compileNumber("[, '\u2019]", "\\.");
  private static final Pattern DECIMAL_COMMA = compileNumber("[. '\u2019]", ",");
  static final Pattern ONE_GROUP =
      Pattern.compile("[\\s\\p{Z}]*[+\u2212-]?[1-9]\\d{0,2}[.,]\\d{3}[\\s\\p{Z}]*");

  private final DataType type;
  private final String separator;
  private boolean hasDecimalComma;

  /**
   * @param separator the decimal separator; empty if unspecified
   */
  NumberNormalizer(DataType type, String separator) {
    this.type = type;
    this.separator = separator;
  }

  private static Pattern compileNumber(String groupSeparator, String decimalSeparator) {
    return Pattern.compile(
        "(?<whole>[+-]?(?:[1-9]\\d{0,2}(?<group>"
            + groupSeparator
            + ")\\d{3}(?:\\k<group>\\d{3}){0,11}|\\d*))(?:"
            + decimalSeparator
            + "(?<fraction>\\d*))?(?<exponent>(?:[eE][+-]?\\d+)?)");
  }

  static SqlException createSeparatorError() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "the number could have a fraction or grouped digits; use --decimal-separator");
  }

  /** Returns whether some number so far had no reading with a decimal point. */
  boolean hasDecimalComma() {
    return hasDecimalComma;
  }

  /** Returns whether the value is a number such as 1.234, whose point may group digits instead. */
  boolean hasAmbiguousPoint(byte[] bytes, int start, int end) {
    if (!type.kind().isNumeric() || !separator.isEmpty()) {
      return false;
    }
    int digitsEnd = end;
    while (digitsEnd > start && bytes[digitsEnd - 1] < '0') {
      digitsEnd--;
    }
    return digitsEnd - start > 4
        && bytes[digitsEnd - 4] == '.'
        && bytes[start] != '0'
        && (digitsEnd - start <= 7 || bytes[digitsEnd - 8] < '0' || bytes[digitsEnd - 7] < '0')
        && ONE_GROUP.matcher(new String(bytes, start, end - start, UTF_8)).matches();
  }

  /** Returns whether the value is a number such as 0.5, whose point cannot group digits. */
  static boolean hasDecimalPoint(byte[] bytes, int start, int end) {
    for (int index = start; index < end; index++) {
      if (bytes[index] == '.') {
        String value = new String(bytes, start, end - start, UTF_8).strip().replace('\u2212', '-');
        return DECIMAL_POINT.matcher(value).matches() && !DECIMAL_COMMA.matcher(value).matches();
      }
    }
    return false;
  }

  /** Returns {@code text} in PostgreSQL's syntax if its spelling is known, otherwise unchanged. */
  String normalizeNumber(String text) {
    String value = text.replace('\u2212', '-');
    String withPoint = separator.equals(",") ? null : readNumber(DECIMAL_POINT, value);
    // A lone point is a decimal point, as in PostgreSQL. In an integer it may group digits.
    boolean allowsComma =
        separator.equals(",")
            || (separator.isEmpty()
                && (value.contains(",")
                    || type.kind().isInteger()
                    || value.indexOf('.') != value.lastIndexOf('.')));
    String withComma = allowsComma ? readNumber(DECIMAL_COMMA, value) : null;

    if (separator.isEmpty() && allowsComma && ONE_GROUP.matcher(value).matches()) {
      throw createSeparatorError();
    }
    hasDecimalComma |= withPoint == null && withComma != null;
    if (withComma == null && separator.equals(",") && value.contains(".")) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "not a number with the decimal separator \",\"");
    }
    return withPoint != null ? withPoint : Objects.requireNonNullElse(withComma, value);
  }

  /** Returns the reading of {@code value} under {@code pattern}, if the type can hold it. */
  private @Nullable String readNumber(Pattern pattern, String value) {
    Matcher number = pattern.matcher(value);
    // Scientific notation never groups digits, so the comma of 1,234E+05 starts the fraction.
    if (!number.matches()
        || (number.group("group") != null && !number.group("exponent").isEmpty())) {
      return null;
    }
    String whole = number.group("whole").replaceAll("[^\\d+-]", "");
    String fraction = Objects.requireNonNullElse(number.group("fraction"), "");
    String exponent = number.group("exponent");
    if (type.kind().isInteger()) {
      // An exponent in an integer is the mark of an identifier that a spreadsheet has rounded.
      return fraction.matches("0*") && exponent.isEmpty() ? whole : null;
    }
    return whole + (fraction.isEmpty() ? "" : "." + fraction) + exponent;
  }
}
