package dev.skipline.core.type;

import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeZonesTest {
  @ParameterizedTest
  @CsvSource({
    "2027-01-15 00:00 America/Vancouver, 2027-01-15 07:00:00+00",
    "2026-10-15 00:00 Africa/Casablanca, 2026-10-15 00:00:00+00",
    "2013-06-01 12:00 MSK, 2013-06-01 08:00:00+00",
    "2015-06-01 12:00 MSK, 2015-06-01 09:00:00+00",
    "2026-06-01 12:00 SGT, 2026-06-01 04:00:00+00"
  })
  void readsLocalTimeWithCurrentRules(String text, String expected) {
    Object instant = TextFormat.UTC.parseValue(DataType.TIMESTAMPTZ, text);
    assertThat(TextFormat.UTC.formatValue(DataType.TIMESTAMPTZ, instant)).isEqualTo(expected);
  }

  @Test
  void abbreviationThatItsRegionNeverUsedHasTheLaterOffsetInARepeatedHour() {
    long instant = Instant.parse("1994-09-24T22:30:00Z").toEpochMilli() * 1000;
    assertThat(TimeZones.parseName("Asia/Yerevan").getOffset(instant))
        .isEqualTo(4 * MICROS_PER_HOUR);
    assertThat(TimeZones.parseName("AMST").getOffset(instant)).isEqualTo(3 * MICROS_PER_HOUR);
  }

  @Test
  void everyParserMapsAnIdBackToItsZone() {
    Stream.of(
            ZoneDatabase.listRegionNames().stream(),
            ZoneDatabase.listAbbreviations().stream(),
            Stream.of("0", "-3.5", "UTC+3", "+05:30", "<a1>-4:00:30"))
        .flatMap(names -> names)
        .map(TimeZones::parseSetting)
        .forEach(zone ->
            assertThat(
                    Stream.of(
                        TimeZones.parseName(zone.getId()),
                        TimeZones.parseSetting(zone.getId()),
                        TimeZones.parseLoadOption(zone.getId())))
                .extracting(ZoneOffsets::getFingerprint)
                .as(zone.getId())
                .containsOnly(zone.getFingerprint()));
  }

  @ParameterizedTest
  @CsvSource({
    "+05:30, 19800",
    "+3, 10800",
    "UTC+0, 0",
    "-0800, -28800",
    "Etc/GMT+3, -10800",
    "Z, 0"
  })
  void loadOptionCountsOffsetsEast(String name, long expectedSeconds) {
    assertThat(TimeZones.parseLoadOption(name).getOffset(0))
        .isEqualTo(expectedSeconds * MICROS_PER_SECOND);
  }

  /** The range spans the end of the table and two more cycles of the calendar. */
  @ParameterizedTest
  @ValueSource(strings = {"Europe/Berlin", "Australia/Lord_Howe"})
  void recurringTransitionsContinueBeyondTheTable(String name) {
    ZoneRules rules = ZoneId.of(name).getRules();
    Instant start = Instant.parse("2030-01-01T00:00:00Z");
    Instant end = Instant.parse("3400-01-01T00:00:00Z");
    long[] expected =
        Stream.iterate(
                rules.nextTransition(start).getInstant(),
                end::isAfter,
                instant -> rules.nextTransition(instant).getInstant())
            .mapToLong(instant -> instant.toEpochMilli() * 1000)
            .toArray();
    assertThat(
            TimeZones.parseName(name)
                .findTransitions(start.toEpochMilli() * 1000, end.toEpochMilli() * 1000))
        .isEqualTo(expected);
  }
}
