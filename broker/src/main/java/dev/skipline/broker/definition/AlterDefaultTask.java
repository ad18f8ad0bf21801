package dev.skipline.broker.definition;

import dev.skipline.broker.settings.Setting;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings.Owner;
import dev.skipline.sql.SqlStatement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** SET and RESET of session defaults. Any user may change their own. */
record AlterDefaultTask(SqlStatement.AlterDefault statement) implements DefinitionTask {
  /** Settings of one session, transaction or load; as defaults they would apply to every one. */
  private static final Set<Setting> SESSION_ONLY_SETTINGS =
      Set.of(
          Setting.LOAD_ID,
          Setting.REPLACE_LOAD_ID,
          Setting.REPLACE_LOAD_IDS,
          Setting.ROLE,
          Setting.SESSION_AUTHORIZATION,
          Setting.TIME_ZONE_RULES,
          Setting.TRANSACTION_ISOLATION,
          Setting.TRANSACTION_READ_ONLY);

  @Override
  public String getCommandTag() {
    return statement.owner() == Owner.GROUP ? "ALTER WORKLOAD GROUP" : "ALTER ROLE";
  }

  @Override
  public User.@Nullable Privilege getRequiredPrivilege(String userName) {
    return statement.owner() == Owner.USER
            && UserDefinitions.isCurrentUser(statement.name(), userName)
        ? null
        : User.Privilege.ADMIN;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    String ownerName = Objects.requireNonNullElse(statement.name(), context.getUserName());
    List<String> resetNames =
        Arrays.stream(Setting.values()).map(each -> each.getSqlName()).toList();
    Map<String, String> defaults = Map.of();
    if (statement.settingName() != null) {
      Setting setting = Setting.getByName(statement.settingName());
      if (SESSION_ONLY_SETTINGS.contains(setting)) {
        throw SqlException.of(
            SqlState.INVALID_PARAMETER_VALUE,
            "parameter \"%s\" can be set only in a session",
            setting.getSqlName());
      }
      resetNames = List.of(setting.getSqlName());
      if (statement.value() != null) {
        defaults = Map.of(setting.getSqlName(), setting.parseValue(statement.value()));
      }
    }
    return context.prepareChange(
        new SchemaChange.AlterProfile(
            statement.owner(), ownerName, Map.of(), defaults, resetNames));
  }
}
