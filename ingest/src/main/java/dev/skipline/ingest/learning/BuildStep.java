package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.ingest.rewrite.RewritePlan;
import dev.skipline.ingest.worker.NodeSlots;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One commit that removes or adds learned parts of a table, as planned on {@code state}.
 *
 * @param priority that of its first task; see {@link BuildOrder}
 */
record BuildStep(
    CatalogClient catalog,
    CatalogState state,
    Table table,
    List<Part> removedParts,
    List<Task> tasks,
    double priority) {
  private static final Logger LOGGER = LoggerFactory.getLogger(BuildStep.class);
  private static final Duration TARGET_CHECK_INTERVAL = Duration.ofSeconds(2);

  /** A node may use this many times its predicted CPU time, plus the following. */
  private static final int CPU_LIMIT_FACTOR = 10;

  /** Covers compilation and the fixed costs of small tasks. */
  private static final double MIN_CPU_LIMIT_NANOS = 5e9;

  /** One node may get this many times its even share, or all work up to the following. */
  private static final double MAX_IMBALANCE = 4;

  private static final double MAX_UNDIVIDED_NANOS = 10e9;

  record Target(int projectionId, int day) {
    static Target of(Part part) {
      return new Target(part.projectionId(), part.day());
    }
  }

  /** The loads that one projection lacks in one day, and the base parts that hold them. */
  record Task(
      Target target, List<Part> sources, Set<Long> loadNumbers, long rowCount, double cpuNanos) {}

  Set<Target> collectTargets() {
    return Stream.concat(tasks.stream().map(Task::target), removedParts.stream().map(Target::of))
        .collect(Collectors.toSet());
  }

  /**
   * Builds and commits the parts, and bans a projection that raises an error or alone exceeds the
   * CPU limit. The caller must hold a lease on {@link #state}.
   */
  void commitParts(RpcClient client, NodeSlots slots, QueryContext context) {
    long startNanos = System.nanoTime();
    RewritePlan plan = new RewritePlan();
    tasks.forEach(
        task -> plan.derivePart(task.target.projectionId, task.sources, task.loadNumbers));
    QueryContext stepContext = new QueryContext(false, false, context.getMemory());
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    Thread.startVirtualThread(() -> watchTargets(context, stepContext, end));
    try (WriteJob job = new WriteJob(catalog, client, table.schema().id(), true)) {
      job.shareSlots(slots, priority);
      job.avoidLoadReserve();
      job.setCpuLimit(computeCpuLimit());
      List<Part> parts = plan.buildParts(job, state, stepContext);
      // A projection that was dropped or banned meanwhile must not fail the others.
      Predicate<Part> isAccepted = part -> acceptsParts(part.projectionId());
      job.commitWrite(
          Commit.of(
                  job.getWriteId(),
                  table.schema(),
                  removedParts.stream().filter(isAccepted).toList(),
                  parts.stream().filter(isAccepted).toList())
              .withRowRevisions(state),
          stepContext);
      LOGGER.info(
          "Removed {} learned parts of table {} and built {}, with {} rows from {}, in {} ms",
          removedParts.size(),
          table.schema().name(),
          parts.size(),
          parts.stream().mapToLong(Part::rowCount).sum(),
          tasks.stream().mapToLong(Task::rowCount).sum(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    } catch (SqlException failure) {
      if (failure.getState() == SqlState.CONFIGURATION_LIMIT_EXCEEDED
          && tasks.stream().map(task -> task.target.projectionId).distinct().count() == 1) {
        banProjection(tasks.getFirst().target.projectionId, failure.getState());
      }
      throw failure;
    } finally {
      end.complete(true);
    }
    plan.getRollupErrors()
        .forEach((projectionId, error) -> banProjection(projectionId, error.state()));
  }

  /**
   * Returns the CPU time that the tasks may use on one node. A sample can miss the rows for which
   * an expression is costly, and predict far too few groups.
   */
  private long computeCpuLimit() {
    double nanos = 0;
    for (Task task : tasks) {
      LearnedProjection learned = table.findLearnedProjection(task.target.projectionId);
      nanos += task.cpuNanos + task.rowCount * requireNonNull(learned).baseRowNanos();
    }
    long liveCount = state.nodes().values().stream().filter(StorageNodeInfo::isLive).count();
    double nodeNanos =
        Math.min(
            nanos,
            Math.max(MAX_UNDIVIDED_NANOS, MAX_IMBALANCE * nanos / (double) Math.max(1, liveCount)));
    return (long) (MIN_CPU_LIMIT_NANOS + CPU_LIMIT_FACTOR * nodeNanos);
  }

  /** The message of an error can have a value of a row, so the catalog keeps only the SQLSTATE. */
  private void banProjection(int projectionId, SqlState reason) {
    catalog.changeSchema(
        new SchemaChange.AlterLearnedProjection(
            table.schema().id(), projectionId, LearnedProjection.Mode.BANNED, reason.getCode()));
  }

  private boolean acceptsParts(int projectionId) {
    CatalogState current = catalog.getCachedState();
    Table currentTable = current.findTable(table.schema().id());
    LearnedProjection learned =
        currentTable == null ? null : currentTable.findLearnedProjection(projectionId);
    return current.isLearning() && learned != null && !learned.isBanned();
  }

  /** Cancels {@code stepContext} once a target accepts no parts, or the term ends. */
  private void watchTargets(
      QueryContext termContext, QueryContext stepContext, CompletableFuture<Boolean> end) {
    try {
      while (!termContext.awaitResult(
          end.copy()
              .completeOnTimeout(false, TARGET_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS))) {
        if (!tasks.stream().allMatch(task -> acceptsParts(task.target.projectionId))) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "a learned rollup or index was dropped or banned during its build");
        }
      }
    } catch (SqlException reason) {
      stepContext.cancel(reason);
    }
  }
}
