package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the rollups that would have saved the logged queries the most beyond their price, given
 * those that exist. See journal/rollup-selection.md.
 */
final class RollupSelector {
  static final int MAX_SAMPLED_EXPRESSIONS = 128;

  /** The demands from which a search grows rollups before its first choice, and each later one. */
  private static final int FIRST_SEED_COUNT = 8;

  private static final int LATER_SEED_COUNT = 2;

  /**
   * Taking all the free bytes, or all the free entries, would cost a rollup this share of the CPU
   * time that rollups could still save.
   */
  private static final double SCARCITY_FACTOR = 0.1;

  /** A rollup that costs more than this many scans needs more queries than one session sends. */
  private static final int MAX_SESSION_SCAN_COUNT = 3;

  /** The greatest multiple of its logged saving that a rollup is expected to bring. */
  private static final double MAX_FORECAST_FACTOR = 4;

  /** Up to this many queries predict only as many again. */
  private static final double MIN_FORECAST_QUERY_COUNT = 4;

  /** What is left for further rollups. */
  record Capacity(int buildCount, double byteCount, int entryCount) {}

  /**
   * The result of a search.
   *
   * @param candidates each with its saving beyond the earlier ones
   * @param savedNanosById what the logged queries would cost more without each existing rollup
   * @param redundant a rollup whose queries another one serves nearly as cheaply
   */
  record Selection(
      List<Candidate> candidates,
      Map<Integer, Double> savedNanosById,
      @Nullable LearnedProjection redundant) {}

  private record Option(RollupDesign design, @Nullable LearnedProjection extended) {}

  private record Existing(RollupDesign design, Footprint footprint) {}

  /** Demands that are equal in this grow into the same rollups. */
  private record SeedKind(BitSet keys, long bucketMicros, List<AggregateCall> ownAggregates) {
    static SeedKind of(Demand demand) {
      return new SeedKind(
          demand.keys,
          demand.template.bucketMicros(),
          demand.canFail ? demand.template.aggregates() : demand.largeAggregates);
    }
  }

  private final Table table;
  private final RowSample sample;
  private final Collection<TemplateUsage> usages;
  private final DemandItems items = new DemandItems();
  private final List<Demand> demands = new ArrayList<>();
  private final List<Existing> existingRollups = new ArrayList<>();
  private final List<RollupGrain> knownGrains = new ArrayList<>();
  private final Set<SeedKind> triedSeeds = new HashSet<>();
  private final Random random;

  private RollupSelector(Table table, RowSample sample, Collection<TemplateUsage> usages) {
    this.table = table;
    this.sample = sample;
    this.usages = usages;
    for (TemplateUsage usage : usages) {
      if (streamComputedInputs(usage).allMatch(sample::hasValues)) {
        demands.add(new Demand(usage, items));
      }
    }
    random = new Random((long) usages.stream().mapToDouble(TemplateUsage::sumNanos).sum());
  }

  static Selection selectRollups(
      Table table,
      Appraiser appraiser,
      Function<Collection<Expression>, RowSample> sampler,
      List<TemplateUsage> usages,
      Capacity capacity) {
    List<TemplateUsage> costliest =
        usages.stream()
            .filter(usage -> usage.template() instanceof GroupTemplate)
            .sorted(Comparator.comparingDouble(TemplateUsage::sumNanos).reversed())
            .toList();
    if (capacity.buildCount <= 0
        || costliest.stream().mapToDouble(TemplateUsage::sumNanos).sum()
            < appraiser.thresholdNanos()) {
      return new Selection(List.of(), Map.of(), null);
    }
    KeyGeneralizer generalizer = new KeyGeneralizer(costliest);
    RowSample sample = sampler.apply(listSampledExpressions(table, generalizer, costliest));
    return new RollupSelector(table, sample, generalizer.generalizeUsages(sample))
        .selectCandidates(appraiser, capacity);
  }

  private static Set<Expression> listSampledExpressions(
      Table table, KeyGeneralizer generalizer, List<TemplateUsage> usages) {
    Set<Expression> expressions = new LinkedHashSet<>(listClusterKeys(table));
    generalizer.listExpressions().stream().limit(MAX_SAMPLED_EXPRESSIONS).forEach(expressions::add);
    usages.stream()
        .flatMap(RollupSelector::streamComputedInputs)
        .distinct()
        .limit(MAX_SAMPLED_EXPRESSIONS / 2)
        .forEach(expressions::add);
    return expressions;
  }

