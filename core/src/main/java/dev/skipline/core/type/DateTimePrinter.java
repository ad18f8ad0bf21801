package dev.skipline.core.type;

import static dev.skipline.core.type.AsciiText.appendString;
import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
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

  /** Writes a date or a timestamp and returns the end. */
  static int writeDateTime(
      byte[] bytes, int position, TypeKind kind, long value, ZoneOffsets zone) {
    long offset = kind == TypeKind.TIMESTAMPTZ ? zone.getOffset(value) : 0;
    LocalDate date =
        LocalDate.ofEpochDay(kind == TypeKind.DATE ? value : Timestamps.toEpochDay(value + offset));

    int year = Timestamps.toYearOfEra(date.getYear());
    int yearDigitCount = year < 10_000 ? 4 : 5;
    ByteWords.writeDigits(bytes, position, year, yearDigitCount);
    position = writeField(bytes, position + yearDigitCount, '-', date.getMonthValue());
    position = writeField(bytes, position, '-', date.getDayOfMonth());
    if (kind != TypeKind.DATE) {
      long time = Timestamps.getMicroOfDay(value + offset);
      position = writeField(bytes, position, ' ', (int) (time / MICROS_PER_HOUR));
      position = writeMinutesAndSeconds(bytes, position, time % MICROS_PER_HOUR);
    }
    if (kind == TypeKind.TIMESTAMPTZ) {
      int seconds = (int) (Math.abs(offset) / MICROS_PER_SECOND);
      position = writeField(bytes, position, offset < 0 ? '-' : '+', seconds / 3600);
      if (seconds % 3600 != 0) {
        position = writeField(bytes, position, ':', seconds / 60 % 60);
      }
      if (seconds % 60 != 0) {
        position = writeField(bytes, position, ':', seconds % 60);
      }
    }
    if (date.getYear() <= 0) {
      bytes[position++] = ' ';
      bytes[position++] = 'B';
      bytes[position++] = 'C';
    }
    return position;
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
    int start = output.size();
    byte[] bytes = AsciiText.extendOutput(output, TextFormat.MAX_NUMBER_BYTES);
    output.removeElements(writeTime(bytes, start, micros), output.size());
  }

  /** Writes {@code HH:MM:SS} and any fraction at {@code start}, and returns the end. */
  static int writeTime(byte[] bytes, int start, long micros) {
    int hoursEnd = ByteWords.writeMagnitude(bytes, start, micros / MICROS_PER_HOUR, 2);
    return writeMinutesAndSeconds(bytes, hoursEnd, micros % MICROS_PER_HOUR);
  }

  /** Writes {@code :MM:SS} and any fraction at {@code start}, and returns the end. */
  private static int writeMinutesAndSeconds(byte[] bytes, int start, long microOfHour) {
    int seconds = (int) (microOfHour / MICROS_PER_SECOND);
    int position =
        writeField(bytes, writeField(bytes, start, ':', seconds / 60), ':', seconds % 60);
    int fraction = (int) (microOfHour % MICROS_PER_SECOND);
    if (fraction == 0) {
      return position;
    }
    bytes[position] = '.';
    ByteWords.writeDigits(bytes, position + 1, fraction, 6);
    int end = position + 7;
    while (bytes[end - 1] == '0') {
      end--;
    }
    return end;
  }

  /**
   * Writes {@code prefix} and the two digits of {@code value} at {@code start}, and returns the
   * end.
   */
  private static int writeField(byte[] bytes, int start, char prefix, int value) {
    bytes[start] = (byte) prefix;
    bytes[start + 1] = (byte) ('0' + value / 10);
    bytes[start + 2] = (byte) ('0' + value % 10);
    return start + 3;
  }
}
