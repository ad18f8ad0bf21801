package dev.skipline.core.function;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.function.DateTimeTemplate.Token;
import dev.skipline.core.function.TemplateFields.Field;
import dev.skipline.core.type.Decimals;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;

/** Reads one string with a {@link DateTimeTemplate}, as leniently as PostgreSQL does. */
final class TemplateParser {
  private static final CharMatcher SPACE = CharMatcher.anyOf(" \t\n\r\f\013");
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');
  private static final CharMatcher SEPARATOR =
      SPACE.or(CharMatcher.anyOf("!\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~")).precomputed();

  private final TemplateFields fields = new TemplateFields();
  private final String input;
  private int position;

  /** After FX, each literal of the template skips exactly one character. */
  private boolean isExact;

  /** How many more characters were skipped since the last field than the template has literals. */
  private int surplusCount;

  /** Whether the current field has all of its digits, because another number follows it. */
  private boolean isFixedWidth;

  private TemplateParser(String input) {
    this.input = input;
  }

  /** The input may end before the template does, and text after the template is ignored. */
  static TemplateFields parseInput(DateTimeTemplate template, String input) {
    TemplateParser parser = new TemplateParser(input);
    List<Token> tokens = template.tokens();
    for (int i = 0; i < tokens.size() && parser.position < input.length(); i++) {
      Token token = tokens.get(i);
      if ((i == 0 || !token.isLiteral()) && !token.keyword().equals("FX")) {
        parser.skipSurplusSpaces();
      }
      if (token.isLiteral()) {
        parser.skipLiteral(token);
      } else {
        parser.isFixedWidth =
            !token.isFillMode()
                && token.ordinalSuffix().isEmpty()
                && i + 1 < tokens.size()
                && startsWithDigit(tokens.get(i + 1));
        parser.readField(token);
        parser.surplusCount = parser.isExact ? parser.surplusCount : 0;
        parser.skipSurplusSpaces();
      }
    }
    return parser.fields;
  }

  private static boolean startsWithDigit(Token token) {
    return token.isLiteral() ? DIGIT.matchesAllOf(token.text()) : token.getWidth() > 0;
  }

  private void skipSurplusSpaces() {
    if (!isExact) {
      surplusCount += skipMatching(SPACE, input.length());
    }
  }

  /** A separator skips only a separator. Another literal skips any character, or a past space. */
  private void skipLiteral(Token token) {
    boolean isSeparator = !token.isQuoted() && SEPARATOR.matchesAllOf(token.text());
    if (!isExact && (isSeparator ? !SEPARATOR.matches(peekCharacter()) : surplusCount > 0)) {
      surplusCount--;
    } else {
      skipCharacter();
    }
  }

  private void readField(Token token) {
    fields.noteCalendar(token);
    if (token.getWidth() > 0) {
      readNumericField(token);
      for (int i = 0; i < token.ordinalSuffix().length() && !token.keyword().equals("TZM"); i++) {
        skipCharacter();
      }
      return;
    }
    int nameLength = token.keyword().equals("MON") || token.keyword().equals("DY") ? 3 : 9;
    switch (token.keyword()) {
      case "FX" -> isExact = true;
      case "MONTH", "MON" ->
          fields.setField(Field.MONTH, readName(token, List.of(Month.values()), nameLength) + 1);
      case "RM" ->
          fields.setField(Field.MONTH, readName(token, DateTimeTemplate.ROMAN_MONTHS, 4) + 1);
      case "DAY", "DY" ->
          fields.setWeekday((readName(token, List.of(DayOfWeek.values()), nameLength) + 1) % 7);
      case "AM", "PM" -> fields.setHalfDay(readName(token, List.of("AM", "PM"), 2));
      case "A.M.", "P.M." -> fields.setHalfDay(readName(token, List.of("A.M.", "P.M."), 4));
      case "AD", "BC" -> fields.setField(Field.ERA, readName(token, List.of("AD", "BC"), 2));
      case "A.D.", "B.C." ->
          fields.setField(Field.ERA, readName(token, List.of("A.D.", "B.C."), 4));
      case "TZH" -> readOffsetHours(token);
      default -> throw token.createUnsupportedError();
    }
  }

