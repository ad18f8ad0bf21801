package dev.skipline.ingest.learning;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.IdentifyingConstants;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearnedProjection.Mode;
import dev.skipline.core.schema.LearningSettings;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.Template;
import dev.skipline.planner.access.workload.WorkloadLog;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which learned projections exist, within one budget per table. One thread calls it. */
final class Advisor {
  private static final Logger LOGGER = LoggerFactory.getLogger(Advisor.class);

  /** The most learned projections of a table that are not banned. */
  private static final int MAX_PROJECTION_COUNT = 64;

  /** A choice that would wait behind this many builds is better made later, from more queries. */
  private static final int MAX_UNBUILT_COUNT = 8;

  /** A candidate displaces other projections if it saves this many times as much as they do. */
  private static final int DISPLACEMENT_FACTOR = 2;

  /** Reading a rollup with more rows per base row costs about as much as the base layout. */
  private static final double USELESS_GROUP_SHARE = 1.0 / 3;

  /** A search is followed by a pause of this many times its CPU time. */
  private static final int PAUSE_FACTOR = 2;

  /** After one that changed nothing, it is this long, unless the logged cost grows as below. */
  private static final int IDLE_PAUSE_FACTOR = 50;

  private static final double MIN_COST_GROWTH = 1.2;

  /** The budget counts a base row as at least this large, but at most as the following multiple. */
  private static final double MIN_ROW_BYTES = 220;

  private static final double MAX_ROW_BYTES_FACTOR = 4;

  /** Displacement frees capacity, so at least this share of it counts as free. */
  private static final double MIN_FREE_SHARE = 1.0 / 8;

  /** The pause is at most this many times the threshold, and at most the following. */
  private static final int MAX_PAUSE_THRESHOLDS = 30;

  private static final Duration MAX_SEARCH_PAUSE = Duration.ofSeconds(30);
  private static final Duration REJECTION_PERIOD = Duration.ofHours(1);

  private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();

  private final CatalogClient catalog;
  private final TableSampler sampler;
  private final WorkloadLog log;
  private final Benefits benefits;
  private final IndexForecast indexForecast = new IndexForecast(System::nanoTime);
  private final DiskCapacities capacities = new DiskCapacities(System::nanoTime);

  /** When the next search may start, depending on the growth of {@code loggedNanos}. */
  private record Pause(long minEndNanos, long maxEndNanos, double loggedNanos) {}

  private final Cache<Long, Pause> pausesByTableId =
      Caffeine.newBuilder().expireAfterWrite(MAX_SEARCH_PAUSE).build();

  /**
   * The templates of projections that proved too large or useless, with the budget at that time.
   */
  private final Cache<Template, Double> rejections =
      Caffeine.newBuilder().expireAfterWrite(REJECTION_PERIOD).build();

  Advisor(CatalogClient catalog, TableSampler sampler, WorkloadLog log, Benefits benefits) {
    this.catalog = catalog;
    this.sampler = sampler;
    this.log = log;
    this.benefits = benefits;
  }

  /** Drops or creates projections of one table, and returns whether it changed any. */
  boolean adviseTable(Table cachedTable) {
    long tableId = cachedTable.schema().id();
    double loggedNanos = log.sumNanos(tableId);
    Pause pause = pausesByTableId.getIfPresent(tableId);
    if (pause != null
        && System.nanoTime()
                - (loggedNanos > MIN_COST_GROWTH * pause.loggedNanos
                    ? pause.minEndNanos
                    : pause.maxEndNanos)
            < 0) {
      return false;
    }
    long startCpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime();
    boolean hasChanged = false;
    try {
      hasChanged =
          dropProjection(catalog.getCachedState(), cachedTable) || createProjections(cachedTable);
      return hasChanged;
    } finally {
      long cpuNanos = THREAD_CLOCKS.getCurrentThreadCpuTime() - startCpuNanos;
      long maxNanos =
          (long) (MAX_PAUSE_THRESHOLDS * catalog.getCachedState().learning().getThresholdNanos());
      long minEndNanos = System.nanoTime() + Math.min(PAUSE_FACTOR * cpuNanos, maxNanos);
      pausesByTableId.put(
          tableId,
          new Pause(
              minEndNanos,
              hasChanged
                  ? minEndNanos
                  : System.nanoTime() + Math.min(IDLE_PAUSE_FACTOR * cpuNanos, maxNanos),
              loggedNanos));
    }
  }

  private static List<Footprint> listFootprints(Table table) {
    return Footprint.listFootprints(table, RowCounts.of(table));
  }

  /** Returns the bytes up to which one replica of the learned parts of {@code table} may grow. */
  private static double computeBudget(CatalogState state, Table table, List<Footprint> footprints) {
    return computeBudget(state, table, footprints, DiskCapacities.computeFreeBytes(state));
  }

