package dev.skipline.planner.execution;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.plan.WindowCall;
import dev.skipline.planner.sql.WindowDefinition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes one window function over rows held in memory. */
final class WindowOperator {
  /** Sort permutation, partitions, peer groups, frames and the result. */
  private static final int WORKING_BYTES_PER_ROW = 64;

  private final Plan.Window window;
  private final WindowCall call;
  private final PlanContext context;
  private final QueryContext query;
  private final Batch rows;
  private final SortedRuns partitions;
  private final SortedRuns peers;

  WindowOperator(
      Plan.Window window,
      Batch input,
      PlanContext context,
      QueryContext query,
      MemoryBudget memory) {
    this.window = window;
    this.call = window.call();
    this.context = context;
    this.query = query;
    memory.reserveBytes((long) WORKING_BYTES_PER_ROW * input.rowCount());
    int partitionKeyCount = call.partitionKeys().size();
    List<SortKey> order = new ArrayList<>();
    for (int index = 0; index < partitionKeyCount; index++) {
      order.add(new SortKey(index, false, false));
    }
    for (SortKey key : call.order()) {
      order.add(new SortKey(partitionKeyCount + key.column(), key.descending(), key.nullsFirst()));
    }
    Batch keys =
        new BatchEvaluator(
                PlanExpressions.concatenate(call.partitionKeys(), call.orderKeys()),
                window.input().outputs(),
                context)
            .evaluateBatch(input);
    int[] permutation = RowSorter.sortRows(keys, order);
    Batch sortedKeys = keys.selectRows(permutation, input.rowCount());
    rows = input.selectRows(permutation, input.rowCount());
    partitions = SortedRuns.of(sortedKeys, order.subList(0, partitionKeyCount));
    peers = SortedRuns.of(sortedKeys, order);
  }

  /** Returns the input rows in window order, with the result as the last column. */
  Batch computeRows() {
    return new Batch(
        rows.rowCount(), PlanExpressions.concatenate(rows.columns(), List.of(computeResult())));
  }

  private Vector computeResult() {
    int[] starts = findFrameBounds(call.start(), 0);
    int[] ends = findFrameBounds(call.end(), 1);
    Arrays.setAll(ends, row -> Math.max(starts[row], ends[row]));
    AggregateCall aggregate = call.aggregate();
    if (aggregate != null) {
      AggregateInputs inputs =
          AggregateInputs.of(
              new ScanOutput.Groups(List.of(), List.of(aggregate)),
              window.input().outputs(),
              context);
      return new FrameAggregator(
              inputs.groups().aggregates().getFirst(),
              inputs.evaluator().evaluateBatch(rows),
              query)
          .aggregateFrames(starts, ends);
    }
    Batch arguments = evaluateExpressions(call.arguments());
    VectorBuilder results = new VectorBuilder(window.result().type(), rows.rowCount());
    for (int row = 0; row < rows.rowCount(); row++) {
      results.appendValue(computeValue(row, arguments, starts[row], ends[row]));
    }
    return results.build();
  }

  private @Nullable Object computeValue(int row, Batch arguments, int frameStart, int frameEnd) {
    int start = partitions.getStart(row);
    int end = partitions.getEnd(row);
    return switch (call.kind()) {
      case ROW_NUMBER -> row + 1L - start;
      case RANK -> peers.getStart(row) + 1L - start;
      case DENSE_RANK -> peers.runOfRow()[row] + 1L - peers.runOfRow()[start];
      case PERCENT_RANK -> (peers.getStart(row) - start) / (double) Math.max(1, end - start - 1);
      case CUME_DIST -> (peers.getEnd(row) - start) / (double) (end - start);
      case NTILE ->
          arguments.getColumn(0).getValue(start) instanceof Long tileCount
              ? findTile(row - start, end - start, checkPositive(tileCount))
              : null;
      case LAG, LEAD -> {
        if (!(arguments.getColumn(1).getValue(row) instanceof Long offset)) {
          yield null;
        }
        long source = call.kind() == WindowCall.Kind.LAG ? row - offset : row + offset;
        yield source >= start && source < end
            ? arguments.getColumn(0).getValue((int) source)
            : arguments.getColumn(2).getValue(row);
      }
      case FIRST_VALUE ->
          frameStart < frameEnd ? arguments.getColumn(0).getValue(frameStart) : null;
      case LAST_VALUE ->
          frameStart < frameEnd ? arguments.getColumn(0).getValue(frameEnd - 1) : null;
      case NTH_VALUE ->
          arguments.getColumn(1).getValue(row) instanceof Long position
                  && checkPositive(position) <= frameEnd - frameStart
              ? arguments.getColumn(0).getValue(frameStart + position.intValue() - 1)
              : null;
      case AGGREGATE -> throw new IllegalStateException("aggregates are computed per frame");
    };
  }

  /** The leading tiles take one extra row each if the rows do not divide evenly. */
  private static long findTile(int index, int rowCount, long tileCount) {
    long smallSize = rowCount / tileCount;
    long largeTileCount = rowCount % tileCount;
    return index < largeTileCount * (smallSize + 1)
        ? index / (smallSize + 1) + 1
        : (index - largeTileCount) / smallSize + 1;
  }

  private long checkPositive(long argument) {
    if (argument <= 0) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "argument of %s must be greater than zero",
          call.kind());
    }
    return argument;
  }

  /**
   * Returns for each row the row at {@code bound}.
   *
   * @param shift 0 for the inclusive start of a frame, 1 for its exclusive end
   */
  private int[] findFrameBounds(WindowCall.Bound bound, int shift) {
    Batch rangeOperands = evaluateExpressions(bound.rangeOperands());
    long offset = (long) Math.clamp(bound.offset(), -rows.rowCount(), rows.rowCount()) + shift;
    int[] bounds = new int[rows.rowCount()];
    for (int row = 0; row < bounds.length; row++) {
      long position =
          switch (bound.kind()) {
            case UNBOUNDED_PRECEDING -> 0;
            case UNBOUNDED_FOLLOWING -> bounds.length;
            case PRECEDING, CURRENT_ROW, FOLLOWING -> {
              if (!bound.rangeOperands().isEmpty()) {
                yield searchRangeBound(row, rangeOperands, shift);
              }
              yield call.unit() == WindowDefinition.FrameUnit.ROWS
                  ? row + offset
                  : peers.findStart(row, offset);
            }
          };
      bounds[row] = Math.clamp(position, partitions.getStart(row), partitions.getEnd(row));
    }
    return bounds;
  }

  private int searchRangeBound(int row, Batch operands, int shift) {
    Batch limits = new Batch(operands.rowCount(), operands.columns().reversed());
    int low = partitions.getStart(row);
    int high = partitions.getEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (RowComparator.compareRows(operands, middle, limits, row, call.order()) < shift) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Batch evaluateExpressions(List<Expression> expressions) {
    return new BatchEvaluator(expressions, window.input().outputs(), context).evaluateBatch(rows);
  }
}
