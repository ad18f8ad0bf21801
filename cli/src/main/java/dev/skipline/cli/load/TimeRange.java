package dev.skipline.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.ZoneOffsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.postgresql.PGConnection;

/**
 * A range of a table's time column, whose bounds mean the same in every session.
 *
 * @param column a quoted name
 * @param start inclusive
 * @param end exclusive
 */
public record TimeRange(String column, String start, String end) {
  private static final String TIME_COLUMN_QUERY =
      """
      SELECT a.attname, format_type(a.atttypid, NULL)
      FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid
      WHERE c.oid = ?::regclass AND 'time_column=' || a.attname = ANY (c.reloptions)
      """;

  /** Reads the bounds as values of the table's time column, in {@code zone} without an offset. */
  static TimeRange resolveRange(
      Connection connection, String table, String start, String end, ZoneOffsets zone)
      throws SQLException {
    PGConnection postgres = connection.unwrap(PGConnection.class);
    try (PreparedStatement statement = connection.prepareStatement(TIME_COLUMN_QUERY)) {
      statement.setString(1, LoadAttempt.quoteTable(postgres, table));
      ResultSet column = statement.executeQuery();
      checkArgument(column.next(), "--replace-range needs a table with a time_column");
      DataType type =
          switch (requireNonNull(column.getString(2))) {
            case "date" -> DataType.DATE;
            case "timestamp with time zone" -> DataType.TIMESTAMPTZ;
            default -> DataType.TIMESTAMP;
          };
      TextFormat format = new TextFormat(zone);
      long startTime = (long) format.parseValue(type, start);
      long endTime = (long) format.parseValue(type, end);
      checkArgument(startTime < endTime, "--replace-range %s %s is empty", start, end);
      return new TimeRange(
          postgres.escapeIdentifier(column.getString(1)),
          TextFormat.UTC.formatValue(type, startTime),
          TextFormat.UTC.formatValue(type, endTime));
    }
  }

  String formatCondition() {
    return "%1$s >= '%2$s' AND %1$s < '%3$s'".formatted(column, start, end);
  }
}
