package dev.skipline.broker.definition;

import com.google.common.primitives.Ints;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import dev.skipline.sql.SqlStatement;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** CREATE WORKLOAD GROUP, and ALTER WORKLOAD GROUP with options. */
record DefineWorkloadGroupTask(SqlStatement.DefineWorkloadGroup statement)
    implements DefinitionTask {
  private static final int MAX_WEIGHT = 10_000;

  @Override
  public String getCommandTag() {
    return statement.isNew() ? "CREATE WORKLOAD GROUP" : "ALTER WORKLOAD GROUP";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    String name = statement.name();
    if (name.contains(":")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "workload group name \"%s\" must not contain a colon", name);
    }
    Map<Limit, Long> limits = new EnumMap<>(Limit.class);
    statement
        .options()
        .forEach((option, value) -> {
          switch (option) {
            case "weight" ->
                limits.put(
                    Limit.WEIGHT, WorkloadDefinitions.parseInteger(option, value, 1, MAX_WEIGHT));
            case "memory_percent" ->
                limits.put(
                    Limit.MEMORY_PERCENT, WorkloadDefinitions.parseInteger(option, value, 1, 100));
            case "connection_limit" ->
                limits.put(Limit.CONNECTION_LIMIT, WorkloadDefinitions.parseLimit(value));
            case "max_statement_timeout" ->
                limits.put(
                    Limit.MAX_STATEMENT_TIMEOUT,
                    (long)
                        Ints.saturatedCast(
                            SettingValues.parseMillis(
                                Setting.STATEMENT_TIMEOUT.parseValue(value))));
            case "max_rows_read" ->
                limits.put(Limit.MAX_ROWS_READ, parseRowLimit(option, value, context));
            case "max_rows_returned" ->
                limits.put(Limit.MAX_ROWS_RETURNED, parseRowLimit(option, value, context));
            default ->
                throw SqlException.of(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "unknown option \"%s\"; a workload group has weight, memory_percent, connection_limit, max_statement_timeout, max_rows_read and max_rows_returned",
                    option);
          }
        });
    SchemaChange alter =
        new SchemaChange.AlterProfile(Owner.GROUP, name, limits, Map.of(), List.of());
    return context.prepareChanges(
        statement.isNew()
            ? List.of(new SchemaChange.CreateWorkloadGroup(name), alter)
            : List.of(alter));
  }

  private static long parseRowLimit(String option, String value, DefinitionContext context) {
    if (context.processor().getSnapshot().getFeatureLevel()
        < WorkloadSettings.ROW_LIMIT_FEATURE_LEVEL) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED, "%s needs `skipline admin finalize-upgrade`", option);
    }
    return WorkloadDefinitions.parseInteger(
        option, value, WorkloadSettings.UNLIMITED, Long.MAX_VALUE);
  }
}
