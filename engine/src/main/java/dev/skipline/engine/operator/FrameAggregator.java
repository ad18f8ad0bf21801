package dev.skipline.engine.operator;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Evaluates any aggregate over window frames with a segment tree of partial aggregates: level
 * {@code k} has one state per {@code 2^k} rows, and a frame merges at most two states per level.
 */
final class FrameAggregator {
  private final AggregateCall aggregate;
  private final Batch input;
  private final OperatorContext context;
  private final ScanOutput.Groups groups;

  /** The arguments of {@code aggregate} refer to the columns of {@code input} by index. */
  FrameAggregator(AggregateCall aggregate, Batch input, OperatorContext context) {
    this.aggregate = aggregate;
    this.input = input;
    this.context = context;
    this.groups =
        new ScanOutput.Groups(
            List.of(new ColumnReference(input.columns().size(), DataType.BIGINT)),
            List.of(aggregate));
  }

  /** Returns for each row the aggregate of its partition. */
  Vector aggregatePartitions(SortedRuns partitions) {
    try (Aggregator aggregator = new Aggregator(groups, context.memory())) {
      List<Vector> columns =
          concatenate(
              input.columns(), List.of(LongVector.of(Vectors.widenToLongs(partitions.runOfRow()))));
      aggregator.addInput(columns::get, input.rowCount());
      return buildResults(aggregator).selectRows(partitions.runOfRow(), input.rowCount());
    }
  }

  private Vector buildResults(Aggregator aggregator) {
    return Vectors.concatenateBatches(
            List.of(DataType.BIGINT, aggregate.type()), aggregator.buildFinalBatches())
        .getColumn(1);
  }

  /**
   * Returns for each row the aggregate of the input rows from its start to before its end, after
   * the rows of {@code precedingStates}, which are partials without keys.
   */
  Vector aggregateFrames(int[] rowStarts, int[] rowEnds, List<Batch> precedingStates) {
    IntArrayList starts = new IntArrayList();
    IntArrayList ends = new IntArrayList();
    int[] frameOfRow = new int[input.rowCount()];
    for (int row = 0; row < frameOfRow.length; row++) {
      if (row == 0 || rowStarts[row] != rowStarts[row - 1] || rowEnds[row] != rowEnds[row - 1]) {
        starts.add(rowStarts[row]);
        ends.add(rowEnds[row]);
      }
      frameOfRow[row] = starts.size() - 1;
    }
    try (MemoryBudget memory = new MemoryBudget("window", Long.MAX_VALUE, context.memory())) {
      Aggregator frames = new Aggregator(groups, memory);
      frames.mergePartial(createEmptyStates(starts.size(), memory));
      for (Batch states : precedingStates) {
        Vector keys = LongVector.of(LongStream.range(0, starts.size()).toArray());
        Batch repeated = states.selectRows(new int[keys.size()], keys.size());
        memory.reserveBytes(repeated.estimateCopyBytes(0, keys.size()));
        frames.mergePartial(new Batch(keys.size(), concatenate(List.of(keys), repeated.columns())));
      }
      mergeFrames(frames, starts.toIntArray(), ends.toIntArray(), memory);
      return buildResults(frames).selectRows(frameOfRow, frameOfRow.length);
    }
  }

  /** Merges each frame's states in row order, on which array_agg and string_agg depend. */
  private void mergeFrames(Aggregator frames, int[] starts, int[] ends, MemoryBudget memory) {

    Deque<Batch> rightStates = new ArrayDeque<>();
    Batch level =
        buildStates(groups, aggregator -> addKeyedRows(aggregator, input.rowCount()), memory);
    while (!Arrays.equals(starts, ends)) {
      context.cancellation().throwIfCanceled();
      frames.mergePartial(removeEdgeStates(level, starts, ends, true));
      Batch right = removeEdgeStates(level, starts, ends, false);
      memory.reserveBytes(right.estimateBytes());
      rightStates.push(right);
      Arrays.setAll(starts, frame -> starts[frame] / 2);
      Arrays.setAll(ends, frame -> ends[frame] / 2);
      Batch pairs =
          replaceKeys(level, LongStream.range(0, level.rowCount()).map(node -> node / 2).toArray());
      level = buildStates(groups, aggregator -> aggregator.mergePartial(pairs), memory);
    }
    rightStates.forEach(frames::mergePartial);
  }

  /** Returns the states of empty frames, which create the groups in frame order. */
  private Batch createEmptyStates(int frameCount, MemoryBudget memory) {
    AggregateCall filtered =
        new AggregateCall(
            aggregate.function(),
            aggregate.arguments(),
            aggregate.distinct(),
            Expression.FALSE,
            aggregate.type());
    return buildStates(
        new ScanOutput.Groups(groups.keys(), List.of(filtered)),
        aggregator -> addKeyedRows(aggregator, frameCount),
        memory);
  }

  /** Adds each of the first {@code rowCount} input rows as its own group. */
  private void addKeyedRows(Aggregator aggregator, int rowCount) {
    List<Vector> columns =
        new ArrayList<>(input.selectRows(Vectors.createSequence(0, rowCount), rowCount).columns());
    columns.add(LongVector.of(LongStream.range(0, rowCount).toArray()));
    aggregator.addInput(columns::get, rowCount);
  }

  /** Makes one end of each range even, and returns the excluded states keyed by their frames. */
  private static Batch removeEdgeStates(Batch level, int[] starts, int[] ends, boolean atStart) {
    IntArrayList nodes = new IntArrayList();
    LongArrayList frames = new LongArrayList();
    for (int frame = 0; frame < starts.length; frame++) {
      if (starts[frame] < ends[frame] && (atStart ? starts[frame] : ends[frame]) % 2 == 1) {
        nodes.add(atStart ? starts[frame]++ : --ends[frame]);
        frames.add(frame);
      }
    }
    return replaceKeys(level.selectRows(nodes.elements(), nodes.size()), frames.toLongArray());
  }

  private static Batch buildStates(
      ScanOutput.Groups groups, Consumer<Aggregator> producer, MemoryBudget memory) {
    try (Aggregator aggregator = new Aggregator(groups, memory)) {
      producer.accept(aggregator);
      return requireNonNull(
          RowCollector.tryCollectRows(
              BatchCursor.of(aggregator.buildPartialBatches()),
              AggregateStates.getPartialTypes(groups),
              Integer.MAX_VALUE,
              Long.MAX_VALUE,
              memory));
    }
  }

  private static Batch replaceKeys(Batch states, long[] keys) {
    List<Vector> columns = new ArrayList<>(states.columns());
    columns.set(0, LongVector.of(keys));
    return new Batch(keys.length, columns);
  }
}
