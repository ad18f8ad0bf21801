package dev.skipline.planner.access.workload;

import com.google.common.collect.Sets;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Representation;
import dev.skipline.sql.Identifiers;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A lookup of a few values of one column. It is logged twice: without {@code columns} for the
 * search that any index saves, and with them for the fetch that only a covering one does.
 *
 * @param columns ascending by ID, without those that every index on {@code key} stores
 */
@Tag(200)
public record LookupTemplate(long tableId, ColumnReference key, List<ColumnReference> columns)
    implements Template {
  public static LookupTemplate of(TableSchema schema, Projection.Index index) {
    return of(
        schema,
        schema.getColumn(index.keyColumnIds().getFirst()).toReference(),
        index.collectColumnIds());
  }

  /** Returns the template of a lookup that reads {@code columnIds}. */
  static LookupTemplate of(TableSchema schema, ColumnReference key, Set<Integer> columnIds) {
    Set<Integer> storedIds =
        schema.collectStoredColumnIds(
            new LookupTemplate(schema.id(), key, List.of()).createIndex());
    return new LookupTemplate(
        schema.id(),
        key,
        Sets.difference(columnIds, storedIds).stream()
            .sorted()
            .map(id -> schema.getColumn(id).toReference())
            .toList());
  }

  /** Returns the index that answers it, without an ID or a name. */
  public Projection.Index createIndex() {
    return new Projection.Index(
        0,
        "",
        false,
        List.of(key.column()),
        columns.stream().map(ColumnReference::column).toList(),
        omitsNullKeys() ? Boolean.TRUE : null);
  }

  /** No lookup seeks NULL, but an index on an integer also serves groupings of all rows. */
  public boolean omitsNullKeys() {
    return key.type().getRepresentation() != Representation.LONG;
  }

  /** Returns the template with the columns of both. */
  public LookupTemplate addColumns(LookupTemplate other) {
    return new LookupTemplate(
        tableId,
        key,
        Stream.concat(columns.stream(), other.columns.stream())
            .distinct()
            .sorted(Comparator.comparingInt(ColumnReference::column))
            .toList());
  }

  /** Whether the index of this template stores all that {@code other} reads, under the same key. */
  public boolean coversTemplate(LookupTemplate other) {
    return tableId == other.tableId && key.equals(other.key) && columns.containsAll(other.columns);
  }

  @Override
  public boolean fitsSchema(TableSchema schema) {
    // No index has a template with a cluster key, so the advisor would build one after another.
    return schema.hasColumns(List.of(key))
        && schema.hasColumns(columns)
        && equals(of(schema, createIndex()));
  }

  @Override
  public String formatText(TableSchema schema) {
    return formatColumns(schema, List.of(key))
        + (columns.isEmpty() ? "" : " INCLUDE " + formatColumns(schema, columns));
  }

  private static String formatColumns(TableSchema schema, List<ColumnReference> references) {
    return references.stream()
        .map(reference -> Identifiers.quoteIdentifier(schema.getColumn(reference.column()).name()))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
