package dev.skipline.formats;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableListMultimap;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes zone names and local times that PostgreSQL and the writer of a file may read
 * differently.
 */
final class AmbiguousZones {
  /** India, Ireland and Israel share IST; China, Cuba and North America share CST. */
  private static final Set<String> AMBIGUOUS_ABBREVIATIONS = Set.of("IST", "CST");

  /**
   * The regions in which an abbreviation has another meaning than PostgreSQL's. The IANA database
   * has dropped most of these, but local convention and older programs still use them.
   */
  private static final ImmutableListMultimap<String, String> CONFLICTING_REGIONS =
      ImmutableListMultimap.<String, String>builder()
          .putAll("ADT", "Asia/Baghdad")
          .putAll("AMST", "America/Campo_Grande", "America/Cuiaba", "America/Manaus")
          .putAll("AMT", "Asia/Yerevan")
          .putAll("AST", "Asia/Aden", "Asia/Baghdad", "Asia/Bahrain")
          .putAll("AST", "Asia/Kuwait", "Asia/Qatar", "Asia/Riyadh")
          .putAll("BST", "Asia/Dhaka", "Pacific/Bougainville")
          .putAll("CCT", "Indian/Cocos")
          .putAll("CDT", "America/Havana", "Asia/Shanghai", "Asia/Taipei", "Australia/Adelaide")
          .putAll("EDT", "Australia/Hobart", "Australia/Melbourne", "Australia/Sydney")
          .putAll("EST", "Australia/Hobart", "Australia/Melbourne", "Australia/Sydney")
          .putAll("EST", "Australia/Brisbane", "Australia/Lindeman")
          .putAll("MST", "Asia/Kuala_Lumpur", "Asia/Kuching")
          .putAll("NFT", "Pacific/Norfolk")
          .putAll("NST", "Asia/Kathmandu")
          .putAll("PDT", "Asia/Manila")
          .putAll("PST", "Asia/Karachi", "Asia/Manila")
          .putAll("SAST", "Australia/Adelaide")
          .putAll("WAST", "Africa/Windhoek")
          .build();

  private static final Pattern NAMED_OFFSET = Pattern.compile("([A-Za-z]+)[+-]?\\d[\\d:]*");

  private AmbiguousZones() {}

  /** Returns whether {@code name} has several common meanings as the zone of a load. */
  static boolean isAmbiguousOption(String name) {
    return isAlwaysAmbiguous(name)
        || hasAmbiguousSign(name)
        || name.matches("(?=.*[1-9])\\d+:[\\d:]+");
  }

  /** Throws if {@code zone} has {@code localTime} twice, because its clocks are set back. */
  static void checkNotRepeated(long localTime, ZoneOffsets zone) {
    if (zone.isRepeated(localTime)) {
      throw SqlException.of(
          SqlState.INVALID_DATETIME_FORMAT,
          "this local time occurs twice in %s, at the offsets %s and %s; write the times with their offsets, or load the rows of each offset separately with that offset as --time-zone",
          zone.getId(),
          formatOffset(zone.getOffset(zone.toInstant(localTime) - Timestamps.MICROS_PER_DAY)),
          formatOffset(zone.getOffset(zone.toInstant(localTime))));
    }
  }

  private static String formatOffset(long micros) {
    return micros == 0
        ? "+00:00"
        : ZoneOffset.ofTotalSeconds((int) (micros / Timestamps.MICROS_PER_SECOND)).getId();
  }

  static boolean isAlwaysAmbiguous(String abbreviation) {
    return AMBIGUOUS_ABBREVIATIONS.contains(Ascii.toUpperCase(abbreviation));
  }

  /**
   * Returns whether {@code name} is an abbreviation and an offset, such as CET+01:00, that
   * contradict each other if the offset counts west, as in PostgreSQL. The latest meaning of the
   * abbreviation applies.
   */
  static boolean hasAmbiguousSign(String name) {
    Matcher matcher = NAMED_OFFSET.matcher(name);
    ZoneOffsets abbreviated = matcher.matches() ? TimeZones.findZone(matcher.group(1)) : null;
    ZoneOffsets posixZone = TimeZones.findZone(name);
    return abbreviated != null
        && posixZone != null
        && abbreviated.getOffset(Long.MAX_VALUE) != posixZone.getOffset(0);
  }

  /**
   * Returns whether {@code zone} is a region with its own meaning of the upper-case {@code
   * abbreviation}, or the fixed offset that such a region has at {@code localTime}.
   */
  static boolean hasLocalMeaning(String abbreviation, ZoneOffsets zone, long localTime) {
    return CONFLICTING_REGIONS.get(abbreviation).stream()
        .map(TimeZones::parseName)
        .anyMatch(region ->
            zone.isFixed()
                ? region.toInstant(localTime) == zone.toInstant(localTime)
                : region.getFingerprint() == zone.getFingerprint());
  }
}
