package dev.skipline.integration.differential;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** The SQL types of generated values. A value is its text input, or null for NULL. */
enum ValueType {
  BOOLEAN("true|false"),
  SMALLINT("0|1|-1|127|128|255|256|32767|-32768"),
  INTEGER("0|1|-1|32768|65536|16777217|2147483647|-2147483648"),
  BIGINT("0|-1|2147483648|4294967295|9007199254740993|9223372036854775807|-9223372036854775808"),
  NUMERIC("0|0.5|-0.5|1|-1|1.5|2.5|0.005|99.994"),
  REAL("0|-0|NaN|Infinity|-Infinity|0.1|0.5|2.5|16777216|3.4028235e38|1e-45"),
  DOUBLE(
      "0|-0|NaN|Infinity|-Infinity|0.1|-0.5|2.5|9007199254740992|9223372036854775808|1e308|5e-324"),
  TEXT("| |a|A|a |ab|a%|a_b|a\\|a!|it's|\"a\",b|é|É|z|\u007f|\uffee|😀|a\nb|12| 7 |-1.5|t|NaN"),
  DATE(
      "1970-01-01|1969-12-31|2000-02-29|2024-01-31|2024-12-30|1582-10-10|0001-01-01|0044-03-15 BC|9999-12-31"),
  TIMESTAMP(
      "1970-01-01|1969-12-31 23:59:59.999999|2024-03-10 02:30|2024-11-03 01:30|2024-01-31 12:00|1883-11-18 12:01|0001-01-01|0044-03-15 12:00 BC|9999-12-31 23:59:59.999999"),
  TIMESTAMPTZ(
      "1970-01-01 00:00Z|1969-12-31 23:59:59.999999Z|2024-03-10 07:00Z|2024-11-03 05:30Z|2024-11-03 06:30Z|1883-11-18 17:00Z|2262-04-12 00:00Z|0001-01-01 00:00Z|9999-12-31 23:59:59Z"),
  INTERVAL("0|1 day|24 hours|1 month|30 days|-1 year|1 microsecond|1 mon -1 day");

  /** Transitions of the test time zones, the epoch, and ends of a year and of a leap month. */
  private static final List<String> NOTABLE_INSTANTS =
      List.of(
          "2024-03-10T07:00:00Z",
          "2024-11-03T06:00:00Z",
          "2024-04-06T15:00:00Z",
          "2006-10-29T02:31:00Z",
          "1970-01-01T00:00:00Z",
          "2027-01-01T00:00:00Z",
          "2024-03-01T00:00:00Z");

  private final String edgeValues;

  ValueType(String edgeValues) {
    this.edgeValues = edgeValues;
  }

  static Instant drawNotableInstant(RandomSource random) {
    return Instant.parse(random.chooseOne(NOTABLE_INSTANTS));
  }

  static String quoteValue(String value) {
    return value == null ? "NULL" : "'" + value.replace("'", "''") + "'";
  }

  String getSymbol() {
    return name().toLowerCase(Locale.ROOT);
  }

  String getSqlName() {
    return this == DOUBLE ? "double precision" : getSymbol();
  }

  boolean isDateTime() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  boolean isExactNumber() {
    return this == SMALLINT || this == INTEGER || this == BIGINT || this == NUMERIC;
  }

  String formatLiteral(String value) {
    return quoteValue(value) + "::" + getSqlName();
  }

  String drawEdgeValue(RandomSource random) {
    return random.chooseOne(edgeValues.split("\\|", -1));
  }

  /** Returns an ordinary value; a date or time is within two days of {@code center}. */
  String drawValue(RandomSource random, Instant center) {
    return switch (this) {
      case BOOLEAN -> drawEdgeValue(random);
      case SMALLINT -> Long.toString(random.drawBits(16));
      case INTEGER -> Long.toString(random.drawBits(32));
      case BIGINT -> Long.toString(random.drawBits(64));
      case NUMERIC ->
          BigDecimal.valueOf(
                  random.drawBits(random.drawBoolean(0.8) ? 24 : 60), random.drawInt(0, 6))
              .toPlainString();
      case REAL, DOUBLE ->
          random.drawBoolean(0.7)
              ? BigDecimal.valueOf(random.drawBits(20), 2).toString()
              : Double.toString(Math.scalb(random.drawDouble() - 0.5, random.drawInt(-30, 70)));
      case TEXT ->
          random.chooseOne("", "", "", "ab-", "common-prefix-".repeat(6))
              + String.join(
                  "",
                  random.drawList(
                      0,
                      8,
                      () ->
                          random.chooseOne(
                              "a", "a", "b", "b", "c", "A", "0", "7", "-", " ", "é", "😀")));
      case DATE, TIMESTAMP, TIMESTAMPTZ -> {
        long step = random.chooseOne(List.of(1L, 1_000_000L, 900_000_000L));
        long radius = random.chooseOne(List.of(7_200_000_000L, 172_800_000_000L));
        yield formatTime(center, random.drawLong(-radius, radius) / step * step);
      }
      case INTERVAL ->
          "%d mons %d days %d microseconds"
              .formatted(random.drawBits(6), random.drawBits(8), random.drawBits(40));
    };
  }

  /** Returns a value that grows with {@code rank}, which is from 0 to 1. */
  String formatRankedValue(double rank, Instant center) {
    long number = (long) (rank * 20_000) - 5_000;
    return switch (this) {
      case BOOLEAN -> Boolean.toString(rank > 0.5);
      case SMALLINT, INTEGER, INTERVAL -> Long.toString(number);
      case BIGINT -> Long.toString(number * 1_000_003);
      case NUMERIC, REAL, DOUBLE -> BigDecimal.valueOf(number, 2).toString();
      case TEXT -> "ab-" + (number + 105_000);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> formatTime(center, (long) ((rank - 0.5) * 3e11));
    };
  }

  private String formatTime(Instant center, long offsetMicros) {
    String text = center.plusNanos(offsetMicros * 1000).toString();
    return this == DATE ? text.substring(0, 10) : this == TIMESTAMP ? text.replace("Z", "") : text;
  }
}
