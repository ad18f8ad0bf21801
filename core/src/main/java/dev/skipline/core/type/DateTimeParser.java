package dev.skipline.core.type;

import static dev.skipline.core.type.AsciiText.isDigit;
import static dev.skipline.core.type.AsciiText.isLetter;
import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.Month;

/**
 * Parses one date or timestamp: {@code date [time] [AM|PM] [zone] [BC|AD]}. The date is year first
 * ({@code 2027-01-08}, {@code 20270108}), month first ({@code 1/8/2027}), or has a month name.
 */
final class DateTimeParser {
  private static final long NO_OFFSET = Long.MIN_VALUE;

  // Each kind of suffix may occur once.
  private static final int ZONE_SUFFIX = 1;
  private static final int HALF_DAY_SUFFIX = 2;
  private static final int ERA_SUFFIX = 4;

  private final TypeKind kind;
  private final byte[] bytes;
  private final int start;
  private final int end;
  private int position;

  /** The length of the number that was read last. */
  private int digitCount;

  private int year;
  private boolean hasShortYear;
  private boolean isBeforeCommonEra;
  private int month;
  private int day;
  private int hour;
  private int minute;
  private long microOfMinute;
  private long offset = NO_OFFSET;
  private ZoneOffsets zone;
  private int seenSuffixes;

  private DateTimeParser(TypeKind kind, byte[] bytes, int start, int end, ZoneOffsets zone) {
    this.kind = kind;
    this.bytes = bytes;
    this.start = start;
    this.end = end;
    this.zone = zone;
    position = start;
  }

  /** Returns the value; a TIMESTAMPTZ without a zone of its own is in {@code defaultZone}. */
  static long parseDateTime(
      TypeKind kind, byte[] bytes, int start, int end, ZoneOffsets defaultZone) {
    if (end - start == 5 && AsciiText.toLowerCase(bytes, start, end).equals("epoch")) {
      return 0;
    }
    return new DateTimeParser(kind, bytes, start, end, defaultZone).readValue();
  }

  /** Parses {@code [YYYY-MM-DD] time [AM|PM] [zone]}, and ignores the date and the zone. */
  static long parseTime(byte[] bytes, int start, int end) {
    var parser = new DateTimeParser(TypeKind.TIME, bytes, start, end, ZoneOffsets.UTC);
    if (end - start > 10 && bytes[start + 4] == '-') {
      parser.readDate();
      var _ = Timestamps.toEpochDay(parser.resolveYear(), parser.month, parser.day);
      parser.skipSpaces();
    }
    parser.skipCharacter('T');
    parser.readTime();
    while (parser.position < end) {
      parser.readSuffix();
    }
    return Timestamps.toMicroOfDay(parser.hour, parser.minute, parser.microOfMinute);
  }

  /** Parses an offset that starts with a sign into seconds east. */
  static int parseOffsetSeconds(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    var parser = new DateTimeParser(TypeKind.TIMESTAMPTZ, bytes, 0, bytes.length, ZoneOffsets.UTC);
    parser.readSuffix();
    if (parser.position < bytes.length) {
      throw parser.createSyntaxError();
    }
    return (int) (parser.offset / MICROS_PER_SECOND);
  }

  private long readValue() {
    if (!readIsoTimestamp()) {
      readDate();
      if (skipCharacter('T') || skipCharacter('t') || (skipSpaces() && isDigit(peekCharacter()))) {
        readTime();
      }
    }
    while (position < end) {
      readSuffix();
    }
    long epochDay = Timestamps.toEpochDay(resolveYear(), month, day);
    long local = epochDay * MICROS_PER_DAY + Timestamps.toMicroOfDay(hour, minute, microOfMinute);
    return switch (kind) {
      case DATE -> epochDay;
      case TIMESTAMP -> Timestamps.checkTimestamp(local);
      default ->
          Timestamps.checkTimestamp(offset == NO_OFFSET ? zone.toInstant(local) : local - offset);
    };
  }

