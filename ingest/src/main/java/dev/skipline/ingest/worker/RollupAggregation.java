package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.StoredStates;
import dev.skipline.engine.group.ValueHashes;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Computes a rollup's groups per day, as the run columns of its {@link ProjectionLayout}. */
final class RollupAggregation {
  /**
   * The size at which a hash table is emitted. It must not depend on the node, because {@link
   * RunRecovery} requires another node to compute the same runs.
   */
  private static final long MAX_GROUP_BYTES = 8 << 20;

  /** What a task reserves for a hash table, its batches and their packed copies. */
  static final long MEMORY_BYTES = 6 * MAX_GROUP_BYTES;

  /** Bounds the text that expressions compute, and the states that one block enlarges. */
  private static final long MEMORY_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 4;

  /** Held by the one task of this node that uses more than {@link #MEMORY_BYTES}. */
  private static final Semaphore LARGE_WORK_PERMIT = new Semaphore(1, true);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final long MAX_BLOCK_BYTES = 1 << 20;
  private static final int MAX_BLOCK_ROW_COUNT = 8192;
  private static final int SKETCH_BYTES = 4096;

  /**
   * An expression or aggregate of the rollup has raised an error. The rows themselves are valid.
   */
  static final class EvaluationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;

    EvaluationException(SqlException cause) {
      super(cause.getMessage(), cause);
      state = cause.getState();
    }

