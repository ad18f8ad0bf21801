package dev.skipline.broker.definition;

import dev.skipline.core.schema.SchemaChange;
import dev.skipline.sql.SqlStatement;

/** DROP WORKLOAD GROUP. */
record DropWorkloadGroupTask(SqlStatement.DropWorkloadGroup statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "DROP WORKLOAD GROUP";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    return statement.ifExists()
            && !context.database().getWorkloadSettings().groups().containsKey(statement.name())
        ? PendingDefinition.NONE
        : context.prepareChange(new SchemaChange.DropWorkloadGroup(statement.name()));
  }
}
