package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.GroupTable;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowUnpacker;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hash aggregation on one thread. Aggregates with the same input and state type, such as {@code
 * sum(x)} and {@code avg(x)}, share one accumulator.
 */
public final class Aggregator implements AutoCloseable {
  /** The rows of a batch that is consumed while it is in the CPU cache. */
  public static final int TRANSIENT_BATCH_ROWS = 4096;

  /** {@code firstColumn} is the index of the first state column in a partial batch. */
  private record State(
      StateType type, AggregateInput input, Accumulator accumulator, int firstColumn) {
    /** Whether a rollup supplies values from its keys instead of states. */
    boolean takesDerivedValues() {
      return switch (type.kind()) {
        case COUNT, MIN, MAX, ARG_MIN, ARG_MAX -> false;
        default -> !Vectors.getTypes(input.values()).equals(type.getColumnTypes());
      };
    }
  }

  private final List<Expression> keys;
  private final boolean mergesInput;
  private final MemoryBudget budget;
  private final MemoryReservation memory;
  private final List<DataType> partialTypes;
  private final GroupTable groups;
  private final List<State> states = new ArrayList<>();
  private final List<AggregateCall> calls = new ArrayList<>();
  private final IntArrayList statesByCall = new IntArrayList();

  /** The states in the order of a partial batch's columns, in which one may repeat. */
  private final IntArrayList serializedStates = new IntArrayList();

  private final ScratchArrays scratchArrays = new ScratchArrays();

  /** The part of {@link #memory} that is for built batches, and for {@link #scratchArrays}. */
  private long batchBytes;

  private long scratchBytes;

  private boolean allowsCompactSections;

  /** Creates an aggregator for {@code output}, a {@code Groups} or {@code MergedGroups}. */
  public static Aggregator create(ScanOutput output, MemoryBudget budget) {
    return output instanceof ScanOutput.Groups groups
        ? new Aggregator(groups, budget)
        : new Aggregator((ScanOutput.MergedGroups) output, budget);
  }

  public Aggregator(ScanOutput.Groups output, MemoryBudget budget) {
    this(output.keys(), false, budget);
    for (AggregateCall call : output.aggregates()) {
      addAggregate(call, AggregateInput.of(call));
    }
  }

  /** Creates an aggregator whose input rows are those of a rollup. */
  public Aggregator(ScanOutput.MergedGroups output, MemoryBudget budget) {
    this(output.keys(), true, budget);
    for (ScanOutput.StoredState state : output.states()) {
      addAggregate(state.aggregate(), new AggregateInput(state.columns(), state.filter()));
    }
  }

  private Aggregator(List<Expression> keys, boolean mergesInput, MemoryBudget budget) {
    this.keys = keys;
    this.mergesInput = mergesInput;
    this.budget = budget;
    memory = new MemoryReservation(budget);
    partialTypes = Vectors.getTypes(keys);
    groups = new GroupTable(partialTypes, budget);
  }

  private void addAggregate(AggregateCall call, AggregateInput input) {
    calls.add(call);
    int owner = AggregateStates.findStateOwner(calls, calls.size() - 1);
    if (owner < calls.size() - 1) {
      statesByCall.add(statesByCall.getInt(owner));
      return;
    }
    StateType type = StateType.of(call);
    int index = 0;
    while (index < states.size()
        && !(states.get(index).type.equals(type) && states.get(index).input.equals(input))) {
      index++;
    }
    if (index == states.size()) {
      states.add(new State(type, input, type.createAccumulator(memory), partialTypes.size()));
    }
    statesByCall.add(index);
    serializedStates.add(index);
    partialTypes.addAll(type.getColumnTypes());
  }

  /** Evaluates the keys, filters and arguments over {@code columns}, and aggregates the rows. */
  public void addInput(IntFunction<Vector> columns, int rowCount) {
    int[] groupIds = ScratchArrays.takeUninitializedInts(rowCount);
    assignGroups(evaluateAll(keys, columns, rowCount), groupIds);
    for (int index = 0; index < states.size(); index++) {
      Cancellation.checkCurrent();
      AggregateInput input = states.get(index).input;
      if (input.filter().equals(Expression.TRUE)) {
        Batch values = evaluateAll(input.values(), columns, rowCount);
        if (keys.isEmpty() && rowCount > 0) {
          addRows(index, 0, values);
        } else {
          addRows(index, groupIds, values);
        }
        continue;
      }
      LongVector matches =
          (LongVector) ExpressionEvaluator.evaluate(input.filter(), columns, rowCount);
      int[] rows = ScratchArrays.takeUninitializedInts(rowCount);
      int[] matchingGroupIds = ScratchArrays.takeUninitializedInts(rowCount);
      int count = 0;
      for (int row = 0; row < rowCount; row++) {
        rows[count] = row;
        matchingGroupIds[count] = groupIds[row];
        count += matches.isNull(row) ? 0 : (int) matches.values()[row];
      }
      int matchCount = count;
      addRows(
          index,
          matchingGroupIds,
          evaluateAll(input.values(), id -> columns.apply(id).selectRows(rows, matchCount), count));
    }
  }

