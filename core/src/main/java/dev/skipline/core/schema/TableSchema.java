package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table definition.
 *
 * @param id never reused, even by a table of the same name
 * @param name a {@linkplain Namespace stored name}
 * @param epoch grows whenever the columns or the set of projections change
 * @param columns the visible columns, by ascending ID
 * @param timeColumnId a DATE, TIMESTAMP or TIMESTAMPTZ column
 * @param retentionDays days of event time to keep; 0 keeps everything
 * @param history null until a column or the sort order changes
 */
public record TableSchema(
    long id,
    String name,
    long epoch,
    List<Column> columns,
    @Nullable Integer timeColumnId,
    List<Integer> clusterColumnIds,
    List<Projection> projections,
    int retentionDays,
    @Nullable ColumnHistory history) {
  /** Defines a table that has never had other columns. */
  public TableSchema(
      long id,
      String name,
      long epoch,
      List<Column> columns,
      @Nullable Integer timeColumnId,
      List<Integer> clusterColumnIds,
      List<Projection> projections,
      int retentionDays) {
    this(
        id, name, epoch, columns, timeColumnId, clusterColumnIds, projections, retentionDays, null);
  }

  public boolean isTemporary() {
    return name.startsWith(Namespace.TEMPORARY_SCHEMA + ".");
  }

  /**
   * Throws if {@code column} is NOT NULL and one of its values is NULL, as all are without {@code
   * values}.
   */
  public void checkNotNull(Column column, @Nullable Vector values, int rowCount) {
    for (int row = 0; column.rejectsNulls() && row < rowCount; row++) {
      if (values == null || values.isNull(row)) {
        throw SqlException.of(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint",
            column.name(),
            name);
      }
    }
  }

  /** Returns the greatest column ID that the table has used. */
  public int lastColumnId() {
    return Math.max(
        getHistory().lastColumnId(), columns.stream().mapToInt(Column::id).max().orElse(0));
  }

  public ColumnHistory getHistory() {
    return requireNonNullElse(history, ColumnHistory.EMPTY);
  }

  /** Returns the schema under which stored rows are rewritten, so that a restore loses no value. */
  public TableSchema withRestorableColumns() {
    return copyWith(
        copy -> getHistory().droppedColumnsByRemoval().values().forEach(copy::insertColumn));
  }

  /** Returns a copy with the components that {@code change} assigns. */
  public TableSchema copyWith(Consumer<Copy> change) {
    Copy copy = new Copy();
    change.accept(copy);
    return new TableSchema(
        copy.id,
        copy.name,
        copy.epoch,
        List.copyOf(copy.columns),
        timeColumnId,
        copy.clusterColumnIds,
        List.copyOf(copy.projections),
        copy.retentionDays,
        copy.history);
  }

  /** The components that a copy may change. The collections are mutable. */
  public final class Copy {
    public long id = id();
    public String name = name();
    public long epoch = epoch();
    public List<Column> columns = new ArrayList<>(columns());
    public List<Projection> projections = new ArrayList<>(projections());
    public List<Integer> clusterColumnIds = clusterColumnIds();
    public int retentionDays = retentionDays();
    public @Nullable ColumnHistory history = history();

    public void insertColumn(Column column) {
      columns.add(column);
      columns.sort(Comparator.comparingInt(Column::id));
    }
  }

  /** Returns the IDs of the base layout and of every index and rollup. */
  public Set<Integer> collectProjectionIds() {
    Set<Integer> ids = new TreeSet<>(Set.of(Projection.BASE_ID));
    projections.forEach(projection -> ids.add(projection.id()));
    return ids;
  }

  /** Returns the columns that order the base layout, time first. Every index stores them. */
  public List<Integer> listLocatorColumnIds() {
    return Stream.concat(Stream.ofNullable(timeColumnId), clusterColumnIds.stream())
        .distinct()
        .toList();
  }

  /** Returns the IDs of all columns that {@code index} stores. */
  public Set<Integer> collectStoredColumnIds(Projection.Index index) {
    Set<Integer> columnIds = new HashSet<>(listLocatorColumnIds());
    columnIds.add(Column.LOAD_NUMBER.id());
    columnIds.addAll(index.keyColumnIds());
    columnIds.addAll(index.includedColumnIds());
    return columnIds;
  }

  /** Whether each of {@code references} has the ID and the type of a visible column. */
  public boolean hasColumns(Collection<Expression.ColumnReference> references) {
    return references.stream()
        .allMatch(reference ->
            columns.stream()
                .anyMatch(column ->
                    column.id() == reference.column() && column.type().equals(reference.type())));
  }

  public Column getColumn(int columnId) {
    if (columnId == Column.LOAD_NUMBER.id()) {
      return Column.LOAD_NUMBER;
    }
    for (Column column : columns) {
      if (column.id() == columnId) {
        return column;
      }
    }
    throw new IllegalArgumentException("table " + name + " has no column ID " + columnId);
  }
}
