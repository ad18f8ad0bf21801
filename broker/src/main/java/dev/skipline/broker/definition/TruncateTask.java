package dev.skipline.broker.definition;

import dev.skipline.broker.transaction.Transaction;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;
import java.util.LinkedHashSet;
import java.util.Set;

/** TRUNCATE. */
record TruncateTask(SqlStatement.Truncate statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "TRUNCATE TABLE";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    Transaction.checkUpgraded(context.database(), "TRUNCATE");
    long loadVersion = context.processor().getSnapshot().getLoadVersion();
    Set<SchemaChange> changes = new LinkedHashSet<>();
    for (RelationName name : statement.tables()) {
      TableSchema table =
          new RelationFinder(context)
              .getTable(name, object -> Requirement.of(object, ObjectPrivilege.TRUNCATE));
      changes.add(new SchemaChange.TruncateTable(table.id(), loadVersion));
    }
    return context.prepareChanges(changes);
  }
}
