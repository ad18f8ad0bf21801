package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Widens the rollup of one demand by the keys and aggregates of others, as long as they save more
 * than they cost. The key that saves most for the rows that it adds comes first, so keys with few
 * values, and keys that follow from others, are nearly always taken.
 */
final class CubeSearch {
  private static final int MAX_KEYS = 16;
  private static final int MAX_AGGREGATES = 48;

  /** The extensions by one key and by two for which one step asks the sample. */
  private static final int MAX_SINGLE_COUNT = 20;

  private static final int MAX_PAIR_COUNT = 4;

  /** A key that adds no rows counts as one that adds this share. */
  private static final double MIN_GROWTH = 0.05;

  /**
   * A rollup is designed for this many times the logged queries. One that fits only those would
   * soon be replaced by a wider one.
   */
  private static final double HORIZON_FACTOR = 6;

  /** Keys with their best aggregates and extent. */
  private record Draft(
      RollupGrain grain,
      BitSet missingKeys,
      List<AggregateCall> aggregates,
      int classCount,
      double savedNanos,
      double surplusNanos) {}

  private final Demand seed;
  private final long bucketMicros;
  private final DemandItems items;
  private final Appraiser appraiser;
  private final Function<List<Expression>, RollupGrain> grainFactory;
  private final List<Demand> demands;

  CubeSearch(
      Demand seed,
      long bucketMicros,
      List<Demand> allDemands,
      DemandItems items,
      Appraiser appraiser,
      Function<List<Expression>, RollupGrain> grainFactory) {
    this.seed = seed;
    this.bucketMicros = bucketMicros;
    this.items = items;
    this.appraiser = appraiser;
    this.grainFactory = grainFactory;
    // An error would ban the whole rollup, so a template that can raise one stays alone.
    demands =
        seed.canFail
            ? List.of(seed)
            : allDemands.stream()
                .filter(demand ->
                    !demand.canFail
                        && demand.template.bucketMicros() >= bucketMicros
                        && (demand.largeAggregates.isEmpty() || !seed.largeAggregates.isEmpty()))
                .toList();
  }

  GroupTemplate findTemplate() {
    Draft best = createDraft(seed.template.keys(), AgeClasses.COUNT);
    best = createDraft(seed.template.keys(), best.classCount);
    while (true) {
      Draft current = best;
      double bestRatio = 0;
      for (BitSet addedKeys : listExtensions(current)) {
        List<Expression> keys = new ArrayList<>(current.grain.keys);
        addedKeys.stream().mapToObj(items.keys::get).forEach(keys::add);
        Draft draft = createDraft(keys, current.classCount);
        double ratio =
            (draft.savedNanos - current.savedNanos)
                / (MIN_GROWTH
                    + Math.max(0, Math.log(draft.grain.groupShare / current.grain.groupShare)));
        if (draft.surplusNanos > current.surplusNanos && ratio > bestRatio) {
          best = draft;
          bestRatio = ratio;
        }
      }
      if (bestRatio == 0) {
        return new GroupTemplate(seed.template.tableId(), List.of(), best.aggregates, bucketMicros)
            .withKeys(best.grain.keys);
      }
    }
  }

  /** Returns the sets of one or two keys that the most remaining cost lacks. */
  private List<BitSet> listExtensions(Draft draft) {
    Map<BitSet, Double> nanosByKeys = new HashMap<>();
    int maxCount = Math.min(2, MAX_KEYS - draft.grain.keys.size());
    for (Demand demand : demands) {
      if (demand.keys.intersects(draft.missingKeys)) {
        BitSet lacked = (BitSet) demand.keys.clone();
        lacked.and(draft.missingKeys);
        if (lacked.cardinality() <= maxCount) {
          nanosByKeys.merge(
              lacked, demand.sumSaving(draft.classCount, bucketMicros, 0), Double::sum);
        }
      }
    }
    List<BitSet> ranked =
        nanosByKeys.entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .sorted(Map.Entry.<BitSet, Double>comparingByValue().reversed())
            .map(Map.Entry::getKey)
            .toList();
    return Stream.concat(
            ranked.stream().filter(keys -> keys.cardinality() == 1).limit(MAX_SINGLE_COUNT),
            ranked.stream().filter(keys -> keys.cardinality() == 2).limit(MAX_PAIR_COUNT))
        .toList();
  }

