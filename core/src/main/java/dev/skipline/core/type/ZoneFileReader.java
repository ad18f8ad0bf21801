package dev.skipline.core.type;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Preconditions;
import dev.skipline.core.type.ZoneOffsets.Period;
import java.nio.ByteBuffer;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.TemporalAdjusters;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes a TZif file (RFC 9636) of version 2 or later. */
final class ZoneFileReader {
  private static final int COUNTS_OFFSET = 20;
  private static final int TYPE_BYTES = 6;

  private static final String ZONE = "<?([A-Za-z]+|[+-]\\d+)>?([-\\d:]*)";
  private static final String RULE = ",M(\\d+)\\.(\\d)\\.(\\d)(?:/([-\\d:]+))?";

  /** A footer with daylight saving time, such as {@code CET-1CEST,M3.5.0,M10.5.0/3}. */
  private static final Pattern RECURRENCE = Pattern.compile(ZONE + ZONE + RULE + RULE);

  private ZoneFileReader() {}

  /** Returns the zone's periods in ascending order, up to the end of {@link ZoneOffsets}' table. */
  static List<Period> readPeriods(byte[] file) {
    ByteBuffer input = ByteBuffer.wrap(file);
    // The version 1 block, with times of 4 bytes, precedes the one that is used.
    Header legacyHeader = Header.readHeader(input);
    input.position(input.position() + legacyHeader.getBlockLength(Integer.BYTES));
    Header header = Header.readHeader(input);
    int timesOffset = input.position();
    int indexesOffset = timesOffset + header.timeCount * Long.BYTES;
    int typesOffset = indexesOffset + header.timeCount;
    String names =
        new String(file, typesOffset + header.typeCount * TYPE_BYTES, header.nameLength, US_ASCII);

    List<Period> periods = new ArrayList<>();
    // Type 0 applies before the first transition.
    for (int i = -1; i < header.timeCount; i++) {
      int typeOffset =
          typesOffset + (i < 0 ? 0 : Byte.toUnsignedInt(file[indexesOffset + i])) * TYPE_BYTES;
      int nameStart = Byte.toUnsignedInt(file[typeOffset + TYPE_BYTES - 1]);
      periods.add(
          new Period(
              i < 0
                  ? Long.MIN_VALUE
                  : Math.multiplyExact(
                      input.getLong(timesOffset + i * Long.BYTES), MICROS_PER_SECOND),
              input.getInt(typeOffset) * MICROS_PER_SECOND,
              names.substring(nameStart, names.indexOf('\0', nameStart)).intern()));
    }
    int footerOffset = timesOffset + header.getBlockLength(Long.BYTES);
    String footer = new String(file, footerOffset, file.length - footerOffset, US_ASCII).strip();
    if (footer.contains(",")) {
      periods.addAll(expandRecurrence(footer, periods.getLast().start()));
    }
    return periods;
  }

  /** Returns the periods that {@code footer} starts after the instant {@code lastTransition}. */
  private static List<Period> expandRecurrence(String footer, long lastTransition) {
    Matcher matcher = RECURRENCE.matcher(footer);
    Preconditions.checkArgument(matcher.matches(), "unsupported TZif footer %s", footer);
    String standardName = requireNonNull(matcher.group(1)).intern();
    String daylightName = requireNonNull(matcher.group(3)).intern();
    long standardOffset = -parseDuration(requireNonNull(matcher.group(2)));
    String daylightText = requireNonNull(matcher.group(4));
    long daylightOffset =
        daylightText.isEmpty() ? standardOffset + MICROS_PER_HOUR : -parseDuration(daylightText);
    List<Period> periods = new ArrayList<>();
    int firstYear = Timestamps.toLocalDate(lastTransition).getYear();
    for (int year = firstYear; year <= ZoneOffsets.LAST_TABLE_YEAR; year++) {
      long daylightStart = computeLocalTime(matcher, 5, year) - standardOffset;
      long standardStart = computeLocalTime(matcher, 9, year) - daylightOffset;
      periods.add(new Period(daylightStart, daylightOffset, daylightName));
      periods.add(new Period(standardStart, standardOffset, standardName));
    }
    periods.removeIf(period -> period.start() <= lastTransition);
    periods.sort(Comparator.comparingLong(Period::start));
    return periods;
  }

  /** Evaluates the rule {@code Mmonth.week.weekday/time}, in which week 5 is the last. */
  private static long computeLocalTime(Matcher matcher, int firstGroup, int year) {
    int month = Integer.parseInt(matcher.group(firstGroup));
    int week = Integer.parseInt(matcher.group(firstGroup + 1));
    DayOfWeek weekday = DayOfWeek.SUNDAY.plus(Integer.parseInt(matcher.group(firstGroup + 2)));
    LocalDate date =
        LocalDate.of(year, month, 1)
            .with(TemporalAdjusters.dayOfWeekInMonth(week == 5 ? -1 : week, weekday));
    return date.toEpochDay() * MICROS_PER_DAY
        + parseDuration(requireNonNullElse(matcher.group(firstGroup + 3), "2"));
  }

  private static long parseDuration(String text) {
    return TimeZones.parseSeconds(text) * MICROS_PER_SECOND;
  }

  private record Header(
      int indicatorCount, int leapCount, int timeCount, int typeCount, int nameLength) {
    static Header readHeader(ByteBuffer input) {
      input.position(input.position() + COUNTS_OFFSET);
      return new Header(
          input.getInt() + input.getInt(),
          input.getInt(),
          input.getInt(),
          input.getInt(),
          input.getInt());
    }

    int getBlockLength(int timeBytes) {
      return timeCount * (timeBytes + 1)
          + typeCount * TYPE_BYTES
          + nameLength
          + leapCount * (timeBytes + Integer.BYTES)
          + indicatorCount;
    }
  }
}
