package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.PartSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Answers one table query from the cache, rollups, indexes and the base layout. */
public final class TableReader {
  private final TableQuery query;
  private final QueryContext context;
  private final ResultCache cache;
  private final PartPruner pruner;
  private final IndexPlanner indexes;
  private final Filter filter;

  public TableReader(
      TableQuery query, PartStorage storage, ResultCache cache, QueryContext context) {
    long startNanos = System.nanoTime();
    this.query = query;
    this.context = context;
    this.cache = cache;
    pruner = new PartPruner(query.table(), storage, context);
    indexes = new IndexPlanner(pruner);
    // Without pruning the predicate is not translated either, so that mode checks the translation.
    filter =
        context.isPruningEnabled() || query.predicate().equals(Expression.TRUE)
            ? FilterTranslator.translate(query.predicate())
            : new Filter.Residual(query.predicate());
    context.getStatistics().addCount(Counter.PLANNING_NANOS, System.nanoTime() - startNanos);
  }

  public BatchCursor executeQuery() {
    PartSet base = query.table().getParts(Projection.BASE_ID);
    context.getStatistics().addCount(Counter.CHUNKS_TOTAL, base.getChunkCount());
    context.getStatistics().addCount(Counter.ROWS_TOTAL, base.getRowCount());
    List<PartRead> baseReads = timePlanning(() -> pruner.selectParts(Projection.BASE_ID, filter));
    if (!context.isCacheEnabled()) {
      return computeResult(baseReads);
    }
    // The result is a function of the base parts in its time range, whichever projection gives it.
    ResultCache.Key key =
        timePlanning(() ->
            new ResultCache.Key(cache.createFinalPlan(filter, query), PartRead.listIds(baseReads)));
    return cache.readThrough(key, () -> computeResult(baseReads), context);
  }

  private BatchCursor computeResult(List<PartRead> baseReads) {
    pruner.storage().checkAdmission(context);
    if (query.output() instanceof ScanOutput.Rows rows) {
      return RowCursor.open(pruner, selectReads(filter, baseReads), rows);
    }
    return BatchCursor.of(readGroups(baseReads, context.isPruningEnabled()));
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
    TopGroupsQuery top = prunesGroups ? TopGroupsQuery.matchQuery(groupQuery) : null;
    List<Batch> topGroups =
        top == null
            ? null
            : new TopGroupsReader(pruner, cache, plan, reads, top, this::readRestrictedGroups)
                .readGroups();
    if (topGroups != null) {
      return topGroups;
    }
    try (GroupCollector collector = new GroupCollector(pruner, cache, groups, false)) {
      for (RollupPlan.Step step : plan.steps()) {
        collector.addReads(step.reads(), step.output());
      }
      collector.addReads(reads, groups);
      return collector.buildFinalBatches(groupQuery);
    }
  }

  private List<Batch> readRestrictedGroups(Expression restriction) {
    Expression predicate = Expressions.combineConjuncts(List.of(query.predicate(), restriction));
    TableQuery restricted =
        new TableQuery(query.table(), predicate, query.output(), query.groupSelection());
    TableReader reader = new TableReader(restricted, pruner.storage(), cache, context);
    return reader.readGroups(pruner.selectParts(Projection.BASE_ID, reader.filter), false);
  }

  private RollupPlan planRollups() {
    return context.isPruningEnabled() && query.output() instanceof ScanOutput.Groups groups
        ? RollupPlan.create(pruner, query.predicate(), filter, groups)
        : new RollupPlan(List.of(), filter);
  }

  /** Returns the parts, of the base layout or of a covering index, that hold the matching rows. */
  private List<PartRead> selectReads(Filter rowFilter, List<PartRead> baseReads) {
    List<IndexPlanner.Probe> probes =
        timePlanning(() -> indexes.chooseProbes(rowFilter, baseReads));
    if (probes.isEmpty()) {
      return baseReads;
    }
    if (!isCovering(probes, rowFilter)) {
      return indexes.narrowReads(probes, baseReads);
    }
    Projection.Index index = probes.getFirst().index();
    context.getStatistics().addProjection(index.name());
    return timePlanning(() -> indexes.selectCoveringReads(index, rowFilter));
  }

  private boolean isCovering(List<IndexPlanner.Probe> probes, Filter rowFilter) {
    return probes.size() == 1
        && indexes.coversQuery(probes.getFirst().index(), rowFilter, query.output());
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
    List<IndexPlanner.Probe> probes = indexes.chooseProbes(rowFilter, baseReads);
    boolean covering = isCovering(probes, rowFilter);
    for (IndexPlanner.Probe probe : probes) {
      lines.add(
          describeScan(
              covering ? "Index-only" : "Index",
              probe.index().name(),
              pruner.selectParts(probe.index().id(), probe.filter())));
    }
    if (!covering && (lines.isEmpty() || !baseReads.isEmpty())) {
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
