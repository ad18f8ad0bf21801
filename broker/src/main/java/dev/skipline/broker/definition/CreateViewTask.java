package dev.skipline.broker.definition;

import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.View;
import dev.skipline.planner.binder.ViewDefinitionBinder;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlStatement;

/** CREATE [OR REPLACE] VIEW. */
record CreateViewTask(SqlStatement.CreateView statement) implements DefinitionTask {
  @Override
  public String getCommandTag() {
    return "CREATE VIEW";
  }

  @Override
  public boolean checksRequirements() {
    return true;
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    RelationName name = new RelationCreator(context).resolveNewName(statement.name());
    View view = ViewDefinitionBinder.bindDefinition(statement, context.processor());
    RelationFinder.checkPermanent(name.schema(), "CREATE VIEW");
    if (view.sources().stream()
        .anyMatch(source -> source.schemaName().equals(Namespace.TEMPORARY_SCHEMA))) {
      throw SqlErrors.createUnsupportedError("a view of a temporary table");
    }
    if (statement.replaces()) {
      // The catalog checks the owner of a view that is replaced.
      var _ = new RelationFinder(context).findRelation(name, RelationKind.VIEW, true, _ -> null);
    }
    return context.prepareNamespaceChange(
        new SchemaChange.DefineView(name.getStoredName(), view, statement.replaces()));
  }
}
