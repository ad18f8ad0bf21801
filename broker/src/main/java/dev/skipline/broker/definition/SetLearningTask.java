package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.LearningSettings.Field;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;
import java.time.Duration;
import java.util.Map;

/** ALTER SYSTEM SET of one of the {@link LearningSettings}. */
record SetLearningTask(SqlStatement.AlterSystem statement) implements DefinitionTask {
  private static final Map<String, Field> FIELDS =
      Map.of(
          "skipline.learning", Field.ENABLED,
          "skipline.learning_budget_percent", Field.BUDGET,
          "skipline.learning_threshold", Field.THRESHOLD,
          "skipline.learning_half_life", Field.HALF_LIFE);
  private static final long MAX_BUDGET_PERCENT = 1000;
  private static final Duration MAX_DURATION = Duration.ofDays(365);

  static boolean isLearningSetting(String name) {
    return FIELDS.containsKey(name);
  }

  @Override
  public String getCommandTag() {
    return "ALTER SYSTEM";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    Field field = requireNonNull(FIELDS.get(statement.name()));
    long value =
        switch (field) {
          case ENABLED ->
              SettingValues.parseBooleanOption(statement.name(), statement.value()) ? 1 : 0;
          case BUDGET -> parsePercent();
          case THRESHOLD, HALF_LIFE -> parseMillis();
        };
    if (context.processor().getSnapshot().getFeatureLevel() < LearningSettings.FEATURE_LEVEL) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s needs `skipline admin finalize-upgrade`; nothing is learned before that",
          statement.name());
    }
    return context.prepareChange(new SchemaChange.SetLearning(field, value));
  }

  private long parsePercent() {
    Long percent = Longs.tryParse(statement.value());
    if (percent == null || percent < 0 || percent > MAX_BUDGET_PERCENT) {
      throw createValueError("an integer from 0 to " + MAX_BUDGET_PERCENT);
    }
    return percent;
  }

  /** A bare number would count milliseconds, which nobody means here. */
  private long parseMillis() {
    long millis = SettingValues.parseMillis(statement.value());
    if (millis < 1
        || millis > MAX_DURATION.toMillis()
        || CharMatcher.inRange('a', 'z').matchesNoneOf(statement.value())) {
      throw createValueError(
          "from 1ms to " + MAX_DURATION.toDays() + "d with the unit ms, s, min, h or d");
    }
    return millis;
  }

  private SqlException createValueError(String expected) {
    return SqlException.of(
        SqlState.INVALID_PARAMETER_VALUE,
        "%s must be %s, not \"%s\"",
        statement.name(),
        expected,
        statement.value());
  }
}
