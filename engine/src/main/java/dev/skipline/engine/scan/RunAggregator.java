package dev.skipline.engine.scan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.FilterTranslator;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates rows that are sorted by a key. It looks up one group per <i>run</i> of rows with equal
 * keys, and gives counts and integer sums one state per run.
 */
final class RunAggregator {

  private static final int CAPACITY = RowBlock.MAX_ROWS + ColumnChunk.PAGE_ROWS + 1;

  /** No sum of a block's values of this many bits overflows. */
  private static final int MAX_SUMMED_BITS = 49;

  /** The inputs of one FILTER, which have their own pass over the rows that it keeps. */
  private record InputSet(@Nullable ChunkFilter filter, List<ChunkInput> inputs) {}

  private final Aggregator aggregator;
  private final List<ChunkExpression> keys;

  /** For a key with a dictionary, its codes. Otherwise null. */
  private final CodedValues.@Nullable Mapped[] codedKeys;

  /** The interned values of each such dictionary, and what identifies it. */
  private final @Nullable Vector[] internedValues;

  private final @Nullable Object[] dictionaryKeys;
  private final Map<Expression, InputSet> inputSets = new LinkedHashMap<>();
  private final BlockSplitter splitter;

  private final ScratchArrays scratchArrays = new ScratchArrays();
  private final int[][] codesByKey;

  private final RunEnds ends = new RunEnds(CAPACITY);
  private final int[] lastRows = new int[CAPACITY];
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
    // The unfiltered pass creates the groups, even if it has no input.
    inputSets.put(Expression.TRUE, new InputSet(null, new ArrayList<>()));
    List<AggregateInput> inputs = aggregator.getInputs();
    for (int index = 0; index < inputs.size(); index++) {
      ChunkInput input = ChunkInput.compile(aggregator, index, inputs.get(index), reader);
      inputSets
          .computeIfAbsent(
              inputs.get(index).filter(),
              predicate ->
                  new InputSet(
                      new ChunkFilter(FilterTranslator.translate(predicate), reader),
                      new ArrayList<>()))
          .inputs
          .add(input);
      expressions.addAll(input.values());
    }
    splitter = BlockSplitter.forBufferedExpressions(expressions);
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
    for (InputSet inputSet : inputSets.values()) {
      RowSelection matches = selection;
      if (inputSet.filter != null) {
        matches = selection.getScratch();
        matches.copyPages(selection, inputSet.filter.prunePages(selection.getPages()));
        inputSet.filter.retainMatches(matches);
      }
      if (!matches.isEmpty()) {
        addPass(matches, inputSet.inputs);
      }
    }
  }

  private void addPass(RowSelection rows, List<ChunkInput> inputs) {
    int rowCount = rows.countRows();
    inputs.forEach(input -> input.values().forEach(value -> value.prepareChunk(rowCount)));
    rows.forEachBlock(splitter, block -> addBlock(block, inputs));
  }

  private void addBlock(RowBlock block, List<ChunkInput> inputs) {
    int runCount = assignRuns(block);
    runLengths[0] = lastRows[0] + 1L;
    for (int run = 1; run < runCount; run++) {
      runLengths[run] = (long) lastRows[run] - lastRows[run - 1];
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
          ends.expandRuns(runGroups, rowGroups);
        }
        aggregator.addRows(input.index(), rowGroups, values);
      }
    }
  }

  /** Fills {@link #lastRows} and {@link #runGroups}, and returns the number of runs. */
  private int assignRuns(RowBlock block) {
    ends.beginBlock(block.getCount());
    @Nullable Vector[] values = new Vector[codedKeys.length];
    for (int key = 0; key < values.length; key++) {
      CodedValues coded = codedKeys[key];
      if (coded != null) {
        coded.readCodes(block, codesByKey[key]);
        ends.markChanges(codesByKey[key]);
        continue;
      }
      values[key] = keys.get(key).readTransient(block);
      if (values[key] instanceof LongVector numbers && numbers.nulls() == null) {
        ends.markChanges(numbers.values());
      } else {
        ends.markAllRows();
      }
    }
    int runCount = ends.listRuns(lastRows);
    scratchArrays.runReusing(
        () -> aggregator.assignGroups(selectRunKeys(values, runCount), runGroups));
    return runCount;
  }

  /** {@code values} has null for the keys whose {@link #codesByKey} are read. */
  private Batch selectRunKeys(@Nullable Vector[] values, int runCount) {
    List<Vector> selected = new ArrayList<>(values.length);
    for (int key = 0; key < values.length; key++) {
      Vector plain = values[key];
      int[] codes = codesByKey[key];
      for (int run = 0; plain == null && run < runCount; run++) {
        codes[run] = codes[lastRows[run]];
      }
      selected.add(
          plain == null
              ? ScratchArrays.selectRows(requireNonNull(internedValues[key]), codes, runCount)
              : ScratchArrays.selectRows(plain, lastRows, runCount));
    }
    return new Batch(runCount, selected);
  }

  private Vector sumRuns(long[] addends, int runCount) {
    long sum = 0;
    for (int row = 0, rowCount = lastRows[runCount - 1] + 1; row < rowCount; row++) {
      sum += addends[row];
      prefixSums[row] = sum;
    }
    long previous = 0;
    for (int run = 0; run < runCount; run++) {
      long prefixSum = prefixSums[lastRows[run]];
      runSums[run] = prefixSum - previous;
      previous = prefixSum;
    }
    return new LongVector(runCount, runSums, null);
  }
}
