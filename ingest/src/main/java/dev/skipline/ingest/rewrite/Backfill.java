package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitConflicts;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Builds an index or rollup over existing rows, some days per commit, while loads continue. */
public final class Backfill {
  private static final int MAX_CONSECUTIVE_FAILURES = 10;

  private Backfill() {}

  /**
   * Builds the projection until it is ready. Several nodes may build it at once; commits arbitrate.
   *
   * @param isStatement whether a statement waits for it, which gets the error of a rollup's
   *     expression. Otherwise the rollup becomes ready with the days that it covers so far, and
   *     each commit yields to the transactions that have reserved its days.
   */
  public static void buildProjection(
      Catalog catalog,
      RpcClient client,
      long tableId,
      int projectionId,
      boolean isStatement,
      QueryContext context) {
    long rowCount =
        catalog.getCachedState().getTable(tableId).getParts(Projection.BASE_ID).getRowCount();
    context.getRowReadLimit().addAcceptedRows(rowCount);
    context.getStatistics().addCount(QueryStatistics.Counter.ROWS_READ, rowCount);
    try (DeletionBarrier barrier = new DeletionBarrier(catalog, tableId)) {
      commitSteps(catalog, client, tableId, projectionId, isStatement, barrier, context);
    }
  }

  private static void commitSteps(
      Catalog catalog,
      RpcClient client,
      long tableId,
      int projectionId,
      boolean isStatement,
      DeletionBarrier barrier,
      QueryContext context) {
    int failureCount = 0;
    while (true) {
      try (CatalogLease lease = catalog.readState()) {
        Table table = lease.getState().getTable(tableId);
        Projection projection =
            table.schema().projections().stream()
                .filter(candidate -> candidate.id() == projectionId)
                .findFirst()
                .orElseThrow(() ->
                    new SqlException(
                        SqlState.UNDEFINED_OBJECT,
                        "the index or materialized view was dropped while it was being built"));
        if (projection.ready()) {
          return;
        }
        int nodeCount = lease.getState().nodes().size();
        RewritePlan plan = RewritePlan.planBackfill(table, projectionId, nodeCount);
        try (WriteJob job = new WriteJob(catalog, client, tableId, false)) {
          Commit commit =
              Commit.of(
                      job.getWriteId(),
                      table.schema(),
                      List.of(),
                      plan.buildParts(job, lease.getState(), context))
                  .withRowRevisions(lease.getState());
          WriteProtocol.RollupError error = plan.getRollupErrors().get(projectionId);
          if (error != null && isStatement) {
            throw new SqlException(error.state(), error.message());
          }
          if (error != null || !plan.isFull(nodeCount)) {
            commit = commit.withReadyProjection(projectionId);
          }
          if (!isStatement) {
            commit = commit.withYield(lease.getState());
            List<Integer> days = commit.addedParts().stream().map(Part::day).distinct().toList();
            if (!PendingWrite.collectReservingWrites(catalog.getCachedState(), tableId, days)
                    .isEmpty()
                && !barrier.awaitReservations(days, _ -> false, context)) {
              // The leader resumes the build later.
              return;
            }
          }
          try {
            job.commitWrite(commit, context);
          } catch (SqlException failure) {
            CommitConflicts.checkRetryable(failure, commit, lease.getState());
            barrier.recordConflict();
            throw failure;
          }
        }
        failureCount = 0;
        barrier.close();
      } catch (SqlException failure) {
        if (!isTransient(failure) || ++failureCount == MAX_CONSECUTIVE_FAILURES) {
          throw failure;
        }
        context.awaitResult(
            new CompletableFuture<Empty>()
                .completeOnTimeout(Empty.INSTANCE, 200L * failureCount, TimeUnit.MILLISECONDS));
      }
    }
  }

  private static boolean isTransient(SqlException failure) {
    return switch (failure.getState()) {
      case SERIALIZATION_FAILURE, STATEMENT_COMPLETION_UNKNOWN, CLUSTER_UNAVAILABLE -> true;
      default -> false;
    };
  }
}