  private void readNumericField(Token token) {
    int start = position;
    int value = token.keyword().equals("Y,YYY") ? readGroupedYear(token) : readNumber(token);
    int length = position - start;
    switch (token.keyword()) {
      case "YYYY", "IYYY", "Y,YYY", "YYY", "IYY", "YY", "IY", "Y", "I" ->
          fields.setYear(value, token.getWidth(), length);
      case "HH12", "HH" -> fields.setTwelveHourClockHour(value);
      case "ID" -> fields.setIsoWeekday(value);
      case "TZM" -> fields.setOffsetMinutes(value);
      case "Q" -> {}
      case "MS" -> fields.setFraction(Field.MILLISECOND, value, getScale(3, length));
      case "US", "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" -> {
        fields.setFraction(Field.MICROSECOND, value, getScale(6, length));
        if (!token.keyword().equals("US")) {
          fields.setPrecision(token.getWidth());
        }
      }
      default -> fields.setField(Field.fromKeyword(token.keyword()), value);
    }
  }

  private static long getScale(int digitCount, int length) {
    return Decimals.getPowerOfTen(Math.max(0, digitCount - length));
  }

  /** A separator of the template may have skipped the minus sign. */
  private void readOffsetHours(Token token) {
    char first = peekCharacter();
    boolean hasSign = first == '+' || first == '-' || first == ' ';
    boolean isNegative =
        hasSign ? first == '-' : surplusCount > 0 && input.charAt(position - 1) == '-';
    position += hasSign ? 1 : 0;
    fields.setOffsetHours(isNegative, readNumber(token, 2));
  }

  private int readGroupedYear(Token token) {
    int start = position;
    int digitCount = skipMatching(DIGIT, start + 2);
    if (digitCount == 0 || peekCharacter() != ',') {
      throw createValueError(token);
    }
    position++;
    if (skipMatching(DIGIT, position + 3) < 3) {
      throw createValueError(token);
    }
    return Integer.parseInt(input.substring(start, position).replace(",", ""));
  }

  private int readNumber(Token token) {
    return readNumber(token, token.keyword().equals("SSSSS") ? 5 : token.getWidth());
  }

  /** Reads optional spaces, an optional sign and digits. The sign counts toward {@code width}. */
  private int readNumber(Token token, int width) {
    skipMatching(SPACE, input.length());
    int start = position;
    int limit = isFixedWidth ? start + width : input.length();
    position += peekCharacter() == '+' || peekCharacter() == '-' ? 1 : 0;
    if (skipMatching(DIGIT, limit) == 0 || (isFixedWidth && position < limit)) {
      position = start;
      throw createValueError(token);
    }
    try {
      return Integer.parseInt(input, start, position, 10);
    } catch (NumberFormatException _) {
      throw SqlException.of(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "value for \"%s\" in source string is out of range",
          token.text());
    }
  }

  /** Reads the longest of {@code names}, each cut to {@code maxLength}, and returns its index. */
  private int readName(Token token, List<?> names, int maxLength) {
    String text =
        Ascii.toUpperCase(
            input.substring(position, Math.min(input.length(), position + maxLength)));
    int bestIndex = -1;
    int bestLength = 0;
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).toString();
      int length = Math.min(maxLength, name.length());
      if (length > bestLength && text.regionMatches(0, name, 0, length)) {
        bestIndex = index;
        bestLength = length;
      }
    }
    if (bestIndex < 0) {
      throw createValueError(token);
    }
    position += bestLength;
    return bestIndex;
  }

  private char peekCharacter() {
    return position < input.length() ? input.charAt(position) : '\0';
  }

  private void skipCharacter() {
    if (position < input.length()) {
      position += Character.charCount(input.codePointAt(position));
    }
  }

  /** Skips the matching characters before the index {@code limit}, and returns their number. */
  private int skipMatching(CharMatcher matcher, int limit) {
    int start = position;
    while (position < limit && matcher.matches(peekCharacter())) {
      position++;
    }
    return position - start;
  }

  private SqlException createValueError(Token token) {
    return SqlException.of(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"%.20s\" for \"%s\"",
        input.substring(position),
        token.text());
  }
}
