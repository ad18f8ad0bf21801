package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Timestamps;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.ingest.learning.CandidateSource.Candidate;
import dev.skipline.ingest.learning.RollupSelector.Design;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.QueryTemplate;
import dev.skipline.planner.access.RollupMatcher;
import dev.skipline.planner.access.WorkloadLog;
import dev.skipline.planner.access.WorkloadLog.TemplateUsage;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Proposes learned rollups for the logged {@link QueryTemplate}s. */
final class RollupSource implements CandidateSource {
  /** The content of a rollup that proved too large or useless. */
  private record Rejection(long tableId, Set<Expression> keys, Set<AggregateCall> aggregates) {}

  /** The newest day is often partial, so fewer days do not show the size of a rollup. */
  private static final int MIN_MEASURED_DAY_COUNT = 3;

  private final TableSampler sampler;
  private final RandomGenerator random = new SplittableRandom();
  private final Cache<Rejection, Boolean> rejections =
      Caffeine.newBuilder().expireAfterWrite(LearningPolicy.REJECTION_PERIOD).build();

  /** By the keys of a proposed rollup, its predicted rows per base row. */
  private final Cache<List<Expression>, Double> predictedShares =
      Caffeine.newBuilder().maximumSize(1024).build();

  RollupSource(RpcClient client) {
    sampler = new TableSampler(client);
  }

  @Override
  public Proposal proposeCandidates(
      CatalogState state, Table table, List<TemplateUsage> usages, double budgetBytes) {
    TableSchema schema = table.schema();
    long[] rowCounts =
        WorkloadLog.DAY_COUNTS.stream()
            .mapToLong(dayCount -> Advisor.countRecentRows(table, dayCount))
            .toArray();
    RollupBans bans = new RollupBans(table);
    List<TemplateUsage> allowed =
        usages.stream()
            .filter(usage ->
                usage.template() instanceof QueryTemplate template && !bans.isBanned(template))
            .toList();
    if (allowed.isEmpty() || rowCounts[rowCounts.length - 1] < state.learning().getMinScanRows()) {
      return Proposal.NONE;
    }
    TemplateGeneralizer generalizer = new TemplateGeneralizer(schema, allowed);
    Set<Expression> expressions = new LinkedHashSet<>();
    schema.clusterColumnIds().stream()
        .limit(1)
        .forEach(id -> expressions.add(schema.getColumn(id).toReference()));
    generalizer.listExpressions().stream()
        .limit(LearningPolicy.MAX_SAMPLED_EXPRESSIONS)
        .forEach(expressions::add);
    RowSample sample = sampler.sampleExpressions(state, table, expressions);
    Demands demands = new Demands(generalizer.generalizeTemplates(sample, bans.getKeys()));

    List<LearnedProjection> existing =
        table.learnedProjections().stream()
            .filter(
                learned -> learned.isUsable() && learned.projection() instanceof Projection.Rollup)
            .toList();
    List<Demands.Supply> supplies =
        existing.stream().map(learned -> describeRollup(table, learned, demands, sample)).toList();
    double[] savings = demands.computeMarginalSavings(supplies);
    Map<Integer, Double> savedRowsById = new HashMap<>();
    List<RollupSelector.Existing> built = new ArrayList<>();
    for (int index = 0; index < savings.length; index++) {
      LearnedProjection learned = existing.get(index);
      savedRowsById.put(learned.projection().id(), savings[index]);
      if (Advisor.isBuilt(table, learned)) {
        built.add(
            new RollupSelector.Existing(
                (Projection.Rollup) learned.projection(),
                supplies.get(index),
                (double) Advisor.countBytes(table, learned)
                    / Math.max(1, Advisor.countCoveredRows(table, learned))));
      }
    }
    supplies.forEach(demands::addSupply);

    // No rollup takes the whole budget, so that an error of its estimate displaces few others.
    var limits =
        new RollupSelector.Limits(
            rowCounts,
            (double) state.learning().thresholdRows(),
            budgetBytes / 2,
            budgetBytes / LearningPolicy.MAX_PROJECTION_COUNT);
    return new Proposal(
        new RollupSelector(
                demands, sample, limits, design -> !isRejected(schema, demands, design), random)
            .selectRollups(LearningPolicy.MAX_UNBUILT_COUNT, built).stream()
                .map(design -> createCandidate(schema, demands, sample, design))
                .toList(),
        savedRowsById);
  }

  private static long findBucketWidth(TableSchema schema, Projection.Rollup rollup) {
    Coarsening bucket =
        schema.timeColumnId() == null ? null : Coarsening.parseKey(rollup.keys().getFirst());
    return bucket == null ? Timestamps.MICROS_PER_DAY : bucket.size();
  }

