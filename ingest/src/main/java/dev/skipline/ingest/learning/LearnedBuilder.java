package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.ingest.rewrite.Compactor;
import dev.skipline.ingest.rewrite.RewritePlan;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.access.LoadCoverage;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.Template;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the parts of learned projections up to date, in commits of a few seconds of work. The
 * catalog's parts say what is left to do. One thread calls it.
 */
final class LearnedBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(LearnedBuilder.class);

  /** One commit costs each storage node about this much CPU time. */
  private static final double STEP_NANOS_PER_NODE = 2e9;

  /** A step may use this many times its predicted CPU time on a node, plus the following. */
  private static final int CPU_LIMIT_FACTOR = 10;

  /** Covers compilation and the fixed costs of small tasks. */
  private static final double MIN_CPU_LIMIT_NANOS = 5e9;

  /** One node may get this many times its even share of a step. */
  private static final double MAX_IMBALANCE = 4;

  /** Small loads are collected for this long, so that each does not get a part of every rollup. */
  private static final Duration SMALL_BUILD_INTERVAL = Duration.ofSeconds(30);

  /** Loads are small below this share of {@link LearningSettings#getMinTableRows}. */
  private static final double SMALL_LOAD_SHARE = 1.0 / 16;

  private static final Duration LOST_FILE_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration TARGET_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_RETRY_DOUBLINGS = 8;

  private record Target(int projectionId, int day) {}

  /** The loads that one projection lacks in one day, and the base parts that hold them. */
  private record Task(
      Target target, List<Part> sources, Set<Long> loadNumbers, long rowCount, double cpuNanos) {}

  private record Failure(int count, long retryNanos) {}

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;
  private final Benefits benefits;

  /** A target that has failed is retried alone, so that it cannot fail others again. */
  private final Cache<Target, Failure> failures =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

  /** The IDs of the tables for which this was done within its interval. */
  private final Cache<Long, Boolean> recentBuilds =
      Caffeine.newBuilder().expireAfterWrite(SMALL_BUILD_INTERVAL).build();

  private final Cache<Long, Boolean> recentFileChecks =
      Caffeine.newBuilder().expireAfterWrite(LOST_FILE_CHECK_INTERVAL).build();

  LearnedBuilder(CatalogClient catalog, RpcClient client, QueryContext context, Benefits benefits) {
    this.catalog = catalog;
    this.client = client;
    this.context = context;
    this.benefits = benefits;
  }

  /** Commits one step if one is due, and returns whether it did. */
  boolean runStep(Table cachedTable) {
    if (cachedTable.learnedProjections().isEmpty()) {
      return false;
    }
    long tableId = cachedTable.schema().id();
    boolean checksFiles =
        recentFileChecks.asMap().putIfAbsent(tableId, true) == null
            && catalog.fetchClusterHealth().replication().unavailableFileCount() > 0;
    if (!checksFiles
        && listExpiredParts(cachedTable).isEmpty()
        && planStep(catalog.getCachedState(), cachedTable).isEmpty()) {
      return false;
    }
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      Table table = state.getTable(tableId);
      Set<Part> removedParts = new LinkedHashSet<>(listExpiredParts(table));
      removedParts.addAll(checksFiles ? listLostParts(state, table) : List.of());
      List<Task> tasks = removedParts.isEmpty() ? planStep(state, table) : List.of();
      if (removedParts.isEmpty() && tasks.isEmpty()) {
        return false;
      }
      commitStep(state, table, List.copyOf(removedParts), tasks);
      return true;
    }
  }

  private static boolean isExpected(LearnedProjection learned, AgeClasses ages, int day) {
    return !(Part.isStrayDay(day) && learned.projection() instanceof Projection.Rollup)
        && AgeClasses.DAY_COUNTS.get(ages.findClass(day)) <= learned.dayCount();
  }

  /** Returns the parts of days that have become older than their projection covers. */
  private static List<Part> listExpiredParts(Table table) {
    AgeClasses ages = new AgeClasses(table);
    return table.learnedProjections().stream()
        .flatMap(learned ->
            table
                .getParts(learned.id())
                .streamParts()
                .filter(part -> !isExpected(learned, ages, part.day())))
        .toList();
  }

  /**
   * Returns the learned parts that have lost a file. One whose replicas are merely down is kept.
   */
  private List<Part> listLostParts(CatalogState state, Table table) {
    List<Part> parts =
        table.learnedProjections().stream()
            .flatMap(learned -> table.getParts(learned.id()).streamParts())
            .toList();
    return MissingFile.findMissingFiles(new FileClient(client), state, parts).stream()
        .filter(missing ->
            missing.file().replicas().stream()
                .map(state::getNode)
                .allMatch(node -> node.isLive() || node.draining()))
        .map(MissingFile::part)
        .toList();
  }

  /**
   * Returns the next tasks. Projections go by their benefit per remaining work, so new loads come
   * first and a backfill runs to its end.
   */
  private List<Task> planStep(CatalogState state, Table table) {
    if (!state.isLearning()
        || state.nodes().values().stream().filter(StorageNodeInfo::isWritable).count()
            < state.replicaCount()) {
      return List.of();
    }
    List<Map.Entry<List<Task>, Double>> ranked = new ArrayList<>();
    long maxRowCount = 0;
    for (Footprint footprint : Footprint.listFootprints(table, RowCounts.of(table))) {
      List<Task> tasks = listTasks(state, table, footprint);
      ranked.add(
          Map.entry(
              tasks,
              benefits.getSavedNanos(footprint.learned())
                  / (1 + tasks.stream().mapToDouble(Task::cpuNanos).sum())));
      maxRowCount = Math.max(maxRowCount, tasks.stream().mapToLong(Task::rowCount).sum());
    }
    if (maxRowCount < SMALL_LOAD_SHARE * state.learning().getMinTableRows()
        && recentBuilds.getIfPresent(table.schema().id()) != null) {
      return List.of();
    }
    ranked.sort(Map.Entry.<List<Task>, Double>comparingByValue().reversed());
    return fillStep(
        ranked.stream().flatMap(entry -> entry.getKey().stream()).toList(),
        STEP_NANOS_PER_NODE * state.nodes().size());
  }

  private List<Task> fillStep(List<Task> tasks, double maxNanos) {
    List<Task> step = new ArrayList<>();
    double cpuNanos = 0;
    for (Task task : tasks) {
      Failure failure = failures.getIfPresent(task.target);
      if (failure == null) {
        cpuNanos += task.cpuNanos;
        if (cpuNanos > maxNanos && !step.isEmpty()) {
          break;
        }
        step.add(task);
      } else if (step.isEmpty() && System.nanoTime() - failure.retryNanos >= 0) {
        return List.of(task);
      }
    }
    return step;
  }

  /** Returns what one projection lacks, newest day first. */
  private List<Task> listTasks(CatalogState state, Table table, Footprint footprint) {
    LearnedProjection learned = footprint.learned();
    if (learned.isBanned()
        || (learned.projection() instanceof Projection.Rollup rollup && rollup.isOutdated())) {
      return List.of();
    }
    double rowNanos =
        Template.of(table.schema(), learned.projection()) instanceof GroupTemplate template
            ? LearningCosts.estimateBuildNanos(
                template, (double) footprint.rowCount() / Math.max(1, footprint.coveredRowCount()))
            : LearningCosts.INDEX_BUILD_NANOS;
    double predictedNanos = Math.max(rowNanos, benefits.predictBuildNanos(learned));
    AgeClasses ages = new AgeClasses(table);
    Set<Long> reservedLoads = state.collectReservedLoads();
    List<Task> tasks = new ArrayList<>();
    LoadCoverage.of(table, learned.id())
        .missingLoadsByDay()
        .forEach((day, loadNumbers) -> {
          // The removal of a reserved load would discard the new part.
          if (isExpected(learned, ages, day) && Collections.disjoint(loadNumbers, reservedLoads)) {
            List<Part> sources =
                table.getParts(Projection.BASE_ID).getDayParts(day).stream()
                    .filter(part -> !Collections.disjoint(loadNumbers, part.loadNumbers()))
                    .toList();
            long rowCount = sources.stream().mapToLong(Part::rowCount).sum();
            if (Compactor.areReadable(sources, state)) {
              tasks.add(
                  new Task(
                      new Target(learned.id(), day),
                      sources,
                      loadNumbers,
                      rowCount,
                      predictedNanos * rowCount));
            }
          }
        });
    tasks.sort(Comparator.comparing(task -> task.target.day, Comparator.reverseOrder()));
    return tasks;
  }

  private void commitStep(
      CatalogState state, Table table, List<Part> removedParts, List<Task> tasks) {
    long startNanos = System.nanoTime();
    long tableId = table.schema().id();
    RewritePlan plan = new RewritePlan();
    tasks.forEach(
        task -> plan.derivePart(task.target.projectionId, task.sources, task.loadNumbers));
    QueryContext stepContext = new QueryContext(false, false, context.getMemory());
    CompletableFuture<Boolean> stepEnd = new CompletableFuture<>();
    Thread.startVirtualThread(() -> watchStep(tableId, tasks, stepContext, stepEnd));
    try (WriteJob job = new WriteJob(catalog, client, tableId, true)) {
      job.setCpuLimit(computeCpuLimit(state, table, tasks));
      List<Part> parts = plan.buildParts(job, state, stepContext);
      // A projection that was dropped or banned meanwhile must not fail the others.
      Predicate<Part> isAccepted = part -> acceptsParts(tableId, part.projectionId());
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
    } catch (RuntimeException failure) {
      SqlState reason = SqlException.from(failure).getState();
      if (reason == SqlState.CONFIGURATION_LIMIT_EXCEEDED
          && tasks.stream().map(task -> task.target.projectionId).distinct().count() == 1) {
        banProjection(tableId, tasks.getFirst().target.projectionId, reason);
      } else if (reason != SqlState.SERIALIZATION_FAILURE) {
        tasks.forEach(task -> recordFailure(task.target));
      }
      throw failure;
    } finally {
      stepEnd.complete(true);
    }
    tasks.forEach(task -> failures.invalidate(task.target));
    recentBuilds.put(tableId, true);
    plan.getRollupErrors()
        .forEach((projectionId, error) -> banProjection(tableId, projectionId, error.state()));
  }

  /**
   * Returns the CPU time that {@code tasks} may use on one node. A sample can miss the rows for
   * which an expression is costly, and predict far too few groups.
   */
  private static long computeCpuLimit(CatalogState state, Table table, List<Task> tasks) {
    double nanos = 0;
    for (Task task : tasks) {
      LearnedProjection learned = table.findLearnedProjection(task.target.projectionId);
      nanos += task.cpuNanos + task.rowCount * requireNonNull(learned).baseRowNanos();
    }
    long liveCount = state.nodes().values().stream().filter(StorageNodeInfo::isLive).count();
    return (long)
        (MIN_CPU_LIMIT_NANOS
            + CPU_LIMIT_FACTOR * nanos * Math.min(1, MAX_IMBALANCE / (double) liveCount));
  }

  /** The message of an error can have a value of a row, so the catalog keeps only the SQLSTATE. */
  private void banProjection(long tableId, int projectionId, SqlState reason) {
    catalog.changeSchema(
        new SchemaChange.AlterLearnedProjection(
            tableId, projectionId, LearnedProjection.Mode.BANNED, reason.getCode()));
  }

  private boolean acceptsParts(long tableId, int projectionId) {
    CatalogState state = catalog.getCachedState();
    Table table = state.findTable(tableId);
    LearnedProjection learned = table == null ? null : table.findLearnedProjection(projectionId);
    return state.isLearning() && learned != null && !learned.isBanned();
  }

  /** Cancels a step once a target accepts no parts, or the term ends. */
  private void watchStep(
      long tableId, List<Task> tasks, QueryContext stepContext, CompletableFuture<Boolean> end) {
    try {
      while (!context.awaitResult(
          end.copy()
              .completeOnTimeout(false, TARGET_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS))) {
        if (!tasks.stream().allMatch(task -> acceptsParts(tableId, task.target.projectionId))) {
          throw new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "a learned rollup or index was dropped or banned during its build");
        }
      }
    } catch (SqlException reason) {
      stepContext.cancel(reason);
    }
  }

  private void recordFailure(Target target) {
    Failure previous = failures.getIfPresent(target);
    int count = previous == null ? 0 : Math.min(previous.count + 1, MAX_RETRY_DOUBLINGS);
    failures.put(
        target, new Failure(count, System.nanoTime() + (MIN_RETRY_DELAY.toNanos() << count)));
  }
}
