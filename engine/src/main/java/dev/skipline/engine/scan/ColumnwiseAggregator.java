package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.FilterTranslator;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.dense.DenseAggregator;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates chunks of one segment by many keys into many aggregates. It first finds the groups of
 * the rows of all chunks. It then makes one pass per argument, so that only the states of that
 * argument compete for the CPU cache.
 */
final class ColumnwiseAggregator implements AutoCloseable {
  /** A chunk's selected rows. {@code groupIds} is indexed by row number. */
  private record PendingChunk(int index, RowSelection selection, int[] groupIds) {}

  private record Input(int index, @Nullable CodedInput coded) {}

  /** The inputs that have the same values and filter. */
  private record Pass(List<ChunkExpression> values, ChunkFilter filter, List<Input> inputs) {}

  /** The size of a sum, which stands for that of every state until it exists. */
  private static final int STATE_BYTES = 3 * Long.BYTES;

  /** The key of the aggregator, which has only the states. */
  private static final List<Expression> UNUSED_KEY = List.of(Expression.TRUE);

  private final Aggregator aggregator;
  private final int stateBytes;
  private final ChunkReader reader;
  private final WideKeyAssigner groups;
  private final MemoryReservation memory;
  private final Map<AggregateInput, Pass> passes = new LinkedHashMap<>();
  private final List<PendingChunk> pendingChunks = new ArrayList<>();
  private final RowSelection matches = new RowSelection();
  private int[] blockGroupIds = {};

  /**
   * @param output {@code Groups} or {@code MergedGroups}
   */
  ColumnwiseAggregator(ScanOutput output, ChunkReader reader, MemoryBudget budget) {
    this.reader = reader;
    memory = new MemoryReservation(budget);
    if (output instanceof ScanOutput.Groups(var keys, var aggregates)) {
      groups = new WideKeyAssigner(keys, reader, budget);
      aggregator = new Aggregator(new ScanOutput.Groups(UNUSED_KEY, aggregates), budget);
    } else {
      var merged = (ScanOutput.MergedGroups) output;
      groups = new WideKeyAssigner(merged.keys(), reader, budget);
      aggregator = new Aggregator(new ScanOutput.MergedGroups(UNUSED_KEY, merged.states()), budget);
    }
    aggregator.allowDuplicateKeys(true);
    stateBytes = STATE_BYTES * (1 + aggregator.getInputs().size());
    List<AggregateInput> inputs = aggregator.getInputs();
    for (int index = 0; index < inputs.size(); index++) {
      passes
          .computeIfAbsent(inputs.get(index), input -> createPass(input, inputs))
          .inputs
          .add(
              new Input(
                  index,
                  inputs.get(index).values().size() == 1
                      ? CodedInput.create(aggregator, index, reader.getMemory())
                      : null));
    }
  }

  /** NULLs are removed on the encoded data if all states of {@code input} ignore them. */
  private Pass createPass(AggregateInput input, List<AggregateInput> inputs) {
    Filter filter = FilterTranslator.translate(input.filter());
    if (input.values().size() == 1
        && input.values().getFirst() instanceof Expression.ColumnReference column
        && Vectors.hasSortKeys(column.type())
        && IntStream.range(0, inputs.size())
            .noneMatch(index ->
                inputs.get(index).equals(input) && aggregator.getStateType(index).boxed())) {
      filter = Filter.allOf(List.of(filter, new Filter.InDomain(column, LongDomain.NOT_NULL)));
    }
    return new Pass(
        ChunkExpression.compileAll(input.values(), reader),
        new ChunkFilter(filter, reader),
        new ArrayList<>());
  }

  /** Returns the memory that the groups will have after {@link #aggregateChunks}. */
  long estimateBytes() {
    return aggregator.estimateBytes()
        + groups.estimateBytes()
        + (long) stateBytes * countPendingGroups();
  }

  private int countPendingGroups() {
    return groups.getGroupCount() - aggregator.getGroupCount();
  }

  /** Returns the memory that {@link #aggregateChunks} releases. */
  long getPendingBytes() {
    return memory.getUsedBytes();
  }