  private Demands.Supply describeRollup(
      Table table, LearnedProjection learned, Demands demands, RowSample sample) {
    Projection.Rollup rollup = (Projection.Rollup) learned.projection();
    RollupMatcher matcher = new RollupMatcher(rollup, table);
    BitSet keys = new BitSet();
    for (int number = 0; number < demands.keys.size(); number++) {
      keys.set(number, matcher.rewriteExpression(demands.keys.get(number)) != null);
    }
    double groupShare =
        Advisor.isBuilt(table, learned)
                || table.getParts(rollup.id()).getPartsByDay().size() >= MIN_MEASURED_DAY_COUNT
            ? (double) table.getParts(rollup.id()).getRowCount()
                / Math.max(1, Advisor.countCoveredRows(table, learned))
            : requireNonNullElse(predictedShares.getIfPresent(rollup.keys()), 0.0);
    long width = findBucketWidth(table.schema(), rollup);
    double[] stateCosts = new double[demands.aggregates.size()];
    for (int number = 0; number < stateCosts.length; number++) {
      AggregateCall call = demands.aggregates.get(number);
      stateCosts[number] =
          matcher.rewriteGroups(new ScanOutput.Groups(List.of(), List.of(call))) == null
              ? Double.NaN
              : groupShare * RollupCosts.estimateStateCost(call);
      if (RollupCosts.collectsValues(call) && !Double.isNaN(stateCosts[number])) {
        List<Expression> values = new ArrayList<>(rollup.keys());
        values.add(RollupCosts.getCollectedValue(call));
        values.removeIf(value -> !sample.hasValues(value));
        stateCosts[number] += RollupCosts.ENTRY_COST * sample.estimateGroupShare(values, width);
      }
    }
    int ageClass =
        (int)
                WorkloadLog.DAY_COUNTS.stream()
                    .filter(dayCount -> dayCount <= learned.dayCount())
                    .count()
            - 1;
    return new Demands.Supply(new Demands.Extent(width, ageClass), keys, groupShare, stateCosts);
  }

  private Candidate createCandidate(
      TableSchema schema, Demands demands, RowSample sample, Design design) {
    int dayCount = WorkloadLog.DAY_COUNTS.get(design.supply().extent().ageClass());
    RollupSelector.Existing extended = design.extended();
    if (extended != null) {
      return new Candidate(extended.rollup(), dayCount, design.byteCount(), design.savedRows());
    }
    List<Expression> keys = listKeys(schema, demands, design);
    int firstKey = schema.timeColumnId() == null ? 0 : 1;
    keys.subList(firstKey, keys.size()).sort(createKeyOrder(schema, sample));
    List<AggregateCall> aggregates =
        design.aggregates().stream().mapToObj(demands.aggregates::get).toList();
    predictedShares.put(keys, design.supply().groupShare());
    return new Candidate(
        Projection.Rollup.create(
            "", keys, aggregates, RollupText.formatQuery(schema, keys, aggregates), null),
        dayCount,
        design.byteCount(),
        design.savedRows());
  }

  /** Returns the time bucket and those keys that no column among them implies. */
  private static List<Expression> listKeys(TableSchema schema, Demands demands, Design design) {
    List<Expression> keys = design.keys().stream().map(demands.keys::get).toList();
    return QueryTemplate.prependBucket(
        schema, design.supply().extent().bucketMicros(), QueryTemplate.removeImpliedKeys(keys));
  }

  /**
   * Keys that follow from the cluster key come first, so that filters on them prune as in the base
   * layout. Then those with few values, which leave the longest runs.
   */
  private static Comparator<Expression> createKeyOrder(TableSchema schema, RowSample sample) {
    List<Expression> cluster =
        schema.clusterColumnIds().stream()
            .limit(1)
            .<Expression>map(id -> schema.getColumn(id).toReference())
            .filter(sample::hasValues)
            .toList();
    return Comparator.<Expression, Boolean>comparing(key -> !cluster.contains(key))
        .thenComparing(key ->
            cluster.isEmpty()
                || sample.estimateGroupCount(List.of(cluster.getFirst(), key))
                    > 1.01 * sample.estimateGroupCount(cluster))
        .thenComparingDouble(key -> sample.estimateGroupCount(List.of(key)));
  }

  @Override
  public void rejectProjection(Table table, Projection projection) {
    if (projection instanceof Projection.Rollup rollup) {
      rejections.put(
          new Rejection(
              table.schema().id(), Set.copyOf(rollup.keys()), Set.copyOf(rollup.aggregates())),
          true);
    }
  }

  private boolean isRejected(TableSchema schema, Demands demands, Design design) {
    Set<Expression> keys = Set.copyOf(listKeys(schema, demands, design));
    return rejections.asMap().keySet().stream()
        .anyMatch(rejection ->
            rejection.tableId == schema.id()
                && keys.equals(rejection.keys)
                && design.aggregates().stream()
                    .mapToObj(demands.aggregates::get)
                    .toList()
                    .containsAll(rejection.aggregates));
  }

  /**
   * The sample can mislead, so that reading a rollup costs about as much as the base layout. And a
   * later rollup may have all of its content in at most twice the rows.
   */
  @Override
  public boolean isUseless(Table table, LearnedProjection learned) {
    if (!(learned.projection() instanceof Projection.Rollup rollup)) {
      return false;
    }
    long rowCount = table.getParts(rollup.id()).getRowCount();
    return WorkloadLog.ROLLUP_ROW_COST * rowCount > Advisor.countCoveredRows(table, learned)
        || table.learnedProjections().stream()
            .anyMatch(other ->
                other.projection() instanceof Projection.Rollup wider
                    && wider.id() > rollup.id()
                    && other.dayCount() >= learned.dayCount()
                    && wider.keys().containsAll(rollup.keys())
                    && table.getParts(wider.id()).getRowCount() <= 2 * rowCount
                    && other.isUsable()
                    && Advisor.isBuilt(table, other)
                    && new RollupMatcher(wider, table)
                            .rewriteGroups(
                                new ScanOutput.Groups(rollup.keys(), rollup.aggregates()))
                        != null);
  }
}
