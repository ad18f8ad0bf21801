package dev.skipline.core.type;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses time zone names by PostgreSQL's rules, into the zones of {@link ZoneDatabase}. */
public final class TimeZones {
  private static final Pattern HOURS = Pattern.compile("[+-]?\\d{1,2}(\\.\\d{1,6})?");
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:([A-Z]{0,6})|<([A-Z\\d:+-]{0,9})>)([+-]?\\d{1,2}(?::[0-5]\\d){0,2})");
  private static final Pattern ISO_OFFSET = Pattern.compile("(?i)(UTC|GMT|UT)?([+-][\\d:]+)");

  private TimeZones() {}

  /**
   * Parses the value of {@code SET TIME ZONE}, in which a plain number is hours east and a region
   * precedes an abbreviation of the same name.
   */
  public static ZoneOffsets parseSetting(String name) {
    if (HOURS.matcher(name).matches()) {
      int seconds = checkOffset(name, (int) (Double.parseDouble(name) * 3600));
      return seconds == 0
          ? ZoneOffsets.ofFixed("+00", 0)
          : ZoneOffsets.of(ZoneOffset.ofTotalSeconds(seconds));
    }
    ZoneOffsets region = name.equals("UTC") ? ZoneOffsets.UTC : ZoneDatabase.findRegion(name);
    return region != null ? region : parseName(name).getRegion();
  }

  /** Returns the value that SHOW prints after {@code SET TIME ZONE name}. */
  public static String normalizeSetting(String name) {
    String id = parseSetting(name).getId().replaceFirst("^:", "");
    if (HOURS.matcher(name).matches()) {
      return id.replaceFirst(":00$", "").replaceFirst(">0$", ">-00");
    }
    return Ascii.equalsIgnoreCase(id, name) ? id : Ascii.toUpperCase(name);
  }

  /**
   * Parses the {@code timezone} option of a load. It is like {@link #parseSetting}, except that
   * {@code +05:30} counts east, as in ISO 8601, and {@code UTC+3} is refused: SQL counts it west,
   * and the programs that write files count it east.
   */
  public static ZoneOffsets parseLoadOption(String name) {
    Matcher matcher = ISO_OFFSET.matcher(name);
    try {
      if (!matcher.matches() || ZoneDatabase.findRegion(name) != null) {
        return parseSetting(name);
      }
      ZoneOffset offset = ZoneOffset.of(requireNonNull(matcher.group(2)));
      if (matcher.group(1) != null && !offset.equals(ZoneOffset.UTC)) {
        throw createUnknownZoneError(name);
      }
      return ZoneOffsets.of(offset);
    } catch (DateTimeException _) {
      throw createUnknownZoneError(name);
    }
  }

  /**
   * Parses the argument of {@code AT TIME ZONE}: an abbreviation, an IANA name, or a POSIX offset
   * such as {@code UTC+3}, which is west of Greenwich.
   */
  public static ZoneOffsets parseName(String name) {
    ZoneOffsets zone = findZone(name);
    if (zone == null) {
      throw createUnknownZoneError(name);
    }
    return zone;
  }

  /** Parses the zone of {@code make_timestamptz}, in which a signed offset counts east. */
  public static ZoneOffsets parseOffsetOrName(String name) {
    if (name.startsWith("+") || name.startsWith("-")) {
      return ZoneOffsets.of(ZoneOffset.ofTotalSeconds(DateTimeParser.parseOffsetSeconds(name)));
    }
    if (!name.isEmpty() && AsciiText.isDigit(name.charAt(0))) {
      throw createUnknownZoneError(name);
    }
    return parseName(name);
  }

  /** Like {@link #parseName}, but returns null for an unknown name. */
  public static @Nullable ZoneOffsets findZone(String name) {
    if (name.equals("UTC")) {
      return ZoneOffsets.UTC;
    }
    ZoneOffsets zone = ZoneDatabase.findAbbreviation(name);
    if (zone == null) {
      zone = ZoneDatabase.findRegion(name.startsWith(":") ? name.substring(1) : name);
    }
    return zone != null ? zone : findPosixZone(name);
  }

  /** Parses {@code [+-]hours[:minutes[:seconds]]}. */
  static int parseSeconds(String text) {
    int seconds = 0;
    int unit = 3600;
    for (String field : Splitter.on(':').split(text)) {
      seconds += Math.abs(Integer.parseInt(field)) * unit;
      unit /= 60;
    }
    return text.startsWith("-") ? -seconds : seconds;
  }

  private static @Nullable ZoneOffsets findPosixZone(String name) {
    Matcher matcher = POSIX_OFFSET.matcher(Ascii.toUpperCase(name));
    return matcher.matches()
        ? ZoneOffsets.ofFixed(
            requireNonNullElse(matcher.group(1), requireNonNullElse(matcher.group(2), "")),
            checkOffset(name, -parseSeconds(requireNonNull(matcher.group(3)))))
        : null;
  }

  private static int checkOffset(String name, int seconds) {
    if (Math.abs(seconds) > ZoneOffset.MAX.getTotalSeconds()) {
      throw createUnknownZoneError(name);
    }
    return seconds;
  }

  static SqlException createUnknownZoneError(String name) {
    return SqlException.of(
        SqlState.INVALID_PARAMETER_VALUE, "time zone \"%s\" not recognized", name);
  }
}
