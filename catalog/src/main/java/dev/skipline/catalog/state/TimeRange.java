package dev.skipline.catalog.state;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TextFormat;
import dev.skipline.storage.part.Part;
import java.util.List;

/** Event times from {@code start} up to but excluding {@code end}, in the time column's unit. */
public record TimeRange(long start, long end) {
  /** Returns whether the time bounds of {@code part} allow a row in this range. */
  public boolean overlapsPart(Part part) {
    return part.day() != Part.NO_DAY && part.minTime() < end && part.maxTime() >= start;
  }

  public boolean containsPart(Part part) {
    return part.day() != Part.NO_DAY && part.minTime() >= start && part.maxTime() < end;
  }

  boolean overlapsAny(List<Part> parts) {
    return parts.stream().anyMatch(this::overlapsPart);
  }

  public String formatBounds(TableSchema schema) {
    return "[%s, %s)".formatted(formatTime(schema, start), formatTime(schema, end));
  }

  public static String formatTime(TableSchema schema, long time) {
    return TextFormat.UTC.formatValue(
        schema.getColumn(requireNonNull(schema.timeColumnId())).type(), time);
  }
}
