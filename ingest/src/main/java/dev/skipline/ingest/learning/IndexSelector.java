package dev.skipline.ingest.learning;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes an index for each column whose lookups have cost enough and find few rows. Columns are
 * included by their saving per byte, which does not depend on how long the traffic has run, so the
 * first index on a key already has them. See journal/learned-indexes.md.
 *
 * @param getSavedNanos gives what a learned index has saved
 * @param forecast gives the {@link IndexForecast} of an index with a number of lookups
 */
record IndexSelector(
    Table table,
    Appraiser appraiser,
    Function<Collection<Expression>, RowSample> sampler,
    double budgetBytes,
    ToDoubleFunction<LearnedProjection> getSavedNanos,
    ToDoubleBiFunction<LookupTemplate, Double> forecast) {
  private static final int MIN_QUERY_COUNT = 4;

  /** A more frequent key has a hit in most pages. */
  private static final double MAX_KEY_FREQUENCY = 0.25 / LookupPolicy.ROWS_PER_HIT;

  /** The indexes of a table are planned for this share of its budget. */
  private static final double BUDGET_SHARE = 0.75;

  /** A byte must save this share of the cost of all lookups per byte of the budget. */
  private static final double MIN_DENSITY_SHARE = 1.0 / 64;

  /** The first item that does not fit must not pass the price that it sets by a rounding error. */
  private static final double PRICE_MARGIN = 1.001;

  /**
   * The options of a key are compared at this many times their savings so far. The cheapest is
   * repaid first, but would soon be replaced.
   */
  private static final double LOOKAHEAD_FACTOR = 4;

  /** A share of the budget, and what it saves. */
  private record Item(double savedNanos, double byteCount) {
    double getDensity() {
      return savedNanos / (1 + byteCount);
    }
  }

  /**
   * An index, with what it saves and takes in each age class beyond the previous step of its key.
   */
  private record Step(LookupTemplate template, List<Item> classItems) {
    /** Returns the density of the best number of newest days. */
    double getDensity() {
      Item sum = new Item(0, 0);
      double density = 0;
      for (Item item : classItems) {
        sum = new Item(sum.savedNanos + item.savedNanos, sum.byteCount + item.byteCount);
        density = Math.max(density, sum.getDensity());
      }
      return density;
    }
  }

  /** Returns at most one candidate per key, the greatest saving per byte first. */
  List<Candidate> selectIndexes(List<TemplateUsage> usages) {
    List<LookupDemand> frequent =
        usages.stream()
            .filter(usage -> usage.template() instanceof LookupTemplate)
            .collect(Collectors.groupingBy(usage -> ((LookupTemplate) usage.template()).key()))
            .values()
            .stream()
            .map(keyUsages -> new LookupDemand(table, keyUsages))
            .filter(demand ->
                !demand.isBanned()
                    && demand.countQueries() >= MIN_QUERY_COUNT
                    && demand.sumLoggedNanos() >= appraiser.thresholdNanos())
            .toList();
    if (frequent.isEmpty()) {
      return List.of();
    }
    // A sample waits for the slowest of many nodes, so one request has all keys.
    RowSample keys =
        sampler.apply(frequent.stream().<Expression>map(demand -> demand.locator.key()).toList());
    List<LookupDemand> demands =
        frequent.stream().filter(demand -> hasRareValues(keys, demand.locator.key())).toList();
    Map<LookupDemand, List<Step>> widenings = new LinkedHashMap<>();
    demands.forEach(demand -> widenings.put(demand, listWidenings(demand)));
    double byteNanos = computeBytePrice(widenings);
    return demands.stream()
        .map(
            demand -> selectCandidate(demand, widenings.getOrDefault(demand, List.of()), byteNanos))
        .filter(Objects::nonNull)
        .sorted(
            Comparator.comparingDouble(
                candidate -> -candidate.savedNanos() / candidate.byteCount()))
        .toList();
  }

  private static boolean hasRareValues(RowSample sample, Expression key) {
    return sample.hasValues(key) && sample.estimateMedianFrequency(key) <= MAX_KEY_FREQUENCY;
  }

  private RowSample sampleColumns(LookupTemplate template) {
    return sampler.apply(
        Stream.<Expression>concat(Stream.of(template.key()), template.columns().stream()).toList());
  }

  /** Adds the columns of one template after another to the widest index, the densest first. */
  private List<Step> listWidenings(LookupDemand demand) {
    LookupTemplate template = demand.findWidestIndex().template();
    RowSample sample =
        sampleColumns(demand.listTemplates().stream().reduce(template, LookupTemplate::addColumns));
    List<Step> steps = new ArrayList<>();
    while (true) {
      LookupTemplate narrower = template;
      double[] narrowerNanos = demand.computeSavings(narrower);
      double narrowerBytes = IndexCosts.estimateBytes(narrower, sample);
      Step best =
          demand.listTemplates().stream()
              .filter(fetch -> !narrower.coversTemplate(fetch))
              .map(narrower::addColumns)
              .map(wider ->
                  new Step(
                      wider,
                      listClassItems(
                          demand.computeSavings(wider),
                          narrowerNanos,
                          IndexCosts.estimateBytes(wider, sample) - narrowerBytes)))
              .max(Comparator.comparingDouble(Step::getDensity))
              .orElse(null);
      if (best == null
          || appraiser.isRejected().test(best.template)
          || IndexCosts.estimateBytes(best.template, sample) * appraiser.rowCounts().countRows(0, 1)
              > appraiser.maxBytes()) {
        return steps;
      }
      steps.add(best);
      template = best.template;
    }
  }

  /** Returns an item per age class, for {@code rowBytes} that save the difference of the arrays. */
  private List<Item> listClassItems(double[] savedNanos, double[] otherNanos, double rowBytes) {
    return IntStream.range(0, AgeClasses.COUNT)
        .mapToObj(ageClass ->
            new Item(
                savedNanos[ageClass] - otherNanos[ageClass],
                rowBytes * appraiser.rowCounts().countRows(ageClass, ageClass + 1)))
        .toList();
  }

  /**
   * Returns the saving that a byte must bring: that of the first item that does not fit, if
   * existing indexes, their other days, new locators and {@code widenings} fill the budget by
   * density.
   */
  private double computeBytePrice(Map<LookupDemand, List<Step>> widenings) {
    List<Item> items = new ArrayList<>();
    double totalNanos = 0;
    for (Footprint footprint : Footprint.listFootprints(table, appraiser.rowCounts())) {
      if (footprint.learned().projection() instanceof Projection.Index index
          && !footprint.learned().isBanned()) {
        LookupTemplate template = LookupTemplate.of(table.schema(), index);
        double savedNanos = getSavedNanos.applyAsDouble(footprint.learned());
        totalNanos += savedNanos;
        items.add(new Item(savedNanos, footprint.expectedRowCount() * estimateRowBytes(template)));
      }
    }
    for (LookupDemand demand : widenings.keySet()) {
      totalNanos += demand.sumLoggedNanos();
      LookupTemplate widest = demand.findWidestIndex().template();
      items.addAll(
          listClassItems(
              demand.computeSavings(widest),
              new double[AgeClasses.COUNT],
              estimateRowBytes(widest)));
    }
    widenings.values().forEach(steps -> steps.forEach(step -> items.addAll(step.classItems)));
    items.sort(Comparator.comparingDouble(Item::getDensity).reversed());
    double minDensity = MIN_DENSITY_SHARE * totalNanos / (1 + budgetBytes);
    double freeBytes = BUDGET_SHARE * budgetBytes;
    for (Item item : items) {
      freeBytes -= item.byteCount;
      if (freeBytes < 0) {
        return Math.max(minDensity, PRICE_MARGIN * item.getDensity());
      }
    }
    return minDensity;
  }

  private double estimateRowBytes(LookupTemplate template) {
    return IndexCosts.estimateBytes(template, sampleColumns(template));
  }

  /**
   * Chooses among more days of an index, a first or wider index, and for the days that a wide one
   * lacks, a locator or an index for their costliest template.
   */
  private @Nullable Candidate selectCandidate(
      LookupDemand demand, List<Step> widenings, double byteNanos) {
    LookupTemplate widened =
        widenings.stream()
            .takeWhile(step -> step.getDensity() > byteNanos)
            .map(Step::template)
            .reduce(demand.findWidestIndex().template(), (_, wider) -> wider);
    List<LookupDemand.Index> options = new ArrayList<>(demand.indexes);
    options.removeIf(index -> index.learned() == null);
    List<LookupTemplate> templates = new ArrayList<>(List.of(widened));
    if (!options.isEmpty()) {
      templates.add(demand.locator);
      demand.listTemplates().stream()
          .filter(demand.findWidestIndex().template()::coversTemplate)
          .limit(1)
          .forEach(templates::add);
    }
    for (LookupTemplate template : templates) {
      if (options.stream().noneMatch(index -> index.template().equals(template))) {
        options.add(new LookupDemand.Index(template, null));
      }
    }
    double repaidShare = 1 / forecast.applyAsDouble(widened, demand.countQueries());
    Appraiser priced = appraiser.withPrices(byteNanos, 0);
    Appraiser later = priced.withRepaidShare(repaidShare / LOOKAHEAD_FACTOR);
    LookupDemand.Index best = null;
    double bestNanos = 0;
    double bestBytes = 0;
    for (LookupDemand.Index option : options) {
      Candidate candidate = appraiseIndex(later, demand, option);
      if (candidate != null && later.computeSurplus(candidate) > bestNanos) {
        best = option;
        bestNanos = later.computeSurplus(candidate);
        bestBytes = candidate.byteCount();
      }
    }
    // The price of bytes has chosen the days. Adding it to that of the build would only delay them.
    return best == null
        ? null
        : appraiseIndex(
            appraiser.withRepaidShare(repaidShare).withMaxBytes(bestBytes), demand, best);
  }

  private @Nullable Candidate appraiseIndex(
      Appraiser judge, LookupDemand demand, LookupDemand.Index index) {
    return judge.appraiseTemplate(
        index.template(),
        index.learned(),
        demand.computeSavings(index.template()),
        new Appraiser.RowCosts(
            estimateRowBytes(index.template()),
            IndexCosts.estimateBuildNanos(index.template())
                * IndexCosts.estimateRowShare(index.template(), sampleColumns(index.template())),
            demand.getBaseRowNanos()));
  }

  /**
   * Returns the wider learned indexes that are to cover all days of an automatic {@code learned}.
   * One with fewer days replaces none of them, since a keyed grouping reads only one index.
   */
  static List<LearnedProjection> listSuccessors(Table table, LearnedProjection learned) {
    if (!(learned.projection() instanceof Projection.Index index)
        || learned.mode() != LearnedProjection.Mode.AUTOMATIC) {
      return List.of();
    }
    LookupTemplate template = LookupTemplate.of(table.schema(), index);
    return table.learnedProjections().stream()
        .filter(other ->
            !other.isBanned()
                && other.dayCount() >= learned.dayCount()
                && other.projection() instanceof Projection.Index otherIndex
                && otherIndex.includedColumnIds().size() > index.includedColumnIds().size()
                && LookupTemplate.of(table.schema(), otherIndex).coversTemplate(template))
        .toList();
  }

  /** Whether a wider index has the days of {@code learned}, which can then be dropped. */
  static boolean isSuperseded(Table table, LearnedProjection learned) {
    Set<Integer> days = table.getParts(learned.id()).getPartsByDay().keySet();
    return listSuccessors(table, learned).stream()
        .anyMatch(wider -> table.getParts(wider.id()).getPartsByDay().keySet().containsAll(days));
  }
}
