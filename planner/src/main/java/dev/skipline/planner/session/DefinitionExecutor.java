package dev.skipline.planner.session;

import com.google.common.base.Ascii;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.pgcatalog.CatalogRelation;
import dev.skipline.planner.sql.RelationKind;
import dev.skipline.planner.sql.RelationName;
import dev.skipline.planner.sql.SqlErrors;
import dev.skipline.planner.sql.SqlLimits;
import dev.skipline.planner.sql.SqlStatement;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Resolves a statement that defines tables, projections or users, and then commits it. */
final class DefinitionExecutor {
  private final RunningStatement statement;
  private final QueryProcessor processor;
  private final Database database;
  private final List<Consumer<QueryContext>> commits = new ArrayList<>();

  DefinitionExecutor(RunningStatement statement, QueryProcessor processor) {
    this.statement = statement;
    this.processor = processor;
    this.database = statement.session.manager.database;
  }

  void commitChanges(QueryContext context) {
    commits.forEach(commit -> commit.accept(context));
  }

  /** Checks the statement, collects its changes and returns its command tag. */
  String resolveDefinition(SqlStatement.Definition definition) {
    String userName = statement.getUser().name();
    if (!(definition instanceof SqlStatement.AlterPassword alter
        && (alter.name() == null || userName.equals(alter.name())))) {
      statement.checkPrivilege(User.Privilege.ADMIN);
    }
    return switch (definition) {
      case SqlStatement.CreateTable create -> {
        createRelation(
            create.name(), create.ifNotExists(), () -> TableDefinitions.bindCreateTable(create));
        yield "CREATE TABLE";
      }
      case SqlStatement.CreateIndex create -> {
        TableSchema table = TableDefinitions.getTable(processor.getSnapshot(), create.table());
        String name =
            create.name() != null
                ? create.name()
                : chooseIndexName(table.name() + "_" + String.join("_", create.keyColumns()));
        createRelation(
            new RelationName(null, name),
            create.ifNotExists(),
            () -> TableDefinitions.bindCreateIndex(table, name, create));
        yield "CREATE INDEX";
      }
      case SqlStatement.CreateView create -> {
        createRelation(
            create.name(),
            create.ifNotExists(),
            () -> RollupBinder.bindDefinition(create, processor));
        yield "CREATE MATERIALIZED VIEW";
      }
      case SqlStatement.DropRelations drop -> {
        dropRelations(drop);
        yield "DROP " + Ascii.toUpperCase(drop.kind().getSqlName());
      }
      case SqlStatement.AlterTable alter -> {
        if (!alter.ifExists() || processor.findTable(alter.table()) != null) {
          alterTable(
              TableDefinitions.getTable(processor.getSnapshot(), alter.table()), alter.action());
        }
        yield "ALTER TABLE";
      }
      case SqlStatement.CreateUser(String name, String password) -> {
        long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        addChange(
            new SchemaChange.CreateUser(new User(name, id, createVerifier(password), Set.of())));
        yield "CREATE ROLE";
      }
      case SqlStatement.AlterPassword alter -> {
        User user = resolveUser(Objects.requireNonNullElse(alter.name(), userName));
        addChange(
            new SchemaChange.AlterUser(
                user.name(), user.id(), createVerifier(alter.password()), Set.of(), Set.of()));
        yield "ALTER ROLE";
      }
      case SqlStatement.AlterPrivileges(var names, var granted, var revoked) -> {
        resolveUsers(names, false)
            .forEach(user ->
                addChange(
                    new SchemaChange.AlterUser(user.name(), user.id(), null, granted, revoked)));
        yield granted.isEmpty() ? "REVOKE" : "GRANT";
      }
      case SqlStatement.DropUsers(boolean ifExists, var names) -> {
        resolveUsers(names, ifExists)
            .forEach(user -> addChange(new SchemaChange.DropUser(user.name())));
        yield "DROP ROLE";
      }
    };
  }

  private void createRelation(
      RelationName name, boolean ifNotExists, Supplier<SchemaChange> binder) {
    if (!name.isPublic()) {
      throw SqlErrors.createUnsupportedError("a relation outside the schema public");
    }
    if (name.name().startsWith("pg_")) {
      throw SqlException.of(
          SqlState.RESERVED_NAME, "relation name \"%s\" has the reserved prefix pg_", name.name());
    }
    if (processor.getCatalog().findRelation(name) == null) {
      addCreation(binder.get(), ifNotExists);
    } else if (!ifNotExists) {
      throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
  }

  private String chooseIndexName(String stem) {
    String prefix = Ascii.truncate(stem, SqlLimits.MAX_IDENTIFIER_LENGTH / 2, "") + "_idx";
    String name = prefix;
    for (int suffix = 1;
        processor.getCatalog().findRelation(new RelationName(null, name)) != null;
        suffix++) {
      name = prefix + suffix;
    }
    return name;
  }

  /** Resolves all names before it drops anything. */
  private void dropRelations(SqlStatement.DropRelations drop) {
    Set<SchemaChange> changes = new LinkedHashSet<>();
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
      } else {
        long tableId = relation.getTableSchema().id();
        changes.add(
            relation.projection() == null
                ? new SchemaChange.DropTable(tableId)
                : new SchemaChange.DropProjection(tableId, relation.projection().id()));
      }
    }
    changes.forEach(this::addChange);
  }

  private void alterTable(TableSchema table, SqlStatement.TableAction action) {
    switch (action) {
      case SqlStatement.AddColumn add ->
          addCreation(TableDefinitions.bindAddColumn(table, add.column()), add.ifNotExists());
      case SqlStatement.SetOptions(var options) ->
          addChange(TableDefinitions.bindSetOptions(table, options));
      case SqlStatement.DropLoad(String loadId) ->
          commits.add(context -> database.removeLoad(table, loadId, context));
    }
  }

  private List<User> resolveUsers(List<String> names, boolean skipsMissing) {
    return names.stream()
        .distinct()
        .filter(name -> !skipsMissing || processor.getSnapshot().getUsers().containsKey(name))
        .map(this::resolveUser)
        .toList();
  }

  private User resolveUser(String name) {
    User user = processor.getSnapshot().getUsers().get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  /** As in PostgreSQL, a client may send the verifier instead of the password; psql does. */
  private static String createVerifier(String password) {
    return (password.startsWith("SCRAM-SHA-256$")
            ? ScramVerifier.parse(password)
            : ScramVerifier.create(password))
        .format();
  }

  /** The catalog decides IF NOT EXISTS, because another session may create the object first. */
  private void addCreation(SchemaChange change, boolean ifNotExists) {
    commits.add(context -> {
      try {
        database.changeSchema(change, context);
      } catch (SqlException failure) {
        if (!ifNotExists
            || (failure.getState() != SqlState.DUPLICATE_TABLE
                && failure.getState() != SqlState.DUPLICATE_COLUMN)) {
          throw failure;
        }
      }
    });
  }

  private void addChange(SchemaChange change) {
    addCreation(change, false);
  }
}
