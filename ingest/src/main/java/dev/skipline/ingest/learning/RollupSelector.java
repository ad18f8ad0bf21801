package dev.skipline.ingest.learning;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.TypeKind;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes narrow rollups for the templates that have cost the most CPU time. One takes in other
 * templates only while it stays tiny and each of them pays for what it adds. See
 * journal/rollup-selection.md.
 */
final class RollupSelector {
  /** The most rows per base row of any rollup, and of one that grows by another template's keys. */
  private static final double MAX_GROUP_SHARE = 1.0 / 32;

  private static final double TINY_GROUP_SHARE = 1.0 / 256;

  /** A key that adds less than this share of rows is free, as one that follows from the others. */
  private static final double MAX_FREE_GROWTH = 0.1;

  /** Bounds of one search. */
  private static final int MAX_DEMAND_COUNT = 1024;

  private static final int MAX_SEED_COUNT = 24;
  private static final int MAX_MERGED_DEMAND_COUNT = 128;
  static final int MAX_SAMPLED_EXPRESSIONS = 128;

  private record Option(RollupDesign design, @Nullable LearnedProjection extended) {}

  private final Table table;
  private final Appraiser appraiser;
  private final RowSample sample;
  private final List<Demand> demands = new ArrayList<>();
  private final List<Option> existingRollups = new ArrayList<>();

  private RollupSelector(Table table, Appraiser appraiser, RowSample sample) {
    this.table = table;
    this.appraiser = appraiser;
    this.sample = sample;
  }

  /** Returns up to {@code count} candidates, each with its saving beyond the earlier ones. */
  static List<Candidate> selectRollups(
      Table table,
      Appraiser appraiser,
      Function<Collection<Expression>, RowSample> sampler,
      List<TemplateUsage> usages,
      int count) {
    List<TemplateUsage> costliest =
        usages.stream()
            .filter(usage -> usage.template() instanceof GroupTemplate)
            .sorted(Comparator.comparingDouble(TemplateUsage::sumNanos).reversed())
            .limit(MAX_DEMAND_COUNT)
            .toList();
    if (count <= 0
        || costliest.stream().mapToDouble(TemplateUsage::sumNanos).sum()
            < appraiser.thresholdNanos()) {
      return List.of();
    }
    KeyGeneralizer generalizer = new KeyGeneralizer(costliest);
    RowSample sample =
        sampler.apply(
            generalizer.listExpressions().stream().limit(MAX_SAMPLED_EXPRESSIONS).toList());
    RollupSelector selector = new RollupSelector(table, appraiser, sample);
    generalizer.generalizeUsages(sample).forEach(usage -> selector.demands.add(new Demand(usage)));
    selector.addExistingRollups();
    return selector.selectCandidates(count);
  }

  private void addExistingRollups() {
    for (Footprint footprint : Footprint.listFootprints(table, appraiser.rowCounts())) {
      LearnedProjection learned = footprint.learned();
      if (learned.projection() instanceof Projection.Rollup rollup) {
        RollupDesign design =
            new RollupDesign(
                GroupTemplate.of(table.schema(), rollup), footprint.getGroupShare(), table, sample);
        if (learned.isBanned()) {
          // Otherwise the queries would get a rollup with another bucket.
          RollupDesign finest =
              new RollupDesign(
                  design.template.withBucket(GroupTemplate.MIN_BUCKET_MICROS), 0, table, sample);
          boolean hasFailed =
              learned.buildError() != null && LearningCosts.canFail(design.template);
          demands.removeIf(demand ->
              finest.canServe(demand) && (!hasFailed || LearningCosts.canFail(demand.template)));
        } else {
          addRollup(design, AgeClasses.countClasses(learned));
          if (footprint.isBuilt()) {
            existingRollups.add(new Option(design, learned));
          }
        }
      }
    }
  }

  private void addRollup(RollupDesign design, int classCount) {
    for (Demand demand : demands) {
      if (design.canServe(demand)) {
        demand.addRollup(
            classCount, design.template.bucketMicros(), design.estimateReadShare(demand));
      }
    }
  }

