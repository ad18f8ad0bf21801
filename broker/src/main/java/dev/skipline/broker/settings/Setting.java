package dev.skipline.broker.settings;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.Immutable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.ZoneDatabase;
import dev.skipline.sql.SqlLimits;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The run-time parameters of SET and SHOW. */
public enum Setting {
  APPLICATION_NAME("application_name", "", true, SettingValues::parseText),
  /** Has no effect, like the other settings with which a dump begins. */
  CHECK_FUNCTION_BODIES("check_function_bodies", "on", false, SettingValues::parseSwitch),
  CLIENT_ENCODING("client_encoding", "UTF8", true, SettingValues::parseEncoding),
  /** Has no effect, because no notices are sent. */
  CLIENT_MIN_MESSAGES("client_min_messages", "notice", false, SettingValues::parseText),
  DATE_STYLE("DateStyle", "ISO, MDY", true, SettingValues::parseDateStyle),
  DEFAULT_TABLE_ACCESS_METHOD("default_table_access_method", "columnar", false),
  DEFAULT_TABLESPACE("default_tablespace", "", false),
  DEFAULT_TRANSACTION_ISOLATION(
      "default_transaction_isolation", "read committed", false, SettingValues::parseIsolationLevel),
  DEFAULT_TRANSACTION_READ_ONLY(
      "default_transaction_read_only", "off", true, SettingValues::parseSwitch),
  EXTRA_FLOAT_DIGITS("extra_float_digits", "1", false, SettingValues::parseFloatDigits),
  IDLE_IN_TRANSACTION_SESSION_TIMEOUT(
      "idle_in_transaction_session_timeout", "0", false, SettingValues::parseDuration),
  IN_HOT_STANDBY("in_hot_standby", "off", true),
  INTEGER_DATETIMES("integer_datetimes", "on", true),
  INTERVAL_STYLE("IntervalStyle", "postgres", true),
  /** Has no effect. asyncpg turns it off for its catalog queries. */
  JIT("jit", "off", false, SettingValues::parseSwitch),
  /** Has no effect, because statements take no locks. */
  LOCK_TIMEOUT("lock_timeout", "0", false, SettingValues::parseDuration),
  MAX_IDENTIFIER_LENGTH(
      "max_identifier_length", String.valueOf(SqlLimits.MAX_IDENTIFIER_LENGTH), false),
  MAX_INDEX_KEYS("max_index_keys", String.valueOf(SqlLimits.MAX_KEY_COLUMNS), false),
  PASSWORD_ENCRYPTION("password_encryption", "scram-sha-256", false),
  /** Each statement checks that the user is a member of this role. */
  ROLE("role", "none", false, SettingValues::parseText),
  /** Has no effect, because tables have no row security policies. */
  ROW_SECURITY("row_security", "on", false, SettingValues::parseSwitch),
  SEARCH_PATH("search_path", "\"$user\", public", false, SettingValues::parseSearchPath),
  SERVER_ENCODING("server_encoding", "UTF8", true),
  /** The PostgreSQL version whose syntax and catalog columns clients may assume. */
  SERVER_VERSION("server_version", "15.0 (Skipline)", true),
  SERVER_VERSION_NUM("server_version_num", "150000", false),
  /** Empty for the user of the login. Each statement checks that this user has ADMIN. */
  SESSION_AUTHORIZATION("session_authorization", "", false, SettingValues::parseText),
  CACHE("skipline.cache", "on", false, SettingValues::parseSwitch),
  DISTRIBUTION("skipline.distribution", "auto", false, SettingValues::parseDistribution),
  LOAD_ID("skipline.load_id", "", false, SettingValues::parseText),
  /** Off keeps successful queries that read no stored row out of the history and the log. */
  LOG_SYSTEM_QUERIES("skipline.log_system_queries", "on", false, SettingValues::parseSwitch),
  PRUNING("skipline.pruning", "on", false, SettingValues::parseSwitch),
  REPLACE_LOAD_ID("skipline.replace_load_id", "", false, SettingValues::parseText),
  REPLACE_LOAD_IDS("skipline.replace_load_ids", "", false, LoadSettings::parseLoadIds),
  TIME_ZONE_RULES("skipline.time_zone_rules", ZoneDatabase.getVersion(), false),
  /** The user's default zone, for clients whose driver always overrides it. */
  USER_TIME_ZONE("skipline.user_time_zone", "UTC", true, _ -> null),
  STANDARD_CONFORMING_STRINGS("standard_conforming_strings", "on", true),
  STATEMENT_TIMEOUT("statement_timeout", "0", false, SettingValues::parseDuration),
  /** Has no effect, because only ORDER BY fixes the order of rows. */
  SYNCHRONIZE_SEQSCANS("synchronize_seqscans", "on", false, SettingValues::parseSwitch),
  TIME_ZONE("TimeZone", "UTC", true, SettingValues::parseTimeZone),
  TRANSACTION_ISOLATION(
      "transaction_isolation", "read committed", false, SettingValues::parseIsolationLevel),
  TRANSACTION_READ_ONLY("transaction_read_only", "off", false, SettingValues::parseSwitch),
  XML_OPTION("xmloption", "content", false);

  /** Returns the canonical form of a value, or null if it is not accepted. */
  @Immutable
  interface Parser {
    @Nullable String parseValue(String value);
  }

  private static final Map<String, Setting> BY_NAME =
      Maps.uniqueIndex(List.of(values()), setting -> Ascii.toLowerCase(setting.sqlName));

  private final String sqlName;
  private final String defaultValue;

  /** Whether clients are told of each change. */
  final boolean reported;

  private final Parser parser;

  /** Defines a setting that accepts only its default. */
  Setting(String sqlName, String defaultValue, boolean reported) {
    this(
        sqlName,
        defaultValue,
        reported,
        value -> value.equalsIgnoreCase(defaultValue) ? defaultValue : null);
  }

  Setting(String sqlName, String defaultValue, boolean reported, Parser parser) {
    this.sqlName = sqlName;
    this.defaultValue = defaultValue;
    this.reported = reported;
    this.parser = parser;
  }

  public String getSqlName() {
    return sqlName;
  }

  /** Whether it selects the role whose privileges apply. */
  public boolean selectsRole() {
    return this == ROLE || this == SESSION_AUTHORIZATION;
  }

  public String getDefaultValue() {
    return defaultValue;
  }

  public static Setting getByName(String name) {
    Setting setting = findByName(name);
    if (setting == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "unrecognized configuration parameter \"%s\"", name);
    }
    return setting;
  }

  public static @Nullable Setting findByName(String name) {
    return BY_NAME.get(Ascii.toLowerCase(name));
  }

  public String parseValue(String value) {
    SqlLimits.checkCount(
        value.length(),
        this == REPLACE_LOAD_IDS ? LoadSettings.MAX_LIST_LENGTH : SqlLimits.MAX_SETTING_LENGTH,
        "characters in a setting");
    String canonical = parser.parseValue(value);
    if (canonical == null) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid or unsupported value for parameter \"%s\": \"%s\"",
          sqlName,
          value);
    }
    return canonical;
  }
}
