package dev.skipline.ingest.learning;

import com.google.common.collect.Sets;
import com.google.common.primitives.Ints;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.ingest.learning.Demands.Demand;
import dev.skipline.ingest.learning.Demands.Extent;
import dev.skipline.ingest.learning.Demands.Supply;
import dev.skipline.planner.access.QueryTemplate;
import dev.skipline.planner.access.WorkloadLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for the rollups that save the most for their bytes and their build. From the keys of a
 * costly template it adds the best key again and again, and keeps the best set on that path. See
 * journal/learned-rollups.md.
 */
final class RollupSelector {
  /**
   * A rollup that could be built.
   *
   * @param keys key numbers
   * @param aggregates aggregate numbers
   * @param extended the rollup that would cover more days; null for a new one. The design then has
   *     no keys and aggregates, and its figures are those of the additional days.
   */
  record Design(
      Supply supply,
      List<Integer> keys,
      BitSet aggregates,
      double savedRows,
      double byteCount,
      @Nullable Existing extended) {}

  /**
   * A built rollup.
   *
   * @param bytesPerRow its size per base row
   */
  record Existing(Projection.Rollup rollup, Supply supply, double bytesPerRow) {}

  /**
   * What bounds the search.
   *
   * @param rowCounts the base rows that a rollup covers, by age class
   * @param fixedBytes what a rollup costs beyond its size, as one of a limited number
   */
  record Limits(long[] rowCounts, double thresholdRows, double maxBytes, double fixedBytes) {}

  private final Demands demands;
  private final RowSample sample;
  private final Limits limits;
  private final Predicate<Design> isAllowed;
  private final RandomGenerator random;

  /** By key number, the keys that can be computed from it. */
  private final List<BitSet> impliedKeys = new ArrayList<>();

  /** The aggregates that are small and cannot fail, so that any rollup may take them. */
  private final BitSet plainAggregates = new BitSet();

  private final double[] stateBytes;
  private final double[] stateCosts;
  private final BitSet collectingAggregates = new BitSet();

  RollupSelector(
      Demands demands,
      RowSample sample,
      Limits limits,
      Predicate<Design> isAllowed,
      RandomGenerator random) {
    this.demands = demands;
    this.sample = sample;
    this.limits = limits;
    this.isAllowed = isAllowed;
    this.random = random;
    for (Expression key : demands.keys) {
      BitSet implied = new BitSet();
      for (int number = 0; number < demands.keys.size(); number++) {
        Expression other = demands.keys.get(number);
        implied.set(
            number,
            other.equals(key)
                || (Expressions.collectColumns(other).equals(Set.of(key))
                    && !FunctionProperties.distinguishesEqualValues(other)));
      }
      impliedKeys.add(implied);
    }
    stateBytes = demands.aggregates.stream().mapToDouble(RollupCosts::estimateStateBytes).toArray();
    stateCosts = demands.aggregates.stream().mapToDouble(RollupCosts::estimateStateCost).toArray();
    for (int number = 0; number < stateBytes.length; number++) {
      AggregateCall call = demands.aggregates.get(number);
      plainAggregates.set(number, stateCosts[number] == 0 && !RollupCosts.canFail(call));
      collectingAggregates.set(number, RollupCosts.collectsValues(call));
    }
  }

