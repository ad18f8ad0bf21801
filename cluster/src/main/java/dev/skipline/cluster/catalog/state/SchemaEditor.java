package dev.skipline.cluster.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Validates and applies DDL. */
final class SchemaEditor {
  private final StateEditor editor;

  SchemaEditor(StateEditor editor) {
    this.editor = editor;
  }

  void applyChange(SchemaChange change) {
    CatalogState state = editor.previous;
    switch (change) {
      case SchemaChange.CreateTable create -> createTable(create.table());
      case SchemaChange.DropTable drop -> dropTable(state.getTable(drop.tableId()));
      case SchemaChange.AddColumn add -> addColumn(state.getTable(add.tableId()), add);
      case SchemaChange.SetRetention set ->
          setRetention(state.getTable(set.tableId()), set.retentionDays());
      case SchemaChange.CreateProjection create ->
          createProjection(state.getTable(create.tableId()), create.projection());
      case SchemaChange.DropProjection drop ->
          dropProjection(state.getTable(drop.tableId()), drop.projectionId());
      case SchemaChange.CreateUser create -> createUser(create.user());
      case SchemaChange.AlterUser alter -> alterUser(alter);
      case SchemaChange.DropUser drop -> {
        editor.users = editor.users.minus(getUser(drop.name()).name());
        checkAdministratorRemains();
      }
    }
  }

  private void createTable(TableSchema table) {
    checkNameIsFree(table.name());
    checkColumnNames(table.columns());
    checkRetention(table.retentionDays());
    TableSchema schema =
        new TableSchema(
            editor.nextId++,
            table.name(),
            1,
            table.columns(),
            table.timeColumnId(),
            table.clusterColumnIds(),
            List.of(),
            table.retentionDays());
    editor.putTable(new Table(schema, Map.of()));
  }

  private void dropTable(Table table) {
    new TreeMap<>(table.partsByProjection())
        .values()
        .forEach(parts -> parts.streamParts().forEach(editor::releasePart));
    editor.tables = editor.tables.minus(table.schema().name());
    editor.loads = editor.loads.minus(table.schema().id());
    if (table.getParts(Projection.BASE_ID).getRowCount() > 0) {
      editor.loadVersion++;
    }
  }

  private void addColumn(Table table, SchemaChange.AddColumn change) {
    TableSchema schema = table.schema();
    List<Column> columns = new ArrayList<>(schema.columns());
    int columnId = columns.stream().mapToInt(Column::id).max().orElse(0) + 1;
    columns.add(new Column(columnId, change.name(), change.type()));
    checkColumnNames(columns);
    TableSchema changed =
        copySchema(
            schema, schema.epoch() + 1, columns, schema.projections(), schema.retentionDays());
    editor.putTable(new Table(changed, table.partsByProjection()));
  }

  private void setRetention(Table table, int retentionDays) {
    checkRetention(retentionDays);
    TableSchema schema = table.schema();
    TableSchema changed =
        copySchema(schema, schema.epoch(), schema.columns(), schema.projections(), retentionDays);
    editor.putTable(new Table(changed, table.partsByProjection()));
  }

  private void createProjection(Table table, Projection projection) {
    checkNameIsFree(projection.name());
    TableSchema schema = table.schema();
    boolean ready = table.getParts(Projection.BASE_ID).getPartsByDay().isEmpty();
    List<Projection> projections = new ArrayList<>(schema.projections());
    projections.add(copyProjection(projection, editor.nextProjectionId++, ready));
    editor.putTable(
        new Table(
            replaceProjections(schema, schema.epoch() + 1, projections),
            table.partsByProjection()));
  }

