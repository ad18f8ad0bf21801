package dev.skipline.core.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Sets;
import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A derived copy of a table's rows, stored in ordinary segments and committed with each load. */
public sealed interface Projection {
  /** The projection ID of the base layout. */
  int BASE_ID = 0;

  int id();

  /** Returns a {@linkplain Namespace stored name}. */
  String name();

  /** Returns the IDs of the table columns that its definition names. */
  Set<Integer> collectColumnIds();

  /**
   * Whether it has been built over the existing rows, so that queries may use it. New loads write
   * it either way, but a rollup omits a load for which it raises an error.
   */
  boolean ready();

  default Projection copyWith(int newId, String newName, boolean isReady) {
    return switch (this) {
      case Index index ->
          new Index(
              newId,
              newName,
              isReady,
              index.keyColumnIds(),
              index.includedColumnIds(),
              index.omitsNullKeys());
      case Rollup rollup ->
          new Rollup(
              newId,
              newName,
              isReady,
              rollup.keys(),
              rollup.aggregates(),
              rollup.definition(),
              rollup.timeZone(),
              rollup.semanticsFingerprint(),
              rollup.sourceColumns());
    };
  }

  /**
   * A thin copy sorted by {@code keyColumnIds}, then time. It stores the keys, the time column, the
   * cluster columns, the included columns and the load number under their table column IDs.
   *
   * @param omitsNullKeys true if it may lack the rows whose first key is NULL, as only a learned
   *     one can; otherwise null, which older releases accept
   */
  @Tag(1)
  record Index(
      int id,
      String name,
      boolean ready,
      List<Integer> keyColumnIds,
      List<Integer> includedColumnIds,
      @Nullable Boolean omitsNullKeys)
      implements Projection {
    public Index(
        int id,
        String name,
        boolean ready,
        List<Integer> keyColumnIds,
        List<Integer> includedColumnIds) {
      this(id, name, ready, keyColumnIds, includedColumnIds, null);
    }

    public boolean storesAllRows() {
      return omitsNullKeys == null;
    }

    /** Returns the index as a reader sees it who ignores its included columns. */
    public Index withoutIncludedColumns() {
      return new Index(id, name, ready, keyColumnIds, List.of(), omitsNullKeys);
    }

    @Override
    public Set<Integer> collectColumnIds() {
      return Sets.union(Set.copyOf(keyColumnIds), Set.copyOf(includedColumnIds));
    }
  }

  /**
   * Partial aggregates over table column IDs. Stored column {@code i + 1} is column {@code i} of
   * the engine's partial batch: the keys, then each aggregate's state columns. A key may repeat.
   *
   * @param definition the SELECT text
   * @param timeZone the zone in which the text is bound; null if an earlier release did not record
   *     it
   * @param semanticsFingerprint that of the {@link RollupSemantics} under which the rows were
   *     computed
   * @param sourceColumns the table's columns as {@code definition} names them; null if the table
   *     has only gained columns since
   */
  @Tag(2)
  record Rollup(
      int id,
      String name,
      boolean ready,
      List<Expression> keys,
      List<AggregateCall> aggregates,
      String definition,
      @Nullable String timeZone,
      long semanticsFingerprint,
      @Nullable List<Column> sourceColumns)
      implements Projection {
    /** Returns a rollup with no ID, to be built under this release's semantics. */
    public static Rollup create(
        String name,
        List<Expression> keys,
        List<AggregateCall> aggregates,
        String definition,
        @Nullable String timeZone) {
      long fingerprint = new RollupSemantics(keys, aggregates).computeFingerprint();
      return new Rollup(0, name, false, keys, aggregates, definition, timeZone, fingerprint, null);
    }

    /** Returns a copy with {@code columns} as its source columns, unless it has some. */
    public Rollup recordSourceColumns(List<Column> columns) {
      return new Rollup(
          id,
          name,
          ready,
          keys,
          aggregates,
          definition,
          timeZone,
          semanticsFingerprint,
          requireNonNullElse(sourceColumns, columns));
    }

    @Override
    public Set<Integer> collectColumnIds() {
      return Expressions.collectColumns(keys, aggregates).stream()
          .map(Expression.ColumnReference::column)
          .collect(Collectors.toSet());
    }

    /**
     * Whether this release could compute other rows, so that it must neither read nor extend it.
     */
    public boolean isOutdated() {
      return semanticsFingerprint != new RollupSemantics(keys, aggregates).computeFingerprint();
    }
  }
}
