package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.RollupSemantics;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.task.SemanticsVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Discards the rollup rows that other functions or time zone rules than this release's computed.
 */
public final class OutdatedRollups {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutdatedRollups.class);

  private OutdatedRollups() {}

  /**
   * Replaces each outdated rollup of {@code table} with an empty one, which the catalog leader then
   * builds. Several nodes may call it at once.
   */
  public static void replaceRollups(Catalog catalog, TableSchema table) {

    for (Projection projection : table.projections()) {
      if (projection instanceof Projection.Rollup rollup
          && rollup.isOutdated()
          && canRebuild(catalog, rollup)) {
        replaceRollup(catalog, table, rollup);
      }
    }
  }

  /** Until an upgrade is final, an old storage node could repeat the error that it corrects. */
  private static boolean canRebuild(Catalog catalog, Projection.Rollup rollup) {
    return !new RollupSemantics(rollup.keys(), rollup.aggregates()).usesCorrectedCall()
        || catalog.getCachedState().featureLevel() >= SemanticsVersion.CORRECTION_FEATURE_LEVEL;
  }

  private static void replaceRollup(Catalog catalog, TableSchema table, Projection.Rollup rollup) {
    Projection.Rollup replacement =
        Projection.Rollup.create(
            rollup.name(),
            rollup.keys(),
            rollup.aggregates(),
            rollup.definition(),
            rollup.timeZone());
    CatalogState state = catalog.getCachedState();
    if (state.featureLevel() >= Namespace.FEATURE_LEVEL) {
      replacement =
          replacement.recordSourceColumns(
              requireNonNullElse(rollup.sourceColumns(), table.columns()));
    }
    try {
      catalog.changeSchema(
          SchemaChange.ChangeAll.replaceProjection(
              table.id(), rollup, replacement, state.namespace()));
      LOGGER.info(
          "Rebuilding {}, because its functions or time zone rules have changed", rollup.name());
    } catch (SqlException failure) {
      // Another node has already replaced or dropped it.
      if (failure.getState() != SqlState.UNDEFINED_OBJECT) {
        throw failure;
      }
    }
  }
}
