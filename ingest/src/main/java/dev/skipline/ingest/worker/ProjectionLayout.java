package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.StoredStates;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.formats.ColumnSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored columns and the sort order of the base layout, an index or a rollup.
 *
 * @param keys the columns that order the rows of one time bucket, ascending with NULLs last
 * @param isIndex whether the hash of the first key divides the rows among segments
 */
record ProjectionLayout(
    int id,
    List<Column> columns,
    List<Column> keys,
    Projection.@Nullable Rollup rollup,
    boolean isIndex) {
  /**
   * The last column of an index's run, which holds the {@link dev.skipline.storage.part.KeyHash}.
   */
  static final Column HASH_COLUMN = new Column(Integer.MAX_VALUE - 1, "_hash", DataType.BIGINT);

  static ProjectionLayout of(TableSchema schema, int projectionId) {
    List<Integer> time = schema.timeColumnId() == null ? List.of() : List.of(schema.timeColumnId());
    List<Integer> cluster = schema.clusterColumnIds();
    List<Integer> loadNumber = List.of(Column.LOAD_NUMBER.id());
    if (projectionId == Projection.BASE_ID) {
      List<Integer> visible = schema.columns().stream().map(Column::id).toList();
      return new ProjectionLayout(
          projectionId,
          listColumns(schema, List.of(loadNumber, visible)),
          listColumns(schema, List.of(cluster, time)),
          null,
          false);
    }
    Projection projection =
        schema.projections().stream()
            .filter(candidate -> candidate.id() == projectionId)
            .findFirst()
            .orElseThrow();
    return switch (projection) {
      case Projection.Index index ->
          new ProjectionLayout(
              projectionId,
              listColumns(
                  schema,
                  List.of(
                      loadNumber, index.keyColumnIds(), time, cluster, index.includedColumnIds())),
              listColumns(schema, List.of(index.keyColumnIds(), time)),
              null,
              true);
      case Projection.Rollup rollup -> ofRollup(rollup, time);
    };
  }

  /** Keys derived from the time column come first, since nearly every query restricts time. */
  private static ProjectionLayout ofRollup(Projection.Rollup rollup, List<Integer> timeColumnIds) {
    List<Column> columns = new ArrayList<>();
    for (DataType type :
        AggregateStates.getPartialTypes(
            new ScanOutput.Groups(rollup.keys(), rollup.aggregates()))) {
      columns.add(
          new Column(
              columns.size() + 1,
              "column" + (columns.size() + 1),
              StoredStates.getStoredType(type)));
    }
    List<Column> keys = new ArrayList<>(columns.subList(0, rollup.keys().size()));
    keys.sort(
        Comparator.comparing(key ->
            Expressions.collectColumns(rollup.keys().get(key.id() - 1)).stream()
                .noneMatch(reference -> timeColumnIds.contains(reference.column()))));
    return new ProjectionLayout(rollup.id(), columns, keys, rollup, false);
  }

  private static List<Column> listColumns(TableSchema schema, List<List<Integer>> columnIds) {
    return columnIds.stream().flatMap(List::stream).distinct().map(schema::getColumn).toList();
  }

  /** Returns the columns of a rollup's aggregate; none if it shares those of an earlier one. */
  List<Column> listStateColumns(int aggregateIndex) {
    return columns.subList(countColumns(aggregateIndex), countColumns(aggregateIndex + 1));
  }

  private int countColumns(int aggregateCount) {
    Projection.Rollup definition = requireNonNull(rollup);
    return AggregateStates.getPartialTypes(
            new ScanOutput.Groups(
                definition.keys(), definition.aggregates().subList(0, aggregateCount)))
        .size();
  }

  /** Returns the columns of a run: the slot, the stored columns, and for an index the hash. */
  List<Column> listRunColumns() {
    return Stream.of(
            List.of(TimeSlots.COLUMN), columns, isIndex ? List.of(HASH_COLUMN) : List.<Column>of())
        .flatMap(List::stream)
        .toList();
  }

  /** Returns the columns that order the rows of one slot of a run. */
  List<Column> listRunKeys() {
    return isIndex ? List.of(HASH_COLUMN) : keys;
  }

  /** Returns the slot and the run keys of {@code source}, or values with the same order. */
  Batch readRunKeys(ColumnSource source) {
    return readKeys(source.copyColumn(TimeSlots.COLUMN), listRunKeys(), source);
  }

  /** Returns the rows of {@code source} in the order of a run. */
  int[] sortRunRows(ColumnSource source) {
    return sortByColumns(readRunKeys(source));
  }

  /** Returns the rows of {@code source} in the order of {@code leadingKey}, then of the keys. */
  int[] sortRows(Vector leadingKey, ColumnSource source) {
    return sortByColumns(readKeys(leadingKey, keys, source));
  }

  private Batch readKeys(Vector leadingKey, List<Column> sortKeys, ColumnSource source) {
    List<Vector> vectors = new ArrayList<>(List.of(leadingKey));
    for (Column key : sortKeys) {
      vectors.add(rollup == null ? source.copyColumn(key) : KeyRanks.readRanks(source, key));
    }
    return new Batch(source.getRowCount(), vectors);
  }

  /** Returns the rows in ascending order of all columns of {@code keys}. */
  static int[] sortByColumns(Batch keys) {
    return RowSorter.sortRows(
        keys,
        IntStream.range(0, keys.columns().size())
            .mapToObj(index -> new SortKey(index, false, false))
            .toList());
  }
}
