package dev.skipline.broker.definition;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import dev.skipline.broker.pgcatalog.CatalogRelation;
import dev.skipline.broker.query.QueryProcessor;
import dev.skipline.broker.settings.SettingValues;
import dev.skipline.broker.statement.RunningStatement;
import dev.skipline.core.auth.ScramVerifier;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.planner.binder.RollupBinder;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Resolves a statement that defines tables, projections or users, and then commits it. */
public final class DefinitionExecutor {
  private static final Duration MAX_GRACE_PERIOD = Duration.ofDays(3650);

  private final RunningStatement statement;
  private final QueryProcessor processor;
  private final Database database;

  private @Nullable Authorization authorization;

  /** The statement's one commit. */
  private Consumer<QueryContext> commit = _ -> {};

  public DefinitionExecutor(RunningStatement statement, QueryProcessor processor) {
    this.statement = statement;
    this.processor = processor;
    this.database = statement.getDatabase();
  }

  public void commitChanges(QueryContext context) {
    context.addAuthorization(requireNonNull(authorization));
    commit.accept(context);
  }

  /** Checks the statement, collects its changes and returns its command tag. */
  public String resolveDefinition(SqlStatement.Definition definition) {
    String userName = statement.getUser().name();
    authorization =
        statement.authorizeChange(
            changesOwnLogin(definition, userName) ? null : User.Privilege.ADMIN);
    return switch (definition) {
      case SqlStatement.CreateTable create -> {
        createRelation(
            create.name(),
            create.ifNotExists(),
            name -> TableDefinitions.bindCreateTable(name, create));
        yield "CREATE TABLE";
      }
      case SqlStatement.CreateIndex create -> {
        TableSchema table = processor.getTable(create.table());
        createRelation(
            new RelationName(
                RelationName.PUBLIC_SCHEMA,
                create.name() != null
                    ? create.name()
                    : chooseIndexName(table, create.keyColumns())),
            create.ifNotExists(),
            name -> TableDefinitions.bindCreateIndex(table, name.name(), create));
        yield "CREATE INDEX";
      }
      case SqlStatement.CreateMaterializedView create -> {
        createRelation(
            create.name(),
            create.ifNotExists(),
            _ -> RollupBinder.bindDefinition(create, processor));
        yield "CREATE MATERIALIZED VIEW";
      }
      case SqlStatement.DropRelations drop -> {
        setChanges(resolveDropped(drop));
        yield "DROP " + Ascii.toUpperCase(drop.kind().getSqlName());
      }
      case SqlStatement.AlterTable alter -> {
        if (!alter.ifExists() || processor.findRelation(alter.table()) != null) {
          alterTable(processor.getTable(alter.table()), alter.action());
        }
        yield "ALTER TABLE";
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
      case SqlStatement.CreateUser(String name, var options) -> {
        long id = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
        String verifier = createVerifier(requireNonNull(options.password()));
        setUserChanges(
            new SchemaChange.CreateUser(new User(name, id, verifier, Set.of())), name, options);
        yield "CREATE ROLE";
      }
      case SqlStatement.AlterUser(String name, var options) -> {
        User user = resolveUser(Objects.requireNonNullElse(name, userName));
        String verifier = options.password() == null ? null : createVerifier(options.password());
        setUserChanges(
            new SchemaChange.AlterUser(user.name(), user.id(), verifier, Set.of(), Set.of()),
            user.name(),
            options);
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
        if (!ifExists || database.getWorkloadSettings().groups().containsKey(name)) {
          setChange(new SchemaChange.DropWorkloadGroup(name));
        }
        yield "DROP WORKLOAD GROUP";
      }
      case SqlStatement.AlterPrivileges(var names, var granted, var revoked) -> {
        setChanges(
            Lists.transform(
                resolveUsers(names, false),
                user ->
                    new SchemaChange.AlterUser(user.name(), user.id(), null, granted, revoked)));
        yield granted.isEmpty() ? "REVOKE" : "GRANT";
      }
      case SqlStatement.DropUsers(boolean ifExists, var names) -> {
        setChanges(
            Lists.transform(
                resolveUsers(names, ifExists), user -> new SchemaChange.DropUser(user.name())));
        yield "DROP ROLE";
      }
    };
  }

  /**
   * Whether {@code definition} changes only the password or session defaults of {@code userName}.
   */
  private static boolean changesOwnLogin(SqlStatement.Definition definition, String userName) {
    return switch (definition) {
      case SqlStatement.AlterUser(String name, var options) ->
          !options.needsAdministrator() && (name == null || name.equals(userName));
      case SqlStatement.AlterDefault(var owner, String name, _, _) ->
          owner == WorkloadSettings.Owner.USER && (name == null || name.equals(userName));
      default -> false;
    };
  }

  private void setUserChanges(SchemaChange change, String name, SqlStatement.UserOptions options) {
    List<SchemaChange> changes = new ArrayList<>(List.of(change));
    changes.addAll(WorkloadDefinitions.bindUserOptions(name, options));
    setChanges(changes);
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
            ? ScramVerifier.parseUntrusted(password)
            : ScramVerifier.create(password))
        .format();
  }

