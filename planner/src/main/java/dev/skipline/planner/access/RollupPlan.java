package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.filter.TimeSteps;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A division of an aggregate query's rows. Each matching rollup, smallest first, takes the whole
 * buckets that are still unanswered, for the days and loads that its parts cover; the base layout
 * answers what remains.
 *
 * @param remainingFilter the matching rows outside stray parts that no step covers
 */
public record RollupPlan(List<Step> steps, Filter remainingFilter) {
  public record Step(
      Projection.Rollup rollup, List<PartRead> reads, ScanOutput.MergedGroups output) {}

  /** The stored rows that match {@code filter} hold exactly the base rows with {@code times}. */
  private record Coverage(LongDomain times, Filter filter) {}

  /** Plans {@code groups} over {@code filter}, which is the translation of {@code predicate}. */
  static RollupPlan create(
      PartPruner pruner, Expression predicate, Filter filter, ScanOutput.Groups groups) {
    Table table = pruner.table();
    List<Projection.Rollup> rollups = new ArrayList<>();
    for (Projection projection : table.streamProjections().toList()) {
      if (projection instanceof Projection.Rollup rollup && rollup.ready()) {
        rollups.add(rollup);
      }
    }

    rollups.removeIf(rollup -> table.getParts(rollup.id()).getPartsByDay().isEmpty());
    List<Step> steps = new ArrayList<>();
    if (rollups.isEmpty()) {
      return new RollupPlan(steps, filter);
    }
    rollups.sort(Comparator.comparingLong(rollup -> countRowsPerDay(table.getParts(rollup.id()))));

    WindowedPredicate window = WindowedPredicate.of(table, predicate);
    UnansweredRows unanswered =
        new UnansweredRows(table, window.timeColumn(), window.extendOverGaps(table));
    Set<Expression.ColumnReference> keyColumns = Expressions.collectColumns(window.remainder());
    groups.keys().forEach(key -> keyColumns.addAll(Expressions.collectColumns(key)));
    TimeSteps timeSteps = window.createSteps(table);
    for (int i = 0; i < rollups.size() && !unanswered.getTimes().isEmpty(); i++) {
      Projection.Rollup rollup = rollups.get(i);
      if (!readsAll(rollup.keys(), keyColumns)) {
        continue;
      }
      RollupMatcher matcher = new RollupMatcher(rollup, table).allowSteps(timeSteps);
      ScanOutput.MergedGroups output = matcher.rewriteGroups(groups);
      Expression storedPredicate =
          output == null ? null : matcher.rewriteExpression(window.remainder());
      if (output == null || storedPredicate == null || rollup.isOutdated()) {
        continue;
      }
      Coverage coverage =
          findCoverage(
              matcher,
              window.timeColumn(),
              unanswered.getTimes().intersect(matcher.getValidTimes()));
      if (coverage.times().isEmpty()) {
        continue;
      }
      List<PartRead> reads =
          selectParts(pruner, rollup, coverage, FilterTranslator.translate(storedPredicate));
      if (!reads.isEmpty()) {
        steps.add(new Step(rollup, reads, output));
        unanswered.removeRows(table.getParts(rollup.id()), coverage.times());
      }
    }
    return new RollupPlan(
        steps,
        steps.isEmpty()
            ? filter
            : Filter.allOf(
                List.of(
                    unanswered.createFilter(),
                    WindowedPredicate.translatePredicate(table, window.remainder()))));
  }

  /** Rules out most rollups at a fraction of the cost of matching them. */
  private static boolean readsAll(List<Expression> keys, Set<Expression.ColumnReference> columns) {
    for (Expression.ColumnReference column : columns) {
      if (keys.stream()
          .noneMatch(key ->
              key.equals(column)
                  || (key instanceof Expression.Call
                      && Expressions.collectColumns(key).contains(column)))) {
        return false;
      }
    }
    return true;
  }

  private static long countRowsPerDay(PartSet parts) {
    return parts.getRowCount() / parts.getPartsByDay().size();
  }

  private static Coverage findCoverage(
      RollupMatcher matcher, Expression.@Nullable ColumnReference time, LongDomain times) {
    if (time == null || times.equals(UnansweredRows.ALL_TIMES)) {
      return new Coverage(times, Filter.ALL);
    }
    for (var bucket : matcher.getBuckets().entrySet()) {
      TimeBucket.Coverage buckets = bucket.getValue().cover(times);
      if (!buckets.times().isEmpty()) {
        return new Coverage(buckets.times(), new Filter.InDomain(bucket.getKey(), buckets.keys()));
      }
    }
    // Parts of rollups never span UTC days, so any rollup can answer for whole days.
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
