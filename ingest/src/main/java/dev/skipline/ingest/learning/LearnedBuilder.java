package dev.skipline.ingest.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.learning.BuildOrder.Backlog;
import dev.skipline.ingest.learning.BuildStep.Target;
import dev.skipline.ingest.learning.BuildStep.Task;
import dev.skipline.ingest.rewrite.Compactor;
import dev.skipline.ingest.worker.NodeSlots;
import dev.skipline.planner.access.LoadCoverage;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.Template;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the parts of learned projections up to date, in commits of a few seconds of work. The
 * catalog's parts say what is left to do. One thread calls it.
 */
final class LearnedBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(LearnedBuilder.class);

  /** One commit costs each storage node about this much CPU time, or half of it for indexes. */
  private static final double STEP_NANOS_PER_NODE = 2e9;

  /**
   * A step waits for its slowest task in each phase, and later steps use the idle slots. It starts
   * unless this many with about its priority or more are running, up to the following in all.
   */
  private static final int MAX_PRECEDING_STEP_COUNT = 6;

  private static final int MAX_RUNNING_STEP_COUNT = 10;

  /** A step takes only tasks whose priority is within this factor of its first. */
  private static final double MAX_PRIORITY_RATIO = 2;

  /** Small loads are collected for this long, so that each does not get a part of every rollup. */
  private static final Duration SMALL_BUILD_INTERVAL = Duration.ofSeconds(30);

  /** Loads are small below this share of {@link LearningSettings#getMinTableRows}. */
  private static final double SMALL_LOAD_SHARE = 1.0 / 16;

  private static final Duration LOST_FILE_CHECK_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_RETRY_DOUBLINGS = 8;

  private record RunningStep(Set<Target> targets, double priority) {}

  private record Failure(int count, long retryNanos) {}

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;
  private final Benefits benefits;
  private final WorkloadLog log;
  private final NodeSlots slots = new NodeSlots();
  private final Map<Thread, RunningStep> runningSteps = new HashMap<>();

  /** A target that has failed is retried alone, so that it cannot fail others again. */
  private final Cache<Target, Failure> failures =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

  /** The IDs of the tables for which this was done within its interval. */
  private final Cache<Long, Boolean> recentBuilds =
      Caffeine.newBuilder().expireAfterWrite(SMALL_BUILD_INTERVAL).build();

  private final Cache<Long, Boolean> recentFileChecks =
      Caffeine.newBuilder().expireAfterWrite(LOST_FILE_CHECK_INTERVAL).build();

  LearnedBuilder(
      CatalogClient catalog,
      RpcClient client,
      QueryContext context,
      Benefits benefits,
      WorkloadLog log) {
    this.log = log;
    this.catalog = catalog;
    this.client = client;
    this.context = context;
    this.benefits = benefits;
  }

  /** Starts one step if one is due and may run, and returns whether it did. */
  boolean startStep(Table cachedTable) {
    runningSteps.keySet().removeIf(thread -> !thread.isAlive());
    if (cachedTable.learnedProjections().isEmpty()
        || runningSteps.size() >= MAX_RUNNING_STEP_COUNT) {
      return false;
    }
    long tableId = cachedTable.schema().id();
    boolean checksFiles =
        recentFileChecks.asMap().putIfAbsent(tableId, true) == null
            && catalog.fetchClusterHealth().replication().unavailableFileCount() > 0;
    if (!checksFiles && planStep(catalog.getCachedState(), cachedTable, false) == null) {
      return false;
    }
    // The state has the commit of every step that has left runningSteps.
    CatalogLease lease = catalog.readState();
    BuildStep step = null;
    try {
      step = planStep(lease.getState(), lease.getState().getTable(tableId), checksFiles);
      if (step != null) {
        BuildStep started = step;
        runningSteps.put(
            Thread.startVirtualThread(() -> runStep(started, lease)),
            new RunningStep(step.collectTargets(), step.priority()));
      }
      return step != null;
    } finally {
      if (step == null) {
        lease.close();
      }
    }
  }

  private @Nullable BuildStep planStep(CatalogState state, Table table, boolean checksFiles) {
    Set<Part> removedParts = new LinkedHashSet<>(listExpiredParts(table));
    removedParts.addAll(checksFiles ? listLostParts(state, table) : List.of());
    removedParts.removeIf(part -> isRunning(Target.of(part)) || isDelayed(Target.of(part)));
    Backlog next =
        fillStep(
            table,
            removedParts.isEmpty() ? listBacklogs(state, table) : List.of(),
            STEP_NANOS_PER_NODE * state.nodes().size());
    return removedParts.isEmpty() && next.tasks().isEmpty()
        ? null
        : new BuildStep(
            catalog, state, table, List.copyOf(removedParts), next.tasks(), next.priority());
  }

  private boolean isRunning(Target target) {
    return runningSteps.values().stream().anyMatch(step -> step.targets.contains(target));
  }

  private boolean isDelayed(Target target) {
    Failure failure = failures.getIfPresent(target);
    return failure != null && System.nanoTime() - failure.retryNanos < 0;
  }

  private void runStep(BuildStep step, CatalogLease lease) {
    try (lease) {
      step.commitParts(client, slots, context);
      failures.invalidateAll(step.collectTargets());
      recentBuilds.put(step.table().schema().id(), true);
    } catch (RuntimeException | OutOfMemoryError failure) {
      FatalErrors.exitIfFatal(failure);
      if (SqlException.from(failure).getState() != SqlState.SERIALIZATION_FAILURE) {
        step.collectTargets().forEach(this::recordFailure);
      }
      LOGGER.warn(
          "A build of learned parts of table {} failed and will be retried: {}",
          step.table().schema().name(),
          failure.toString());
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

  /** Returns the highest priority first, including the tasks of running steps. */
  private List<Backlog> listBacklogs(CatalogState state, Table table) {
    if (!state.isLearning()
        || state.nodes().values().stream().filter(StorageNodeInfo::isWritable).count()
            < state.replicaCount()) {
      return List.of();
    }
    BuildOrder order =
        new BuildOrder(
            table, benefits::getSavedNanos, () -> log.createReport().listUsages(table.schema()));
    List<Backlog> ranked = new ArrayList<>();
    long maxRowCount = 0;
    for (Footprint footprint : Footprint.listFootprints(table, RowCounts.of(table))) {
      List<Task> tasks = listTasks(state, table, footprint);
      ranked.addAll(order.divideTasks(footprint.learned(), tasks));
      maxRowCount =
          Math.max(
              maxRowCount,
              tasks.stream()
                  .filter(task -> !isRunning(task.target()))
                  .mapToLong(Task::rowCount)
                  .sum());
    }
    if (maxRowCount < SMALL_LOAD_SHARE * state.learning().getMinTableRows()
        && recentBuilds.getIfPresent(table.schema().id()) != null) {
      return List.of();
    }
    ranked.sort(Comparator.comparingDouble(Backlog::priority).reversed());
    return ranked;
  }

  /**
   * Returns the tasks of the next step, which may be none, with the priority of the first. Indexes
   * get other steps than rollups, whose last tasks can take long.
   */
  private Backlog fillStep(Table table, List<Backlog> backlogs, double maxNanos) {
    Predicate<Task> isIndex =
        task -> table.findProjection(task.target().projectionId()) instanceof Projection.Index;
    List<Task> step = new ArrayList<>();
    double stepPriority = 0;
    double cpuNanos = 0;
    for (Backlog backlog : backlogs) {
      if (step.isEmpty()
          ? runningSteps.values().stream()
                  .filter(running -> MAX_PRIORITY_RATIO * running.priority >= backlog.priority())
                  .count()
              >= MAX_PRECEDING_STEP_COUNT
          : MAX_PRIORITY_RATIO * backlog.priority() < stepPriority) {
        break;
      }
      for (Task task : backlog.tasks()) {
        if (isRunning(task.target())
            || (!step.isEmpty() && isIndex.test(task) != isIndex.test(step.getFirst()))) {
          continue;
        }
        if (failures.getIfPresent(task.target()) == null) {
          cpuNanos += task.cpuNanos();
          if (cpuNanos > (isIndex.test(task) ? maxNanos / 2 : maxNanos) && !step.isEmpty()) {
            return new Backlog(step, stepPriority);
          }
          step.add(task);
          stepPriority = Math.max(stepPriority, backlog.priority());
        } else if (step.isEmpty() && !isDelayed(task.target())) {
          return new Backlog(List.of(task), backlog.priority());
        }
      }
    }
    return new Backlog(step, stepPriority);
  }

  /** Returns what one projection lacks, newest day first. */
  private List<Task> listTasks(CatalogState state, Table table, Footprint footprint) {
    LearnedProjection learned = footprint.learned();
    if (learned.isBanned()
        || !IndexSelector.listSuccessors(table, learned).isEmpty()
        || (learned.projection() instanceof Projection.Rollup rollup && rollup.isOutdated())) {
      return List.of();
    }
    double rowNanos =
        Template.of(table.schema(), learned.projection()) instanceof GroupTemplate template
            ? LearningCosts.estimateBuildNanos(
                template, (double) footprint.rowCount() / Math.max(1, footprint.coveredRowCount()))
            : IndexCosts.estimateBuildNanos(
                LookupTemplate.of(table.schema(), table.getIndex(learned.id())));
    double predictedNanos = Math.max(rowNanos, benefits.predictBuildNanos(learned));
    AgeClasses ages = new AgeClasses(table);
    Set<Long> reservedLoads = state.collectReservedLoads(table.schema().id());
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
    tasks.sort(Comparator.comparing(task -> task.target().day(), Comparator.reverseOrder()));
    return tasks;
  }

  private void recordFailure(Target target) {
    Failure previous = failures.getIfPresent(target);
    int count = previous == null ? 0 : Math.min(previous.count + 1, MAX_RETRY_DOUBLINGS);
    failures.put(
        target, new Failure(count, System.nanoTime() + (MIN_RETRY_DELAY.toNanos() << count)));
  }
}
