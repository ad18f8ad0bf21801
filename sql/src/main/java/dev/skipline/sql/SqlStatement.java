package dev.skipline.sql;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A parsed statement. Option names are in lower case, and an option without a value is "true". */
public sealed interface SqlStatement
    permits Query,
        SqlStatement.Explain,
        SqlStatement.CopyFrom,
        SqlStatement.CopyTo,
        SqlStatement.DeclareCursor,
        SqlStatement.FetchRows,
        SqlStatement.Definition,
        SqlStatement.Insert,
        SqlStatement.Delete,
        SqlStatement.CreateTableAs,
        SqlStatement.SessionCommand {
  record Explain(Query query, Map<String, String> options) implements SqlStatement {}

  record CopyFrom(RelationName table, List<String> columnNames, Map<String, String> options)
      implements SqlStatement {}

  record CopyTo(Query query, Map<String, String> options) implements SqlStatement {}

  /**
   * An INSERT of values or of a query's rows.
   *
   * @param columnNames empty for the table's leading columns
   * @param readsRelations whether {@code query} names a table or view
   */
  record Insert(RelationName table, List<String> columnNames, Query query, boolean readsRelations)
      implements SqlStatement {}

  /** {@code purges} is whether it is an erasure: DELETE ... WITH PURGE. */
  record Delete(
      RelationName table,
      @Nullable String alias,
      @Nullable FromItem using,
      @Nullable Node where,
      boolean purges)
      implements SqlStatement {
    /** Whether it has a condition, which needs the SELECT privilege. */
    public boolean readsRows() {
      return using != null || where != null;
    }
  }

  /**
   * CREATE TABLE AS or SELECT INTO. {@code columnNames} rename the leading outputs of the query.
   */
  record CreateTableAs(
      RelationName name,
      boolean ifNotExists,
      List<String> columnNames,
      Map<String, String> options,
      Query query,
      boolean hasData)
      implements SqlStatement {}

  record DeclareCursor(String name, boolean isHoldable, Query query) implements SqlStatement {}

  /** FETCH, or MOVE if it {@code discardsRows}. */
  record FetchRows(String name, long rowCount, boolean discardsRows) implements SqlStatement {}

  /** A statement that changes tables, projections, users or committed loads. */
  sealed interface Definition extends SqlStatement {}

  record ColumnDefinition(String name, TypeName typeName, boolean isNotNull) {}

  record Truncate(List<RelationName> tables) implements Definition {}

  record CreateTable(
      RelationName name,
      boolean ifNotExists,
      List<ColumnDefinition> columns,
      Map<String, String> options)
      implements Definition {}

  record CreateIndex(
      @Nullable String name,
      boolean ifNotExists,
      RelationName table,
      List<String> keyColumns,
      List<String> includedColumns)
      implements Definition {}

  record CreateMaterializedView(
      RelationName name,
      boolean ifNotExists,
      @Nullable String timeZone,
      Query query,
      String queryText)
      implements Definition {}

  record CreateView(
      RelationName name,
      boolean replaces,
      List<String> columnNames,
      @Nullable String timeZone,
      String queryText)
      implements Definition {}

  record CreateSchema(String name, boolean ifNotExists, @Nullable RoleName owner)
      implements Definition {}

  /** Only an explicit RESTRICT keeps DROP TABLE from dropping the table's materialized views. */
  enum DropBehavior {
    DEFAULT,
    RESTRICT,
    CASCADE
  }

  record DropRelations(
      RelationKind kind, boolean ifExists, List<RelationName> names, DropBehavior behavior)
      implements Definition {}

  record DropSchemas(boolean ifExists, List<String> names, boolean cascades)
      implements Definition {}

  record RenameSchema(String name, String newName) implements Definition {}

  record CommentOnSchema(String name, @Nullable String comment) implements Definition {}

  record CommentOnRelation(RelationKind kind, RelationName name, @Nullable String comment)
      implements Definition {}

  record CommentOnColumn(RelationName relation, String name, @Nullable String comment)
      implements Definition {}

  /** The forms of ALTER that apply to several kinds of relations. ALTER TABLE takes any kind. */
  record AlterRelation(
      RelationKind kind, RelationName name, boolean ifExists, RelationAction action)
      implements Definition {}

  /** What {@link AlterRelation} does. */
  sealed interface RelationAction {}

  record RenameRelation(String newName) implements RelationAction {}

  record SetSchema(String schemaName) implements RelationAction {}

  record RenameColumn(String name, String newName) implements RelationAction {}

  record AlterTable(RelationName table, boolean ifExists, TableAction action)
      implements Definition {}

  /** What ALTER TABLE does. */
  sealed interface TableAction {}

  /** Several actions, which apply in order and together. */
  record TableActions(List<TableAction> actions) implements TableAction {}

  record AddColumn(boolean ifNotExists, ColumnDefinition column) implements TableAction {}

  record DropColumn(boolean ifExists, String name, boolean cascades) implements TableAction {}

  record AlterColumnType(String name, TypeName typeName) implements TableAction {}

  record SetOptions(Map<String, String> options) implements TableAction {}

  record DropLoad(String loadId) implements TableAction {}

  record DiscardLostFiles() implements TableAction {}

  record AlterLearnedProjection(String name, LearnedProjection.Mode mode) implements TableAction {}

  record RestoreRemoval(long removalId) implements Definition {}

  record PurgeRemovals(List<Long> removalIds) implements Definition {}

  /** ALTER SYSTEM SET. */
  record AlterSystem(String name, String value) implements Definition {}

  /**
   * The options of CREATE USER and ALTER USER; null if absent.
   *
   * @param groupName empty for DEFAULT
   */
  record UserOptions(
      @Nullable String password,
      @Nullable String connectionLimit,
      @Nullable String groupName,
      @Nullable Boolean canLogin,
      @Nullable Boolean inherits,
      @Nullable Boolean isAdministrator) {
    /** Whether it changes more than the password. */
    public boolean needsAdministrator() {
      return connectionLimit != null
          || groupName != null
          || canLogin != null
          || inherits != null
          || isAdministrator != null;
    }
  }

  /** CREATE USER or CREATE ROLE. */
  record CreateUser(String name, UserOptions options, List<AccessStatement.GrantRoles> memberships)
      implements Definition {}

  /** A null {@code name} is the current user. */
  record AlterUser(@Nullable String name, UserOptions options) implements Definition {}

  /**
   * Sets or resets a value with which sessions begin.
   *
   * @param name null for the current user
   * @param settingName null for all settings
   */
  record AlterDefault(
      WorkloadSettings.Owner owner,
      @Nullable String name,
      @Nullable String settingName,
      @Nullable String value)
      implements Definition {}

  /** CREATE WORKLOAD GROUP if {@code isNew}, else ALTER WORKLOAD GROUP ... WITH. */
  record DefineWorkloadGroup(String name, boolean isNew, Map<String, String> options)
      implements Definition {}

  record DropWorkloadGroup(boolean ifExists, String name) implements Definition {}

  record AlterPrivileges(
      List<String> names, Set<User.Privilege> granted, Set<User.Privilege> revoked)
      implements Definition {}

  record ChangeAccess(AccessStatement statement) implements Definition {}

  record DropUsers(boolean ifExists, List<String> names) implements Definition {}

  /** A statement that reads or changes only the state of its session. */
  sealed interface SessionCommand extends SqlStatement {
    default String getTag() {
      return switch (this) {
        case SetSetting set -> set.tag();
        case SetTransaction _ -> "SET";
        case ResetAll _ -> "RESET";
        case DiscardAll _ -> "DISCARD ALL";
        case DiscardTemporary _ -> "DISCARD TEMP";
        case Show _ -> "SHOW";
        case CloseCursor close -> close.name() == null ? "CLOSE CURSOR ALL" : "CLOSE CURSOR";
        case NoOperation(String tag) -> tag;
        case Deallocate deallocate -> deallocate.name() == null ? "DEALLOCATE ALL" : "DEALLOCATE";
        case Prepare _ -> "PREPARE";
        case ExecutePrepared _ -> "EXECUTE";
        case Begin begin -> begin.tag();
        case Commit _ -> "COMMIT";
        case Rollback _, RollbackToSavepoint _ -> "ROLLBACK";
        case CreateSavepoint _ -> "SAVEPOINT";
        case ReleaseSavepoint _ -> "RELEASE";
      };
    }
  }

  /** SET, or RESET if {@code value} is null. */
  record SetSetting(String name, @Nullable String value, boolean local, String tag)
      implements SessionCommand {}

  /** SET TRANSACTION or SET SESSION CHARACTERISTICS, as the settings that they change. */
  record SetTransaction(Map<String, String> settings, boolean local) implements SessionCommand {}

  /** CLOSE; a null {@code name} is ALL. */
  record CloseCursor(@Nullable String name) implements SessionCommand {}

  /** UNLISTEN, as nothing listens, or a lock for reading, which a snapshot does not need. */
  record NoOperation(String tag) implements SessionCommand {}

  record ResetAll() implements SessionCommand {}

  record DiscardAll() implements SessionCommand {}

  record DiscardTemporary() implements SessionCommand {}

  /** SHOW; a null {@code name} is ALL. */
  record Show(@Nullable String name) implements SessionCommand {}

  record Prepare(String name, List<TypeName> parameterTypes, String queryText)
      implements SessionCommand {}

  /** EXECUTE, with the text of each literal, or null for NULL. */
  record ExecutePrepared(String name, List<@Nullable String> values) implements SessionCommand {}

  /** DEALLOCATE; a null {@code name} is ALL. */
  record Deallocate(@Nullable String name) implements SessionCommand {}

  record Begin(Map<String, String> settings, String tag) implements SessionCommand {}

  record Commit() implements SessionCommand {}

  record Rollback() implements SessionCommand {}

  record CreateSavepoint(String name) implements SessionCommand {}

  record ReleaseSavepoint(String name) implements SessionCommand {}

  record RollbackToSavepoint(String name) implements SessionCommand {}
}