  /**
   * Returns up to {@code count} new rollups or extensions of {@code existing} ones, each with its
   * saving beyond the earlier ones.
   */
  List<Design> selectRollups(int count, List<Existing> existing) {
    List<Design> pool = new ArrayList<>();
    for (long width : demands.listBucketWidths()) {
      for (int age : listAgeClasses(width)) {
        addDesigns(new Extent(width, age), pool);
      }
    }
    for (Existing rollup : existing) {
      Extent extent = rollup.supply.extent();
      listAgeClasses(extent.bucketMicros()).stream()
          .filter(age -> limits.rowCounts[age] > limits.rowCounts[extent.ageClass()])
          .forEach(age -> pool.add(priceExtension(rollup, new Extent(extent.bucketMicros(), age))));
    }
    List<Design> selected = new ArrayList<>();
    while (selected.size() < count) {
      pool.removeIf(design -> !isWorthwhile(design));
      Design best =
          pool.stream().max(Comparator.comparingDouble(this::computeDensity)).orElse(null);
      if (best == null) {
        break;
      }
      pool.remove(best);
      Existing extended = best.extended;
      pool.removeIf(design -> extended != null && extended.equals(design.extended));
      Design filled = extended == null ? addSpareContent(best) : best;
      best = isWorthwhile(filled) ? filled : best;
      selected.add(best);
      demands.addSupply(best.supply);
      pool.replaceAll(design ->
          design.extended != null
              ? priceExtension(design.extended, design.supply.extent())
              : priceDesign(
                  design.supply.extent(), design.keys, design.aggregates, demands.demands, null));
      // A rollup that has lost much of its saving probably has a better variant by now.
      pool.removeIf(design -> computeDensity(design) < computeDensity(selected.getFirst()) / 3);
    }
    return selected;
  }

  /** Rollups by day are small, so they cover all days unless that has many more rows to scan. */
  private List<Integer> listAgeClasses(long bucketMicros) {
    long[] rowCounts = limits.rowCounts;
    int lastAge = rowCounts.length - 1;
    return IntStream.rangeClosed(0, lastAge)
        .filter(age ->
            bucketMicros == Timestamps.MICROS_PER_DAY
                ? age == lastAge || (age > 0 && 2 * rowCounts[age] < rowCounts[lastAge])
                : age == 0 || rowCounts[age] > rowCounts[age - 1])
        .boxed()
        .toList();
  }

  private Design priceExtension(Existing existing, Extent extent) {
    Supply old = existing.supply;
    Supply supply = new Supply(extent, old.keys(), old.groupShare(), old.stateCosts());
    RecurringSaving total = new RecurringSaving();
    for (Demand demand : demands.demands) {
      double rowCost = demand.computeRowCost(supply);
      if (!Double.isNaN(rowCost)) {
        total.addQueries(demand.queryCount, demand.computeSaving(extent, rowCost));
      }
    }
    long rowCount = limits.rowCounts[extent.ageClass()] - limits.rowCounts[old.extent().ageClass()];
    return new Design(
        supply,
        List.of(),
        new BitSet(),
        total.getSavedRows(),
        existing.bytesPerRow * rowCount,
        existing);
  }

  private double estimateBuildCost(Design design) {
    long rowCount = limits.rowCounts[design.supply.extent().ageClass()];
    double groupShare = design.supply.groupShare();
    Existing extended = design.extended;
    return extended == null
        ? rowCount
            * RollupCosts.estimateBuildCost(
                design.keys.size(),
                design.aggregates.stream().mapToObj(demands.aggregates::get).toList(),
                groupShare)
        : (rowCount - limits.rowCounts[extended.supply.extent().ageClass()])
            * RollupCosts.estimateBuildCost(extended.rollup, groupShare);
  }

  /**
   * Adds the popular keys and aggregates that cost little. The log is only a sample, so later
   * queries combine them in ways that it lacks.
   */
  private Design addSpareContent(Design design) {
    Extent extent = design.supply.extent();
    double[] keyShares = demands.computePopularity(demands.keys.size(), demand -> demand.keys);
    List<Integer> keys = new ArrayList<>(design.keys);
    double maxGroupShare = design.supply.groupShare() * (1 + LearningPolicy.MAX_SPARE_KEY_GROWTH);
    for (int number : rankByShare(keyShares)) {
      if (keys.size() < QueryTemplate.MAX_KEYS
          && !design.supply.keys().get(number)
          && !RollupCosts.canFail(demands.keys.get(number))) {
        keys.add(number);
        if (sample.estimateGroupShare(listKeys(keys), extent.bucketMicros()) > maxGroupShare) {
          keys.removeLast();
        }
      }
    }
    double[] aggregateShares =
        demands.computePopularity(stateBytes.length, demand -> demand.aggregates);
    BitSet aggregates = (BitSet) design.aggregates.clone();
    for (int number : rankByShare(aggregateShares)) {
      if (aggregates.cardinality() < QueryTemplate.MAX_AGGREGATES
          && plainAggregates.get(number)
          && aggregateShares[number] * design.savedRows / priceAggregate(design, number)
              >= computeDensity(design) / 2) {
        aggregates.set(number);
      }
    }
    Supply supply = createSupply(extent, keys, aggregates);
    return new Design(
        supply, keys, aggregates, design.savedRows, estimateBytes(supply, keys, aggregates), null);
  }