  /** Reads the usual {@code YYYY-MM-DD HH:MM:SS} at fixed offsets, or returns false. */
  private boolean readIsoTimestamp() {
    if (end - start < 19
        || bytes[start + 4] != '-'
        || bytes[start + 7] != '-'
        || (bytes[start + 10] != ' ' && bytes[start + 10] != 'T')
        || bytes[start + 13] != ':'
        || bytes[start + 16] != ':'
        || (end - start > 19 && isDigit(bytes[start + 19]))) {
      return false;
    }
    year = parseTwoDigits(0) * 100 + parseTwoDigits(2);
    month = parseTwoDigits(5);
    day = parseTwoDigits(8);
    hour = parseTwoDigits(11);
    minute = parseTwoDigits(14);
    int second = parseTwoDigits(17);
    if (year <= 0 || (month | day | hour | minute | second) < 0) {
      return false;
    }

    position = start + 19;
    microOfMinute = second * MICROS_PER_SECOND + readFraction();
    return true;
  }

  /** Returns the number at {@code index} of the input, or -10,000 if either byte is not a digit. */
  private int parseTwoDigits(int index) {
    int tens = bytes[start + index] - '0';
    int ones = bytes[start + index + 1] - '0';
    return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -10_000 : tens * 10 + ones;
  }

  private void readDate() {
    int first = readDateField();
    int firstDigitCount = digitCount;
    if (firstDigitCount == 8) {
      year = first / 10_000;
      month = first / 100 % 100;
      day = first % 100;
    } else {
      int separator = readDateSeparator();
      int second = readDateField();
      boolean secondIsName = digitCount == 0;
      if (readDateSeparator() != separator || (separator == 0 && !secondIsName)) {
        throw createSyntaxError();
      }
      int third = readNumber();
      if (firstDigitCount > 2) {
        year = first;
        month = second;
        day = third;
      } else if (secondIsName && firstDigitCount == 0) {
        throw createSyntaxError();
      } else {
        year = third;
        hasShortYear = digitCount <= 2;
        month = secondIsName ? second : first;
        day = secondIsName ? first : second;
      }
      // PostgreSQL would take these characters for part of the date.
      if ((firstDigitCount == 0 || secondIsName) && isLetter(peekCharacter())) {
        throw createSyntaxError();
      }
    }
    if (peekCharacter() == '-') {
      throw createSyntaxError();
    }
  }

  /** Returns the year, in which 0 is 1 BC. One of two digits is from 1970 to 2069, unless BC. */
  private int resolveYear() {
    if (hasShortYear && !isBeforeCommonEra) {
      return year + (year < 70 ? 2000 : 1900);
    }
    if (year == 0) {
      throw createRangeError();
    }
    return isBeforeCommonEra ? 1 - year : year;
  }

  /** Reads a number, or a month name, which has a {@link #digitCount} of 0. */
  private int readDateField() {
    if (!isLetter(peekCharacter())) {
      return readNumber();
    }
    int nameStart = position;
    while (isLetter(peekCharacter())) {
      position++;
    }
    String name = AsciiText.toLowerCase(bytes, nameStart, position);
    digitCount = 0;
    for (Month candidate : Month.values()) {
      if (name.equalsIgnoreCase(candidate.name())
          || name.equalsIgnoreCase(candidate.name().substring(0, 3))) {
        return candidate.getValue();
      }
    }
    throw createSyntaxError();
  }

  /** Returns the punctuation; a space for a comma or spaces; 0 if there is no separator. */
  private int readDateSeparator() {
    int first = peekCharacter();
    if (skipCharacter('-') || skipCharacter('/') || skipCharacter('.')) {
      return first;
    }
    boolean hasComma = skipCharacter(',');
    return skipSpaces() || hasComma ? ' ' : 0;
  }

  private void readTime() {
    hour = readNumber();
    if (digitCount == 6) {
      microOfMinute = hour % 100 * MICROS_PER_SECOND + readFraction();
      minute = hour / 100 % 100;
      hour /= 10_000;
    } else if (digitCount == 4) {
      minute = hour % 100;
      hour /= 100;
    } else if (skipCharacter(':')) {
      minute = readNumber();
      if (skipCharacter(':')) {
        microOfMinute = readNumber() * MICROS_PER_SECOND + readFraction();
      }
    } else {
      throw createSyntaxError();
    }
  }

