package dev.skipline.ingest.rewrite;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.task.TaskContext;
import dev.skipline.ingest.worker.TaskGroup;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The work of one DELETE on learned parts. Queries use the old parts until its commit replaces
 * them. The work is optional: it raises no error, counts toward no row limit, and ends after half
 * of the time to the statement's deadline. The commit discards each part without a successor, and
 * the leader builds it again. See journal/learned-parts-and-deletes.md.
 */
final class LearnedCorrection implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LearnedCorrection.class);

  /** A step waits for its slowest task in each phase, and other steps use the idle slots. */
  private static final int MAX_CONCURRENT_STEPS = 6;

  private final WriteJob job;
  private final CatalogState state;
  private final Table table;
  private final QueryContext statementContext;
  private final QueryContext context;

  /** Its completion cancels {@link #context}. */
  private final CompletableFuture<SqlException> stopReason = new CompletableFuture<>();

  /** The caller must hold a lease on {@code state}. */
  LearnedCorrection(WriteJob job, CatalogState state, Table table, QueryContext statementContext) {
    this.job = job;
    this.state = state;
    this.table = table;
    this.statementContext = statementContext;
    context =
        new QueryContext(
            false,
            false,
            statementContext.getMemory(),
            0,
            statementContext.getAccount().getGroup());
    var _ = stopReason.thenAccept(context::cancel);
    statementContext.getCancellation().addListener(stopReason::complete);
    long remainingMillis = statementContext.getRemainingMillis();
    if (remainingMillis != TaskContext.NO_DEADLINE) {
      var _ =
          stopReason.completeOnTimeout(
              new SqlException(
                  SqlState.QUERY_CANCELED, "half of the statement's timeout has passed"),
              remainingMillis / 2,
              TimeUnit.MILLISECONDS);
    }
  }

  /** Returns the context in which steps must call storage nodes. */
  QueryContext getContext() {
    return context;
  }

  /** Runs {@code step} unless the work has ended. Throws only if the statement is canceled. */
  void runStep(Runnable step) {
    try {
      if (!stopReason.isDone()) {
        context.callBound(() -> {
          step.run();
          return null;
        });
      }
    } catch (RuntimeException failure) {
      statementContext.checkCancellation();
      // The message can have a value of a row.
      LOGGER.warn(
          "Write {} cannot correct some learned parts of table {}: SQLSTATE {}",
          job.getWriteId(),
          table.schema().name(),
          SqlException.from(failure).getState().getCode());
    }
    statementContext.checkCancellation();
  }

  /**
   * Builds the successors of the learned parts that a commit of {@code removedParts} and {@code
   * addedParts} would discard, from the newest day to the oldest.
   */
  List<Part> deriveParts(List<Part> removedParts, List<Part> addedParts) {
    List<Part> outdatedParts = PartSets.listDependentLearnedParts(table, removedParts);
    if (outdatedParts.isEmpty()) {
      return List.of();
    }
    // No outdated part may be the source of a coarser rollup.
    Table changed =
        table.withParts(
            PartSets.replaceParts(
                table.partsByProjection(),
                Lists.newArrayList(Iterables.concat(removedParts, outdatedParts)),
                addedParts));
    long startNanos = System.nanoTime();
    Queue<Part> derivedParts = new ConcurrentLinkedQueue<>();
    TaskGroup steps = new TaskGroup(MAX_CONCURRENT_STEPS);
    for (RewritePlan plan : planSteps(changed, outdatedParts)) {
      steps.startTask(
          () ->
              runStep(() ->
                  derivedParts.addAll(
                      plan.buildParts(job, state, changed, new RewritePlan.BuiltParts(), context))),
          statementContext);
    }
    steps.awaitTasks(statementContext);
    LOGGER.info(
        "Write {} replaces {} learned parts of table {} with {} index parts that have deletion vectors, and {} parts that it built in {} ms",
        job.getWriteId(),
        outdatedParts.size(),
        table.schema().name(),
        addedParts.stream().filter(part -> table.isLearned(part.projectionId())).count(),
        derivedParts.size(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return List.copyOf(derivedParts);
  }

  /** Returns the plans that cover the loads of {@code outdatedParts} that {@code changed} lacks. */
  private List<RewritePlan> planSteps(Table changed, List<Part> outdatedParts) {
    Map<Integer, Map<Integer, List<Part>>> partsByDayAndProjection =
        outdatedParts.stream()
            .filter(part ->
                !(table.findProjection(part.projectionId()) instanceof Projection.Rollup rollup
                    && rollup.isOutdated()))
            .collect(
                Collectors.groupingBy(
                    Part::day,
                    () -> new TreeMap<>(Comparator.reverseOrder()),
                    Collectors.groupingBy(Part::projectionId)));
    List<RewritePlan> plans = new ArrayList<>();
    partsByDayAndProjection.forEach((day, partsByProjection) -> {
      if (plans.isEmpty() || plans.getLast().isFull(state.nodes().size())) {
        plans.add(new RewritePlan());
      }
      List<Part> baseParts = changed.getParts(Projection.BASE_ID).getDayParts(day);
      partsByProjection.forEach((projectionId, parts) -> {
        Set<Long> missingLoads =
            Part.collectMissingLoads(baseParts, changed.getParts(projectionId).getDayParts(day));
        plans
            .getLast()
            .derivePart(
                projectionId,
                baseParts,
                Sets.intersection(missingLoads, Part.collectLoadNumbers(parts)));
      });
    });
    return plans;
  }

  @Override
  public void close() {
    stopReason.complete(new SqlException(SqlState.QUERY_CANCELED, "the DELETE has ended"));
  }
}
