package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers one table query from the cache, rollups, indexes and the base layout. */
public final class TableReader {
  private static final int COLLECTED_MEMORY_DIVISOR = 8;

  private final TableQuery query;
  private final QueryContext context;
  private final ResultCache cache;
  private final PartPruner pruner;

  private final Filter filter;

  private boolean keepsPartials;

  /** Larger groups are streamed, as {@link #keptPartials}. */
  private long maxCollectedBytes;

  private @Nullable BatchCursor keptPartials;

  public TableReader(
      TableQuery query, PartStorage storage, ResultCache cache, QueryContext context) {
    long startNanos = System.nanoTime();
    this.query = query;
    this.context = context;
    this.cache = cache;
    maxCollectedBytes = context.getMemory().getLimitBytes() / COLLECTED_MEMORY_DIVISOR;
    pruner = new PartPruner(query.table(), storage, context);

    // Without pruning the predicate is not translated either, so that mode checks the translation.
    filter =
        context.isPruningEnabled() || query.predicate().equals(Expression.TRUE)
            ? WindowedPredicate.translatePredicate(query.table(), query.predicate())
            : new Filter.Residual(query.predicate());
    context.getStatistics().addCount(Counter.PLANNING_NANOS, System.nanoTime() - startNanos);
  }

  /**
   * Like {@link #executeQuery}, but returns {@link RemotePartials} if the groups are too many for a
   * broker.
   */
  public BatchCursor executeKeepingPartials() {
    keepsPartials = true;
    return executeQuery();
  }

  /**
   * Returns the chunks to scan for a query of all matching rows.
   *
   * @param groupingKeys the keys, if any, by whose index the scan should find the rows
   */
  public List<ScanTask> planRowScan(List<Expression> groupingKeys) {
    pruner.storage().checkAdmission(context);
    return pruner.planTasks(
        GroupingIndexes.selectReads(
            pruner,
            GroupingIndexes.findIndex(query, groupingKeys),
            filter,
            selectReads(filter, selectBaseReads())),
        _ -> 0);
  }

  static void recordTableSize(Table table, QueryContext context) {
    PartSet base = table.getParts(Projection.BASE_ID);
    context.getStatistics().addCount(Counter.CHUNKS_TOTAL, base.getChunkCount());
    context.getStatistics().addCount(Counter.ROWS_TOTAL, base.getRowCount());
  }

  private List<PartRead> selectBaseReads() {
    recordTableSize(query.table(), context);
    return timePlanning(() -> pruner.selectParts(Projection.BASE_ID, filter));
  }

  public BatchCursor executeQuery() {
    List<PartRead> baseReads = selectBaseReads();
    if (!context.isCacheEnabled()) {
      return computeResult(baseReads);
    }
    // The result is a function of the base parts in its time range, whichever projection gives it.
    ResultCache.Key key =
        timePlanning(() ->
            new ResultCache.Key(
                ResultCache.createFinalPlan(filter, query), PartRead.listIds(baseReads)));
    return cache.readThrough(key, () -> computeResult(baseReads), context);
  }

  private BatchCursor computeResult(List<PartRead> baseReads) {
    List<Batch> hotRows =
        context.isCacheEnabled()
            ? new HotKeyReader(pruner, cache, query, filter).readResult(baseReads)
            : null;
    if (hotRows != null) {
      return new ChargedCursor(hotRows, context.getMemory());
    }
    pruner.storage().checkAdmission(context);
    if (query.output() instanceof ScanOutput.Rows rows) {
      return RowCursor.open(pruner, selectReads(filter, baseReads), rows);
    }
    List<Batch> batches = readGroups(baseReads, context.isPruningEnabled());
    return keptPartials != null ? keptPartials : new ChargedCursor(batches, context.getMemory());
  }

