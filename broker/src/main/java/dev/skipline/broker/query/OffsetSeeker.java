package dev.skipline.broker.query;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.fragment.Fragmenter;
import dev.skipline.planner.optimizer.RowEstimates;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces most of a large {@code OFFSET} over a sorted table by a predicate. Histograms of the
 * sort keys give the range of values that holds the requested rows, and the exact number of rows
 * before it. Only that range is then sorted. See journal/large-offsets.md.
 */
final class OffsetSeeker {
  /** A range with at most this many rows beyond the requested ones is sorted as it is. */
  private static final long MAX_EXCESS_ROWS = 1 << 14;

  private static final int MAX_HISTOGRAM_COUNT = 6;

  /** Each histogram evaluates the filter again, which pays only if it passes this share. */
  private static final double MIN_SELECTIVITY = 1.0 / 32;

  private final PlanContext context;
  private final Function<Plan, @Nullable Batch> executor;
  private final Plan.RemoteScan scan;
  private final ScanOutput.Rows rows;
  private final long offset;

  /** Selects consecutive rows of the order, which include the requested ones. */
  private Expression predicate;

  /** The rows of {@link #scan} before those of {@link #predicate}; at most {@link #offset}. */
  private long skippedRowCount;

  private int histogramCount;

  /** The rows of one or more adjacent buckets. The extremes are null if every key is NULL. */
  private record KeyRange(
      long rowCount, @Nullable Object min, @Nullable Object max, boolean includesNull) {
    boolean hasOneValue() {
      return min == null || (!includesNull && min.equals(max));
    }
  }

  private OffsetSeeker(
      PlanContext context,
      Function<Plan, @Nullable Batch> executor,
      Plan.RemoteScan scan,
      long offset) {
    this.context = context;
    this.executor = executor;
    this.scan = scan;
    this.offset = offset;
    rows = (ScanOutput.Rows) scan.output();
    predicate = scan.predicate();
  }

  /**
   * Returns an equivalent plan, or {@code plan} itself.
   *
   * @param executor returns the rows of a plan at the statement's snapshot, or null if they are too
   *     many
   */
  static Plan rewritePlan(
      Plan plan, PlanContext context, Function<Plan, @Nullable Batch> executor) {
    if (!containsLargeSort(plan)) {
      return plan;
    }
    if (plan instanceof Plan.Limit limit
        && skipProjections(limit.input()) instanceof Plan.RemoteScan scan
        && scan.output().getRowLimit() > limit.offset()
        && isProfitable(scan, context)) {
      OffsetSeeker seeker = new OffsetSeeker(context, executor, scan, limit.offset());
      seeker.narrowPredicate();
      return new Plan.Limit(
          seeker.replaceScan(limit.input()),
          limit.offset() - seeker.skippedRowCount,
          limit.count());
    }
    // The fallback of a speculation seldom runs.
    if (plan instanceof Plan.Speculation(Plan input, Plan fallback)) {
      return new Plan.Speculation(rewritePlan(input, context, executor), fallback);
    }
    return plan.mapInputs(input -> rewritePlan(input, context, executor));
  }

  private static boolean containsLargeSort(Plan plan) {
    return plan instanceof Plan.RemoteScan scan
        ? scan.output() instanceof ScanOutput.Rows rows
            && !rows.order().isEmpty()
            && rows.limit() > Fragmenter.MAX_TOP_ROWS
        : plan.getInputs().stream().anyMatch(OffsetSeeker::containsLargeSort);
  }

  private static Plan skipProjections(Plan plan) {
    return plan instanceof Plan.Project project ? skipProjections(project.input()) : plan;
  }

  private Plan replaceScan(Plan plan) {
    return plan instanceof Plan.Project
        ? plan.mapInputs(this::replaceScan)
        : new Plan.RemoteScan(
            scan.table(),
            predicate,
            new ScanOutput.Rows(rows.columns(), rows.order(), rows.limit() - skippedRowCount),
            scan.groupSelection(),
            scan.outputs());
  }

  private static boolean isProfitable(Plan.RemoteScan scan, PlanContext context) {
    if (Filters.hasResidual(FilterTranslator.translate(scan.predicate()))) {
      return false;
    }
    WindowedPredicate window =
        WindowedPredicate.of(context.getTable(scan.table()), scan.predicate());
    return estimateRows(scan, window.remainder(), context)
            >= MIN_SELECTIVITY * estimateRows(scan, Expression.TRUE, context)
        && estimateRows(scan, scan.predicate(), context) > Fragmenter.MAX_TOP_ROWS;
  }

  private static double estimateRows(
      Plan.RemoteScan scan, Expression predicate, PlanContext context) {
    var output = new ScanOutput.Rows(List.of(), List.of(), ScanOutput.NO_LIMIT);
    return new RowEstimates(context)
        .estimateRows(
            new Plan.RemoteScan(scan.table(), predicate, output, GroupSelection.ALL, List.of()));
  }

