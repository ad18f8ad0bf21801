package dev.skipline.broker.definition;

import com.google.common.base.Ascii;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;
import java.util.LinkedHashSet;
import java.util.Set;

/** DROP TABLE, DROP INDEX and DROP MATERIALIZED VIEW. */
record DropRelationsTask(SqlStatement.DropRelations statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "DROP " + Ascii.toUpperCase(statement.kind().getSqlName());
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    Set<SchemaChange> changes = new LinkedHashSet<>();
    for (RelationName name : statement.names()) {
      CatalogRelation relation = context.processor().getCatalog().findRelation(name);
      if (relation == null) {
        if (!statement.ifExists()) {
          throw SqlException.of(
              statement.kind() == RelationKind.INDEX
                  ? SqlState.UNDEFINED_OBJECT
                  : SqlState.UNDEFINED_TABLE,
              "%s \"%s\" does not exist",
              statement.kind().getSqlName(),
              name);
        }
      } else if (relation.kind() != statement.kind()) {
        throw SqlException.of(
            SqlState.WRONG_OBJECT_TYPE,
            "\"%s\" is of kind %s, not %s",
            name,
            relation.kind().getSqlName(),
            statement.kind().getSqlName());
      } else {
        long tableId = relation.getTableSchema().id();
        changes.add(
            relation.projection() == null
                ? new SchemaChange.DropTable(tableId)
                : new SchemaChange.DropProjection(tableId, relation.projection().id()));
      }
    }
    return context.prepareChanges(changes);
  }
}
