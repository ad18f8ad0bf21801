package dev.skipline.planner.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.aggregate.TruncatedPartials;
import dev.skipline.engine.plan.GroupRanking;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.QueryStatistics;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers a {@link TopGroupsQuery} without sending or merging all groups. Nodes return {@link
 * TruncatedPartials}, unless the groups are too many to build: then {@link BucketedGroupsReader}
 * takes over.
 *
 * @param reads the rows that {@code rollups} leave
 * @param restrictedReader returns the query's final batches over the rows that pass one more
 *     predicate
 */
record TopGroupsReader(
    PartPruner pruner,
    ResultCache cache,
    RollupPlan rollups,
    List<PartRead> reads,
    TopGroupsQuery top,
    Function<Expression, List<Batch>> restrictedReader) {
  private static final int MAX_REREAD_VALUES = 4096;

  /** The fewest rows that had too many groups, by table ID and keys. It only selects the plan. */
  private static final Cache<List<Object>, Long> OVERFLOW_ROW_COUNTS = createPlanCache();

  static <T> Cache<List<Object>, T> createPlanCache() {
    return Caffeine.newBuilder().maximumSize(10_000).expireAfterWrite(Duration.ofHours(1)).build();
  }

  /**
   * Returns final batches that include the query's groups, or null if all groups must be merged.
   */
  @Nullable List<Batch> readGroups() {
    ScanOutput.Groups groups = top.query().groups();
    List<Object> overflowKey = top.createPlanKey(pruner.table());
    long rowCount =
        PartRead.sumRows(reads)
            + rollups.steps().stream().mapToLong(step -> PartRead.sumRows(step.reads())).sum();
    Long overflowRowCount = OVERFLOW_ROW_COUNTS.getIfPresent(overflowKey);
    if (overflowRowCount == null || 4 * rowCount < overflowRowCount) {
      try {
        if (groups.aggregates().stream().allMatch(AggregateStates::isStorable)) {
          List<Batch> leading = resolveCandidates(findCandidates(groups, top.createRanking()));
          // Many small sources can each stay below the group limit and have millions together.
          if (leading != null || !pruner.storage().expectsRemoteMerge(groups, rowCount)) {
            return leading;
          }
        } else {
          // Collected values are too large for the broker, so this scan only counts the groups.
          if (rollups.steps().isEmpty() && rowCount > ScanOutput.LeadingGroups.MAX_GROUP_COUNT) {
            var _ =
                findCandidates(
                    new ScanOutput.Groups(groups.keys(), List.of(AggregateCall.COUNT_ROWS)),
                    new GroupRanking(groups.keys().size(), false, false, 1));
          }
          return null;
        }
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.TOO_MANY_GROUPS) {
          throw failure;
        }
        OVERFLOW_ROW_COUNTS.put(overflowKey, rowCount);
      }
    }
    return rollups.steps().isEmpty()
        ? new BucketedGroupsReader(pruner, reads, top).readGroups()
        : null;
  }

  private TruncatedPartials.@Nullable Candidates findCandidates(
      ScanOutput.Groups groups, GroupRanking ranking) {
    try (GroupCollector collector =
        new GroupCollector(pruner, cache, TruncatedPartials.addBoundColumns(groups), true)) {
      for (RollupPlan.Step step : rollups.steps()) {
        collector.addReads(step.reads(), new ScanOutput.LeadingGroups(step.output(), ranking));
      }
      collector.addReads(reads, new ScanOutput.LeadingGroups(groups, ranking));
      return TruncatedPartials.findCandidates(collector.buildMergedPartials(), ranking);
    }
  }

  private @Nullable List<Batch> resolveCandidates(
      TruncatedPartials.@Nullable Candidates candidates) {
    if (candidates == null) {
      return null;
    }
    List<Batch> groups =
        candidates.isComplete() ? mergeCandidates(candidates) : rereadCandidates(candidates);
    if (groups != null && candidates.isTruncated()) {
      pruner.context().getStatistics().addCount(QueryStatistics.Counter.BOUNDED_TOP_GROUPS, 1);
    }
    return groups;
  }

  private List<Batch> mergeCandidates(TruncatedPartials.Candidates candidates) {
    try (PartialMerger merger =
        new PartialMerger(top.query().groups(), pruner.context().getMemory())) {
      candidates.partials().forEach(merger::addPartial);
      return top.query().buildFinalBatches(merger, pruner.context());
    }
  }

  /**
   * Typically the key is clustered, so that some sources lack it and a filter on it prunes well.
   */
  private @Nullable List<Batch> rereadCandidates(TruncatedPartials.Candidates candidates) {
    List<Expression> conjuncts = createKeyConjuncts(candidates.partials());
    if (conjuncts.isEmpty()) {
      return null;
    }
    List<Batch> groups = restrictedReader.apply(Expressions.combineConjuncts(conjuncts));
    return top.findLastWeight(groups) > (double) candidates.maxExcludedWeight() ? groups : null;
  }

  /**
   * Returns predicates that every row of the {@code candidates} passes. They test only plain
   * columns, since an expression may fail on rows that the query's own predicate excludes.
   */
  private List<Expression> createKeyConjuncts(List<Batch> candidates) {
    ExpressionFactory factory = new ExpressionFactory(ZoneOffset.UTC, 0);
    List<Expression> keys = top.query().groups().keys();
    List<Expression> conjuncts = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Expression key = keys.get(index);
      Set<@Nullable Object> values = new HashSet<>();
      for (Batch batch : candidates) {
        values.addAll(Vectors.boxValues(batch.getColumn(index)));
      }
      if (key instanceof Expression.ColumnReference && values.size() <= MAX_REREAD_VALUES) {
        List<Expression> operands = new ArrayList<>(List.of(key));
        values.forEach(value -> operands.add(new Expression.Constant(value, key.type())));
        Expression isMember = factory.createCall("in", operands);
        conjuncts.add(
            values.contains(null)
                ? factory.createCall("or", isMember, factory.createCall("is_null", key))
                : isMember);
      }
    }
    return conjuncts;
  }
}
