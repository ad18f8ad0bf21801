package dev.skipline.broker.definition;

import com.google.common.base.Ascii;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** DROP TABLE, DROP VIEW, DROP INDEX and DROP MATERIALIZED VIEW. */
record DropRelationsTask(SqlStatement.DropRelations statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "DROP " + Ascii.toUpperCase(statement.kind().getSqlName());
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    boolean cascades = statement.behavior() == SqlStatement.DropBehavior.CASCADE;
    Set<SchemaChange> changes = new LinkedHashSet<>();
    Set<String> viewNames = new LinkedHashSet<>();
    for (RelationName name : statement.names()) {
      CatalogRelation relation =
          new RelationFinder(context)
              .findRelation(
                  name,
                  statement.kind(),
                  statement.ifExists(),
                  found -> getRequirement(found, context));
      if (relation == null) {
        continue;
      }
      if (relation.view() != null) {
        viewNames.add(relation.getFullName().getStoredName());
        continue;
      }
      TableSchema table = relation.getTableSchema();
      Integer projectionId = relation.projection() == null ? null : relation.projection().id();
      if (cascades && context.supportsNamespaces() && !table.isTemporary()) {
        changes.add(new SchemaChange.DropDependentViews(table.id(), projectionId));
      }
      if (projectionId == null && statement.behavior() == SqlStatement.DropBehavior.RESTRICT) {
        checkNoRollup(table);
      }
      changes.add(
          projectionId == null
              ? new SchemaChange.DropTable(table.id())
              : new SchemaChange.DropProjection(table.id(), projectionId));
    }
    if (!viewNames.isEmpty()) {
      changes.add(new SchemaChange.DropViews(List.copyOf(viewNames), cascades));
    }
    return context.prepareChanges(changes);
  }

  /** The owner of a schema may drop any relation in it. */
  private static Requirement getRequirement(CatalogRelation relation, DefinitionContext context) {
    Securable schema = Securable.ofSchema(relation.schema());
    return Requirement.ofOwnership(
        context.processor().getRights().isOwner(schema) ? schema : relation.getSecurable());
  }

  private static void checkNoRollup(TableSchema table) {
    for (Projection projection : table.projections()) {
      if (projection instanceof Projection.Rollup) {
        throw SqlException.of(
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop table \"%s\" because materialized view \"%s\" depends on it",
            table.name(),
            projection.name());
      }
    }
  }
}
