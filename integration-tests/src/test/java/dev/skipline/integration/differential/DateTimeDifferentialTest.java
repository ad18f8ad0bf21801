package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.ZoneDatabase;
import dev.skipline.integration.differential.ExpressionGenerator.Production;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compares date, time, interval and template functions with PostgreSQL's, in the zones for which
 * its tzdata has the rules that Skipline ships.
 */
class DateTimeDifferentialTest extends DifferentialTestBase {
  private static final Pattern LOCAL_TIME = Pattern.compile("\\$local");
  private static final int ROUND_COUNT = 150 * SCALE;

  private static final List<String> PREDICATES =
      List.of(
          "date_trunc('{minute;hour;day;day;week;month}', {at;local}) {<;<=;=;>=;>} '$local'",
          "date_trunc('{hour;day;week}', at, '$zone') {<;<=;=;>=;>} '$local'",
          "{at;local} AT TIME ZONE '$zone' {<;<=;=;>=;>;<>} '$local'",
          "date_trunc('{hour;day}', at AT TIME ZONE '$zone') {<;=;>=} '$local'",
          "(local AT TIME ZONE '$zone')::date {<;=;>} '$local'",
          "{at::date;at::timestamp;local::timestamptz} {<;<=;=;>=;>} '$local'",
          "{at;local;local::date} {<;<=;>=;>} {timestamp;timestamptz;date} '$local'",
          "at {+;-} interval '{30 minutes;1 day;1 month}' {<;>=} '$local'",
          "date_bin('{15 minutes;1 hour;1 day}', at, '$local') {<;=;>=} '$local'",
          "date_part('epoch', {at;at::timestamp;local}) {<;>=} date_part('epoch', timestamptz '$local')",
          "at::timestamp::timestamptz BETWEEN '$local' AND '$local'");

  private static List<ZoneSample> regions;
  private static List<ZoneSample> abbreviations;

  @BeforeAll
  static void findComparableZones() throws Exception {
    try (DifferentialSession session = openSession()) {
      regions = selectComparableZones(session, ZoneDatabase.listRegionNames());
      abbreviations = selectComparableZones(session, ZoneDatabase.listAbbreviations());
    }
  }

  @Test
  void supportedFormsMatch() throws Exception {
    // The refusals are results beyond the year 29999 or before 4714 BC.
    assertRefusalRates("supported", 0, 0.04);
  }

  @Test
  void otherFormsMatchOrAreRefused() throws Exception {
    assertRefusalRates("refusable", 1, 0.7);
  }

