package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Vector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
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
 * @param lastColumnId the greatest column ID that the table has ever had, so that none is reused
 * @param comments by column ID; that of the table has the key {@link #TABLE_COMMENT_KEY}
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
    int lastColumnId,
    List<Integer> notNullColumnIds,
    Map<Integer, String> comments) {
  public static final int TABLE_COMMENT_KEY = 0;

  /** Begins the stored name of a temporary table or of its index. */
  public static final String TEMPORARY_PREFIX = "pg_temp.";

  public TableSchema {
    notNullColumnIds = requireNonNullElse(notNullColumnIds, List.of());
    comments = requireNonNullElse(comments, Map.of());
    for (Column column : columns) {
      lastColumnId = Math.max(lastColumnId, column.id());
    }
  }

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
        id,
        name,
        epoch,
        columns,
        timeColumnId,
        clusterColumnIds,
        projections,
        retentionDays,
        0,
        List.of(),
        Map.of());
  }

  public boolean isTemporary() {
    return name.startsWith(TEMPORARY_PREFIX);
  }

  /** Throws NOT_NULL_VIOLATION if {@code values} has a NULL that {@code column} does not allow. */
  public void checkNotNull(Column column, Vector values) {
    if (values.nulls() != null && notNullColumnIds.contains(column.id())) {
      for (int row = 0; row < values.size(); row++) {
        if (values.isNull(row)) {
          throw SqlException.of(
              SqlState.NOT_NULL_VIOLATION,
              "null value in column \"%s\" of relation \"%s\" violates not-null constraint",
              column.name(),
              name);
        }
      }
    }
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
        List.copyOf(copy.clusterColumnIds),
        List.copyOf(copy.projections),
        copy.retentionDays,
        lastColumnId,
        List.copyOf(copy.notNullColumnIds),
        Map.copyOf(copy.comments));
  }

  /** The components that a copy may change. The collections are mutable. */
  public final class Copy {
    public long id = id();
    public String name = name();
    public long epoch = epoch();
    public List<Column> columns = new ArrayList<>(columns());
    public List<Integer> clusterColumnIds = clusterColumnIds();
    public List<Projection> projections = new ArrayList<>(projections());
    public int retentionDays = retentionDays();
    public List<Integer> notNullColumnIds = new ArrayList<>(notNullColumnIds());
    public Map<Integer, String> comments = new HashMap<>(comments());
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
