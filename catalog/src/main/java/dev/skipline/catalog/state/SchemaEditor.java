package dev.skipline.catalog.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.pcollections.TreePMap;

/** Validates and applies DDL. */
final class SchemaEditor {
  private final StateEditor editor;

  SchemaEditor(StateEditor editor) {
    this.editor = editor;
  }

  void applyChange(SchemaChange change) {
    switch (change) {
      case SchemaChange.ChangeAll all -> all.changes().forEach(this::applyChange);
      case SchemaChange.CreateTable create -> createTable(create.table(), editor.nextId++);
      case SchemaChange.DropTable drop -> dropTable(editor.getTable(drop.tableId()));
      case SchemaChange.RestoreTable restore ->
          restoreTable(editor.retained.getRemoval(restore.removalId()));
      case SchemaChange.PurgeRemoval purge ->
          new RemovalEditor(editor)
              .purgeRemoval(editor.previous.retained().getRemoval(purge.removalId()).id());
      case SchemaChange.SetGracePeriod set ->
          editor.retained = editor.retained.withGracePeriod(set.gracePeriodMillis());
      case SchemaChange.AddColumn add -> addColumn(editor.getTable(add.tableId()), add);
      case SchemaChange.SetRetention set ->
          setRetention(editor.getTable(set.tableId()), set.retentionDays());
      case SchemaChange.CreateProjection create ->
          createProjection(
              editor.getTable(create.tableId()), create.projection(), editor.nextProjectionId++);
      case SchemaChange.DropProjection drop ->
          dropProjection(editor.getTable(drop.tableId()), drop.projectionId());

      case SchemaChange.CreateUser create -> new RoleEditor(editor).createUser(create.user());
      case SchemaChange.AlterUser alter -> new RoleEditor(editor).alterUser(alter);
      case SchemaChange.DropUser drop -> new RoleEditor(editor).dropUser(drop.name());
      case SchemaChange.CreateWorkloadGroup create ->
          new WorkloadEditor(editor).createGroup(create.name());
      case SchemaChange.DropWorkloadGroup drop -> new WorkloadEditor(editor).dropGroup(drop.name());
      case SchemaChange.SetWorkloadGroup set ->
          new WorkloadEditor(editor).setGroup(set.userName(), set.groupName());
      case SchemaChange.AlterProfile alter -> new WorkloadEditor(editor).alterProfile(alter);
    }
  }

  private void createTable(TableSchema table, long id) {
    checkNameIsFree(table.name());
    checkColumnNames(table.columns());
    checkRetention(table.retentionDays());
    TableSchema schema =
        table.copyWith(copy -> {
          copy.id = id;
          copy.epoch = 1;
          copy.projections.clear();
        });
    editor.putTable(new Table(schema, Map.of()));
  }

  private void dropTable(Table table) {
    TableSchema schema = table.schema();
    editor.tables = editor.tables.minus(schema.name());
    editor.loads = editor.loads.minus(schema.id());
    reviseRows(table);
    new RemovalEditor(editor)
        .addRemoval(
            Removal.Kind.DROP_TABLE,
            schema,
            List.copyOf(editor.previous.getLoads(schema.id()).values()),
            PartSets.listParts(table.partsByProjection()));
  }

  private void restoreTable(Removal removal) {
    checkArgument(
        removal.kind() == Removal.Kind.DROP_TABLE, "removal %s is no table", removal.id());
    TableSchema schema = removal.schema();
    checkNamesAreFree(schema);
    Table table =
        new Table(
            schema, PartSets.replaceParts(Map.of(), List.of(), editor.retained.listParts(removal)));
    editor.retained = editor.retained.deleteRemoval(removal);
    editor.putTable(table);
    editor.loads =
        editor.loads.plus(
            schema.id(), TreePMap.from(Maps.uniqueIndex(removal.loads(), LoadRecord::loadId)));
    reviseRows(table);
  }

  /** Records that all rows of {@code table} leave or return. An entry makes at most one version. */
  private void reviseRows(Table table) {
    PartSet base = table.getParts(Projection.BASE_ID);
    editor.incrementRowRevisions(table.schema().id(), base.getPartsByDay().keySet());
    if (base.getRowCount() > 0) {
      editor.loadVersion = editor.previous.loadVersion() + 1;
    }
  }

  private void addColumn(Table table, SchemaChange.AddColumn change) {
    Column column =
        new Column(
            table.schema().lastColumnId() + 1,
            change.name(),
            change.type(),
            change.fractionDigits());
    TableSchema changed =
        table
            .schema()
            .copyWith(copy -> {
              copy.epoch++;
              copy.columns.add(column);
            });
    checkColumnNames(changed.columns());
    editor.putTable(table.withSchema(changed));
  }

  private void setRetention(Table table, int retentionDays) {
    checkRetention(retentionDays);
    TableSchema changed = table.schema().copyWith(copy -> copy.retentionDays = retentionDays);
    editor.putTable(table.withSchema(changed));
  }

  private void createProjection(Table table, Projection projection, int id) {
    checkNameIsFree(projection.name());
    TableSchema schema = table.schema();
    boolean ready = table.getParts(Projection.BASE_ID).getPartsByDay().isEmpty();
    List<Projection> projections = new ArrayList<>(schema.projections());
    projections.add(projection.copyWith(id, projection.name(), ready));
    editor.putTable(table.withSchema(replaceProjections(schema, schema.epoch() + 1, projections)));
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
    editor.putTable(
        editor
            .releaseParts(table, projectionId)
            .withSchema(replaceProjections(schema, schema.epoch() + 1, projections)));
  }

  void checkNamesAreFree(TableSchema schema) {
    checkNameIsFree(schema.name());
    schema.projections().forEach(projection -> checkNameIsFree(projection.name()));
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
            ? projection.copyWith(projectionId, projection.name(), true)
            : projection);
    return replaceProjections(schema, schema.epoch(), projections);
  }

  private static TableSchema replaceProjections(
      TableSchema schema, long epoch, List<Projection> projections) {
    return schema.copyWith(copy -> {
      copy.epoch = epoch;
      copy.projections = projections;
    });
  }
}
