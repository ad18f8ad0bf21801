package dev.skipline.broker.topgroups;

import dev.skipline.broker.cache.GroupCollector;
import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.aggregate.TruncatedPartials;
import dev.skipline.engine.plan.GroupRanking;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.RollupPlan;
import dev.skipline.planner.database.QueryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Answers a {@link TopGroupsQuery} without sending or merging all groups. Nodes return {@link
 * TruncatedPartials}, unless the groups are too many to build: then {@link BucketedGroupsReader}
 * takes over.
 *
 * @param reads the rows that {@code rollups} leave
 * @param periodCount the estimated values of a key that is a time bucket; 1 without such a key
 * @param countReader returns the final batches of another aggregation of the query's rows
 * @param restrictedReader returns the query's final batches over the rows that pass one more
 *     predicate
 */
public record TopGroupsReader(
    PartScanner scanner,
    ResultCache cache,
    TopGroupsHistory history,
    RollupPlan rollups,
    List<PartRead> reads,
    TopGroupsQuery top,
    double periodCount,
    Function<GroupQuery, List<Batch>> countReader,
    Function<Expression, List<Batch>> restrictedReader) {
  private static final long MIN_FILTERED_ROWS = 1 << 18;

  /** The outcome of a scan for {@link TruncatedPartials}. */
  private sealed interface Search {
    /** {@code candidates} is empty if a group that every source omitted may be among the first. */
    record Finished(Optional<TruncatedPartials.Candidates> candidates) implements Search {}

    record TooManyGroups() implements Search {}
  }

  /** Returns final batches that include the query's groups, unless all groups must be merged. */
  public Optional<List<Batch>> readGroups() {
    ScanOutput.Groups groups = top.query().groups();
    long rowCount =
        PartRead.sumRows(reads)
            + rollups.steps().stream().mapToLong(step -> PartRead.sumRows(step.reads())).sum();
    if (!top.query().selection().conjuncts().isEmpty()) {
      return readFilteredGroups(rowCount);
    }
    List<Object> overflowKey = top.createPlanKey(scanner.table());
    if (hasOverflowed(overflowKey, rowCount)) {
      return readBucketedGroups();
    }
    if (!groups.aggregates().stream().allMatch(AggregateStates::isCompact)) {
      return readCollectingGroups(overflowKey, rowCount);
    }
    return switch (findCandidates(groups, top.createRanking())) {
      case Search.TooManyGroups _ -> {
        history.overflowRowCounts.put(overflowKey, rowCount);
        yield readBucketedGroups();
      }
      case Search.Finished(var candidates) -> {
        Optional<List<Batch>> leading = candidates.flatMap(this::resolveCandidates);
        // Many small sources can each stay below the group limit and have millions together.
        if (leading.isPresent() || !scanner.expectsRemoteMerge(groups, rowCount)) {
          yield leading;
        }
        Optional<List<Batch>> bucketed = readBucketedGroups();
        bucketed.ifPresent(_ -> history.overflowRowCounts.put(overflowKey, rowCount));
        yield bucketed;
      }
    };
  }

  private boolean hasOverflowed(List<Object> overflowKey, long rowCount) {
    Long overflowRowCount = history.overflowRowCounts.getIfPresent(overflowKey);
    return overflowRowCount != null && 4 * rowCount >= overflowRowCount;
  }

  /** Reads the groups of a query with a set or histogram. */
  private Optional<List<Batch>> readCollectingGroups(List<Object> overflowKey, long rowCount) {
    if (PartRead.sumRows(reads) <= ScanOutput.LeadingGroups.MAX_GROUP_COUNT) {
      return Optional.empty();
    }
    if (CountedGroupsReader.canRead(top)) {
      Optional<List<Batch>> groups =
          new CountedGroupsReader(top, countReader, restrictedReader).readGroups();
      if (groups.isPresent()) {
        scanner.context().getStatistics().addCount(QueryStatistics.Counter.BOUNDED_TOP_GROUPS, 1);
        return groups;
      }
    } else if (rollups.steps().isEmpty() && countGroups() instanceof Search.TooManyGroups) {
      history.overflowRowCounts.put(overflowKey, rowCount);
    }
    return hasOverflowed(overflowKey, rowCount) ? readBucketedGroups() : Optional.empty();
  }

  /** Collected values are too large for the broker, so this scan only counts the groups. */
  private Search countGroups() {
    List<Expression> keys = top.query().groups().keys();
    return findCandidates(
        new ScanOutput.Groups(keys, List.of(AggregateCall.COUNT_ROWS)),
        new GroupRanking(keys.size(), false, false, 1));
  }

  private Optional<List<Batch>> readBucketedGroups() {
    return rollups.steps().isEmpty()
        ? new BucketedGroupsReader(scanner, history, reads, top, periodCount).readGroups()
        : Optional.empty();
  }

  /**
   * HAVING can remove any of the leading groups of a node, so only bucket bounds apply. They prove
   * nothing unless enough groups pass it, which tends to take more rows.
   */
  private Optional<List<Batch>> readFilteredGroups(long rowCount) {
    List<Object> shape =
        List.of(
            top.createPlanKey(scanner.table()),
            top.call().hashCode(),
            top.query().selection().hashCode());
    Long failedRowCount = history.unboundedRowCounts.getIfPresent(shape);
    if (rowCount < (failedRowCount == null ? MIN_FILTERED_ROWS : 2 * failedRowCount)
        || !rollups.steps().isEmpty()
        || reads.stream().anyMatch(PartRead::isLookup)) {
      return Optional.empty();
    }
    Optional<List<Batch>> groups =
        ExtremeRowGroupsReader.hasManyGroups(scanner, reads, top.query().groups().keys())
            ? readBucketedGroups()
            : Optional.empty();
    if (groups.isEmpty()) {
      history.unboundedRowCounts.put(shape, rowCount);
    }
    return groups;
  }

  private Search findCandidates(ScanOutput.Groups groups, GroupRanking ranking) {
    try (GroupCollector collector =
        new GroupCollector(scanner, cache, TruncatedPartials.addBoundColumns(groups), true)) {
      for (RollupPlan.Step step : rollups.steps()) {
        collector.addRollupReads(
            step.reads(), new ScanOutput.LeadingGroups(step.output(), ranking));
      }
      collector.addReads(reads, new ScanOutput.LeadingGroups(groups, ranking));
      return collector.hasTooManyGroups()
          ? new Search.TooManyGroups()
          : new Search.Finished(
              TruncatedPartials.findCandidates(collector.buildMergedPartials(), ranking));
    }
  }

  private Optional<List<Batch>> resolveCandidates(TruncatedPartials.Candidates candidates) {
    Optional<List<Batch>> groups =
        candidates.isComplete()
            ? Optional.of(mergeCandidates(candidates))
            : rereadCandidates(candidates);
    if (groups.isPresent() && candidates.isTruncated()) {
      scanner.context().getStatistics().addCount(QueryStatistics.Counter.BOUNDED_TOP_GROUPS, 1);
    }
    return groups;
  }

  private List<Batch> mergeCandidates(TruncatedPartials.Candidates candidates) {
    try (PartialMerger merger =
        new PartialMerger(top.query().groups(), scanner.context().getMemory())) {
      candidates.partials().forEach(merger::addPartial);
      return top.query().buildFinalBatches(merger, scanner.context());
    }
  }

  /**
   * Typically the key is clustered, so that some sources lack it and a filter on it prunes well.
   */
  private Optional<List<Batch>> rereadCandidates(TruncatedPartials.Candidates candidates) {
    List<Expression> conjuncts =
        KeyRestrictions.createConjuncts(top.query().groups().keys(), candidates.partials());
    if (conjuncts.isEmpty()) {
      return Optional.empty();
    }
    List<Batch> groups = restrictedReader.apply(Expressions.combineConjuncts(conjuncts));
    return top.findLastWeight(groups) > (double) candidates.maxExcludedWeight()
        ? Optional.of(groups)
        : Optional.empty();
  }
}