  /** Like {@link #addInput}, for a caller that has no {@link ScratchArrays} of its own. */
  public void addInputWithScratch(IntFunction<Vector> columns, int rowCount) {
    if (rowCount > TRANSIENT_BATCH_ROWS) {
      // Its arrays would not stay in the CPU cache, but would stay charged.
      addInput(columns, rowCount);
    } else {
      runWithScratch(() -> addInput(columns, rowCount));
    }
  }

  /** The same for {@link #mergePartial} of a batch that is not packed. */
  public void mergePartialWithScratch(Batch partial) {
    runWithScratch(() -> mergePartial(partial));
  }

  /** Whether {@link #buildRowPartials} can be called. */
  public boolean hasRowStates() {
    return !mergesInput
        && states.stream()
            .allMatch(state ->
                state.accumulator.hasRowStates() && state.input.filter().equals(Expression.TRUE));
  }

  /**
   * Like {@link #addInput}, but returns a partial batch with a group for each row, and adds none.
   * The batch may share the arrays of {@code columns}, or be in {@link ScratchArrays}.
   */
  public Batch buildRowPartials(IntFunction<Vector> columns, int rowCount) {
    List<Vector> partials = new ArrayList<>(evaluateAll(keys, columns, rowCount).columns());
    for (int i = 0; i < serializedStates.size(); i++) {
      State state = states.get(serializedStates.getInt(i));
      partials.addAll(
          state.accumulator.buildRowStates(evaluateAll(state.input.values(), columns, rowCount)));
    }
    return new Batch(rowCount, partials);
  }

  /** Returns the values of {@code expressions} over {@code columns}. */
  public static Batch evaluateAll(
      List<Expression> expressions, IntFunction<Vector> columns, int rowCount) {
    return TaskMemory.callScoped(() -> {
      List<Vector> vectors = new ArrayList<>(expressions.size());
      for (Expression expression : expressions) {
        vectors.add(ExpressionEvaluator.evaluate(expression, columns, rowCount));
        if (expression instanceof Expression.Call) {
          TaskMemory.chargeBytes(vectors.getLast().estimateOwnBytes());
        }
      }
      return new Batch(rowCount, vectors);
    });
  }

  /** Merges a partial batch, which may be retained but is never modified. */
  public void mergePartial(Batch partial) {
    if (isPacked(partial)) {
      mergeCells(PackedRows.listAll(partial));
      return;
    }
    int rowCount = partial.rowCount();
    int[] groupIds = ScratchArrays.takeUninitializedInts(rowCount);
    assignGroups(partial, groupIds);
    for (State state : states) {
      Cancellation.checkCurrent();
      state.accumulator.mergeStates(
          groupIds,
          new Batch(rowCount, partial.columns().subList(state.firstColumn, partialTypes.size())));
    }
  }

  /** Merges the cells of packed partial batches. */
  void mergeCells(List<PackedRows> cells) {
    RowUnpacker unpacker = new RowUnpacker(partialTypes, groups);
    for (List<PackedRows> batch : RowUnpacker.divideCells(cells)) {
      runWithScratch(() -> mergePartial(unpacker.unpackCells(batch)));
    }
  }

  /** Fresh arrays would each miss the CPU cache, which costs more than to aggregate them. */
  private void runWithScratch(Runnable work) {
    scratchArrays.runReusing(work);
    memory.addBytes(scratchArrays.getRetainedBytes() - scratchBytes);
    scratchBytes = scratchArrays.getRetainedBytes();
  }

  boolean isPacked(Batch partial) {
    return PackedRows.isPacked(partial, partialTypes);
  }

  public List<DataType> getPartialTypes() {
    return partialTypes;
  }

  /** Removes all groups and keeps room for as many. */
  public void clearGroups() {
    int groupCount = getGroupCount();
    if (groupCount == 0) {
      return;
    }
    groups.clearGroups();
    memory.addBytes(-batchBytes);
    batchBytes = 0;
    for (State state : states) {
      if (!state.accumulator.clearStates(groupCount)) {
        replaceAccumulators(groupCount + groupCount / 16);
        return;
      }
    }
  }

