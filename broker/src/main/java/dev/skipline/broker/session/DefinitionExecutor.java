package dev.skipline.broker.session;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.type.DataType;
import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** Resolves a statement that defines tables, projections or users, and then commits it. */
final class DefinitionExecutor {
  private static final Duration MAX_GRACE_PERIOD = Duration.ofDays(3650);

  private final RunningStatement statement;
  private final QueryProcessor processor;
  private final SessionDatabase database;
  private final Rights rights;

  /** The statement's one commit. */
  private Consumer<QueryContext> commit = _ -> {};

  DefinitionExecutor(RunningStatement statement, QueryProcessor processor) {
    this.statement = statement;
    this.processor = processor;
    this.database = statement.session.database;
    rights = statement.getRights();
  }

  void commitChanges(QueryContext context) {
    commit.accept(context);
  }

  /** Validates the authorized statement, collects its changes and returns its command tag. */
  String resolveDefinition(SqlStatement.Definition definition) {
    String userName = rights.user().name();
    return switch (definition) {
      case SqlStatement.AccessDefinition access ->
          resolveAccess(definitions -> definitions.resolveDefinition(access));
      case SqlStatement.CreateTable create -> {
        createRelation(
            create.name(),
            create.ifNotExists(),
            name ->
                AccessDefinitions.addOwner(
                    TableDefinitions.bindCreateTable(name, create), name, rights));
        yield "CREATE TABLE";
      }
      case SqlStatement.CreateIndex create -> {
        TableSchema table = processor.getTable(create.table());
        createRelation(
            nameSibling(
                table,
                create.name() != null
                    ? create.name()
                    : chooseIndexName(table, create.keyColumns())),
            create.ifNotExists(),
            name -> TableDefinitions.bindCreateIndex(table, name.toStoredName(), create));
        yield "CREATE INDEX";
      }
      case SqlStatement.CreateMaterializedView create -> {
        createRelation(create.name(), create.ifNotExists(), name -> bindView(create, name));
        yield "CREATE MATERIALIZED VIEW";
      }
      case SqlStatement.DropRelations drop ->
          resolveAccess(definitions -> {
            definitions.dropRelations(resolveDropped(drop), drop.cascades());
            return "DROP " + Ascii.toUpperCase(drop.kind().getSqlName());
          });
      case SqlStatement.AlterTable(RelationName view, _, SqlStatement.RenameTable(String name))
          when isView(view) ->
          resolveAccess(definitions ->
              definitions.resolveDefinition(
                  new SqlStatement.MoveRelation(view, false, null, name)));
      case SqlStatement.Comment comment when isView(comment.table()) ->
          resolveAccess(definitions -> {
            definitions.setComment(comment);
            return "COMMENT";
          });
      case SqlStatement.AlterTable alter -> {
        if (!alter.ifExists() || processor.findRelation(alter.table()) != null) {
          alterTable(processor.getTable(alter.table()), alter.action());
        }
        yield "ALTER TABLE";
      }
      case SqlStatement.Truncate(var names) -> {
        setChanges(
            names.stream()
                .<SchemaChange>map(
                    name -> new SchemaChange.TruncateTable(processor.getTable(name).id()))
                .distinct()
                .toList());
        yield "TRUNCATE TABLE";
      }
      case SqlStatement.Comment comment -> {
        TableSchema table = processor.getTable(comment.table());
        String columnName = comment.columnName();
        setChange(
            new SchemaChange.SetComment(
                table.id(),
                columnName == null
                    ? TableSchema.TABLE_COMMENT_KEY
                    : TableDefinitions.resolveColumn(table, columnName).id(),
                comment.text()));
        yield "COMMENT";
      }
      case SqlStatement.RestoreRemoval(long removalId) -> {
        commit = context -> database.restoreRemoval(removalId, context);
        yield "RESTORE";
      }
      case SqlStatement.PurgeRemovals(var removalIds) -> {
        setChanges(Lists.transform(removalIds, SchemaChange.PurgeRemoval::new));
        yield "PURGE";
      }
      case SqlStatement.AlterSystem(String name, String value) -> {
        setChange(bindSystemSetting(name, value));
        yield "ALTER SYSTEM";
      }
      case SqlStatement.CreateUser create -> {
        setChanges(RoleDefinitions.bindCreateUser(create));
        yield "CREATE ROLE";
      }
      case SqlStatement.AlterUser(String name, var options) -> {
        User user =
            RoleDefinitions.resolveUser(Objects.requireNonNullElse(name, userName), rights.users());
        setChanges(RoleDefinitions.bindAlterUser(user, options));
        yield "ALTER ROLE";
      }
      case SqlStatement.AlterDefault alter -> {
        setChange(
            WorkloadDefinitions.bindDefault(
                alter, Objects.requireNonNullElse(alter.name(), userName)));
        yield alter.owner() == WorkloadSettings.Owner.GROUP ? "ALTER WORKLOAD GROUP" : "ALTER ROLE";
      }
      case SqlStatement.DefineWorkloadGroup group -> {
        setChanges(WorkloadDefinitions.bindGroup(group));
        yield group.isNew() ? "CREATE WORKLOAD GROUP" : "ALTER WORKLOAD GROUP";
      }
      case SqlStatement.DropWorkloadGroup(boolean ifExists, String name) -> {
        if (!ifExists
            || statement
                .session
                .manager
                .database
                .getWorkloadSettings()
                .groups()
                .containsKey(name)) {
          setChange(new SchemaChange.DropWorkloadGroup(name));
        }
        yield "DROP WORKLOAD GROUP";
      }
      case SqlStatement.AlterPrivileges(var names, var granted, var revoked) -> {
        setChanges(
            Lists.transform(
                RoleDefinitions.resolveUsers(names, false, rights.users()),
                user ->
                    new SchemaChange.AlterUser(user.name(), user.id(), null, granted, revoked)));
        yield granted.isEmpty() ? "REVOKE" : "GRANT";
      }
      case SqlStatement.DropUsers(boolean ifExists, var names) -> {
        setChanges(
            Lists.transform(
                RoleDefinitions.resolveUsers(names, ifExists, rights.users()),
                user -> new SchemaChange.DropUser(user.name())));
        yield "DROP ROLE";
      }
    };
  }

