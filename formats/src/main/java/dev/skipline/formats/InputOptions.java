package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.ColumnListText;
import dev.skipline.core.type.TimeZones;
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
 * @param skippedRowCount the lines that precede the header or the data; null to detect titles
 * @param skippedRowCountAfterHeader null to detect a row of type names
 * @param partitionPath the input's directories, some of which may be Hive partitions
 * @param footerLength the length of a copy of the Parquet footer that precedes the file, or 0
 * @param isDeferred whether the statement may end before its rows are decoded; a later statement of
 *     the load then reports their count or their error
 */
public record InputOptions(
    Format format,
    String fileName,
    ValueOptions valueOptions,
    @Nullable Header header,
    @Nullable Integer skippedRowCount,
    @Nullable Integer skippedRowCountAfterHeader,
    String partitionPath,
    TextDialect dialect,
    boolean isDelimiterExplicit,
    TextEncoding encoding,
    int footerLength,
    boolean ignoresExtraColumns,
    boolean isDeferred) {
  static final String DEFAULT_FILE_NAME = "COPY input";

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
    String fileName = removeText(options, "file_name", DEFAULT_FILE_NAME);
    String partitionPath = removeText(options, "partition_path", "");
    boolean isDeferred = removeBoolean(options, "deferred");
    boolean ignoresExtraColumns = removeBoolean(options, "ignore_extra_columns");
    // Options that the format does not have stay in the map and are refused below.
    boolean isCsv = format == Format.CSV;
    Map<String, String> text = isCsv || format == Format.TEXT ? options : new HashMap<>();
    Map<String, String> parquet = format == Format.PARQUET ? options : new HashMap<>();
    Header header = removeHeader(text);
    boolean isDelimiterExplicit = text.containsKey("delimiter");
    String nullText = options.get("null");
    parquet.remove("null");
    TextDialect dialect = removeDialect(text, isCsv);
    Map<String, String> detected = dialect.isLenient() ? options : new HashMap<>();
    Integer skippedRowCount = removeCount(detected, "skip_rows");
    Integer skippedRowCountAfterHeader = removeCount(detected, "skip_after_header");
    ValueOptions valueOptions =
        removeValueOptions(
            dialect.isLenient() ? options : parquet,
            removeText(options, "timezone", "UTC"),
            nullText,
            options.remove("partition_null"));
    TextEncoding encoding = findCharset(removeText(text, "encoding", "UTF-8"));
    int footerLength = Objects.requireNonNullElse(removeCount(parquet, "footer_length"), 0);
    if (!options.isEmpty()) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "COPY option \"%s\" is not supported with FORMAT %s",
          options.keySet().iterator().next(),
          format.name().toLowerCase(Locale.ROOT));
    }
    return new InputOptions(
        format,
        fileName,
        valueOptions,
        header,
        skippedRowCount,
        skippedRowCountAfterHeader,
        partitionPath,
        dialect,
        isDelimiterExplicit,
        encoding,
        footerLength,
        ignoresExtraColumns,
        isDeferred);
  }

  private static ValueOptions removeValueOptions(
      Map<String, String> options,
      String timeZone,
      @Nullable String nullText,
      @Nullable String partitionNullText) {
    String zoneId = parseZoneId(timeZone);
    ColumnOptions columnOptions = ColumnOptions.removeOptions(options);
    return new ValueOptions(
        zoneId,
        removeEnum(
            options, "date_order", ValueOptions.DateOrder.class, ValueOptions.DateOrder.AUTO),
        checkDecimalSeparator(removeText(options, "decimal_separator", "")),
        removeUnit(options, "epoch_unit"),
        removeUnit(options, "duration_unit"),
        nullText,
        partitionNullText,
        columnOptions);
  }

  static String checkDecimalSeparator(String separator) {
    if (!separator.matches("[.,]?")) {
      throw createValueError("decimal_separator", separator, "\".\" or \",\"");
    }
    return separator;
  }

  private static String parseZoneId(String timeZone) {
    String expected =
        "a time zone such as Europe/Dublin, or an offset east of Greenwich such as +03:00 (IST, CST and the signs of UTC+3 and 03:00 are ambiguous)";
    try {
      if (!AmbiguousZones.isAmbiguousOption(timeZone)) {
        return TimeZones.parseLoadOption(timeZone).getId();
      }
    } catch (SqlException _) {
      // An unknown zone gets the same error as an ambiguous one.
    }
    throw createValueError("timezone", timeZone, expected);
  }

  private static ValueOptions.@Nullable Unit removeUnit(Map<String, String> options, String name) {
    return options.containsKey(name)
        ? removeEnum(options, name, ValueOptions.Unit.class, ValueOptions.Unit.S)
        : null;
  }

  private static @Nullable Integer removeCount(Map<String, String> options, String name) {
    String value = options.remove(name);
    if (value != null && !value.matches("\\d{1,9}")) {
      throw createValueError(name, value, "a count");
    }
    return value == null ? null : Integer.valueOf(value);
  }

  private static TextDialect removeDialect(Map<String, String> options, boolean isCsv) {
    Map<String, String> csv = isCsv ? options : new HashMap<>();
    byte delimiter = removeCharacter(options, "delimiter", isCsv ? ',' : '\t');
    boolean isLenient = removeBoolean(csv, "detect");
    byte quote =
        isLenient && csv.remove("quote", "none")
            ? TextDialect.NO_QUOTE
            : removeCharacter(csv, "quote", '"');
    byte escape =
        csv.containsKey("escape") || !isCsv ? removeCharacter(csv, "escape", '\\') : quote;
    if (isCsv ? delimiter == quote : String.valueOf((char) delimiter).matches("[\\\\.a-z0-9]")) {
      throw createValueError(
          "delimiter", String.valueOf((char) delimiter), "a character with no other meaning");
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
        isLenient);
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
    return value == null ? List.of() : ColumnListText.parseNames(value);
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
    return parseEnum(name, removeText(options, name, defaultValue.name()), type);
  }

  static <E extends Enum<E>> E parseEnum(String name, String value, Class<E> type) {
    try {
      return Enum.valueOf(type, value.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw createValueError(
          name,
          value,
          "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT));
    }
  }

  private static TextEncoding findCharset(String name) {
    try {
      return TextEncoding.parse(name);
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
