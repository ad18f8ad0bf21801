package dev.skipline.broker.definition;

import com.google.common.primitives.Ints;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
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
    Map<Limit, Integer> limits = new EnumMap<>(Limit.class);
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
                    Ints.saturatedCast(
                        SettingValues.parseMillis(Setting.STATEMENT_TIMEOUT.parseValue(value))));
            default ->
                throw SqlException.of(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "unknown option \"%s\"; a workload group has weight, memory_percent, connection_limit and max_statement_timeout",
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
}
