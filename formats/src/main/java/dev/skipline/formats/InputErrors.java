package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import java.util.stream.Collectors;

/** Builds errors that locate a fault in an input. */
final class InputErrors {
  private static final int MAX_QUOTED_CODE_POINTS = 100;

  private InputErrors() {}

  static SqlException createFileError(String fileName, String reason) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, fileName + ": " + reason);
  }

  static SqlException createRowError(String fileName, long row, String reason) {
    return createFileError(fileName + ", row " + row, reason);
  }

  static SqlException createValueError(
      String fileName, long row, Column column, String value, SqlException cause) {
    return SqlException.of(
        cause.getState(),
        "%s, row %d, column \"%s\", value %s: %s",
        fileName,
        row,
        column.name(),
        quoteValue(value),
        abbreviateText(cause.getMessage(), 3 * MAX_QUOTED_CODE_POINTS));
  }

  static String quoteValue(String value) {
    return '"' + abbreviateText(value, MAX_QUOTED_CODE_POINTS) + '"';
  }

  /** Also escapes control characters, which a terminal would otherwise interpret. */
  private static String abbreviateText(String text, int maxCodePoints) {
    String prefix =
        text.codePoints()
            .limit(maxCodePoints)
            .mapToObj(
                c -> Character.isISOControl(c) ? "\\x%02x".formatted(c) : Character.toString(c))
            .collect(Collectors.joining());
    return text.codePointCount(0, text.length()) > maxCodePoints ? prefix + "..." : prefix;
  }
}
