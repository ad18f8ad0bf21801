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

/** The value that a Hive partition directory, such as {@code day=2027-01-08}, gives a column. */
public record PartitionValue(Column column, String text) {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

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

  /** Returns a vector of one row. */
  Vector parseValue(String fileName, ValueOptions options) {
    boolean isText = column.type().kind() == TypeKind.TEXT;
    if (text.equals(HIVE_NULL)
        || text.equals(options.nullText())
        || (!isText && (text.isEmpty() || text.equals("NULL")))) {
      return VectorBuilder.buildVector(column.type(), Collections.singletonList(null));
    }
    try {
      if (text.contains("\ufffd")) {
        throw new SqlException(SqlState.CHARACTER_NOT_IN_REPERTOIRE, "not valid UTF-8");
      }
      if (isText) {
        return VectorBuilder.buildVector(
            column.type(), List.of(TextFormat.UTC.parseValue(column.type(), text)));
      }
      byte[] bytes = text.getBytes(UTF_8);
      VectorBuilder value = new VectorBuilder(column.type(), 1);
      new ValueParser(column.type(), options).parseInto(bytes, 0, bytes.length, value);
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