  /** Chooses the aggregates that pay in {@code classCount} age classes, and then the extent. */
  private Draft createDraft(List<Expression> keys, int classCount) {
    RollupGrain grain = grainFactory.apply(keys);
    BitSet missingKeys = findMissingKeys(keys);
    List<Demand> served =
        demands.stream().filter(demand -> !demand.keys.intersects(missingKeys)).toList();
    BitSet missingStates = selectOmittedStates(grain, served, classCount);
    List<AggregateCall> aggregates =
        IntStream.range(0, items.aggregates.size())
            .filter(item -> !missingStates.get(item))
            .mapToObj(items.aggregates::get)
            .toList();
    Savings savings =
        new Savings(
            grain,
            served.stream().filter(demand -> !demand.aggregates.intersects(missingStates)).toList(),
            items);
    Appraiser.RowCosts costs = grain.estimateCosts(aggregates, 0);
    double rowPrice = priceRow(grain, costs.buildNanos(), costs.byteCount());
    Draft best = new Draft(grain, missingKeys, aggregates, 1, 0, Double.NEGATIVE_INFINITY);
    double savedNanos = 0;
    for (int count = 1; count <= AgeClasses.COUNT; count++) {
      savedNanos += savings.nanosByClass[count - 1];
      double surplusNanos = savedNanos - rowPrice * appraiser.rowCounts().countRows(0, count);
      if (surplusNanos > best.surplusNanos) {
        best = new Draft(grain, missingKeys, aggregates, count, savedNanos, surplusNanos);
      }
    }
    return best;
  }

  private double priceRow(RollupGrain grain, double buildNanos, double byteCount) {
    return appraiser.computePrice(
        buildNanos * LearningCosts.estimateRiskFactor(grain.groupShare) / HORIZON_FACTOR,
        byteCount);
  }

  private BitSet findMissingKeys(List<Expression> keys) {
    BitSet missing = new BitSet();
    missing.set(0, items.keys.size());
    missing.andNot(items.numberKeys(keys));
    for (int item = missing.nextSetBit(0); item >= 0; item = missing.nextSetBit(item + 1)) {
      if (items.keys.get(item) instanceof Expression.Call call
          && keys.containsAll(Expressions.collectColumns(call))
          && !FunctionProperties.distinguishesEqualValues(call)) {
        missing.clear(item);
      }
    }
    return missing;
  }

  /** Keeps the seed's states, and those whose demands save more than the state costs. */
  private BitSet selectOmittedStates(RollupGrain grain, List<Demand> served, int classCount) {
    double[] surplusNanos = new double[items.aggregates.size()];
    for (Demand demand : served) {
      double nanos = demand.sumSaving(classCount, bucketMicros, grain.estimateReadShare(demand));
      BitSet states = demand.aggregates;
      for (int item = states.nextSetBit(0); item >= 0; item = states.nextSetBit(item + 1)) {
        surplusNanos[item] += nanos;
      }
    }
    long rowCount = appraiser.rowCounts().countRows(0, classCount);
    for (int item = 0; item < surplusNanos.length; item++) {
      if (surplusNanos[item] > 0) {
        AggregateCall call = items.aggregates.get(item);
        surplusNanos[item] -=
            rowCount * priceRow(grain, grain.estimateBuildNanos(call), grain.estimateBytes(call));
      }
    }
    BitSet omitted = new BitSet();
    omitted.set(0, surplusNanos.length);
    omitted.andNot(seed.aggregates);
    omitted.stream()
        .filter(item -> surplusNanos[item] > 0)
        .boxed()
        .sorted(Comparator.comparingDouble(item -> -surplusNanos[item]))
        .limit(MAX_AGGREGATES - seed.aggregates.cardinality())
        .toList()
        .forEach(omitted::clear);
    return omitted;
  }
}
