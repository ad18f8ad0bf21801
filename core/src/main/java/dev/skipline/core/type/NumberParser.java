package dev.skipline.core.type;

import ch.randelshofer.fastdoubleparser.JavaDoubleParser;
import ch.randelshofer.fastdoubleparser.JavaFloatParser;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.math.BigDecimal;

/** Parses booleans and numbers from byte ranges that have no surrounding white space. */
final class NumberParser {
  private NumberParser() {}

  static long parseBoolean(byte[] bytes, int start, int end) {
    int length = end - start;
    // The product tests for both letters without a branch on which one it is.
    if (length == 1 && (bytes[start] - 't') * (bytes[start] - 'f') == 0) {
      return ((long) bytes[start] - 'f') / ('t' - 'f');
    }
    String word =
        switch (length == 0 ? 0 : bytes[start]) {
          case 't', 'T' -> "true";
          case 'f', 'F' -> "false";
          case 'y', 'Y' -> "yes";
          case 'n', 'N' -> "no";
          case '1' -> "1";
          case '0' -> "0";
          case 'o', 'O' -> length == 1 ? "" : (bytes[start + 1] | 0x20) == 'n' ? "on" : "off";
          default -> "";
        };
    boolean isPrefix = length > 0 && length <= word.length();
    for (int i = 1; isPrefix && i < length; i++) {
      isPrefix = (bytes[start + i] | 0x20) == word.charAt(i);
    }
    if (!isPrefix) {
      throw AsciiText.createSyntaxError(TypeKind.BOOLEAN, bytes, start, end);
    }
    return switch (word) {
      case "true", "yes", "on", "1" -> 1;
      default -> 0;
    };
  }

  static long parseInteger(TypeKind kind, byte[] bytes, int start, int end) {
    int position = skipSign(bytes, start, end);
    long magnitude = ByteWords.parseDigits(bytes, position, end);
    long max = Integers.getMaxValue(kind);
    if (magnitude >= 0 && magnitude <= max) {
      return bytes[start] == '-' ? -magnitude : magnitude;
    }
    if (position == end) {
      throw AsciiText.createSyntaxError(kind, bytes, start, end);
    }
    // Accumulates the negated value, because the minimum has no positive counterpart.
    long negated = 0;
    for (; position < end; position++) {
      int digit = bytes[position] - '0';
      if (digit < 0 || digit > 9) {
        throw AsciiText.createSyntaxError(kind, bytes, start, end);
      }
      if (negated <= Long.MIN_VALUE / 10 && (negated < Long.MIN_VALUE / 10 || digit == 9)) {
        throw createRangeError(kind, bytes, start, end);
      }
      negated = negated * 10 - digit;
    }
    boolean negative = bytes[start] == '-';
    if (negated < (negative ? ~max : -max)) {
      throw createRangeError(kind, bytes, start, end);
    }
    return negative ? negated : -negated;
  }

  static long parseDecimal(DataType type, byte[] bytes, int start, int end) {
    long unscaled = 0;
    int digitCount = 0;
    int point = -1;
    int position = skipSign(bytes, start, end);
    for (; position < end; position++) {
      if (AsciiText.isDigit(bytes[position])) {
        unscaled = unscaled * 10 + (bytes[position] - '0');
        digitCount++;
      } else if (bytes[position] == '.' && point < 0) {
        point = position;
      } else {
        break;
      }
    }
    int scale = point < 0 ? 0 : end - point - 1;
    if (position < end
        || digitCount == 0
        || scale > type.scale()
        || digitCount - scale > type.precision() - type.scale()) {
      // An exponent, a value to round, leading zeros or an error.
      BigDecimal value = parseBigDecimal(bytes, start, end);
      long integerDigits = (long) value.precision() - value.scale();
      return integerDigits < -type.scale()
          ? 0
          : Decimals.toUnscaled(
              integerDigits > type.precision() ? Decimals.checkNumeric(value) : value, type);
    }
    unscaled *= Decimals.getPowerOfTen(type.scale() - scale);
    return bytes[start] == '-' ? -unscaled : unscaled;
  }

  static BigDecimal parseNumeric(byte[] bytes, int start, int end) {
    return Decimals.checkNumeric(parseBigDecimal(bytes, start, end));
  }

  private static BigDecimal parseBigDecimal(byte[] bytes, int start, int end) {
    // BigDecimal parses in quadratic time.
    if (end - start > 4 * Decimals.MAX_NUMERIC_DIGITS) {
      throw createRangeError(TypeKind.NUMERIC, bytes, start, end);
    }
    try {
      return new BigDecimal(AsciiText.toLowerCase(bytes, start, end));
    } catch (NumberFormatException _) {
      throw AsciiText.createSyntaxError(TypeKind.NUMERIC, bytes, start, end);
    }
  }

  static double parseFloatingPoint(TypeKind kind, byte[] bytes, int start, int end) {
    // Also keeps Java's type suffixes, as in "1f", from the parser.
    if (start == end
        || !(AsciiText.isDigit(bytes[end - 1]) || bytes[end - 1] == '.')
        || bytes[start] <= ' ') {
      return switch (AsciiText.toLowerCase(bytes, start, end)) {
        case "nan", "+nan", "-nan" -> Double.NaN;
        case "infinity", "+infinity", "inf", "+inf" -> Double.POSITIVE_INFINITY;
        case "-infinity", "-inf" -> Double.NEGATIVE_INFINITY;
        default -> throw AsciiText.createSyntaxError(kind, bytes, start, end);
      };
    }
    double value;
    try {
      value =
          kind == TypeKind.REAL
              ? JavaFloatParser.parseFloat(bytes, start, end - start)
              : JavaDoubleParser.parseDouble(bytes, start, end - start);
    } catch (NumberFormatException _) {
      throw AsciiText.createSyntaxError(kind, bytes, start, end);
    }
    if (Double.isInfinite(value) || (value == 0 && hasNonzeroSignificand(bytes, start, end))) {
      throw createRangeError(kind, bytes, start, end);
    }
    return value;
  }

  private static boolean hasNonzeroSignificand(byte[] bytes, int start, int end) {
    for (int i = start; i < end && !AsciiText.isLetter(bytes[i]); i++) {
      if (bytes[i] > '0') {
        return true;
      }
    }
    return false;
  }

  private static int skipSign(byte[] bytes, int start, int end) {
    return start < end && (bytes[start] == '-' || bytes[start] == '+') ? start + 1 : start;
  }

  private static SqlException createRangeError(TypeKind kind, byte[] bytes, int start, int end) {
    return SqlException.of(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value %s is out of range for type %s",
        AsciiText.quoteInput(bytes, start, end),
        kind.getSqlName());
  }
}