  private void replaceAccumulators(int capacity) {
    memory.setBytes(scratchBytes);
    states.replaceAll(state ->
        new State(
            state.type, state.input, state.type.createAccumulator(memory), state.firstColumn));
    states.forEach(state -> state.accumulator.ensureCapacity(capacity));
  }

  public List<Expression> getKeys() {
    return keys;
  }

  /** See {@link GroupTable#reserveGroups}. */
  public void reserveGroups(int groupCount) {
    groups.reserveGroups(groupCount);
  }

  /** See {@link GroupTable#expectSortedRows}. */
  public void expectSortedRows(int key, long min, long max) {
    groups.expectSortedRows(key, min, max);
  }

  /** See {@link GroupTable#allowDuplicateKeys}. */
  public void allowDuplicateKeys(boolean allowed) {
    groups.allowDuplicateKeys(allowed);
  }

  public int getGroupCount() {
    return groups.getGroupCount();
  }

  /** Returns the memory of the keys, the states and the batches built, which closing releases. */
  public long estimateBytes() {
    return memory.getUsedBytes() + groups.getUsedBytes();
  }

  /** Returns the keys and states of all groups; no rows if there was no input. */
  public List<Batch> buildPartialBatches() {
    return buildPartialBatches(Vectors.MAX_OUTPUT_ROWS);
  }

  public List<Batch> buildPartialBatches(int maxBatchRows) {
    return buildBatches(true, List.of(), maxBatchRows);
  }

  /**
   * Like {@link #buildPartialBatches}, with the result of each DISTINCT call in place of its set.
   */
  public Batch buildCountedPartial() {
    int count = getGroupCount();
    List<Vector> columns = new ArrayList<>(groups.getKeys(0, count).columns());
    for (int call = 0; call < calls.size(); call++) {
      Accumulator accumulator = states.get(statesByCall.getInt(call)).accumulator;
      columns.addAll(
          calls.get(call).distinct()
              ? List.of(accumulator.buildResults(calls.get(call), 0, count))
              : accumulator.buildStates(0, count));
    }
    return new Batch(count, columns);
  }

  /** Returns the keys and results of all groups; exactly one row if there are no keys. */
  public List<Batch> buildFinalBatches() {
    return buildBatches(false, prepareResults(), Vectors.MAX_OUTPUT_ROWS);
  }

  /** Creates the group of an aggregation without keys, and returns the indexes of all calls. */
  private List<Integer> prepareResults() {
    if (keys.isEmpty()) {
      assignGroups(new Batch(1, List.of()), new int[1]);
    }
    return IntStream.range(0, calls.size()).boxed().toList();
  }

  private List<Batch> buildBatches(
      boolean includesStates, List<Integer> resultCalls, int maxBatchRows) {
    List<Batch> batches = new ArrayList<>();
    for (int from = 0; from < getGroupCount(); from += maxBatchRows) {
      int firstGroup = from;
      Batch batch =
          ScratchArrays.callAllocating(
              () -> buildBatch(includesStates, resultCalls, firstGroup, maxBatchRows));
      batches.add(batch);
      long byteCount = batch.estimateBytes();
      memory.addBytes(byteCount);
      batchBytes += byteCount;
    }
    return batches;
  }

  /** Like {@link #buildPartialBatches}; {@code visitor} may retain only the bytes of strings. */
  public void visitPartialBatches(int maxBatchRows, Consumer<Batch> visitor) {
    visitBatches(true, List.of(), maxBatchRows, visitor);
  }

  /** Like {@link #buildFinalBatches}; {@code visitor} may retain only the bytes of strings. */
  void visitFinalBatches(Consumer<Batch> visitor) {
    visitBatches(false, prepareResults(), TRANSIENT_BATCH_ROWS, visitor);
  }

  /**
   * Like {@link #visitFinalBatches}. A batch is valid until the next read, and the cursor until any
   * other method is called.
   */
  BatchCursor openTransientResults() {
    List<Integer> resultCalls = prepareResults();
    return new BatchCursor() {
      private int nextGroup;
      private @Nullable Batch batch;

      @Override
      public @Nullable Batch readBatch() {
        batch = null;
        if (nextGroup < getGroupCount()) {
          Cancellation.checkCurrent();
          runWithScratch(
              () -> batch = buildBatch(false, resultCalls, nextGroup, TRANSIENT_BATCH_ROWS));
          nextGroup += TRANSIENT_BATCH_ROWS;
        }
        return batch;
      }
    };
  }

