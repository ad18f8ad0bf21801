package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.join.CodeArray;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.join.LookupTable;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.plan.PlanContext;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the join input to read next, ahead of the rest of the plan. Its rows replace an estimate,
 * its keys prune other scans, and storage nodes can then evaluate its join.
 */
final class StageFinder {
  private final PlanContext context;
  private final RowEstimates estimates;
  private @Nullable Candidate best;

  /**
   * A join, and those columns of its right input that the plan reads.
   *
   * @param isLookupTable whether the input becomes a {@link LookupTable} instead of rows
   * @param maxRowCount the most rows that are worth reading ahead
   */
  record Candidate(
      Plan.Join join,
      List<ColumnReference> columns,
      double rowCount,
      boolean isLookupTable,
      int maxRowCount) {}

  private StageFinder(PlanContext context, RowEstimates estimates) {
    this.context = context;
    this.estimates = estimates;
  }

  /** Returns the smallest candidate that contains no other, or null if there is none. */
  static @Nullable Candidate findStage(Plan plan, PlanContext context, RowEstimates estimates) {
    StageFinder finder = new StageFinder(context, estimates);
    finder.visitPlan(plan, collectColumnIds(plan.outputs()));
    return finder.best;
  }

  /** Returns whether {@code plan} contains a candidate. */
  private boolean visitPlan(Plan plan, BitSet required) {
    if (plan instanceof Plan.Aggregate aggregate
        && aggregate.groups().keys().isEmpty()
        && !collectColumnIds(aggregate.outputs()).intersects(required)) {
      return false;
    }
    BitSet inputColumns = RequiredColumns.collectInputColumns(plan, required);
    if (!(plan instanceof Plan.Join join)) {
      boolean hasCandidate = false;
      for (Plan input : plan.getInputs()) {
        hasCandidate |= visitPlan(input, inputColumns);
      }
      return hasCandidate;
    }
    boolean hasLeftCandidate = visitPlan(join.left(), inputColumns);
    if (visitPlan(join.right(), inputColumns)) {
      return true;
    }
    Plan build = join.right();
    double rowCount = estimates.estimateRows(build);
    if (build instanceof Plan.Rows) {
      return hasLeftCandidate;
    }
    List<ColumnReference> columns =
        ScanFolding.retainRequired(build.outputs(), build.outputs(), inputColumns);
    if ((rowCount > computeRowLimit(join.left()) || context.isOversized(build))
        && testsCachedKeys(join)
        && suitsLookupTable(join)) {
      return addCandidate(
          new Candidate(join, columns, rowCount, true, OptimizerPolicy.MAX_STAGE_ROWS));
    }
    boolean isCoded = hasCachedCodes(join, build, JoinConditions.of(join).rightKeys(), columns);
    boolean readsRows =
        !context.isOversized(build)
            && (rowCount <= computeRowLimit(join.left())
                || (isCoded && fitsCacheAsRows(build, columns)));
    boolean isLookupTable =
        isCoded
            && (!readsRows
                || (rowCount > OptimizerPolicy.MEDIUM_STAGE_ROWS
                    && !fitsCacheAsRows(build, columns)))
            && suitsLookupTable(join);
    if (!readsRows && !isLookupTable) {
      return hasLeftCandidate;
    }
    // An underestimated input is abandoned early if the other input can be looked up instead.
    int maxRowCount =
        hasCachedProbe(join, inputColumns)
            ? OptimizerPolicy.SMALL_STAGE_ROWS
            : OptimizerPolicy.MAX_STAGE_ROWS;
    return addCandidate(new Candidate(join, columns, rowCount, isLookupTable, maxRowCount));
  }

  /** Whether the left input has {@link #hasCachedCodes cached codes}, and the right one is new. */
  private boolean hasCachedProbe(Plan.Join join, BitSet inputColumns) {
    Plan probe = join.left();
    var swapped = new Plan.Join(join.kind().swapSides(), join.right(), probe, join.conditions());
    return !estimates.isReused(join.right())
        && suitsLookupTable(swapped)
        && hasCachedCodes(
            swapped,
            probe,
            JoinConditions.of(swapped).rightKeys(),
            ScanFolding.retainRequired(probe.outputs(), probe.outputs(), inputColumns));
  }

  private boolean addCandidate(Candidate candidate) {
    if (best == null || candidate.rowCount < best.rowCount) {
      best = candidate;
    }
    return true;
  }

