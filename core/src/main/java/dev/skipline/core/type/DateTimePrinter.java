package dev.skipline.core.type;

import static dev.skipline.core.type.AsciiText.appendCharacter;
import static dev.skipline.core.type.AsciiText.appendDigits;
import static dev.skipline.core.type.AsciiText.appendString;
import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.time.LocalDate;
import java.util.List;

/**
 * Writes values as PostgreSQL does with {@code DateStyle=ISO} and {@code IntervalStyle=postgres}.
 */
final class DateTimePrinter {
  private static final List<String> INTERVAL_UNITS = List.of(" year", " mon", " day");

  private DateTimePrinter() {}

  static void appendDateTime(ByteArrayList output, TypeKind kind, long value, ZoneOffsets zone) {
    long offset = kind == TypeKind.TIMESTAMPTZ ? zone.getOffset(value) : 0;
    LocalDate date =
        LocalDate.ofEpochDay(kind == TypeKind.DATE ? value : Timestamps.toEpochDay(value + offset));
    appendDigits(output, Timestamps.toYearOfEra(date.getYear()), 4);
    appendField(output, '-', date.getMonthValue());
    appendField(output, '-', date.getDayOfMonth());
    if (kind != TypeKind.DATE) {
      appendCharacter(output, ' ');
      appendTime(output, Timestamps.getMicroOfDay(value + offset));
    }
    if (kind == TypeKind.TIMESTAMPTZ) {
      appendField(output, offset < 0 ? '-' : '+', offset / MICROS_PER_HOUR);
      if (offset % MICROS_PER_HOUR != 0) {
        appendField(output, ':', offset / MICROS_PER_MINUTE % 60);
      }
      if (offset % MICROS_PER_MINUTE != 0) {
        appendField(output, ':', offset / MICROS_PER_SECOND % 60);
      }
    }
    if (date.getYear() <= 0) {
      appendString(output, " BC");
    }
  }

  static void appendInterval(ByteArrayList output, Interval interval) {
    int[] fields = {interval.months() / 12, interval.months() % 12, interval.days()};
    String separator = "";
    // A positive field that follows a negative one has an explicit sign.
    String plusSign = "";
    for (int i = 0; i < fields.length; i++) {
      if (fields[i] != 0) {
        appendString(
            output,
            separator
                + (fields[i] > 0 ? plusSign : "")
                + fields[i]
                + INTERVAL_UNITS.get(i)
                + (fields[i] == 1 ? "" : "s"));
        separator = " ";
        plusSign = fields[i] < 0 ? "+" : "";
      }
    }
    if (interval.microseconds() != 0 || separator.isEmpty()) {
      appendString(output, separator + (interval.microseconds() < 0 ? "-" : plusSign));
      appendTime(output, Math.abs(interval.microseconds()));
    }
  }

  private static void appendTime(ByteArrayList output, long micros) {
    appendDigits(output, micros / MICROS_PER_HOUR, 2);
    appendField(output, ':', micros / MICROS_PER_MINUTE % 60);
    appendField(output, ':', micros / MICROS_PER_SECOND % 60);
    long fraction = micros % MICROS_PER_SECOND;
    if (fraction != 0) {
      int digitCount = 6;
      for (; fraction % 10 == 0; fraction /= 10) {
        digitCount--;
      }
      appendCharacter(output, '.');
      appendDigits(output, fraction, digitCount);
    }
  }

  /** Appends {@code prefix} and the two digits of {@code value}. */
  private static void appendField(ByteArrayList output, char prefix, long value) {
    int magnitude = (int) Math.abs(value);
    int start = output.size();
    byte[] bytes = AsciiText.extendOutput(output, 3);
    bytes[start] = (byte) prefix;
    bytes[start + 1] = (byte) ('0' + magnitude / 10);
    bytes[start + 2] = (byte) ('0' + magnitude % 10);
  }
}
