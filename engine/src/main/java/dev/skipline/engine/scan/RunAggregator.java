package dev.skipline.engine.scan;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import dev.skipline.core.memory.MemoryReservation;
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

  /** For each such dictionary, the share of a {@link RunGroupCache} tag of each code, or null. */
  private final int[] @Nullable [] tagsByCode;

  /** The tag of each key's interned values in the current range; that of NULL is 0. */
  private final List<Long2IntMap> tagsByValue = new ArrayList<>();

  private final int sortedKey;
  private final RunGroupCache cache;
  private boolean usesCache;
  private final List<ChunkInput> inputs = new ArrayList<>();
  private final BlockSplitter splitter;

  private final ScratchArrays scratchArrays = new ScratchArrays();
  private final int[][] codesByKey;

  private final RunEnds ends = new RunEnds(CAPACITY);
  private final int[] lastRows = new int[CAPACITY];
  private final int[] runTags = new int[CAPACITY];
  private final int[] missedRuns = new int[CAPACITY];
  private final int[] missedRows = new int[CAPACITY];
  private final int[] missedGroups = new int[CAPACITY];
  private final int[] selectedCodes = new int[CAPACITY];
  private final int[] runGroups = new int[CAPACITY];
  private final int[] rowGroups = new int[CAPACITY];
  private final long[] prefixSums = new long[CAPACITY];
  private final long[] runLengths = new long[CAPACITY];
  private final long[] runSums = new long[CAPACITY];
  private final long[] zeros = new long[CAPACITY];

  /**
   * @param sortedKey the index among the aggregator's keys of the one that orders the rows
   */
  RunAggregator(Aggregator aggregator, int sortedKey, ChunkReader reader, MemoryReservation memory) {
    this.sortedKey = sortedKey;
    cache = new RunGroupCache(memory);
    this.aggregator = aggregator;
    keys = ChunkExpression.compileAll(aggregator.getKeys(), reader);
    codedKeys = new CodedValues.Mapped[keys.size()];
    internedValues = new Vector[keys.size()];
    dictionaryKeys = new Object[keys.size()];
    tagsByCode = new int[keys.size()][];
    keys.forEach(_ -> tagsByValue.add(new Long2IntOpenHashMap()));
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

  /**
   * Must follow {@link Aggregator#clearGroups}, which drops the interned values.
   *
   * @param keyBounds those of all rows until the next call; null if their keys seldom recur
   */
  void beginRange(KeyRanges.@Nullable Bounds keyBounds) {
    Arrays.fill(dictionaryKeys, null);
    tagsByValue.forEach(Long2IntMap::clear);
    usesCache = keyBounds != null && cache.beginRange(keyBounds.minKey(), keyBounds.maxKey());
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
        tagsByCode[key] = usesCache && key != sortedKey ? assignTags(key) : null;
      }
    }
    inputs.forEach(input -> input.values().forEach(value -> value.prepareChunk(rowCount)));
    selection.forEachBlock(splitter, this::addBlock);
  }

  /** Returns null if the values are too many for the key's bits of a tag, or not interned. */
  private int @Nullable [] assignTags(int key) {
    int bitCount = RunGroupCache.TAG_BITS / (keys.size() - 1);
    Long2IntMap known = tagsByValue.get(key);
    if (!(internedValues[key] instanceof LongVector values)) {
      return null;
    }
    int[] tags = new int[values.size()];
    for (int code = 0; code < tags.length; code++) {
      int tag = values.isNull(code) ? 0 : known.computeIfAbsent(values.values()[code], _ -> known.size() + 1);
      if (tag >>> bitCount != 0) {
        return null;
      }
      tags[code] = tag << (bitCount * (key < sortedKey ? key : key - 1));
    }
    return tags;
  }

  private void addBlock(RowBlock block) {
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
    if (usesCache && values[sortedKey] instanceof LongVector sorted && computeTags(runCount)) {
      assignThroughCache(values, sorted.values(), runCount);
    } else {
      assignGroups(values, lastRows, runCount, runGroups);
    }
    return runCount;
  }

  /** Fills {@link #runTags}, and returns false if a key has no tags. */
  private boolean computeTags(int runCount) {
    Arrays.fill(runTags, 0, runCount, 0);
    for (int key = 0; key < codedKeys.length; key++) {
      int[] tags = tagsByCode[key];
      if (key == sortedKey) {
        continue;
      }
      if (codedKeys[key] == null || tags == null) {
        return false;
      }
      int[] codes = codesByKey[key];
      for (int run = 0; run < runCount; run++) {
        runTags[run] |= tags[codes[lastRows[run]]];
      }
    }
    return true;
  }

  private void assignThroughCache(@Nullable Vector[] values, long[] sortedKeys, int runCount) {
    int missCount = cache.findGroups(sortedKeys, lastRows, runTags, runCount, runGroups, missedRuns);
    for (int miss = 0; miss < missCount; miss++) {
      missedRows[miss] = lastRows[missedRuns[miss]];
    }
    assignGroups(values, missedRows, missCount, missedGroups);
    for (int miss = 0; miss < missCount; miss++) {
      int run = missedRuns[miss];
      runGroups[run] = missedGroups[miss];
      cache.addGroup(sortedKeys[missedRows[miss]], runTags[run], missedGroups[miss]);
    }
  }

  /** {@code values} has null for the keys whose {@link #codesByKey} are read. */
  private void assignGroups(@Nullable Vector[] values, int[] rows, int count, int[] groups) {
    if (count > 0) {
      scratchArrays.runReusing(
          () -> aggregator.assignGroups(selectKeys(values, rows, count), groups));
    }
  }

  private Batch selectKeys(@Nullable Vector[] values, int[] rows, int count) {
    List<Vector> selected = new ArrayList<>(values.length);
    for (int key = 0; key < values.length; key++) {
      Vector plain = values[key];
      int[] codes = codesByKey[key];
      for (int index = 0; plain == null && index < count; index++) {
        selectedCodes[index] = codes[rows[index]];
      }
      selected.add(
          plain == null
              ? ScratchArrays.selectRows(requireNonNull(internedValues[key]), selectedCodes, count)
              : ScratchArrays.selectRows(plain, rows, count));
    }
    return new Batch(count, selected);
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
