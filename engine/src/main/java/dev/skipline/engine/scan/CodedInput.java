package dev.skipline.engine.scan;

import dev.skipline.core.type.DataType;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.Vectors;
import org.jspecify.annotations.Nullable;

/** Feeds one input of an aggregator from the codes of its only argument, without decoding rows. */
sealed interface CodedInput permits CodedSums, FirstOccurrences {
  /** Returns null if the aggregate, which has one argument, gains nothing from codes. */
  static @Nullable CodedInput create(Aggregator aggregator, int input, ScanWorkerMemory memory) {
    StateType type = aggregator.getStateType(input);

    return switch (type.kind()) {
      case DISTINCT_VALUES, DISTINCT_SKETCH -> new FirstOccurrences(aggregator, input, memory);
      case MIN, MAX ->
          Vectors.hasSortKeys(type.valueType())
              ? null
              : new FirstOccurrences(aggregator, input, memory);
      case SUM ->
          type.valueType().equals(DataType.NUMERIC) && !aggregator.mergesInput()
              ? new CodedSums(aggregator, input, memory)
              : null;
      default -> null;
    };
  }

  /** {@code chunkValues} is null if the argument has no codes in the current chunk. */
  void prepareChunk(@Nullable CodedValues chunkValues);

  /** Adds the rows of {@code block}, or returns false and adds none. */
  boolean addRows(RowBlock block, int[] groupIds);

  /** Moves what it has held back to the aggregator. This reads no segment. */
  default void flushStates() {}
}
