package dev.skipline.ingest.learning;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearnedProjection.Mode;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.ingest.learning.CandidateSource.Candidate;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which learned projections exist, within one budget for all kinds. Costs are in base rows.
 * One thread calls it.
 */
final class Advisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Advisor.class);

  private final CatalogClient catalog;
  private final WorkloadLog log;
  private final List<CandidateSource> sources;

  /** By projection ID, a decaying saving that is assumed before any query reports one. */
  private final Map<Integer, Double> credits = new HashMap<>();

  /** By projection ID, the predicted size. */
  private final Map<Integer, Double> expectedBytes = new HashMap<>();

  /** By projection ID, the latest {@link CandidateSource.Proposal#savedRowsById}. */
  private final Map<Integer, Double> marginalSavings = new HashMap<>();

  /** By the ID of an extended projection, the priority of its new days over that of all. */
  private final Map<Integer, Double> priorityFactors = new HashMap<>();

  private final Map<Integer, Double> priorities = new ConcurrentHashMap<>();

  /** By table ID, when the next search for candidates may start. */
  private final Map<Long, Long> searchNanos = new HashMap<>();

  private long decayNanos = System.nanoTime();

  Advisor(CatalogClient catalog, RpcClient client, WorkloadLog log) {
    this.catalog = catalog;
    this.log = log;
    sources = List.of(new RollupSource(client), new IndexSource(client));
  }

  /** Ages the log and the advisor's own figures by the time since the last call. */
  void decayUsage(CatalogState state) {
    long nowNanos = System.nanoTime();
    double factor =
        Math.pow(0.5, (nowNanos - decayNanos) / (1e6 * state.learning().halfLifeMillis()));
    decayNanos = nowNanos;
    log.decayUsage(factor);
    searchNanos.keySet().removeIf(tableId -> state.findTable(tableId) == null);
    credits.replaceAll((_, credit) -> factor * credit);
    marginalSavings.replaceAll((_, savedRows) -> factor * savedRows);
    for (Map<Integer, Double> figures :
        List.of(credits, expectedBytes, marginalSavings, priorityFactors, priorities)) {
      figures
          .keySet()
          .removeIf(id ->
              state.tables().values().stream()
                  .allMatch(table -> table.findLearnedProjection(id) == null));
    }
  }

  /** Drops or creates projections of one table, and returns whether it changed any. */
  boolean adviseTable(long tableId) {
    WorkloadLog.Report report = log.createReport();
    List<WorkloadLog.TemplateUsage> usages =
        report.templates().stream().filter(usage -> usage.template().tableId() == tableId).toList();
    if (usages.isEmpty()
        && catalog.getCachedState().getTable(tableId).learnedProjections().isEmpty()) {
      return false;
    }
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      Table table = state.getTable(tableId);
      updatePriorities(table, state.learning(), report);
      return replaceOutdated(table)
          || dropProjection(table, state.learning(), report)
          || createProjections(
              state,
              table,
              report,
              usages.stream()
                  .filter(usage -> usage.template().fitsSchema(table.schema()))
                  .toList());
    }
  }

  /** Has a rollup built again under this release's functions and time zone rules. */
  private boolean replaceOutdated(Table table) {
    for (LearnedProjection learned : table.learnedProjections()) {
      if (learned.mode() != Mode.BANNED
          && learned.projection() instanceof Projection.Rollup rollup
          && rollup.isOutdated()) {
        Projection current =
            Projection.Rollup.create(
                "", rollup.keys(), rollup.aggregates(), rollup.definition(), null);
        catalog.changeSchema(
            new SchemaChange.ChangeAll(
                List.of(
                    createDrop(table, learned),
                    new SchemaChange.CreateLearnedProjection(
                        table.schema().id(),
                        new LearnedProjection(
                            current, learned.dayCount(), learned.mode(), null)))));
        return true;
      }
    }
    return false;
  }

  /** Drops one projection that is unused, useless or beyond the budget, if there is one. */
  private boolean dropProjection(
      Table table, LearningSettings settings, WorkloadLog.Report report) {
    boolean exceedsBudget =
        sumBytes(table, learned -> countBytes(table, learned)) > computeBudget(table, settings);
    for (LearnedProjection learned : rankDroppable(table, settings, report)) {
      boolean isTooLarge = exceedsBudget && countBytes(table, learned) > 0;
      boolean isUseless =
          (learned.projection() instanceof Projection.Index || isBuilt(table, learned))
              && sources.stream().anyMatch(source -> source.isUseless(table, learned));
      // Later choices can leave nothing to save for one that still waits for its first part.
      boolean isOvertaken =
          countBytes(table, learned) == 0
              && 2
                      * marginalSavings.getOrDefault(
                          learned.projection().id(), Double.POSITIVE_INFINITY)
                  < (double) settings.thresholdRows();
      if (isTooLarge || isUseless) {
        sources.forEach(source -> source.rejectProjection(table, learned.projection()));
      } else if (!isOvertaken
          && getReportedSaving(learned, settings, report)
              >= Math.scalb(
                  (double) settings.thresholdRows(), -LearningPolicy.UNUSED_HALF_LIFE_COUNT)) {
        continue;
      }
      catalog.changeSchema(createDrop(table, learned));
      LOGGER.info(
          "Dropped {} of table {}, which was {}",
          learned.projection().name(),
          table.schema().name(),
          isTooLarge
              ? "beyond the budget"
              : isUseless || isOvertaken ? "no cheaper than another" : "unused");
      return true;
    }
    return false;
  }

  /** Returns the automatic projections, least benefit per byte first. */
  private List<LearnedProjection> rankDroppable(
      Table table, LearningSettings settings, WorkloadLog.Report report) {
    return table.learnedProjections().stream()
        .filter(learned -> learned.mode() == Mode.AUTOMATIC)
        .map(learned ->
            Map.entry(
                learned,
                getBenefit(learned, settings, report) / (1 + predictBytes(table, learned))))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private double getBenefit(
      LearnedProjection learned, LearningSettings settings, WorkloadLog.Report report) {
    double reported = getReportedSaving(learned, settings, report);
    double marginal = marginalSavings.getOrDefault(learned.projection().id(), reported);
    // The log has only the lookups that an index did not serve.
    return learned.projection() instanceof Projection.Index
        ? Math.max(marginal, reported)
        : marginal;
  }

  /**
   * A projection is credited when this advisor first sees it, so a new leader drops none at once.
   */
  private double getReportedSaving(
      LearnedProjection learned, LearningSettings settings, WorkloadLog.Report report) {
    return report.getUsage(learned).savedRows()
        + credits.computeIfAbsent(
            learned.projection().id(), _ -> (double) settings.thresholdRows());
  }

  private boolean createProjections(
      CatalogState state,
      Table table,
      WorkloadLog.Report report,
      List<WorkloadLog.TemplateUsage> usages) {
    long startNanos = System.nanoTime();
    if (startNanos - searchNanos.getOrDefault(table.schema().id(), startNanos) < 0
        || usages.stream().mapToDouble(WorkloadLog.TemplateUsage::sumRows).sum()
            < state.learning().thresholdRows()) {
      return false;
    }
    List<Candidate> candidates = new ArrayList<>();
    for (CandidateSource source : sources) {
      CandidateSource.Proposal proposal =
          source.proposeCandidates(state, table, usages, computeBudget(table, state.learning()));
      candidates.addAll(proposal.candidates());
      marginalSavings.putAll(proposal.savedRowsById());
    }
    candidates.sort(Comparator.comparingDouble(Candidate::getDensity).reversed());
    int createdCount = 0;
    for (Candidate candidate : candidates) {
      Table current = catalog.getCachedState().getTable(table.schema().id());
      updatePriorities(current, state.learning(), report);
      // An earlier candidate may have displaced the projection that this one extends.
      int id = candidate.projection().id();
      createdCount +=
          (table.findLearnedProjection(id) == null || current.findLearnedProjection(id) != null)
                  && isBuiltSoon(current, candidate)
                  && admitCandidate(current, state.learning(), report, candidate)
              ? 1
              : 0;
    }
    long pauseNanos =
        (createdCount > 0 ? 1 : LearningPolicy.IDLE_SEARCH_FACTOR)
            * (System.nanoTime() - startNanos);
    searchNanos.put(
        table.schema().id(),
        System.nanoTime() + Math.min(pauseNanos, LearningPolicy.MAX_SEARCH_PAUSE.toNanos()));
    return createdCount > 0;
  }

  /** Returns a projection's saving per cost of building it. Any thread may call it. */
  double getPriority(LearnedProjection learned) {
    return priorities.getOrDefault(learned.projection().id(), 0.0);
  }

  private void updatePriorities(Table table, LearningSettings settings, WorkloadLog.Report report) {
    for (LearnedProjection learned : table.learnedProjections()) {
      priorities.put(
          learned.projection().id(),
          priorityFactors.getOrDefault(learned.projection().id(), 1.0)
              * computePriority(
                  new Candidate(
                      learned.projection(),
                      learned.dayCount(),
                      predictBytes(table, learned),
                      getBenefit(learned, settings, report)),
                  countRecentRows(table, learned.dayCount())));
    }
  }

  private static double computePriority(Table table, Candidate candidate) {
    LearnedProjection extended = table.findLearnedProjection(candidate.projection().id());
    return computePriority(
        candidate,
        countRecentRows(table, candidate.dayCount())
            - (extended == null ? 0 : countRecentRows(table, extended.dayCount())));
  }

  private static double computePriority(Candidate candidate, long rowCount) {
    double costPerRow =
        candidate.projection() instanceof Projection.Rollup rollup
            ? RollupCosts.estimateBuildCost(rollup, 0)
            : 0;
    double costPerByte =
        candidate.projection() instanceof Projection.Rollup
            ? LearningPolicy.ROLLUP_BUILD_COST_PER_BYTE
            : LearningPolicy.INDEX_BUILD_COST_PER_BYTE;
    return candidate.savedRows()
        / (1 + costPerRow * (double) rowCount + costPerByte * candidate.byteCount());
  }

  /** A choice that would wait long for the builder is better made later, from more queries. */
  private boolean isBuiltSoon(Table table, Candidate candidate) {
    double priority = computePriority(table, candidate);
    // Indexes are built together, and in turns with rollups.
    return candidate.projection() instanceof Projection.Index
        || table.learnedProjections().stream()
                .filter(learned ->
                    learned.isUsable()
                        && learned.projection() instanceof Projection.Rollup
                        && !isBuilt(table, learned)
                        && LearningPolicy.OVERTAKING_FACTOR * getPriority(learned) > priority)
                .count()
            < LearningPolicy.MAX_UNBUILT_COUNT;
  }

  /**
   * Creates {@code candidate} if it fits, perhaps in place of less useful projections, and returns
   * whether it did.
   */
  private boolean admitCandidate(
      Table table, LearningSettings settings, WorkloadLog.Report report, Candidate candidate) {
    LearnedProjection extended = table.findLearnedProjection(candidate.projection().id());
    List<SchemaChange> changes = new ArrayList<>();
    double missingBytes =
        candidate.byteCount()
            + sumBytes(table, learned -> predictBytes(table, learned))
            - computeBudget(table, settings);
    long excessCount =
        table.learnedProjections().stream().filter(LearnedProjection::isUsable).count()
            + (extended == null ? 1 : 0)
            - LearningPolicy.MAX_PROJECTION_COUNT;
    double lostRows = 0;
    for (LearnedProjection learned : rankDroppable(table, settings, report)) {
      if ((missingBytes > 0 || excessCount > changes.size()) && !learned.equals(extended)) {
        changes.add(createDrop(table, learned));
        missingBytes -= predictBytes(table, learned);
        lostRows += getBenefit(learned, settings, report);
      }
    }
    if (missingBytes > 0
        || excessCount > changes.size()
        || LearningPolicy.DISPLACEMENT_FACTOR * lostRows > candidate.savedRows()) {
      return false;
    }
    if (extended != null) {
      extendProjection(table, extended, getBenefit(extended, settings, report), candidate, changes);
      return true;
    }
    changes.add(
        new SchemaChange.CreateLearnedProjection(
            table.schema().id(),
            new LearnedProjection(
                candidate.projection(), candidate.dayCount(), Mode.AUTOMATIC, null)));
    catalog.changeSchema(new SchemaChange.ChangeAll(changes));
    try (CatalogLease lease = catalog.readState()) {
      for (LearnedProjection learned :
          lease.getState().getTable(table.schema().id()).learnedProjections()) {
        Projection projection = learned.projection();
        if (table.findLearnedProjection(projection.id()) == null) {
          credits.put(projection.id(), candidate.savedRows());
          priorities.put(projection.id(), computePriority(table, candidate));
          expectedBytes.put(projection.id(), candidate.byteCount());
          LOGGER.info(
              "Chose {} of about {} bytes to save {} rows, in place of {} others: {}",
              projection.name(),
              Math.round(candidate.byteCount()),
              Math.round(candidate.savedRows()),
              changes.size() - 1,
              projection instanceof Projection.Rollup rollup ? rollup.definition() : projection);
        }
      }
    }
    return true;
  }

  /** {@code benefit} is that of the days so far, and {@code changes} make room for the others. */
  private void extendProjection(
      Table table,
      LearnedProjection learned,
      double benefit,
      Candidate extension,
      List<SchemaChange> changes) {
    int id = learned.projection().id();
    changes.add(
        new SchemaChange.ExtendLearnedProjection(table.schema().id(), id, extension.dayCount()));
    catalog.changeSchema(new SchemaChange.ChangeAll(changes));
    Candidate whole =
        new Candidate(
            learned.projection(),
            extension.dayCount(),
            predictBytes(table, learned) + extension.byteCount(),
            benefit + extension.savedRows());
    expectedBytes.put(id, whole.byteCount());
    marginalSavings.put(id, whole.savedRows());
    priorityFactors.put(
        id,
        computePriority(table, extension)
            / computePriority(whole, countRecentRows(table, whole.dayCount())));
    // The next candidate must be judged on a state with this change.
    catalog.readState().close();
    LOGGER.info(
        "Extended {} to {} days, by about {} bytes to save {} rows, in place of {} others",
        learned.projection().name(),
        extension.dayCount() == LearnedProjection.ALL_DAYS ? "all" : extension.dayCount(),
        Math.round(extension.byteCount()),
        Math.round(extension.savedRows()),
        changes.size() - 1);
  }

  private static SchemaChange createDrop(Table table, LearnedProjection learned) {
    return new SchemaChange.DropLearnedProjection(
        table.schema().id(), learned.projection().id(), learned.mode());
  }

  /** Whether it has parts for the days with nine tenths of the rows that it is to cover. */
  static boolean isBuilt(Table table, LearnedProjection learned) {
    return 10 * countCoveredRows(table, learned) >= 9 * countRecentRows(table, learned.dayCount());
  }

  /** Returns the base rows of the days for which {@code learned} has parts. */
  static long countCoveredRows(Table table, LearnedProjection learned) {
    return table.getParts(learned.projection().id()).getPartsByDay().keySet().stream()
        .mapToLong(table.getParts(Projection.BASE_ID)::countDayRows)
        .sum();
  }

  /** Returns the base rows of the newest {@code dayCount} days, outside stray parts. */
  static long countRecentRows(Table table, int dayCount) {
    PartSet base = table.getParts(Projection.BASE_ID);
    return base.getPartsByDay().tailMap(table.findFirstRecentDay(dayCount)).keySet().stream()
        .filter(day -> !Part.isStrayDay(day))
        .mapToLong(base::countDayRows)
        .sum();
  }

  private static double computeBudget(Table table, LearningSettings settings) {
    return settings.budgetPercent()
        / 100.0
        * CatalogState.countBytes(table.getParts(Projection.BASE_ID).streamParts().toList());
  }

  private static double sumBytes(Table table, ToDoubleFunction<LearnedProjection> size) {
    return table.learnedProjections().stream().mapToDouble(size).sum();
  }

  private double predictBytes(Table table, LearnedProjection learned) {
    return Math.max(
        (double) countBytes(table, learned),
        learned.isUsable() && !isBuilt(table, learned)
            ? expectedBytes.getOrDefault(learned.projection().id(), 0.0)
            : 0);
  }

  static long countBytes(Table table, LearnedProjection learned) {
    return CatalogState.countBytes(
        table.getParts(learned.projection().id()).streamParts().toList());
  }
}
