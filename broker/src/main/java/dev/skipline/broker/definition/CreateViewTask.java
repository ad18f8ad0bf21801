package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.View;
import dev.skipline.planner.binder.ViewDefinitionBinder;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;

/** CREATE [OR REPLACE] VIEW. */
record CreateViewTask(SqlStatement.CreateView statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "CREATE VIEW";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    RelationName name = new RelationCreator(context).resolveNewName(statement.name());
    View view = ViewDefinitionBinder.bindDefinition(statement, context.processor());
    if (statement.replaces()) {
      var _ = new RelationFinder(context).findRelation(name, RelationKind.VIEW, true);
    }
    return context.prepareNamespaceChange(
        new SchemaChange.DefineView(name.getStoredName(), view, statement.replaces()));
  }
}