  private List<Candidate> selectCandidates(int count) {
    demands.removeIf(demand -> !isServable(demand));
    demands.sort(Comparator.comparingDouble(Demand::sumRemainingNanos).reversed());
    List<Option> options = new ArrayList<>(existingRollups);
    // Costly queries that ran once must not use up the seeds.
    Stream.concat(
            demands.stream().limit(MAX_SEED_COUNT / 3),
            demands.stream().filter(demand -> demand.usage.queryCount() > 1))
        .distinct()
        .limit(MAX_SEED_COUNT)
        .flatMap(seed -> listTemplates(seed).stream())
        .distinct()
        .forEach(template -> options.add(new Option(createDesign(template), null)));
    List<Candidate> selected = new ArrayList<>();
    while (selected.size() < count) {
      Map<Candidate, Option> optionsByCandidate = new HashMap<>();
      options.removeIf(option -> {
        Candidate candidate = appraiseOption(option);
        if (candidate != null) {
          optionsByCandidate.put(candidate, option);
        }
        return candidate == null;
      });
      if (options.isEmpty()) {
        break;
      }
      Candidate best =
          Collections.max(
              optionsByCandidate.keySet(), Comparator.comparingDouble(Candidate::getSurplusNanos));
      Option option = requireNonNull(optionsByCandidate.get(best));
      options.remove(option);
      addRollup(option.design, best.classCount());
      selected.add(best);
    }
    return selected;
  }

  private boolean isServable(Demand demand) {
    RollupDesign design = createDesign(demand.template);
    return design.groupShare <= MAX_GROUP_SHARE
        && demand.sumSaving(
                AgeClasses.COUNT, Coarsening.HOUR_MICROS, design.estimateReadShare(demand))
            > 0;
  }

  /** A built rollup with some of the keys corrects a sample that predicts too few rows. */
  private RollupDesign createDesign(GroupTemplate template) {
    double groupShare = sample.estimateGroupShare(template.keys(), template.bucketMicros());
    for (Option existing : existingRollups) {
      GroupTemplate built = existing.design.template;
      if (built.bucketMicros() >= template.bucketMicros()
          && template.keys().containsAll(built.keys())) {
        groupShare = Math.max(groupShare, existing.design.groupShare);
      }
    }
    return new RollupDesign(template, groupShare, table, sample);
  }

  /** Returns the rollups to try for {@code seed}. */
  private List<GroupTemplate> listTemplates(Demand seed) {
    List<GroupTemplate> templates = new ArrayList<>();
    for (GroupTemplate narrow :
        Stream.of(seed.template, divideIntoHours(seed.template)).distinct().toList()) {
      for (GroupTemplate template : List.of(narrow, growTemplate(narrow, seed.countClasses()))) {
        // Hours also serve the edges of any time range, and cost little while they stay tiny.
        GroupTemplate hourly = divideIntoHours(template);
        boolean isCheap =
            createDesign(hourly).groupShare <= TINY_GROUP_SHARE
                && !LearningCosts.collectsValues(template);
        templates.add(sortKeys(isCheap ? hourly : template).removeDerivedAggregates(table));
      }
    }
    return templates;
  }

  private GroupTemplate divideIntoHours(GroupTemplate template) {
    Integer timeColumnId = table.schema().timeColumnId();
    return timeColumnId == null
            || table.schema().getColumn(timeColumnId).type().kind() == TypeKind.DATE
        ? template
        : template.withBucket(Math.min(template.bucketMicros(), Coarsening.HOUR_MICROS));
  }

  /** An error would ban the whole rollup, so a template that can raise one stays alone. */
  private GroupTemplate growTemplate(GroupTemplate seed, int classCount) {
    if (LearningCosts.canFail(seed)) {
      return seed;
    }
    double pricedRowCount =
        LearningCosts.MIN_REPAID_SHARE * appraiser.rowCounts().countRows(0, classCount);
    RollupDesign design = createDesign(seed);
    for (Demand other : demands.subList(0, Math.min(demands.size(), MAX_MERGED_DEMAND_COUNT))) {
      if (other.template.bucketMicros() < seed.bucketMicros()
          || design.canServe(other)
          || LearningCosts.canFail(other.template)) {
        continue;
      }
      GroupTemplate merged = design.template.mergeTemplate(other.template);
      double buildNanos = design.estimateBuildNanos();
      // The lower bound saves most of the estimates from the sample.
      double minAddedNanos =
          LearningCosts.estimateBuildNanos(merged, 0, _ -> 0)
              - LearningCosts.estimateBuildNanos(design.template, 0, _ -> 0);
      if (merged.keys().size() > GroupTemplate.MAX_KEYS
          || merged.aggregates().size() > GroupTemplate.MAX_AGGREGATES
          || other.sumSaving(classCount, seed.bucketMicros(), 0)
              <= pricedRowCount * minAddedNanos) {
        continue;
      }
      RollupDesign grown = createDesign(merged);
      if (grown.groupShare <= findMaxGroupShare(design, other)
          && other.sumSaving(classCount, seed.bucketMicros(), grown.estimateReadShare(other))
              > pricedRowCount * (grown.estimateBuildNanos() - buildNanos)) {
        design = grown;
      }
    }
    return design.template;
  }