  /** A query evaluates these only for the rows that pass its filter, and a build for all. */
  private static Stream<Expression> streamComputedInputs(TemplateUsage usage) {
    return LearningCosts.streamComputedInputs(KeyGeneralizer.getTemplate(usage));
  }

  private static List<Expression> listClusterKeys(Table table) {
    return table.schema().clusterColumnIds().stream()
        .limit(1)
        .<Expression>map(id -> table.schema().getColumn(id).toReference())
        .toList();
  }

  private Selection selectCandidates(Appraiser unpriced, Capacity capacity) {
    List<Footprint> footprints = Footprint.listFootprints(table, unpriced.rowCounts());
    footprints.forEach(this::addExistingRollup);
    Map<Integer, Double> savedNanosById = new HashMap<>();
    existingRollups.forEach(existing -> savedNanosById.put(existing.footprint.learned().id(), 0.0));
    demands.forEach(demand -> demand.addMarginalSavings(savedNanosById));
    Appraiser appraiser = priceCapacity(unpriced, capacity);
    List<Option> options = new ArrayList<>();
    for (Existing existing : existingRollups) {
      if (existing.footprint.isBuilt()) {
        options.add(new Option(existing.design, existing.footprint.learned()));
      }
    }
    List<Candidate> selected = new ArrayList<>();
    while (selected.size() < capacity.buildCount) {
      for (Demand seed : drawSeeds(selected.isEmpty() ? FIRST_SEED_COUNT : LATER_SEED_COUNT)) {
        options.addAll(growOptions(seed, appraiser));
      }
      Candidate best = takeBestOption(options, appraiser);
      if (best == null) {
        break;
      }
      selected.add(best);
    }
    LearnedProjection redundant =
        existingRollups.stream()
            .filter(existing -> isReplaceable(existing, savedNanosById, appraiser))
            .filter(existing -> !isChosenAgain(existing, footprints, unpriced, capacity))
            .map(existing -> existing.footprint.learned())
            .findFirst()
            .orElse(null);
    return new Selection(selected, savedNanosById, redundant);
  }

  /** Removes the demands that no rollup could lower, and derives the prices from the others. */
  private Appraiser priceCapacity(Appraiser unpriced, Capacity capacity) {
    demands.removeIf(demand -> computeBestSaving(demand) == 0);
    double scarcityNanos =
        SCARCITY_FACTOR * demands.stream().mapToDouble(this::computeBestSaving).sum();
    return unpriced.withPrices(
        scarcityNanos / Math.max(1, capacity.byteCount), scarcityNanos / capacity.entryCount);
  }

  private void addExistingRollup(Footprint footprint) {
    LearnedProjection learned = footprint.learned();
    if (!(learned.projection() instanceof Projection.Rollup rollup)) {
      return;
    }
    GroupTemplate template = GroupTemplate.of(table.schema(), rollup);
    double groupShare = footprint.getGroupShare();
    if (groupShare == 0 && template.keys().stream().allMatch(sample::hasValues)) {
      groupShare = sample.estimateGroupShare(template.keys(), template.bucketMicros());
    }
    RollupGrain grain =
        new RollupGrain(template.keys(), template.bucketMicros(), groupShare, sample);
    if (learned.buildError() != null && !LearningCosts.hasExpressions(template)) {
      // Plain columns exceed the limits of a build only if they have far too many groups.
      knownGrains.add(new RollupGrain(template.keys(), template.bucketMicros(), 1, sample));
    } else if (learned.isBanned()) {
      // Otherwise the queries would get a rollup with another bucket.
      RollupDesign finest =
          new RollupDesign(
              template.withBucket(GroupTemplate.MIN_BUCKET_MICROS), grain, table, items);
      demands.removeIf(demand ->
          finest.canServe(demand)
              && (learned.buildError() == null || LearningCosts.hasExpressions(demand.template)));
    } else {
      RollupDesign design = new RollupDesign(template, grain, table, items);
      addRollup(learned.id(), design, AgeClasses.countClasses(learned));
      existingRollups.add(new Existing(design, footprint));
      knownGrains.add(grain);
    }
  }

