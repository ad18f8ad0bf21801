package dev.skipline.ingest.learning;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.LookupPolicy;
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

  /** Included columns get only what other indexes leave of this share of the budget. */
  private static final double BUDGET_SHARE = 0.75;

  /** A byte of them must save this share of the cost of all lookups per byte of the budget. */
  private static final double MIN_DENSITY_SHARE = 1.0 / 16;

  /**
   * The options of a key are compared at this many times their savings so far. The cheapest is
   * repaid first, but would soon be replaced.
   */
  private static final double LOOKAHEAD_FACTOR = 4;

  /** An index, with what it saves and takes beyond the previous step of its key. */
  private record Step(LookupTemplate template, double savedNanos, double byteCount) {
    double getDensity() {
      return savedNanos / (1 + byteCount);
    }
  }

  /** Returns at most one candidate per key, the greatest saving per byte first. */
  List<Candidate> selectIndexes(List<TemplateUsage> usages) {
    List<LookupDemand> demands =
        usages.stream()
            .filter(usage -> usage.template() instanceof LookupTemplate)
            .collect(Collectors.groupingBy(usage -> ((LookupTemplate) usage.template()).key()))
            .values()
            .stream()
            .map(keyUsages -> new LookupDemand(table, keyUsages))
            .filter(demand ->
                !demand.isBanned()
                    && demand.countQueries() >= MIN_QUERY_COUNT
                    && demand.sumLoggedNanos() >= appraiser.thresholdNanos()
                    && hasRareValues(demand.locator.key()))
            .toList();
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

  private boolean hasRareValues(Expression key) {
    RowSample sample = sampler.apply(List.of(key));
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
    long rowCount = appraiser.rowCounts().countRows(0, demand.countTypicalClasses());
    List<Step> steps = new ArrayList<>();
    while (true) {
      LookupTemplate narrower = template;
      double narrowerNanos = demand.sumSavings(narrower);
      double narrowerBytes = IndexCosts.estimateBytes(narrower, sample);
      Step best =
          demand.listTemplates().stream()
              .filter(fetch -> !narrower.coversTemplate(fetch))
              .map(narrower::addColumns)
              .map(wider ->
                  new Step(
                      wider,
                      demand.sumSavings(wider) - narrowerNanos,
                      rowCount * (IndexCosts.estimateBytes(wider, sample) - narrowerBytes)))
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

  /**
   * Returns the saving that a byte of included columns must bring: that of the first item that does
   * not fit, if existing indexes, new locators and {@code widenings} fill the budget by density.
   */
  private double computeBytePrice(Map<LookupDemand, List<Step>> widenings) {
    List<Step> items = new ArrayList<>();
    double totalNanos = 0;
    for (Footprint footprint : Footprint.listFootprints(table, appraiser.rowCounts())) {
      if (footprint.learned().projection() instanceof Projection.Index index
          && !footprint.learned().isBanned()) {
        LookupTemplate template = LookupTemplate.of(table.schema(), index);
        double savedNanos = getSavedNanos.applyAsDouble(footprint.learned());
        totalNanos += savedNanos;
        items.add(
            new Step(
                template, savedNanos, footprint.expectedRowCount() * estimateRowBytes(template)));
      }
    }
    for (LookupDemand demand : widenings.keySet()) {
      totalNanos += demand.sumLoggedNanos();
      if (demand.indexes.isEmpty()) {
        items.add(
            new Step(
                demand.locator,
                demand.sumSavings(demand.locator),
                appraiser.rowCounts().countRows(0, demand.countTypicalClasses())
                    * estimateRowBytes(demand.locator)));
      }
    }
    widenings.values().forEach(items::addAll);
    items.sort(Comparator.comparingDouble(Step::getDensity).reversed());
    double minDensity = MIN_DENSITY_SHARE * totalNanos / (1 + budgetBytes);
    double freeBytes = BUDGET_SHARE * budgetBytes;
    for (Step item : items) {
      freeBytes -= item.byteCount;
      if (freeBytes < 0) {
        return Math.max(minDensity, item.getDensity());
      }
    }
    return minDensity;
  }

  private double estimateRowBytes(LookupTemplate template) {
    return IndexCosts.estimateBytes(template, sampleColumns(template));
  }

  /**
   * Chooses among more days of an index, a first or wider index, and a locator for the days that a
   * wide one lacks.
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
    for (LookupTemplate template :
        options.isEmpty() ? List.of(widened) : List.of(widened, demand.locator)) {
      if (options.stream().noneMatch(index -> index.template().equals(template))) {
        options.add(new LookupDemand.Index(template, null));
      }
    }
    double repaidShare = 1 / forecast.applyAsDouble(widened, demand.countQueries());
    Appraiser later = appraiser.withRepaidShare(repaidShare / LOOKAHEAD_FACTOR);
    LookupDemand.Index best = null;
    double bestNanos = Double.NEGATIVE_INFINITY;
    for (LookupDemand.Index option : options) {
      Candidate candidate = appraiseIndex(later, demand, option);
      if (candidate != null
          && later.computeSurplus(candidate) - byteNanos * candidate.byteCount() > bestNanos) {
        best = option;
        bestNanos = later.computeSurplus(candidate) - byteNanos * candidate.byteCount();
      }
    }
    return best == null
        ? null
        : appraiseIndex(appraiser.withRepaidShare(repaidShare), demand, best);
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
   * Returns the other learned indexes that have the key and columns of an automatic {@code
   * learned}.
   */
  static List<LearnedProjection> listWiderIndexes(Table table, LearnedProjection learned) {
    if (!(learned.projection() instanceof Projection.Index index)
        || learned.mode() != LearnedProjection.Mode.AUTOMATIC) {
      return List.of();
    }
    LookupTemplate template = LookupTemplate.of(table.schema(), index);
    return table.learnedProjections().stream()
        .filter(other ->
            !other.isBanned()
                && other.projection() instanceof Projection.Index otherIndex
                && otherIndex.includedColumnIds().size() > index.includedColumnIds().size()
                && LookupTemplate.of(table.schema(), otherIndex).coversTemplate(template))
        .toList();
  }

  /** Whether a wider index has the days of {@code learned}, which can then be dropped. */
  static boolean isSuperseded(Table table, LearnedProjection learned) {
    Set<Integer> days = table.getParts(learned.id()).getPartsByDay().keySet();
    return listWiderIndexes(table, learned).stream()
        .anyMatch(wider ->
            wider.dayCount() >= learned.dayCount()
                && table.getParts(wider.id()).getPartsByDay().keySet().containsAll(days));
  }
}
