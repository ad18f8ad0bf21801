package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.RollupSemantics;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.engine.aggregate.StoredStates;
import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;

/** CREATE MATERIALIZED VIEW. */
record CreateMaterializedViewTask(SqlStatement.CreateMaterializedView statement)
    implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "CREATE MATERIALIZED VIEW";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return new RelationCreator(context)
        .prepareCreation(
            statement.name(), statement.ifNotExists(), name -> bindRollup(name, context));
  }

  private SchemaChange bindRollup(RelationName name, DefinitionContext context) {
    SchemaChange.CreateProjection change =
        RollupBinder.bindDefinition(statement, name.getStoredName(), context.processor());

    TableSchema table =
        requireNonNull(context.processor().getSnapshot().findTable(change.tableId()));
    context.checkRequirement(Requirement.ofOwnership(Securable.ofTable(table)));
    if (name.isTemporary() || table.isTemporary()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "materialized views must not be temporary or use temporary tables");
    }
    var rollup = (Projection.Rollup) change.projection();
    int featureLevel = context.processor().getSnapshot().getFeatureLevel();
    if (featureLevel < SemanticsVersion.CORRECTION_FEATURE_LEVEL
        && new RollupSemantics(rollup.keys(), rollup.aggregates()).usesCorrectedCall()) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an older node computes an expression of this materialized view wrongly, so it needs `skipline admin finalize-upgrade`");
    }
    if (featureLevel < StoredStates.NUMERIC_FEATURE_LEVEL
        && rollup.aggregates().stream().anyMatch(StoredStates::hasNumericState)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an aggregate of numeric values in a materialized view needs `skipline admin finalize-upgrade`");
    }
    if (!context.supportsNamespaces()) {
      return change;
    }
    // A column may be renamed before the change commits.
    return new SchemaChange.CreateProjection(
        table.id(), rollup.recordSourceColumns(table.columns()));
  }
}
