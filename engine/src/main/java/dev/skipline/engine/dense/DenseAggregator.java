package dev.skipline.engine.dense;

import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Pre-aggregates one chunk by dense key code, so that a row costs no group lookup and no overflow
 * check. A code has up to {@link #MAX_REPLICAS} slots that consecutive rows use in turn; otherwise
 * each row of a frequent code would wait for the store of the row before it.
 */
public final class DenseAggregator {
  static final int MAX_REPLICAS = 8;

  /** Keeps replicated states within the L1 cache. */
  private static final int MAX_REPLICATED_SLOTS = 1024;

  private static final int MIN_ROW_COUNT = 256;

  /** The codes that have rows, and for each input the states of those codes. */
  public record Result(int[] codes, List<Batch> states) {}

  private final List<@Nullable SlotAccumulator> accumulatorsByInput = new ArrayList<>();
  private final List<SlotAccumulator> active = new ArrayList<>();
  private int codeCount;
  private int replicaCount;

  /** An active sum, which counts the rows for free. */
  private @Nullable LongSumSlots countingSum;

  private long[] packedCounts = {};

  public DenseAggregator(Aggregator aggregator) {
    for (int input = 0, count = aggregator.getInputs().size(); input < count; input++) {
      accumulatorsByInput.add(
          aggregator.mergesInput() ? null : createAccumulator(aggregator.getStateType(input)));
    }
  }

  private static @Nullable SlotAccumulator createAccumulator(StateType type) {
    if (!Vectors.hasSortKeys(type.valueType())) {
      return null;
    }
    return switch (type.kind()) {
      case COUNT -> new SlotAccumulator();
      case SUM ->
          type.valueType().getRepresentation() == Representation.LONG
              ? new LongSumSlots()
              : new DoubleSumSlots();
      case MIN, MAX -> new ExtremeSlots(type.valueType(), type.kind() == StateType.Kind.MAX);
      default -> null;
    };
  }

  /** Starts a chunk, unless an input is unsupported or the codes are too many for the rows. */
  public boolean beginChunk(int[] inputs, int newCodeCount, int rowCount) {
    if (rowCount < MIN_ROW_COUNT || newCodeCount > rowCount / 2) {
      return false;
    }
    codeCount = newCodeCount;
    replicaCount =
        Math.clamp(
            Integer.highestOneBit(Math.min(MAX_REPLICATED_SLOTS, rowCount / 16) / codeCount),
            1,
            MAX_REPLICAS);
    active.clear();
    countingSum = null;
    for (int input : inputs) {
      SlotAccumulator accumulator = accumulatorsByInput.get(input);
      if (accumulator == null) {
        return false;
      }
      accumulator.resetSlots(codeCount * replicaCount);
      active.add(accumulator);
      countingSum = accumulator instanceof LongSumSlots sum ? sum : countingSum;
    }
    if (countingSum == null) {
      packedCounts = SlotAccumulator.fillSlots(packedCounts, codeCount * replicaCount, 0);
    }
    return true;
  }

  /**
   * Adds a block of rows.
   *
   * @param codes the code of each row, which is overwritten; null if there is only one code
   * @param valuesByInput the values by index into the chunk's inputs; null for {@code count(*)}
   */
  public void addRows(
      int @Nullable [] codes, int rowCount, IntFunction<@Nullable Vector> valuesByInput) {
    if (codes != null && replicaCount > 1) {
      DenseKernels.spreadOverReplicas(codes, rowCount, replicaCount);
    }
    if (countingSum == null) {
      DenseKernels.addConstant(codes, rowCount, 1L << LongSumSlots.COUNT_SHIFT, packedCounts);
    }
    for (int input = 0; input < active.size(); input++) {
      Vector values = valuesByInput.apply(input);
      if (values != null) {
        active.get(input).addValues(codes, values);
      }
    }
  }

  /** Returns the chunk's states, or null if its rows must be aggregated the general way. */
  public @Nullable Result endChunk() {
    OccupiedCodes occupied = findOccupiedCodes();
    List<Batch> states = new ArrayList<>(active.size());
    for (SlotAccumulator accumulator : active) {
      List<Vector> columns = accumulator.buildStates(occupied);
      if (columns == null) {
        return null;
      }
      states.add(new Batch(occupied.getCount(), columns));
    }
    return new Result(occupied.codes(), states);
  }

  private OccupiedCodes findOccupiedCodes() {
    long[] packed = countingSum == null ? packedCounts : countingSum.getPackedSums();
    int[] codes = new int[codeCount];
    long[] rowCounts = new long[codeCount];
    int count = 0;
    for (int code = 0; code < codeCount; code++) {
      long total = OccupiedCodes.sumRange(packed, code * replicaCount, replicaCount);
      long rowCount = (total + (1L << (LongSumSlots.COUNT_SHIFT - 1))) >>> LongSumSlots.COUNT_SHIFT;
      codes[count] = code;
      rowCounts[count] = rowCount;
      count += (int) (-rowCount >>> 63);
    }
    return new OccupiedCodes(
        Arrays.copyOf(codes, count), Arrays.copyOf(rowCounts, count), replicaCount);
  }
}
