package dev.skipline.broker.pgcatalog;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.access.ObjectProperties;
import dev.skipline.core.access.Securable;
import dev.skipline.core.access.ViewDefinition;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table, index or view as {@code pg_class} lists it.
 *
 * @param table the stored table that it is or belongs to; null for a view
 * @param projection set for an index or a materialized view
 * @param showsStatistics false if its row count and size must appear as 0 to the user
 */
public record CatalogRelation(
    long oid,
    String schema,
    String name,
    RelationKind kind,
    Supplier<List<Column>> columns,
    @Nullable Table table,
    @Nullable Projection projection,
    @Nullable ViewDefinition view,
    ObjectProperties properties,
    boolean showsStatistics) {
  long getRowCount() {
    return getParts().getRowCount();
  }

  /** Returns the size of one replica. */
  long getByteCount() {
    return getParts()
        .streamParts()
        .flatMap(part -> part.segments().stream())
        .mapToLong(StoredFile::byteCount)
        .sum();
  }

  boolean isNotNull(Column column) {
    return kind == RelationKind.TABLE && getTableSchema().notNullColumnIds().contains(column.id());
  }

  /** Returns the comment on a column, numbered from 1, or with 0 that on the table. */
  @Nullable String findComment(long columnNumber) {
    if (kind != RelationKind.TABLE && properties.comments().isEmpty()) {
      return null;
    }
    if (columnNumber < 0 || columnNumber > columns.get().size()) {
      return null;
    }
    Column column = columnNumber == 0 ? null : columns.get().get((int) columnNumber - 1);
    return kind == RelationKind.TABLE
        ? getTableSchema()
            .comments()
            .get(column == null ? TableSchema.TABLE_COMMENT_KEY : column.id())
        : properties
            .comments()
            .get(column == null ? ObjectProperties.OBJECT_COMMENT_KEY : column.name());
  }

  public TableSchema getTableSchema() {
    return requireNonNull(table).schema();
  }

  public RelationName getFullName() {
    return new RelationName(schema, name);
  }

  public String getStoredName() {
    return getFullName().toStoredName();
  }

  /** Returns the object whose owner it has: itself, or its table. */
  public Securable getOwnedObject() {
    return Securable.ofRelation(table == null ? getStoredName() : table.schema().name());
  }

  /** Returns the CREATE INDEX statement of an index on {@code baseTable}. */
  String formatIndex(CatalogRelation baseTable) {
    var index = (Projection.Index) requireNonNull(projection);
    return "CREATE INDEX %s ON %s USING btree %s%s"
        .formatted(
            Identifiers.quoteIdentifier(name),
            baseTable.getFullName().toSql(),
            formatColumns(index.keyColumnIds()),
            index.includedColumnIds().isEmpty()
                ? ""
                : " INCLUDE " + formatColumns(index.includedColumnIds()));
  }

  /** Returns {@code reloptions}. */
  @Nullable List<String> listOptions() {
    if (kind != RelationKind.TABLE) {
      return view != null && view.usesInvokerRights() ? List.of("security_invoker=true") : null;
    }
    TableSchema definition = getTableSchema();
    List<String> options = new ArrayList<>();
    if (definition.timeColumnId() != null) {
      options.add("time_column=" + definition.getColumn(definition.timeColumnId()).name());
    }
    if (!definition.clusterColumnIds().isEmpty()) {
      options.add("cluster_by=" + String.join(",", listQuotedNames(definition.clusterColumnIds())));
    }
    if (definition.retentionDays() > 0) {
      options.add("retention_days=" + definition.retentionDays());
    }
    return options.isEmpty() ? null : options;
  }

  private String formatColumns(List<Integer> columnIds) {
    return "(" + String.join(", ", listQuotedNames(columnIds)) + ")";
  }

  private List<String> listQuotedNames(List<Integer> columnIds) {
    return columnIds.stream()
        .map(id -> Identifiers.quoteIdentifier(getTableSchema().getColumn(id).name()))
        .toList();
  }

  private PartSet getParts() {
    return table == null || !showsStatistics
        ? PartSet.EMPTY
        : table.getParts(projection == null ? Projection.BASE_ID : projection.id());
  }
}
