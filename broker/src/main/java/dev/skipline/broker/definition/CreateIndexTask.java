package dev.skipline.broker.definition;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TextTruncation;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;
import java.util.List;

/** CREATE INDEX. */
record CreateIndexTask(SqlStatement.CreateIndex statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "CREATE INDEX";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    TableSchema table =
        new RelationFinder(context).getTable(statement.table(), Requirement::ofOwnership);
    RelationName tableName = RelationName.ofStoredName(table.name(), context.getNamespace());
    String name =
        statement.name() != null
            ? statement.name()
            : chooseIndexName(tableName, context.processor());
    return new RelationCreator(context)
        .prepareCreation(
            tableName.withName(name),
            statement.ifNotExists(),
            resolved -> bindIndex(table, resolved.getStoredName()));
  }

  private SchemaChange bindIndex(TableSchema table, String name) {
    Identifiers.checkDistinctColumns(
        PlanExpressions.concatenate(statement.keyColumns(), statement.includedColumns()));
    List<Integer> keyIds =
        TableDefinitions.listKeyIds(
            TableDefinitions.resolveColumns(table.columns(), statement.keyColumns()));
    List<Integer> includedIds =
        TableDefinitions.resolveColumns(table.columns(), statement.includedColumns()).stream()
            .map(Column::id)
            .toList();
    return new SchemaChange.CreateProjection(
        table.id(), new Projection.Index(0, name, false, keyIds, includedIds));
  }

  private String chooseIndexName(RelationName table, QueryProcessor processor) {
    String stem = table.name() + "_" + String.join("_", statement.keyColumns());
    String prefix =
        TextTruncation.truncateText(stem, SqlLimits.MAX_IDENTIFIER_LENGTH / 2, "") + "_idx";
    String name = prefix;
    for (int suffix = 1;
        processor.getCatalog().findRelation(table.withName(name)) != null;
        suffix++) {
      name = prefix + suffix;
    }
    return name;
  }
}