  /** {@code binder} gets the name with its schema. */
  private void createRelation(
      RelationName name, boolean ifNotExists, Function<RelationName, SchemaChange> binder) {
    RelationName resolved = TableDefinitions.resolveNewName(name, processor);
    CatalogRelation existing = processor.getCatalog().findRelation(resolved);
    if (existing != null && !ifNotExists) {
      throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
    if (!ifNotExists) {
      setChange(binder.apply(resolved));
    } else if (existing == null
        || (existing.projection() != null && !existing.projection().ready())) {
      SchemaChange change = binder.apply(resolved);
      commit = context -> createUnlessExists(resolved.name(), change, context);
    }
  }

  /** Waits for another statement's build of {@code name}, whose failure drops the projection. */
  private void createUnlessExists(String name, SchemaChange change, QueryContext context) {
    do {
      try {
        database.changeSchema(change, context);
        return;
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.DUPLICATE_TABLE) {
          throw failure;
        }
      }
    } while (!database.awaitRelation(name, context));
  }

  private String chooseIndexName(TableSchema table, List<String> keyColumns) {
    String stem = table.name() + "_" + String.join("_", keyColumns);
    String prefix = Ascii.truncate(stem, SqlLimits.MAX_IDENTIFIER_LENGTH / 2, "") + "_idx";
    String name = prefix;
    for (int suffix = 1;
        processor.getCatalog().findRelation(new RelationName(RelationName.PUBLIC_SCHEMA, name))
            != null;
        suffix++) {
      name = prefix + suffix;
    }
    return name;
  }

  private Set<SchemaChange> resolveDropped(SqlStatement.DropRelations drop) {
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
    return changes;
  }

  private void alterTable(TableSchema table, SqlStatement.TableAction action) {
    switch (action) {
      case SqlStatement.AddColumn add ->
          setCreation(TableDefinitions.bindAddColumn(table, add.column()), add.ifNotExists());
      case SqlStatement.SetOptions(var options) ->
          setChange(TableDefinitions.bindSetOptions(table, options));
      case SqlStatement.DiscardLostFiles _ ->
          commit = context -> database.discardLostFiles(table, context);
      case SqlStatement.DropLoad(String loadId) ->
          commit = database.prepareLoadRemoval(table, loadId);
    }
  }

  private static SchemaChange bindSystemSetting(String name, String value) {
    if (!name.equals("skipline.grace_period")) {
      throw SqlErrors.createUnsupportedError("ALTER SYSTEM SET " + name);
    }
    long millis = SettingValues.parseMillis(value);
    // A bare number would count milliseconds, so a forgotten unit would lose data.
    if (millis < 0
        || (millis == 0 && CharMatcher.inRange('1', '9').matchesAnyOf(value))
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
            if (!ifNotExists || failure.getState() != SqlState.DUPLICATE_COLUMN) {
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
