package dev.skipline.ingest.learning;

import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.LookupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog.TemplateUsage;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The logged lookups of one key column, and what they cost with the indexes so far. */
final class LookupDemand {
  /** The columns of a query that has run once predict nothing. Counts decay. */
  private static final double MIN_FETCH_COUNT = 1.5;

  private static final int MAX_TEMPLATE_COUNT = 48;

  /**
   * An index on the key.
   *
   * @param learned null if it is declared
   */
  record Index(LookupTemplate template, @Nullable LearnedProjection learned) {
    int countClasses() {
      return learned == null ? AgeClasses.COUNT : AgeClasses.countClasses(learned);
    }
  }

  /** {@code nanos} is by age class, and 0 where an index covers {@code template}. */
  private record Cost(LookupTemplate template, double[] nanos) {}

  /** The template of an index without included columns. */
  final LookupTemplate locator;

  final List<Index> indexes = new ArrayList<>();
  private final List<TemplateUsage> usages;
  private final List<Cost> costs = new ArrayList<>();

  /** {@code usages} are those of the templates with one key. */
  LookupDemand(Table table, List<TemplateUsage> usages) {
    this.usages = usages;
    locator =
        new LookupTemplate(table.schema().id(), getTemplate(usages.getFirst()).key(), List.of());
    for (Projection projection : table.streamProjections().toList()) {
      if (projection instanceof Projection.Index index
          && index.keyColumnIds().getFirst() == locator.key().column()) {
        indexes.add(
            new Index(
                LookupTemplate.of(table.schema(), index), table.findLearnedProjection(index.id())));
      }
    }
    usages.stream()
        .filter(usage -> usage.template().equals(locator) || usage.queryCount() >= MIN_FETCH_COUNT)
        .map(this::computeRemainingCost)
        .filter(cost -> Arrays.stream(cost.nanos).sum() > 0)
        .sorted(Comparator.comparingDouble(cost -> -Arrays.stream(cost.nanos).sum()))
        .limit(MAX_TEMPLATE_COUNT)
        .forEach(costs::add);
  }

  private static LookupTemplate getTemplate(TemplateUsage usage) {
    return (LookupTemplate) usage.template();
  }

  private Cost computeRemainingCost(TemplateUsage usage) {
    double[] nanos = usage.dayNanos().clone();
    for (Index index : indexes) {
      if (index.template.coversTemplate(getTemplate(usage))) {
        Arrays.fill(nanos, 0, index.countClasses(), 0);
      }
    }
    return new Cost(getTemplate(usage), nanos);
  }

  boolean isBanned() {
    return indexes.stream().anyMatch(index -> index.learned != null && index.learned.isBanned());
  }

  /** Returns the searches or the fetches, whichever are more. */
  double countQueries() {
    return sumQueryFigure(TemplateUsage::queryCount);
  }

  /** A query can have logged both a search and a fetch. */
  private double sumQueryFigure(ToDoubleFunction<TemplateUsage> getFigure) {
    double searchSum =
        usages.stream()
            .filter(usage -> usage.template().equals(locator))
            .mapToDouble(getFigure)
            .sum();
    return Math.max(searchSum, usages.stream().mapToDouble(getFigure).sum() - searchSum);
  }

  double sumLoggedNanos() {
    return usages.stream().mapToDouble(TemplateUsage::sumNanos).sum();
  }

  /** Returns the CPU time per row of a lookup without a learned index. */
  double getBaseRowNanos() {
    LearnedProjection learned = findWidestIndex().learned;
    return learned != null
        ? learned.baseRowNanos()
        : sumLoggedNanos() / (1 + sumQueryFigure(TemplateUsage::rowCount));
  }

  /** Returns the learned index with the most columns, or else {@link #locator}. */
  Index findWidestIndex() {
    return indexes.stream()
        .filter(index -> index.learned != null)
        .max(Comparator.comparingInt(index -> index.template.columns().size()))
        .orElse(new Index(locator, null));
  }

  /** Returns the templates that still have a cost. */
  List<LookupTemplate> listTemplates() {
    return costs.stream().map(Cost::template).toList();
  }

  /** Returns what the index of {@code template} would save, by age class. */
  double[] computeSavings(LookupTemplate template) {
    double[] savings = new double[AgeClasses.COUNT];
    for (Cost cost : costs) {
      if (template.coversTemplate(cost.template)) {
        Arrays.setAll(savings, ageClass -> savings[ageClass] + cost.nanos[ageClass]);
      }
    }
    return savings;
  }
}