  /** A key is used only if all earlier keys have one value under {@link #predicate}. */
  private void narrowPredicate() {
    try {
      for (SortKey key : rows.order()) {
        if (!(rows.columns().get(key.column()) instanceof ColumnReference column)
            || !BucketKeys.supportsType(column.type())
            || !narrowToOneValue(column, key)) {
          return;
        }
      }
    } catch (SqlException failure) {
      // The bucket of an extreme value can overflow. The predicate so far remains valid.
      if (!failure.getState().isValueError()) {
        throw failure;
      }
    }
  }

  /** Returns true if {@code column} now has one value, and a further key should narrow its rows. */
  private boolean narrowToOneValue(ColumnReference column, SortKey key) {
    Expression outerPredicate = predicate;
    Batch buckets = readBuckets(column, List.of());
    if (buckets == null) {
      return false;
    }
    KeyRange range =
        new KeyRange(
            getCounts(buckets)[0],
            buckets.getColumn(0).getValue(0),
            buckets.getColumn(1).getValue(0),
            true);
    while (range.rowCount - (rows.limit() - offset) > MAX_EXCESS_ROWS) {
      if (range.hasOneValue()) {
        return true;
      }
      Expression bucketKey =
          BucketKeys.createKey(
              column,
              Objects.requireNonNull(range.min),
              Objects.requireNonNull(range.max),
              context.getFactory());
      buckets =
          bucketKey == null || ++histogramCount > MAX_HISTOGRAM_COUNT
              ? null
              : readBuckets(column, List.of(bucketKey));
      if (buckets == null) {
        return false;
      }
      KeyRange narrower = skipBuckets(buckets, key);
      predicate =
          Expressions.combineConjuncts(
              Stream.concat(
                      Expressions.splitConjuncts(outerPredicate).stream(),
                      Expressions.splitConjuncts(createRangeTest(column, narrower)).stream())
                  .toList());
      if (narrower.rowCount == range.rowCount && !narrower.hasOneValue()) {
        return false;
      }
      range = narrower;
    }
    return false;
  }

  /** Returns the least and the greatest value of {@code column} and the row count, per bucket. */
  private @Nullable Batch readBuckets(ColumnReference column, List<Expression> keys) {
    List<AggregateCall> aggregates = new ArrayList<>();
    for (AggregateFunction function : List.of(AggregateFunction.MIN, AggregateFunction.MAX)) {
      aggregates.add(
          new AggregateCall(function, List.of(column), false, Expression.TRUE, column.type()));
    }
    aggregates.add(AggregateCall.COUNT_ROWS);
    List<ColumnReference> results =
        aggregates.stream().map(call -> context.allocateColumn(call.type())).toList();
    return executor.apply(
        Plan.Project.selectColumns(
            new Plan.RemoteScan(
                scan.table(),
                predicate,
                new ScanOutput.Groups(keys, aggregates),
                GroupSelection.ALL,
                Stream.concat(context.allocateColumns(keys).stream(), results.stream()).toList()),
            results));
  }

  private static long[] getCounts(Batch buckets) {
    return ((LongVector) buckets.getColumn(2)).values();
  }

  /**
   * Adds the buckets before the first requested row to {@link #skippedRowCount}, and returns those
   * up to the last. The last bucket is never skipped, so the range has a row.
   */
  private KeyRange skipBuckets(Batch buckets, SortKey key) {
    int[] order =
        RowSorter.sortRows(buckets, List.of(new SortKey(0, key.descending(), key.nullsFirst())));
    long[] counts = getCounts(buckets);
    int index = 0;
    while (index < order.length - 1 && skippedRowCount + counts[order[index]] <= offset) {
      skippedRowCount += counts[order[index++]];
    }
    long rowCount = 0;
    Object min = null;
    Object max = null;
    boolean includesNull = false;
    do {
      int bucket = order[index++];
      rowCount += counts[bucket];
      if (buckets.getColumn(0).isNull(bucket)) {
        includesNull = true;
      } else {
        min = min == null || key.descending() ? buckets.getColumn(0).getValue(bucket) : min;
        max = max == null || !key.descending() ? buckets.getColumn(1).getValue(bucket) : max;
      }
    } while (index < order.length && skippedRowCount + rowCount < rows.limit());
    return new KeyRange(rowCount, min, max, includesNull);
  }

  private static Expression createRangeTest(ColumnReference column, KeyRange range) {
    Expression isNull = createTest("is_null", column);
    if (range.min == null) {
      return isNull;
    }
    Expression isInRange =
        createTest(
            "and",
            createTest(">=", column, new Constant(range.min, column.type())),
            createTest("<=", column, new Constant(range.max, column.type())));
    return range.includesNull ? createTest("or", isInRange, isNull) : isInRange;
  }

  private static Expression createTest(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments), DataType.BOOLEAN);
  }
}