  private void dropProjection(Table table, int projectionId) {
    TableSchema schema = table.schema();
    List<Projection> projections = new ArrayList<>(schema.projections());
    if (!projections.removeIf(projection -> projection.id() == projectionId)) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "table \"%s\" has no index or materialized view with ID %d",
          schema.name(),
          projectionId);
    }
    table.getParts(projectionId).streamParts().forEach(editor::releasePart);
    Map<Integer, PartSet> parts = new HashMap<>(table.partsByProjection());
    parts.remove(projectionId);
    editor.putTable(
        new Table(replaceProjections(schema, schema.epoch() + 1, projections), Map.copyOf(parts)));
  }

  private void createUser(User user) {
    if (editor.users.containsKey(user.name())) {
      throw SqlException.of(SqlState.DUPLICATE_OBJECT, "role \"%s\" already exists", user.name());
    }
    editor.users = editor.users.plus(user.name(), user);
  }

  private void alterUser(SchemaChange.AlterUser change) {
    User user = getUser(change.name());
    if (change.userId() != null && change.userId() != user.id()) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT, "role \"%s\" was concurrently dropped", user.name());
    }
    Set<User.Privilege> privileges = new HashSet<>(user.privileges());
    privileges.addAll(change.granted());
    privileges.removeAll(change.revoked());
    String verifier = Objects.requireNonNullElse(change.verifier(), user.verifier());
    editor.users =
        editor.users.plus(
            user.name(), new User(user.name(), user.id(), verifier, Set.copyOf(privileges)));
    checkAdministratorRemains();
  }

  private User getUser(String name) {
    User user = editor.users.get(name);
    if (user == null) {
      throw SqlException.of(SqlState.UNDEFINED_OBJECT, "role \"%s\" does not exist", name);
    }
    return user;
  }

  private void checkAdministratorRemains() {
    if (editor.users.values().stream().noneMatch(user -> user.hasPrivilege(User.Privilege.ADMIN))) {
      throw new SqlException(
          SqlState.INSUFFICIENT_PRIVILEGE, "at least one user must keep the ADMIN privilege");
    }
  }

  /** Tables, indexes and materialized views share one namespace, as in PostgreSQL. */
  private void checkNameIsFree(String name) {
    if (editor.tables.containsKey(name)
        || editor.tables.values().stream()
            .flatMap(table -> table.schema().projections().stream())
            .anyMatch(projection -> projection.name().equals(name))) {
      throw SqlException.of(SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists", name);
    }
  }

  private static void checkColumnNames(List<Column> columns) {
    Set<String> names = new HashSet<>();
    for (Column column : columns) {
      if (!names.add(column.name())) {
        throw SqlException.of(
            SqlState.DUPLICATE_COLUMN, "column \"%s\" already exists", column.name());
      }
    }
  }

  private static void checkRetention(int retentionDays) {
    if (retentionDays < 0) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE, "retention of %d days is negative", retentionDays);
    }
  }

  /** Keeps the epoch: writers build a projection whether or not it is ready. */
  static TableSchema markReady(TableSchema schema, int projectionId) {
    List<Projection> projections = new ArrayList<>(schema.projections());
    projections.replaceAll(projection ->
        projection.id() == projectionId
            ? copyProjection(projection, projectionId, true)
            : projection);
    return replaceProjections(schema, schema.epoch(), projections);
  }

  private static Projection copyProjection(Projection projection, int id, boolean ready) {
    return switch (projection) {
      case Projection.Index index ->
          new Projection.Index(
              id, index.name(), ready, index.keyColumnIds(), index.includedColumnIds());
      case Projection.Rollup rollup ->
          new Projection.Rollup(
              id, rollup.name(), ready, rollup.keys(), rollup.aggregates(), rollup.definition());
    };
  }

  private static TableSchema replaceProjections(
      TableSchema schema, long epoch, List<Projection> projections) {
    return copySchema(schema, epoch, schema.columns(), projections, schema.retentionDays());
  }

  private static TableSchema copySchema(
      TableSchema schema,
      long epoch,
      List<Column> columns,
      List<Projection> projections,
      int retentionDays) {
    return new TableSchema(
        schema.id(),
        schema.name(),
        epoch,
        List.copyOf(columns),
        schema.timeColumnId(),
        schema.clusterColumnIds(),
        List.copyOf(projections),
        retentionDays);
  }
}