  /** Finds the groups of rows of the current chunk, and retains {@code selection}. */
  void addChunk(RowSelection selection) {
    memory.addBytes((long) Integer.BYTES * reader.getRowCount() + ColumnChunk.MAX_ROWS / Byte.SIZE);
    int[] groupIds = new int[reader.getRowCount()];
    groups.prepareChunk(selection.countRows());
    selection.forEachBlock(
        BlockSplitter.forExpressions(groups.getKeys()),
        block -> {
          int[] assigned = groups.assignGroups(block);
          if (isContiguous(block)) {
            System.arraycopy(assigned, 0, groupIds, block.getFirstRow(), block.getCount());
          } else {
            int[] rows = block.listRows();
            for (int index = 0; index < rows.length; index++) {
              groupIds[rows[index]] = assigned[index];
            }
          }
        });
    pendingChunks.add(new PendingChunk(reader.getChunk(), selection, groupIds));
  }

  private static boolean isContiguous(RowBlock block) {
    return block.getLastRow() - block.getFirstRow() + 1 == block.getCount();
  }

  /** Updates the states with the chunks of {@code segment} that were added since the last call. */
  void aggregateChunks(Segment segment, Runnable beforeChunk) {
    // The states grow once for all of these chunks.
    int addedCount = countPendingGroups();
    aggregator.assignGroups(
        new Batch(addedCount, List.of(LongVector.of(new long[addedCount]))), new int[addedCount]);
    for (Pass pass : passes.values()) {
      DenseAggregator slots = new DenseAggregator(aggregator, UnaryOperator.identity());
      for (PendingChunk chunk : pendingChunks) {
        beforeChunk.run();
        reader.beginChunk(segment, chunk.index);
        matches.copyPages(chunk.selection, pass.filter.prunePages(chunk.selection.getPages()));
        pass.filter.retainMatches(matches);
        if (!matches.isEmpty()) {
          aggregateMatches(pass, slots, chunk.groupIds);
        }
        reader.endChunk(0);
      }
      slots.flushStates();
      pass.inputs.stream()
          .map(Input::coded)
          .filter(Objects::nonNull)
          .forEach(CodedInput::flushStates);
    }
    pendingChunks.clear();
    memory.setBytes(0);
  }

  private void aggregateMatches(Pass pass, DenseAggregator slots, int[] groupIds) {
    int rowCount = matches.countRows();
    for (ChunkExpression value : pass.values) {
      CodedValues coded = value.prepareChunk(rowCount);
      for (Input input : pass.inputs) {
        if (input.coded != null) {
          input.coded.prepareChunk(coded);
        }
      }
    }
    boolean usesSlots =
        slots.beginRows(
            pass.inputs.stream().mapToInt(Input::index).toArray(),
            aggregator.getGroupCount(),
            rowCount);
    matches.forEachBlock(
        BlockSplitter.forExpressions(pass.values),
        block -> {
          selectGroupIds(block, groupIds);
          Batch values = usesSlots ? readValues(pass, block) : null;
          if (values != null
              && slots.addRows(
                  blockGroupIds,
                  block.getCount(),
                  Collections.nCopies(pass.inputs.size(), values))) {
            return;
          }
          for (Input input : pass.inputs) {
            if (input.coded == null || !input.coded.addRows(block, blockGroupIds)) {
              values = values == null ? readValues(pass, block) : values;
              aggregator.addRows(input.index, blockGroupIds, values);
            }
          }
        });
  }

  private void selectGroupIds(RowBlock block, int[] groupIds) {
    blockGroupIds = IntArrays.grow(blockGroupIds, block.getCount(), 0);
    if (isContiguous(block)) {
      System.arraycopy(groupIds, block.getFirstRow(), blockGroupIds, 0, block.getCount());
      return;
    }
    int[] rows = block.listRows();
    for (int index = 0; index < rows.length; index++) {
      blockGroupIds[index] = groupIds[rows[index]];
    }
  }

  /** An accumulator may retain the bytes of a serialized state. */
  private Batch readValues(Pass pass, RowBlock block) {
    return new Batch(
        block.getCount(),
        pass.values.stream()
            .map(value ->
                aggregator.mergesInput() && !value.getTextColumns().isEmpty()
                    ? value.readVector(block)
                    : value.readTransient(block))
            .toList());
  }

  /** Returns the keys and states of all groups. No chunk may be pending. */
  List<Batch> buildPartialBatches() {
    List<Batch> batches = new ArrayList<>();
    int firstGroup = 0;
    for (Batch states : aggregator.buildPartialBatches()) {
      List<Vector> columns = new ArrayList<>(groups.buildKeys(firstGroup, states.rowCount()));
      columns.addAll(states.columns().subList(UNUSED_KEY.size(), states.columns().size()));
      batches.add(new Batch(states.rowCount(), columns));
      firstGroup += states.rowCount();
    }
    return batches;
  }

  @Override
  public void close() {
    aggregator.close();
    groups.close();
    memory.close();
  }
}
