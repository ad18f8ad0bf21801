package dev.skipline.broker.settings;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.planner.fragment.ExchangePolicy;
import dev.skipline.sql.SearchPath;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The immutable values of all settings, with the parsed forms that every statement needs. */
public final class Settings {
  /** One {@code -c name=value} or {@code --name=value}; a backslash escapes the next character. */
  private static final Pattern OPTION =
      Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([^=\\s]++)=((?:[^\\s\\\\]++|\\\\.)*+)");

  private static final SearchPath DEFAULT_SEARCH_PATH =
      SearchPath.parse(Setting.SEARCH_PATH.getDefaultValue());

  private final Map<Setting, String> values;
  private final ZoneOffsets timeZone;
  private final SearchPath searchPath;
  private final long timeoutMillis;
  private final Map<String, String> reported = new LinkedHashMap<>();

  private Settings(Map<Setting, String> values) {
    this.values = values;
    timeZone = TimeZones.parseSetting(getValue(Setting.TIME_ZONE));
    searchPath =
        values.containsKey(Setting.SEARCH_PATH)
            ? SearchPath.parse(getValue(Setting.SEARCH_PATH))
            : DEFAULT_SEARCH_PATH;
    timeoutMillis = SettingValues.parseMillis(getValue(Setting.STATEMENT_TIMEOUT));
    for (Setting setting : Setting.values()) {
      if (setting.reported && (setting != Setting.USER_TIME_ZONE || values.containsKey(setting))) {
        reported.put(setting.getSqlName(), getValue(setting));
      }
    }
  }

  /** The client's {@code parameters} override the user's {@code defaults}. */
  public static Settings ofStartupParameters(
      Map<String, String> defaults, Map<String, String> parameters) {
    Map<String, String> assignments = parseOptions(parameters.getOrDefault("options", "").strip());
    assignments.putAll(parameters);
    assignments
        .keySet()
        .removeIf(name ->
            Set.of("user", "database", "options").contains(name) || name.startsWith("_pq_."));
    Map<Setting, String> values = new EnumMap<>(Setting.class);
    defaults.forEach((name, value) -> values.put(Setting.getByName(name), value));
    values.computeIfAbsent(Setting.USER_TIME_ZONE, _ -> values.get(Setting.TIME_ZONE));
    assignments.forEach((name, value) -> {
      Setting setting = Setting.getByName(name);
      values.put(setting, setting.parseValue(value));
    });
    return new Settings(values);
  }

  private static Map<String, String> parseOptions(String options) {
    Map<String, String> assignments = new LinkedHashMap<>();
    Matcher matcher = OPTION.matcher(options);
    for (int position = 0; position < options.length(); position = matcher.end()) {
      if (!matcher.find()) {
        throw SqlException.of(
            SqlState.SYNTAX_ERROR, "invalid startup option: %s", options.substring(position));
      }
      assignments.put(
          matcher.group(1).replace('-', '_'), matcher.group(2).replaceAll("\\\\(.)", "$1"));
    }
    return assignments;
  }

  /** Returns these settings with {@code setting} changed; null restores its built-in default. */
  public Settings withValue(Setting setting, @Nullable String value) {
    Map<Setting, String> changed = new EnumMap<>(values);
    changed.compute(setting, (_, _) -> value == null ? null : setting.parseValue(value));
    return new Settings(changed);
  }

  public String getValue(Setting setting) {
    String value = values.get(setting);
    if (value != null) {
      return value;
    }
    return switch (setting) {
      case TRANSACTION_READ_ONLY -> getValue(Setting.DEFAULT_TRANSACTION_READ_ONLY);
      case TRANSACTION_ISOLATION -> getValue(Setting.DEFAULT_TRANSACTION_ISOLATION);
      default -> setting.getDefaultValue();
    };
  }

  public boolean isEnabled(Setting setting) {
    return getValue(setting).equals("on");
  }

  /**
   * Returns the value of a setting that {@linkplain Setting#selectsRole selects a role}, if it is
   * set.
   */
  public Optional<String> findRoleName(Setting setting) {
    return Optional.of(getValue(setting)).filter(name -> !name.equals(setting.getDefaultValue()));
  }

  public SearchPath getSearchPath() {
    return searchPath;
  }

  public ZoneOffsets getTimeZone() {
    return timeZone;
  }

  /** Returns the statement timeout, or 0 if there is none. */
  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  public Map<String, String> getReported() {
    return reported;
  }

  public ExchangePolicy getExchangePolicy() {
    return switch (getValue(Setting.DISTRIBUTION)) {
      case "always" -> ExchangePolicy.FORCED;
      case "never" -> ExchangePolicy.NEVER;
      default -> ExchangePolicy.DEFAULT;
    };
  }
}