  /** Visits the keys, optionally the states, and then the results of {@code resultCalls}. */
  void visitBatches(
      boolean includesStates,
      List<Integer> resultCalls,
      int maxBatchRows,
      Consumer<Batch> visitor) {
    for (int from = 0; from < getGroupCount(); from += maxBatchRows) {
      int firstGroup = from;
      Cancellation.checkCurrent();
      runWithScratch(
          () -> visitor.accept(buildBatch(includesStates, resultCalls, firstGroup, maxBatchRows)));
    }
  }

  private Batch buildBatch(
      boolean includesStates, List<Integer> resultCalls, int from, int maxBatchRows) {
    int count = Math.min(maxBatchRows, getGroupCount() - from);
    List<Vector> columns = new ArrayList<>(groups.getKeys(from, count).columns());
    for (int i = 0; includesStates && i < serializedStates.size(); i++) {
      columns.addAll(buildStates(serializedStates.getInt(i), from, count));
    }
    for (int call : resultCalls) {
      Accumulator accumulator = states.get(statesByCall.getInt(call)).accumulator;
      columns.add(accumulator.buildResults(calls.get(call), from, count));
    }
    return new Batch(count, columns);
  }

  /**
   * Returns the distinct inputs. A caller that evaluates them itself calls {@link #assignGroups},
   * then {@code addRows} with each input's index.
   */
  public List<AggregateInput> getInputs() {
    List<AggregateInput> inputs = new ArrayList<>(states.size());
    states.forEach(state -> inputs.add(state.input));
    return inputs;
  }

  public StateType getStateType(int input) {
    return states.get(input).type;
  }

  /** Whether a state grows with the rows of its group. */
  public boolean hasUnboundedState() {
    return states.stream().anyMatch(state -> state.type.isUnbounded());
  }

  /** Whether the inputs are a rollup's states instead of values. */
  public boolean mergesInput() {
    return mergesInput;
  }

  /** Merges the state columns of one input into the groups {@code groupIds}. */
  public void mergeStates(int input, int[] groupIds, Batch stateColumns) {
    states.get(input).accumulator.mergeStates(groupIds, stateColumns);
  }

  /** Returns the state columns of one input for the groups {@code [from, from + count)}. */
  public List<Vector> buildStates(int input, int from, int count) {
    Accumulator accumulator = states.get(input).accumulator;
    if (allowsCompactSections) {
      accumulator.allowCompactSections();
    }
    return accumulator.buildStates(from, count);
  }

  /** Lets partial batches have the forms of {@code featureLevel}. A rollup must not store them. */
  public Aggregator setFeatureLevel(int featureLevel) {
    allowsCompactSections = featureLevel >= ValueShares.FEATURE_LEVEL;
    return this;
  }

  /** See {@link GroupTable#internValues}. */
  public Vector internKeyValues(int key, Vector values) {
    return groups.internValues(key, values);
  }

  /** See {@link GroupTable#internPackedText}. */
  public Vector internPackedText(int key, LongVector packed) {
    return groups.internPackedText(key, packed);
  }

  /** See {@link GroupTable#findKeys}. */
  public void findGroups(Batch keyValues, int[] groupIds) {
    groups.findKeys(keyValues, groupIds);
  }

  /** Writes the group ID of each row of {@code keyValues}, creating groups as needed. */
  public void assignGroups(Batch keyValues, int[] groupIds) {
    int oldCount = getGroupCount();
    groups.addKeys(keyValues, groupIds);
    if (getGroupCount() > oldCount) {
      for (State state : states) {
        state.accumulator.ensureCapacity(getGroupCount());
      }
    }
  }

  /** Adds each row of {@code values}, which is not retained, to its group. */
  public void addRows(int input, int[] groupIds, Batch values) {
    State state = states.get(input);
    if (!mergesInput || (state.type.isUnbounded() && state.takesDerivedValues())) {
      state.accumulator.addValues(groupIds, values);
    } else if (state.takesDerivedValues()) {
      RepeatedValues.addRows(state.accumulator, state.type, groupIds, values, budget);
    } else if (state.type.kind() == StateType.Kind.DISTINCT_VALUES) {
      // A set retains the bytes that it merges.
      state.accumulator.mergeStates(
          groupIds, Vectors.concatenateBatches(state.type.getColumnTypes(), List.of(values)));
    } else {
      state.accumulator.mergeStates(groupIds, values);
    }
  }

  /** Adds all rows of {@code values} to one group. */
  public void addRows(int input, int groupId, Batch values) {
    if (mergesInput) {
      addRows(input, Vectors.repeatValue(groupId, values.rowCount()), values);
    } else {
      states.get(input).accumulator.addValues(groupId, values);
    }
  }

  @Override
  public void close() {
    groups.close();
    memory.close();
  }
}