    WriteProtocol.RollupError getError() {
      return new WriteProtocol.RollupError(state, requireNonNull(getMessage()));
    }
  }

  private final ScanOutput.Groups output;
  private final Batch input;
  private final List<Integer> columnIds;
  private final int maxBlockRowCount;
  private int[] rowOrder;
  private int nextRowIndex;

  private RollupAggregation(
      ProjectionLayout layout, List<Expression> keys, int rowCount, Map<Integer, Vector> columns) {
    output = new ScanOutput.Groups(keys, requireNonNull(layout.rollup()).aggregates());
    input = new Batch(rowCount, List.copyOf(columns.values()));
    columnIds = List.copyOf(columns.keySet());
    maxBlockRowCount = computeBlockRowCount(layout);
    rowOrder = Vectors.createSequence(0, rowCount);
  }

  /** Returns how many rows can enter an aggregator at once, if each creates a group. */
  static int computeBlockRowCount(ProjectionLayout layout) {
    long groupBytes =
        AggregateStates.countSketches(requireNonNull(layout.rollup()).aggregates()) * SKETCH_BYTES
            + (long) layout.listRunColumns().size() * Long.BYTES;
    return Math.clamp(MAX_BLOCK_BYTES / groupBytes, 1, MAX_BLOCK_ROW_COUNT);
  }

  /**
   * Aggregates table rows whose slot is their day's, and passes the groups of each run to {@code
   * runWriter}. A key may occur in several groups, also because coded text is grouped by its codes.
   */
  static void aggregateRows(
      ProjectionLayout layout,
      TableSchema schema,
      CachingSource source,
      Consumer<ColumnSource> runWriter) {
    List<Expression> keys = listKeys(layout);
    Map<Integer, CodedColumn> codesByKey = new HashMap<>();
    Map<Integer, Vector> columns = new HashMap<>();
    columns.put(TimeSlots.COLUMN.id(), source.copyColumn(TimeSlots.COLUMN));
    for (int key = 1; key < keys.size(); key++) {
      CodedColumn codes =
          keys.get(key) instanceof Expression.ColumnReference reference
                  && reference.type().getRepresentation() == Representation.TEXT
              ? source.copyCodes(schema.getColumn(reference.column()))
              : null;
      if (codes != null) {
        int columnId = TimeSlots.COLUMN.id() - key;
        codesByKey.put(key, codes);
        columns.put(columnId, codes.widenCodes());
        keys.set(key, new Expression.ColumnReference(columnId, DataType.INTEGER));
      }
    }
    // An error in decoding the input must not be taken for one of an expression.
    new ScanOutput.Groups(keys, requireNonNull(layout.rollup()).aggregates())
        .streamExpressions()
        .flatMap(expression -> Expressions.collectColumns(expression).stream())
        .forEach(column ->
            columns.computeIfAbsent(
                column.column(), id -> source.copyColumn(schema.getColumn(id))));
    ColumnPacker packer = new ColumnPacker();
    new RollupAggregation(layout, keys, source.getRowCount(), columns)
        .emitGroups(batches ->
            runWriter.accept(
                new PackedSource(
                    layout.listRunColumns(),
                    batches.stream()
                        .map(groups ->
                            packer.packBatch(
                                StoredStates.encodeBatch(decodeKeys(groups, codesByKey))))
                        .toList())));
  }

  private static Batch decodeKeys(Batch groups, Map<Integer, CodedColumn> codesByKey) {
    List<Vector> vectors = new ArrayList<>(groups.columns());
    codesByKey.forEach(
        (key, codes) -> vectors.set(key, codes.decodeValues((LongVector) vectors.get(key))));
    return new Batch(groups.rowCount(), vectors);
  }

  private static List<Expression> listKeys(ProjectionLayout layout) {
    List<Expression> keys = new ArrayList<>(requireNonNull(layout.rollup()).keys());
    keys.addFirst(TimeSlots.COLUMN.toReference());
    return keys;
  }

  /** Passes all groups to {@code consumer}, about {@link #MAX_GROUP_BYTES} per call. */
  private void emitGroups(Consumer<List<Batch>> consumer) {
    List<Batch> batches = aggregateNextRows();
    if (nextRowIndex < rowOrder.length) {
      // In input order, each call could repeat every key, up to one state per input row.
      rowOrder = callWithBudget(_ -> sortRowsByKeyHash());
      nextRowIndex = 0;
      batches = aggregateNextRows();
    }
    consumer.accept(batches);
    while (nextRowIndex < rowOrder.length) {
      consumer.accept(aggregateNextRows());
    }
  }

  private List<Batch> aggregateNextRows() {
    int firstRowIndex = nextRowIndex;
    return callWithBudget(memory -> {
      nextRowIndex = firstRowIndex;
      try (Aggregator aggregator = new Aggregator(output, memory)) {
        do {
          Batch block = selectBlock(nextRowIndex);
          aggregator.addInput(bindColumns(block), block.rowCount());
          nextRowIndex += block.rowCount();
        } while (nextRowIndex < rowOrder.length && aggregator.estimateBytes() < MAX_GROUP_BYTES);
        return aggregator.buildPartialBatches();
      }
    });
  }

  private int[] sortRowsByKeyHash() {
    long[] entries = new long[rowOrder.length];
    for (int start = 0; start < entries.length; ) {
      Batch block = selectBlock(start);
      for (int key = 0; key < output.keys().size(); key++) {
        long[] hashes = hashKeys(block, key);
        for (int row = 0; row < block.rowCount(); row++) {
          entries[start + row] = HashCommon.mix(entries[start + row] + hashes[row]);
        }
      }
      start += block.rowCount();
    }
    Arrays.setAll(entries, index -> (entries[index] << Integer.SIZE) | rowOrder[index]);
    Arrays.sort(entries);
    return Arrays.stream(entries).mapToInt(entry -> (int) entry).toArray();
  }

  private long[] hashKeys(Batch block, int key) {
    return TaskMemory.callScoped(() ->
        ValueHashes.hashValues(
            ExpressionEvaluator.evaluate(
                output.keys().get(key), bindColumns(block), block.rowCount()),
            block.rowCount()));
  }

  private IntFunction<Vector> bindColumns(Batch block) {
    return id -> block.getColumn(columnIds.indexOf(id));
  }

  private Batch selectBlock(int start) {
    return selectBlock(input, rowOrder, start, Math.min(maxBlockRowCount, rowOrder.length - start));
  }

  /** Returns 1 to {@code maxRowCount} rows of {@code rows}, from {@code order[start]} on. */
  static Batch selectBlock(Batch rows, int[] order, int start, int maxRowCount) {
    int count = maxRowCount;
    Batch block = rows.selectRows(Arrays.copyOfRange(order, start, start + count), count);
    while (count > 1 && block.estimateCopyBytes(0, count) > MAX_BLOCK_BYTES) {
      count /= 2;
    }
    return count == block.rowCount() ? block : block.sliceRows(0, count);
  }

  /** Runs {@code work}, and runs it again alone if it exceeds what its task has reserved. */
  static <T> T callWithBudget(Function<MemoryBudget, T> work) {
    try {
      return callWithLimit(Math.min(MEMORY_BYTES, MEMORY_LIMIT_BYTES), work);
    } catch (EvaluationException failure) {
      if (failure.state != SqlState.OUT_OF_MEMORY) {
        throw failure;
      }
    }
    while (!Uninterruptibles.tryAcquireUninterruptibly(LARGE_WORK_PERMIT, POLL_INTERVAL)) {
      Cancellation.checkCurrent();
    }
    try {
      return callWithLimit(MEMORY_LIMIT_BYTES, work);
    } finally {
      LARGE_WORK_PERMIT.release();
    }
  }

  private static <T> T callWithLimit(long limitBytes, Function<MemoryBudget, T> work) {
    try (MemoryBudget memory = new MemoryBudget("materialized view", limitBytes, null)) {
      return TaskMemory.callBound(memory, () -> work.apply(memory));
    } catch (SqlException failure) {
      throw failure.getState() == SqlState.QUERY_CANCELED
          ? failure
          : new EvaluationException(failure);
    }
  }
}