  @Test
  void timeZoneSettingsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String zone :
          List.of(
              "utc",
              "gmt",
              "cet",
              "EST",
              "europe/berlin",
              "Etc/GMT+3",
              "0",
              "-7",
              "5.5",
              "+05:30",
              "utc+3",
              "GMT-03:00",
              "<+04>-4")) {
        session.setTimeZone(zone);
        session.compareRows(
            "SELECT current_setting('TimeZone'), t, to_char(t, 'TZ OF') FROM (VALUES (timestamptz '2024-07-01')) v(t)");
      }
    }
  }

  @Test
  void correctedValuesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String expression :
          List.of(
              "make_timestamptz(2026, 5, 1, 12, 0, 0, '+05:30')",
              "to_char(timestamp '2026-05-01', '\"a \\\"day\\\" \"DD')",
              "to_timestamp('2026-05-01 10:00:00.9876', 'YYYY-MM-DD HH24:MI:SS.FF3')",
              "date '01/10/03 BC'",
              "date_trunc('day', timestamptz '1900-01-05 12:00', 'MSK')",
              "timestamptz '2020-01-01 05:48AM+9'",
              "date_part('epoch', timestamp '2297-03-22 11:00:51.545877 BC')")) {
        session.compareRows("SELECT " + expression);
      }
    }
  }

  /** PostgreSQL refuses these calls as ambiguous. */
  @Test
  void fieldsOfAnUntypedValueAreLocal() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.setTimeZone("Asia/Kathmandu");
      assertThat(
              session.querySkipline(
                  "SELECT extract(year FROM '2027-01-01'), date_part('minute', '2027-01-01 00:10'), extract(timezone_hour FROM '2027-01-01')"))
          .containsExactly("2027|10|5");
    }
  }

  @Test
  void predicatesNearTransitionsMatchWithAndWithoutPruning() throws Exception {
    RandomSource random = new RandomSource(SEED, 2);
    ExpressionGenerator generator = new ExpressionGenerator(random, "date-time.grammar");
    try (DifferentialSession session = openSession()) {
      session.createTable("times", "round integer, at timestamptz, local timestamp", "");
      List<ZoneSample> zones = new ArrayList<>();
      List<Long> transitions = new ArrayList<>();
      StringBuilder csv = new StringBuilder();
      for (int round = 0; round < 40 * SCALE; round++) {
        ZoneSample zone = drawZone(random);
        while (zone.transitions().isEmpty()) {
          zone = drawZone(random);
        }
        long transition = zone.drawTransition(random);
        zones.add(zone);
        transitions.add(transition);
        for (int row = 0; row < 100; row++) {
          long instant = transition + random.drawLong(-100, 100) * 900_000_000 / (1 + row % 2 * 9);
          csv.append(
              "%d,%s,%s%n"
                  .formatted(
                      round,
                      TextFormat.UTC.formatValue(DataType.TIMESTAMPTZ, instant - row % 3 / 2),
                      zone.drawLocalTime(random, transition)));
        }
      }
      session.loadCsv("times", csv.toString());
      for (int round = 0; round < zones.size(); round++) {
        ZoneSample zone = zones.get(round);
        session.setTimeZone(zone.region().getId());
        for (String template : PREDICATES) {
          String predicate =
              fillZone(generator.expandTemplate(template, 0), zone, transitions.get(round), random);
          session.compareRows(
              "SELECT at, local FROM times WHERE round = %d AND %s".formatted(round, predicate));
        }
      }
    }
  }

  /** Compares each production of {@code symbol}, and limits the share that Skipline refuses. */
  private static void assertRefusalRates(String symbol, int stream, double maxRefusalRate)
      throws Exception {
    RandomSource random = new RandomSource(SEED, stream);
    ExpressionGenerator generator = new ExpressionGenerator(random, "date-time.grammar");
    Map<Production, List<String>> refusals = new LinkedHashMap<>();
    try (DifferentialSession session = openSession()) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        ZoneSample zone = drawZone(random);
        session.setTimeZone(
            random.drawBoolean(0.8)
                ? zone.region().getId()
                : random.chooseOne("UTC", "GMT", "UTC+3", "-7", "5.5", "+05:30", "<ab>-4"));
        for (Production production : generator.listProductions(symbol)) {
          String sql =
              fillZone(
                  generator.expandTemplate(production.template(), 0),
                  zone,
                  zone.drawTransition(random),
                  random);
          if (session.compareUnlessRefused(sql)) {
            refusals.computeIfAbsent(production, _ -> new ArrayList<>()).add(sql);
          }
        }
      }
    }
    SoftAssertions.assertSoftly(softly ->
        refusals.forEach((production, statements) ->
            softly
                .assertThat(statements.size())
                .as(
                    "refusals such as %s",
                    IntStream.range(0, Math.min(5, statements.size()))
                        .mapToObj(statements::get)
                        .collect(Collectors.joining("\n")))
                .isLessThanOrEqualTo((int) (maxRefusalRate * ROUND_COUNT))));
  }

  /** A defect in decoding the rules would exclude more zones than a difference in tzdata does. */
  private static List<ZoneSample> selectComparableZones(
      DifferentialSession session, Collection<String> names) throws Exception {
    List<ZoneSample> zones = new ArrayList<>();
    for (String name : names) {
      ZoneSample zone = ZoneSample.of(name);
      if (zone.region().isFixed() || zone.hasSameRules(session)) {
        zones.add(zone);
      }
    }
    assertThat(zones).hasSizeGreaterThan(names.size() * 2 / 3);
    return zones;
  }

  private static ZoneSample drawZone(RandomSource random) {
    return random.chooseOne(random.drawBoolean(0.7) ? regions : abbreviations);
  }

  private static String fillZone(
      String sql, ZoneSample zone, long transition, RandomSource random) {
    Matcher matcher = LOCAL_TIME.matcher(sql.replace("$zone", zone.name()));
    return matcher.replaceAll(_ -> zone.drawLocalTime(random, transition));
  }
}
