package dev.skipline.broker.definition;

import static dev.skipline.broker.pgcatalog.ComputedTable.createRow;

import com.google.common.primitives.Ints;
import dev.skipline.broker.pgcatalog.ComputedTable;
import dev.skipline.broker.settings.Setting;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.schema.WorkloadSettings.Limit;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import dev.skipline.planner.database.Database;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Binds and lists workload groups, and the limits and session defaults of users and groups. */
public final class WorkloadDefinitions {
  private static final int MAX_WEIGHT = 10_000;

  /** Settings of one transaction or load; as defaults they would apply to every one. */
  private static final Set<Setting> SESSION_ONLY_SETTINGS =
      Set.of(
          Setting.LOAD_ID,
          Setting.REPLACE_LOAD_ID,
          Setting.REPLACE_LOAD_IDS,
          Setting.TIME_ZONE_RULES,
          Setting.TRANSACTION_ISOLATION,
          Setting.TRANSACTION_READ_ONLY);

  private WorkloadDefinitions() {}

  static List<SchemaChange> bindGroup(SqlStatement.DefineWorkloadGroup definition) {
    String name = definition.name();
    if (name.contains(":")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "workload group name \"%s\" must not contain a colon", name);
    }
    Map<Limit, Integer> limits = new EnumMap<>(Limit.class);
    definition
        .options()
        .forEach((option, value) -> {
          switch (option) {
            case "weight" -> limits.put(Limit.WEIGHT, parseInteger(option, value, 1, MAX_WEIGHT));
            case "memory_percent" ->
                limits.put(Limit.MEMORY_PERCENT, parseInteger(option, value, 1, 100));
            case "connection_limit" -> limits.put(Limit.CONNECTION_LIMIT, parseLimit(value));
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
    return definition.isNew()
        ? List.of(new SchemaChange.CreateWorkloadGroup(name), alter)
        : List.of(alter);
  }

  /** Binds all options but the password. */
  static List<SchemaChange> bindUserOptions(String userName, SqlStatement.UserOptions options) {
    List<SchemaChange> changes = new ArrayList<>();
    if (options.connectionLimit() != null) {
      Map<Limit, Integer> limits =
          Map.of(Limit.CONNECTION_LIMIT, parseLimit(options.connectionLimit()));
      changes.add(new SchemaChange.AlterProfile(Owner.USER, userName, limits, Map.of(), List.of()));
    }
    String groupName = options.groupName();
    if (groupName != null) {
      changes.add(
          new SchemaChange.SetWorkloadGroup(userName, groupName.isEmpty() ? null : groupName));
    }
    return changes;
  }

  static SchemaChange bindDefault(SqlStatement.AlterDefault alter, String ownerName) {
    List<String> resetNames =
        Arrays.stream(Setting.values()).map(each -> each.getSqlName()).toList();
    Map<String, String> defaults = Map.of();
    if (alter.settingName() != null) {
      Setting setting = Setting.getByName(alter.settingName());
      if (SESSION_ONLY_SETTINGS.contains(setting)) {
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE,
            "parameter \"%s\" can be set only in a session",
            setting.getSqlName());
      }
      resetNames = List.of(setting.getSqlName());
      if (alter.value() != null) {
        defaults = Map.of(setting.getSqlName(), setting.parseValue(alter.value()));
      }
    }
    return new SchemaChange.AlterProfile(alter.owner(), ownerName, Map.of(), defaults, resetNames);
  }

  private static int parseLimit(String value) {
    return parseInteger("a connection limit", value, WorkloadSettings.UNLIMITED, Integer.MAX_VALUE);
  }

  private static int parseInteger(String name, String text, int minimum, int maximum) {
    Integer value = Ints.tryParse(text);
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
        max_statement_timeout_ms int, settings text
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
                        formatDefaults(group.getValue().defaults()))));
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