  /** Reads an optional fraction of a second, rounded to microseconds. */
  private long readFraction() {
    if (!skipCharacter('.')) {
      return 0;
    }
    long fraction = 0;
    int scale = 0;
    for (; isDigit(peekCharacter()); position++) {
      if (scale < 15) {
        fraction = fraction * 10 + (bytes[position] - '0');
        scale++;
      }
    }
    return scale <= 6
        ? fraction * Decimals.getPowerOfTen(6 - scale)
        : (long) Math.rint((double) fraction / Decimals.getPowerOfTen(scale) * 1e6);
  }

  private void readSuffix() {
    skipSpaces();
    int first = peekCharacter();
    if (first == '+' || first == '-') {
      markSuffix(ZONE_SUFFIX);
      position++;
      offset = (first == '-' ? -MICROS_PER_SECOND : MICROS_PER_SECOND) * readOffsetSeconds();
    } else if (first == 'Z' && position + 1 == end) {
      markSuffix(ZONE_SUFFIX);
      position++;
      offset = 0;
    } else if (isLetter(first)) {
      readWord();
    } else {
      throw createSyntaxError();
    }
  }

  private void markSuffix(int suffix) {
    if ((seenSuffixes & suffix) != 0) {
      throw createSyntaxError();
    }
    seenSuffixes |= suffix;
  }

  private int readOffsetSeconds() {
    int hours = readNumber();
    int minutes = 0;
    int seconds = 0;
    if (digitCount > 2) {
      minutes = hours % 100;
      hours /= 100;
    } else if (skipCharacter(':')) {
      minutes = readNumber();
      seconds = skipCharacter(':') ? readNumber() : 0;
    }
    if (hours > 15 || minutes > 59 || seconds > 59) {
      throw createRangeError();
    }
    return (hours * 60 + minutes) * 60 + seconds;
  }

  private void readWord() {
    int wordStart = position;
    while (isLetter(peekCharacter())) {
      position++;
    }
    String word = AsciiText.toLowerCase(bytes, wordStart, position);
    // Before a minus sign, PostgreSQL reads any word as the name of a POSIX offset.
    switch (peekCharacter() == '-' ? "" : word) {
      case "am", "pm" -> {
        markSuffix(HALF_DAY_SUFFIX);
        if (hour > 12) {
          throw createRangeError();
        }
        hour = hour % 12 + (word.equals("pm") ? 12 : 0);
      }
      case "bc", "ad" -> {
        markSuffix(ERA_SUFFIX);
        isBeforeCommonEra = word.equals("bc");
      }
      default -> {
        markSuffix(ZONE_SUFFIX);
        zone = readZone(wordStart, word);
      }
    }
  }

  /** Reads the rest of the zone name that starts with {@code letters} at {@code nameStart}. */
  private ZoneOffsets readZone(int nameStart, String letters) {
    int lettersEnd = position;
    while (position < end && bytes[position] != ' ') {
      position++;
    }
    // PostgreSQL reads some other words before an offset as keywords, such as "mon" in "mon+3".
    String name = AsciiText.toLowerCase(bytes, nameStart, position);
    if (position > lettersEnd
        && ZoneDatabase.findRegion(name) == null
        && ZoneDatabase.findAbbreviation(letters) == null) {
      throw TimeZones.createUnknownZoneError(name);
    }
    return TimeZones.parseName(name);
  }

  private int readNumber() {
    int index = position;
    int value = 0;
    for (; index < end && isDigit(bytes[index]); index++) {
      value = value * 10 + (bytes[index] - '0');
    }
    digitCount = index - position;
    position = index;
    if (digitCount == 0 || digitCount > 8) {
      throw createSyntaxError();
    }
    return value;
  }

  private int peekCharacter() {
    return position < end ? bytes[position] : 0;
  }

  private boolean skipCharacter(char expected) {
    boolean found = peekCharacter() == expected;
    if (found) {
      position++;
    }
    return found;
  }

  private boolean skipSpaces() {
    int previous = position;
    while (peekCharacter() == ' ') {
      position++;
    }
    return position > previous;
  }

  private SqlException createSyntaxError() {
    return AsciiText.createSyntaxError(kind, bytes, start, end);
  }

  private SqlException createRangeError() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: " + AsciiText.quoteInput(bytes, start, end));
  }
}