  private void addRollup(int id, RollupDesign design, int classCount) {
    for (Demand demand : demands) {
      if (design.canServe(demand)) {
        demand.addRollup(
            id, classCount, design.grain.bucketMicros, design.grain.estimateReadShare(demand));
      }
    }
  }

  /** Returns what a rollup of its own keys would save, if it could also serve partial days. */
  private double computeBestSaving(Demand demand) {
    GroupTemplate template = demand.template;
    RollupGrain grain =
        new RollupGrain(
            template.keys(),
            template.bucketMicros(),
            sample.estimateGroupShare(template.keys(), template.bucketMicros()),
            sample);
    return demand.sumSaving(
        AgeClasses.COUNT, Coarsening.HOUR_MICROS, grain.estimateReadShare(demand));
  }

  /**
   * Draws by remaining cost. The costliest demands may have no rollup that pays, and must not keep
   * every search from the others.
   */
  private List<Demand> drawSeeds(int count) {
    Map<SeedKind, List<Demand>> demandsByKind = new HashMap<>();
    for (Demand demand : demands) {
      demandsByKind.computeIfAbsent(SeedKind.of(demand), _ -> new ArrayList<>()).add(demand);
    }
    demandsByKind.keySet().removeAll(triedSeeds);
    List<Demand> seeds =
        demandsByKind.values().stream()
            .map(group ->
                Map.entry(
                    Collections.max(group, Comparator.comparingDouble(Demand::sumRemainingNanos)),
                    group.stream().mapToDouble(Demand::sumRemainingNanos).sum()
                        / random.nextExponential()))
            .sorted(Map.Entry.<Demand, Double>comparingByValue().reversed())
            .limit(count)
            .map(Map.Entry::getKey)
            .toList();
    seeds.forEach(seed -> triedSeeds.add(SeedKind.of(seed)));
    return seeds;
  }

  private List<Option> growOptions(Demand seed, Appraiser appraiser) {
    List<Option> options = new ArrayList<>();
    for (long bucketMicros : listBuckets(seed)) {
      GroupTemplate grown =
          new CubeSearch(
                  seed,
                  bucketMicros,
                  demands,
                  items,
                  appraiser,
                  keys -> createGrain(keys, bucketMicros))
              .findTemplate();
      Option wide = createOption(grown);
      options.add(
          appraiseOption(wide, appraiser) != null
              ? wide
              : createOption(seed.template.withBucket(bucketMicros)));
    }
    return options;
  }

  private Option createOption(GroupTemplate unsorted) {
    GroupTemplate template = sortKeys(unsorted).removeDerivedAggregates(table);
    RollupGrain grain = createGrain(template.keys(), template.bucketMicros());
    return new Option(new RollupDesign(template, grain, table, items), null);
  }

  /** Hours also serve the partial days of a time range. */
  private List<Long> listBuckets(Demand seed) {
    Integer timeColumnId = table.schema().timeColumnId();
    return timeColumnId == null
            || table.schema().getColumn(timeColumnId).type().kind() == TypeKind.DATE
            || seed.template.bucketMicros() < Timestamps.MICROS_PER_DAY
        ? List.of(seed.template.bucketMicros())
        : List.of(Coarsening.HOUR_MICROS, Timestamps.MICROS_PER_DAY);
  }

  /** A built rollup with some of the keys corrects a sample that predicts too few rows. */
  private RollupGrain createGrain(List<Expression> keys, long bucketMicros) {
    double groupShare = sample.estimateGroupShare(keys, bucketMicros);
    for (RollupGrain built : knownGrains) {
      if (built.groupShare > groupShare
          && built.bucketMicros >= bucketMicros
          && keys.containsAll(built.keys)) {
        groupShare = built.groupShare;
      }
    }
    return new RollupGrain(keys, bucketMicros, groupShare, sample);
  }

