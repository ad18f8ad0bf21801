package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.task.Cancellation;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.ColumnStatistics;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.storage.part.Table;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/** Estimates the output of bound and optimized plans, from row counts and column statistics. */
public final class RowEstimates {
  private static final double SOURCE_ROW_COUNT = 1000;
  private static final double KNOWN_ROWS_PREFERENCE = 4;
  private static final double MAX_KEY_RANGE_RATIO = 32;

  /** Low, because a stage that proves too large costs less than one that was not tried. */
  private static final double HAVING_SELECTIVITY = 0.02;

  private static final double ELEMENTS_PER_ARRAY = 100;
  private static final double MIN_ANTI_JOIN_SELECTIVITY = 0.1;

  private final PlanContext context;
  private final IdentityHashMap<Plan, Estimate> estimates = new IdentityHashMap<>();

  public RowEstimates(PlanContext context) {
    this.context = context;
  }

  public double estimateRows(Plan plan) {
    return estimatePlan(plan).rowCount();
  }

  /**
   * Returns the size by which the build input of a join is chosen. Known rows need no other read.
   */
  double estimateBuildRows(Plan plan) {
    double rowCount = estimateRows(plan);
    if (plan instanceof Plan.Rows) {
      return rowCount / KNOWN_ROWS_PREFERENCE;
    }
    return rowCount
        * Math.pow(
            Math.max(1, countStreamedRows(plan) / rowCount), OptimizerPolicy.TABLE_SIZE_WEIGHT)
        / (isReused(plan) ? OptimizerPolicy.REUSED_INPUT_PREFERENCE : 1);
  }

  /**
   * Returns the size of the table that {@code plan} filters, extends or probes with; 0 if there is
   * none.
   */
  double countStreamedRows(Plan plan) {
    return switch (plan) {
      case Plan.Scan _ -> estimateRows(plan);
      case Plan.Selection _, Plan.Project _, Plan.Join _ ->
          countStreamedRows(plan.getInputs().getFirst());
      default -> 0;
    };
  }

  /** Whether other queries probably need the same rows, so that the join input cache has them. */
  boolean isReused(Plan plan) {
    if (plan instanceof Plan.Selection(Plan.Scan scan, var conjuncts)) {
      return isReused(scan)
          && Expressions.collectColumns(Expressions.combineConjuncts(conjuncts)).stream()
              .allMatch(column ->
                  estimateGroups(scan, List.of(column))
                      <= OptimizerPolicy.MAX_REUSED_FILTER_VALUES);
    }
    return plan instanceof Plan.Scan scan
        && !context.hasFailedLookupTable(scan)
        && context.getTable(scan.table()).schema().timeColumnId() == null
        && context.getMaxCachedInputBytes(scan.table()) > 0;
  }

  /** Returns the number of distinct combinations of {@code keys} in the rows of {@code plan}. */
  public double estimateGroups(Plan plan, List<? extends Expression> keys) {
    return estimatePlan(plan).countCombinations(keys);
  }

  Estimate estimatePlan(Plan plan) {
    Estimate estimate = estimates.get(plan);
    if (estimate == null) {
      Cancellation.checkCurrent();
      estimate = computeEstimate(plan);
      if (context.isOversized(plan)) {
        estimate =
            estimate.withRowCount(
                Math.max(estimate.rowCount(), 4.0 * OptimizerPolicy.MAX_STAGE_ROWS));
      }
      estimates.put(plan, estimate);
    }
    return estimate;
  }

