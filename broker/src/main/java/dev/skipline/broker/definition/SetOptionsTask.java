package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** SET of table options. */
record SetOptionsTask(SqlStatement.SetOptions action) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    Map<String, String> options = action.options();
    TableDefinitions.checkOptions(
        options, List.of(TableDefinitions.CLUSTER_BY, TableDefinitions.RETENTION_DAYS));
    List<SchemaChange> changes = new ArrayList<>();
    if (options.containsKey(TableDefinitions.RETENTION_DAYS)) {
      changes.add(
          new SchemaChange.SetRetention(
              table.id(), TableDefinitions.parseRetention(options, table.timeColumnId())));
    }
    if (options.containsKey(TableDefinitions.CLUSTER_BY)) {
      context.checkSupportsNamespaces();
      if (table.isTemporary()) {
        throw SqlErrors.createUnsupportedError("changing cluster_by of a temporary table");
      }
      changes.add(
          new SchemaChange.SetClusterColumns(
              table.id(), TableDefinitions.parseClusterColumns(table.columns(), options)));
    }
    return context.prepareChanges(changes);
  }
}
