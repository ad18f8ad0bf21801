package dev.skipline.broker.pgcatalog;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.access.Securable;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.View;
import dev.skipline.sql.Identifiers;
import dev.skipline.sql.RelationKind;
import dev.skipline.sql.RelationName;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A table, index or view as {@code pg_class} lists it.
 *
 * @param table the stored table that it is or belongs to; null for a view or a computed table
 * @param projection set for an index or a materialized view
 * @param view set for a stored view
 */
public record CatalogRelation(
    long oid,
    String schema,
    String name,
    RelationKind kind,
    Supplier<List<Column>> columns,
    @Nullable Table table,
    @Nullable Projection projection,
    @Nullable View view,
    Supplier<Optional<String>> viewTimeZone) {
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

  public TableSchema getTableSchema() {
    return requireNonNull(table).schema();
  }

  public RelationName getFullName() {
    return new RelationName(schema, name);
  }

  /** A computed table has the key 0, which no stored relation has. */
  public Securable getSecurable() {
    if (projection != null) {
      return Securable.ofProjection(getTableSchema(), projection);
    }
    return new Securable(
        Securable.Kind.RELATION, getFullName().getStoredName(), findCommentKey().orElse(0L));
  }

  boolean isComputed() {
    return table == null && view == null;
  }

  Optional<Long> findCommentKey() {
    if (projection != null) {
      return Optional.of(Namespace.getCommentKey(projection));
    }
    return table != null
        ? Optional.of(table.schema().id())
        : Optional.ofNullable(view).map(View::id);
  }

  /** Returns the CREATE INDEX statement of an index on {@code baseTable}. */
  String formatIndex(CatalogRelation baseTable) {
    var index = (Projection.Index) requireNonNull(projection);
    return "CREATE INDEX %s ON %s USING btree %s%s"
        .formatted(
            Identifiers.quoteIdentifier(name),
            baseTable.getFullName().formatSql(),
            formatColumns(index.keyColumnIds()),
            index.includedColumnIds().isEmpty()
                ? ""
                : " INCLUDE " + formatColumns(index.includedColumnIds()));
  }

  /** Returns {@code reloptions}. */
  @Nullable List<String> listOptions() {
    if (kind != RelationKind.TABLE) {
      return viewTimeZone.get().map(zone -> List.of("timezone=" + zone)).orElse(null);
    }
    TableSchema definition = getTableSchema();
    List<String> options = new ArrayList<>();
    if (definition.timeColumnId() != null) {
      options.add("time_column=" + listQuotedNames(List.of(definition.timeColumnId())).getFirst());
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
    return table == null
        ? PartSet.EMPTY
        : table.getParts(projection == null ? Projection.BASE_ID : projection.id());
  }
}