  /** Returns what an aggregate adds to the denominator of {@link #computeDensity}. */
  private double priceAggregate(Design design, int number) {
    return limits.rowCounts[design.supply.extent().ageClass()]
        * (estimateAggregateBytes(design.supply, design.keys, number)
            + LearningPolicy.BYTES_PER_BUILD_COST
                * RollupCosts.estimateBuildCost(
                    demands.aggregates.get(number), design.supply.groupShare()));
  }

  /** Returns the numbers with a share that is worth a column, the greatest first. */
  private static List<Integer> rankByShare(double[] shares) {
    return IntStream.range(0, shares.length)
        .filter(number -> shares[number] >= LearningPolicy.MIN_SPARE_POPULARITY)
        .boxed()
        .sorted(Comparator.comparingDouble(number -> -shares[number]))
        .toList();
  }

  private double computeMinSaving(double buildCost) {
    return Math.max(limits.thresholdRows, LearningPolicy.MIN_REPAID_SHARE * buildCost);
  }

  private boolean isWorthwhile(Design design) {
    return design.savedRows >= computeMinSaving(estimateBuildCost(design))
        && design.byteCount <= limits.maxBytes
        && (design.extended != null
            || (design.supply.groupShare() <= LearningPolicy.MAX_GROUP_SHARE
                && isAllowed.test(design)));
  }

  private double computeDensity(Design design) {
    return design.savedRows
        / (design.byteCount
            + (design.extended == null ? limits.fixedBytes : 0)
            + LearningPolicy.BYTES_PER_BUILD_COST * estimateBuildCost(design));
  }

  private void addDesigns(Extent extent, List<Design> pool) {
    List<Demand> open =
        demands.demands.stream().filter(demand -> demand.computeSaving(extent, 0) > 0).toList();
    if (open.stream().mapToDouble(demand -> demand.computeSaving(extent, 0)).sum()
        < computeMinSaving(
            limits.rowCounts[extent.ageClass()] * RollupCosts.estimateBuildCost(0, List.of(), 0))) {
      return;
    }
    // Seeds are drawn by their cost, so that repeated searches try all that matter.
    List<Demand> seeds =
        open.stream()
            .map(demand ->
                Map.entry(demand, demand.computeSaving(extent, 0) / random.nextExponential()))
            .sorted(Map.Entry.<Demand, Double>comparingByValue().reversed())
            .limit(LearningPolicy.MAX_TRIED_SEEDS)
            .map(Map.Entry::getKey)
            .toList();
    int grownCount = 0;
    for (int index = 0;
        index < seeds.size() && grownCount < LearningPolicy.GROWN_SEED_COUNT;
        index++) {
      Design design = growDesign(extent, seeds.get(index), open);
      if (design != null) {
        pool.add(design);
        grownCount++;
      }
    }
  }

