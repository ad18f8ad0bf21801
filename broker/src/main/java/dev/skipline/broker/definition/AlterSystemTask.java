package dev.skipline.broker.definition;

import com.google.common.base.CharMatcher;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import java.time.Duration;

/** ALTER SYSTEM SET. */
record AlterSystemTask(SqlStatement.AlterSystem statement) implements DefinitionTask {
  private static final Duration MAX_GRACE_PERIOD = Duration.ofDays(3650);

  @Override
  public String getCommandTag() {
    return "ALTER SYSTEM";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return context.prepareChange(bindSystemSetting(statement.name(), statement.value()));
  }

  private static SchemaChange bindSystemSetting(String name, String value) {
    if (!name.equals("skipline.grace_period")) {
      throw SqlErrors.createUnsupportedError("ALTER SYSTEM SET " + name);
    }
    long millis = SettingValues.parseMillis(value);
    // A bare number would count milliseconds, so a forgotten unit would lose data.
    if (millis < 0
        || (millis == 0 && CharMatcher.inRange('1', '9').matchesAnyOf(value))
        || millis > MAX_GRACE_PERIOD.toMillis()
        || (millis > 0 && CharMatcher.inRange('a', 'z').matchesNoneOf(value))) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be 0, or up to %d days with the unit s, min, h or d, such as '24h', not \"%s\"",
          name,
          MAX_GRACE_PERIOD.toDays(),
          value);
    }
    return new SchemaChange.SetGracePeriod(millis);
  }
}
