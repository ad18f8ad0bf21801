package dev.skipline.broker.definition;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;

import com.google.common.primitives.Longs;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.planner.database.Database;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Parses the limits of users and workload groups, and lists groups and session defaults. */
public final class WorkloadDefinitions {

  private WorkloadDefinitions() {}

  static long parseLimit(String value) {
    return parseInteger("a connection limit", value, WorkloadSettings.UNLIMITED, Integer.MAX_VALUE);
  }

  static long parseInteger(String name, String text, long minimum, long maximum) {
    Long value = Longs.tryParse(text);
    if (value == null || value < minimum || value > maximum) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be an integer from %d to %d, not \"%s\"",
          name,
          minimum,
          maximum,
          text);
    }
    return value;
  }

  public static ComputedTable defineGroupTable(Database database) {
    return ComputedTable.define(
        "system",
        "workload_groups",
        """
        name text, weight int, memory_percent int, connection_limit int,
        max_statement_timeout_ms int, settings text, max_rows_read bigint, max_rows_returned bigint
        """,
        _ ->
            database.getWorkloadSettings().groups().entrySet().stream()
                .map(group ->
                    createRow(
                        group.getKey(),
                        group.getValue().getLimit(Limit.WEIGHT),
                        group.getValue().getLimit(Limit.MEMORY_PERCENT),
                        group.getValue().getLimit(Limit.CONNECTION_LIMIT),
                        group.getValue().getLimit(Limit.MAX_STATEMENT_TIMEOUT),
                        formatDefaults(group.getValue().defaults()),
                        group.getValue().getLongLimit(Limit.MAX_ROWS_READ),
                        group.getValue().getLongLimit(Limit.MAX_ROWS_RETURNED))));
  }

  public static @Nullable String formatDefaults(Map<String, String> defaults) {
    return defaults.isEmpty()
        ? null
        : defaults.entrySet().stream()
            .map(entry -> entry.getKey() + "=" + entry.getValue())
            .sorted()
            .collect(Collectors.joining(", "));
  }
}
