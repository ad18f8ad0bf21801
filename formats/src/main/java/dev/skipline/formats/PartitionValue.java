package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.net.URLDecoder;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The value that a Hive partition directory, such as {@code day=2027-01-08}, gives a column. */
public record PartitionValue(Column column, String text) {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  /** Matches yyyy, yyyymm and yyyymmddhh[mm[ss]] in this century. */
  private static final Pattern COMPACT_PERIOD =
      Pattern.compile("20\\d\\d(?:(?:0[1-9]|1[0-2])(?:[0-3]\\d[0-2]\\d(?:[0-5]\\d){0,2})?)?");

  /** Returns the values in {@code path} of {@code columns}. The innermost directory wins. */
  static List<PartitionValue> parsePath(String path, List<Column> columns) {
    Map<Column, PartitionValue> values = new HashMap<>();
    for (String directory : Splitter.on('/').split(path)) {
      int separatorIndex = directory.indexOf('=');
      if (separatorIndex > 0) {
        String name = decodeEscapes(directory.substring(0, separatorIndex));
        String text = decodeEscapes(directory.substring(separatorIndex + 1));
        columns.stream()
            .filter(column ->
                FieldLayout.normalizeName(column.name()).equals(FieldLayout.normalizeName(name)))
            .max(Comparator.comparing(column -> column.name().equals(name)))
            .ifPresent(column -> values.put(column, new PartitionValue(column, text)));
      }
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
    if (options.epochUnit() != null
        && column.type().kind().isDateTime()
        && COMPACT_PERIOD.matcher(text).matches()) {
      throw ValueParser.createAmbiguousEpochError();
    }
    return new ValueOptions(
        options.timeZone(),
        options.dateOrder(),
        text.matches("-?\\d+\\.\\d+") ? "." : options.decimalSeparator(),
        ValueParser.COMPACT_DATE.matcher(text).matches() ? null : options.epochUnit(),
        options.durationUnit(),
        options.nullText());
  }

  /** Returns a vector of one row. */
  Vector parseValue(String fileName, ValueOptions options) {
    boolean isText = column.type().kind() == TypeKind.TEXT;
    // DuckDB before 1.5 writes NULL for a null, and Iceberg null. Spark and pyarrow mean the text.
    boolean isNullWord = text.equals("NULL") || text.equals("null");
    if (text.equals(HIVE_NULL)
        || text.equals(options.nullText())
        || (!isText && (text.isEmpty() || isNullWord))) {
      return VectorBuilder.buildVector(column.type(), Collections.singletonList(null));
    }
    try {
      if (text.contains("\ufffd")) {
        throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "not valid UTF-8");
      }
      if (isNullWord && options.nullText() == null) {
        throw SqlException.of(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "the value may be a null or text; use --null %s for a null, or --null %s for text",
            text,
            HIVE_NULL);
      }
      if (isText) {
        return VectorBuilder.buildVector(
            column.type(), List.of(TextFormat.UTC.parseValue(column.type(), text)));
      }
      byte[] bytes = text.getBytes(UTF_8);
      VectorBuilder value = new VectorBuilder(column.type(), 1);
      new ValueParser(column.type(), adaptOptions(options))
          .parseInto(bytes, 0, bytes.length, value);
      return value.build();
    } catch (SqlException failure) {
      throw SqlException.of(
          failure.getState(),
          "%s, column \"%s\", value %s in the path: %s",
          fileName,
          column.name(),
          InputErrors.quoteValue(text),
          failure.getMessage());
    }
  }
}
