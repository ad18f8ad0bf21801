package dev.skipline.engine.aggregate;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Adds values that each stand for many rows, as a rollup's keys do. It doubles the state of one row
 * by merging it with itself, and adds the powers of two that make up the row count.
 */
final class RepeatedValues {
  /** Bounds the temporary states, of which each row has one. */
  private static final int BLOCK_ROW_COUNT = 256;

  private RepeatedValues() {}

  /**
   * Adds {@code rows} to {@code target}.
   *
   * @param rows the aggregate's arguments, then how often each row occurs
   */
  static void addRows(
      Accumulator target, StateType type, int[] groupIds, Batch rows, MemoryBudget budget) {
    int countColumn = rows.columns().size() - 1;
    Batch values = new Batch(rows.rowCount(), rows.columns().subList(0, countColumn));
    if (type.kind() == StateType.Kind.DISTINCT_SKETCH) {
      target.addValues(groupIds, values);
      return;
    }
    long[] counts = Accumulator.getLongs(rows, countColumn);
    for (int start = 0; start < rows.rowCount(); start += BLOCK_ROW_COUNT) {
      int rowCount = Math.min(BLOCK_ROW_COUNT, rows.rowCount() - start);
      Batch block = values.sliceRows(start, rowCount);
      Batch states =
          buildStates(type, rowCount, budget, (single, ids) -> single.addValues(ids, block));
      int[] sourceRows = Vectors.createSequence(start, rowCount);
      for (int bit = 0; sourceRows.length > 0; bit++) {
        int shift = bit;
        int[] added = findIndexes(sourceRows, row -> ((counts[row] >>> shift) & 1) != 0);
        target.mergeStates(
            selectElements(groupIds, selectElements(sourceRows, added)),
            states.selectRows(added, added.length));
        // Doubling a state beyond its row count could overflow.
        int[] remaining = findIndexes(sourceRows, row -> (counts[row] >>> shift) > 1);
        states = doubleStates(type, states.selectRows(remaining, remaining.length), budget);
        sourceRows = selectElements(sourceRows, remaining);
      }
    }
  }

  private static Batch doubleStates(StateType type, Batch states, MemoryBudget budget) {
    return buildStates(
        type,
        states.rowCount(),
        budget,
        (doubled, ids) -> {
          doubled.mergeStates(ids, states);
          doubled.mergeStates(ids, states);
        });
  }

  /** Returns the states of {@code groupCount} groups, whose IDs {@code inputProvider} receives. */
  private static Batch buildStates(
      StateType type,
      int groupCount,
      MemoryBudget budget,
      BiConsumer<Accumulator, int[]> inputProvider) {
    try (MemoryReservation memory = new MemoryReservation(budget)) {
      Accumulator accumulator = type.createAccumulator(memory);
      accumulator.ensureCapacity(groupCount);
      inputProvider.accept(accumulator, Vectors.createSequence(0, groupCount));
      return new Batch(groupCount, accumulator.buildStates(0, groupCount));
    }
  }

  private static int[] findIndexes(int[] elements, IntPredicate predicate) {
    return IntStream.range(0, elements.length)
        .filter(index -> predicate.test(elements[index]))
        .toArray();
  }

  private static int[] selectElements(int[] elements, int[] indexes) {
    return Arrays.stream(indexes).map(index -> elements[index]).toArray();
  }
}
