package dev.skipline.integration.differential;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A zone or abbreviation, and the transitions of its region. */
record ZoneSample(String name, ZoneOffsets region, List<Long> transitions) {
  private static final long PROBE_START = Timestamps.toEpochDay(1840, 1, 1) * MICROS_PER_DAY;
  private static final long PROBE_END = Timestamps.toEpochDay(2090, 1, 1) * MICROS_PER_DAY;

  static ZoneSample of(String name) {
    ZoneOffsets region = TimeZones.parseSetting(name);
    return new ZoneSample(
        name,
        region,
        Arrays.stream(region.findTransitions(PROBE_START, PROBE_END)).boxed().toList());
  }

  /**
   * Whether PostgreSQL, which uses the machine's tzdata, has the same offsets and abbreviations in
   * the region: on both sides of each transition, and every 20 days.
   */
  boolean hasSameRules(DifferentialSession session) throws Exception {
    long[] instants =
        LongStream.concat(
                transitions.stream().flatMapToLong(t -> LongStream.of(t - MICROS_PER_SECOND, t)),
                LongStream.iterate(PROBE_START, t -> t < PROBE_END, t -> t + 20 * MICROS_PER_DAY))
            .toArray();
    String seconds =
        Arrays.stream(instants)
            .mapToObj(instant -> Long.toString(instant / MICROS_PER_SECOND))
            .collect(Collectors.joining(","));
    List<List<String>> expectedRows =
        Arrays.stream(instants)
            .mapToObj(instant ->
                List.of(
                    Long.toString(region.getOffset(instant) / MICROS_PER_SECOND),
                    region.getAbbreviation(instant)))
            .toList();
    return session.queryPostgres("SELECT set_config('TimeZone', '" + region + "', false)").error()
            == null
        && session
            .queryPostgres(
                "SELECT extract(timezone FROM to_timestamp(s)), to_char(to_timestamp(s), 'TZ') FROM unnest('{%s}'::bigint[]) s"
                    .formatted(seconds))
            .rows()
            .equals(expectedRows);
  }

  /** Returns a transition, at times moved into the centuries that only recurring rules cover. */
  long drawTransition(RandomSource random) {
    if (transitions.isEmpty()) {
      return 0;
    }
    long cycleCount = random.drawBoolean(0.1) ? random.drawInt(1, 60) : 0;
    return random.chooseOne(transitions) + cycleCount * 146_097 * MICROS_PER_DAY;
  }

  String drawLocalTime(RandomSource random, long transition) {
    long minutes = random.chooseOne(List.of(0, 1, 1, 15, 15, 360)) * random.drawLong(-8, 8);
    long local =
        transition
            + region.getOffset(transition - random.drawInt(0, 1))
            + minutes * MICROS_PER_MINUTE
            - (random.drawBoolean(0.2) ? 1 : 0);
    return TextFormat.UTC.formatValue(DataType.TIMESTAMP, local);
  }
}
