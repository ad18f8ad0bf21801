package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Brings a table's stored rows and indexes into its new sort order, while loads and queries go on.
 */
public final class Resorter {
  private static final int MAX_CONSECUTIVE_CONFLICTS = 20;

  private Resorter() {}

  /** Builds the indexes, then rewrites the base parts that exist now, newest day first. */
  public static void resortTable(
      Catalog catalog, RpcClient client, long tableId, QueryContext context) {
    Table original;
    try (CatalogLease lease = catalog.readState()) {
      original = lease.getState().getTable(tableId);
    }
    for (Projection projection : original.schema().projections()) {
      Backfill.buildProjection(catalog, client, tableId, projection.id(), false, context);
    }
    Set<FileId> unsortedIds =
        original
            .getParts(Projection.BASE_ID)
            .streamParts()
            .map(Part::getId)
            .collect(Collectors.toSet());
    for (int conflictCount = 0; ; ) {
      try {
        if (!resortDays(catalog, client, tableId, unsortedIds, context)) {
          return;
        }
        conflictCount = 0;
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.SERIALIZATION_FAILURE
            || ++conflictCount == MAX_CONSECUTIVE_CONFLICTS) {
          throw failure;
        }
      }
    }
  }

  /** Commits some days. Returns false if none of {@code unsortedIds} is live. */
  private static boolean resortDays(
      Catalog catalog,
      RpcClient client,
      long tableId,
      Set<FileId> unsortedIds,
      QueryContext context) {
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      Table table = state.getTable(tableId);
      RewritePlan plan = new RewritePlan();
      for (List<Part> parts :
          table.getParts(Projection.BASE_ID).getPartsByDay().descendingMap().values()) {
        if (!plan.isFull(state.nodes().size())
            && parts.stream().map(Part::getId).anyMatch(unsortedIds::contains)) {
          plan.mergeParts(parts);
        }
      }
      if (plan.isEmpty()) {
        return false;
      }
      try (WriteJob job = new WriteJob(catalog, client, tableId, true)) {
        job.commitWrite(
            Commit.of(
                    job.getWriteId(),
                    table.schema(),
                    plan.getRemovedParts(),
                    plan.buildParts(job, state, context))
                .withRowRevisions(state),
            context);
      }
      return true;
    }
  }
}
