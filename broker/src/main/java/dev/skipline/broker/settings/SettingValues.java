package dev.skipline.broker.settings;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.TimeZones;
import dev.skipline.sql.SearchPath;
import dev.skipline.sql.SqlErrors;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parsers of setting and option values; see {@link Setting.Parser}. */
public final class SettingValues {
  public static final String REPEATABLE_READ = "repeatable read";

  private static final Pattern DURATION =
      Pattern.compile("\\s*(\\d+(?:\\.\\d*)?)\\s*(ms|s|min|h|d|)\\s*");
  private static final List<String> DURATION_UNITS = List.of("d", "h", "min", "s", "ms", "");
  private static final List<Long> MILLIS_PER_UNIT =
      List.of(86_400_000L, 3_600_000L, 60_000L, 1000L, 1L, 1L);

  private SettingValues() {}

  public static boolean parseBooleanOption(String name, String value) {
    String canonical = parseSwitch(value);
    if (canonical == null) {
      throw SqlException.of(SqlState.SYNTAX_ERROR, "option \"%s\" requires a Boolean value", name);
    }
    return canonical.equals("on");
  }

  static String parseText(String value) {
    return value;
  }

  static @Nullable String parseSwitch(String value) {
    return switch (Ascii.toLowerCase(value)) {
      case "on", "true", "t", "yes", "y", "1" -> "on";
      case "off", "false", "f", "no", "n", "0" -> "off";
      default -> null;
    };
  }

  static @Nullable String parseDistribution(String value) {
    String name = Ascii.toLowerCase(value);
    return List.of("auto", "always", "never").contains(name) ? name : null;
  }

  /** SQL_ASCII asks for no conversion, so it needs none. */
  public static @Nullable String parseEncoding(String value) {
    return switch (Ascii.toUpperCase(value).replaceAll("[^A-Z0-9]", "")) {
      case "UTF8", "UNICODE" -> "UTF8";
      case "SQLASCII" -> "SQL_ASCII";
      default -> null;
    };
  }

  static @Nullable String parseDateStyle(String value) {
    return Set.of("iso", "mdy").containsAll(splitList(value)) ? "ISO, MDY" : null;
  }

  /** Every positive value selects the shortest exact representation. */
  static @Nullable String parseFloatDigits(String value) {
    return Set.of("1", "2", "3").contains(value) ? value : null;
  }

  static String parseSearchPath(String value) {
    var _ = SearchPath.parse(value);
    return value;
  }

  static @Nullable String parseIsolationLevel(String value) {
    return switch (Ascii.toLowerCase(value)) {
      case "read committed", "read uncommitted" -> "read committed";
      case REPEATABLE_READ -> REPEATABLE_READ;
      case "serializable" -> throw SqlErrors.createUnsupportedError("isolation level serializable");
      default -> null;
    };
  }

  static String parseTimeZone(String value) {
    return TimeZones.normalizeSetting(value);
  }

  /** Returns the duration in the largest unit that divides it. */
  static @Nullable String parseDuration(String value) {
    long millis = parseMillis(value);
    if (millis <= 0 || millis > Integer.MAX_VALUE) {
      return millis == 0 ? "0" : null;
    }
    int unit = 0;
    while (millis % MILLIS_PER_UNIT.get(unit) != 0) {
      unit++;
    }
    return millis / MILLIS_PER_UNIT.get(unit) + DURATION_UNITS.get(unit);
  }

  /** Returns -1 if {@code value} is not a duration. */
  public static long parseMillis(String value) {
    Matcher matcher = DURATION.matcher(value);
    return matcher.matches()
        ? Math.round(
            Double.parseDouble(matcher.group(1))
                * MILLIS_PER_UNIT.get(DURATION_UNITS.indexOf(matcher.group(2))))
        : -1;
  }

  private static List<String> splitList(String value) {
    return Splitter.on(',').trimResults().splitToList(Ascii.toLowerCase(value));
  }
}
