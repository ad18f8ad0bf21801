package dev.skipline.engine.dense;

import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Pre-aggregates rows by dense key code, so that a row costs no group lookup and no overflow check.
 * A code has up to {@link #MAX_REPLICAS} slots that consecutive rows use in turn; otherwise each
 * row of a frequent code would wait for the store of the row before it. The slots are kept from
 * chunk to chunk while the codes keep their meaning.
 */
public final class DenseAggregator {
  static final int MAX_REPLICAS = 8;

  /** The most rows between two flushes. */
  static final int MAX_ROW_COUNT = 1 << 20;

  /** Keeps replicated states within the L1 cache. */
  private static final int MAX_REPLICATED_SLOTS = 1024;

  private static final int MAX_CODE_COUNT = 1 << 17;
  private static final int MIN_ROW_COUNT = 128;
  private static final int MIN_ROWS_PER_CODE = 4;

  /** Up to this many codes are counted faster by one SIMD pass each than by a scalar pass. */
  private static final int MAX_SIMD_COUNTED_CODES = 12;

  private final Aggregator aggregator;
  private final UnaryOperator<int[]> groupsByCodes;
  private final List<SlotAccumulator> accumulators = new ArrayList<>();
  private int[] inputs = {};
  private boolean supportsInputs = true;
  private int codeCount;
  private int replicaCount;

  /** The rows announced since the slots were reset; 0 if the slots are not in use. */
  private int heldRowCount;

  /** The rows announced since the codes changed. */
  private long offeredRowCount;

  /** A sum, which counts the rows for free. */
  private @Nullable LongSumSlots countingSum;

  private long[] packedCounts = {};

  /**
   * {@code groupsByCodes} returns the group ID of each code, at the front of an array that it may
   * reuse.
   */
  public DenseAggregator(Aggregator aggregator, UnaryOperator<int[]> groupsByCodes) {
    this.aggregator = aggregator;
    this.groupsByCodes = groupsByCodes;
  }

  /**
   * Prepares for {@code rowCount} rows of the aggregator's inputs {@code newInputs}, and returns
   * false if an input is unsupported or the codes are too many for the rows. The caller must call
   * {@link #flushStates} before the number or the meaning of the codes changes.
   */
  public boolean beginRows(int[] newInputs, int newCodeCount, int rowCount) {
    if (!Arrays.equals(inputs, newInputs)) {
      mergeSlots();
      createAccumulators(newInputs);
    } else if (heldRowCount + rowCount > MAX_ROW_COUNT) {
      mergeSlots();
    }
    offeredRowCount += rowCount;
    if (heldRowCount == 0) {
      if (!supportsInputs
          || newCodeCount > MAX_CODE_COUNT
          || offeredRowCount < Math.max(MIN_ROW_COUNT, MIN_ROWS_PER_CODE * newCodeCount)) {
        return false;
      }
      resetSlots(newCodeCount, rowCount);
    }
    heldRowCount += rowCount;
    return true;
  }

  private void createAccumulators(int[] newInputs) {
    inputs = newInputs;
    accumulators.clear();
    countingSum = null;
    for (int input : inputs) {
      SlotAccumulator accumulator =
          aggregator.mergesInput() ? null : createAccumulator(aggregator.getStateType(input));
      if (accumulator != null) {
        accumulators.add(accumulator);
        countingSum = accumulator instanceof LongSumSlots sum ? sum : countingSum;
      }
    }
    supportsInputs = accumulators.size() == inputs.length;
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

  private void resetSlots(int newCodeCount, int rowCount) {
    codeCount = newCodeCount;
    replicaCount =
        codeCount == 1
            ? MAX_REPLICAS
            : Math.clamp(
                Integer.highestOneBit(Math.min(MAX_REPLICATED_SLOTS, rowCount / 4) / codeCount),
                1,
                MAX_REPLICAS);
    for (SlotAccumulator accumulator : accumulators) {
      accumulator.resetSlots(codeCount * replicaCount);
    }
    if (countingSum == null) {
      packedCounts = SlotAccumulator.fillSlots(packedCounts, codeCount * replicaCount, 0);
    }
  }

  /**
   * Adds a block of rows, or changes nothing and returns false if a value needs an overflow check.
   *
   * @param codes the code of each row, which is overwritten; null if there is only one code
   * @param values the values of each input; no column for {@code count(*)}
   */
  public boolean addRows(int @Nullable [] codes, int rowCount, List<Batch> values) {
    boolean hasValues = false;
    for (int input = 0; input < inputs.length; input++) {
      for (Vector vector : values.get(input).columns()) {
        if (!accumulators.get(input).acceptsValues(vector)) {
          return false;
        }
        hasValues = true;
      }
    }
    long countUnit = 1L << LongSumSlots.COUNT_SHIFT;
    boolean needsCount = countingSum == null;
    if (needsCount && codes != null && codeCount <= MAX_SIMD_COUNTED_CODES) {
      for (int code = 0, remaining = rowCount; remaining > 0; code++) {
        int count =
            code == codeCount - 1 ? remaining : DenseKernels.countEqual(codes, rowCount, code);
        packedCounts[code * replicaCount] += count * countUnit;
        remaining -= count;
      }
      needsCount = false;
    }
    if (codes != null && replicaCount > 1 && (needsCount || hasValues)) {
      DenseKernels.spreadOverReplicas(codes, rowCount, replicaCount);
    }
    if (needsCount) {
      DenseKernels.addConstant(codes, rowCount, countUnit, packedCounts);
    }
    for (int input = 0; input < inputs.length; input++) {
      for (Vector vector : values.get(input).columns()) {
        accumulators.get(input).addValues(codes, vector);
      }
    }
    return true;
  }

  /** Moves the states to the aggregator, and returns the IDs of their groups. */
  public int[] flushStates() {
    offeredRowCount = 0;
    return mergeSlots();
  }

  private int[] mergeSlots() {
    if (heldRowCount == 0) {
      return IntArrays.EMPTY_ARRAY;
    }
    heldRowCount = 0;
    OccupiedCodes occupied = findOccupiedCodes();
    int[] groupIds = Arrays.copyOf(groupsByCodes.apply(occupied.codes()), occupied.getCount());
    for (int input = 0; input < inputs.length; input++) {
      aggregator.mergeStates(
          inputs[input],
          groupIds,
          new Batch(occupied.getCount(), accumulators.get(input).buildStates(occupied)));
    }
    return groupIds;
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
