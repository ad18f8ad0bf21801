package dev.skipline.core.schema;

import dev.skipline.core.codec.Tag;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A derived copy of a table's rows, stored in ordinary segments and committed with each load. */
public sealed interface Projection {
  /** The projection ID of the base layout. */
  int BASE_ID = 0;

  int id();

  String name();

  /**
   * Whether it has been built over the existing rows, so that queries may use it. New loads write
   * it either way, but a rollup omits a load for which it raises an error.
   */
  boolean ready();

  default Projection copyWith(int newId, String newName, boolean isReady) {
    return switch (this) {
      case Index index ->
          new Index(newId, newName, isReady, index.keyColumnIds(), index.includedColumnIds());
      case Rollup rollup ->
          new Rollup(
              newId,
              newName,
              isReady,
              rollup.keys(),
              rollup.aggregates(),
              rollup.definition(),
              rollup.timeZone(),
              rollup.semanticsFingerprint());
    };
  }

  /**
   * A thin copy sorted by {@code keyColumnIds}, then time. It stores the keys, the time column, the
   * cluster columns, the included columns and the load number under their table column IDs.
   */
  @Tag(1)
  record Index(
      int id,
      String name,
      boolean ready,
      List<Integer> keyColumnIds,
      List<Integer> includedColumnIds)
      implements Projection {}

  /**
   * Partial aggregates over table column IDs. Stored column {@code i + 1} is column {@code i} of
   * the engine's partial batch: the keys, then each aggregate's state columns. A key may repeat.
   *
   * @param definition the SELECT text
   * @param timeZone the zone in which the text is bound; null if an earlier release did not record
   *     it
   * @param semanticsFingerprint that of the {@link RollupSemantics} under which the rows were
   *     computed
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
      long semanticsFingerprint)
      implements Projection {
    /** Returns a rollup with no ID, to be built under this release's semantics. */
    public static Rollup create(
        String name,
        List<Expression> keys,
        List<AggregateCall> aggregates,
        String definition,
        @Nullable String timeZone) {
      long fingerprint = new RollupSemantics(keys, aggregates).computeFingerprint();
      return new Rollup(0, name, false, keys, aggregates, definition, timeZone, fingerprint);
    }

    /**
     * Whether this release could compute other rows, so that it must neither read nor extend it.
     */
    public boolean isOutdated() {
      return semanticsFingerprint != new RollupSemantics(keys, aggregates).computeFingerprint();
    }
  }
}