  /** Returns null if no rollup with {@code extent} would serve {@code seed}. */
  private @Nullable Design growDesign(Extent extent, Demand seed, List<Demand> open) {
    BitSet offered = (BitSet) plainAggregates.clone();
    Arrays.stream(seed.aggregates).forEach(offered::set);
    Design current = priceDesign(extent, Ints.asList(seed.keys), offered, open, null);
    if (!(seed.computeSaving(
            extent, seed.computeRowCost(createSupply(extent, current.keys, offered)))
        > 0)) {
      return null;
    }
    List<Demand> compatible =
        open.stream()
            .filter(demand -> Arrays.stream(demand.aggregates).allMatch(offered::get))
            .toList();
    Design best = pruneAggregates(current, compatible);
    for (int failureCount = 0; failureCount < LearningPolicy.MAX_FAILED_EXTENSIONS; ) {
      current = extendDesign(current, offered, compatible);
      if (current == null) {
        break;
      }
      Design pruned = pruneAggregates(current, compatible);
      boolean isBetter =
          isWorthwhile(pruned) == isWorthwhile(best)
              ? computeDensity(pruned) > computeDensity(best)
              : isWorthwhile(pruned);
      best = isBetter ? pruned : best;
      failureCount = isBetter ? 0 : failureCount + 1;
    }
    return best;
  }

  /**
   * Returns the best design with the missing keys of one more demand, or null. A key that fails
   * would have the whole rollup banned, so only a seed may bring one that can.
   */
  private @Nullable Design extendDesign(Design design, BitSet offered, List<Demand> open) {
    Extent extent = design.supply.extent();
    double rowCost = WorkloadLog.ROLLUP_ROW_COST * design.supply.groupShare();
    List<Demand> served = new ArrayList<>();
    Map<List<Integer>, List<Demand>> demandsByMissingKeys = new HashMap<>();
    Map<List<Integer>, Double> gains = new HashMap<>();
    for (Demand demand : open) {
      List<Integer> missing = new ArrayList<>(2);
      for (int key : demand.keys) {
        if (!design.supply.keys().get(key)) {
          missing.add(key);
        }
      }
      if (missing.isEmpty()) {
        served.add(demand);
      } else if (missing.size() <= LearningPolicy.MAX_ADDED_KEYS
          && design.keys.size() + missing.size() <= QueryTemplate.MAX_KEYS
          && missing.stream().noneMatch(key -> RollupCosts.canFail(demands.keys.get(key)))) {
        Collections.sort(missing);
        demandsByMissingKeys.computeIfAbsent(missing, _ -> new ArrayList<>()).add(demand);
        gains.merge(
            missing,
            demand.computeSaving(extent, rowCost) / (missing.size() * missing.size()),
            Double::sum);
      }
    }
    return gains.entrySet().stream()
        .filter(gain -> gain.getValue() > 0)
        .sorted(Map.Entry.<List<Integer>, Double>comparingByValue().reversed())
        .limit(LearningPolicy.MAX_TRIED_EXTENSIONS)
        .map(gain -> {
          List<Demand> reached = new ArrayList<>(served);
          for (Set<Integer> subset : Sets.powerSet(Set.copyOf(gain.getKey()))) {
            reached.addAll(
                demandsByMissingKeys.getOrDefault(subset.stream().sorted().toList(), List.of()));
          }
          List<Integer> keys = new ArrayList<>(design.keys);
          keys.addAll(gain.getKey());
          return priceDesign(extent, keys, offered, reached, null);
        })
        .filter(extended -> extended.savedRows > design.savedRows || design.savedRows == 0)
        .max(Comparator.comparingDouble(this::computeDensity))
        .orElse(null);
  }

  /** Removes the aggregates that add a larger share of the bytes than of the saving. */
  private Design pruneAggregates(Design design, List<Demand> open) {
    Extent extent = design.supply.extent();
    List<Demand> served =
        open.stream()
            .filter(demand -> !Double.isNaN(demand.computeRowCost(design.supply)))
            .toList();
    BitSet aggregates = (BitSet) design.aggregates.clone();
    while (true) {
      double[] savings = new double[stateBytes.length];
      Design current = priceDesign(extent, design.keys, aggregates, served, savings);
      current.aggregates.stream()
          .forEach(number -> savings[number] /= priceAggregate(design, number));
      IntToDoubleFunction getDensity = number -> savings[number];
      List<Integer> ranked =
          current.aggregates.stream()
              .boxed()
              .sorted(Comparator.comparingDouble(getDensity::applyAsDouble))
              .toList();
      int excessCount = ranked.size() - QueryTemplate.MAX_AGGREGATES;
      if (ranked.size() <= 1
          || (excessCount <= 0
              && getDensity.applyAsDouble(ranked.getFirst()) >= computeDensity(current) / 2)) {
        return current;
      }
      aggregates = (BitSet) current.aggregates.clone();
      ranked.subList(0, Math.max(1, excessCount)).forEach(aggregates::clear);
    }
  }

