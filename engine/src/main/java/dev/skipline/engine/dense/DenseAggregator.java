package dev.skipline.engine.dense;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.KeyRange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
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

  /** The most rows of one code between two flushes. */
  static final int MAX_ROW_COUNT = 1 << 20;

  /** Keeps replicated states within the L1 cache. */
  private static final int MAX_REPLICATED_SLOTS = 1024;

  private static final int MAX_CODE_COUNT = 1 << 18;
  private static final int MIN_ROW_COUNT = 128;

  /** The keys and states of so many codes stay in the CPU cache while they are merged. */
  private static final int MERGED_CODE_COUNT = 4096;

  /** Clearing and searching this many slots costs as much as a row saves by its slot. */
  private static final int MAX_CODES_PER_ROW = 2;

  private final Aggregator aggregator;
  private final UnaryOperator<int[]> groupsByCodes;
  private final List<SlotAccumulator> accumulators = new ArrayList<>();
  private final SlotRows rows = new SlotRows();
  private int[] inputs = {};
  private boolean supportsInputs = true;
  private int codeCount;
  private int replicaCount;

  /** Bounds the rows of any code since the slots were reset; 0 if the slots are not in use. */
  private int heldRowCount;

  /** The rows announced since the codes changed, and for the codes before, which predict them. */
  private long offeredRowCount;

  private long lastOfferedRowCount;

  /** A sum, which counts the rows for free. */
  private @Nullable RowCounter countingSum;

  private long[] rowCounts = {};
  private int[] occupiedCodes = {};
  private long[] occupiedRowCounts = {};

  /** The row count of each code at the last {@link #listRecentGroups}; empty before it. */
  private long[] listedCounts = LongArrays.EMPTY_ARRAY;

  /**
   * {@code groupsByCodes} returns the group ID of each code, at the front of an array that it may
   * reuse.
   */
  public DenseAggregator(Aggregator aggregator, UnaryOperator<int[]> groupsByCodes) {
    this.aggregator = aggregator;
    this.groupsByCodes = groupsByCodes;
  }

  /** Whether sums by so few codes are computed in SIMD lanes. */
  public static boolean hasMaskedPasses(int codeCount) {
    return codeCount <= SlotRows.MAX_MASKED_CODES;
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
      heldRowCount = (int) Math.max(1, findMaxRowCount());
      if (heldRowCount > MAX_ROW_COUNT / 2) {
        mergeSlots();
      }
    }
    offeredRowCount += rowCount;
    if (heldRowCount == 0) {
      if (!supportsInputs
          || newCodeCount > MAX_CODE_COUNT
          || Math.max(offeredRowCount, lastOfferedRowCount)
              < Math.max(MIN_ROW_COUNT, newCodeCount / MAX_CODES_PER_ROW)) {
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
    for (SlotAccumulator accumulator : accumulators) {
      if (countingSum == null && accumulator instanceof DoubleSumSlots sum) {
        countingSum = sum.startCounting();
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
      rowCounts = SlotAccumulator.fillSlots(rowCounts, codeCount * replicaCount, 0);
    }
    listedCounts = LongArrays.EMPTY_ARRAY;
  }

  /**
   * Adds a block of rows, or changes nothing and returns false if a value needs an overflow check.
   *
   * @param codes the code of each row, which is overwritten; null if there is only one code
   * @param values the values of each input; no column for {@code count(*)}
   */
  public boolean addRows(int @Nullable [] codes, int rowCount, List<Batch> values) {
    List<SlotArgument> arguments = new ArrayList<>(values.size());
    values.forEach(batch -> arguments.add(() -> batch));
    return addArguments(codes, rowCount, arguments);
  }

  /** Like {@link #addRows}, and reads each argument in the narrowest form that it has. */
  public boolean addArguments(int @Nullable [] codes, int rowCount, List<SlotArgument> arguments) {
    rows.beginBlock(codes, rowCount, codeCount, replicaCount);
    @Nullable Batch[] values = new Batch[inputs.length];
    for (int input = 0; input < inputs.length; input++) {
      KeyRange range = arguments.get(input).findKeyRange();
      if (range == null || !accumulators.get(input).acceptsOffsets(range, rows)) {
        Batch batch = arguments.get(input).readValues();
        if (!batch.columns().stream().allMatch(accumulators.get(input)::acceptsValues)) {
          return false;
        }
        values[input] = batch;
      }
    }
    if (inputs.length == 0) {
      rows.markCodes(rowCounts);
    } else if (countingSum == null) {
      rows.addRowCounts(rowCounts);
    }
    for (int input = 0; input < inputs.length; input++) {
      SlotArgument argument = arguments.get(input);
      Batch batch = values[input];
      if (batch == null) {
        accumulators
            .get(input)
            .addOffsets(rows, argument.readOffsets(), requireNonNull(argument.findKeyRange()));
      } else if (!batch.columns().isEmpty()) {
        accumulators.get(input).addValues(rows, batch.getColumn(0));
      }
    }
    return true;
  }

  private long countRows(int code) {
    return countingSum == null
        ? OccupiedCodes.sumRange(rowCounts, code * replicaCount, replicaCount)
        : countingSum.countRows(code * replicaCount, replicaCount);
  }

  private long findMaxRowCount() {
    long maxRowCount = 0;
    for (int code = 0; code < codeCount; code++) {
      maxRowCount = Math.max(maxRowCount, countRows(code));
    }
    return maxRowCount;
  }

  /** Returns the groups of the rows that were added since the last call or flush. */
  public int[] listRecentGroups() {
    listedCounts = LongArrays.grow(listedCounts, codeCount);
    int[] codes = new int[codeCount];
    int count = 0;
    for (int code = 0; code < codeCount; code++) {
      long rowCount = countRows(code);
      codes[count] = code;
      count += (int) ((listedCounts[code] - rowCount) >>> 63);
      listedCounts[code] = rowCount;
    }
    return Arrays.copyOf(groupsByCodes.apply(Arrays.copyOf(codes, count)), count);
  }

  /** Moves the states to the aggregator. */
  public void flushStates() {
    lastOfferedRowCount = offeredRowCount > 0 ? offeredRowCount : lastOfferedRowCount;
    offeredRowCount = 0;
    mergeSlots();
  }

  private void mergeSlots() {
    if (heldRowCount == 0) {
      return;
    }
    heldRowCount = 0;
    for (int first = 0; first < codeCount; first += MERGED_CODE_COUNT) {
      OccupiedCodes occupied =
          findOccupiedCodes(first, Math.min(codeCount, first + MERGED_CODE_COUNT));
      if (occupied.getCount() > 0) {
        mergeCodes(occupied);
      }
    }
  }

  private void mergeCodes(OccupiedCodes occupied) {
    int[] groupIds = Arrays.copyOf(groupsByCodes.apply(occupied.codes()), occupied.getCount());
    for (int input = 0; input < inputs.length; input++) {
      aggregator.mergeStates(
          inputs[input],
          groupIds,
          new Batch(occupied.getCount(), accumulators.get(input).buildStates(occupied)));
    }
  }

  private OccupiedCodes findOccupiedCodes(int firstCode, int endCode) {
    occupiedCodes = IntArrays.grow(occupiedCodes, endCode - firstCode, 0);
    occupiedRowCounts = LongArrays.grow(occupiedRowCounts, endCode - firstCode, 0);
    int[] codes = occupiedCodes;
    long[] codeRowCounts = occupiedRowCounts;
    int count = 0;
    for (int code = firstCode; code < endCode; code++) {
      long rowCount = countRows(code);
      codes[count] = code;
      codeRowCounts[count] = rowCount;
      count += (int) (-rowCount >>> 63);
    }
    return new OccupiedCodes(
        Arrays.copyOf(codes, count), Arrays.copyOf(codeRowCounts, count), replicaCount);
  }
}
