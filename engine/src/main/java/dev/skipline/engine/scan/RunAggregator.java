package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.vector.DenseKernels;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates rows that are sorted by a key. It looks up one group per <i>run</i> of rows with equal
 * keys, and gives counts and integer sums one state per run.
 */
final class RunAggregator {

  private static final int CAPACITY = RowBlock.MAX_ROWS + ColumnChunk.PAGE_ROWS + 1;

  /** No sum of a block's values of this many bits overflows. */
  private static final int MAX_SUMMED_BITS = 49;

  private final Aggregator aggregator;
  private final List<ChunkExpression> keys;

  /** For a key with a dictionary, its codes. Otherwise null. */
  private final CodedValues.@Nullable Mapped[] codedKeys;

  /** The interned values of each such dictionary, and what identifies it. */
  private final @Nullable Vector[] internedValues;

  private final @Nullable Object[] dictionaryKeys;
  private final List<ChunkInput> inputs = new ArrayList<>();
  private final BlockSplitter splitter;

  private final ScratchArrays scratchArrays = new ScratchArrays();
  private final int[][] codesByKey;

  /** Not 0 for the rows that start a run. */
  private final long[] changes = new long[CAPACITY];

  /** The first row of each run, and then the row count. */
  private final int[] starts = new int[CAPACITY];

  private final int[] runGroups = new int[CAPACITY];
  private final int[] rowGroups = new int[CAPACITY];
  private final long[] prefixSums = new long[CAPACITY];
  private final long[] runLengths = new long[CAPACITY];
  private final long[] runSums = new long[CAPACITY];
  private final long[] zeros = new long[CAPACITY];

  RunAggregator(Aggregator aggregator, ChunkReader reader) {
    this.aggregator = aggregator;
    keys = ChunkExpression.compileAll(aggregator.getKeys(), reader);
    codedKeys = new CodedValues.Mapped[keys.size()];
    internedValues = new Vector[keys.size()];
    dictionaryKeys = new Object[keys.size()];
    codesByKey = new int[keys.size()][CAPACITY];
    List<ChunkExpression> expressions = new ArrayList<>(keys);
    for (AggregateInput input : aggregator.getInputs()) {
      inputs.add(ChunkInput.compile(aggregator, inputs.size(), input, reader));
      expressions.addAll(inputs.getLast().values());
    }
    splitter = BlockSplitter.forBufferedExpressions(expressions);
  }

  /** Whether no aggregate has a FILTER. */
  static boolean supportsInputs(Aggregator aggregator) {
    return aggregator.getInputs().stream()
        .allMatch(input -> input.filter().equals(Expression.TRUE));
  }

  /** Must follow {@link Aggregator#clearGroups}, which drops the interned values. */
  void clearDictionaries() {
    Arrays.fill(dictionaryKeys, null);
  }

  /** Adds rows of the reader's current chunk. */
  void addRows(RowSelection selection) {
    int rowCount = selection.countRows();
    for (int key = 0; key < codedKeys.length; key++) {
      CodedValues.Mapped mapped =
          keys.get(key).prepareChunk(rowCount) instanceof CodedValues.Mapped coded ? coded : null;
      codedKeys[key] = mapped;
      if (mapped != null && !mapped.dictionaryKey().equals(dictionaryKeys[key])) {
        dictionaryKeys[key] = mapped.dictionaryKey();
        internedValues[key] = aggregator.internKeyValues(key, mapped.dictionary());
      }
    }
    inputs.forEach(input -> input.values().forEach(value -> value.prepareChunk(rowCount)));
    selection.forEachBlock(splitter, this::addBlock);
  }

