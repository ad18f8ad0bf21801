package dev.skipline.broker.table;

import static java.util.Objects.requireNonNull;

import dev.skipline.broker.cache.GroupCollector;
import dev.skipline.broker.cache.JoinInputs;
import dev.skipline.broker.cache.PeriodResults;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.IndexReader;
import dev.skipline.broker.read.KeyedGrouper;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.RemotePartials;
import dev.skipline.broker.read.RowCursor;
import dev.skipline.broker.topgroups.KeyCardinality;
import dev.skipline.broker.topgroups.TopGroupsChooser;
import dev.skipline.broker.topgroups.TopGroupsChooser.Plans;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.AccessPlan;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.access.GroupingIndexes;
import dev.skipline.planner.access.KeyedPlan;
import dev.skipline.planner.access.PartPruner;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.ReadObserver;
import dev.skipline.planner.access.RollupPlan;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.FileId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers one table query from the cache, or else by executing its {@link AccessPlan}. */
public final class TableReader {
  private static final int COLLECTED_MEMORY_DIVISOR = 8;

  private final TableQuery query;
  private final QueryContext context;
  private final ResultCache cache;
  private final TopGroupsHistory history;
  private final PartScanner scanner;
  private final AccessPlanner planner;

  private boolean keepsPartials;

  /** Null if no {@link KeyedPlan} may run. */
  private @Nullable KeyedGrouper keyedGrouper;

  /** Larger groups are streamed, as {@link #keptPartials}. */
  private long maxCollectedBytes;

  private @Nullable BatchCursor keptPartials;

  public TableReader(
      TableQuery query,
      PartStorage storage,
      ResultCache cache,
      TopGroupsHistory history,
      QueryContext context) {
    this(query, storage, cache, history, context, ReadObserver.NONE);
  }

  public TableReader(
      TableQuery query,
      PartStorage storage,
      ResultCache cache,
      TopGroupsHistory history,
      QueryContext context,
      ReadObserver observer) {
    this.query = query;
    this.context = context;
    this.cache = cache;
    this.history = history;
    maxCollectedBytes = context.getMemory().getLimitBytes() / COLLECTED_MEMORY_DIVISOR;
    scanner = new PartScanner(query.table(), storage, context, observer);
    planner = new AccessPlanner(query, scanner.pruner());
    keyedGrouper = storage.getKeyedGrouper();
  }

  /** Returns a line per projection that the query would read. */
  public List<String> explainQuery() {
    AccessPlan plan = planner.planAccess(planner.selectMatchingReads());
    KeyedPlan keyed = keyedGrouper == null ? null : planner.planKeyedGrouping(plan);
    // A top-N plan comes first, and the keyed plan only if that does not prove its result.
    return keyed == null || query.groupSelection().limit() != ScanOutput.NO_LIMIT
        ? planner.describePlan(plan)
        : List.of(AccessPlanner.describeScan("Keyed", keyed.index().name(), keyed.indexReads()));
  }

  /**
   * Like {@link #executeQuery}, but returns {@link RemotePartials} if the groups are too many for a
   * broker, and the cursor of {@code grouper} for a {@link KeyedPlan}.
   */
  public BatchCursor executeKeepingPartials(KeyedGrouper grouper) {
    keepsPartials = true;
    keyedGrouper = grouper;
    return executeQuery();
  }

  /**
   * Returns the chunks to scan for a query of all matching rows.
   *
   * @param groupingKeys the keys, if any, by whose index the scan should find the rows
   */
  public List<ScanTask> planRowScan(List<Expression> groupingKeys) {
    scanner.storage().checkAdmission(context);
    AccessPlanner.recordTableSize(query.table(), context);
    AccessPlan plan = planner.planWithoutRollups(planner.selectMatchingReads());
    PartPruner pruner = scanner.pruner();
    return pruner.planTasks(
        GroupingIndexes.selectReads(
            pruner,
            GroupingIndexes.findIndex(query, groupingKeys),
            planner.getFilter(),
            IndexReader.selectReads(scanner, plan, query.output())),
        _ -> 0);
  }

  public BatchCursor executeQuery() {
    AccessPlanner.recordTableSize(query.table(), context);
    List<PartRead> baseReads = planner.selectMatchingReads();
    if (!context.isCacheEnabled()) {
      return computeResult(baseReads);
    }
    // The result is a function of the base parts in its time range, whichever projection gives it.
    ResultCache.Key key =
        planner.timePlanning(() ->
            new ResultCache.Key(
                cache.createFinalPlan(planner.getFilter(), query), PartRead.listIds(baseReads)));
    return cache.readThrough(key, () -> computeResult(baseReads), context);
  }

