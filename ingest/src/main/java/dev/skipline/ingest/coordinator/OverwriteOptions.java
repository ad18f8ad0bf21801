package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.catalog.state.TimeRange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.formats.InputOptions;
import dev.skipline.storage.part.Part;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads the COPY options of a range overwrite, and checks its input against them. */
public final class OverwriteOptions {
  private static final String START = "replace_start";
  private static final String END = "replace_end";
  private static final String SNAPSHOT_VERSION = "snapshot_version";

  /** Excludes day orders that depend on an option, and words such as {@code today}. */
  private static final Pattern ISO_TIME = Pattern.compile("\\d{4}-\\d\\d-\\d\\d([ T].+)?");

  private OverwriteOptions() {}

  /** Returns whether a COPY with {@code options} may remove rows. */
  public static boolean isOverwrite(Map<String, String> options) {
    return options.containsKey(START) || options.containsKey(END);
  }

  /**
   * Returns the overwrite that {@code options} request, or null.
   *
   * @param state the snapshot, unless the options name an earlier one
   */
  static @Nullable RangeOverwrite parseOptions(
      Map<String, String> options, TableSchema schema, CatalogState state) {
    if (!isOverwrite(options) && !options.containsKey(SNAPSHOT_VERSION)) {
      return null;
    }
    if (state.featureLevel() < RangeOverwrite.FEATURE_LEVEL) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a range overwrite needs `skipline admin finalize-upgrade` to protocol version 5");
    }
    String start = options.get(START);
    String end = options.get(END);
    if (start == null || end == null) {
      throw createOptionError("a range overwrite needs both REPLACE_START and REPLACE_END");
    }
    if (schema.timeColumnId() == null) {
      throw createOptionError("a range overwrite needs a table with a time_column");
    }
    DataType type = schema.getColumn(schema.timeColumnId()).type();
    String zoneId =
        InputOptions.parse(Map.of("timezone", options.getOrDefault("timezone", "UTC")))
            .valueOptions()
            .timeZone();
    TimeRange range = new TimeRange(parseBound(start, type, zoneId), parseBound(end, type, zoneId));
    if (range.start() >= range.end()) {
      throw createOptionError("the range " + range.formatBounds(schema) + " is empty");
    }
    String versionText = options.getOrDefault(SNAPSHOT_VERSION, "" + state.loadVersion());
    Long version = Longs.tryParse(versionText);
    if (version == null || version < 0 || version > state.loadVersion()) {
      throw createOptionError(
          "SNAPSHOT_VERSION must be a load version from 0 to %d, not \"%s\""
              .formatted(state.loadVersion(), versionText));
    }
    return new RangeOverwrite(range, version);
  }

  private static long parseBound(String text, DataType type, String zoneId) {
    if (!ISO_TIME.matcher(text).matches()) {
      throw createOptionError(
          "the range bound \"%s\" must have the form yyyy-mm-dd or yyyy-mm-dd hh:mm:ss"
              .formatted(text));
    }
    if (type.kind() == TypeKind.TIMESTAMPTZ) {
      return parseInstant(text, zoneId);
    }
    long micros = parseInstant(text, "UTC");
    boolean hasOffset = micros == parseInstant(text, "Etc/GMT+12");
    boolean isDate = type.kind() == TypeKind.DATE;
    if (hasOffset || (isDate && micros % Timestamps.MICROS_PER_DAY != 0)) {
      throw createOptionError(
          "the range bound \"%s\" must have no %s, since the time column has none"
              .formatted(text, hasOffset ? "time zone" : "time of day"));
    }
    return isDate ? micros / Timestamps.MICROS_PER_DAY : micros;
  }

  private static long parseInstant(String text, String zoneId) {
    return (long)
        new TextFormat(TimeZones.parseLoadOption(zoneId)).parseValue(DataType.TIMESTAMPTZ, text);
  }

  static void removeOptions(Map<String, String> options) {
    options.keySet().removeAll(List.of(START, END, SNAPSHOT_VERSION));
  }

  /** Returns the overwrite of a load with two inputs, which has the earlier snapshot. */
  static @Nullable RangeOverwrite mergeOverwrites(
      @Nullable RangeOverwrite first, @Nullable RangeOverwrite second) {
    if (first == null && second == null) {
      return null;
    }
    if (first == null || second == null || !first.range().equals(second.range())) {
      throw createOptionError(
          "all inputs and shards of a load must have the same range (REPLACE_START and REPLACE_END)");
    }
    return first.snapshotVersion() <= second.snapshotVersion() ? first : second;
  }

  /** Throws unless {@code parts}, those of the new load, have rows and all of them in the range. */
  static void checkRows(TimeRange range, TableSchema schema, List<Part> parts) {
    if (PartSets.countBaseRows(parts) == 0) {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "an input without rows cannot overwrite a range");
    }
    for (Part part : parts) {
      if (part.projectionId() == Projection.BASE_ID && !range.containsPart(part)) {
        throw SqlException.of(
            SqlState.CHECK_VIOLATION,
            "a row with \"%s\" = %s is outside the overwritten range %s",
            schema.getColumn(requireNonNull(schema.timeColumnId())).name(),
            part.day() == Part.NO_DAY
                ? "NULL"
                : TimeRange.formatTime(
                    schema, part.minTime() < range.start() ? part.minTime() : part.maxTime()),
            range.formatBounds(schema));
      }
    }
  }

  static SqlException createOptionError(String message) {
    return new SqlException(SqlState.INVALID_PARAMETER_VALUE, message);
  }
}
