package dev.skipline.broker.pgcatalog;

import static dev.skipline.core.type.DataType.INTEGER;
import static dev.skipline.core.type.DataType.TEXT;
import static dev.skipline.core.type.DataType.UNKNOWN;

import com.google.common.base.Splitter;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerFunction;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlParser;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Array and formatting functions that clients apply to catalog rows. */
public final class UtilityFunctions {
  private static final DataType ANY_ARRAY = DataType.ofArray(UNKNOWN);
  private static final List<String> SIZE_UNITS = List.of("kB", "MB", "GB", "TB", "PB");
  private static final long MAX_SIZE_IN_UNIT = 10 * 1024;
  private static final int MAX_JSON_ARGUMENTS = 100;

  private UtilityFunctions() {}

  public static @Nullable BrokerFunction findFunction(String name) {
    return switch (name) {
      // A session's catalog has no temporary schema but its own.
      case "pg_is_other_temp_schema" ->
          BrokerFunction.of(DataType.BOOLEAN, _ -> false, DataType.BIGINT);
      case "cardinality" ->
          BrokerFunction.of(INTEGER, arguments -> arguments.getArray(0).size(), ANY_ARRAY);
      case "array_length", "array_upper" ->
          BrokerFunction.of(
              INTEGER,
              arguments -> hasDimension(arguments) ? arguments.getArray(0).size() : null,
              ANY_ARRAY,
              INTEGER);
      case "array_lower" ->
          BrokerFunction.of(
              INTEGER, arguments -> hasDimension(arguments) ? 1 : null, ANY_ARRAY, INTEGER);
      case "array_to_string" ->
          BrokerFunction.of(TEXT, UtilityFunctions::joinArray, DataType.ofArray(TEXT), TEXT);
      case "string_to_array" ->
          BrokerFunction.of(DataType.ofArray(TEXT), UtilityFunctions::splitText, TEXT, TEXT)
              .asNonStrict();
      case "parse_ident" ->
          BrokerFunction.of(
              DataType.ofArray(TEXT),
              arguments -> SqlParser.parseNames(arguments.getText(0), "."),
              TEXT);
      case "quote_ident" ->
          BrokerFunction.of(
              TEXT, arguments -> Identifiers.quoteIdentifier(arguments.getText(0)), TEXT);
      case "quote_literal" ->
          BrokerFunction.of(
              TEXT, arguments -> FormatFunction.quoteLiteral(arguments.getText(0)), TEXT);
      case "format" -> FormatFunction.DEFINITION;
      case "similar_to_escape" ->
          BrokerFunction.of(
              TEXT,
              arguments ->
                  SimilarPattern.translatePattern(arguments.getText(0), arguments.getText(1)),
              TEXT,
              TEXT);
      case "pg_size_pretty" ->
          BrokerFunction.of(
              TEXT, arguments -> formatSize(Math.round(arguments.getDouble(0))), DataType.DOUBLE);
      // SQLAlchemy applies it to pg_sequence, which has no rows. There is no JSON type to return.
      case "json_build_object" ->
          new BrokerFunction(
              Collections.nCopies(MAX_JSON_ARGUMENTS, UNKNOWN),
              0,
              TEXT,
              false,
              false,
              _ -> {
                throw SqlErrors.createUnsupportedError("type json");
              });
      default -> null;
    };
  }

  private static boolean hasDimension(BrokerFunction.Arguments arguments) {
    return arguments.getLong(1) == 1 && !arguments.getArray(0).isEmpty();
  }

  private static String joinArray(BrokerFunction.Arguments arguments) {
    StringJoiner text = new StringJoiner(arguments.getText(1));
    for (Object element : arguments.getArray(0)) {
      if (element != null) {
        SqlLimits.checkCount(
            text.add((String) element).length(),
            SqlLimits.MAX_LENGTH,
            "characters from array_to_string");
      }
    }
    return text.toString();
  }

  private static @Nullable List<String> splitText(BrokerFunction.Arguments arguments) {
    if (!arguments.hasValue(0)) {
      return null;
    }
    String text = arguments.getText(0);
    SqlLimits.checkCount(
        text.length(), SqlLimits.MAX_COMPUTED_ELEMENTS, "characters in string_to_array");
    if (text.isEmpty() || !arguments.hasValue(1)) {
      return text.codePoints().mapToObj(Character::toString).toList();
    }
    return arguments.getText(1).isEmpty()
        ? List.of(text)
        : Splitter.on(arguments.getText(1)).splitToList(text);
  }

  private static String formatSize(long bytes) {
    if (bytes > -MAX_SIZE_IN_UNIT && bytes < MAX_SIZE_IN_UNIT) {
      return bytes + " bytes";
    }
    int unit = 0;
    double size = Math.abs(bytes / 1024.0);
    for (; Math.round(size) >= MAX_SIZE_IN_UNIT; unit++) {
      size /= 1024;
    }
    return Long.signum(bytes) * Math.round(size) + " " + SIZE_UNITS.get(unit);
  }
}
