package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.net.URLDecoder;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The value that a Hive partition directory, such as {@code day=2027-01-08}, gives a column. */
public record PartitionValue(Column column, String text) {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Returns the directories of {@code path} that have the form {@code name=value}. */
  public static List<String> listDirectories(String path) {
    return Splitter.on('/').splitToStream(path).filter(name -> name.indexOf('=') > 0).toList();
  }

  /** Returns the values in {@code path} of {@code columns}. The innermost directory wins. */
  static List<PartitionValue> parsePath(String path, List<Column> columns) {
    Map<Column, PartitionValue> values = new HashMap<>();
    for (String directory : listDirectories(path)) {
      int separatorIndex = directory.indexOf('=');
      String name = decodeEscapes(directory.substring(0, separatorIndex));
      String text = decodeEscapes(directory.substring(separatorIndex + 1));
      columns.stream()
          .filter(column ->
              FieldLayout.normalizeName(column.name()).equals(FieldLayout.normalizeName(name)))
          .max(Comparator.comparing(column -> column.name().equals(name)))
          .ifPresent(column -> values.put(column, new PartitionValue(column, text)));
    }
    return columns.stream().filter(values::containsKey).map(values::get).toList();
  }

  /** Decodes percent escapes. A plus sign, and a percent sign without hex digits, are literal. */
  private static String decodeEscapes(String text) {
    return URLDecoder.decode(
        text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }

  /** Drops the {@code options} that describe a file's values but would misread this directory's. */
  private ValueOptions adaptOptions(ValueOptions options) {
    return new ValueOptions(
        options.timeZone(),
        options.dateOrder(),
        text.matches("-?\\d+\\.\\d+") ? "." : options.decimalSeparator(),
        EpochNumbers.COMPACT_DATE.matcher(text).matches() ? null : options.epochUnit(),
        options.durationUnit(),
        options.nullText(),
        options.partitionNullText(),
        options.columnOptions());
  }

  /** Throws if the value is invalid, or if {@code options} do not decide whether it is NULL. */
  void checkValue(String fileName, ValueOptions options) {
    // The text of NULL in a file's fields says nothing about its directories, unless it is one of
    // the spellings that directories have.
    boolean isDecided =
        options.partitionNullText() != null
            || isAlwaysNull()
            || (isNullWord()
                ? text.equals(options.nullText()) || HIVE_NULL.equals(options.nullText())
                : !text.equals(options.nullText()) || !isValid(options));
    if (!isDecided) {
      throw createValueError(
          fileName,
          SqlException.of(
              SqlState.INVALID_TEXT_REPRESENTATION,
              "this may be a null or a value; use --partition-null %s for a null, or --partition-null %s for a value",
              text.isEmpty() ? "''" : text,
              HIVE_NULL));
    }
    var _ = parseValue(fileName, options);
  }

  /** Returns the value with one spelling for all directories that give it. */
  public PartitionValue normalizeText(String fileName, ValueOptions options) {
    Vector value = parseValue(fileName, options);
    if (value.isNull(0)) {
      return new PartitionValue(column, HIVE_NULL);
    }
    ByteArrayList output = new ByteArrayList();
    TextFormat.UTC.formatRow(column.type(), value, 0, output);
    return new PartitionValue(column, new String(output.toByteArray(), UTF_8));
  }

  /** Returns the value with leading zeros up to {@code digitCount}, if it is a whole number. */
  public PartitionValue padNumber(int digitCount) {
    return column.type().kind() != TypeKind.TEXT && text.matches("\\d+")
        ? new PartitionValue(column, Strings.padStart(text, digitCount, '0'))
        : this;
  }

  /** Returns a vector of one row. */
  Vector parseValue(String fileName, ValueOptions options) {
    String nullText =
        options.partitionNullText() != null ? options.partitionNullText() : options.nullText();
    if (isAlwaysNull() || text.equals(nullText)) {
      return VectorBuilder.buildVector(column.type(), Collections.singletonList(null));
    }
    try {
      return parseText(options);
    } catch (SqlException failure) {
      throw createValueError(fileName, failure);
    }
  }

  /**
   * DuckDB before 1.5 writes NULL for a null, and Iceberg null. Spark and pyarrow mean the text.
   */
  private boolean isNullWord() {
    return text.equals("NULL") || text.equals("null");
  }

  private boolean isAlwaysNull() {
    return text.equals(HIVE_NULL)
        || (column.type().kind() != TypeKind.TEXT && (text.isEmpty() || isNullWord()));
  }

  private boolean isValid(ValueOptions options) {
    try {
      var _ = parseText(options);
      return true;
    } catch (SqlException _) {
      return false;
    }
  }

  private Vector parseText(ValueOptions options) {
    if (text.contains("\ufffd")) {
      throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "not valid UTF-8");
    }
    if (column.type().kind() == TypeKind.TEXT) {
      return VectorBuilder.buildVector(
          column.type(), List.of(TextFormat.UTC.parseValue(column.type(), text)));
    }
    byte[] bytes = text.getBytes(UTF_8);
    VectorBuilder value = new VectorBuilder(column.type(), 1);
    new ValueParser(column, adaptOptions(options)).parseInto(bytes, 0, bytes.length, value);
    return value.build();
  }

  private SqlException createValueError(String fileName, SqlException cause) {
    return SqlException.of(
        cause.getState(),
        "%s, column \"%s\", value %s in the path: %s",
        fileName,
        column.name(),
        InputErrors.quoteValue(text),
        cause.getMessage());
  }
}