  private BatchCursor computeResult(List<PartRead> baseReads) {
    List<Batch> hotRows =
        context.isCacheEnabled()
            ? new HotKeyReader(scanner, cache, query, planner).readResult(baseReads)
            : null;
    if (hotRows != null) {
      return new ChargedCursor(hotRows, context.getMemory());
    }
    scanner.storage().checkAdmission(context);
    Optional<List<Batch>> series = readPeriods();
    if (series.isPresent()) {
      return new ChargedCursor(series.get(), context.getMemory());
    }
    AccessPlan plan = planner.planAccess(baseReads);
    if (query.output() instanceof ScanOutput.Rows rows) {
      return RowCursor.open(scanner, IndexReader.selectReads(scanner, plan, rows), rows);
    }
    List<Batch> batches = readGroups(plan, context.isPruningEnabled() ? Plans.ALL : Plans.NONE);
    return keptPartials != null ? keptPartials : new ChargedCursor(batches, context.getMemory());
  }

  /** Returns null if there is no {@link KeyedPlan}, or if it fails where {@code plan} may not. */
  private @Nullable BatchCursor readKeyedGroups(AccessPlan plan) {
    KeyedPlan keyed = keyedGrouper == null ? null : planner.planKeyedGrouping(plan);
    if (keyed == null) {
      return null;
    }
    PartPruner pruner = scanner.pruner();
    Set<FileId> settledIds =
        context.isCacheEnabled() ? keyed.collectSettledPartIds(query.table()) : Set.of();
    var tasks =
        new KeyedGrouper.Tasks(
            keyed.key(),
            keyed.getBucketCount(),
            pruner.planTasks(keyed.indexReads(), _ -> 0),
            pruner.planTasks(keyed.otherReads(), _ -> 0),
            part -> settledIds.contains(part.getId()));
    try {
      BatchCursor groups =
          requireNonNull(keyedGrouper)
              .groupRows(
                  tasks,
                  new GroupQuery((ScanOutput.Groups) query.output(), query.groupSelection()),
                  context);
      context.getStatistics().addProjection(keyed.index().name());
      return groups;
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE
          && failure.getState() != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
      context.checkCancellation();
      return null;
    }
  }

  private Optional<List<Batch>> readPeriods() {
    if (!context.isCacheEnabled() || !PeriodResults.hasLargeStates(query.output())) {
      return Optional.empty();
    }
    return new PeriodResults(scanner, cache, query, other -> collectGroups(other, Plans.NONE))
        .readGroups(createCardinality(List.of())::estimateGroups);
  }

  private KeyCardinality createCardinality(List<PartRead> reads) {
    Map<Integer, ColumnStatistics> statisticsByColumn = new HashMap<>();
    var statistics = new SynopsisStatistics(scanner.storage(), new JoinInputs(cache), context);
    return new KeyCardinality(
        scanner,
        history,
        reads,
        id ->
            statisticsByColumn.computeIfAbsent(
                id, _ -> statistics.describeColumn(query.table(), id)));
  }

  private List<Batch> readGroups(AccessPlan plan, Plans plans) {
    ScanOutput.Groups groups = (ScanOutput.Groups) query.output();
    RollupPlan rollups = plan.rollups();
    rollups.steps().forEach(step -> context.getStatistics().addProjection(step.rollup().name()));
    GroupQuery groupQuery = new GroupQuery(groups, query.groupSelection());
    List<PartRead> reads = IndexReader.selectReads(scanner, plan, groups);
    Optional<List<Batch>> topGroups =
        new TopGroupsChooser(
                scanner,
                cache,
                history,
                createCardinality(reads),
                rollups,
                reads,
                planner::selectMatchingReads,
                this::collectGroups)
            .readGroups(query, plans);
    if (topGroups.isPresent()) {
      return topGroups.get();
    }
    keptPartials = readKeyedGroups(plan);
    if (keptPartials != null) {
      return List.of();
    }
    try (GroupCollector collector = new GroupCollector(scanner, cache, groups, false)) {
      for (RollupPlan.Step step : rollups.steps()) {
        collector.addRollupReads(step.reads(), step.output());
      }
      collector.addReads(reads, groups);
      RemotePartials remote = collector.takeRemotePartials(groupQuery);
      if (remote == null) {
        keptPartials = collector.openLargeResult(groupQuery, maxCollectedBytes);
        return keptPartials == null ? collector.buildFinalBatches(groupQuery) : List.of();
      }
      Optional<List<Batch>> merged =
          keepsPartials ? Optional.empty() : remote.collectGroups(maxCollectedBytes);
      keptPartials = merged.isPresent() ? null : remote;
      return merged.orElse(List.of());
    }
  }

  /** Returns the final batches of an auxiliary query, whatever their size. */
  private List<Batch> collectGroups(TableQuery other, Plans plans) {
    TableReader reader =
        new TableReader(other, scanner.storage(), cache, history, context, scanner.observer());
    reader.maxCollectedBytes = Long.MAX_VALUE;
    List<Batch> batches =
        reader.readGroups(reader.planner.planAccess(reader.planner.selectMatchingReads()), plans);
    try (BatchCursor keyed = reader.keptPartials) {
      return keyed == null
          ? batches
          : Stream.generate(keyed::readBatch).takeWhile(Objects::nonNull).toList();
    }
  }
}