  /** Like {@link #computeBudget}, for the parts that exist: temporary files displace none. */
  private double computeLongTermBudget(
      CatalogState state, Table table, List<Footprint> footprints) {
    return computeBudget(state, table, footprints, capacities.computeLongTermFreeBytes(state));
  }

  /** The parts take at most half of the space that would be free without them. */
  private static double computeBudget(
      CatalogState state, Table table, List<Footprint> footprints, double freeBytes) {
    PartSet base = table.getParts(Projection.BASE_ID);
    double baseBytes = (double) CatalogState.countBytes(base.streamParts().toList());
    // An index takes as many bytes per row in a narrow table as in a wide one.
    double budgetBytes =
        state.learning().budgetPercent()
            / 100.0
            * Math.clamp(
                MIN_ROW_BYTES * (double) base.getRowCount(),
                baseBytes,
                MAX_ROW_BYTES_FACTOR * baseBytes);
    return Math.clamp((freeBytes + sumBytes(footprints)) / 2, 0, budgetBytes);
  }

  private static double sumBytes(List<Footprint> footprints) {
    return footprints.stream().mapToDouble(Footprint::byteCount).sum();
  }

  /**
   * Drops one projection that is outdated, unused, useless or beyond the budget, if there is one.
   */
  private boolean dropProjection(CatalogState state, Table table) {
    if (table.learnedProjections().isEmpty()) {
      return false;
    }
    List<Footprint> footprints = listFootprints(table);
    double budgetBytes = computeLongTermBudget(state, table, footprints);
    double excessBytes =
        Math.min(
            sumBytes(footprints) - budgetBytes,
            sumBytes(
                footprints.stream()
                    .filter(footprint -> footprint.learned().mode() == Mode.AUTOMATIC)
                    .toList()));
    for (Footprint footprint : rankByDensity(footprints, budgetBytes)) {
      LearnedProjection learned = footprint.learned();
      if (learned.mode() == Mode.AUTOMATIC
          && hasIdentifyingConstant(Template.of(table.schema(), learned.projection()))) {
        // Each new snapshot of the catalog would repeat the constant.
        applyDrop(table, learned, "defined with an identifying constant");
        return true;
      }
      if (!learned.isBanned()
          && learned.projection() instanceof Projection.Rollup rollup
          && rollup.isOutdated()) {
        Projection current = createProjection(table.schema(), Template.of(table.schema(), rollup));
        applyChanges(
            List.of(
                createDrop(table, learned),
                new SchemaChange.CreateLearnedProjection(
                    table.schema().id(), learned.withProjection(current))));
        return true;
      }
      if (IndexSelector.isSuperseded(table, learned)) {
        applyDrop(table, learned, "superseded");
        return true;
      }
      boolean isUseless =
          learned.projection() instanceof Projection.Rollup
              && footprint.getGroupShare() > USELESS_GROUP_SHARE;
      boolean isTooLarge =
          learned.mode() == Mode.AUTOMATIC
              && (freesSpace((double) footprint.byteCount(), excessBytes) || isUseless);
      if (isTooLarge
          || ((learned.mode() == Mode.AUTOMATIC || learned.buildError() != null)
              && benefits.isUnused(learned))) {
        // A small one is admitted again only once it fits, but the size of a large one was
        // misjudged.
        if (isTooLarge && (isUseless || footprint.byteCount() > budgetBytes / 16)) {
          rejections.put(Template.of(table.schema(), learned.projection()), budgetBytes);
        }
        applyDrop(table, learned, isTooLarge ? "too large" : "unused");
        return true;
      }
    }
    return false;
  }

  private void applyDrop(Table table, LearnedProjection learned, String reason) {
    applyChanges(List.of(createDrop(table, learned)));
    LOGGER.info(
        "Dropped {} of table {}, which was {}",
        learned.projection().name(),
        table.schema().name(),
        reason);
  }

  /** Dropping a projection that is tiny beside {@code excessBytes} would only lose its saving. */
  private static boolean freesSpace(double byteCount, double excessBytes) {
    return excessBytes > 0 && byteCount >= excessBytes / MAX_PROJECTION_COUNT;
  }

