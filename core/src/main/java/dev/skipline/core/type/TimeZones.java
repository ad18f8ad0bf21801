package dev.skipline.core.type;

import static java.util.Map.entry;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Parses time zone names by PostgreSQL's rules. */
public final class TimeZones {
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,6})?");
  private static final Pattern POSIX_OFFSET =
      Pattern.compile(
          "(?:[a-z]{3,6}|<[^>]{1,9}>)?([+-]?)(\\d{1,2})(?::([0-5]\\d))?(?::([0-5]\\d))?");

  private static final Map<String, String> REGIONS =
      ZoneId.getAvailableZoneIds().stream()
          .collect(Collectors.toUnmodifiableMap(id -> id.toLowerCase(Locale.ROOT), id -> id));

  /** Hours east of Greenwich. */
  private static final Map<String, Integer> ABBREVIATIONS =
      Map.ofEntries(
          entry("z", 0),
          entry("utc", 0),
          entry("gmt", 0),
          entry("wet", 0),
          entry("bst", 1),
          entry("cet", 1),
          entry("met", 1),
          entry("cest", 2),
          entry("eet", 2),
          entry("eest", 3),
          entry("msk", 3),
          entry("hkt", 8),
          entry("jst", 9),
          entry("kst", 9),
          entry("aest", 10),
          entry("aedt", 11),
          entry("nzst", 12),
          entry("nzdt", 13),
          entry("edt", -4),
          entry("est", -5),
          entry("cdt", -5),
          entry("cst", -6),
          entry("mdt", -6),
          entry("mst", -7),
          entry("pdt", -7),
          entry("pst", -8),
          entry("hst", -10));

  /** The targets of the IANA links whose names are also abbreviations. */
  private static final Map<String, String> LINK_TARGETS =
      Map.of(
          "WET",
          "Europe/Lisbon",
          "CET",
          "Europe/Brussels",
          "MET",
          "Europe/Brussels",
          "EET",
          "Europe/Athens");

  private TimeZones() {}

  /** Parses the value of {@code SET TIME ZONE}, in which a plain number is hours east. */
  public static ZoneId parseSetting(String name) {
    if (HOURS.matcher(name).matches()) {
      return createOffset(name, (int) Math.round(Double.parseDouble(name) * 3600));
    }
    String region = REGIONS.get(name.toLowerCase(Locale.ROOT));
    return region != null ? ZoneId.of(region) : parseName(name);
  }

  /**
   * Parses the argument of {@code AT TIME ZONE}: an abbreviation, an IANA name, or a POSIX offset
   * such as {@code UTC+3}, which is west of Greenwich.
   */
  public static ZoneId parseName(String name) {
    String key = name.toLowerCase(Locale.ROOT);
    Integer hours = ABBREVIATIONS.get(key);
    if (hours != null) {
      return ZoneOffset.ofHours(hours);
    }
    String region = REGIONS.get(key);
    if (region != null) {
      return ZoneId.of(region);
    }
    Matcher matcher = POSIX_OFFSET.matcher(key);
    if (!matcher.matches()) {
      throw createUnknownZoneError(name);
    }
    int seconds = 0;
    for (int group = 2; group <= 4; group++) {
      String field = matcher.group(group);
      seconds = seconds * 60 + (field == null ? 0 : Integer.parseInt(field));
    }
    return createOffset(name, "-".equals(matcher.group(1)) ? seconds : -seconds);
  }

  /** Returns a name that {@link #parseName} maps to the same offsets; one name per fixed offset. */
  public static String toCanonicalName(ZoneId zone) {
    if (zone.normalized() instanceof ZoneOffset offset) {
      int seconds = offset.getTotalSeconds();
      return seconds == 0 ? "UTC" : "UTC" + ZoneOffset.ofTotalSeconds(-seconds);
    }
    return LINK_TARGETS.getOrDefault(zone.getId(), zone.getId());
  }

  private static ZoneOffset createOffset(String name, int seconds) {
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw createUnknownZoneError(name);
    }
    return ZoneOffset.ofTotalSeconds(seconds);
  }

  private static SqlException createUnknownZoneError(String name) {
    return SqlException.of(
        SqlState.INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized", name);
  }
}