  private Estimate computeEstimate(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> limitForeignKeys(estimateTable(scan.table(), scan.idOffset()));
      case Plan.RemoteScan scan -> estimateScan(scan);
      case Plan.Source _ -> Estimate.ofUnknown(SOURCE_ROW_COUNT);
      case Plan.Values values -> Estimate.ofUnknown(values.rows().size());
      case Plan.Rows rows -> estimateStage(rows);
      case Plan.Selection(Plan.Aggregate groups, _) ->
          estimatePlan(groups).withRowCount(estimateRows(groups) * HAVING_SELECTIVITY);
      case Plan.Selection(Plan input, var conjuncts) ->
          Selectivity.applyConjuncts(estimatePlan(input), conjuncts);
      case Plan.Project(Plan input, var expressions, var outputs) ->
          estimatePlan(input).projectColumns(estimateRows(input), expressions, outputs);
      case Plan.Aggregate(Plan input, var groups, var outputs) ->
          estimateAggregate(estimatePlan(input), groups, outputs);
      case Plan.PartialAggregate(Plan input, var groups, var outputs) ->
          estimateAggregate(estimatePlan(input), groups, outputs);
      case Plan.FinalAggregate aggregate -> Estimate.ofUnknown(estimateRows(aggregate.input()));
      case Plan.DistinctOn(Plan input, var keys) ->
          estimatePlan(input).withRowCount(estimateGroups(input, keys));
      case Plan.Limit(Plan input, _, long count) -> limitRows(estimatePlan(input), count);
      case Plan.Sort(Plan input, _, long limit) -> limitRows(estimatePlan(input), limit);
      case Plan.Speculation speculation -> estimatePlan(speculation.input());
      case Plan.Window window -> addColumns(window.input(), estimateRows(window.input()));
      case Plan.Unnest unnest ->
          addColumns(unnest.input(), estimateRows(unnest.input()) * ELEMENTS_PER_ARRAY);
      case Plan.Union union -> estimateUnion(union);
      case Plan.HashJoin join ->
          estimateJoin(join, join.leftKeys(), join.rightKeys(), join.conditions());
      case Plan.Join join -> {
        JoinConditions conditions = JoinConditions.of(join);
        yield estimateJoin(
            join, conditions.leftKeys(), conditions.rightKeys(), conditions.residuals());
      }
    };
  }

  private Estimate estimateTable(String name, int idOffset) {
    Table table = context.getTable(name);
    return new Estimate(
        (double) table.getParts(Projection.BASE_ID).getRowCount(),
        id -> context.describeColumn(table, id - idOffset));
  }

  /** A table with far fewer rows than a dense integer key has values is a selection of them. */
  private Estimate limitForeignKeys(Estimate table) {
    return new Estimate(
        table.rowCount(),
        id -> {
          ColumnStatistics statistics = table.columns().apply(id);
          double limit = (double) context.getForeignKeyLimit(id);
          boolean isDense = statistics.hasBounds() && statistics.distinctCount() < table.rowCount();
          return isDense && statistics.distinctCount() > MAX_KEY_RANGE_RATIO * limit
              ? statistics
              : statistics.limitDistinctCount(limit);
        });
  }

  private Estimate estimateScan(Plan.RemoteScan scan) {
    Estimate matches =
        Selectivity.applyConjuncts(
            estimateTable(scan.table(), 0), Expressions.splitConjuncts(scan.predicate()));
    if (scan.output() instanceof ScanOutput.Rows rows) {
      return limitRows(
          matches.projectColumns(matches.rowCount(), rows.columns(), scan.outputs()), rows.limit());
    }
    return estimateAggregate(matches, (ScanOutput.Groups) scan.output(), scan.outputs());
  }

  private static Estimate estimateStage(Plan.Rows rows) {
    int rowCount = rows.rows().rowCount();
    Map<Integer, ColumnStatistics> described = new HashMap<>();
    return new Estimate(
        rowCount,
        id ->
            described.computeIfAbsent(
                id,
                _ -> {
                  int index = Iterables.indexOf(rows.outputs(), output -> output.column() == id);
                  return new ColumnStatistics(
                      index < 0
                          ? rowCount
                          : DistinctCounts.estimateDistinctValues(rows.rows().getColumn(index)),
                      Double.NaN,
                      Double.NaN);
                }));
  }

  private static Estimate estimateAggregate(
      Estimate input, ScanOutput.Groups groups, List<ColumnReference> outputs) {
    return input.projectColumns(input.countCombinations(groups.keys()), groups.keys(), outputs);
  }

  private static Estimate limitRows(Estimate input, long limit) {
    return input.withRowCount(Math.min(input.rowCount(), (double) limit));
  }

  private Estimate addColumns(Plan input, double rowCount) {
    return estimatePlan(input)
        .projectColumns(rowCount, List.copyOf(input.outputs()), input.outputs());
  }

  private Estimate estimateUnion(Plan.Union union) {
    double rowCount = union.branches().stream().mapToDouble(this::estimateRows).sum();
    return new Estimate(
        rowCount,
        id -> {
          int index = Iterables.indexOf(union.outputs(), output -> output.column() == id);
          return union.branches().stream()
              .map(branch -> estimatePlan(branch).describeValues(branch.outputs().get(index)))
              .max(Comparator.comparingDouble(ColumnStatistics::distinctCount))
              .orElseThrow();
        });
  }

  private Estimate estimateJoin(
      Plan.Binary join,
      List<Expression> leftKeys,
      List<Expression> rightKeys,
      List<Expression> residuals) {
    Estimate left = estimatePlan(join.left());
    Estimate right = estimatePlan(join.right());
    double[] leftCounts =
        leftKeys.stream().mapToDouble(key -> left.describeValues(key).distinctCount()).toArray();
    double[] rightCounts =
        rightKeys.stream().mapToDouble(key -> right.describeValues(key).distinctCount()).toArray();
    BitSet leftIds = collectColumnIds(join.left().outputs());
    Estimate pairs =
        Selectivity.applyConjuncts(
            new Estimate(
                countPairs(left.rowCount(), right.rowCount(), leftCounts, rightCounts),
                id -> {
                  boolean isLeft = leftIds.get(id);
                  Estimate side = isLeft ? left : right;
                  int key =
                      Iterables.indexOf(
                          isLeft ? leftKeys : rightKeys,
                          each -> each instanceof ColumnReference column && column.column() == id);
                  return side.columns()
                      .apply(id)
                      .limitDistinctCount(
                          key >= 0 && join.kind() == JoinKind.INNER
                              ? Math.min(leftCounts[key], rightCounts[key])
                              : side.rowCount());
                }),
            residuals);
    double pairCount = pairs.rowCount();
    return switch (join.kind()) {
      case INNER -> pairs;
      case LEFT -> pairs.withRowCount(Math.max(pairCount, left.rowCount()));
      case RIGHT -> pairs.withRowCount(Math.max(pairCount, right.rowCount()));
      case FULL -> pairs.withRowCount(Math.max(pairCount, left.rowCount() + right.rowCount()));
      case SEMI -> left.withRowCount(Math.min(pairCount, left.rowCount()));
      case RIGHT_SEMI -> right.withRowCount(Math.min(pairCount, right.rowCount()));
      case ANTI ->
          left.withRowCount(
              Math.max(left.rowCount() - pairCount, left.rowCount() * MIN_ANTI_JOIN_SELECTIVITY));
      case RIGHT_ANTI ->
          right.withRowCount(
              Math.max(right.rowCount() - pairCount, right.rowCount() * MIN_ANTI_JOIN_SELECTIVITY));
    };
  }

  /**
   * Returns the pairs with equal keys, given each key's distinct count on both sides. Several keys
   * usually form one key of the smaller input, so together they are no more selective than that.
   */
  static double countPairs(
      double leftRows, double rightRows, double[] leftCounts, double[] rightCounts) {
    double product = 1;
    double largest = 1;
    for (int key = 0; key < leftCounts.length; key++) {
      double count = Math.max(leftCounts[key], rightCounts[key]);
      product *= count;
      largest = Math.max(largest, count);
    }
    return Math.max(
        1,
        leftRows * rightRows / Math.min(product, Math.max(largest, Math.min(leftRows, rightRows))));
  }
}
