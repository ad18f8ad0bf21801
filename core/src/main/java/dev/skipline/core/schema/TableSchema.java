package dev.skipline.core.schema;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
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
 * @param epoch grows whenever the columns or the set of projections change
 * @param columns the visible columns, with IDs from 1
 * @param timeColumnId a DATE, TIMESTAMP or TIMESTAMPTZ column
 * @param retentionDays days of event time to keep; 0 keeps everything
 */
public record TableSchema(
    long id,
    String name,
    long epoch,
    List<Column> columns,
    @Nullable Integer timeColumnId,
    List<Integer> clusterColumnIds,
    List<Projection> projections,
    int retentionDays) {

  /** Begins the name of a table that only one session has. No other name begins with pg_. */
  public static final String TEMPORARY_PREFIX = "pg_temp.";

  public boolean isTemporary() {
    return name.startsWith(TEMPORARY_PREFIX);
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

  /** Returns the greatest column ID. */
  public int lastColumnId() {
    return columns.stream().mapToInt(Column::id).max().orElse(0);
  }

  /** Returns a copy with the components that {@code change} assigns. */
  public TableSchema copyWith(Consumer<Copy> change) {
    Copy copy = new Copy();
    change.accept(copy);
    return new TableSchema(
        copy.id,
        name,
        copy.epoch,
        List.copyOf(copy.columns),
        timeColumnId,
        clusterColumnIds,
        List.copyOf(copy.projections),
        copy.retentionDays);
  }

  /** The components that a copy may change. The collections are mutable. */
  public final class Copy {
    public long id = id();
    public long epoch = epoch();
    public List<Column> columns = new ArrayList<>(columns());
    public List<Projection> projections = new ArrayList<>(projections());
    public int retentionDays = retentionDays();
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