  /** Returns {@code name} in the schema of {@code table}. */
  private RelationName nameSibling(TableSchema table, String name) {
    return new RelationName(rights.access().getSchemaName(table.name()), name);
  }

  private SchemaChange bindView(SqlStatement.CreateMaterializedView create, RelationName name) {
    var change =
        (SchemaChange.CreateProjection)
            RollupBinder.bindDefinition(create, name.toStoredName(), processor);
    TableSchema table =
        processor.getSnapshot().getTables().values().stream()
            .map(Table::schema)
            .filter(schema -> schema.id() == change.tableId())
            .collect(MoreCollectors.onlyElement());
    if (name.isTemporary() || table.isTemporary()) {
      throw SqlErrors.createUnsupportedError("a materialized view of a temporary table");
    }
    new StatementAuthorizer(statement, processor).checkOwner(Securable.ofRelation(table.name()));
    return change;
  }

  /** {@code binder} gets the name with its schema. */
  private void createRelation(
      RelationName name, boolean ifNotExists, Function<RelationName, SchemaChange> binder) {
    RelationName resolved = TableDefinitions.resolveNewName(name, processor);
    if (processor.getCatalog().findRelation(resolved) == null) {
      setCreation(binder.apply(resolved), ifNotExists);
    } else if (!ifNotExists) {
      throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
  }

  private boolean isView(RelationName name) {
    CatalogRelation relation = processor.getCatalog().findRelation(name);
    return relation != null
        && (relation.view() != null || relation.kind() == RelationKind.MATERIALIZED_VIEW);
  }

  /** Returns the command tag that {@code resolver} returns. */
  private String resolveAccess(Function<AccessDefinitions, String> resolver) {
    AccessDefinitions definitions = new AccessDefinitions(statement, processor);
    String tag = resolver.apply(definitions);
    setChanges(definitions.listChanges());
    return tag;
  }

  private String chooseIndexName(TableSchema table, List<String> keyColumns) {
    String stem = rights.access().getLocalName(table.name()) + "_" + String.join("_", keyColumns);
    String prefix = Ascii.truncate(stem, SqlLimits.MAX_IDENTIFIER_LENGTH / 2, "") + "_idx";
    String name = prefix;
    for (int suffix = 1;
        processor.getCatalog().findRelation(nameSibling(table, name)) != null;
        suffix++) {
      name = prefix + suffix;
    }
    return name;
  }

  private List<CatalogRelation> resolveDropped(SqlStatement.DropRelations drop) {
    List<CatalogRelation> relations = new ArrayList<>();
    for (RelationName name : drop.names()) {
      CatalogRelation relation = processor.getCatalog().findRelation(name);
      if (relation == null) {
        if (!drop.ifExists()) {
          throw SqlException.of(
              drop.kind() == RelationKind.INDEX
                  ? SqlState.UNDEFINED_OBJECT
                  : SqlState.UNDEFINED_TABLE,
              "%s \"%s\" does not exist",
              drop.kind().getSqlName(),
              name);
        }
      } else if (relation.kind() != drop.kind()) {
        throw SqlException.of(
            SqlState.WRONG_OBJECT_TYPE,
            "\"%s\" is of kind %s, not %s",
            name,
            relation.kind().getSqlName(),
            drop.kind().getSqlName());
      } else if (relation.table() == null && relation.view() == null) {
        throw Rights.createDenial("to drop the system table \"%s\"", name);
      } else {
        relations.add(relation);
      }
    }
    return relations;
  }

  private void alterTable(TableSchema table, SqlStatement.TableAction action) {
    switch (action) {
      case SqlStatement.AddColumn add ->
          setCreation(TableDefinitions.bindAddColumn(table, add.column()), add.ifNotExists());
      case SqlStatement.SetOptions(var options) -> {
        List<Integer> clusterIds = TableDefinitions.findClusterColumns(table, options);
        if (clusterIds == null) {
          setChange(TableDefinitions.bindSetOptions(table, options));
        } else {
          commit = context -> database.setClusterColumns(table, clusterIds, context);
        }
      }
      case SqlStatement.RenameTable(String name) ->
          setChange(
              new SchemaChange.RenameTable(
                  table.id(),
                  TableDefinitions.resolveNewName(nameSibling(table, name), processor)
                      .toStoredName()));
      case SqlStatement.RenameColumn(String columnName, String name) ->
          setChange(
              new SchemaChange.RenameColumn(
                  table.id(), TableDefinitions.resolveColumn(table, columnName).id(), name));
      case SqlStatement.DropColumn(boolean ifExists, String name) -> {
        if (!ifExists || table.columns().stream().anyMatch(column -> column.name().equals(name))) {
          setChange(
              new SchemaChange.DropColumn(
                  table.id(), TableDefinitions.resolveColumn(table, name).id()));
        }
      }
      case SqlStatement.SetColumnType(var definition) -> {
        Column column = TableDefinitions.resolveColumn(table, definition.name());
        DataType type = TableDefinitions.getStoredType(definition);
        Integer digitCount = TableDefinitions.findFractionDigits(definition);
        if (digitCount != null
            && (!type.equals(column.type())
                || column.fractionDigits() == null
                || column.fractionDigits() > digitCount)) {
          throw SqlErrors.createUnsupportedError(
              "a change of type that rounds stored times or timestamps");
        }
        if (SchemaChange.WidenColumn.isWidening(column.type(), type)) {
          setChange(new SchemaChange.WidenColumn(table.id(), column.id(), type, digitCount));
        } else {
          Expression value =
              processor.getFactory().createAssignmentCast(column.toReference(), type);
          commit = context -> database.convertColumn(table, column.id(), value, context);
        }
      }
      case SqlStatement.DropNotNull(String name) ->
          setChange(
              new SchemaChange.DropNotNull(
                  table.id(), TableDefinitions.resolveColumn(table, name).id()));

      case SqlStatement.DiscardLostFiles _ ->
          commit = context -> database.discardLostFiles(table, context);
      case SqlStatement.DropLoad(String loadId) ->
          commit = context -> database.removeLoad(table, loadId, context);
    }
  }

  private static SchemaChange bindSystemSetting(String name, String value) {
    if (!name.equals("skipline.grace_period")) {
      throw SqlErrors.createUnsupportedError("ALTER SYSTEM SET " + name);
    }
    long millis = SettingValues.parseMillis(value);
    // A bare number would count milliseconds, so a forgotten unit would lose data.
    if (millis < 0
        || millis > MAX_GRACE_PERIOD.toMillis()
        || (millis > 0 && CharMatcher.inRange('a', 'z').matchesNoneOf(value))) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s must be 0, or up to %d days with the unit s, min, h or d, such as '24h', not \"%s\"",
          name,
          MAX_GRACE_PERIOD.toDays(),
          value);
    }
    return new SchemaChange.SetGracePeriod(millis);
  }

  /** The catalog decides IF NOT EXISTS, because another session may create the object first. */
  private void setCreation(SchemaChange change, boolean ifNotExists) {
    commit =
        context -> {
          try {
            database.changeSchema(change, context);
          } catch (SqlException failure) {
            if (!ifNotExists
                || (failure.getState() != SqlState.DUPLICATE_TABLE
                    && failure.getState() != SqlState.DUPLICATE_COLUMN)) {
              throw failure;
            }
          }
        };
  }

  private void setChanges(Collection<SchemaChange> changes) {
    if (!changes.isEmpty()) {
      setChange(new SchemaChange.ChangeAll(List.copyOf(changes)));
    }
  }

  private void setChange(SchemaChange change) {
    setCreation(change, false);
  }
}
