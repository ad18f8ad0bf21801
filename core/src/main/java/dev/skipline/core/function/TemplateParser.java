package dev.skipline.core.function;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.function.DateTimeTemplate.Token;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.List;

/**
 * Reads one string with a {@link DateTimeTemplate}. Fields that the input lacks keep their
 * defaults.
 */
final class TemplateParser {
  private final String input;
  private int position;
  private int year;
  private int month = 1;
  private int day = 1;
  private int dayOfYear;
  private int hour;
  private int minute;
  private long microOfMinute;
  private boolean usesTwelveHours;
  private boolean isAfternoon;
  private boolean isBeforeCommonEra;
  private int offsetSign;
  private long offsetMinutes;

  TemplateParser(DateTimeTemplate template, String input) {
    this.input = input.strip();
    List<Token> tokens = template.getTokens();
    for (int i = 0; i < tokens.size() && position < this.input.length(); i++) {
      Token token = tokens.get(i);
      if (token.keyword().isEmpty()) {
        skipLiteral(token.text());
        continue;
      }
      while (this.input.startsWith(" ", position)) {
        position++;
      }
      if (token.getWidth() > 0) {
        readNumericField(
            token, !token.fillMode() && i + 1 < tokens.size() && tokens.get(i + 1).getWidth() > 0);
      } else {
        readTextField(token);
      }
    }
  }

  long getEpochDay() {
    int signedYear = isBeforeCommonEra ? 1 - year : year;
    if (dayOfYear == 0) {
      return Timestamps.toEpochDay(signedYear, month, day);
    }
    long epochDay = Timestamps.toEpochDay(signedYear, 1, 1) + dayOfYear - 1;
    if (epochDay > Timestamps.toEpochDay(signedYear, 12, 31)) {
      throw SqlException.of(
          SqlState.DATETIME_FIELD_OVERFLOW, "day of year %d is out of range", dayOfYear);
    }
    return epochDay;
  }

  long getInstant(ZoneOffsets zone) {
    if (usesTwelveHours && (hour < 1 || hour > 12)) {
      throw SqlException.of(
          SqlState.INVALID_DATETIME_FORMAT, "hour \"%d\" is invalid for the 12-hour clock", hour);
    }
    int hourOfDay = usesTwelveHours ? hour % 12 + (isAfternoon ? 12 : 0) : hour;
    long local =
        getEpochDay() * MICROS_PER_DAY + Timestamps.toMicroOfDay(hourOfDay, minute, microOfMinute);
    return Timestamps.checkTimestamp(
        offsetSign == 0
            ? zone.toInstant(local)
            : local - offsetSign * offsetMinutes * MICROS_PER_MINUTE);
  }

  /** A letter or digit of the template skips any character; a separator skips only a separator. */
  private void skipLiteral(String literal) {
    for (int i = 0; i < literal.length() && position < input.length(); i++) {
      if (Character.isLetterOrDigit(literal.charAt(i))
          || !Character.isLetterOrDigit(input.charAt(position))) {
        position++;
      }
    }
  }

  private void readNumericField(Token token, boolean isFixedWidth) {
    int start = position;
    boolean isFraction = DateTimeTemplate.isFraction(token.keyword());
    int value = readNumber(token, isFixedWidth || isFraction ? token.getWidth() : 9);
    int digitCount = position - start;
    position += token.ordinalSuffix().length();
    if (isFraction) {
      microOfMinute += value * Decimals.getPowerOfTen(6 - digitCount);
      return;
    }
    switch (token.keyword()) {
      case "YYYY" -> year = value;
      // An abbreviated year is the one nearest to 2020.
      case "YYY", "YY", "Y" ->
          year =
              digitCount >= 4
                  ? value
                  : value + (value >= 520 ? 1000 : value >= 70 && value < 100 ? 1900 : 2000);
      case "MM" -> month = Math.max(1, value);
      case "DD" -> day = Math.max(1, value);
      case "DDD" -> dayOfYear = value;
      case "HH24" -> hour = value;
      case "HH12", "HH" -> {
        hour = value;
        usesTwelveHours = true;
      }
      case "MI" -> minute = value;
      case "SS" -> microOfMinute += value * MICROS_PER_SECOND;
      case "TZM" -> offsetMinutes += value;
      case "Q", "D" -> {}
      default -> throw token.createUnsupportedError();
    }
  }

  private void readTextField(Token token) {
    int nameLength = token.keyword().equals("MON") || token.keyword().equals("DY") ? 3 : 9;
    switch (token.keyword()) {
      case "MONTH", "MON" -> month = readName(token, List.of(Month.values()), nameLength) + 1;
      case "DAY", "DY" -> readName(token, List.of(DayOfWeek.values()), nameLength);
      case "AM", "PM", "A.M.", "P.M." -> {
        isAfternoon = readName(token, List.of("AM", "A.M.", "PM", "P.M."), nameLength) >= 2;
        usesTwelveHours = true;
      }
      case "BC", "AD" -> isBeforeCommonEra = readName(token, List.of("BC", "AD"), nameLength) == 0;
      case "TZH" -> {
        offsetSign = input.startsWith("-", position) ? -1 : 1;
        skipLiteral("+");
        offsetMinutes += 60L * readNumber(token, 2);
      }
      default -> throw token.createUnsupportedError();
    }
  }

  private int readNumber(Token token, int maxDigits) {
    int start = position;
    while (position < Math.min(input.length(), start + maxDigits)
        && input.charAt(position) >= '0'
        && input.charAt(position) <= '9') {
      position++;
    }
    if (position == start) {
      throw createValueError(token);
    }
    return Integer.parseInt(input, start, position, 10);
  }

  /** Returns the index of the name whose first {@code maxLength} characters come next. */
  private int readName(Token token, List<?> names, int maxLength) {
    for (int index = 0; index < names.size(); index++) {
      String name = names.get(index).toString();
      int length = Math.min(maxLength, name.length());
      if (input.regionMatches(true, position, name, 0, length)) {
        position += length;
        return index;
      }
    }
    throw createValueError(token);
  }

  private SqlException createValueError(Token token) {
    return SqlException.of(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value \"%.20s\" for \"%s\"",
        input.substring(position),
        token.text());
  }
}
