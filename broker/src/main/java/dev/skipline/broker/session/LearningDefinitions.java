package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;

/** Binds the statements that control learned rollups and indexes. */
final class LearningDefinitions {
  private static final long MAX_BUDGET_PERCENT = 1000;
  private static final long MIN_HALF_LIFE_MILLIS = 100;

  private LearningDefinitions() {}

  /** Throws FEATURE_NOT_SUPPORTED if {@code name} is no setting of learning. */
  static SchemaChange bindSetting(String name, String value) {
    Long number = Longs.tryParse(value);
    return switch (name) {
      case "skipline.learning_budget_percent" -> {
        checkValue(
            number != null && number >= 0 && number <= MAX_BUDGET_PERCENT,
            name,
            "an integer from 0 to " + MAX_BUDGET_PERCENT,
            value);
        yield new SchemaChange.SetLearning(LearningSettings.Field.BUDGET, requireNonNull(number));
      }
      case "skipline.learning_cpu_percent" -> {
        checkValue(
            number != null && number >= 1 && number <= 100,
            name,
            "an integer from 1 to 100",
            value);
        yield new SchemaChange.SetLearning(LearningSettings.Field.CPU, requireNonNull(number));
      }
      case "skipline.learning_threshold_rows" -> {
        checkValue(number != null && number > 0, name, "a positive integer", value);
        yield new SchemaChange.SetLearning(
            LearningSettings.Field.THRESHOLD, requireNonNull(number));
      }
      case "skipline.learning_half_life" -> {
        long millis = SettingValues.parseMillis(value);
        checkValue(
            number == null && millis >= MIN_HALF_LIFE_MILLIS,
            name,
            "at least " + MIN_HALF_LIFE_MILLIS + "ms with the unit ms, s, min, h or d",
            value);
        yield new SchemaChange.SetLearning(LearningSettings.Field.HALF_LIFE, millis);
      }
      default -> throw SqlErrors.createUnsupportedError("ALTER SYSTEM SET " + name);
    };
  }

  private static void checkValue(boolean isValid, String name, String expected, String value) {
    if (!isValid) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE, "%s must be %s, not \"%s\"", name, expected, value);
    }
  }

  static SchemaChange bindAlterRollup(Table table, SqlStatement.AlterLearnedProjection alter) {
    for (LearnedProjection learned : table.learnedProjections()) {
      if (learned.projection().name().equals(alter.name())) {
        return new SchemaChange.AlterLearnedProjection(
            table.schema().id(), learned.projection().id(), alter.mode(), null);
      }
    }
    throw SqlException.of(
        SqlState.UNDEFINED_OBJECT,
        "table \"%s\" has no learned rollup or index \"%s\"; see system.learned_rollups and system.learned_indexes",
        table.schema().name(),
        alter.name());
  }
}
