package dev.skipline.engine.operator;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.engine.sort.RowComparator;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Evaluates window functions on sorted rows that form whole partitions, or a slice of one. */
final class WindowFunctions {
  private final Batch rows;
  private final List<ColumnReference> columns;
  private final SortedRuns partitions;
  private final SortedRuns peers;
  private final Slice slice;
  private final OperatorContext context;

  /**
   * The rows and peer groups of the partition before a slice, and all its rows outside the slice.
   */
  record Slice(long precedingRows, long precedingPeerGroups, long otherRows) {
    static final Slice WHOLE_PARTITIONS = new Slice(0, 0, 0);
  }

  WindowFunctions(
      Batch rows,
      List<ColumnReference> columns,
      SortedRuns partitions,
      SortedRuns peers,
      Slice slice,
      OperatorContext context) {
    this.slice = slice;
    this.rows = rows;
    this.columns = columns;
    this.partitions = partitions;
    this.peers = peers;
    this.context = context;
  }

  /**
   * {@code precedingStates} are the aggregate's partials of the rows before the slice that every
   * frame has.
   */
  Vector computeResult(WindowCall call, DataType type, List<Batch> precedingStates) {
    return switch (call.kind()) {
      case ROW_NUMBER -> computeLongs(row -> countRowsBefore(row, row) + 1);
      case RANK -> computeLongs(row -> countRowsBefore(peers.getStart(row), row) + 1);
      case DENSE_RANK ->
          computeLongs(row ->
              slice.precedingPeerGroups
                  + peers.runOfRow()[row]
                  + 1
                  - peers.runOfRow()[partitions.getStart(row)]);
      case PERCENT_RANK ->
          computeDoubles(row ->
              countRowsBefore(peers.getStart(row), row)
                  / (double) Math.max(1, countPartitionRows(row) - 1));
      case CUME_DIST ->
          computeDoubles(
              row -> countRowsBefore(peers.getEnd(row), row) / (double) countPartitionRows(row));
      case NTILE -> computeTiles(call);
      case LAG, LEAD -> shiftValues(call, type);
      case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> selectFrameValues(call);
      case AGGREGATE -> aggregateFrames(call, precedingStates);
    };
  }

  /** Counts the rows before {@code end} in the partition of {@code row}. */
  private long countRowsBefore(int end, int row) {
    return slice.precedingRows + end - partitions.getStart(row);
  }

  private long countPartitionRows(int row) {
    return slice.otherRows + partitions.getEnd(row) - partitions.getStart(row);
  }

  private LongVector computeLongs(IntToLongFunction function) {
    long[] values = new long[rows.rowCount()];
    Arrays.setAll(values, function);
    return LongVector.of(values);
  }

  private Vector computeDoubles(IntToDoubleFunction function) {
    double[] values = new double[rows.rowCount()];
    Arrays.setAll(values, function);
    return new DoubleVector(values.length, values, null);
  }

  /** As in PostgreSQL, tiles begin at a partition's first row whose argument is not NULL. */
  private Vector computeTiles(WindowCall call) {
    Vector arguments = evaluateExpressions(call.arguments()).getColumn(0);
    int[] starts = new int[rows.rowCount()];
    for (int row = 0; row < starts.length; row++) {
      starts[row] =
          row == partitions.getStart(row) || arguments.isNull(starts[row - 1])
              ? row
              : starts[row - 1];
    }
    var tileCounts = (LongVector) arguments.selectRows(starts, starts.length);
    LongVector tiles =
        computeLongs(row ->
            tileCounts.isNull(row)
                ? 0
                : findTile(
                    slice.precedingRows + row - starts[row],
                    countPartitionRows(row),
                    checkPositive(tileCounts.values()[row], call)));
    return new LongVector(tiles.size(), tiles.values(), tileCounts.nulls());
  }

  /** The leading tiles take one extra row each if the rows do not divide evenly. */
  private static long findTile(long index, long rowCount, long tileCount) {
    long smallSize = rowCount / tileCount;
    long largeTileCount = rowCount % tileCount;
    return index < largeTileCount * (smallSize + 1)
        ? index / (smallSize + 1) + 1
        : (index - largeTileCount) / smallSize + 1;
  }

  private static long checkPositive(long argument, WindowCall call) {
    if (argument <= 0) {
      throw SqlException.of(
          call.kind() == WindowCall.Kind.NTILE
              ? SqlState.INVALID_ARGUMENT_FOR_NTILE_FUNCTION
              : SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION,
          "argument of %s must be greater than zero",
          call.kind());
    }
    return argument;
  }

