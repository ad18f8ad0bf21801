package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the arguments of one input of an aggregator from chunks.
 *
 * @param index the index of the input in the aggregator
 * @param coded null if the input gains nothing from the codes of its argument
 * @param mergesStates whether the arguments are stored states
 * @param hexText set for a set of the strings of a column
 */
record ChunkInput(
    int index,
    StateType stateType,
    List<ChunkExpression> values,
    @Nullable CodedInput coded,
    boolean mergesStates,
    @Nullable HexTextReader hexText) {

  static ChunkInput compile(
      Aggregator aggregator, int index, AggregateInput input, ChunkReader reader) {
    List<ChunkExpression> values = ChunkExpression.compileAll(input.values(), reader);
    StateType type = aggregator.getStateType(index);
    ColumnReader column = values.size() == 1 ? values.getFirst().findPlainColumn() : null;
    boolean collectsText =
        type.kind() == StateType.Kind.DISTINCT_VALUES
            && !type.boxed()
            && !Vectors.hasSortKeys(type.valueType())
            && !aggregator.mergesInput();
    return new ChunkInput(
        index,
        type,
        values,
        values.size() == 1 ? CodedInput.create(aggregator, index, reader.getMemory()) : null,
        aggregator.mergesInput(),
        column != null && collectsText && reader.isPruningEnabled()
            ? new HexTextReader(column, reader.getMemory())
            : null);
  }

  /** Prepares for {@code rowCount} rows of the reader's current chunk. */
  void prepareChunk(int rowCount) {
    for (ChunkExpression value : values) {
      CodedValues codedValues = value.prepareChunk(rowCount);
      if (coded != null) {
        coded.prepareChunk(codedValues);
      }
    }
  }

  /** Returns the column that is the only argument, or null. */
  @Nullable ColumnReader findPlainColumn() {
    return values.size() == 1 ? values.getFirst().findPlainColumn() : null;
  }

  /** Whether the input only counts the values that are not NULL. */
  boolean countsValues() {
    return stateType.kind() == StateType.Kind.COUNT && !mergesStates;
  }

  /**
   * Whether the input ignores NULLs and duplicates, and its column has packed words but no codes.
   */
  boolean readsPackedText() {
    ColumnReader column = findPlainColumn();
    return column != null
        && coded instanceof FirstOccurrences
        && !mergesStates
        && column.accessPages(0).getCodeCount() == 0
        && column.accessPages(0).findPackedText() != null;
  }

  Batch readValues(RowBlock block) {
    List<Vector> vectors = new ArrayList<>(values.size());
    for (ChunkExpression value : values) {
      Vector words =
          stateType.kind() == StateType.Kind.DISTINCT_VALUES && !stateType.boxed() && !mergesStates
              ? value.readNumericText(block)
              : null;
      if (words != null) {
        vectors.add(words);
        continue;
      }
      Batch hexWords = hexText == null ? null : hexText.readWords(block);
      if (hexWords != null) {
        return hexWords;
      }
      // An accumulator may retain the bytes of a serialized state.
      boolean isRetained = mergesStates && !value.getTextColumns().isEmpty();
      vectors.add(isRetained ? value.readVector(block) : value.readTransient(block));
    }
    return new Batch(block.getCount(), vectors);
  }

  /** Moves what {@link #coded} has held back to the aggregator. */
  void flushStates() {
    if (coded != null) {
      coded.flushStates();
    }
  }
}