  /** Returns how far {@code design} may grow for {@code other}. More groups would divide a set. */
  private double findMaxGroupShare(RollupDesign design, Demand other) {
    double freeShare = (1 + MAX_FREE_GROWTH) * design.groupShare;
    if (LearningCosts.collectsValues(other.template)) {
      return Math.min(
          freeShare,
          (1 + MAX_FREE_GROWTH)
              * createDesign(other.template.withBucket(design.template.bucketMicros())).groupShare);
    }
    return LearningCosts.collectsValues(design.template)
        ? freeShare
        : Math.max(freeShare, TINY_GROUP_SHARE);
  }

  /**
   * The cluster key comes first, so that it prunes as in the base layout; then the longest runs.
   */
  private GroupTemplate sortKeys(GroupTemplate template) {
    List<Integer> clusterIds = table.schema().clusterColumnIds();
    List<Expression> keys = new ArrayList<>(template.keys());
    keys.sort(
        Comparator.<Expression, Boolean>comparing(key ->
                !(key instanceof Expression.ColumnReference column
                    && clusterIds.indexOf(column.column()) == 0))
            .thenComparingDouble(key -> sample.estimateGroupCount(List.of(key))));
    return new GroupTemplate(
        template.tableId(), keys, template.aggregates(), template.bucketMicros());
  }

  private @Nullable Candidate appraiseOption(Option option) {
    RollupDesign design = option.design;
    double[] savedNanos = new double[AgeClasses.COUNT];
    double baseNanos = 0;
    double rowCount = 0;
    double queryCount = 0;
    for (Demand demand : selectRecurring(demands.stream().filter(design::canServe).toList())) {
      double readShare = design.estimateReadShare(demand);
      if (demand.sumSaving(AgeClasses.COUNT, design.template.bucketMicros(), readShare) > 0) {
        Arrays.setAll(
            savedNanos,
            ageClass ->
                savedNanos[ageClass]
                    + demand.computeSaving(ageClass, design.template.bucketMicros(), readShare));
        baseNanos += demand.usage.sumNanos();
        rowCount += demand.usage.rowCount();
        queryCount += demand.usage.queryCount();
      }
    }
    boolean isCostly =
        design.groupShare > TINY_GROUP_SHARE || LearningCosts.collectsValues(design.template);
    return rowCount == 0
            || design.groupShare > MAX_GROUP_SHARE
            || (isCostly && queryCount <= LearningCosts.MAX_SESSION_QUERY_COUNT)
        ? null
        : appraiser.appraiseTemplate(
            design.template,
            option.extended,
            savedNanos,
            new Appraiser.RowCosts(
                design.estimateBytes(), design.estimateBuildNanos(), baseNanos / rowCount));
  }

  /**
   * Returns the demands whose every key and aggregate another query has needed too. A rollup made
   * for the others would have served them, so their cost predicts that of later queries.
   */
  private static List<Demand> selectRecurring(List<Demand> served) {
    Map<Object, Double> queryCounts = new HashMap<>();
    for (Demand demand : served) {
      streamContent(demand)
          .forEach(item -> queryCounts.merge(item, demand.usage.queryCount(), Double::sum));
    }
    return served.stream()
        .filter(demand ->
            streamContent(demand).allMatch(item -> queryCounts.getOrDefault(item, 0.0) > 1))
        .toList();
  }

  private static Stream<Object> streamContent(Demand demand) {
    return Stream.concat(demand.template.keys().stream(), demand.template.aggregates().stream());
  }
}
