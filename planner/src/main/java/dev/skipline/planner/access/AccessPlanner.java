package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the {@link AccessPlan} of one table query, from the catalog and the manifests alone. */
public final class AccessPlanner {
  private final TableQuery query;
  private final PartPruner pruner;
  private final Filter filter;

  public AccessPlanner(TableQuery query, PartPruner pruner) {
    this.query = query;
    this.pruner = pruner;
    // Without pruning the predicate is not translated either, so that mode checks the translation.
    filter =
        timePlanning(() ->
            pruner.context().isPruningEnabled() || query.predicate().equals(Expression.TRUE)
                ? WindowedPredicate.translatePredicate(query.table(), query.predicate())
                : new Filter.Residual(query.predicate()));
  }

  /** Adds the size of the base layout of {@code table} to the statement's totals. */
  public static void recordTableSize(Table table, QueryContext context) {
    PartSet base = table.getParts(Projection.BASE_ID);
    context.getStatistics().addCount(Counter.CHUNKS_TOTAL, base.getChunkCount());
    context.getStatistics().addCount(Counter.ROWS_TOTAL, base.getRowCount());
  }

  /** Returns the IDs of the columns that {@code filter} and {@code output} read. */
  public static Set<Integer> collectColumnIds(Filter filter, ScanOutput output) {
    Set<Integer> columnIds = Filters.collectColumns(filter);
    output
        .streamExpressions()
        .forEach(expression ->
            Expressions.collectColumns(expression)
                .forEach(column -> columnIds.add(column.column())));
    return columnIds;
  }

  /** Returns the query's whole filter. */
  public Filter getFilter() {
    return filter;
  }

  /** Returns {@link AccessPlan#matchingReads}. A cached result needs no more planning than this. */
  public List<PartRead> selectMatchingReads() {
    return timePlanning(() -> pruner.selectParts(Projection.BASE_ID, filter));
  }

  public AccessPlan planAccess(List<PartRead> matchingReads) {
    return pruner.context().isPruningEnabled() && query.output() instanceof ScanOutput.Groups groups
        ? planRemainder(
            matchingReads,
            timePlanning(() -> RollupPlan.create(pruner, query.predicate(), filter, groups)))
        : planWithoutRollups(matchingReads);
  }

  /** Returns the grouping by an index that is cheaper than {@code plan}, or null. */
  public @Nullable KeyedPlan planKeyedGrouping(AccessPlan plan) {
    return timePlanning(
            () -> Optional.ofNullable(KeyedPlan.choosePlan(query, pruner, filter, plan)))
        .orElse(null);
  }

  public AccessPlan planWithoutRollups(List<PartRead> matchingReads) {
    return planRemainder(matchingReads, new RollupPlan(List.of(), filter));
  }

  private AccessPlan planRemainder(List<PartRead> matchingReads, RollupPlan rollups) {
    return timePlanning(() -> {
      Filter remainingFilter = rollups.remainingFilter();
      List<PartRead> remainingReads =
          rollups.steps().isEmpty()
              ? matchingReads
              : pruner.selectParts(Projection.BASE_ID, remainingFilter);
      List<Projection.Index> indexes = query.table().listIndexes();
      Filter indexFilter = IndexedKeySets.expandKeySets(remainingFilter, query.table());
      IndexPlan indexPlan =
          indexes.isEmpty()
              ? null
              : new IndexPlanner(
                      pruner,
                      indexes,
                      remainingReads,
                      collectColumnIds(remainingFilter, query.output()))
                  .choosePlan(indexFilter);
      AccessPlan plan =
          new AccessPlan(matchingReads, rollups, remainingReads, indexFilter, indexPlan);
      pruner.observer().recordPlan(plan);
      return plan;
    });
  }

  /** Returns a line per projection that {@code plan} reads, and per rollup that it does not. */
  public List<String> describePlan(AccessPlan plan) {
    List<String> lines = new ArrayList<>();
    for (RollupPlan.Step step : plan.rollups().steps()) {
      lines.add(describeScan("Rollup", step.rollup().name(), step.reads()));
    }
    List<PartRead> baseReads = plan.remainingReads();
    for (IndexPlan indexPlan : plan.listIndexPlans()) {
      baseReads =
          indexPlan.isCovering()
              ? indexPlan.getCoverage(query.table()).selectUncoveredReads(baseReads)
              : baseReads;
      for (IndexPlan.Probe probe : indexPlan.probes()) {
        lines.add(
            describeScan(
                probe.isCovering() ? "Index-only" : "Index",
                probe.index().name(),
                pruner.selectParts(probe.index().id(), probe.filter())));
      }
    }
    baseReads = plan.addStrayReads(baseReads);
    if (lines.isEmpty() || !baseReads.isEmpty()) {
      lines.add(describeScan("Base", query.table().schema().name(), baseReads));
    }
    lines.addAll(
        UnusedRollups.describeRollups(query, plan.rollups(), pruner.context().isPruningEnabled()));
    return lines;
  }

  public static String describeScan(String kind, String name, List<PartRead> reads) {
    return "%s scan on %s (parts in time range: %s, their rows: %s)"
        .formatted(kind, name, reads.size(), PartRead.sumRows(reads));
  }

  /** Runs {@code step}, and adds its duration to the statement's planning time. */
  public <T> T timePlanning(Supplier<T> step) {
    long startNanos = System.nanoTime();
    T result = step.get();
    pruner
        .context()
        .getStatistics()
        .addCount(Counter.PLANNING_NANOS, System.nanoTime() - startNanos);
    return result;
  }
}