  /**
   * The cluster key and the keys that follow from it come first, so that they prune as in the base
   * layout. The others give the longest runs with the fewest values first.
   */
  private GroupTemplate sortKeys(GroupTemplate template) {
    List<Expression> clusterKeys = listClusterKeys(table);
    List<Expression> keys = new ArrayList<>(template.keys());
    keys.sort(
        Comparator.<Expression, Boolean>comparing(key -> !clusterKeys.contains(key))
            .thenComparing(
                key -> clusterKeys.stream().noneMatch(first -> sample.determinesValue(first, key)))
            .thenComparingDouble(key -> sample.estimateGroupCount(List.of(key))));
    return new GroupTemplate(
        template.tableId(), keys, template.aggregates(), template.bucketMicros());
  }

  /** Removes the best option and those that do not pay, and lowers the demands by the best. */
  private @Nullable Candidate takeBestOption(List<Option> options, Appraiser appraiser) {
    List<Map.Entry<Option, Candidate>> paying = new ArrayList<>();
    options.removeIf(option -> {
      Candidate candidate = appraiseOption(option, appraiser);
      if (candidate != null) {
        paying.add(Map.entry(option, candidate));
      }
      return candidate == null;
    });
    if (paying.isEmpty()) {
      return null;
    }
    Map.Entry<Option, Candidate> best =
        Collections.max(
            paying,
            Comparator.comparingDouble(entry -> appraiser.computeSurplus(entry.getValue())));
    options.remove(best.getKey());
    addRollup(Projection.BASE_ID, best.getKey().design, best.getValue().classCount());
    return best.getValue();
  }

  private @Nullable Candidate appraiseOption(Option option, Appraiser appraiser) {
    RollupDesign design = option.design;
    Savings savings =
        new Savings(design.grain, demands.stream().filter(design::canServe).toList(), items);
    Appraiser.RowCosts costs =
        design.grain.estimateCosts(design.template.aggregates(), savings.getBaseRowNanos());
    double queryCount = savings.computeEffectiveCount();
    if (queryCount <= LearningCosts.MAX_SESSION_QUERY_COUNT
        && costs.buildNanos() > MAX_SESSION_SCAN_COUNT * costs.baseNanos()) {
      return null;
    }
    // The more queries have needed it, the more certain it is that others will.
    double forecastFactor =
        Math.clamp(Math.sqrt(queryCount / MIN_FORECAST_QUERY_COUNT), 1, MAX_FORECAST_FACTOR);
    return appraiser
        .withRepaidShare(
            appraiser.repaidShare()
                * LearningCosts.estimateRiskFactor(design.grain.groupShare)
                / forecastFactor)
        .appraiseTemplate(design.template, option.extended, savings.nanosByClass, costs);
  }

  /** Whether another built rollup serves all its queries nearly as cheaply. */
  private boolean isReplaceable(
      Existing existing, Map<Integer, Double> savedNanosById, Appraiser appraiser) {
    LearnedProjection learned = existing.footprint.learned();
    return learned.mode() == LearnedProjection.Mode.AUTOMATIC
        && 2 * savedNanosById.getOrDefault(learned.id(), 0.0)
            < appraiser.thresholdNanos()
                + appraiser.computePrice(0, (double) existing.footprint.byteCount())
        && existingRollups.stream()
            .anyMatch(other ->
                other.footprint.learned().id() != learned.id()
                    && other.footprint.isBuilt()
                    && other.footprint.learned().dayCount() >= learned.dayCount()
                    && other.design.canReplace(existing.design.template));
  }

  /**
   * Whether a search would choose {@code existing} after its drop. That search has only the
   * sample's estimate of its size, which can be far below the built size. The prices are halved,
   * since they and the sample vary between searches.
   */
  private boolean isChosenAgain(
      Existing existing, List<Footprint> footprints, Appraiser unpriced, Capacity capacity) {
    GroupTemplate template = existing.design.template;
    if (!template.keys().stream().allMatch(sample::hasValues)) {
      return false;
    }
    RollupSelector later = new RollupSelector(table, sample, usages);
    footprints.stream()
        .filter(footprint -> !footprint.equals(existing.footprint))
        .forEach(later::addExistingRollup);
    Appraiser appraiser = later.priceCapacity(unpriced, capacity).withHalvedPrices();
    return later.appraiseOption(later.createOption(template), appraiser) != null;
  }
}
