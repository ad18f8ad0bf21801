package dev.skipline.ingest.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Maps;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.ingest.learning.BuildStep.Target;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the parts of learned rollups up to date, newest days first and with one commit for many
 * rollups. The catalog's parts say what is left to do. One thread calls it.
 */
final class LearnedBuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(LearnedBuilder.class);

  private final CatalogClient catalog;
  private final RpcClient client;
  private final QueryContext context;
  private final ToDoubleFunction<LearnedProjection> priorities;

  /** When each target last failed. It is retried alone, so that it cannot fail others again. */
  private final Cache<Target, Long> failureNanos =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(10)).build();

  /** The IDs of the tables whose small loads were covered within the last interval. */
  private final Set<Long> coveredTableIds =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .expireAfterWrite(LearningPolicy.SMALL_BUILD_INTERVAL)
              .<Long, Boolean>build()
              .asMap());

  /** Whether the latest backfill was of indexes. */
  private boolean wasIndexBackfilled = true;

  LearnedBuilder(
      CatalogClient catalog,
      RpcClient client,
      QueryContext context,
      ToDoubleFunction<LearnedProjection> priorities) {
    this.priorities = priorities;
    this.catalog = catalog;
    this.client = client;
    this.context = context;
  }

  /** Commits one step, and returns whether the table had no more work that was due. */
  boolean buildParts(long tableId) {
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      Table table = state.getTable(tableId);
      boolean includesSmallLoads = !coveredTableIds.contains(tableId);
      BuildStep step = new BuildStep(table);
      boolean isLastStep =
          planStep(
              table,
              state.nodes().size(),
              includesSmallLoads ? 0 : state.learning().getMinScanRows(),
              step);
      Set<Target> targets = step.getTargets();
      try {
        commitStep(state, table, listExpiredParts(table), step);
      } catch (SqlException failure) {
        if (targets.size() == 1 && failure.getState().isValueError()) {
          banProjection(table, targets.iterator().next().projectionId(), failure.getMessage());
        } else if (failure.getState() != SqlState.SERIALIZATION_FAILURE) {
          targets.forEach(target -> failureNanos.put(target, System.nanoTime()));
        }
        throw failure;
      }
      failureNanos.invalidateAll(targets);
      step.getErrors()
          .forEach((projectionId, error) -> {
            if (error.state() != SqlState.SERIALIZATION_FAILURE) {
              banProjection(table, projectionId, error.message());
            }
          });
      if (isLastStep && includesSmallLoads) {
        coveredTableIds.add(tableId);
      }
      return isLastStep;
    }
  }

  /** Returns the parts of days that have become older than their projection covers. */
  private static List<Part> listExpiredParts(Table table) {
    return table.learnedProjections().stream()
        .flatMap(learned ->
            table
                .getParts(learned.projection().id())
                .getPartsByDay()
                .headMap(table.findFirstRecentDay(learned.dayCount()))
                .values()
                .stream())
        .flatMap(List::stream)
        .toList();
  }

  /** Fills {@code step}, and returns whether it holds all work that is due. */
  private boolean planStep(Table table, int nodeCount, long minRowCount, BuildStep step) {
    // New loads come first, for all projections at once. Then each backfill runs to its end.
    Map<LearnedProjection, Integer> coveredDays = new LinkedHashMap<>();
    List<LearnedProjection> unbuilt = new ArrayList<>();
    for (LearnedProjection learned :
        table.learnedProjections().stream()
            .filter(LearnedProjection::isUsable)
            .sorted(Comparator.comparingInt(BuildStep::rankByFineness))
            .toList()) {
      int firstDay = table.findFirstRecentDay(learned.dayCount());
      if (Advisor.isBuilt(table, learned)) {
        coveredDays.put(learned, firstDay);
        continue;
      }
      unbuilt.add(learned);
      NavigableMap<Integer, List<Part>> days =
          table.getParts(learned.projection().id()).getCalendarDays();
      if (!days.isEmpty()) {
        coveredDays.put(learned, Math.max(firstDay, days.firstKey()));
      }
    }
    List<Map<LearnedProjection, Integer>> stages = new ArrayList<>(List.of(coveredDays));
    for (List<LearnedProjection> backfill : listBackfills(unbuilt)) {
      stages.add(Maps.toMap(backfill, learned -> table.findFirstRecentDay(learned.dayCount())));
    }
    for (int index = 0; index < stages.size(); index++) {
      int earlierCount = step.getTargets().size();
      boolean isComplete = planStage(table, stages.get(index), nodeCount, minRowCount, step);
      boolean hasBackfill = index > 0 && step.getTargets().size() > earlierCount;
      if (hasBackfill) {
        wasIndexBackfilled =
            stages.get(index).keySet().iterator().next().projection() instanceof Projection.Index;
      }
      // A step has one backfill, so that a less useful one does not delay its commit.
      if (!isComplete || (hasBackfill && index + 1 < stages.size())) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the projections that are backfilled together, by descending priority. Indexes share the
   * reads of a day, and the newest days of each save more than the old days of another.
   */
  private List<List<LearnedProjection>> listBackfills(List<LearnedProjection> unbuilt) {
    List<List<LearnedProjection>> backfills = new ArrayList<>();
    List<LearnedProjection> indexes = new ArrayList<>();
    double minIndexPriority = Double.POSITIVE_INFINITY;
    for (Map.Entry<LearnedProjection, Double> entry :
        unbuilt.stream()
            .map(learned -> Map.entry(learned, getBackfillPriority(learned)))
            .sorted(Map.Entry.<LearnedProjection, Double>comparingByValue().reversed())
            .toList()) {
      if (!(entry.getKey().projection() instanceof Projection.Index)) {
        backfills.add(List.of(entry.getKey()));
        continue;
      }
      if (entry.getValue() < minIndexPriority) {
        minIndexPriority = LearningPolicy.MIN_JOINED_INDEX_PRIORITY * entry.getValue();
        indexes = new ArrayList<>();
        backfills.add(indexes);
      }
      indexes.add(entry.getKey());
    }
    return backfills;
  }

  /**
   * Priorities lag behind a change of the traffic, so neither kind may wait for all of the other.
   */
  private double getBackfillPriority(LearnedProjection learned) {
    boolean isIndex = learned.projection() instanceof Projection.Index;
    return priorities.applyAsDouble(learned)
        * (isIndex == wasIndexBackfilled ? 1 : LearningPolicy.ALTERNATION_FACTOR);
  }

  /** Does {@link #planStep} for some projections, from the newest day to the first of each. */
  private boolean planStage(
      Table table,
      Map<LearnedProjection, Integer> firstDays,
      int nodeCount,
      long minRowCount,
      BuildStep step) {
    boolean isComplete = true;
    long maxWorkRows = nodeCount * LearningPolicy.STEP_ROWS_PER_NODE;
    for (List<Part> baseParts :
        table.getParts(Projection.BASE_ID).getPartsByDay().descendingMap().values()) {
      int day = baseParts.getFirst().day();
      int loadCount = Part.collectLoadNumbers(baseParts).size();
      for (var entry : firstDays.entrySet()) {
        Projection projection = entry.getKey().projection();
        Target target = new Target(projection.id(), day);
        List<Part> parts = table.getParts(projection.id()).getDayParts(day);
        if (day < entry.getValue()
            || step.getTargets().contains(target)
            || (Part.isStrayDay(day) && projection instanceof Projection.Rollup)
            || parts.stream().mapToInt(part -> part.loadNumbers().size()).sum() == loadCount) {
          continue;
        }
        Set<Long> missingLoads = Part.collectMissingLoads(baseParts, parts);
        Long failedNanos = failureNanos.getIfPresent(target);
        if ((!parts.isEmpty() && countRows(baseParts, missingLoads) < minRowCount)
            || (failedNanos != null
                && System.nanoTime() - failedNanos < LearningPolicy.BUILD_RETRY_DELAY.toNanos())) {
          continue;
        }
        if (failedNanos != null && !step.getTargets().isEmpty()) {
          isComplete = false;
          continue;
        }
        // The failure may have been that of a finer rollup's file.
        step.addPart(projection, baseParts, missingLoads, failedNanos == null);
        // The indexes of one day stay in one step, where they share their reads.
        if (failedNanos != null
            || (projection instanceof Projection.Rollup && step.getWorkRows() >= maxWorkRows)) {
          return false;
        }
      }
      if (step.getWorkRows() >= maxWorkRows) {
        return false;
      }
    }
    return isComplete;
  }

  /** Returns the rows of the parts that hold any of {@code loadNumbers}. */
  private static long countRows(List<Part> parts, Set<Long> loadNumbers) {
    return parts.stream()
        .filter(part -> !Collections.disjoint(loadNumbers, part.loadNumbers()))
        .mapToLong(Part::rowCount)
        .sum();
  }

  /**
   * Removes the learned parts that have lost a file, which later steps build again. A file whose
   * replicas are merely down is kept.
   */
  void removeLostParts(long tableId) {
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      Table table = state.getTable(tableId);
      List<Part> parts =
          table.learnedProjections().stream()
              .flatMap(learned -> table.getParts(learned.projection().id()).streamParts())
              .toList();
      List<Part> lostParts =
          MissingFile.findMissingFiles(new FileClient(client), state, parts).stream()
              .filter(missing ->
                  missing.file().replicas().stream()
                      .map(state::getNode)
                      .allMatch(node -> node.isLive() || node.draining()))
              .map(MissingFile::part)
              .distinct()
              .toList();
      commitStep(state, table, lostParts, new BuildStep(table));
    }
  }

  private void commitStep(
      CatalogState state, Table table, List<Part> removedParts, BuildStep step) {
    if (removedParts.isEmpty() && step.getTargets().isEmpty()) {
      return;
    }
    long startNanos = System.nanoTime();
    try (WriteJob job = new WriteJob(catalog, client, table.schema().id(), true)) {
      job.setCpuShare(() -> chooseCpuShare(table.schema().id()));
      List<Part> parts = step.buildParts(job, state, context);
      // A projection that was dropped or banned meanwhile must not fail the others.
      Table current = catalog.getCachedState().getTable(table.schema().id());
      Predicate<Part> isExpected =
          part -> {
            LearnedProjection learned = current.findLearnedProjection(part.projectionId());
            return learned != null && learned.mode() != LearnedProjection.Mode.BANNED;
          };
      job.commitWrite(
          Commit.of(
                  job.getWriteId(),
                  table.schema(),
                  removedParts.stream().filter(isExpected).toList(),
                  parts.stream().filter(isExpected).toList())
              .withRowRevisions(state),
          context);
      LOGGER.info(
          "Built {} learned parts of table {} with {} rows, at a cost of {}, in {} ms",
          parts.size(),
          table.schema().name(),
          parts.stream().mapToLong(Part::rowCount).sum(),
          step.getWorkRows(),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
  }

  /** A running step also delays the backfills that wait for it, so it takes on their urgency. */
  private WriteProtocol.CpuShare chooseCpuShare(long tableId) {
    CatalogState state = catalog.getCachedState();
    Table table = state.findTable(tableId);
    boolean isUrgent =
        table != null
            && table.learnedProjections().stream()
                .anyMatch(learned ->
                    learned.isUsable()
                        && priorities.applyAsDouble(learned) >= LearningPolicy.URGENT_PRIORITY
                        && !Advisor.isBuilt(table, learned));
    int percent = (int) state.learning().cpuPercent();
    double share = isUrgent ? LearningPolicy.URGENT_CPU_SHARE : LearningPolicy.ROUTINE_CPU_SHARE;
    return new WriteProtocol.CpuShare((int) Math.ceil(share * percent), percent);
  }

  private void banProjection(Table table, int projectionId, @Nullable String error) {
    LOGGER.warn(
        "Banning learned projection {} of table {}: {}",
        projectionId,
        table.schema().name(),
        error);
    catalog.changeSchema(
        new SchemaChange.AlterLearnedProjection(
            table.schema().id(), projectionId, LearnedProjection.Mode.BANNED, error));
  }
}