  private List<Batch> readGroups(List<PartRead> baseReads, boolean prunesGroups) {
    ScanOutput.Groups groups = (ScanOutput.Groups) query.output();
    RollupPlan plan = timePlanning(this::planRollups);
    plan.steps().forEach(step -> context.getStatistics().addProjection(step.rollup().name()));

    GroupQuery groupQuery = new GroupQuery(groups, query.groupSelection());
    List<PartRead> reads =
        selectReads(
            plan.remainingFilter(),
            plan.steps().isEmpty()
                ? baseReads
                : timePlanning(
                    () -> pruner.selectParts(Projection.BASE_ID, plan.remainingFilter())));
    reads = plan.addStrayReads(reads, baseReads);
    Optional<List<Batch>> topGroups =
        prunesGroups ? readTopGroups(groupQuery, plan, reads) : Optional.empty();
    if (topGroups.isPresent()) {
      return topGroups.get();
    }
    try (GroupCollector collector = new GroupCollector(pruner, cache, groups, false)) {
      for (RollupPlan.Step step : plan.steps()) {
        collector.addReads(step.reads(), step.output());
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

  /** Returns final batches that include the first groups, if a plan finds them without the rest. */
  private Optional<List<Batch>> readTopGroups(
      GroupQuery groupQuery, RollupPlan rollups, List<PartRead> reads) {
    TopGroupsQuery top = TopGroupsQuery.matchQuery(groupQuery);
    if (top != null) {
      return new TopGroupsReader(
              pruner, cache, rollups, reads, top, this::readOtherGroups, this::readRestrictedGroups)
          .readGroups();
    }
    return rollups.steps().isEmpty()
        ? new ExtremeRowGroupsReader(
                pruner, reads, query.predicate(), groupQuery, this::readRestrictedGroups)
            .readGroups()
        : Optional.empty();
  }

  private List<Batch> readOtherGroups(GroupQuery other) {
    TableQuery changed =
        new TableQuery(query.table(), query.predicate(), other.groups(), other.selection());
    TableReader reader = new TableReader(changed, pruner.storage(), cache, context);
    reader.maxCollectedBytes = Long.MAX_VALUE;
    return reader.readGroups(
        pruner.selectParts(Projection.BASE_ID, filter), context.isPruningEnabled());
  }

  private List<Batch> readRestrictedGroups(Expression restriction) {
    Expression predicate = Expressions.combineConjuncts(List.of(query.predicate(), restriction));
    TableQuery restricted =
        new TableQuery(query.table(), predicate, query.output(), query.groupSelection());
    TableReader reader = new TableReader(restricted, pruner.storage(), cache, context);
    reader.maxCollectedBytes = Long.MAX_VALUE;
    return reader.readGroups(pruner.selectParts(Projection.BASE_ID, reader.filter), false);
  }

  private RollupPlan planRollups() {
    return context.isPruningEnabled() && query.output() instanceof ScanOutput.Groups groups
        ? RollupPlan.create(pruner, query.predicate(), filter, groups)
        : new RollupPlan(List.of(), filter);
  }

  /** Returns the parts, of the base layout or of a covering index, that hold the matching rows. */
  private List<PartRead> selectReads(Filter rowFilter, List<PartRead> baseReads) {
    return new IndexReader(pruner, rowFilter, query.output()).selectReads(baseReads);
  }

  private <T> T timePlanning(Supplier<T> step) {
    long startNanos = System.nanoTime();
    T result = step.get();
    context.getStatistics().addCount(Counter.PLANNING_NANOS, System.nanoTime() - startNanos);
    return result;
  }

  /** Returns a line per projection that the query would read. */
  public List<String> explainQuery() {
    List<String> lines = new ArrayList<>();
    RollupPlan plan = planRollups();
    plan.steps()
        .forEach(step -> lines.add(describeScan("Rollup", step.rollup().name(), step.reads())));
    Filter rowFilter = plan.remainingFilter();
    List<PartRead> baseReads = pruner.selectParts(Projection.BASE_ID, rowFilter);
    IndexPlan indexPlan = new IndexReader(pruner, rowFilter, query.output()).choosePlan(baseReads);
    if (indexPlan != null) {
      for (IndexPlan.Probe probe : indexPlan.probes()) {
        lines.add(
            describeScan(
                indexPlan.isCovering() ? "Index-only" : "Index",
                probe.index().name(),
                pruner.selectParts(probe.index().id(), probe.filter())));
      }
      baseReads = indexPlan.isCovering() ? List.of() : baseReads;
    }
    baseReads = plan.addStrayReads(baseReads, pruner.selectParts(Projection.BASE_ID, filter));
    if (lines.isEmpty() || !baseReads.isEmpty()) {
      lines.add(describeScan("Base", query.table().schema().name(), baseReads));
    }
    return lines;
  }

  private static String describeScan(String kind, String name, List<PartRead> reads) {
    return kind
        + " scan on "
        + name
        + " (parts in time range: "
        + reads.size()
        + ", their rows: "
        + PartRead.sumRows(reads)
        + ")";
  }
}
