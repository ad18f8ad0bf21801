package dev.skipline.engine.scan;

import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.dense.DenseAggregator;
import org.jspecify.annotations.Nullable;

/** Pre-aggregates rows by the combination of their key codes, without looking up their groups. */
final class CodeSlotStrategy implements AggregationStrategy {
  /** The most bytes of one slot, and of the slots of all inputs. */
  private static final long SLOT_BYTES = 24;

  private static final long MAX_SLOT_ARRAY_BYTES = 32 << 20;

  private final int inputCount;
  private final GroupAssigner groups;
  private final RecordedCombinations combinations;
  private final DenseAggregator slots;
  private final AccumulatorStrategy fallback;

  /** Whether the slots took every block of the last pass. */
  private boolean holdsWholePass;

  CodeSlotStrategy(
      Aggregator aggregator,
      GroupAssigner groups,
      RecordedCombinations combinations,
      AccumulatorStrategy fallback) {
    this.combinations = combinations;
    inputCount = aggregator.getInputs().size();
    this.groups = groups;
    slots = new DenseAggregator(aggregator, codes -> groups.mapCombinations(codes, codes.length));
    this.fallback = fallback;
  }

  /** Returns the bytes of the slots of all inputs for the current chunk; 0 if it gets no slots. */
  static long estimateBytes(int inputCount, GroupAssigner groups) {
    return allowsSlots(inputCount, groups) ? countSlotBytes(inputCount, groups) : 0;
  }

  private static boolean allowsSlots(int inputCount, GroupAssigner groups) {
    return groups.isDense() && countSlotBytes(inputCount, groups) <= MAX_SLOT_ARRAY_BYTES;
  }

  private static long countSlotBytes(int inputCount, GroupAssigner groups) {
    return SLOT_BYTES * inputCount * groups.getCombinationCount();
  }

  @Override
  public boolean addRows(AggregationPass pass) {
    if (pass.isUniform()
        || !allowsSlots(inputCount, groups)
        || !slots.beginRows(
            pass.listInputIndexes(), groups.getCombinationCount(), pass.rowCount())) {
      return false;
    }
    holdsWholePass = true;
    pass.forEachBlock(block -> {
      if (!slots.addArguments(
          combinations.readCombinations(block), block.getCount(), pass.listArguments(block))) {
        holdsWholePass = false;
        fallback.addBlock(pass, block, pass.assignGroups(block));
      }
    });
    return true;
  }

  @Override
  public int @Nullable [] listPassGroups() {
    return holdsWholePass ? slots.listRecentGroups() : null;
  }

  @Override
  public void flushCodeStates() {
    slots.flushStates();
  }
}