  private void addBlock(RowBlock block) {
    int runCount = assignRuns(block);
    for (int run = 0; run < runCount; run++) {
      runLengths[run] = (long) starts[run + 1] - starts[run];
    }
    Vector lengths = new LongVector(runCount, runLengths, null);
    boolean hasRowGroups = false;
    for (ChunkInput input : inputs) {
      Batch values = input.readValues(block);
      if (values.columns().isEmpty()) {
        aggregator.mergeStates(input.index(), runGroups, new Batch(runCount, List.of(lengths)));
      } else if (input.stateType().kind() == StateType.Kind.SUM
          && values.getColumn(0) instanceof LongVector(int count, long[] addends, boolean[] nulls)
          && nulls == null
          && DenseKernels.fitInBits(addends, count, MAX_SUMMED_BITS)) {
        aggregator.mergeStates(
            input.index(),
            runGroups,
            new Batch(
                runCount,
                List.of(
                    lengths, sumRuns(addends, runCount), new LongVector(runCount, zeros, null))));
      } else {
        if (!hasRowGroups) {
          hasRowGroups = true;
          expandGroups(block.getCount());
        }
        aggregator.addRows(input.index(), rowGroups, values);
      }
    }
  }

  /** Fills {@link #starts} and {@link #runGroups}, and returns the number of runs. */
  private int assignRuns(RowBlock block) {
    int rowCount = block.getCount();
    Arrays.fill(changes, 0, rowCount, 0);
    changes[0] = 1;
    @Nullable Vector[] values = new Vector[codedKeys.length];
    for (int key = 0; key < values.length; key++) {
      CodedValues coded = codedKeys[key];
      if (coded == null) {
        values[key] = keys.get(key).readTransient(block);
        markChanges(requireNonNull(values[key]), rowCount);
      } else {
        coded.readCodes(block, codesByKey[key]);
        markChanges(codesByKey[key], rowCount);
      }
    }
    int runCount = listStarts(rowCount);
    scratchArrays.runReusing(
        () -> aggregator.assignGroups(selectRunKeys(values, runCount), runGroups));
    return runCount;
  }

  /** {@code values} has null for the keys whose {@link #codesByKey} are read. */
  private Batch selectRunKeys(@Nullable Vector[] values, int runCount) {
    List<Vector> runKeys = new ArrayList<>(values.length);
    for (int key = 0; key < values.length; key++) {
      Vector plain = values[key];
      int[] codes = codesByKey[key];
      for (int run = 0; plain == null && run < runCount; run++) {
        codes[run] = codes[starts[run]];
      }
      runKeys.add(
          plain == null
              ? ScratchArrays.selectRows(requireNonNull(internedValues[key]), codes, runCount)
              : ScratchArrays.selectRows(plain, starts, runCount));
    }
    return new Batch(runCount, runKeys);
  }

  /** Each row of a key that is not an integer, or may be NULL, is a run of its own. */
  private void markChanges(Vector key, int rowCount) {
    if (!(key instanceof LongVector numbers) || numbers.nulls() != null) {
      Arrays.fill(changes, 0, rowCount, 1);
      return;
    }
    long[] values = numbers.values();
    for (int row = 1; row < rowCount; row++) {
      changes[row] |= values[row] ^ values[row - 1];
    }
  }

  private void markChanges(int[] codes, int rowCount) {
    for (int row = 1; row < rowCount; row++) {
      changes[row] |= codes[row] ^ codes[row - 1];
    }
  }

  private int listStarts(int rowCount) {
    int runCount = 0;
    for (int row = 0; row < rowCount; row++) {
      starts[runCount] = row;
      runCount += (int) ((changes[row] | -changes[row]) >>> 63);
    }
    starts[runCount] = rowCount;
    return runCount;
  }

  private Vector sumRuns(long[] addends, int runCount) {
    long sum = 0;
    for (int row = 0, rowCount = starts[runCount]; row < rowCount; row++) {
      sum += addends[row];
      prefixSums[row + 1] = sum;
    }
    for (int run = 0; run < runCount; run++) {
      runSums[run] = prefixSums[starts[run + 1]] - prefixSums[starts[run]];
    }
    return new LongVector(runCount, runSums, null);
  }

  private void expandGroups(int rowCount) {
    for (int row = 0, run = -1; row < rowCount; row++) {
      run += (int) ((changes[row] | -changes[row]) >>> 63);
      rowGroups[row] = runGroups[run];
    }
  }
}