  private List<Expression> listKeys(List<Integer> numbers) {
    return numbers.stream().map(demands.keys::get).toList();
  }

  private double estimateEntryShare(Extent extent, List<Integer> keys, int aggregate) {
    List<Expression> expressions = new ArrayList<>(listKeys(keys));
    expressions.add(RollupCosts.getCollectedValue(demands.aggregates.get(aggregate)));
    return sample.estimateGroupShare(expressions, extent.bucketMicros());
  }

  private Supply createSupply(Extent extent, List<Integer> keys, BitSet aggregates) {
    BitSet computable = new BitSet();
    keys.forEach(key -> computable.or(impliedKeys.get(key)));
    double groupShare = sample.estimateGroupShare(listKeys(keys), extent.bucketMicros());
    double[] costs = new double[stateCosts.length];
    Arrays.setAll(
        costs,
        number ->
            !aggregates.get(number)
                ? Double.NaN
                : groupShare * stateCosts[number]
                    + (collectingAggregates.get(number)
                        ? RollupCosts.ENTRY_COST * estimateEntryShare(extent, keys, number)
                        : 0));
    return new Supply(extent, computable, groupShare, costs);
  }

  /**
   * Returns the design with those of {@code offered} that it would be read for.
   *
   * @param aggregateSavings if not null, receives the saving that depends on each aggregate
   */
  private Design priceDesign(
      Extent extent,
      List<Integer> keys,
      BitSet offered,
      List<Demand> candidates,
      double @Nullable [] aggregateSavings) {
    Supply supply = createSupply(extent, keys, offered);
    BitSet aggregates = new BitSet();
    RecurringSaving total = new RecurringSaving();
    for (Demand demand : candidates) {
      double rowCost = demand.computeRowCost(supply);
      double saving = Double.isNaN(rowCost) ? 0 : demand.computeSaving(extent, rowCost);
      if (saving > 0) {
        total.addQueries(demand.queryCount, saving);
        for (int aggregate : demand.aggregates) {
          aggregates.set(aggregate);
          if (aggregateSavings != null) {
            aggregateSavings[aggregate] += saving;
          }
        }
      }
    }
    for (int number = aggregates.nextClearBit(0);
        number < stateBytes.length;
        number = aggregates.nextClearBit(number + 1)) {
      supply.stateCosts()[number] = Double.NaN;
    }
    return new Design(
        supply,
        keys,
        aggregates,
        total.getSavedRows(),
        estimateBytes(supply, keys, aggregates),
        null);
  }

  /** Returns the bytes of one aggregate per base row. */
  private double estimateAggregateBytes(Supply supply, List<Integer> keys, int number) {
    return supply.groupShare() * stateBytes[number]
        + (collectingAggregates.get(number)
            ? estimateEntryShare(supply.extent(), keys, number)
                * RollupCosts.estimateEntryBytes(demands.aggregates.get(number))
            : 0);
  }

  private double estimateBytes(Supply supply, List<Integer> keys, BitSet aggregates) {
    double bytesPerRow = supply.groupShare() * RollupCosts.KEY_BYTES * (keys.size() + 1);
    for (int number : aggregates.stream().toArray()) {
      bytesPerRow += estimateAggregateBytes(supply, keys, number);
    }
    return bytesPerRow * limits.rowCounts[supply.extent().ageClass()];
  }
}
