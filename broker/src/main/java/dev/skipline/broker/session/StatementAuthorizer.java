package dev.skipline.broker.session;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.access.Grant;
import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.sql.Query;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The privileges that each statement needs, apart from those on what its queries read, which the
 * binder has {@link ReadAuthorizer} check. A statement without a rule needs ADMIN.
 */
final class StatementAuthorizer {
  private final RunningStatement statement;
  private final QueryProcessor processor;
  private final Rights rights;

  StatementAuthorizer(RunningStatement statement, QueryProcessor processor) {
    this.statement = statement;
    this.processor = processor;
    rights = statement.getRights();
  }

  void authorizeStatement(SqlStatement tree) {
    if (rights.isAdministrator()) {
      return;
    }
    switch (tree) {
      case Query _,
          SqlStatement.Explain _,
          SqlStatement.CopyTo _,
          SqlStatement.DeclareCursor _ -> {}
      case SqlStatement.CopyFrom copy -> checkLoad(copy.table(), copy.columnNames());
      case SqlStatement.Insert insert -> checkLoad(insert.table(), insert.columnNames());
      case SqlStatement.ChangeRows change -> checkRowChange(change);
      case SqlStatement.Truncate(var tables) ->
          tables.forEach(
              name -> checkGrant(processor.getTable(name), Grant.of(Grant.Privilege.TRUNCATE)));
      case SqlStatement.CreateTable create -> checkCreation(create.name());
      case SqlStatement.CreateTableAs create -> checkCreation(create.name());
      // The executor checks the owner of the table, which only binding finds.
      case SqlStatement.CreateMaterializedView create -> checkCreation(create.name());
      case SqlStatement.CreateIndex create -> checkOwner(create.table());
      case SqlStatement.Comment comment -> checkOwner(comment.table());
      case SqlStatement.DropRelations drop -> drop.names().forEach(this::checkOwner);
      case SqlStatement.AlterTable alter when !isMaintenance(alter.action()) -> {
        checkOwner(alter.table());
        CatalogRelation relation = processor.getCatalog().findRelation(alter.table());
        if (relation != null && alter.action() instanceof SqlStatement.RenameTable(String name)) {
          checkCreation(new RelationName(relation.schema(), name));
        }
      }
      case SqlStatement.AlterUser alter when isOwnPassword(alter) -> {}
      case SqlStatement.AlterDefault alter
          when alter.owner() == WorkloadSettings.Owner.USER && isLoginUser(alter.name()) -> {}
      case SqlStatement.CreateView create -> checkCreation(create.name());
      // AccessDefinitions checks the owner of each object that it resolves.
      case SqlStatement.ChangeGrants grants
          when grants.scope() != SqlStatement.ChangeGrants.Scope.NEW_RELATIONS -> {}
      case SqlStatement.DropSchemas _,
          SqlStatement.SetSchemaOwner _,
          SqlStatement.CommentOnSchema _,
          SqlStatement.MoveRelation _,
          SqlStatement.SetRelationOwner _ -> {}
      default -> rights.checkAdministrator();
    }
  }

  private static boolean isMaintenance(SqlStatement.TableAction action) {
    return action instanceof SqlStatement.DiscardLostFiles;
  }

  private boolean isOwnPassword(SqlStatement.AlterUser alter) {
    return !alter.options().needsAdministrator() && isLoginUser(alter.name());
  }

  /** The role of SET ROLE does not count, or a member could take over that role's login. */
  private boolean isLoginUser(@Nullable String name) {
    return rights.loginUser().name().equals(name == null ? rights.user().name() : name);
  }

  /** Replacing a load also removes rows. */
  private void checkLoad(RelationName name, List<String> columnNames) {
    TableSchema table = processor.getTable(name);
    checkColumns(
        table,
        Grant.Privilege.INSERT,
        columnNames.isEmpty() ? Lists.transform(table.columns(), Column::name) : columnNames);
    if (!LoadSettings.of(statement.settings).replacedLoadIds().isEmpty()) {
      checkGrant(table, Grant.of(Grant.Privilege.DELETE));
    }
  }

  /** Both statements read whole rows. An erasure also ends the grace period of removals. */
  private void checkRowChange(SqlStatement.ChangeRows change) {
    TableSchema table = processor.getTable(change.table());
    if (change.assignments().isEmpty()) {
      checkGrant(table, Grant.of(Grant.Privilege.DELETE));
    } else {
      checkColumns(
          table,
          Grant.Privilege.UPDATE,
          Lists.transform(change.assignments(), SqlStatement.Assignment::columnName));
    }
    checkGrant(table, Grant.of(Grant.Privilege.SELECT));
    if (change.purges()) {
      checkOwner(change.table());
    }
  }

  private void checkColumns(TableSchema table, Grant.Privilege privilege, List<String> names) {
    if (!rights.access().hasRelationPrivilege(rights.user(), table.name(), Grant.of(privilege))) {
      names.forEach(name -> checkGrant(table, new Grant(privilege, name)));
    }
  }

  private void checkGrant(TableSchema table, Grant grant) {
    if (!rights.access().hasRelationPrivilege(rights.user(), table.name(), grant)) {
      throw Rights.createDenial(
          "for table %s",
          "\"%s\": it needs the %s privilege"
              .formatted(
                  table.name(),
                  grant.privilege() == Grant.Privilege.INSERT
                      ? "INSERT or " + User.Privilege.LOAD
                      : grant.privilege()));
    }
  }

  /** Every user may create temporary tables. */
  void checkCreation(RelationName name) {
    if (!name.isTemporary()) {
      String schema = requireNonNull(TableDefinitions.resolveNewName(name, processor).schema());
      if (!rights.access().hasSchemaPrivilege(rights.user(), schema, Grant.Privilege.CREATE)) {
        throw Rights.createDenial("for schema \"%s\": it needs the CREATE privilege", schema);
      }
    }
  }

  /** The executor reports a relation that does not exist. */
  private void checkOwner(RelationName name) {
    processor.checkSchemaUsage(name);
    CatalogRelation relation = processor.getCatalog().findRelation(name);
    if (relation != null && !relation.getFullName().isTemporary()) {
      checkOwner(relation.getOwnedObject());
    }
  }

  void checkOwner(Securable object) {
    if (!rights.access().getProperties(object).isOwnedBy(rights.user())) {
      throw Rights.createDenial("for %s: only its owner or an administrator may do this", object);
    }
  }
}