  /**
   * Returns the least saving per byte first. Each also takes one of a limited number of entries.
   */
  private List<Footprint> rankByDensity(List<Footprint> footprints, double budgetBytes) {
    return footprints.stream()
        .map(footprint ->
            Map.entry(
                footprint,
                benefits.getSavedNanos(footprint.learned())
                    / (1 + benefits.predictBytes(footprint) + budgetBytes / MAX_PROJECTION_COUNT)))
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean createProjections(Table cachedTable) {
    LearningSettings settings = catalog.getCachedState().learning();
    if (cachedTable.getParts(Projection.BASE_ID).getRowCount() < settings.getMinTableRows()
        || log.sumNanos(cachedTable.schema().id()) < settings.getThresholdNanos()
        || hasTemporaryExcess(catalog.getCachedState(), cachedTable)) {
      return false;
    }
    RollupSelector.Selection selection = selectProjections(cachedTable.schema().id());
    benefits.setMarginalSavings(selection.savedNanosById());
    LearnedProjection redundant = selection.redundant();
    if (redundant != null) {
      applyDrop(cachedTable, redundant, "redundant");
    }
    boolean hasChanged = redundant != null;
    Set<Object> admittedKeys = new HashSet<>();
    for (Candidate candidate : selection.candidates()) {
      Object key = candidate.template() instanceof LookupTemplate index ? index.key() : candidate;
      if (!admittedKeys.contains(key) && admitCandidate(candidate)) {
        admittedKeys.add(key);
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** A candidate would have to displace this excess too, although it will end by itself. */
  private boolean hasTemporaryExcess(CatalogState state, Table table) {
    List<Footprint> footprints = listFootprints(table);
    return computeBudget(state, table, footprints)
        < Math.min(sumBytes(footprints), computeLongTermBudget(state, table, footprints));
  }

  private RollupSelector.Selection selectProjections(long tableId) {
    try (CatalogLease lease = catalog.readState()) {
      CatalogState state = lease.getState();
      Table table = state.getTable(tableId);
      List<Footprint> footprints = listFootprints(table);
      double budgetBytes = computeBudget(state, table, footprints);
      // No candidate takes the whole budget, so that an error of its estimate displaces few others.
      Appraiser appraiser =
          new Appraiser(
              RowCounts.of(table),
              state.learning().getThresholdNanos(),
              budgetBytes / 2,
              template -> hasIdentifyingConstant(template) || isRejected(template, budgetBytes));
      Function<Collection<Expression>, RowSample> sampleExpressions =
          expressions -> sampler.sampleExpressions(state, table, expressions);
      List<WorkloadLog.TemplateUsage> usages = log.createReport().listUsages(table.schema());
      RollupSelector.Capacity capacity = computeCapacity(footprints, budgetBytes);
      RollupSelector.Selection rollups =
          RollupSelector.selectRollups(table, appraiser, sampleExpressions, usages, capacity);
      List<Candidate> candidates = new ArrayList<>(rollups.candidates());
      // An index that would displace other projections is tried before one that fits beside them.
      for (double maxBytes :
          DoubleStream.of(budgetBytes / 2, Math.min(budgetBytes / 2, capacity.byteCount()))
              .distinct()
              .toArray()) {
        candidates.addAll(
            new IndexSelector(
                    table,
                    appraiser.withMaxBytes(maxBytes),
                    sampleExpressions,
                    budgetBytes,
                    benefits::getSavedNanos,
                    (index, queryCount) ->
                        indexForecast.predictFactor(
                            index, queryCount, state.learning().halfLifeMillis()))
                .selectIndexes(usages));
      }
      return new RollupSelector.Selection(
          candidates, rollups.savedNanosById(), rollups.redundant());
    }
  }

  private RollupSelector.Capacity computeCapacity(List<Footprint> footprints, double budgetBytes) {
    List<Footprint> active =
        footprints.stream().filter(footprint -> !footprint.learned().isBanned()).toList();
    return new RollupSelector.Capacity(
        MAX_UNBUILT_COUNT
            - (int)
                active.stream()
                    .filter(footprint ->
                        footprint.learned().projection() instanceof Projection.Rollup
                            && !footprint.isBuilt())
                    .count(),
        Math.max(
            MIN_FREE_SHARE * budgetBytes,
            budgetBytes - active.stream().mapToDouble(benefits::predictBytes).sum()),
        Math.max(
            (int) (MIN_FREE_SHARE * MAX_PROJECTION_COUNT), MAX_PROJECTION_COUNT - active.size()));
  }

  /** A broker or a rollup of an earlier release can supply such a template. */
  private static boolean hasIdentifyingConstant(Template template) {
    return template instanceof GroupTemplate rollup
        && IdentifyingConstants.occurIn(rollup.keys(), rollup.aggregates());
  }

  /** A budget that has doubled ends a rejection. */
  private boolean isRejected(Template template, double budgetBytes) {
    return rejections.asMap().entrySet().stream()
        .anyMatch(rejection ->
            budgetBytes <= 2 * rejection.getValue()
                && isAtLeastAsLarge(template, rejection.getKey()));
  }

  private static boolean isAtLeastAsLarge(Template template, Template other) {
    if (!(template instanceof GroupTemplate first && other instanceof GroupTemplate second)) {
      return template instanceof LookupTemplate wider
          && other instanceof LookupTemplate narrower
          && wider.coversTemplate(narrower);
    }
    return first.tableId() == second.tableId()
        && first.bucketMicros() <= second.bucketMicros()
        && first.keys().containsAll(second.keys())
        && second.aggregates().stream()
            .filter(LearningCosts::collectsValues)
            .allMatch(first.aggregates()::contains);
  }

  /** Creates {@code candidate} if it fits, perhaps in place of less useful projections. */
  private boolean admitCandidate(Candidate candidate) {
    CatalogState state = catalog.getCachedState();
    Table table = state.getTable(candidate.template().tableId());
    List<Footprint> footprints = listFootprints(table);
    LearnedProjection extended = candidate.extended();
    List<SchemaChange> changes =
        selectDisplaced(table, footprints, computeBudget(state, table, footprints), candidate);
    if (changes == null || (extended != null && !table.isLearned(extended.id()))) {
      return false;
    }
    int displacedCount = changes.size();
    changes.add(
        extended != null
            ? new SchemaChange.ExtendLearnedProjection(
                table.schema().id(), extended.id(), candidate.getDayCount())
            : new SchemaChange.CreateLearnedProjection(
                table.schema().id(),
                new LearnedProjection(
                    createProjection(table.schema(), candidate.template()),
                    candidate.getDayCount(),
                    candidate.baseRowNanos(),
                    Mode.AUTOMATIC,
                    null)));
    applyChanges(changes);
    for (Footprint footprint :
        listFootprints(catalog.getCachedState().getTable(table.schema().id()))) {
      LearnedProjection learned = footprint.learned();
      if (extended == null ? !table.isLearned(learned.id()) : learned.id() == extended.id()) {
        benefits.addCredit(
            learned.id(),
            candidate.savedNanos(),
            candidate.byteCount() + (extended == null ? 0 : footprint.byteCount()),
            candidate.buildNanos()
                / Math.max(
                    1,
                    RowCounts.of(table)
                        .countRows(
                            extended == null ? 0 : AgeClasses.countClasses(extended),
                            candidate.classCount())));
        // The definition can have literals of a query, so it stays out of the log.
        LOGGER.info(
            "Chose {} of table {} for {} days, in place of {} others: about {} bytes and {} CPU ms, to save {} CPU ms",
            learned.projection().name(),
            table.schema().name(),
            learned.dayCount() == LearnedProjection.ALL_DAYS ? "all" : learned.dayCount(),
            displacedCount,
            Math.round(candidate.byteCount()),
            Math.round(candidate.buildNanos() / 1e6),
            Math.round(candidate.savedNanos() / 1e6));
      }
    }
    return true;
  }

  /**
   * Returns the drops that make room for {@code candidate}, or null if they would lose too much.
   */
  private @Nullable List<SchemaChange> selectDisplaced(
      Table table, List<Footprint> footprints, double budgetBytes, Candidate candidate) {
    LearnedProjection extended = candidate.extended();
    double missingBytes =
        candidate.byteCount()
            + footprints.stream().mapToDouble(benefits::predictBytes).sum()
            - budgetBytes;
    long excessCount =
        footprints.stream().filter(footprint -> !footprint.learned().isBanned()).count()
            + (extended == null ? 1 : 0)
            - MAX_PROJECTION_COUNT;
    List<SchemaChange> drops = new ArrayList<>();
    double lostNanos = 0;
    for (Footprint footprint : rankByDensity(footprints, budgetBytes)) {
      LearnedProjection learned = footprint.learned();
      double byteCount = benefits.predictBytes(footprint);
      boolean isNeeded = excessCount > drops.size() || freesSpace(byteCount, missingBytes);
      if (isNeeded
          && learned.mode() == Mode.AUTOMATIC
          && (extended == null || learned.id() != extended.id())) {
        drops.add(createDrop(table, learned));
        missingBytes -= byteCount;
        lostNanos += benefits.getSavedNanos(learned);
      }
    }
    return missingBytes > 0
            || excessCount > drops.size()
            || DISPLACEMENT_FACTOR * lostNanos > candidate.savedNanos()
        ? null
        : drops;
  }

  /** Returns once the cached state has the changes. */
  private void applyChanges(List<SchemaChange> changes) {
    catalog.changeSchema(new SchemaChange.ChangeAll(changes));
    catalog.readState().close();
  }

  private static Projection createProjection(TableSchema schema, Template template) {
    return switch (template) {
      case GroupTemplate rollup ->
          Projection.Rollup.create(
              "", rollup.listRollupKeys(schema), rollup.aggregates(), "", null);
      case LookupTemplate lookup -> lookup.createIndex();
    };
  }

  private static SchemaChange createDrop(Table table, LearnedProjection learned) {
    return new SchemaChange.DropLearnedProjection(
        table.schema().id(), learned.id(), learned.mode());
  }
}
