package dev.skipline.ingest.coordinator;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.Map;

/**
 * The COPY options START_TIME (inclusive) and END_TIME (exclusive), in the unit of the time column.
 */
record TimeBounds(long startTime, long endTime) {
  static final TimeBounds NONE = new TimeBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  static TimeBounds removeOptions(Map<String, String> options, TableSchema table) {
    String start = options.remove("start_time");
    String end = options.remove("end_time");
    return new TimeBounds(
        start == null ? NONE.startTime : (long) TextFormat.UTC.parseValue(getType(table), start),
        end == null ? NONE.endTime : (long) TextFormat.UTC.parseValue(getType(table), end));
  }

  /** Throws if a row of {@code parts} has no time within the bounds. */
  void checkParts(List<Part> parts, TableSchema table) {
    if (equals(NONE)) {
      return;
    }
    for (Part part : parts) {
      if (part.projectionId() == Projection.BASE_ID
          && (part.day() == Part.NO_DAY
              || part.minTime() < startTime
              || part.maxTime() >= endTime)) {
        long time = part.minTime() < startTime ? part.minTime() : part.maxTime();
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE,
            "a row has the time %s, which is outside the load's time range",
            part.day() == Part.NO_DAY ? "NULL" : TextFormat.UTC.formatValue(getType(table), time));
      }
    }
  }

  private static DataType getType(TableSchema table) {
    Integer columnId = table.timeColumnId();
    if (columnId == null) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE, "START_TIME and END_TIME need a time_column");
    }
    return table.getColumn(columnId).type();
  }
}
