package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.broker.transaction.DefinitionKind;
import dev.skipline.core.schema.Authorization;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.sql.AccessStatement;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.SqlStatement;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes and resolves a DDL statement through its {@link DefinitionTask}, and then commits it.
 */
public final class DefinitionExecutor {
  private final RunningStatement statement;
  private final QueryProcessor processor;
  private @Nullable Authorization authorization;
  private PendingDefinition pending = PendingDefinition.NONE;

  public DefinitionExecutor(RunningStatement statement, QueryProcessor processor) {
    this.statement = statement;
    this.processor = processor;
  }

  /** Checks the statement, collects its changes and returns its command tag. */
  public String resolveDefinition(SqlStatement.Definition definition) {
    DefinitionTask task = createTask(definition);
    DefinitionContext context =
        new DefinitionContext(processor, statement.getDatabase(), new LinkedHashSet<>());
    if (task.checksRequirements()
        && context.supportsNamespaces()
        && !statement.getRights().isAdministrator()) {
      pending = task.resolveChange(context);
      authorization = statement.authorizeRequirements(List.copyOf(context.requirements()));
    } else {
      authorization =
          statement.authorizeChange(task.getRequiredPrivilege(statement.getUser().name()));
      pending = task.resolveChange(context);
    }
    return task.getCommandTag();
  }

  public void commitChanges(QueryContext context) {
    context.runAuthorized(
        List.of(requireNonNull(authorization)), () -> pending.commitChange(context));
  }

  public static DefinitionKind classifyDefinition(SqlStatement.Definition definition) {
    return switch (definition) {
      case SqlStatement.CreateIndex _,
          SqlStatement.CreateMaterializedView _,
          SqlStatement.RestoreRemoval _ ->
          DefinitionKind.REWRITE;
      case SqlStatement.AlterTable alter
          when alter.action() instanceof SqlStatement.DropLoad
              || alter.action() instanceof SqlStatement.DiscardLostFiles ->
          DefinitionKind.REWRITE;
      case SqlStatement.AlterDefault _,
          SqlStatement.AlterPrivileges _,
          SqlStatement.AlterSystem _,
          SqlStatement.AlterUser _,
          SqlStatement.CreateUser _,
          SqlStatement.DefineWorkloadGroup _,
          SqlStatement.DropUsers _,
          SqlStatement.DropWorkloadGroup _,
          SqlStatement.PurgeRemovals _ ->
          DefinitionKind.ADMINISTRATION;
      case SqlStatement.AlterTable alter
          when alter.action() instanceof SqlStatement.AddColumn
              || alter.action() instanceof SqlStatement.SetOptions ->
          DefinitionKind.AMENDMENT;
      case SqlStatement.DropRelations drop
          when drop.kind() == RelationKind.INDEX || drop.kind() == RelationKind.MATERIALIZED_VIEW ->
          DefinitionKind.AMENDMENT;
      default -> DefinitionKind.METADATA;
    };
  }

  private static DefinitionTask createTask(SqlStatement.Definition definition) {
    return switch (definition) {
      case SqlStatement.AlterDefault alter -> new AlterDefaultTask(alter);
      case SqlStatement.AlterPrivileges alter -> new AlterPrivilegesTask(alter);
      case SqlStatement.AlterSystem alter ->
          SetLearningTask.isLearningSetting(alter.name())
              ? new SetLearningTask(alter)
              : new AlterSystemTask(alter);
      case SqlStatement.AlterRelation alter -> new AlterRelationTask(alter);

      case SqlStatement.AlterTable alter -> new AlterTableTask(alter);
      case SqlStatement.AlterUser alter -> new AlterUserTask(alter);
      case SqlStatement.ChangeAccess(AccessStatement access) -> new ChangeAccessTask(access);
      case SqlStatement.CommentOnColumn comment -> new CommentOnColumnTask(comment);
      case SqlStatement.CommentOnRelation comment -> new CommentOnRelationTask(comment);
      case SqlStatement.CommentOnSchema comment -> new CommentOnSchemaTask(comment);
      case SqlStatement.CreateIndex create -> new CreateIndexTask(create);
      case SqlStatement.CreateMaterializedView create -> new CreateMaterializedViewTask(create);
      case SqlStatement.CreateSchema create -> new CreateSchemaTask(create);
      case SqlStatement.CreateTable create -> new CreateTableTask(create);
      case SqlStatement.CreateUser create -> new CreateUserTask(create);
      case SqlStatement.CreateView create -> new CreateViewTask(create);
      case SqlStatement.DefineWorkloadGroup define -> new DefineWorkloadGroupTask(define);
      case SqlStatement.DropRelations drop -> new DropRelationsTask(drop);
      case SqlStatement.DropSchemas drop -> new DropSchemasTask(drop);
      case SqlStatement.DropUsers drop -> new DropUsersTask(drop);
      case SqlStatement.DropWorkloadGroup drop -> new DropWorkloadGroupTask(drop);
      case SqlStatement.PurgeRemovals purge -> new PurgeRemovalsTask(purge);
      case SqlStatement.RenameSchema rename -> new RenameSchemaTask(rename);
      case SqlStatement.RestoreRemoval restore -> new RestoreRemovalTask(restore);
      case SqlStatement.Truncate truncate -> new TruncateTask(truncate);
    };
  }
}
