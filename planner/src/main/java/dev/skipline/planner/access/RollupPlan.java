package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A division of an aggregate query's time range. Each matching rollup, smallest first, takes the
 * whole buckets that are still uncovered; the base layout answers what remains.
 *
 * @param remainingFilter the matching rows that no step covers
 */
record RollupPlan(List<Step> steps, Filter remainingFilter) {
  private static final LongDomain ALL_TIMES = LongDomain.NOT_NULL.withNull(true);

  record Step(Projection.Rollup rollup, List<PartRead> reads, ScanOutput.MergedGroups output) {}

  /** The stored rows that match {@code filter} hold exactly the base rows with {@code times}. */
  private record Coverage(LongDomain times, Filter filter) {}

  /** Plans {@code groups} over {@code filter}, which is the translation of {@code predicate}. */
  static RollupPlan create(
      PartPruner pruner, Expression predicate, Filter filter, ScanOutput.Groups groups) {
    Table table = pruner.table();
    List<Projection.Rollup> rollups = new ArrayList<>();
    for (Projection projection : table.schema().projections()) {
      if (projection instanceof Projection.Rollup rollup && rollup.ready()) {
        rollups.add(rollup);
      }
    }
    rollups.sort(Comparator.comparingLong(rollup -> table.getParts(rollup.id()).getRowCount()));

    Integer timeColumnId = table.schema().timeColumnId();
    Expression.ColumnReference time =
        timeColumnId == null ? null : table.schema().getColumn(timeColumnId).toReference();
    LongDomain queriedTimes = ALL_TIMES;
    List<Expression> otherConjuncts = new ArrayList<>();
    for (Expression conjunct : Expressions.splitConjuncts(predicate)) {
      if (time != null
          && Expressions.collectColumns(conjunct).equals(Set.of(time))
          && FilterTranslator.translate(conjunct) instanceof Filter.InDomain leaf) {
        queriedTimes = queriedTimes.intersect(leaf.domain());
      } else {
        otherConjuncts.add(conjunct);
      }
    }
    Expression otherPredicate = Expressions.combineConjuncts(otherConjuncts);

    List<Step> steps = new ArrayList<>();
    LongDomain remainingTimes = queriedTimes;
    for (int i = 0; i < rollups.size() && !remainingTimes.isEmpty(); i++) {
      RollupMatcher matcher = new RollupMatcher(rollups.get(i), table);
      ScanOutput.MergedGroups output = matcher.rewriteGroups(groups);
      Expression storedPredicate =
          output == null ? null : matcher.rewriteExpression(otherPredicate);
      if (output == null || storedPredicate == null) {
        continue;
      }
      Coverage coverage = findCoverage(matcher, time, remainingTimes);
      if (!coverage.times().isEmpty()) {
        steps.add(
            new Step(
                rollups.get(i),
                selectParts(
                    pruner, rollups.get(i), coverage, FilterTranslator.translate(storedPredicate)),
                output));
        remainingTimes = remainingTimes.intersect(coverage.times().complement());
      }
    }
    if (steps.isEmpty()) {
      return new RollupPlan(steps, filter);
    }
    return new RollupPlan(
        steps,
        remainingTimes.isEmpty()
            ? Filter.NONE
            : Filter.allOf(
                List.of(
                    new Filter.InDomain(requireNonNull(time), remainingTimes),
                    FilterTranslator.translate(otherPredicate))));
  }

  private static Coverage findCoverage(
      RollupMatcher matcher, Expression.@Nullable ColumnReference time, LongDomain times) {
    if (time == null || times.equals(ALL_TIMES)) {
      return new Coverage(times, Filter.ALL);
    }
    for (var bucket : matcher.getBuckets().entrySet()) {
      TimeBucket.Coverage buckets = bucket.getValue().cover(times);
      if (!buckets.times().isEmpty()) {
        return new Coverage(buckets.times(), new Filter.InDomain(bucket.getKey(), buckets.keys()));
      }
    }
    // Parts never span UTC days, so any rollup can answer for whole days.
    return new Coverage(
        time.type().kind() == TypeKind.DATE
            ? times
            : times.retainWholeUnits(Timestamps.MICROS_PER_DAY),
        Filter.ALL);
  }

  private static List<PartRead> selectParts(
      PartPruner pruner, Projection.Rollup rollup, Coverage coverage, Filter storedFilter) {
    Filter edgeFilter = Filter.allOf(List.of(coverage.filter(), storedFilter));
    List<PartRead> reads = new ArrayList<>();
    for (Part part : pruner.listParts(rollup.id(), coverage.times())) {
      reads.add(
          new PartRead(
              part, PartPruner.isWithin(part, coverage.times()) ? storedFilter : edgeFilter));
    }
    return reads;
  }
}