  private boolean suitsLookupTable(Plan.Join join) {
    return LookupJoin.supportsJoin(join)
        && streamsScan(join.left())
        && !context.hasFailedLookupTable(join.right());
  }

  /** Whether the right input is the distinct keys of a cached table, as IN and EXISTS make it. */
  private boolean testsCachedKeys(Plan.Join join) {
    if (!(LookupJoin.omitDistinct(join.right()) instanceof Plan.Project(Plan rows, var keys, _))
        || keys.size() != 1) {
      return false;
    }
    Plan input = rows;
    Expression key = keys.getFirst();
    while (input instanceof Plan.Project project && key instanceof ColumnReference column) {
      key = project.expressions().get(project.outputs().indexOf(column));
      input = project.input();
    }
    return key instanceof ColumnReference column
        && hasCachedCodes(join, input, List.of(column), List.of(column));
  }

  /** Only scans name their arrays. A task above them would get a copy of each. */
  private static boolean streamsScan(Plan plan) {
    return switch (plan) {
      case Plan.Scan _ -> true;
      case Plan.Selection _, Plan.Project _ -> streamsScan(plan.getInputs().getFirst());
      case Plan.Join(var kind, Plan left, Plan.Rows _, _) ->
          !kind.readsBuildMatches() && streamsScan(left);
      default -> false;
    };
  }

  private static Plan.Scan getScan(Plan reused) {
    return (Plan.Scan) (reused instanceof Plan.Selection selection ? selection.input() : reused);
  }

  private boolean fitsCacheAsRows(Plan reused, List<ColumnReference> columns) {
    double rowCount = estimates.estimateRows(reused);
    return rowCount <= OptimizerPolicy.MAX_STAGE_ROWS
        && rowCount * Estimate.estimateRowBytes(columns)
            <= context.getMaxCachedInputBytes(getScan(reused).table());
  }

  private double computeRowLimit(Plan probe) {
    double prunedLimit =
        Math.min(
            OptimizerPolicy.MEDIUM_STAGE_ROWS,
            estimates.countStreamedRows(probe) / OptimizerPolicy.MIN_TABLE_ROWS_PER_STAGE_ROW);
    return Math.clamp(
        Math.max(prunedLimit, estimates.estimateRows(probe) / OptimizerPolicy.MIN_PROBE_RATIO),
        OptimizerPolicy.SMALL_STAGE_ROWS,
        OptimizerPolicy.MAX_STAGE_ROWS);
  }

  /**
   * Whether {@code build}, the right input of {@code join}, is probably cached, and becomes a few
   * bits per key on the storage nodes. It may then have any size.
   */
  private boolean hasCachedCodes(
      Plan.Join join, Plan build, List<Expression> keys, List<ColumnReference> columns) {
    if (join.kind().readsBuildMatches()
        || keys.size() != 1
        || !keys.getFirst().type().kind().isInteger()
        || !estimates.isReused(build)
        || estimates.countStreamedRows(join.left()) == 0) {
      return false;
    }
    Plan.Scan scan = getScan(build);
    Estimate table = estimates.estimatePlan(scan);
    ColumnStatistics key = table.describeValues(keys.getFirst());
    double rangeLength = key.maximum() - key.minimum() + 1;
    return rangeLength >= table.rowCount()
        && rangeLength
            <= Math.min(
                JoinPolicy.MAX_KEY_RANGE,
                OptimizerPolicy.MAX_REUSED_KEY_SPARSITY * table.rowCount())
        && columns.stream()
            .allMatch(column ->
                keys.contains(column)
                    || (KeySet.supportsType(column.type())
                        && table.describeValues(column).distinctCount()
                            <= JoinPolicy.MAX_DICTIONARY_SIZE))
        && rangeLength * countCodeBits(table, columns, keys) / Byte.SIZE
            <= Math.min(JoinPolicy.MAX_TABLE_BYTES, context.getMaxCachedInputBytes(scan.table()));
  }

  private static int countCodeBits(
      Estimate table, List<ColumnReference> columns, List<Expression> keys) {
    return columns.stream()
        .mapToInt(column ->
            keys.contains(column)
                ? 1
                : CodeArray.computeWidth((int) table.describeValues(column).distinctCount()))
        .sum();
  }
}