  private Vector shiftValues(WindowCall call, DataType type) {
    Batch arguments = evaluateExpressions(call.arguments());
    var offsets = (LongVector) arguments.getColumn(1);
    int rowCount = rows.rowCount();
    Vector values = arguments.getColumn(0);
    Vector defaults = arguments.getColumn(2);
    boolean hasDefaults = Vectors.countNulls(defaults) < rowCount;
    long direction = call.kind() == WindowCall.Kind.LAG ? -1 : 1;
    int[] sources = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long source = row + direction * offsets.values()[row];
      boolean isInside = source >= partitions.getStart(row) && source < partitions.getEnd(row);
      sources[row] =
          offsets.isNull(row) ? -1 : isInside ? (int) source : hasDefaults ? rowCount + row : -1;
    }
    if (hasDefaults) {
      values =
          Vectors.concatenateBatches(
                  List.of(type),
                  List.of(
                      new Batch(rowCount, List.of(values)), new Batch(rowCount, List.of(defaults))))
              .getColumn(0);
    }
    return Vectors.selectRowsOrNull(values, sources);
  }

  private Vector selectFrameValues(WindowCall call) {
    Batch arguments = evaluateExpressions(call.arguments());
    int[] starts = findFrameBounds(call, call.start(), 0);
    int[] ends = findFrameBounds(call, call.end(), 1);
    LongVector positions =
        call.kind() == WindowCall.Kind.NTH_VALUE ? (LongVector) arguments.getColumn(1) : null;
    int[] sources = new int[starts.length];
    for (int row = 0; row < sources.length; row++) {
      int frameRows = ends[row] - starts[row];
      long position =
          positions == null
              ? (call.kind() == WindowCall.Kind.FIRST_VALUE ? 1 : frameRows)
              : positions.isNull(row) ? 0 : checkPositive(positions.values()[row], call);
      sources[row] = position > 0 && position <= frameRows ? starts[row] + (int) position - 1 : -1;
    }
    return Vectors.selectRowsOrNull(arguments.getColumn(0), sources);
  }

  /** Returns the argument's value in {@code edgeRow} for each row whose frame is not empty. */
  Vector selectEdgeValues(WindowCall call, Batch edgeRow) {
    int[] starts = findFrameBounds(call, call.start(), 0);
    int[] ends = findFrameBounds(call, call.end(), 1);
    int[] sources = new int[starts.length];
    Arrays.setAll(sources, row -> starts[row] < ends[row] ? 0 : -1);
    return Vectors.selectRowsOrNull(
        new BatchEvaluator(call.arguments(), columns, context).evaluateBatch(edgeRow).getColumn(0),
        sources);
  }

  private Vector aggregateFrames(WindowCall call, List<Batch> precedingStates) {
    int[] starts = findFrameBounds(call, call.start(), 0);
    int[] ends = findFrameBounds(call, call.end(), 1);
    Arrays.setAll(ends, row -> Math.max(starts[row], ends[row]));
    AggregateInputs inputs =
        AggregateInputs.of(
            new ScanOutput.Groups(List.of(), List.of(requireNonNull(call.aggregate()))),
            columns,
            context);
    AggregateCall aggregate = inputs.groups().aggregates().getFirst();
    Batch operands = inputs.evaluator().evaluateBatch(rows);
    var frames = new FrameAggregator(aggregate, operands, context);
    if (IntStream.range(0, starts.length)
        .allMatch(row -> ends[row] - starts[row] == countPartitionRows(row))) {
      return frames.aggregatePartitions(partitions);
    }
    Vector result =
        !precedingStates.isEmpty()
            ? null
            : SlidingAggregates.aggregateFrames(aggregate, operands, starts, ends);
    return result != null ? result : frames.aggregateFrames(starts, ends, precedingStates);
  }

  /**
   * Returns for each row the row at {@code bound}.
   *
   * @param shift 0 for the inclusive start of a frame, 1 for its exclusive end
   */
  private int[] findFrameBounds(WindowCall call, WindowCall.Bound bound, int shift) {
    Batch operands = evaluateExpressions(bound.rangeOperands());
    Batch limits = new Batch(operands.rowCount(), operands.columns().reversed());
    long offset = (long) Math.clamp(bound.offset(), -rows.rowCount(), rows.rowCount()) + shift;
    int[] bounds = new int[rows.rowCount()];
    for (int row = 0; row < bounds.length; row++) {
      Cancellation.checkCurrent(row);
      long position =
          switch (bound.kind()) {
            case UNBOUNDED_PRECEDING -> 0;
            case UNBOUNDED_FOLLOWING -> bounds.length;
            case PRECEDING, CURRENT_ROW, FOLLOWING -> {
              if (!bound.rangeOperands().isEmpty()) {
                yield searchRangeBound(row, operands, limits, call.order(), shift);
              }
              yield call.unit() == WindowCall.FrameUnit.ROWS
                  ? row + offset
                  : peers.findStart(row, offset);
            }
          };
      bounds[row] = Math.clamp(position, partitions.getStart(row), partitions.getEnd(row));
    }
    return bounds;
  }

  private int searchRangeBound(int row, Batch keys, Batch limits, List<SortKey> order, int shift) {
    int low = partitions.getStart(row);
    int high = partitions.getEnd(row);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (RowComparator.compareRows(keys, middle, limits, row, order) < shift) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private Batch evaluateExpressions(List<Expression> expressions) {
    return new BatchEvaluator(expressions, columns, context).evaluateBatch(rows);
  }
}
