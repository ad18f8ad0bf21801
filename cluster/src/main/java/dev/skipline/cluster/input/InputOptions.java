package dev.skipline.cluster.input;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of one COPY FROM statement.
 *
 * @param header null if unspecified
 * @param isDelimiterExplicit whether the statement gave the delimiter of {@code dialect}
 * @param footerLength the length of a copy of the Parquet footer that precedes the file, or 0
 * @param isDeferred whether the statement may end before its rows are decoded; a later statement of
 *     the load then reports their count or their error
 */
public record InputOptions(
    Format format,
    String fileName,
    String timeZone,
    @Nullable Header header,
    TextDialect dialect,
    boolean isDelimiterExplicit,
    Charset encoding,
    int footerLength,
    boolean ignoresExtraColumns,
    boolean isDeferred) {
  /** The value of the FORMAT option. */
  public enum Format {
    TEXT,
    CSV,
    BINARY,
    PARQUET
  }

  /** The value of the HEADER option. */
  public enum Header {
    ABSENT,
    SKIP,
    MATCH
  }

  /** Validates {@code statementOptions}, which maps lower-case option names to values. */
  public static InputOptions parse(Map<String, String> statementOptions) {
    Map<String, String> options = new TreeMap<>(statementOptions);
    Format format = removeEnum(options, "format", Format.class, Format.TEXT);
    String fileName = removeText(options, "file_name", "COPY input");
    String timeZone = removeText(options, "timezone", "UTC");
    boolean isDeferred = removeBoolean(options, "deferred");
    boolean ignoresExtraColumns = removeBoolean(options, "ignore_extra_columns");
    // Options that the format does not have stay in the map and are refused below.
    boolean isCsv = format == Format.CSV;
    Map<String, String> text = isCsv || format == Format.TEXT ? options : new HashMap<>();
    Map<String, String> parquet = format == Format.PARQUET ? options : new HashMap<>();
    Header header = removeHeader(text);
    boolean isDelimiterExplicit = text.containsKey("delimiter");
    TextDialect dialect = removeDialect(text, isCsv);
    Charset encoding = findCharset(removeText(text, "encoding", "UTF-8"));
    String footerLength = removeText(parquet, "footer_length", "0");
    if (!options.isEmpty()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY option \"%s\" is not supported with FORMAT %s",
          options.keySet().iterator().next(),
          format.name().toLowerCase(Locale.ROOT));
    }
    if (!footerLength.matches("\\d{1,9}")) {
      throw createValueError("footer_length", footerLength, "a byte count");
    }
    try {
      timeZone = ZoneId.of(timeZone).getId();
    } catch (DateTimeException _) {
      throw createValueError("timezone", timeZone, "a time zone such as Europe/Dublin");
    }
    return new InputOptions(
        format,
        fileName,
        timeZone,
        header,
        dialect,
        isDelimiterExplicit,
        encoding,
        Integer.parseInt(footerLength),
        ignoresExtraColumns,
        isDeferred);
  }

  private static TextDialect removeDialect(Map<String, String> options, boolean isCsv) {
    Map<String, String> csv = isCsv ? options : new HashMap<>();
    byte delimiter = removeCharacter(options, "delimiter", isCsv ? ',' : '\t');
    byte quote = removeCharacter(csv, "quote", '"');
    byte escape = removeCharacter(csv, "escape", isCsv ? (char) quote : '\\');
    if (isCsv ? delimiter == quote : String.valueOf((char) delimiter).matches("[\\\\.a-z0-9]")) {
      throw createValueError(
          "delimiter", String.valueOf((char) delimiter), "a character with no other meaning");
    }
    boolean isLenient = removeBoolean(csv, "detect");
    Map<String, String> lenient = isLenient ? options : new HashMap<>();
    String decimalSeparator = removeText(lenient, "decimal_separator", "");
    if (!decimalSeparator.matches("[.,]?")) {
      throw createValueError("decimal_separator", decimalSeparator, "\".\" or \",\"");
    }
    return new TextDialect(
        isCsv,
        delimiter,
        quote,
        escape,
        (byte) '\n',
        false,
        removeText(options, "null", isCsv ? "" : "\\N"),
        removeList(csv, "force_null"),
        removeList(csv, "force_not_null"),
        isLenient,
        removeEnum(lenient, "date_order", TextDialect.DateOrder.class, TextDialect.DateOrder.AUTO),
        decimalSeparator);
  }

  private static @Nullable Header removeHeader(Map<String, String> options) {
    String value = options.get("header");
    if (value == null) {
      return null;
    }
    if (value.equalsIgnoreCase("match")) {
      options.remove("header");
      return Header.MATCH;
    }
    return removeBoolean(options, "header") ? Header.SKIP : Header.ABSENT;
  }

  public static String removeText(Map<String, String> options, String name, String defaultValue) {
    return Objects.requireNonNullElse(options.remove(name), defaultValue);
  }

  private static List<String> removeList(Map<String, String> options, String name) {
    String value = options.remove(name);
    return value == null ? List.of() : List.of(value.split(",", -1));
  }

  public static boolean removeBoolean(Map<String, String> options, String name) {
    String value = removeText(options, name, "false");
    return switch (value.toLowerCase(Locale.ROOT)) {
      case "true", "on", "1" -> true;
      case "false", "off", "0" -> false;
      default -> throw createValueError(name, value, "a Boolean value");
    };
  }

  private static byte removeCharacter(Map<String, String> options, String name, char defaultValue) {
    String value = removeText(options, name, String.valueOf(defaultValue));
    if (!value.matches("[\\x01-\\x7f&&[^\\r\\n]]")) {
      throw createValueError(name, value, "one ASCII character other than a line break");
    }
    return (byte) value.charAt(0);
  }

  private static <E extends Enum<E>> E removeEnum(
      Map<String, String> options, String name, Class<E> type, E defaultValue) {
    String value = removeText(options, name, defaultValue.name());
    try {
      return Enum.valueOf(type, value.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw createValueError(
          name,
          value,
          "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
    }
  }

  private static Charset findCharset(String name) {
    try {
      // PostgreSQL calls windows-1252 WIN1252.
      return Charset.forName(name.replaceFirst("(?i)^win(\\d+)$", "windows-$1"));
    } catch (IllegalArgumentException _) {
      throw createValueError("encoding", name, "a character encoding such as LATIN1");
    }
  }

  public static SqlException createValueError(String name, String value, String expected) {
    return SqlException.of(
        SqlState.INVALID_PARAMETER_VALUE,
        "COPY option %s must be %s, not \"%s\"",
        name,
        expected,
        value);
  }
}
